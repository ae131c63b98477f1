"""Puts back on record what a restored store lacks, from the origin's endings, trailers and pins."""

import asyncio
import itertools
from collections.abc import Iterable, Sequence

import structlog
from msgspec.structs import replace

from tollgate.coordinator.storage.archive import Archive, BuildRow, decider_rows
from tollgate.coordinator.storage.engine import Engine
from tollgate.core import records as r
from tollgate.core.gate import Gate
from tollgate.core.model import Approval, Change, Ending
from tollgate.core.requests import Requests
from tollgate.core.state import BUILD_ID_GAP
from tollgate.git.commits import Landed
from tollgate.git.origin.fence import Fence
from tollgate.git.origin.origin import Origin
from tollgate.git.origin.pins import Pin
from tollgate.store.interface import RESTORED_KEY, Store, Term

log = structlog.get_logger()

# Without a fence, nothing says which ids of changes were used.
CHANGE_ID_GAP = 100_000
ENDINGS_AT_ONCE = 500
MOST_LISTED = 50


class Recovery:
    def __init__(self, store: Store, term: Term, engine: Engine, archive: Archive, origin: Origin) -> None:
        self._store, self._term, self._archive, self._origin = store, term, archive, origin
        self._engine, self._state, self._now = engine, engine.state, engine.now

    def _write(self, record: r.Restored | r.Paused | r.CaughtUp) -> None:
        self._engine.submit(lambda gate, _: gate.write(record))

    def skip_ids(self, fence: Fence, pins: Sequence[Pin], *, fence_is_missing: bool) -> None:
        state = self._state
        next_change = max([fence.mark.next_change, state.next_change, *(pin.approval.id + 1 for pin in pins)])
        next_build = max(fence.mark.next_build, state.next_build) + BUILD_ID_GAP
        gap = CHANGE_ID_GAP if fence_is_missing else 0
        self._write(r.Restored(self._now(), next_change + gap, next_build))

    async def catch_up(self, pins: Sequence[Pin], *, unpinned_have_ended: bool) -> None:
        """Safe to repeat. `unpinned_have_ended` is for an origin that kept no endings."""
        state, origin = self._state, self._origin
        lost_ids = range(state.known_below or state.next_change, state.next_change)
        await self._recover(await origin.read_endings(min([lost_ids.start, *state.queue])))
        landings = await origin.landed_since(state.main or None, await origin.read_main())
        # Main may hold another gate's commits too. A pin or an ending has the better claim to an id.
        pinned = {pin.approval.id: pin.approval.commit for pin in pins}
        await self._recover(
            [
                ending
                for landed in landings
                for ending in self._endings_of(landed)
                if (id := ending.change.id) in lost_ids or id in state.changes
                if pinned.get(id, ending.change.commit) == ending.change.commit
            ]
        )
        unpinned = [id for id in state.queue if id not in pinned]
        known = {change.id for change in await self._archive.changes(lost_ids)} | pinned.keys()
        unknown = [id for id in lost_ids if id not in known]
        if unpinned_have_ended:
            note = "it failed or was withdrawn in records that the restored store lacks: approve it again"
            for id in unpinned:
                self._engine.request(Requests.withdraw, state.changes[id], note)
            unpinned, unknown = [], sorted(unpinned + unknown)
        await self.approve(pins)
        # A new gate on a branch that an earlier one left in order has nothing to ask.
        if state.main or state.queue:
            reason = _pause_reason(state.queue, unpinned, unknown)
            self._write(r.Paused(self._now(), reason, restored=True))
        log.warning("caught up from the origin", queued=_listed(state.queue), unknown=_listed(unknown))
        await self._engine.stored()
        await self._store.delete(self._term, RESTORED_KEY, RESTORED_KEY + "\0")
        self._write(r.CaughtUp(self._now(), landings[-1].commit if landings else None))

    def _endings_of(self, landed: Landed) -> Iterable[Ending]:
        """For a landing whose own ending the origin lacks. The trailers name little more than the change."""
        now = self._now()
        for each in landed.changes:
            change = self._state.changes.get(each.id)
            if not (change and change.commit == each.commit):
                change = Change(id=each.id, commit=each.commit, key=each.key, approved_at=now, place=each.id)
            note = "it landed in records that the restored store lacks"
            outcome = {"state": "merged", "merged_as": landed.commit, "build": landed.build, "note": note}
            yield Ending(replace(change, ended_at=now, builds=[], candidates=[], **outcome))

    async def _recover(self, endings: Sequence[Ending]) -> None:
        for first in range(0, len(endings), ENDINGS_AT_ONCE):
            batch = await self._still_open(endings[first : first + ENDINGS_AT_ONCE])
            await self._store.put(self._term, await self._deciders(batch))
            for ending in batch:
                if (change := self._state.changes.get(ending.change.id)) is None or change.state == "queued":
                    self._engine.submit(Gate.recover, ending)
            await self._engine.stored()

    async def _still_open(self, endings: Sequence[Ending]) -> list[Ending]:
        """Those of a queued change, or of one whose id and key are both new here."""
        known = {each.id: each for each in await self._archive.changes([e.change.id for e in endings])}
        keys = await self._archive.by_keys([ending.change.key for ending in endings])

        def is_open(told: Change) -> bool:
            if own := known.get(told.id):
                return own.state == "queued" and own.commit == told.commit
            return told.key not in keys

        return [ending for ending in endings if is_open(ending.change)]

    async def _deciders(self, endings: Sequence[Ending]) -> dict[str, bytes]:
        """Archive rows for the deciding builds that the old copy had never heard of."""
        rows = {e.build.id: BuildRow(e.build, e.tree, e.conflicts, e.ahead_runs) for e in endings if e.build}
        for known in await self._archive.builds(list(rows)):
            del rows[known.build.id]
        return decider_rows(rows.values())

    async def approve(self, pins: Sequence[Pin]) -> None:
        """Queues those whose key is new. Each keeps its id, unless this store gave that to another change."""
        state = self._state
        # A pin whose push got no answer was not acknowledged, and a later one has its key or its id.
        latest = {pin.approval.key: pin.approval for pin in sorted(pins, key=lambda pin: pin.epoch)}
        approvals = sorted({each.id: each for each in latest.values()}.values(), key=lambda each: each.id)
        keys = await self._archive.by_keys([each.key for each in approvals])
        named = [id for each in approvals for id in (each.id, *each.needs)]
        known = {change.id: change for change in await self._archive.changes(named)}
        new_ids: dict[int, int] = {}
        for approval in approvals:
            if approval.key in keys:
                new_ids[approval.id] = keys[approval.key].id
            elif approval.commit not in state.holders:
                behind_it = any(new_ids.get(need, 0) > approval.id for need in approval.needs)
                new_ids[approval.id] = state.next_change if approval.id in known or behind_it else approval.id
                self._engine.request(Requests.approve, _renumbered(approval, new_ids, known))
            await asyncio.sleep(0)

    async def add_keys(self, pins: Sequence[Pin]) -> None:
        """Gives queued changes the further keys that only their pins know of."""
        state = self._state
        known = await self._archive.by_keys([pin.other_key for pin in pins if pin.other_key])
        for pin in pins:
            change = state.changes.get(state.keys.get(pin.approval.key, 0))
            is_queued = change and change.state == "queued" and change.commit == pin.approval.commit
            if is_queued and pin.other_key and pin.other_key not in known and pin.other_key not in state.keys:
                self._engine.request(Requests.repeat, pin.approval.commit, pin.other_key)


def _renumbered(approval: Approval, new_ids: dict[int, int], known: dict[int, Change]) -> Approval:
    # A parent may have merged since the pin was made, and be in the archive by now.
    merged = {id for id in approval.needs if id in known and known[id].state == "merged"}
    needs = [new_ids.get(id, id) for id in approval.needs]
    after = approval.after and new_ids.get(approval.after, approval.after)
    return replace(
        approval, id=new_ids[approval.id], after=after, needs=tuple(id for id in needs if id not in merged)
    )


def _pause_reason(queued: Sequence[int], unpinned: Sequence[int], unknown: Sequence[int]) -> str:
    parts = ["the store was restored, or took over from another gate, and has caught up from the origin."]
    if queued:
        parts.append(
            f"These are queued: {_listed(queued)}. Promotions since the backup are lost, and so is a"
            " withdrawal that was not acknowledged."
        )
    if unpinned:
        parts.append(f"The origin has no trace of these, which may have been withdrawn: {_listed(unpinned)}.")
    if unknown:
        parts.append(f"These ids did not land, and nothing more is known of them: {_listed(unknown)}.")
    closing = "Check them, then resume." if queued or unknown else "Resume when you are ready."
    return " ".join([*parts, closing])


def _listed(ids: Sequence[int]) -> str:
    """Such as "3, 7-9"."""
    runs = [[id for _, id in run] for _, run in itertools.groupby(enumerate(ids), lambda e: e[1] - e[0])]
    shown = [str(run[0]) if len(run) == 1 else f"{run[0]}-{run[-1]}" for run in runs[:MOST_LISTED]]
    more = sum(map(len, runs[MOST_LISTED:]))
    return ", ".join(shown) + (f" and {more} more" if more else "")
