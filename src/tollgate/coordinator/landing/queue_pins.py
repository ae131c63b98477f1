"""Keeps the origin in step with the record: a pin for each queued change, and an ending for every other."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from tollgate.base.errors import Unavailable
from tollgate.coordinator.storage.archive import Archive, BuildRow
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.model import Approval, Change, Ending, Landing
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.origin import Origin, PushRefused
from tollgate.git.origin.pins import Pin, pin_name

log = structlog.get_logger()

# An answer waits this long for the origin to take the ending that it tells of.
ENDING_SECONDS = 5.0
# Under a pace, a push may have to wait for the turns of a pin and of a landing.
PACED_TURNS = 3
RETRY_SECONDS = 5.0
UNPIN_RETRY_SECONDS = 60.0
# The origin's pins are read this long into a term, and then ever more rarely, up to a limit.
FIRST_SWEEP_SECONDS, LONGEST_SWEEP_SECONDS = 15.0, 120.0


class Cleanup(NamedTuple):
    """What the next fenced push is to take along."""

    pins: list[str]
    endings: list[Ending]


class QueuePins:
    """Nothing else adds or drops a pin. In a dry run it writes nothing, and makes nobody wait."""

    def __init__(self, engine: Engine, archive: Archive, mirror: Mirror, origin: Origin) -> None:
        self._engine, self._state, self._archive = engine, engine.state, archive
        self._mirror, self._origin, self._dry_run = mirror, origin, mirror.repo.dry_run
        # The changes, queued or ended, whose ending the origin does not have.
        self._unsaved: set[int] = set()
        # The pins of approvals that are about to be recorded.
        self._arriving: set[str] = set()
        self._saved = asyncio.Event()
        self._waiting = 0
        # Set when an answer has waited in vain. No other waits until an ending has been saved again.
        self._overdue = False
        self._retry_at = self._unpin_at = 0.0
        self._sweep_at, self._sweep_gap = time.monotonic() + FIRST_SWEEP_SECONDS, FIRST_SWEEP_SECONDS
        # Called when an answer begins to wait.
        self.on_wait: Callable[[], None] = lambda: None

    async def add(self, approvals: Sequence[Approval]) -> None:
        """Record the approvals as soon as it returns, with no wait in between."""
        if self._dry_run:
            return
        mark = self._engine.mark
        self._arriving = {pin_name(approval.id, mark.epoch) for approval in approvals}
        try:
            await self._origin.pin(mark.epoch, mark.index, approvals)
            if approvals:
                await self._origin.require_still_leading(mark)
        finally:
            self._arriving = set()
        self._unsaved.update(approval.id for approval in approvals)

    async def adopt(self, pins: Iterable[Pin], *, endings_lost: bool) -> None:
        """At a takeover, with the origin's pins."""
        self._unsaved.update(self._state.changes if endings_lost else self._state.queue)
        self._unsaved.update(pin.approval.id for pin in pins)
        await self._replace_missing()

    async def sweep(self) -> None:
        """The fence does not stop an old leader's late pin, and any writer may delete one."""
        if not self._dry_run and time.monotonic() >= self._sweep_at:
            await self._origin.read_pins()
            await self._replace_missing()
            self._sweep_at = time.monotonic() + self._sweep_gap
            self._sweep_gap = min(2 * self._sweep_gap, LONGEST_SWEEP_SECONDS)

    async def _replace_missing(self) -> None:
        pinned = {pin.approval.id for pin in self._origin.pins if self._is_queued(pin)}
        if missing := [self._state.changes[id] for id in self._state.queue if id not in pinned]:
            log.warning("pinning queued changes that have no pin", count=len(missing))
            await self._mirror.fetch(each.commit for each in missing if not self._mirror.has(each.commit))
            mark = self._engine.mark
            await self._origin.pin(mark.epoch, mark.index, [c for c in missing if self._mirror.has(c.commit)])

    def _is_queued(self, pin: Pin) -> bool:
        change = self._state.changes.get(pin.approval.id)
        return change is not None and change.state == "queued" and change.commit == pin.approval.commit

    def _is_arriving(self, pin: Pin) -> bool:
        return bool(self._arriving) and pin.name in self._arriving

    def _spare_pins(self) -> list[str]:
        if time.monotonic() < self._unpin_at:
            return []
        return [pin.name for pin in self._origin.pins if not (self._is_queued(pin) or self._is_arriving(pin))]

    def _ended(self) -> list[int]:
        return sorted(self._unsaved.difference(self._state.queue))

    @property
    def needs_push(self) -> bool:
        if self._dry_run or time.monotonic() < self._retry_at:
            return False
        may_gather = self._origin.pins.are_scattered and time.monotonic() >= self._unpin_at
        return bool(may_gather or self._ended() or self._spare_pins())

    @property
    def is_awaited(self) -> bool:
        return self._waiting > 0

    @property
    def notice(self) -> str | None:
        if not (self._overdue and (ended := self._ended())):
            return None
        return f"the origin has yet to take the endings of {len(ended)} change(s): a restore would lose them"

    async def cleanup(self, landing: Landing | None = None) -> Cleanup:
        """With a landing, it includes the pins and endings of the changes in that."""
        pins, ids = self._spare_pins(), self._ended()
        if pins or ids:
            # The origin must not tell of an ending that a crash could still undo.
            await self._engine.stored()
        found = await self._archive.changes(ids)
        changes = [change for change in found if change.state != "queued"]
        # These were pinned, and never recorded.
        self._unsaved -= set(ids).difference((change.id for change in found), self._state.changes)
        if landing:
            merged = self._as_merged(landing)
            changes += merged.values()
            pins += [pin.name for pin in self._origin.pins if pin.approval.id in merged]
        rows = await self._archive.builds([change.build for change in changes if change.build])
        builds = {row.build.id: row for row in rows}
        return Cleanup(pins, [_ending(change, builds.get(change.build or 0)) for change in changes])

    def _as_merged(self, landing: Landing) -> dict[int, Change]:
        outcome = {"state": "merged", "ended_at": self._engine.now(), "because_of": (), "evidence": ()}
        return {
            id: replace(self._state.changes[id], build=step.build, note=step.note_for(id), **outcome)
            for step in landing.steps
            for id in step.changes
        }

    def cleaned(self, cleanup: Cleanup) -> None:
        """The origin has taken the endings. It may have refused to delete the pins."""
        self._unsaved.difference_update(ending.change.id for ending in cleanup.endings)
        self._overdue = False
        self._saved.set()
        self._saved.clear()

    async def clean_up(self) -> None:
        """In a push of its own."""
        cleanup = await self.cleanup()
        try:
            unpinned = await self._origin.unpin(self._engine.mark, *cleanup)
        except PushRefused as refusal:
            log.warning("the origin refuses to take endings or to drop pins", error=str(refusal))
            self._retry_at = time.monotonic() + RETRY_SECONDS
            unpinned = bool(cleanup.endings)
        else:
            self.cleaned(cleanup)
        if not unpinned:
            self._unpin_at = time.monotonic() + UNPIN_RETRY_SECONDS

    async def until_saved(self, ids: Iterable[int]) -> None:
        """Call before telling anyone of these endings. While the origin takes none, it gives up waiting."""
        if self._overdue or not (ids := self._unsaved.intersection(ids)):
            return
        try:
            await asyncio.wait_for(self._engine.stored(), ENDING_SECONDS)
        except TimeoutError:
            raise Unavailable(self._engine.trouble or "the store does not answer") from None
        self._waiting += 1
        self.on_wait()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(ENDING_SECONDS + PACED_TURNS * self._mirror.pace.gap_seconds):
                    while not self._unsaved.isdisjoint(ids):
                        await self._saved.wait()
                    return
            self._overdue = True
        finally:
            self._waiting -= 1


def _ending(change: Change, row: BuildRow | None) -> Ending:
    change = replace(change, paths=(), builds=[], candidates=[])
    if row is None:
        return Ending(change)
    # Whoever can read the repository can read this, and a job's output may hold a secret.
    results = [replace(result, excerpt="") for result in row.build.results]
    build = replace(row.build, results=results, symptoms=[])
    return Ending(change, build, row.tree, row.conflicts, row.ahead_runs)
