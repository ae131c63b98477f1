"""The endings and orders that the origin has yet to take, and the answers that wait for them."""

import asyncio
import contextlib
import heapq
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple, NoReturn

import structlog
from msgspec.structs import replace

from tollgate.base.errors import Unavailable
from tollgate.coordinator.restore.admin_commands import lack_something, orders_of
from tollgate.coordinator.restore.restore_notes import ending_of, endings_of_push, with_bars
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.appeals.aftermath import aftermath_of, all_unsaved, is_unsaved, saving
from tollgate.core.gate import Gate
from tollgate.core.landing.debts import debts_of, has_grown
from tollgate.core.model import Aftermath, Ending, Landing, PassesOwed
from tollgate.core.records import EndingsSaved, Explained, KeyAdded, Record, Searched
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.endings import ended_changes
from tollgate.git.origin.fence import AdminCommands, Fence
from tollgate.git.origin.origin import Origin
from tollgate.runtime.tasks import Notifier

log = structlog.get_logger()

# An answer waits this long for the origin to take what it tells of.
ENDING_SECONDS = 5.0
# Under a pace, a push may have to wait for the turns of a pin and of a landing.
PACED_TURNS = 3
ENDINGS_A_PUSH, FEW_ENDINGS = 500, 20
RETRY_SECONDS = 5.0
# Between pushes, the search for news of appeals and debts rests for this multiple of the time that it took.
REST_FACTOR = 200

_Revision = Explained | Searched | KeyAdded


class Parcel(NamedTuple):
    """What one fenced push takes along. All of it is in the store already."""

    endings: list[Ending]
    orders: AdminCommands | None


class Outbox:
    def __init__(
        self, engine: Engine, archive: Archive, mirror: Mirror, origin: Origin, lander_is_due: asyncio.Event
    ) -> None:
        self._engine, self._state, self._archive = engine, engine.state, archive
        self._mirror, self._origin = mirror, origin
        # These endings may have been shown, and must be written once more. `State.unsaved` has the others.
        self._again: set[int] = set()
        # These changes were revised since the last parcel was made.
        self._revised: set[int] = set()
        # Each change of the last landing maps to what that push said of it.
        self._foreseen: dict[int, Ending] = {}
        # This leader has seen the origin take the endings of these withdrawn changes.
        self._saved_withdrawals: set[int] = set()
        self._saved_orders = AdminCommands(0)
        # It is set if the origin is known to have every earlier ending. If not, `run` looks.
        self._is_whole = False
        self._must_look = asyncio.Event()
        self._saved = Notifier()
        self._waiting = self._requests = 0
        self._most_endings = ENDINGS_A_PUSH
        # It is set when an answer has waited in vain. No read then waits until a push has got through.
        self._overdue = False
        self._lander_is_due = lander_is_due
        # The last search for news found these debts at this index. The next may come at this time.
        self._debts: dict[int, PassesOwed] = {}
        self._compared_index, self._compare_at = 0, 0.0

    @property
    def due(self) -> set[int]:
        """The changes whose endings are to be written."""
        return self._state.unsaved | self._again

    @property
    def _has_orders(self) -> bool:
        return lack_something(self._saved_orders, self._state)

    @property
    def is_empty(self) -> bool:
        if time.monotonic() >= self._compare_at:
            self._look_for_news()
        # Under a pace, a push for debts alone would hold up a landing. They go with the next push.
        has_debts = has_grown(self._debts, self._saved_orders.debts) and not self._mirror.pace.gap_seconds
        return not (self._state.unsaved or self._again or self._has_orders or has_debts)

    @property
    def is_awaited(self) -> bool:
        """Whether an answer waits for the next push."""
        return self._waiting > 0

    @property
    def has_unconfirmed_request(self) -> bool:
        return self._requests > 0

    @property
    def notice(self) -> str | None:
        if self.is_empty or not (self._overdue or self._engine.view.pauses.find("origin")):
            return None
        if due := self.due:
            return (
                f"the origin has yet to take the endings of {len(due)} change(s): a restore would lose them"
            )
        if self._saved_orders.index >= self._state.orders_index:
            return None
        return "the origin may lack the latest pause, promotion or drain: a restore would then lose it"

    def _look_for_news(self) -> None:
        if self._compared_index != self._state.index:
            began, self._compared_index = time.monotonic(), self._state.index
            self._again |= all_unsaved(self._state)
            self._debts = debts_of(self._state)
            self._compare_at = began + REST_FACTOR * (time.monotonic() - began)

    def write_again(self, ids: Iterable[int]) -> None:
        changes = self._state.changes
        self._again.update(id for id in ids if id not in changes or changes[id].state != "queued")

    def observe(self, records: Iterable[Record]) -> None:
        """A change may be explained, or get a key, after its ending."""
        revised = {
            each.change for each in records if isinstance(each, _Revision) and not self._was_foreseen(each)
        }
        self._revised |= revised
        self.write_again(revised)

    def _was_foreseen(self, revision: _Revision) -> bool:
        told = ending.change if (ending := self._foreseen.get(revision.change)) else None
        return bool(told and revision == Explained(revision.at, told.id, told.because_of, told.evidence))

    def fence_taken(self, fence: Fence) -> None:
        """It may be an older one than the gate last wrote, or one from before an upgrade or a dry run."""
        self._saved_orders = fence.orders or AdminCommands(0)
        # The last push may not be on record.
        latest = [fence.endings, *self._mirror.objects.parents_of(fence.endings)] if fence.endings else []
        self._is_whole = self._state.newest_endings in latest
        if not self._is_whole:
            self._saved_withdrawals.clear()
            self._must_look.set()

    async def note_taken(self) -> None:
        """The origin may have taken endings in a push whose answer is not on record, or after a backup."""
        state = self._state
        if not state.unsaved:
            return
        endings = await self._origin.endings_since(state.last_endings, min(state.unsaved))
        unsaved = await self._archive.changes(sorted(state.unsaved))
        own = {(each.id, each.commit, each.state) for each in unsaved}
        taken = [each for each in endings if (each.change.id, each.change.commit, each.change.state) in own]
        self._were_in_push({each.change.id: each.aftermath for each in taken})
        # They may have been explained since.
        self.write_again(each.change.id for each in taken)

    def were_in_landing(self, ids: Iterable[int]) -> None:
        """These changes have just ended by a push that got no answer, which took their endings along."""
        state = self._state
        ended = filter(None, map(state.changes.get, ids))
        self._were_in_push({each.id: aftermath_of(each, state.appeals.get(each.id)) for each in ended})

    def _were_in_push(self, aftermaths: Mapping[int, Aftermath | None]) -> None:
        state = self._state
        if saved := tuple(sorted(state.unsaved.intersection(aftermaths))):
            self._record_aftermaths(aftermaths)
            chain = state.newest_endings, state.last_endings
            self._engine.submit(lambda gate, now: gate.write(EndingsSaved(now, saved, *chain)))

    def _record_aftermaths(self, aftermaths: Mapping[int, Aftermath | None]) -> None:
        saved = self._state.saved_aftermaths
        news = [
            (id, each)
            for id, each in aftermaths.items()
            if each and each != saved.get(id) and (each.appeal or id in saved)
        ]
        for record in saving(news, self._engine.now()):
            self._engine.submit(_write, record)

    async def run(self) -> NoReturn:
        while True:
            await self._must_look.wait()
            self._must_look.clear()
            try:
                await self._write_missing()
            except Unavailable as error:
                log.warning("can't tell which endings the origin lacks", error=str(error))
                self._must_look.set()
                await asyncio.sleep(RETRY_SECONDS)
            self._is_whole = not self._must_look.is_set()
            if self._is_whole and self._origin.newest_endings:
                self._record_saved(())

    async def _write_missing(self) -> None:
        kept = await ended_changes(self._mirror.git, self._origin.newest_endings)
        # The origin may have gone back to before the news of an appeal.
        saved = self._state.saved_aftermaths
        self.write_again(id for id, aftermath in kept.items() if aftermath != saved.get(id))
        end = self._state.next_change
        for first in range(1, end, ENDINGS_A_PUSH):
            ids = [id for id in range(first, min(first + ENDINGS_A_PUSH, end)) if id not in kept]
            if missing := {each.id for each in await self._archive.changes(ids) if each.state != "queued"}:
                log.warning("writing endings that the origin lacks", count=len(missing))
                self._again |= missing
                self._lander_is_due.set()
            while not self._again.isdisjoint(missing):
                await self._saved.wait()
            await asyncio.sleep(0)

    async def parcel(self) -> Parcel:
        """Gathers what the next push takes along. Endings that nobody may be told of yet come first."""
        state = self._state
        self._revised.clear()
        self._look_for_news()
        ids = heapq.nsmallest(
            min(self._most_endings, ENDINGS_A_PUSH), self.due, key=lambda id: (id not in state.unsaved, id)
        )
        # Unless it is delivered, the next is smaller. This one may be too large for a hook or a proxy.
        self._most_endings = max(FEW_ENDINGS, len(ids) // 2)
        has_news = self._has_orders or self._debts != self._saved_orders.debts
        orders = replace(orders_of(state), debts=self._debts) if has_news else None
        changes = [change for change in await self._archive.changes(ids) if change.state != "queued"]
        # These were pinned, and never recorded.
        self._again -= set(ids).difference(change.id for change in changes)
        rows = await self._archive.builds([change.build for change in changes if change.build])
        builds = {row.build.id: row for row in rows}
        endings = [
            ending_of(state, each, state.appeals.get(each.id), builds.get(each.build or 0))
            for each in changes
        ]
        endings = with_bars(state, endings)
        if ids or orders:
            # The origin must not tell of anything that a crash could still undo.
            await self._engine.stored()
        return Parcel(endings, orders)

    def foresee(self, landing: Landing, commits: Sequence[str]) -> list[Ending]:
        """The endings that a landing's push takes along besides its parcel."""
        endings = endings_of_push(self._state, landing, commits, self._engine.now())
        self._foreseen = {each.change.id: each for each in endings}
        return endings

    def landed(self, parcel: Parcel) -> None:
        self.delivered(parcel._replace(endings=[*parcel.endings, *self._foreseen.values()]))

    def delivered(self, parcel: Parcel) -> None:
        """The origin has taken the parcel, so its endings may be shown."""
        self._record_aftermaths({each.change.id: each.aftermath for each in parcel.endings})
        for saved in (ending.change for ending in parcel.endings):
            self._again.discard(saved.id)
            if saved.id in self._revised or is_unsaved(self._state, saved.id):
                self._again.add(saved.id)
            if saved.is_taken_back:
                self._saved_withdrawals.add(saved.id)
        if parcel.endings:
            self._record_saved(ending.change.id for ending in parcel.endings)
        if parcel.orders:
            self._saved_orders = parcel.orders
        self._overdue, self._most_endings = False, ENDINGS_A_PUSH
        self._saved.notify()
        if not self.is_empty:
            self._lander_is_due.set()

    def _record_saved(self, ids: Iterable[int]) -> None:
        changes = tuple(sorted(self._state.unsaved.intersection(ids)))
        last = self._origin.newest_endings or ""
        newest = last if self._is_whole else ""
        self._engine.submit(lambda gate, now: gate.write(EndingsSaved(now, changes, newest, last)))

    async def until_saved(self, ids: Iterable[int]) -> None:
        """Call before telling of these endings. It may give up, so hide what the origin still lacks."""
        unsaved, ids = self._state.unsaved, set(ids)
        self._again.update(id for id in ids if is_unsaved(self._state, id))
        if not self._overdue and (due := {id for id in ids if id in unsaved or id in self._again}):
            await self._wait_for_origin(lambda: due.isdisjoint(unsaved) and due.isdisjoint(self._again))

    async def require_withdrawal(self, id: int) -> None:
        """Call before acknowledging it. One from an earlier term is written again, to be sure."""
        if id in self._saved_withdrawals:
            return
        self._again.add(id)
        if not await self._confirm(lambda: id in self._saved_withdrawals):
            raise Unavailable(
                f"the store has the withdrawal of change {id}, but the origin has not taken it yet, so"
                " restoring an older backup could queue the change again: repeat this request"
            )

    async def until_orders_saved(self) -> bool:
        """Returns whether they are."""
        index = self._state.orders_index
        if self._saved_orders.index >= index:
            return True
        return await self._confirm(lambda: self._saved_orders.index >= index)

    async def require_orders(self) -> None:
        if not await self.until_orders_saved():
            raise Unavailable(
                "this order is in force, but the origin has not taken it yet, so restoring an older backup"
                " would lose it: repeat this request"
            )

    async def _confirm(self, is_saved: Callable[[], bool]) -> bool:
        self._requests += 1
        try:
            return await self._wait_for_origin(is_saved)
        finally:
            self._requests -= 1

    async def _wait_for_origin(self, is_saved: Callable[[], bool]) -> bool:
        try:
            async with asyncio.timeout(ENDING_SECONDS):
                await self._engine.stored()
        except TimeoutError:
            raise Unavailable(self._engine.trouble or "the store does not answer") from None
        self._waiting += 1
        self._lander_is_due.set()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(ENDING_SECONDS + PACED_TURNS * self._mirror.pace.turn_seconds):
                    while not is_saved():
                        await self._saved.wait()
                    return True
            self._overdue = True
            return False
        finally:
            self._waiting -= 1


def _write(gate: Gate, now: float, record: Record) -> None:
    gate.write(record)
