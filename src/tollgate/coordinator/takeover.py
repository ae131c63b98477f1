"""Brings the state into line with the origin, at the start of a term or after a push with no answer."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

import structlog
from msgspec.structs import replace

from tollgate.coordinator.archive import Archive
from tollgate.coordinator.engine import Engine
from tollgate.core import records as r
from tollgate.core.model import Approval
from tollgate.git.origin import Fence, Fenced, Origin
from tollgate.git.pins import Pin
from tollgate.store.interface import RESTORED_KEY, Store, Term

log = structlog.get_logger()

# The fence is written less often than builds are planned, so ids skip far past the last that it knows of.
BUILD_ID_GAP = 1_000_000
MOST_LISTED = 50
ENDING_LOST = "it failed or was withdrawn in records that the restored store lacks: approve it again"
# Under no change's id: pins that are deleted at the first chance.
STRAY = 0


class EpochTooLow(Fenced):
    """The origin knows of an epoch that the store does not."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"the origin has seen epoch {epoch}, which the store has not")
        self.epoch = epoch


class Takeover:
    def __init__(self, store: Store, term: Term, engine: Engine, origin: Origin, last_epoch: int) -> None:
        self._store, self._term, self._origin = store, term, origin
        self._engine, self._gate, self._state = engine, engine.gate, engine.state
        self._last_epoch, self._last_index = last_epoch, engine.stored_index
        self._restored = False
        self._compared = False
        self.done = False
        # Set once the state is known not to be older than the origin, or nothing suggests that it is.
        self.may_answer = asyncio.Event()
        # The names of the pins on the origin, by change.
        self.pins: dict[int, list[str]] = {}

    async def load(self) -> None:
        marked = (await self._store.get([RESTORED_KEY]))[0] is not None
        self._restored = marked or self._state.known_below is not None

    def go_on_without_origin(self) -> None:
        if not self._restored:
            self.may_answer.set()

    async def run(self, read_main: Callable[[], Awaitable[None]]) -> None:
        """Safe to repeat after an error."""
        if not self._compared:
            pins, fence = await self._origin.read_pins(), await self._origin.read_fence()
            await self._compare(fence, pins)
            if self._restored and self._state.known_below is None:
                # Before the fence moves, which overwrites the ids that it knows of.
                self._gate.write(self._skip_ids(fence, pins))
        # A leader that has lost the store must not move the fence under its successor.
        await self._engine.stored()
        fence = await self._origin.move_fence(self._engine.mark)
        if landing := self._state.landing:
            if fence.landing == landing.id:
                self._gate.landed(self._engine.now(), fence.commits)
            else:
                self._gate.not_landed(self._engine.now(), "its push did not happen, and now never can")
        if not self._compared:
            # Read again: an old leader could delete pins until the fence moved.
            await self._adopt_pins(await self._origin.read_pins())
            self._compared = True
        await read_main()
        self.done = True
        self.may_answer.set()

    async def _compare(self, fence: Fence, pins: Sequence[Pin]) -> None:
        epoch = max([fence.mark.epoch, *(pin.epoch for pin in pins)])
        index = max([fence.mark.index, *(pin.index for pin in pins)])
        if epoch >= self._term.epoch or index > self._last_index:
            # If this write succeeds, no later leader explains it: the store has lost records.
            await self._store.put(self._term, {RESTORED_KEY: b"1"})
            self._restored = True
        if epoch >= self._term.epoch:
            raise EpochTooLow(epoch)

    def _skip_ids(self, fence: Fence, pins: Sequence[Pin]) -> r.Restored:
        next_change = max([fence.mark.next_change, *(pin.approval.id + 1 for pin in pins)])
        next_build = max(fence.mark.next_build, self._state.next_build) + BUILD_ID_GAP
        return r.Restored(self._engine.now(), next_change, next_build)

    async def _adopt_pins(self, pins: Sequence[Pin]) -> None:
        state = self._state
        if self._restored:
            await self._catch_up(pins)
        else:
            # Pinned, but not on record: nobody was told that it failed, and a backup would look the same.
            await self._approve(
                [p for p in pins if p.epoch == self._last_epoch and p.approval.id >= state.next_change]
            )
        self._track(pins)

    async def find_late_pins(self) -> None:
        """The fence does not stop a pin that is on its way. After a restore, one would revive its change."""
        pins = await self._origin.read_pins()
        known = {name for names in self.pins.values() for name in names}
        # Pins from here on are about to be recorded.
        newest = self._term.epoch, self._state.next_change
        self._track([pin for pin in pins if (pin.epoch, pin.approval.id) < newest and pin.name not in known])

    def _track(self, pins: Sequence[Pin]) -> None:
        for pin in pins:
            change = self._state.changes.get(pin.approval.id)
            owner = change.id if change and change.commit == pin.approval.commit else STRAY
            self.pins.setdefault(owner, []).append(pin.name)

    async def _approve(self, pins: Sequence[Pin]) -> None:
        state, approvals = self._state, {pin.approval.id: pin.approval for pin in pins}.values()
        # A parent may have merged since the pin was made, and be in the archive by now.
        parents = await Archive(self._store, state).changes([id for each in approvals for id in each.needs])
        merged = {parent.id for parent in parents if parent.state == "merged"}
        for approval in approvals:
            if not (
                approval.id in state.changes or approval.key in state.keys or approval.commit in state.holders
            ):
                needs = tuple(id for id in approval.needs if id not in merged)
                self._gate.requests.approve(self._engine.now(), replace(approval, needs=needs))

    async def _catch_up(self, pins: Sequence[Pin]) -> None:
        """Landings come from main's trailers, and approvals from pins. Other endings leave no trace."""
        state, gate, now = self._state, self._gate, self._engine.now
        known_below = state.known_below or state.next_change
        landings = await self._origin.landed_since(state.main or None, await self._origin.read_main())
        for landed in landings:
            for change in landed.changes:
                if change.id >= known_below and change.id not in state.changes:
                    approval = Approval(id=change.id, commit=change.commit, key=change.key)
                    gate.requests.approve(now(), approval)
                if change.id in state.changes and state.changes[change.id].state == "queued":
                    note = "it landed in records that the restored store lacks"
                    gate.write(r.Arrived(now(), change.id, landed.commit, note, landed.build))
            await asyncio.sleep(0)
        await self._approve([pin for pin in pins if pin.approval.id >= known_below])
        pinned = {pin.approval.id for pin in pins}
        for id in [id for id in state.queue if id not in pinned]:
            gate.requests.withdraw(now(), state.changes[id], ENDING_LOST)
        # From the state, since an earlier leader may have died half way through this.
        gone = [change.id for change in state.changes.values() if change.note == ENDING_LOST]
        gone += [id for id in range(known_below, state.next_change) if id not in state.changes]
        # A new gate on a repository that an earlier one left in order has nothing to ask.
        if state.main or state.queue:
            gate.requests.pause(now(), _restored_reason(state.queue, gone))
        log.warning("caught up from the origin", queued=state.queue[:], ended_unknown=gone)
        await self._engine.stored()
        await self._store.delete(self._term, RESTORED_KEY, RESTORED_KEY + "\0")
        gate.write(r.CaughtUp(now(), landings[-1].commit if landings else None))
        self._restored = False


def _restored_reason(queued: Sequence[int], gone: Sequence[int]) -> str:
    parts = ["the store was restored from an older copy, and has caught up from the origin."]
    if queued:
        parts.append(f"These are queued, but a late withdrawal or promotion may be lost: {_listed(queued)}.")
    if gone:
        parts.append(f"These did not land, and why is lost: {_listed(gone)}.")
    return " ".join([*parts, "Check them, then resume." if queued or gone else "Resume when you are ready."])


def _listed(ids: Sequence[int]) -> str:
    more = f" and {len(ids) - MOST_LISTED} more" if len(ids) > MOST_LISTED else ""
    return ", ".join(map(str, ids[:MOST_LISTED])) + more
