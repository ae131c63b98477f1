"""What a pull request must meet to enter the queue, whether a person on the forge asks or a token does."""

import math
import time
from dataclasses import dataclass, field

from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.base.config import ForgeSettings
from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.forge.eligibility import Eligibility
from tollgate.forge.interface import CopyLfs, Forge, Judged, Pull, ServiceForBridge
from tollgate.forge.outage_windows import CHANGED_UNSEEN
from tollgate.forge.ownership import Ownership
from tollgate.forge.request_log import WebhookNotes
from tollgate.forge.rewinds import Rewinds
from tollgate.forge.stack_reader import StackReader
from tollgate.forge.stacks import Beneath
from tollgate.forge.terms import Terms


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
            return Beneath(obstacle=str(error))
        return beneath

    async def _since_endings(self, pull: Pull, found: Beneath, asked_at: float) -> Beneath:
        """Only a request that comes after a change's ending can queue its commit again, even inside this."""
        changes = [
            each for each in await self._service.latest_of(found.covers[1:]) if each.pull != pull.number
        ]
        bringers = await self._service.bringers([each.commit for each in changes], None) if changes else {}
        for change in changes:
            is_later = self._forge.clock.latest(change.ended_at or 0) >= asked_at
            if is_later and change.state in ("failed", "withdrawn") and change.commit not in bringers:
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


def why_taken_back(terms: Terms, judged: Judged, failed: ChangeView) -> str:
    """What a person did to the request that the change was queued on, as with a `/cancel`. Else empty."""
    if not terms.is_in_play(judged.pull):
        return terms.departure(judged.pull, failed)
    if judged.pull.head != failed.commit:
        return ""
    as_if_returned = replace(failed, retry_of=failed.id, first_key=failed.key)
    # A rule that is not met now, such as a failed check, may be met by the time that it would return.
    return terms.objection(Judged(judged.pull, replace(judged.ruling, refusal="")), as_if_returned)


@dataclass
class ReturnCheck:
    """Whether a failed change's pull request still stands behind it, so that the change may return."""

    _terms: Terms
    _eligibility: Eligibility
    _entry: Entry
    _ownership: Ownership
    _webhooks: WebhookNotes
    _settings: ForgeSettings
    # By change: since when its return has waited for a check.
    _pending_since: dict[int, float] = field(default_factory=dict)

    async def vet(self, failed: ChangeView) -> tuple[int, ...]:
        """The queued changes that it is built on. Raises Conflict if it must not return, or Unavailable."""
        await self._ownership.catch_up()
        await self._webhooks.catch_up()
        (judged,) = await self._eligibility.judge([failed.pull or 0])
        terms, ruling = self._terms, judged.ruling
        why = terms.departure(judged.pull, failed) or why_taken_back(terms, judged, failed)
        # Once queued, it would hold up the queue while the gate asked.
        if not why and await self._eligibility.has_changed_unseen(failed, judged):
            why = CHANGED_UNSEEN
        if ruling.unjudged and not why:
            raise Unavailable(ruling.unjudged)
        since = self._pending_since.pop(failed.id, time.monotonic())
        if ruling.pending and not why and time.monotonic() - since < self._settings.hold_seconds:
            self._pending_since[failed.id] = since
            raise Unavailable(ruling.pending)
        if why:
            raise Conflict(why)
        if (beneath := await self._entry.check(judged, terms.asked_at(failed))).obstacle:
            raise Conflict(beneath.obstacle)
        return beneath.needs
