"""Tests main once it has failed, and says when it looks well again, and which change may be its fix."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from tollgate.core import rules
from tollgate.core.losses import lost_builds
from tollgate.core.model import FIRST, Build, Candidate, Change
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.planner import Planner
from tollgate.core.proof import controls
from tollgate.core.proof.control_planner import COPIES_AFTER_A_FAILURE
from tollgate.core.records import MAIN
from tollgate.core.state import State

MAX_RETEST_SECONDS = 60.0
# A retest that has outlasted the last failures by this factor and this margin will probably pass.
OUTLASTS_FACTOR, OUTLASTS_SECONDS = 1.3, 1.0
# This share of the pool may go to checking changes that pass on a red main.
CHECKS_SHARE = 0.25
# The search for a fix goes through the whole queue, so it rests a second for each so many changes.
CHANGES_A_SECOND = 500
FRESH_TEST = "main's other tests may hang only because of an outage that is over"


def watch_main(state: State, planner: Planner, pauses: Pauses) -> float | None:
    """Keeps the builds going that the head's verdict, or the end of a pause, waits for.

    It makes sure of a verdict under any policy. Returns when to call it again.
    """
    wakes = _watch(state, planner, pauses), _test_beside_hung_controls(state, planner)
    return min(filter(None, wakes), default=None)


def _watch(state: State, planner: Planner, pauses: Pauses) -> float | None:
    head = state.front
    if state.health == "red":
        wakes = _check_passes(state, planner), _retest_red_main(state, planner)
        return min(filter(None, wakes), default=None)
    wake_at = None
    if head and any(build.failure and not build.excused for build in state.chain_builds(head)):
        wake_at = planner.suspect_head(head)
    if head:
        _make_up_passes(state, planner, head)
    tests = [build for build in controls.of_main(state) if build.live]
    why = _why_test_main(state, planner, head, pauses)
    if why and not tests:
        planner.controls.test_main(_whose_tests(state), why)
    elif not (why or state.main_trouble.failing):
        for build in tests:
            if build.subject is None and build.priority == FIRST:
                planner.cancel(build, "main is no longer in doubt")
    return wake_at


def _test_beside_hung_controls(state: State, planner: Planner) -> float | None:
    """Keeps one fresh test of main running beside those that seem to hang.

    Main's longer limits keep growing, so a call that hung in an outage may stay hung for days. Those builds
    go on, as the suite may only be slower.
    """
    if not state.main_trouble.failing:
        return None
    live = [each for each in _retests(state) if each.live]
    ended = (*_tests_of_main(state), *(state.builds_of(state.awaited) if state.awaited else ()))
    limit = min((each.seconds for each in ended if each.reason == "timeout"), default=0)
    if not (limit and live) or any(each.began_at is None for each in live):
        return None
    # The job that hung may be far quicker than the others.
    limit = max([limit, *state.trend.recent_runs])
    if planner.now < (due := max(each.began_at or 0 for each in live) + controls.LONGER_LIMIT_FROM * limit):
        return due
    for build in live[1:]:
        if build.why == FRESH_TEST:
            planner.cancel(build, "it seems to hang too")
    # It may start several builds, and a fix of main must still find workers.
    if planner.room > COPIES_AFTER_A_FAILURE:
        planner.controls.test_main(_whose_tests(state), FRESH_TEST)
    return None


def _make_up_passes(state: State, planner: Planner, head: Candidate) -> None:
    """Starts all the passes that the first change lacks, where a policy would try one at a time.

    A tree that fails again after a pass is left to its proof.
    """
    own = state.chain_builds(head)
    first_pass = min((each.ended_index for each in own if each.state == "passed"), default=0)
    is_unsteady = any(each.failure and not each.excused and each.started_index > first_pass for each in own)
    if first_pass and not (head.broken or is_unsteady):
        running = sum(each.may_pass for each in own)
        for _ in range(min(state.passes_lacking(head), planner.capacity) - running):
            planner.start(head, "chain", FIRST, "It needs more passes, since it has failed before")


def _why_test_main(state: State, planner: Planner, head: Candidate | None, pauses: Pauses) -> str | None:
    if MAIN in state.main_trouble.failing:
        return "main failed its last test"
    if head and not state.passed(head) and rules.is_unbuildable(failures := planner.failures(head)):
        if not rules.verdict(state, head, rules.VerdictContext(pauses.machines)):
            return f"tells whether change {failures[0].change} can't be built, or main can't"
    # In a short pool the head's own build comes first: if it passes, main is settled too.
    elif state.queue and not state.main_passed and planner.capacity > 2 and not pauses.lacks_some_job:
        return "main has not been tested"
    return None


def _whose_tests(state: State) -> Change | None:
    """The change whose tests main should run next. Only a pass of tests that have failed clears main."""
    is_aborted = state.front and lost_builds.last_abort(state, state.front)
    return controls.first_failing(state) or (
        state.awaited if state.main_trouble.failing or is_aborted else None
    )


def _retest_red_main(state: State, planner: Planner) -> float | None:
    retests = _retests(state)
    if retests and retests[-1].live:
        return due if (due := recovers_at(state)) and due > planner.now else None
    wait = min(max(state.main_trouble.failing.values()) - 1, MAX_RETEST_SECONDS)
    # A clock that went back must not put the retest off.
    if retests and planner.now < (due := (retests[-1].ended_at or 0) + wait) <= planner.now + wait:
        return due
    planner.controls.test_main(_whose_tests(state), "main failed its last test")
    return None


def _retests(state: State) -> list[Build]:
    subject = change.id if (change := _whose_tests(state)) else None
    return [each for each in _tests_of_main(state) if each.subject == subject]


def _tests_of_main(state: State) -> list[Build]:
    """The builds of today's main, without the checks of fixes, which may be thousands."""
    root, indexes = state.root, state.indexes
    if indexes.tests_of_main[0] != (key := (root.id, len(root.builds), *root.builds[-1:])):
        indexes.tests_of_main = (
            key,
            [each for each in controls.of_main(state) if each.purpose != "fix_search"],
        )
    return indexes.tests_of_main[1]


def recovers_at(state: State) -> float | None:
    """While main is red: when its running retest will have outlasted the tests that failed.

    From then on the queue is built again, which saves a run if the retest passes. Nobody is blamed meanwhile.
    """
    retests = _retests(state)
    lasted = [(each.ended_at or 0) - (each.started_at or 0) for each in retests if each.state == "failed"]
    if not lasted or retests[-1].state != "running" or retests[-1].symptoms or retests[-1].failure:
        return None
    return (retests[-1].started_at or 0) + OUTLASTS_FACTOR * max(lasted) + OUTLASTS_SECONDS


def _passes_alone(state: State) -> Iterator[tuple[Change, Build]]:
    """The queued changes that pass on main with only their parents, each with that pass."""
    for change in map(state.changes.__getitem__, state.queue):
        tried = change.candidates if change.needs else [state.root.children.get(change.id, 0)]
        for candidate in filter(None, map(state.candidates.get, tried if change.builds else ())):
            passed = None if candidate.void else state.pass_in_trouble(candidate)
            if passed and _holds_only_parents(state, candidate):
                yield change, passed


def _holds_only_parents(state: State, candidate: Candidate) -> bool:
    needed, unread = {candidate.change}, list[Change]()
    for each in state.lineage(candidate, state.root.depth):
        while each.change not in needed and unread:
            needed.update(unread.pop().needs)
        if each.change not in needed:
            return False
        unread.append(state.changes[each.change or 0])
    return True


def _since(tests: Sequence[Build], passed: Build) -> list[Build]:
    """Those that were planned after the pass, since an earlier failure may have been an outage's."""
    return [each for each in tests if each.id > passed.id and each.state not in ("cancelled", "lost")]


def search_rest_seconds(state: State) -> int:
    return len(state.queue) // CHANGES_A_SECOND


def _checks(tests: Sequence[Build]) -> dict[int | None, list[Build]]:
    """By change, the builds of a red main that ask why it fails that change's tests. They clear nothing."""
    checks = defaultdict(list)
    for each in tests:
        if each.purpose == "fix_search":
            checks[each.subject].append(each)
    return checks


def _check_passes(state: State, planner: Planner) -> float | None:
    """Has a red main run the tests of each change that passes on it.

    A change may pass merely because its diff does not select the broken tests.
    """
    checked_at = planner.controls.fixes_checked_at
    if checked_at <= planner.now < (due := checked_at + search_rest_seconds(state)):
        return due
    planner.controls.fixes_checked_at, checks = planner.now, _checks(tests := controls.of_main(state))
    room = max(1, int(CHECKS_SHARE * planner.capacity)) - sum(build.live for build in tests)
    for change, passed in _passes_alone(state):
        if room >= 0 and not planner.spent and not _since(checks[change.id], passed):
            planner.controls.check_fix(change, passed)
            room -= 1
    return None


def likely_fix(state: State) -> Change | None:
    """While main is red, the first queued change that passes tests which main fails."""
    if state.health != "red":
        return None
    tests = controls.of_main(state)
    # What main fails with no change's files in its diff, it fails with any.
    bare = (each for each in tests if not each.subject and each.state == "failed")
    always_fail = set(map(_failed_test, bare)) if MAIN in state.main_trouble.failing else set()
    failures = (each for each in tests if each.state == "failed" and _failed_test(each) in always_fail)
    last, checks = max(failures, key=lambda each: each.id, default=None), _checks(tests)
    for change, passed in _passes_alone(state):
        checked = {each.state for each in _since(checks[change.id], passed)}
        still_fails = bool(last and last.id > passed.id) and not (
            last and last.failure and last.failure.shard in passed.skipped
        )
        if "passed" not in checked and ("failed" in checked or still_fails):
            return change
    return None


def _failed_test(build: Build) -> str | None:
    return build.failure.test if build.failure else None
