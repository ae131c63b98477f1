"""What a pull request must meet to enter the queue, whether a person on the forge asks or a token does."""

import asyncio
import math
import time
from dataclasses import dataclass, field

from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.base.config import ForgeSettings
from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.forge.eligibility import LATE_DATE_SECONDS, Eligibility
from tollgate.forge.interface import CopyLfs, Forge, Judged, Pull, ServiceForBridge
from tollgate.forge.outage_windows import CHANGED_UNSEEN
from tollgate.forge.ownership import Ownership
from tollgate.forge.request_log import WebhookNotes
from tollgate.forge.rewinds import Rewinds
from tollgate.forge.stack_reader import StackReader
from tollgate.forge.stacks import Beneath
from tollgate.forge.terms import Approved, Terms


@dataclass
class Entry:
    _forge: Forge
    _service: ServiceForBridge
    _terms: Terms
    _eligibility: Eligibility
    _ownership: Ownership
    _stacks: StackReader
    _rewinds: Rewinds
    _copy_lfs: CopyLfs

    async def check(self, judged: Judged, asked_at: float = math.inf) -> Beneath:
        """If nothing is in the way, it copies a fork's LFS content, which builds need on the origin."""
        pull = judged.pull
        if blocker := judged.ruling.blocker:
            return Beneath(obstacle=blocker)
        try:
            # One that is known to wait costs no listing.
            if not (beneath := await self._stacks.beneath(pull, asked_at)).obstacle:
                await self._ownership.catch_up(may_wait=True)
                beneath = await self._stacks.beneath(pull, asked_at)
            if not beneath.obstacle:
                if lost := await self._rewinds.obstacle([*beneath.covers, *beneath.merges], asked_at):
                    return Beneath(obstacle=lost)
                beneath = await self._since_endings(pull, beneath, asked_at)
            if not beneath.obstacle and (question := await self._question(pull, beneath, asked_at)):
                return Beneath(obstacle=question)
        except Unavailable:
            raise
        except TollgateError as refusal:
            return Beneath(obstacle=str(refusal))
        try:
            if pull.fork and not beneath.obstacle:
                await self._copy_lfs(pull.fork, pull.head)
        except TollgateError as error:
            return Beneath(obstacle=str(error), is_pending=isinstance(error, Unavailable))
        return beneath

    async def _since_endings(self, pull: Pull, found: Beneath, asked_at: float) -> Beneath:
        """Only a request that comes after a change's ending can queue its commit again, even inside this."""
        changes = [
            each for each in await self._service.latest_of(found.covers[1:]) if each.pull != pull.number
        ]
        bringers = await self._service.bringers([each.commit for each in changes], None) if changes else {}
        for change in changes:
            is_later = self._forge.clock.latest(change.ended_at or 0) >= asked_at
            if is_later and change.is_out and change.commit not in bringers:
                return Beneath(
                    obstacle=f"it holds the commit of change {change.id}, which has ended as {change.state}"
                    " since it was asked for: rebase it, or ask again if that commit is to land"
                )
        return replace(found, needs=tuple(sorted({*found.needs, *bringers.values()})))

    async def _question(self, pull: Pull, found: Beneath, asked_at: float) -> str:
        commits = await self._ownership.maybe_unseen_heads(
            [each for each in found.covers if each != pull.head]
        )
        brought = await self._service.bringers(commits, None) if commits else {}
        commits = [each for each in commits if brought.get(each) not in found.needs]
        return await self._ownership.outages.question(pull.number, commits, asked_at) if commits else ""

    async def vet(self, commit: str) -> tuple[Pull, tuple[int, ...]]:
        """Returns a pull request with that head which may merge, and the changes that must land first."""
        why = f"it is not the head of an open pull request for {self._terms.branch}"
        numbers = sorted(number for number, head in self._forge.heads.items() if head == commit)
        for judged in await self._eligibility.judge(numbers):
            pull = judged.pull
            if self._terms.is_in_play(pull) and pull.head == commit:
                obstacle = judged.ruling.blocker or self._terms.lacks_merger(judged)
                beneath = Beneath(obstacle=obstacle) if obstacle else await self.check(judged)
                if not beneath.obstacle:
                    return pull, beneath.needs
                why = f"pull request #{pull.number} may not merge yet, as {beneath.obstacle}"
        raise Conflict(
            f"{commit[:12]} can't be approved: {why}. Only an admin may approve past the forge's rules"
        )


@dataclass
class ReturnCheck:
    """Whether the request behind an ended change still stands, so that it may be queued with no new one."""

    _terms: Terms
    _eligibility: Eligibility
    _entry: Entry
    _ownership: Ownership
    _webhooks: WebhookNotes
    _settings: ForgeSettings
    _turns: asyncio.Semaphore
    # These changes left for a check that is still pending. A reading of their pull request wakes them.
    asleep: set[int] = field(default_factory=set)
    # By change: since when its return has waited for a check.
    _pending_since: dict[int, float] = field(default_factory=dict)

    async def require_standing(self, ended: Approved) -> None:
        """For a change that a retry takes along without naming it."""
        if number := self._terms.number_of(ended):
            async with self._turns:
                await self._standing(ended, number)

    async def vet(self, ended: ChangeView) -> tuple[list[int], float | None]:
        """Returns the queued changes that it is built on, and the `asked_at` of its return.

        Raises Conflict if it must not return, or Unavailable.
        """
        if not (ended.pull or await self._eligibility.pulls_of(ended.commit)):
            return [], None
        async with self._turns:
            await self._ownership.catch_up()
            await self._webhooks.catch_up()
            if ended.pull:
                return await self._vet_pull(ended, ended.pull), self._terms.asked_at(ended)
            for judged in await self._eligibility.judge(await self._eligibility.pulls_of(ended.commit)):
                if why := self._terms.taking_back(judged, ended) or self._push_since(ended, judged.pull):
                    raise Conflict(why)
        return [], self._terms.asked_at(ended)

    async def _standing(self, ended: Approved, number: int) -> Judged:
        (judged,) = await self._eligibility.judge([number])
        if why := self._terms.departure(judged.pull, ended) or self._terms.taking_back(judged, ended):
            raise Conflict(why)
        return judged

    async def _vet_pull(self, ended: ChangeView, number: int) -> list[int]:
        ruling = (judged := await self._standing(ended, number)).ruling
        if why := self._push_since(ended, judged.pull):
            raise Conflict(why)
        # Once queued, it would hold up the queue while the gate asked.
        if await self._eligibility.has_changed_unseen(ended, judged):
            raise Conflict(CHANGED_UNSEEN)
        if ruling.unjudged:
            raise Unavailable(ruling.unjudged)
        since = self._pending_since.pop(ended.id, time.monotonic())
        beneath = await self._entry.check(judged, self._terms.asked_at(ended))
        if not beneath.obstacle:
            return [*beneath.needs]
        if beneath.is_pending or beneath.obstacle == ruling.pending:
            if ended.left_for_check:
                self.asleep.add(ended.id)
                raise Unavailable(beneath.obstacle)
            if time.monotonic() - since < self._settings.hold_seconds:
                self._pending_since[ended.id] = since
                raise Unavailable(beneath.obstacle)
        raise Conflict(beneath.obstacle)

    def _push_since(self, ended: ChangeView, pull: Pull) -> str:
        """A push takes the request back, even if the commit has become the head again."""
        since = self._terms.clock.latest(ended.approved_at) + LATE_DATE_SECONDS
        pushes = (each for each in pull.events if each.kind == "push" and each.at > since)
        heads = (commit for each in pushes for commit in (each.commit, each.before))
        other = next((each for each in heads if each not in ("", ended.commit)), "")
        return other and f"{other[:10]} was pushed after the approval"
