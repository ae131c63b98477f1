"""What is kept of an ended change outside the store, so that a restore can put it back on record."""

from msgspec.structs import replace

from tollgate.coordinator.restore.lost_diffs import landings_shown
from tollgate.coordinator.storage.archive import BuildRow, kept_paths
from tollgate.core.model import Change, Ending
from tollgate.core.state import State


def ending_of(state: State, change: Change, row: BuildRow | None = None) -> Ending:
    ending = Ending(replace(change, paths=kept_paths(change), builds=[], candidates=[]))
    if change.state != "merged":
        ending = replace(ending, failed_with=state.failed_with.get(change.commit, ()))
    if change.state != "merged" or row is None:
        ending = replace(ending, left_behind=landings_shown(state))
    if row is None:
        return ending
    # Whoever can read the repository can read this, and a job's output may hold a secret.
    results = [replace(result, excerpt="") for result in row.build.results]
    build = replace(row.build, results=results, symptoms=[])
    return replace(ending, build=build, tree=row.tree, conflicts=row.conflicts, ahead_runs=row.ahead_runs)
