"""An edit of the jobs may fail only those from before it. No other build runs them, so blame clears it."""

from tollgate.core.model import Candidate
from tollgate.core.views import StateView
from tollgate.policy.scouted.batches import PRIORITY
from tollgate.policy.scouted.round import Round

# After one failure, the builds on top of it are still worth keeping.
AFTER_ONE_FAILURE = 0.8
WHY = "It edits the jobs, so this takes an early look at it with main's"


def chance_by_old_jobs(state: StateView, edit: Candidate) -> float:
    """Returns the chance that it fails those. If its own jobs failed too, a change ahead may be why."""
    old, troubled = [], set[int]()
    for build in () if edit.is_waived else state.builds_of(state.changes[edit.change or 0]):
        if build.job == edit.replaces:
            old.append(build)
        elif build.has_failed_a_test and not _has_sound_prefix(state, state.candidates[build.candidate]):
            troubled.add(build.candidate)
    failed = [
        each for each in old if each.has_failed_a_test and not each.excused and each.candidate not in troubled
    ]
    if not failed or any(each.state == "passed" and each.id > failed[0].id for each in old):
        return 0.0
    return 1.0 if failed[1:] else AFTER_ONE_FAILURE


def _has_sound_prefix(state: StateView, candidate: Candidate) -> bool:
    ahead = state.candidates.get(candidate.parent or 0)
    return bool(ahead and (ahead is state.root or ahead.landed or state.passed(ahead)))


def scout_edits(round: Round, edits: set[int]) -> None:
    """Each gets one scout, on main alone, unless a chain build has come first. It then leaves `edits`."""
    planner, state = round.planner, round.planner.state
    for id in sorted(edits):
        change = state.changes.get(id)
        if (
            not change
            or change.state != "queued"
            or any(b.purpose == "other_jobs" for b in state.builds_of(change))
        ):
            edits.discard(id)
        elif planner.is_large and round.has_room_for_scouts(1, ()):
            alone = planner.extend(state.root, change)
            planner.assemble(alone)
            if alone.tree or alone.broken:
                edits.discard(id)
            if alone.replaces and not (alone.is_waived or state.chain_builds(alone)):
                planner.scout_old_jobs(alone, PRIORITY, WHY)
