"""The requests that act on the queue, or on the gate as a whole."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from tollgate.api.client import BEHIND_A_PUSH
from tollgate.api.schemas import Actions, ChangeView, Status
from tollgate.base.errors import Conflict, Gone, NotFound, Unavailable
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.landing.branch_state import UNCOMPARED
from tollgate.coordinator.landing.held_orders import HeldPause, HeldWithdrawal
from tollgate.coordinator.landing.lander import Lander
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.restore.admin_commands import is_promoted
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.service.late_requests import require_date
from tollgate.coordinator.service.repeats import Repeats
from tollgate.coordinator.service.views import Views
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.appeals.aftermath import is_unsaved
from tollgate.core.appeals.returns import in_its_place
from tollgate.core.landing.urgency import was_named
from tollgate.core.model import (
    MOST_PATHS,
    REPLACED_BY_RETRY,
    Change,
    approvers_of,
    caseless,
    owners_on_record,
)
from tollgate.core.requests import LandingUnderWay, Requests, SeveralPauses, has_idle_waiver, later_bringer
from tollgate.git.mirror.mirror import Mirror
from tollgate.pool.executor import Executor
from tollgate.runtime.tokens import Caller, Forbidden

# A withdrawal or a promotion waits this long for a push under way, and is then refused.
LANDING_SECONDS = 5.0
# This is the caller when the gate acts of its own accord.
THE_GATE = Caller("", "admin")


@dataclass
class Owners:
    """An approver who signed in may withdraw or retry only the changes that they wrote or approved."""

    _mirror: Mirror
    _archive: Archive
    _history: HistoryQueries

    async def objection(self, caller: Caller, change: Change) -> Forbidden | None:
        names = caller.known_as
        if caller.right == "admin" or not names or await self._owns(names, change):
            return None
        return Forbidden(
            f"{caller.name} neither wrote nor approved change {change.id}: ask someone who did, or an admin"
        )

    async def _owns(self, names: frozenset[str], change: Change) -> bool:
        if names & owners_on_record(change):
            return True
        if change.author_address is None and await self._fetch_authors_address(change) in names:
            return True
        # A retry is a new change, of a commit that others have approved.
        await self._history.require_changes_from(1)
        ids = (await self._history.attempts([change.commit]))[change.commit].ids
        earlier = await self._archive.changes([id for id in ids if id < change.id])
        return any(names & approvers_of(each) for each in earlier)

    async def _fetch_authors_address(self, change: Change) -> str | None:
        is_gone = await self._mirror.fetch([change.commit])
        return None if is_gone else caseless(self._mirror.objects.author_address_of(change.commit))


@dataclass(frozen=True)
class Commands:
    _engine: Engine
    _guard: AnswerGuard
    _views: Views
    _lander: Lander
    _takeover: Takeover
    _pins: QueuePins
    _pool: Executor
    _owners: Owners
    _repeats: Repeats
    _until_all_know_drains: Callable[[], Awaitable[None]]

    async def actions(self, id: int, by: Caller) -> Actions:
        async with self._guard.confirmed():
            change = await self._guard.saved_change(id)
            if by.right == "viewer" or await self._owners.objection(by, change):
                return Actions([])
            state = self._engine.state
            if change.is_queued or change.id in state.unsaved:
                offered = Actions(["withdraw", "promote"] if by.right == "admin" else ["withdraw"])
            elif state.may_land(change) or has_idle_waiver(state, change):
                offered = Actions(["retry", "withdraw"])
            else:
                offered = Actions([] if change.has_merged else ["retry"])
            may_waive = by.right == "admin" and change.commit not in state.waivers
            if may_waive and (change.is_queued or change.reason) and self._edits_jobs(change):
                offered.actions.append("waive")
            return offered

    def _edits_jobs(self, change: Change) -> bool:
        """It may miss an edit, since the paths of a large change are only a sample."""
        state, path = self._engine.state, self._engine.view.job_sets.main.jobs_file
        candidates = filter(None, map(state.candidates.get, change.candidates))
        return bool(path) and (path in change.paths or any(each.replaces for each in candidates))

    async def withdraw(
        self, id: int, note: str = "withdrawn on request", by: Caller = THE_GATE, *, for_check: bool = False
    ) -> ChangeView:
        """It reaches each change that the gate has queued in that one's place, but no later request's."""
        state, order = self._engine.state, None if for_check else await self._withdrawal_to_hold(id, note, by)
        async with self._guard.changing(order):
            change = await self._guard.find_change(id)
            if refusal := await self._owners.objection(by, change):
                raise refusal
            meant = await self._last_in_place_of(change, self._settled)
            if meant.note == REPLACED_BY_RETRY != note:
                raise Conflict(
                    f"a retry has replaced change {meant.id}: withdraw any later change of its commit"
                )
            if not state.may_land(meant):
                await self._require_that_it_stays_out(meant)

            def record() -> None:
                nonlocal meant
                meant = in_its_place(state, meant)
                self._engine.request(Requests.withdraw, meant, note, by.name, for_check=for_check)

            await self._between_landings(record)
            if meant.is_taken_back:
                await self._telling_of_a_push(self._pins.outbox.require_withdrawal(meant.id))
            view = self._views.change(change)
            if meant.reason and not meant.is_taken_back:
                return replace(view, verdict=f"{view.verdict}. Its waiver has ended")
            if change.left_for_check and meant.is_taken_back:
                verdict = f"Change {change.id} has left the queue, and will not return by itself"
                return replace(view, called_off=True, verdict=verdict)
            return view

    async def _last_in_place_of(self, change: Change, read: Callable[[int], Awaitable[Change]]) -> Change:
        while (change := await read(change.id)).retried_as:
            change = await self._guard.find_change(change.retried_as)
        return change

    async def _settled(self, id: int) -> Change:
        """A refusal would give away an ending that the origin lacks. A withdrawal's answer waits for it."""
        change = await self._guard.find_change(id)
        is_refused = not (self._engine.state.may_land(change) or change.is_taken_back or change.retried_as)
        return await self._guard.settled_change(id) if is_refused else change

    async def _require_that_it_stays_out(self, ended: Change) -> None:
        """For one that can't land. Whoever withdraws it must not be led to think that its commit is out."""
        if not ended.is_taken_back:
            await self._require_saved_as_final(ended.id)
        if not ended.has_merged and (later := later_bringer(self._engine.state, ended)):
            raise Conflict(
                f"change {ended.id} has already ended: it is {ended.state}, but its commit may still land in"
                f" change {later.id}. Withdraw that one, if it must not"
            )

    async def _require_saved_as_final(self, id: int) -> None:
        """A restore would find its appeal open, and it could return after its author was told otherwise."""
        await self._pins.outbox.until_saved([id])
        if is_unsaved(self._engine.state, id):
            raise Unavailable(f"the origin has yet to take the confirmation of change {id}: try again")

    async def _withdrawal_to_hold(self, id: int, note: str, by: Caller) -> HeldWithdrawal | None:
        if self._takeover.may_answer:
            return None
        try:
            change = await self._guard.find_change(id)
        except (NotFound, Gone):
            return HeldWithdrawal(id, "", note, by.name, None if by.right == "admin" else by.known_as)
        with contextlib.suppress(Unavailable):
            if not await self._owners.objection(by, change):
                meant = await self._last_in_place_of(change, self._guard.find_change)
                return HeldWithdrawal(meant.id, meant.commit, note, by.name)
        return None

    async def promote(self, id: int, *, urgent: bool, by: Caller = THE_GATE) -> ChangeView:
        async with self._guard.changing():
            change = await self._guard.settled_change(id)
            await self._repeats.vet_promotion(by, id)
            await self._between_landings(lambda: self._promote(change, urgent, by))
            await self.require_orders()
            return self._views.change(change)

    async def waive(self, id: int, reason: str, by: Caller = THE_GATE) -> ChangeView:
        async with self._guard.changing():
            change, path = await self._guard.settled_change(id), self._engine.view.job_sets.main.jobs_file
            if path and len(change.paths) < MOST_PATHS and not self._edits_jobs(change):
                raise Conflict(
                    f"change {id} does not edit {path}, and only an edit of the jobs can have a waiver"
                )
            await self._between_landings(
                lambda: self._engine.request(Requests.waive, change, reason, by.name)
            )
            return self._views.change(change)

    def _promote(self, change: Change, urgent: bool, by: Caller) -> None:
        state = self._engine.state
        if change.is_queued:
            moved = {each.id for each in state.with_parents(change)}
            ahead = (
                state.changes[id] for id in state.queue[: state.queue.index(change.id)] if id not in moved
            )
            if passed := [each.id for each in ahead if is_promoted(each) and (urgent or not each.urgent)]:
                require_date(by, f"it would pass change {passed[0]}, which was promoted")
            pauses = [each for each in (*state.pauses, *state.planned_pauses) if each.kind == "admin"]
            if urgent and pauses and not was_named(change):
                require_date(by, f"it would let change {change.id} through pause {pauses[0].id}")
        self._engine.request(Requests.promote, change, urgent=urgent, by=by.name)

    async def pause(
        self,
        reason: str,
        by: Caller = THE_GATE,
        start: float | None = None,
        until: float | None = None,
        key: str = "",
    ) -> Status:
        reason = reason if reason.strip() else "paused by an admin"
        async with self._guard.changing(HeldPause(reason, by.name, start, until, key)):
            pause = self._engine.request(
                Requests.pause,
                reason,
                by.name,
                start,
                until,
                key=key,
                time_of_day=self._engine.now.time_of_day(),
            )
            state = self._engine.state
            # Once this is answered, main stays put: let a push that is under way finish first.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LANDING_SECONDS):
                    if pause in state.pauses and state.landing and not self._lander.call_off_landing():
                        await self._lander.outcome_known.wait()
            await self.require_orders()
            return replace(self._views.status(), pause_id=pause.id)

    async def resume(
        self, by: Caller = THE_GATE, pause: int | None = None, *, confirm: str = "", every: bool = False
    ) -> Status:
        async with self._guard.changing():
            in_force = self._engine.state.pauses
            # Of several, a bare resume ends none.
            if pause is None and in_force and (every or confirm or len(in_force) == 1):
                require_date(by, f"it does not name pause {in_force[-1].id} in `pause`")
            try:
                self._engine.request(Requests.resume, by.name, pause, confirm=confirm, every=every)
            except SeveralPauses as refusal:
                status = self._views.status()
                refusal.facts = {"paused": status.paused, "pauses": status.pauses}
                raise
            if confirm:
                self._pins.sweep_soon()
            await self.require_orders()
            return self._views.status()

    async def take_over(self, by: Caller = THE_GATE) -> Status:
        # A repeat of one that was carried out only says whether the gate still holds the branch.
        if not self._repeats.has_taken_over(by):
            if self._takeover.branch in UNCOMPARED:
                require_date(by, "it would replace whichever gate has taken the branch since")
            self._takeover.take_over()
            self._lander.read_main()
        async with self._guard.changing():
            return self._views.status()

    async def drain(self, machine: str, *, drained: bool, by: Caller = THE_GATE) -> None:
        async with self._guard.changing():
            if machine not in {*self._engine.state.drained, *(each.name for each in self._pool.summary())}:
                if not self._pool.knows_all_machines:
                    raise Unavailable(f"the leader has yet to hear from {machine!r}: try again")
                raise NotFound(f"no machine is named {machine!r}")
            await self._repeats.vet_drain(by, machine, drained=drained)
            if not drained and machine in self._engine.state.drained:
                require_date(by, f"it would end the drain of {machine!r}")
            self._engine.request(Requests.drain, machine, drained=drained, by=by.name)
            await self._until_all_know_drains()
            await self.require_orders()

    def hold(self, changes: Mapping[int, str], outage: str) -> None:
        self._engine.submit(lambda gate, _: gate.pauses.forge_answered(changes, outage))

    async def require_orders(self) -> None:
        await self._telling_of_a_push(self._pins.outbox.require_orders())

    async def _telling_of_a_push(self, confirmation: Awaitable[None]) -> None:
        try:
            await confirmation
        except Unavailable as doubt:
            if self._lander.is_pushing:
                doubt.facts = {BEHIND_A_PUSH: True}
            raise

    async def _between_landings(self, request: Callable[[], None]) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LANDING_SECONDS):
                while True:
                    with contextlib.suppress(LandingUnderWay):
                        return request()
                    if not self._lander.call_off_landing():
                        await self._lander.outcome_known.wait()
        return request()
