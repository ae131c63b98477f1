"""The transitions of `State.doubt`, and the excuses that follow from them. Only `apply` calls these."""

from tollgate.core.model import Build, Candidate
from tollgate.core.records import MAIN
from tollgate.core.state import State
from tollgate.core.verdicts import controls, outages
from tollgate.core.verdicts.doubt import Doubt


def build_failed(state: State, build: Build) -> None:
    """Excuses it, and the builds that failed before it, if main shows that an outage has struck them."""
    before, (state.outage, struck) = state.outage, outages.after_failure(state, build)
    if struck and state.outage:
        first = min(each.started_index for each in struck)
        if before and before.is_certain and before.since == state.outage.since:
            first = min(first, state.outage_spans.pop()[0])
        state.outage_spans = [*state.outage_spans[-state.thresholds.most_outages :], (first, state.index)]
    for each in struck:
        each.in_outage = True
        _mark(state, each)
    if struck and state.doubt.failing:
        tests = (each for each in controls.of_main(state) if each.ended_index >= state.doubt.since)
        if all(each.in_outage for each in tests if each.state == "failed"):
            state.doubt = Doubt()


def main_tested(state: State, build: Build) -> None:
    """A build of today's main has ended."""
    doubt = state.doubt
    if build.purpose in ("fix_search", "canary"):
        return
    if build.state == "passed":
        _passed(state, build)
    elif build.state == "failed" and _is_of_interest(state, build):
        _failed(state, build)
    # If a test merely fails often, some of the controls that began together pass, and so does the head.
    is_settled = not any(
        each.live and each.subject == build.subject and each.planned_at >= build.planned_at
        for each in controls.of_main(state)
    )
    if not _is_grave(state):
        _recover(state, build.started_index)
    elif (build.state == "failed") if doubt.is_red else is_settled and _is_of_interest(state, build):
        doubt.is_red = True
        _excuse(state, started_before=state.index)


def _is_grave(state: State) -> bool:
    """Whether no flake explains the doubt."""
    return max(state.doubt.failing.values(), default=0) >= state.thresholds.red_after_failures


def _is_of_interest(state: State, build: Build) -> bool:
    if build.excused and not state.doubt.is_red:
        # It began before the pass that ended a red spell.
        return False
    if controls.has_passed_copy(state, build):
        return False
    # The tests of any other change hold nobody up until it is first.
    return build.subject in (None, *state.doubt.failing) or state.is_awaited(build.subject)


def _failed(state: State, build: Build) -> None:
    doubt, subject = state.doubt, build.subject or MAIN
    if not doubt.failing:
        head = state.front
        earlier = [each for each in (state.chain_builds(head) if head else ()) if each.failure]
        doubt.since = min(each.started_index for each in (build, *earlier))
        if state.main_passed and state.thresholds.whole_results:
            doubt.well_until = build.started_index
    copies = (each for each in controls.of_main(state) if each.subject == build.subject and each is not build)
    is_counted = any(each.state == "failed" and each.planned_at == build.planned_at for each in copies)
    doubt.failing[subject] = max(1, doubt.failing.get(subject, 0) + (not is_counted))


def note_tested(state: State, passed: Build) -> None:
    """Of a pass of main, or of what becomes main. Call it before that ends any doubt."""
    was_green = state.health == "green"
    state.untested_shards = tuple(s for s in passed.skipped if not was_green or s in state.untested_shards)


def _passed(state: State, build: Build) -> None:
    doubt = state.doubt
    note_tested(state, build)
    state.main_passed = True
    first = controls.first_failing(state)
    if build.subject == (first and first.id):
        doubt.failing.clear()
    elif build.subject:
        doubt.failing.pop(build.subject, None)
        # Main's own tests only stand in for those of other changes.
        doubt.failing.pop(MAIN, None)


def change_left(state: State, change: int) -> None:
    if state.doubt.failing.pop(change, None):
        failed = (each for each in controls.of_main(state) if each.subject == change and each.is_scoped)
        shards = (each.failure.shard for each in failed if each.failure)
        state.untested_shards = tuple(sorted({*state.untested_shards, *shards}))
    if not _is_grave(state):
        _recover(state, state.index)


def main_replaced(state: State, sound_from: int) -> None:
    """By a landing, or from outside. `sound_from` is the index from which all may have been well."""
    _recover(state, sound_from)
    state.doubt = Doubt()


def _recover(state: State, sound_from: int) -> None:
    if state.doubt.is_red:
        state.doubt.is_red, state.blame_from = False, max(state.blame_from, sound_from)
        _excuse(state, started_before=sound_from)


def _excuse(state: State, started_before: int) -> None:
    for build in state.builds.values():
        ran_then = 0 < build.started_index < started_before and (
            build.live or build.ended_index > state.doubt.since
        )
        if ran_then and build.state != "passed":
            _mark(state, build)


def tree_passed(state: State, candidate: Candidate, passed: Build, *, shows_flakes: bool = True) -> None:
    """`passed` is a build of the candidate, or one that has landed it."""
    for build in state.builds_of(candidate):
        same_tests = build.subject == passed.subject and state.selects_all_of(passed, build)
        # Only a chain build of an edit has passed both its sets of jobs.
        same_tests &= build.job == passed.job or passed.kind == "chain"
        is_counted = not build.excused and not build.is_of_ladder
        if same_tests and is_counted and build.failure and build.kind == passed.kind:
            for struck in outages.struck_with(state, build):
                if _may_be_excused(state, struck):
                    _mark(state, struck, is_a_guess=state.thresholds.whole_results)
            is_flake = build.reason == "tests" or not controls.was_only_slow(state, build)
            if is_flake and shows_flakes and not build.flaked:
                build.flaked = True
                note_good_run(state, build.failure.cause)


def _may_be_excused(state: State, struck: Build) -> bool:
    own, most = state.chain_builds(state.candidates[struck.candidate]), state.thresholds.most_guessed_excuses
    return struck.kind != "chain" or not 0 < most <= sum(each.excused_by_guess for each in own)


def note_good_run(state: State, failed_test: str | None) -> None:
    state.good_runs = [*state.good_runs[1 - state.thresholds.recent_runs :], failed_test]
    if failed_test:
        state.flaky_tests[failed_test] = state.flaky_tests.pop(failed_test, 0) + 1
        if len(state.flaky_tests) > state.thresholds.remembered_flaky_tests:
            del state.flaky_tests[next(iter(state.flaky_tests))]


def _mark(state: State, build: Build, *, is_a_guess: bool = False) -> None:
    build.excused_by_guess = is_a_guess and not build.is_explained
    if not build.excused:
        build.excused = True
        state.excused += 1
        state.indexes.excused.append(build)
