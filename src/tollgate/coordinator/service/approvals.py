"""The requests that put a commit in the queue: approve, retry and revert.

There are two entrances. Each applies the forge's rules, and hands `Intake` a `VettedApproval`.

    a request to the API ─> Approvals ─┬─> Intake ─> Admission
    a pull request ───────> Bridge ────┘

`Approvals` asks the bridge about the forge's rules. The bridge knows only `Intake`.
"""

import contextlib
import math
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tollgate.api.schemas import Actions, ApprovalRequest, ChangeView, Retried, RetryRequest
from tollgate.base.errors import ClassFull, Conflict, TollgateError
from tollgate.coordinator.approvals.admission import Admission
from tollgate.coordinator.approvals.applicants import Renewal
from tollgate.coordinator.approvals.class_caps import ClassCaps
from tollgate.coordinator.approvals.retry import Reapproval, Retry
from tollgate.coordinator.approvals.reverts import Reverts
from tollgate.coordinator.service.commands import THE_GATE, Commands, Owners
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.service.late_requests import require_date
from tollgate.coordinator.service.queries import Queries
from tollgate.coordinator.service.views import Views
from tollgate.core.appeals.model import CHECK_KEY_PREFIX, RETURN_KEY_PREFIX
from tollgate.core.classes import held_since
from tollgate.core.classes.membership import Asker, classify, never_held
from tollgate.core.model import REPLACED_BY_RETRY, REVERT_KEY_PREFIX, Change, Membership
from tollgate.forge.bridge import Bridge
from tollgate.forge.interface import Pull, VettedApproval
from tollgate.runtime.tasks import all_of
from tollgate.runtime.tokens import Caller, Forbidden

_OWN_KEYS = {REVERT_KEY_PREFIX: "reverts", RETURN_KEY_PREFIX: "retries", CHECK_KEY_PREFIX: "retries"}


@dataclass
class Intake:
    """Gives a vetted approval its class, has it admitted, and answers once that is stored."""

    _guard: AnswerGuard
    _views: Views
    _admission: Admission

    @property
    def places(self) -> ClassCaps:
        return self._admission.places

    @property
    def index(self) -> int:
        """The present moment, for `VettedApproval.since`."""
        return self._admission.index

    async def admit(
        self,
        vetted: VettedApproval,
        member: Membership | None,
        *,
        is_undated: bool = False,
        renews: Renewal | None = None,
    ) -> tuple[ChangeView, bool]:
        async with self._guard.changing():
            change, created = await self._admission.submit(
                vetted, member=member, is_undated=is_undated, renews=renews
            )
            await self._guard.until_saved(change)
            return self._views.change(change), created

    async def approve_pull_request(self, vetted: VettedApproval, pull: Pull) -> ChangeView:
        """If its class is full, the pull request keeps its turn, since nobody will repeat the request."""
        try:
            return (await self.admit(vetted, self.classify(vetted.by, pull)))[0]
        except ClassFull as full:
            self.places.keep_waiting(pull.number, full.name, vetted.request.commit)
            raise

    def cap_for(self, approver: str, pull: Pull) -> float:
        return member.cap if (member := self.classify(approver, pull)) else math.inf

    def classify(
        self, approver: str, pull: Pull | None, also_known_as: frozenset[str] = frozenset()
    ) -> Membership | None:
        author, labels = (pull.author, pull.labels) if pull else ("", ())
        return classify(self.places.classes, Asker(approver, also_known_as, author, labels))


@dataclass
class Approvals:
    _guard: AnswerGuard
    _queries: Queries
    _intake: Intake
    _reverts: Reverts
    _make_retry: Callable[[RetryRequest], Retry]
    _owners: Owners
    _commands: Commands
    _bridge: Bridge | None

    @property
    def places(self) -> ClassCaps:
        return self._intake.places

    async def approve(
        self,
        request: ApprovalRequest,
        by: Caller = THE_GATE,
        pull: int | None = None,
        *,
        is_undated: bool = False,
    ) -> tuple[ChangeView, bool]:
        """Returns the change, and whether this request made it."""
        approval = VettedApproval(request, by.name, pull, since=self._intake.index)
        for prefix, use in _OWN_KEYS.items():
            if request.key.startswith(prefix) and not await self._queries.by_key(request.key):
                raise TollgateError(f"keys that begin with `{prefix}` are for the gate's own {use}")
        return await self._vet_and_admit(approval, by, is_undated=is_undated)

    async def _vet_and_admit(
        self,
        approval: VettedApproval,
        by: Caller,
        *,
        is_revert: bool = False,
        is_undated: bool = False,
        renews: Renewal | None = None,
    ) -> tuple[ChangeView, bool]:
        """`approval` has yet to meet the forge's rules. A revert never waits for a place in its class."""
        request, bridge, pull = approval.request, self._bridge, None
        if bridge and not is_revert and (waiting := self.places.still_waiting(request.commit, by.name)):
            async with self._guard.changing():
                await self.places.refuse_again(request, waiting)
        if bridge and not await self._queries.by_key(request.key):
            approval, pull = await self._vet(bridge, approval, by)
        if not approval.pull:
            approval = approval._replace(asked_at=None)
        member = self._intake.classify(by.name, pull, by.known_as | by.groups)
        if member and is_revert:
            member = never_held(member)
        change, created = await self._intake.admit(approval, member, is_undated=is_undated, renews=renews)
        if bridge and created:
            bridge.adopt(change)
        return change, created

    async def _vet(
        self, bridge: Bridge, approval: VettedApproval, by: Caller
    ) -> tuple[VettedApproval, Pull | None]:
        """An admin may pass the forge's rules, and is held to a pull request only by naming one."""
        bridge.require_own_key(
            approval.request.key, is_held_to_pull=by.right != "admin" or bool(approval.pull)
        )
        # The forge is asked later, so whatever it does not show yet comes after this. One that has waited
        # its turn was made when it began to wait.
        made_at = held_since.time_of(held) if (held := approval.request.held_since) else math.inf
        approval = approval._replace(asked_at=approval.asked_at or bridge.time_of(made_at))
        if by.right != "admin":
            pull, beneath = await bridge.vet(approval.request)
            return approval._replace(pull=pull.number, needs=(*approval.needs, *beneath)), pull
        if not approval.pull:
            await bridge.require_unheld(approval.request.commit)
        elif self.places.classes:
            return approval, await bridge.read(approval.pull)
        return approval, None

    async def retry(self, request: RetryRequest, by: Caller) -> Retried:
        since = self._intake.index

        async def renew(each: Reapproval) -> tuple[ChangeView, bool]:
            earlier, is_named = each.renews
            if self._bridge and not await self._queries.by_key(each.request.key):
                await self._bridge.require_not_taken_off(each.within, earlier.approved_at)
            asked_at = None if is_named else earlier.asked_at or earlier.approved_at
            approval = VettedApproval(
                each.request, by.name, earlier.pull, each.needs, each.within, asked_at, since
            )
            return await self._vet_and_admit(approval, by, is_revert=each.is_revert, renews=each.renews)

        async def carry_out(retry: Retry) -> Retried | ClassFull:
            await retry.choose(objection)
            if withdrawn := await retry.unnamed_withdrawals():
                require_date(by, f"it would bring back change {withdrawn[0]}, which was withdrawn")
            # A stack's pull requests may be of several classes, and no child may pass a parent that is held.
            may_differ = by.right != "admin" or bool(self.places.classes)
            try:
                return await retry.approve(renew, vetted=bool(self._bridge) and may_differ)
            except ClassFull as full:
                # What it has queued so far may have stranded children.
                return full

        async def withdraw(id: int) -> None:
            # It may have failed meanwhile, which serves as well.
            with contextlib.suppress(Conflict):
                await self._commands.withdraw(id, REPLACED_BY_RETRY, by)

        async def objection(change: Change) -> TollgateError | None:
            refusal = await self._owners.objection(by, change)
            return refusal or (None if change.id in request.changes else await self._if_taken_back(change))

        async with self._guard.changing():
            retried = await carry_out(last := self._make_retry(request))
            replaced, refusals = set[int](), list[str]()
            # Each child that is replaced may let another land, which was ahead of it.
            while request.replace_queued and not request.alone:
                children, refusals = await last.stranded_children(objection)
                if replaced.issuperset(children):
                    break
                replaced.update(children)
                await all_of(map(withdraw, children))
                # As a repeat of the request, which now finds them ended.
                retried = await carry_out(last := self._make_retry(request))
            if isinstance(retried, ClassFull):
                raise retried
            return Retried(changes=retried.changes, skipped=[*retried.skipped, *refusals])

    async def _if_taken_back(self, unnamed: Change) -> Conflict | None:
        """It has no new request, so its old one must stand. A repeat of the retry finds it renewed."""
        latest = await self._queries.latest(unnamed.commit) if self._bridge and unnamed.pull else None
        if self._bridge and latest and latest.id == unnamed.id:
            try:
                await self._bridge.returns.require_standing(unnamed)
            except Conflict as why:
                return Conflict(f"change {unnamed.id} was not retried: {why}. Name it, if it is to land")
        return None

    async def actions(self, id: int, by: Caller) -> Actions:
        """It offers a retry only if `retry` would take it up."""
        offered = (await self._commands.actions(id, by)).actions
        if "retry" in offered:
            retry = self._make_retry(RetryRequest(changes=[id], key=secrets.token_hex(), alone=True))
            try:
                async with self._guard.confirmed():
                    await retry.choose(partial(self._owners.objection, by))
            except (Conflict, Forbidden):
                offered.remove("retry")
        return Actions(offered)

    async def last_revert(self, id: int) -> ChangeView:
        async with self._guard.confirmed():
            revert = await self._reverts.last(await self._guard.settled_change(id))
        return await self._queries.change(revert.id)

    async def revert(self, id: int, by: Caller, replaces: int | None = None) -> tuple[ChangeView, bool]:
        if self._bridge and by.right != "admin":
            raise Forbidden("a revert skips the forge's review, so it needs an admin: or open a pull request")
        since = self._intake.index
        async with self._reverts.lock:
            async with self._guard.changing():
                request = await self._reverts.prepare(await self._guard.settled_change(id), by.name, replaces)
            return await self._vet_and_admit(
                VettedApproval(request, by.name, since=since), by, is_revert=True
            )
