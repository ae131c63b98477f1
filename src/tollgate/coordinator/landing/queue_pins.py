"""Keeps the origin in step with the record: a pin for each queued change, and an ending for every other."""

import asyncio
import contextlib
import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from tollgate.base.errors import Unavailable
from tollgate.coordinator.storage.archive import Archive, BuildRow
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.model import Approval, Change, Ending, Landing
from tollgate.core.records import Explained, Record, Searched
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.origin import Origin, PushRefused
from tollgate.git.origin.pins import OtherKey, Pin, pin_name
from tollgate.runtime.notifier import Notifier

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

    def __init__(
        self, engine: Engine, archive: Archive, mirror: Mirror, origin: Origin, lander_is_due: asyncio.Event
    ) -> None:
        self._engine, self._state, self._archive = engine, engine.state, archive
        self._mirror, self._origin, self._dry_run = mirror, origin, mirror.repo.dry_run
        # The changes, queued or ended, whose ending the origin does not have.
        self._unsaved = set(() if self._dry_run else self._state.queue)
        # Until the takeover has read the pins, an earlier leader's endings may be missing from that.
        self._adopted = self._dry_run
        # The withdrawn changes whose ending this leader has seen the origin take.
        self._saved_withdrawals: set[int] = set()
        # The pins of approvals that are about to be recorded.
        self._arriving: set[str] = set()
        self._saved = Notifier()
        self._waiting = 0
        # Set when an answer has waited in vain. No other waits until an ending has been saved again.
        self._overdue = False
        self._retry_at = self._unpin_at = 0.0
        self._sweep_at, self._sweep_gap = time.monotonic() + FIRST_SWEEP_SECONDS, FIRST_SWEEP_SECONDS
        self._lander_is_due = lander_is_due

    async def add(self, approvals: Sequence[Approval], other_keys: Sequence[OtherKey]) -> None:
        """Record the approvals and the keys as soon as it returns, with no wait in between."""
        if self._dry_run:
            return
        mark = self._engine.mark
        self._arriving = {pin_name(approval.id, mark.epoch) for approval in approvals}
        try:
            await self._origin.pin(mark.epoch, mark.index, approvals, other_keys)
            if approvals or other_keys:
                await self._origin.require_still_leading(mark)
        finally:
            self._arriving = set()
        self._unsaved.update(approval.id for approval in approvals)

    async def adopt(self, pins: Iterable[Pin], *, endings_lost: bool) -> None:
        """At a takeover, with the origin's pins."""
        self._unsaved.update(self._state.changes if endings_lost else self._state.queue)
        self._unsaved.update(pin.approval.id for pin in pins)
        self._adopted = True
        await self._replace_missing()

    def note_revisions(self, records: Iterable[Record]) -> None:
        """A failure may be explained after its verdict. Its ending is then written again."""
        if not self._dry_run:
            self._unsaved.update(each.change for each in records if isinstance(each, Explained | Searched))

    async def sweep(self) -> None:
        """The fence does not stop an old leader's late pin, and any writer may delete one."""
        if not self._dry_run and time.monotonic() >= self._sweep_at:
            await self._origin.read_pins()
            await self._replace_missing()
            self._sweep_at = time.monotonic() + self._sweep_gap
            self._sweep_gap = min(2 * self._sweep_gap, LONGEST_SWEEP_SECONDS)

    async def _replace_missing(self) -> None:
        pinned = {(pin.approval.id, pin.key) for pin in self._origin.pins if self._is_queued(pin)}
        missing = [
            (change, key)
            for change in map(self._state.changes.__getitem__, self._state.queue)
            for key in (change.key, *change.other_keys)
            if (change.id, key) not in pinned
        ]
        if not missing:
            return
        log.warning("pinning queued changes that have no pin", count=len(missing))
        await self._mirror.fetch(
            change.commit for change, _ in missing if not self._mirror.has(change.commit)
        )
        missing = [(change, key) for change, key in missing if self._mirror.has(change.commit)]
        approvals = [change for change, key in missing if key == change.key]
        other_keys = [(change, key) for change, key in missing if key != change.key]
        mark = self._engine.mark
        await self._origin.pin(mark.epoch, mark.index, approvals, other_keys)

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
        if not self._adopted and self._engine.view.pauses.find("origin"):
            return "the origin may lack the latest endings, and a restore would then lose them"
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
        for saved in (ending.change for ending in cleanup.endings):
            # One that was revised during the push must be written again.
            if _revisable(self._state.changes.get(saved.id, saved)) == _revisable(saved):
                self._unsaved.discard(saved.id)
            if saved.state == "withdrawn":
                self._saved_withdrawals.add(saved.id)
        self._overdue = False
        self._saved.notify()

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
        if not self._overdue and (unsaved := self._unsaved.intersection(ids)):
            await self._wait_for_origin(unsaved)

    async def require_saved(self, withdrawn: int) -> None:
        """Call before acknowledging a withdrawal. One from an earlier term is written again, to be sure."""
        if self._dry_run or withdrawn in self._saved_withdrawals:
            return
        self._unsaved.add(withdrawn)
        await self._wait_for_origin({withdrawn})
        if withdrawn not in self._saved_withdrawals:
            raise Unavailable(
                f"the store has the withdrawal of change {withdrawn}, but the origin has not taken it yet, so"
                " restoring an older backup could queue the change again: repeat this request"
            )

    async def _wait_for_origin(self, ids: set[int]) -> None:
        try:
            await asyncio.wait_for(self._engine.stored(), ENDING_SECONDS)
        except TimeoutError:
            raise Unavailable(self._engine.trouble or "the store does not answer") from None
        self._waiting += 1
        self._lander_is_due.set()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(ENDING_SECONDS + PACED_TURNS * self._mirror.pace.gap_seconds):
                    while not self._unsaved.isdisjoint(ids):
                        await self._saved.wait()
                    return
            self._overdue = True
        finally:
            self._waiting -= 1


def _revisable(change: Change) -> tuple[object, ...]:
    return change.other_keys, change.because_of, change.evidence, change.finding, change.searched


def _ending(change: Change, row: BuildRow | None) -> Ending:
    change = replace(change, paths=(), builds=[], candidates=[])
    if row is None:
        return Ending(change)
    # Whoever can read the repository can read this, and a job's output may hold a secret.
    results = [replace(result, excerpt="") for result in row.build.results]
    build = replace(row.build, results=results, symptoms=[])
    return Ending(change, build, row.tree, row.conflicts, row.ahead_runs)
