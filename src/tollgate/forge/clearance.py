"""Asks the forge about each pull request just before its push to main, so that no promise rests on a webhook.

| the forge's answer                      | the change                                               |
| --------------------------------------- | -------------------------------------------------------- |
| It may merge.                           | Lands.                                                   |
| It is closed, has moved, or is refused. | Is withdrawn.                                            |
| It is pending.                          | Holds the landing. After `hold_seconds` it is withdrawn. |
| It can't be read or judged.             | Waits for as long as that lasts, unless it is urgent.    |

One that was withdrawn only for the forge's own checks returns by itself, through `ReturnCheck`.
A new leader asks again before it pushes. It takes over only how long each hold has lasted.
"""

import asyncio
import contextlib
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import structlog
from msgspec import Struct

from tollgate.base.config import ForgeSettings
from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.base.wording import duration
from tollgate.forge.batches import read_each
from tollgate.forge.eligibility import Eligibility, Finding
from tollgate.forge.interface import ForgeError, Judged, ServiceForBridge
from tollgate.forge.outage_windows import ASK_AGAIN
from tollgate.forge.ownership import Ownership
from tollgate.forge.request_log import WebhookNotes
from tollgate.forge.rewinds import Rewinds
from tollgate.forge.stack_reader import StackReader
from tollgate.forge.terms import Approved, Terms, heeds_objections
from tollgate.runtime.tasks import both

log = structlog.get_logger()

# A forge that takes longer pauses the gate. It is then asked with no limit, and given more time.
ANSWER_SECONDS = 10.0
LONGEST_RECHECK_SECONDS = 10.0


class _Answer(Struct):
    # By change id, with the reasons.
    refused: dict[int, str] = {}
    waiting: dict[int, str] = {}
    unread: dict[int, str] = {}
    # Those of the waiting that need nothing but the forge's own word.
    may_return: set[int] = set()
    # Why the forge can't clear any pull request.
    outage: str = ""


@dataclass
class Clearance:
    _service: ServiceForBridge
    _terms: Terms
    _eligibility: Eligibility
    _ownership: Ownership
    _webhooks: WebhookNotes
    _stacks: StackReader
    _rewinds: Rewinds
    _settings: ForgeSettings

    def __post_init__(self) -> None:
        self._answer_seconds = ANSWER_SECONDS
        self._recheck_seconds = min(self._settings.sync_seconds, LONGEST_RECHECK_SECONDS)
        # By change id: why it may not land now, and since when it has been pending.
        self._holds: dict[int, str] = {}
        self._held_since: dict[int, float] = {}
        # An outage is over once the forge answers for the changes that it stopped, or they have ended.
        self._outage, self._stopped = "", list[int]()
        self._has_refusal = asyncio.Event()

    @property
    def held_seconds(self) -> dict[int, int]:
        return {id: int(time.monotonic() - since) for id, since in self._held_since.items()}

    def resume(self, held_seconds: Mapping[int, int]) -> None:
        """Goes on from an earlier leader's count."""
        self._held_since = {id: time.monotonic() - seconds for id, seconds in held_seconds.items()}

    async def may_land(self, changes: Sequence[Approved]) -> bool:
        """If they may not, the gate has been told what to hold back until `recheck` lets it go."""
        if not (
            tied := [
                change for change in changes if self._terms.number_of(change) or heeds_objections(change)
            ]
        ):
            return True
        is_urgent = all(change.urgent for change in changes)
        began, limit = time.monotonic(), ANSWER_SECONDS if is_urgent else self._answer_seconds
        try:
            async with asyncio.timeout(limit):
                answer = await self._ask(tied, reads_main=False)
            self._answer_seconds = max(ANSWER_SECONDS, 2 * (time.monotonic() - began))
        except TimeoutError:
            answer = _Answer(outage=f"the forge gave no answer within {limit:.0f} s")
            self._answer_seconds = 2 * limit
        log.info("asked the forge", pull_requests=len(tied), seconds=round(time.monotonic() - began, 3))
        self._hold(tied, answer, may_pause=True)
        if answer.refused:
            self._has_refusal.set()
        return not (self._holds.keys() & {change.id for change in tied} or (self._outage and not is_urgent))

    async def hindrance(self, change: Approved) -> str:
        """Why it could not land now. Nothing is held for that."""
        answer = await self._ask([change], reads_main=False)
        return (answer.refused | answer.waiting | answer.unread).get(change.id, answer.outage)

    async def withdraw_if_merged(self, change: Approved) -> bool:
        """Precedes a verdict of conflict. It returns False, after a while, if that must wait."""
        try:
            async with asyncio.timeout(self._answer_seconds):
                (judged,) = await self._eligibility.judge([change.pull or 0])
            if self._terms.is_merged_here(judged.pull):
                with contextlib.suppress(Conflict):
                    await self._service.withdraw(change.id, self._terms.departure(judged.pull, change))
            return True
        except TimeoutError:
            why = f"the forge gave no answer within {self._answer_seconds:.0f} s"
            self._answer_seconds *= 2
        except TollgateError as error:
            why = str(error)
        except Exception:
            log.exception("the forge's answer could not be judged")
            why = "the forge's answer could not be judged: see the leader's log"
        if not change.urgent:
            self._holds[change.id] = f"it conflicts, unless it was merged by hand, and can't be read: {why}"
            self._service.hold(self._holds, self._outage)
            await asyncio.sleep(self._recheck_seconds)
        return change.urgent

    async def recheck(self) -> None:
        """Waits a while. Then it lets go of each change that is held, keeps it, or withdraws it."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._recheck_seconds):
                await self._has_refusal.wait()
        self._has_refusal.clear()
        if not (self._holds or self._outage):
            return
        # All that must be asked for again wait together, or each would stop the queue and restart its builds.
        unconfirmed = self._ownership.outages.unconfirmed if ASK_AGAIN in self._holds.values() else {}
        held = [await self._service.change(id) for id in {*self._holds, *self._stopped, *unconfirmed}]
        for id in [each.id for each in held if each.state != "queued"]:
            unconfirmed.pop(id, None)
        began = time.monotonic()
        queued = [each for each in held if each.state == "queued"]
        # An outage must not pause the gate for changes that have ended.
        answer = await self._ask(queued, reads_main=True) if queued else _Answer()
        if not (answer.outage or answer.unread):
            self._answer_seconds = max(self._answer_seconds, 2 * (time.monotonic() - began))
        self._hold(held, answer, may_pause=bool(self._outage))
        waited = duration(self._settings.hold_seconds)
        overdue = {
            id: f"after {waited} of waiting, {why}"
            for id, why in answer.waiting.items()
            if time.monotonic() - self._held_since[id] >= self._settings.hold_seconds
        }
        for id, why in (answer.refused | overdue).items():
            # It may have ended meanwhile.
            with contextlib.suppress(Conflict):
                await self._service.withdraw(id, why, for_check=id in answer.may_return)

    def _hold(self, asked: Sequence[Approved], answer: _Answer, *, may_pause: bool) -> None:
        """Where only some can't be read, those ahead of them still land."""
        ids, urgent = {change.id for change in asked}, {change.id for change in asked if change.urgent}
        self._outage, self._stopped = answer.outage, [*ids]
        unread = {
            id: f"the pull request can't be read: {why}"
            for id, why in answer.unread.items()
            if id not in urgent
        }
        if may_pause and answer.unread and answer.unread.keys() == ids:
            self._outage, unread = next(iter(answer.unread.values())), {}
        others = {id: why for id, why in self._holds.items() if id not in ids}
        self._holds = others | unread | answer.waiting | answer.refused
        # The time that a forge is down counts against no pull request.
        earlier = {} if self._outage else self._held_since
        counted = (*answer.waiting, *(id for id in others if id in earlier))
        self._held_since = {id: earlier.get(id, time.monotonic()) for id in counted}
        self._service.hold(self._holds, self._outage)

    async def _ask(self, changes: Sequence[Approved], *, reads_main: bool) -> _Answer:
        """Whatever goes wrong, it must neither land a change nor end the leader's term."""
        answer = _Answer()
        try:
            try:
                await both(self._ownership.catch_up(), self._webhooks.catch_up())
            except Unavailable as error:
                answer.outage = str(error)
            numbers = {change.id: number for change in changes if (number := self._terms.number_of(change))}
            found = await read_each(self._eligibility.judge, [*dict.fromkeys(numbers.values())])
            for change in changes:
                try:
                    if not (judged := found.get(numbers.get(change.id, 0))):
                        finding = Finding(await self._eligibility.objection_to_admins(change))
                    elif isinstance(judged, ForgeError):
                        raise judged
                    else:
                        answer.outage = answer.outage or judged.ruling.unjudged
                        finding = await self._weigh(change, judged, reads_main=reads_main)
                except TollgateError as error:
                    answer.unread[change.id] = str(error)
                    continue
                if finding.refusal:
                    answer.refused[change.id] = finding.refusal
                elif finding.pending:
                    answer.waiting[change.id] = finding.pending
                    if finding.pull and finding.pending != ASK_AGAIN:
                        answer.may_return.add(change.id)
        except TollgateError as error:
            answer.outage = str(error)
        except Exception:
            log.exception("the forge's answer could not be judged")
            answer.outage = "the forge's answer could not be judged: see the leader's log"
        return answer

    async def _weigh(self, change: Approved, judged: Judged, *, reads_main: bool) -> Finding:
        finding = await self._eligibility.weigh(change, judged, reads_main=reads_main)
        # One that is ahead of it may undo the work, which it would then bring back.
        if finding.is_by_hand and (await self._service.change(change.id)).position != 1:
            return Finding(pending="it was merged by hand, so it lands by itself, after those ahead of it")
        if finding.pull and not finding.refusal:
            asked_at = self._terms.asked_at(change)
            beneath = await self._stacks.beneath(finding.pull, asked_at, change.id)
            if beneath.merges and (why := await self._rewinds.known_obstacle(beneath.merges, int(asked_at))):
                return Finding(why)
            if beneath.unseen_at:
                return await self._eligibility.unless_unanswered(change, finding, beneath.unseen_at)
            if why := beneath.obstacle:
                return Finding(pending=why, pull=finding.pull) if beneath.is_pending else Finding(why)
        return finding
