"""What is kept of an ended change outside the store, so that a restore can put it back on record."""

from collections.abc import Sequence

from msgspec.structs import replace

from tollgate.coordinator.storage.archive import BuildRow, kept_paths
from tollgate.core.foreseen import foreseen_endings
from tollgate.core.model import Change, Ending, Landing
from tollgate.core.state import State


def endings_of_push(state: State, landing: Landing, commits: Sequence[str], now: float) -> list[Ending]:
    """As they will be if the push of these commits happens."""
    return [
        ending_of(each, BuildRow.of(state, state.builds[each.build or 0]))
        for each in foreseen_endings(state, landing, commits, now)
    ]


def ending_of(change: Change, row: BuildRow | None = None) -> Ending:
    ending = Ending(replace(change, paths=kept_paths(change), builds=[], candidates=[]))
    if row is None:
        return ending
    # Whoever can read the repository can read this, and a job's output may hold a secret.
    results = [replace(result, excerpt="") for result in row.build.results]
    build = replace(row.build, results=results, symptoms=[])
    return replace(ending, build=build, tree=row.tree, conflicts=row.conflicts, ahead_runs=row.ahead_runs)
