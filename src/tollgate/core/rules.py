"""The few checks on which the promises rest. Every proposal and every result passes through here.

A policy can't get round them, so a wrong policy wastes time and breaks nothing. docs/promises.md has the
exact terms of the five promises:

1. Main only advances to a tree that passed, on that same base (`landing_parts`).
2. An acknowledged approval is never lost. The coordinator's store and pins see to that.
3. A change fails only by a build on exactly what landed ahead of it (`_check_blame`, `verdict`).
4. Results of void or lost builds never count as passes (`result_counts`, `_step`).
5. Without a quorum or enough workers, merging pauses. See `pausing`.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from tollgate.core.appeals.pending import overdue_verdicts
from tollgate.core.health import outages
from tollgate.core.losses import lost_builds as losses
from tollgate.core.model import (
    MAX_NAMED_TESTS,
    Build,
    BuildKind,
    Candidate,
    Change,
    Focus,
    Landing,
    Rejection,
    Seat,
    ShardResult,
    Step,
)
from tollgate.core.proof import controls, early_verdict, full_proof
from tollgate.core.proof.four_steps import FourSteps, Proof
from tollgate.core.quarantine.lists import lists_for_a_proof
from tollgate.core.state import State

# A pool that can run so many builds at once starts many for a suspect, side by side.
LARGE_FROM = 40
# Retries avoid the machine of the last timeout. So after this many, the pool has no other to offer.
TIMEOUTS_ON_ONE_MACHINE = 6


class RuleViolation(Exception):
    """The proposal would break a promise, or makes no sense. Nothing was changed."""


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise RuleViolation(otherwise)


def check_extension(state: State, parent: Candidate, change: Change) -> None:
    """Raises unless the change may be merged on top of `parent`."""
    require(not parent.void and not parent.broken, "nothing can be built on that candidate")
    require(change.state == "queued", "the change is not queued")
    if parent is not state.root and parent.change is not None:
        require(state.changes[parent.change].place < change.place, "a candidate keeps the queue's order")


def lacks_parent(state: State, parent: Candidate, change: Change) -> bool:
    """Whether a change that it needs is missing from `parent`, so that it can only fail there."""
    if not change.needs:
        return False
    missing = set(change.needs)
    last = max(missing)
    for ahead in state.lineage(parent, state.root.depth):
        held = state.changes[ahead.change or 0]
        if not state.is_queued(last) or held.place < state.changes[last].place:
            break
        if held.id in missing or ahead is parent:
            # It was merged only on top of all that it needs itself.
            missing.difference_update((held.id,), held.needs)
            if not missing:
                return False
            last = max(missing)
    return True


def check_start(
    state: State, candidate: Candidate, kind: BuildKind, only: Sequence[int], shards: int
) -> None:
    require(not candidate.void, "a void candidate can't be built")
    require((kind == "main") == (candidate is state.root), "only a build of bare main has the kind `main`")
    require(kind == "scout" or not only, "only a scout may leave out shards")
    require(all(0 <= shard < shards for shard in only), "the jobs have no such shard")


def check_focus(kind: BuildKind, focus: Focus) -> None:
    """Raises unless the build may ask for named tests. Even a new order may hide a failure, or cause one."""
    require(kind == "scout", "only a scout may ask for named tests")
    require(0 < len(focus.tests) <= MAX_NAMED_TESTS, "it names no test, or too many")


def result_counts(state: State, build: Build, result: ShardResult) -> bool:
    """Whether this is the first word from the worker that was given that shard, on that very tree."""
    return (
        build.state == "running"
        and result.shard in build.shard_numbers
        and build.seat(result.shard).worker == result.worker
        and result.tree == state.candidates[build.candidate].tree
        and all(earlier.shard != result.shard for earlier in build.results)
        and (build.ci is None or build.ci.has_passed == (result.outcome == "passed"))
    )


def has_passed(build: Build) -> bool:
    return not build.unfinished and build.failure is None


class VerdictContext(NamedTuple):
    """What a verdict is judged by, apart from the state."""

    machines: int
    # The pool can run so many builds at once.
    capacity: int = 0
    now: float = 0.0
    # If this is set, a verdict may come before its full proof.
    may_be_early: bool = False


def landing_parts(
    state: State, builds: Sequence[Build], max_carry: int, context: VerdictContext
) -> list[Step | Rejection]:
    """What one push would end: a commit on main for each pass, and a change for each failure behind one.

    It stops at a failure that is not proven yet. Failures come first only behind a change that the host
    refuses. Such a push ends with its first commit, and there is none without one.
    """
    require(state.landing is None, "another landing is under way")
    require(builds, "a landing needs a build")
    parts, onto, ended = list[Step | Rejection](), state.root, 0
    flakes = _flakes(state, onto)
    for build in builds:
        if build.state == "failed" and (parts or build.reason == "refused"):
            _check_blame(state, build, onto, ended, context.machines)
            # The host is asked about a refused change on main itself.
            if build.reason == "refused" and onto is not state.root:
                break
            found = verdict_by(state, build, context)
            if not found or (onto is not state.root and _may_be_excused(state, found, flakes)):
                break
            parts.append(found.rejection)
        else:
            path = list(state.lineage(state.candidates[build.candidate], onto.depth))[::-1]
            parts.append(_step(state, build, path, onto, ended, max_carry))
            flakes += (flake for each in path for flake in _flakes(state, each))
            onto = path[-1]
        ended += len(parts[-1].changes)
        if isinstance(parts[0], Rejection) and onto is not state.root:
            break
    return [] if onto is state.root else parts


def _step(
    state: State, build: Build, path: Sequence[Candidate], onto: Candidate, ended: int, max_carry: int
) -> Step:
    """Checks that the build can land the changes of `path`, which leads from `onto` to the build's candidate.

    So many changes have `ended` before it in the same push.
    """
    require(build.kind == "chain", "only a chain build lands anything")
    require(build.state == "passed", "the build has not passed")
    candidate = state.candidates[build.candidate]
    require(not candidate.void, "the build is void")
    require(not candidate.broken, "the host refuses that tree")
    require(path and path[0].parent == onto.id, "the build is not on top of what lands before it")
    changes = state.queue[ended : ended + len(path)]
    require([each.change for each in path] == changes, "a landing may not pass a queued change")
    require(len(changes) <= max_carry or mends_as_a_stack(state, changes), "too many changes for one commit")
    require(all(state.ran_jobs_of(build, each) for each in path), "the build has not run every job")
    require(
        all(state.selects_what_failed(build, each) for each in path), "a build that ran more tests has failed"
    )
    require(not any(map(state.lacks_passes, path)), "it has too few passes to make up for its failures")
    assert candidate.tree is not None
    return Step(build.id, candidate.tree, tuple(changes))


def has_late_pass(state: State, landing: Landing) -> bool:
    """Whether a change that it would fail has passed since the intent. It must then not be pushed."""
    failed = (state.builds[each.build] for sequel in landing.sequels for each in sequel.rejections)
    return any(state.passed(state.candidates[each.candidate]) for each in failed)


def _flakes(state: State, landing: Candidate) -> list[Build]:
    """The candidate's failed builds. If it lands, they turn out to have been flakes, or an outage's."""
    failed = (each for each in state.chain_builds(landing) if each.failure)
    return [each for each in failed if not each.excused]


def _may_be_excused(state: State, found: "Verdict", flakes: Sequence[Build]) -> bool:
    """Whether the landing ahead may show that an outage or a flake caused this verdict, which must then wait.

    Only the full proof is weighed by the known rate of flakes.
    """
    if not ((found.steps or found.grounds) and flakes):
        return False
    struck = (each for flake in flakes for each in outages.struck_with(state, flake))
    is_rate_known = not found.steps or all(each.flaked for each in flakes)
    return not is_rate_known or any(each.change == found.build.change for each in struck)


def mends_as_a_stack(state: State, changes: Sequence[int]) -> bool:
    """Whether these are the fix of a red main and its parents, which fail without it.

    The fix's commit holds theirs, so one squash lands them all.
    """
    *parents, fix = map(state.changes.__getitem__, changes)
    have_failed = all(map(state.has_failed, parents))
    return state.health == "red" and have_failed and {each.commit for each in parents}.issubset(fix.covers)


def failures(state: State, candidate: Candidate, machines: int) -> list[Build]:
    """The candidate's failed chain builds that are not excused by main, an outage or one slow machine."""
    failed = [
        build
        for build in state.chain_builds(candidate)
        if build.state == "failed" and not build.excused
        # A tree that the host refuses has passed, so its other failures were flakes.
        if candidate.broken != "refused" or build.reason == "refused"
        if not controls.was_only_slow(state, build)
        if build.reason != "unbuildable" or losses.stands(state, build, machines)
    ]
    seats = list(filter(None, map(_hung_seat, failed)))
    hung_on = [seat.machine for seat in seats]
    # One slow machine could cause every timeout, so they count only once two machines have had one, or the
    # pool has shown that it has no second machine for them.
    has_no_other = sum(seat.is_sole for seat in seats) > 1 or len(seats) >= TIMEOUTS_ON_ONE_MACHINE
    if has_no_other or (len(hung_on) > 1 and len(set(hung_on)) >= min(2, machines)):
        return failed
    return [build for build in failed if build.reason != "timeout"]


def _hung_seat(build: Build) -> Seat | None:
    failure = build.failure
    return build.seat(failure.shard) if failure and failure.outcome == "timeout" else None


def check_rejection(state: State, build: Build, machines: int) -> None:
    """Raises unless this build could fail the first change, with no push."""
    require(state.landing is None, "a landing is under way")
    require(build.reason != "refused", "only a push that moves main can fail a change that the host refuses")
    _check_blame(state, build, state.root, 0, machines)


def _check_blame(state: State, build: Build, onto: Candidate, ended: int, machines: int) -> None:
    """Raises unless the build failed on exactly what lands ahead of its change, as the third promise says."""
    candidate = state.candidates[build.candidate]
    require([candidate.change] == state.queue[ended : ended + 1], "an earlier change has not ended")
    require(candidate.parent == onto.id, "the build's prefix is not what has landed")
    require(not candidate.void, "the build is void")
    require(any(build is failure for failure in failures(state, candidate, machines)), "it blames nobody")


def is_unbuildable(failed: Sequence[Build]) -> bool:
    return any(build.reason == "unbuildable" for build in failed)


class Verdict(NamedTuple):
    """A failure that neither main nor an outage can explain."""

    build: Build
    steps: FourSteps | None = None
    # This is set in place of the steps if the verdict rests on the short rule.
    grounds: early_verdict.ShortRuleBuilds | None = None
    # This is set if it has the steps, but not yet the full proof's counts. One with `grounds` leaves it
    # unset, though its `rejection` is pending too.
    is_pending: bool = False

    @property
    def rejection(self) -> Rejection:
        build, change = self.build, self.build.change or 0
        if self.grounds:
            failures, passes = (tuple(each.id for each in builds) for builds in self.grounds)
            cited = Rejection(change, build.id, passes[0], whole_results=True, is_pending=True)
            return replace(cited, failures=failures, controls=passes)
        if self.steps:
            first, control, _, last = self.steps
            return Rejection(
                change,
                build.id,
                control.id,
                "",
                first.id,
                last.id,
                whole_results=True,
                is_pending=self.is_pending,
            )
        has_note = build.reason in ("conflict", "refused", "jobs_file")
        return Rejection(change, build.id, note=build.note if has_note else "")


def verdict_by(state: State, failed: Build, context: VerdictContext) -> Verdict | None:
    """The verdict on this failed build's change, if it has one. The deciding build may be another."""
    test = failed.failure.test if failed.failure else None
    return verdict(state, state.candidates[failed.candidate], context, test)


def may_fail_early(state: State, suspect: Candidate, context: VerdictContext) -> bool:
    """Whether its verdict may come before its full proof, unless the builds show trouble."""
    if not (
        context.may_be_early
        and suspect.change != state.queue[-1]
        and early_verdict.may_fail_early(state, suspect)
    ):
        return False
    # A small pool that has had no spare workers for the last proof would have none for this one.
    return context.capacity >= LARGE_FROM or not any(overdue_verdicts(state, context.now))


def verdict(
    state: State, head: Candidate, context: VerdictContext, test: str | None = None
) -> Verdict | None:
    """The verdict that can fail the candidate's change once its parent is main, or None if there is none yet.

    This alone says when a change may fail. A conflict needs no proof. A tree that can't be built needs what
    `losses` asks for, and failed tests need a `proof`. A build that failed `test` is cited if it can be.
    """
    failed = failures(state, head, context.machines)
    if failed and head.broken:
        return Verdict(failed[0])
    if state.health == "red" or state.passed(head):
        return None
    if aborted := [build for build in failed if build.reason == "unbuildable"]:
        is_confirmed = all(losses.is_confirmed(state, build, context.machines) for build in aborted)
        return Verdict(aborted[0]) if is_confirmed and state.health == "green" else None
    failed.sort(key=lambda each: (each.failure and each.failure.test) != test)
    for version in lists_for_a_proof(state, head):
        if found := _on_tests(Proof.of(state, head, version), head, failed, context):
            return found
    return None


def _on_tests(
    proof: Proof, head: Candidate, failed: Sequence[Build], context: VerdictContext
) -> Verdict | None:
    """A verdict by the full proof, or else an early one by the short rule or by the four steps."""
    if found := full_proof.find(proof, failed):
        return Verdict(found.deciding, found)
    if not (proof.failures and may_fail_early(proof.state, head, context)):
        return None
    if context.capacity >= LARGE_FROM:
        return _by_short_rule(proof, head, failed, context.now)
    found = early_verdict.by_four_steps(proof, failed)
    is_clear = found and not early_verdict.ShortRule(proof, context.now).sees_trouble
    return Verdict(found.deciding, found, is_pending=True) if found and is_clear else None


def _by_short_rule(proof: Proof, head: Candidate, failed: Sequence[Build], now: float) -> Verdict | None:
    grounds = early_verdict.ShortRule(proof, now).grounds()
    if not (grounds and early_verdict.holds_up_a_pass(proof.state, head)):
        return None
    fit = proof.fit_to_cite([each for each in failed if each in grounds.failures])
    return Verdict(fit[0], grounds=grounds) if fit else None
