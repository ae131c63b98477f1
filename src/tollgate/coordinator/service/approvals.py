"""The requests that put a commit in the queue: approve, retry and revert."""

import contextlib
import math
import secrets
from collections.abc import Callable, Sequence, Set
from dataclasses import dataclass
from functools import partial

from tollgate.api.schemas import Actions, ApprovalRequest, ChangeView, Retried, RetryRequest
from tollgate.base.errors import ClassFull, Conflict, TollgateError
from tollgate.coordinator.approvals.admission import Admission
from tollgate.coordinator.approvals.places import Places
from tollgate.coordinator.approvals.retry import Renewal, Retry
from tollgate.coordinator.approvals.reverts import Reverts
from tollgate.coordinator.service.commands import THE_GATE, Commands
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.service.late_requests import require_date
from tollgate.coordinator.service.owners import Owners
from tollgate.coordinator.service.queries import Queries
from tollgate.coordinator.service.views import Views
from tollgate.core.appeals.model import RETURN_KEY_PREFIX
from tollgate.core.classes.membership import Asker, classify, never_held
from tollgate.core.model import REPLACED_BY_RETRY, REVERT_KEY_PREFIX, Membership
from tollgate.forge.bridge import Bridge
from tollgate.forge.interface import Pull
from tollgate.runtime.tasks import all_of
from tollgate.runtime.tokens import Caller, Forbidden


@dataclass
class Approvals:
    _guard: AnswerGuard
    _views: Views
    _queries: Queries
    _admission: Admission
    _reverts: Reverts
    _make_retry: Callable[[RetryRequest], Retry]
    _owners: Owners
    _commands: Commands
    # Set if a forge is connected.
    bridge: Bridge | None = None

    @property
    def places(self) -> Places:
        return self._admission.places

    async def approve(
        self,
        request: ApprovalRequest,
        by: Caller = THE_GATE,
        pull: int | None = None,
        *,
        needs: Sequence[int] = (),
        within: Set[str] | None = None,
        asked_at: float | None = None,
        is_revert: bool = False,
        is_undated: bool = False,
        renews_revert: bool = False,
    ) -> tuple[ChangeView, bool]:
        """An admin's approval is not vetted. It is held to a pull request only if it names one."""
        if request.key.startswith(REVERT_KEY_PREFIX) and not (
            is_revert or await self._queries.by_key(request.key)
        ):
            raise TollgateError(f"keys that begin with `{REVERT_KEY_PREFIX}` are for the gate's own reverts")
        if request.key.startswith(RETURN_KEY_PREFIX) and not await self._queries.by_key(request.key):
            raise TollgateError(f"keys that begin with `{RETURN_KEY_PREFIX}` are for the gate's own retries")
        places, is_exempt, read = self.places, is_revert or renews_revert, None
        if self.bridge and not is_exempt and (waiting := places.still_waiting(request.commit, by.name)):
            async with self._guard.changing():
                await places.refuse_again(request, waiting)
        if self.bridge and not await self._queries.by_key(request.key):
            # The forge is asked later, so whatever it does not show yet comes after this.
            asked_at = asked_at or self.bridge.now()
            if by.right != "admin":
                read, beneath = await self.bridge.vet(request)
                pull, needs = read.number, (*needs, *beneath)
            elif not pull:
                await self.bridge.require_unheld(request.commit)
            elif places.classes:
                read = await self.bridge.read(pull)
        member = self._classify(by.name, read, by.known_as | by.groups)
        member = member and (never_held(member) if is_exempt else member)
        change, created = await self._admit(
            request, by.name, pull, needs, asked_at if pull else None, within, member, is_undated
        )
        if self.bridge and created:
            self.bridge.adopt(change)
        return change, created

    async def approve_pull_request(
        self,
        request: ApprovalRequest,
        by: str,
        pull: Pull,
        needs: Sequence[int],
        within: Set[str],
        asked_at: float | None = None,
    ) -> ChangeView:
        """For the forge's bridge, which has just applied the forge's rules. `by` is a person there."""
        assert self.bridge
        asked_at, member = asked_at or self.bridge.now(), self._classify(by, pull)
        try:
            return (await self._admit(request, by, pull.number, needs, asked_at, within, member))[0]
        except ClassFull as full:
            self.places.keep_waiting(pull.number, full.name, request.commit)
            raise

    def cap_for(self, approver: str, pull: Pull) -> float:
        return member.cap if (member := self._classify(approver, pull)) else math.inf

    def _classify(
        self, approver: str, pull: Pull | None, also_known_as: frozenset[str] = frozenset()
    ) -> Membership | None:
        author, labels = (pull.author, pull.labels) if pull else ("", ())
        return classify(self.places.classes, Asker(approver, also_known_as, author, labels))

    async def _admit(
        self,
        request: ApprovalRequest,
        by: str,
        pull: int | None,
        needs: Sequence[int],
        asked_at: float | None,
        within: Set[str] | None,
        member: Membership | None,
        is_undated: bool = False,
    ) -> tuple[ChangeView, bool]:
        async with self._guard.changing():
            change, created = await self._admission.submit(
                request,
                by,
                pull,
                needs=needs,
                asked_at=asked_at,
                within=within,
                is_undated=is_undated,
                member=member,
            )
            await self._guard.until_saved(change)
            return self._views.change(change), created

    async def retry(self, request: RetryRequest, by: Caller) -> Retried:
        async def renew(each: Renewal) -> tuple[ChangeView, bool]:
            if self.bridge and not await self._queries.by_key(each.request.key):
                await self.bridge.require_not_taken_off(each.within, each.approved_at)
            return await self.approve(
                each.request,
                by,
                each.pull,
                needs=each.needs,
                within=each.within,
                asked_at=each.asked_at,
                renews_revert=each.is_revert,
            )

        async def carry_out(retry: Retry) -> Retried | ClassFull:
            await retry.choose(objection)
            if withdrawn := await retry.unnamed_withdrawals():
                require_date(by, f"it would bring back change {withdrawn[0]}, which was withdrawn")
            # A stack's pull requests may be of several classes, and no child may pass a parent that is held.
            may_differ = by.right != "admin" or bool(self.places.classes)
            try:
                return await retry.approve(renew, vetted=bool(self.bridge) and may_differ)
            except ClassFull as full:
                # What it has queued so far may have stranded children.
                return full

        async def withdraw(id: int) -> None:
            # It may have failed meanwhile, which serves as well.
            with contextlib.suppress(Conflict):
                await self._commands.withdraw(id, REPLACED_BY_RETRY, by)

        objection = partial(self._owners.objection, by)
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
        if self.bridge and by.right != "admin":
            raise Forbidden("a revert skips the forge's review, so it needs an admin: or open a pull request")
        async with self._reverts.lock:
            async with self._guard.changing():
                request = await self._reverts.prepare(await self._guard.settled_change(id), by.name, replaces)
            return await self.approve(request, by, is_revert=True)
