"""An edit of the jobs may fail only those from before it. No other build runs them, so blame clears it."""

from tollgate.core.model import Change
from tollgate.core.state_view import StateView

# After one failure, the builds on top of it are still worth keeping.
AFTER_ONE_FAILURE = 0.8


def chance_by_old_jobs(state: StateView, change: Change) -> float:
    """That it fails those, by the trees on which its own jobs have shown nothing."""
    old, troubled = [], set[int]()
    for build in state.builds_of(change):
        if build.job == state.candidates[build.candidate].replaces:
            old.append(build)
        elif build.binds:
            troubled.add(build.candidate)
    failed = [each for each in old if each.binds and not each.excused and each.candidate not in troubled]
    if not failed or any(each.state == "passed" and each.id > failed[0].id for each in old):
        return 0.0
    return 1.0 if failed[1:] else AFTER_ONE_FAILURE
