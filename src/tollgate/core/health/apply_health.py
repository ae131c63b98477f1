"""The transitions of `State.main_trouble`, and the excuses that follow. Only `apply` calls these."""

from collections.abc import Sequence

from tollgate.core.health import outages
from tollgate.core.health.hangs import RecentPasses
from tollgate.core.health.model import MainTrouble
from tollgate.core.model import Build, Candidate, ShardResult
from tollgate.core.proof import controls
from tollgate.core.records import MAIN
from tollgate.core.state import State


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
    if struck and state.main_trouble.failing:
        tests = (each for each in controls.of_main(state) if each.ended_index >= state.main_trouble.since)
        if all(each.in_outage for each in tests if each.state == "failed"):
            state.main_trouble = MainTrouble()


def main_tested(state: State, build: Build) -> None:
    """A build of today's main has ended. Enough failed rounds turn main red, and a pass ends that."""
    trouble = state.main_trouble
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
    elif (build.state == "failed") if trouble.is_red else is_settled and _is_of_interest(state, build):
        trouble.is_red = True
        _excuse(state, started_before=state.index)


def _is_grave(state: State) -> bool:
    """Whether main has failed too often for a flake to explain it."""
    return max(state.main_trouble.failing.values(), default=0) >= state.thresholds.red_after_failures


def _is_of_interest(state: State, build: Build) -> bool:
    """Whether this failure of main counts towards turning it red."""
    if build.excused and not state.main_trouble.is_red:
        # It began before the pass that ended a red spell.
        return False
    if controls.has_passed_copy(state, build):
        return False
    # The tests of any other change hold nobody up until it is first.
    return build.subject in (None, *state.main_trouble.failing) or state.is_awaited(build.subject)


def _failed(state: State, build: Build) -> None:
    trouble, subject = state.main_trouble, build.subject or MAIN
    if not trouble.failing:
        head = state.front
        earlier = [each for each in (state.chain_builds(head) if head else ()) if each.failure]
        trouble.since = min(each.started_index for each in (build, *earlier))
        if state.main_passed:
            trouble.well_until = build.started_index
    copies = (each for each in controls.of_main(state) if each.subject == build.subject and each is not build)
    is_counted = any(each.state == "failed" and each.planned_at == build.planned_at for each in copies)
    if not is_counted or subject not in trouble.failing:
        trouble.failing[subject] = trouble.failing.get(subject, 0) + 1


def note_tested(state: State, passed: Build) -> None:
    """Notes the shards that a pass of main, or of what becomes main, has skipped. Call it before the rest."""
    was_green = state.health == "green"
    state.untested_shards = tuple(s for s in passed.skipped if not was_green or s in state.untested_shards)


def _passed(state: State, build: Build) -> None:
    trouble = state.main_trouble
    note_tested(state, build)
    state.main_passed = True
    first = controls.first_failing(state)
    if build.subject == (first and first.id):
        trouble.failing.clear()
    elif build.subject:
        trouble.failing.pop(build.subject, None)
        # Main's own tests only stand in for those of other changes.
        trouble.failing.pop(MAIN, None)


def change_left(state: State, change: int) -> None:
    """Main's failures of this change's tests no longer hold anyone up."""
    if state.main_trouble.failing.pop(change, None):
        failed = (each for each in controls.of_main(state) if each.subject == change and each.is_scoped)
        shards = (each.failure.shard for each in failed if each.failure)
        state.untested_shards = tuple(sorted({*state.untested_shards, *shards}))
    if not _is_grave(state):
        _recover(state, state.index)


def main_replaced(state: State, sound_from: int) -> None:
    """Main has moved, by a landing or from outside. All may have been well from the index `sound_from` on."""
    _recover(state, sound_from)
    state.main_trouble = MainTrouble()


def _recover(state: State, sound_from: int) -> None:
    """Ends a red spell, and excuses whatever ran during it."""
    if state.main_trouble.is_red:
        state.main_trouble.is_red, state.blame_from = False, max(state.blame_from, sound_from)
        _excuse(state, started_before=sound_from)


def _excuse(state: State, started_before: int) -> None:
    for build in state.builds.values():
        ran_then = 0 < build.started_index < started_before and (
            build.live or build.ended_index > state.main_trouble.since
        )
        if ran_then and build.state != "passed":
            _mark(state, build)


def tree_passed(state: State, candidate: Candidate, passed: Build, *, shows_flakes: bool = True) -> None:
    """The candidate's tree is good, so its failures were flakes or an outage's.

    `passed` is a build of the candidate, or one that has landed it.
    """
    for build in state.builds_of(candidate):
        same_tests = build.subject == passed.subject and state.selects_all_of(passed, build)
        # Only a chain build of an edit has passed both its sets of jobs.
        same_jobs = build.job == passed.job or passed.kind == "chain"
        if same_tests and same_jobs and not build.excused and build.failure and build.kind == passed.kind:
            for struck in outages.struck_with(state, build):
                if _may_be_excused(state, struck):
                    _mark(state, struck, is_a_guess=True)
            is_flake = build.reason == "tests" or not controls.was_only_slow(state, build)
            if is_flake and shows_flakes and not build.flaked:
                build.flaked = True
                note_good_run(state, build.failure.cause)


def _may_be_excused(state: State, struck: Build) -> bool:
    """Whether a guess may excuse one more build of its tree. With no limit, its proof might never end."""
    own, most = state.chain_builds(state.candidates[struck.candidate]), state.thresholds.most_guessed_excuses
    return struck.kind != "chain" or sum(each.excused_by_guess for each in own) < most


def shard_passed(state: State, build: Build, result: ShardResult) -> None:
    """Learns its job's limit for hangs. A job that tests only what changed has nothing to do on main."""
    if result.silence is None or build.kind == "main" or build.is_short:
        return
    if result.job:
        shards = state.passes_by_job[result.job] = state.passes_by_job.pop(result.job, {})
        shards.setdefault(result.job_shard, RecentPasses()).add(
            result.seconds, result.silence, state.thresholds
        )
        if len(state.passes_by_job) > state.thresholds.remembered_jobs:
            del state.passes_by_job[next(iter(state.passes_by_job))]
    elif build.job == state.job:
        passes = state.recent_passes.setdefault(result.shard, RecentPasses())
        passes.add(result.seconds, result.silence, state.thresholds)


def file_passes_by_job(state: State, shard_jobs: Sequence[tuple[str, int]]) -> None:
    """Keeps the limits for hangs that release 0.7.0 has learnt."""
    for shard, (job, job_shard) in enumerate(shard_jobs):
        if passes := state.recent_passes.pop(shard, None):
            state.passes_by_job.setdefault(job, {})[job_shard] = passes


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
        state.excused_count += 1
        state.indexes.excused.append(build)
