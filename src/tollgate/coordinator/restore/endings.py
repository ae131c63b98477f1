"""What is kept of an ended change outside the store, so that a restore can put it back on record."""

from collections.abc import Sequence

from msgspec.structs import replace

from tollgate.coordinator.restore.lost_diffs import landings_shown
from tollgate.coordinator.storage.archive import BuildRow, kept_paths
from tollgate.core.foreseen import foreseen_endings
from tollgate.core.model import NO_TRAITS, Change, Ending, Landing, Traits
from tollgate.core.state import State


def ending_of(state: State, change: Change, row: BuildRow | None = None) -> Ending:
    ending = Ending(change)
    if change.state != "merged":
        ending = replace(ending, failed_with=state.failed_with.get(change.commit, ()))
    if change.state != "merged" or row is None:
        ending = replace(ending, left_behind=landings_shown(state))
    return _as_kept(ending, row)


def endings_of_push(state: State, landing: Landing, commits: Sequence[str], now: float) -> list[Ending]:
    """As they will be if the push of these commits happens."""
    shown = landings_shown(replace(state, main=commits[-1])) if landing.sequels else ()
    return [
        _as_kept(
            replace(each, left_behind=() if each.change.merged_as else shown),
            BuildRow.of(state, state.builds[each.change.build or 0]),
        )
        for each in foreseen_endings(state, landing, commits, now)
    ]


def _as_kept(ending: Ending, row: BuildRow | None) -> Ending:
    # Of a failed change, a later version with the same patch owes its tests.
    traits = Traits(patch=ending.change.traits.patch) if ending.change.has_failed else NO_TRAITS
    change = replace(ending.change, paths=kept_paths(ending.change), builds=[], candidates=[], traits=traits)
    ending = replace(ending, change=change)
    if row is None:
        return ending
    # Whoever can read the repository can read this, and a job's output may hold a secret.
    results = [replace(result, excerpt="") for result in row.build.results]
    build = replace(row.build, results=results, symptoms=[])
    return replace(ending, build=build, tree=row.tree, conflicts=row.conflicts, ahead_runs=row.ahead_runs)
