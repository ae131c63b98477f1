"""Landings that the gate took for lost, and that a git host brings back when it returns to its primary."""

from tollgate.coordinator.restore.lineage import is_cherry_picked
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.id_lists import listed
from tollgate.core.records import Paused
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.origin.origin import Origin


async def pause_for_strays(
    engine: Engine, archive: Archive, mirror: Mirror, origin: Origin, main: Main
) -> None:
    """Pauses if main has gained one of a change that has been withdrawn or has failed since."""
    state = engine.state
    if not state.main:
        return
    landed = {
        (change.id, change.commit)
        for each in await origin.landed_since(state.main, main)
        if not is_cherry_picked(mirror, each)
        for change in each.changes
    }
    known = await archive.changes(sorted({id for id, _ in landed}))
    ids = [
        each.id
        for each in known
        if each.state in ("withdrawn", "failed") and (each.id, each.commit) in landed
    ]
    reason = (
        f"the git host has brought back a push that it had lost, so main holds change{'s' * (len(ids) > 1)}"
        f" {listed(ids)}, which ended without merging. Undo that work, unless it may stay. Then resume."
    )
    if ids and all(each.detail != reason for each in state.pauses):
        engine.submit(lambda gate, now: gate.write(Paused(now, reason, lost_merges=True, replaces=False)))
