"""Keeps a pin on the origin for each queued change, and drops it only with or after that change's ending."""

import asyncio
import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import structlog

from tollgate.base.errors import Unavailable
from tollgate.coordinator.landing.failed_trees import FailedTrees
from tollgate.coordinator.landing.outbox import Outbox, Parcel
from tollgate.coordinator.storage.engine import Engine
from tollgate.coordinator.storage.kept_commits import KeptCommits
from tollgate.core.model import Approval, Landing
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.failed_commits import Keeping
from tollgate.git.origin.origin import Origin, PushRefused
from tollgate.git.origin.pins import OtherKey, Pin, pin_name

log = structlog.get_logger()

RETRY_SECONDS = 5.0
UNPIN_RETRY_SECONDS = 60.0
# The origin's pins are read this long into a term, and then ever more rarely, up to a limit.
FIRST_SWEEP_SECONDS, LONGEST_SWEEP_SECONDS = 15.0, 120.0


class Cleanup(NamedTuple):
    """What the next fenced push is to take along."""

    pins: list[str]
    parcel: Parcel
    keeping: Keeping


class QueuePins:
    """Nothing else adds or drops a pin."""

    def __init__(
        self, engine: Engine, mirror: Mirror, origin: Origin, outbox: Outbox, kept: KeptCommits
    ) -> None:
        self._engine, self._state, self.outbox, self._kept = engine, engine.state, outbox, kept
        self._origin, self._failed = origin, FailedTrees(engine.state, mirror, origin.failed)
        # These are the pins of approvals that are about to be recorded.
        self._arriving: set[str] = set()
        self._retry_at = self._unpin_at = 0.0
        self._pins_a_push: int | None = None
        self._sweep_at, self._sweep_gap = time.monotonic() + FIRST_SWEEP_SECONDS, FIRST_SWEEP_SECONDS

    async def add(self, approvals: Sequence[Approval], other_keys: Sequence[OtherKey], now: float) -> None:
        """Record the approvals and the keys as soon as it returns, with no wait in between."""
        self._require_endings_before(approvals)
        await self._keep(approvals, other_keys, now)

    async def _keep(self, approvals: Sequence[Approval], other_keys: Sequence[OtherKey], now: float) -> None:
        mark = self._engine.mark
        self._arriving = {pin_name(approval.id, mark.epoch) for approval in approvals}
        try:
            await self._origin.pin(mark.epoch, mark.index, approvals, other_keys, now)
            if approvals or other_keys:
                await self._origin.require_still_leading(mark)
        finally:
            self._arriving = set()

    def _require_endings_before(self, approvals: Sequence[Approval]) -> None:
        """A restore would find that commit still queued, and could not queue it a second time."""
        commits, unsaved = {approval.commit for approval in approvals}, self._state.unsaved
        for earlier in (pin.approval for pin in (self._origin.pins if unsaved else ())):
            if earlier.id in unsaved and not commits.isdisjoint(earlier.covers):
                raise Unavailable(f"the origin has yet to take the ending of change {earlier.id}: try again")

    async def adopt(self, pins: Iterable[Pin]) -> None:
        """A new leader calls this with the origin's pins, to send whatever the last one may not have."""
        self.outbox.write_again(pin.approval.id for pin in pins)
        await self._replace_missing()

    def sweep_soon(self) -> None:
        self._sweep_at = 0.0

    async def sweep(self) -> None:
        """The fence does not stop an old leader's late pin, and any writer may delete one."""
        if (now := time.monotonic()) >= self._sweep_at and not self._origin.lags:
            self._sweep_at = now
            await self._origin.read_pins()
            await self._replace_missing()
            await self._failed.review()
            if self._sweep_at != now:
                # Another was asked for meanwhile.
                return
            if not self._state.untraced:
                await self._kept.drop_all()
            self._sweep_at = time.monotonic() + self._sweep_gap
            self._sweep_gap = min(2 * self._sweep_gap, LONGEST_SWEEP_SECONDS)

    async def _replace_missing(self) -> None:
        # Its callers have just gone through every pin too, which is enough for one turn of the loop.
        await asyncio.sleep(0)
        state = self._state
        pinned = {(pin.approval.id, pin.key) for pin in self._origin.pins if self._is_current(pin)}
        missing = [
            (change, key)
            for change in map(state.changes.__getitem__, state.queue)
            for key in (change.key, *change.other_keys)
            if (change.id, key) not in pinned
        ]
        gone = await self._kept.gone([change for change, _ in missing])
        # A pin would tell the next restore that the change is still wanted.
        wanted = set(state.queue) - gone - state.untraced
        if not (missing := [(change, key) for change, key in missing if change.id in wanted]):
            return
        log.warning("pinning queued changes that have no current pin", count=len(missing))
        while step := missing[: self._pins_a_push]:
            approvals = [change for change, key in step if key == change.key]
            other_keys = [(change, key, change.also_by) for change, key in step if key != change.key]
            # Unless it succeeds, the next is smaller. The host may have lost these commits too.
            mark, self._pins_a_push = self._engine.mark, max(1, len(step) // 2)
            await self._origin.pin(mark.epoch, mark.index, approvals, other_keys)
            missing, self._pins_a_push = missing[len(step) :], 2 * len(step)
        self._pins_a_push = None

    def _is_queued(self, pin: Pin) -> bool:
        change = self._state.changes.get(pin.approval.id)
        return change is not None and change.state == "queued" and change.commit == pin.approval.commit

    def _is_current(self, pin: Pin) -> bool:
        """A restore must not let it bring a commit that has been pushed to main since."""
        return self._is_queued(pin) and (
            bool(pin.other_key)
            or len(pin.approval.covers) <= len(self._state.changes[pin.approval.id].covers)
        )

    def _is_arriving(self, pin: Pin) -> bool:
        return bool(self._arriving) and pin.name in self._arriving

    def _spare_pins(self) -> list[Pin]:
        if time.monotonic() < self._unpin_at:
            return []
        return [pin for pin in self._origin.pins if not (self._is_queued(pin) or self._is_arriving(pin))]

    @property
    def needs_push(self) -> bool:
        if time.monotonic() < self._retry_at:
            return False
        is_untidy = self._origin.pins.are_scattered or self._failed.needs_push
        may_gather = is_untidy and time.monotonic() >= self._unpin_at
        return bool(may_gather or not self.outbox.is_empty or self._spare_pins())

    async def cleanup(self, landing: Landing | None = None) -> Cleanup:
        """With a landing, it includes the pins of the changes that it ends."""
        spare = self._spare_pins()
        parcel = await self.outbox.parcel()
        left_behind = self.outbox.due.difference(ending.change.id for ending in parcel.endings)
        pins = [pin for pin in spare if pin.approval.id not in left_behind]
        if landing:
            ended = set(landing.changes)
            pins += [pin for pin in self._origin.pins if pin.approval.id in ended]
        return Cleanup([pin.name for pin in pins], parcel, self._failed.keeping(pins, landing))

    async def clean_up(self) -> None:
        """Sends the endings and drops the spare pins, in a push that lands nothing."""
        pins, parcel, keeping = await self.cleanup()
        try:
            unpinned = await self._origin.unpin(self._engine.mark, pins, *parcel, keeping)
        except PushRefused as refusal:
            log.warning("the origin refuses to take endings or to drop pins", error=str(refusal))
            self._retry_at = time.monotonic() + RETRY_SECONDS
            unpinned = any(parcel)
        else:
            self.outbox.delivered(parcel)
        if not unpinned:
            self._unpin_at = time.monotonic() + UNPIN_RETRY_SECONDS
