"""Asks the forge about each pull request just before its push to main, so that no promise rests on a webhook.

| the forge's answer                        | the change                                               |
| ----------------------------------------- | -------------------------------------------------------- |
| It may merge.                             | Lands.                                                   |
| It is closed, has moved, or is refused.   | Is withdrawn.                                            |
| It is pending, or it alone is unreadable. | Holds the landing. After `hold_seconds` it is withdrawn. |
| No pull request can be read or judged.    | Waits in a pause, unless it is urgent.                   |

A new leader asks again before it pushes. It takes over only how long each hold has lasted.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Mapping, Sequence

import structlog
from msgspec import Struct

from tollgate.base.config import ForgeSettings
from tollgate.base.errors import Conflict
from tollgate.base.wording import duration
from tollgate.forge.interface import Forge, ForgeError, GateService, Judged
from tollgate.forge.terms import Approved, Terms

log = structlog.get_logger()

# GitHub itself gives up on a query after this long.
ANSWER_SECONDS = 10.0
LONGEST_RECHECK_SECONDS = 10.0
# When no pull request of a landing can be read, this many others show whether the forge is down.
WITNESSES = 3


class _Answer(Struct):
    # By change id, with the reasons.
    refused: dict[int, str] = {}
    waiting: dict[int, str] = {}
    # Why the forge can't clear any pull request.
    outage: str = ""


class Clearance:
    def __init__(self, forge: Forge, service: GateService, terms: Terms, settings: ForgeSettings) -> None:
        self._forge, self._service, self._terms = forge, service, terms
        self._hold_seconds = settings.hold_seconds
        self._recheck_seconds = min(settings.sync_seconds, LONGEST_RECHECK_SECONDS)
        # By change id: why it may not land now, and since when.
        self._holds: dict[int, str] = {}
        self._held_since: dict[int, float] = {}
        self._outage = ""
        self._has_refusal = asyncio.Event()

    @property
    def held_seconds(self) -> dict[int, int]:
        return {id: int(time.monotonic() - self._held_since[id]) for id in self._holds}

    def resume(self, held_seconds: Mapping[int, int]) -> None:
        """Goes on from an earlier leader's count."""
        self._held_since = {id: time.monotonic() - seconds for id, seconds in held_seconds.items()}

    async def may_land(self, changes: Sequence[Approved]) -> bool:
        """If they may not, the gate has been told what to hold back until `recheck` lets it go."""
        if not (tied := [change for change in changes if self._terms.number_of(change)]):
            return True
        began, answer = time.monotonic(), await self._ask(tied)
        log.info("asked the forge", pull_requests=len(tied), seconds=round(time.monotonic() - began, 3))
        self._hold([change.id for change in tied], answer)
        if answer.refused:
            self._has_refusal.set()
        paused = answer.outage and not all(change.urgent for change in changes)
        return not (answer.refused or answer.waiting or paused)

    async def recheck(self) -> None:
        """Waits a while. Then it lets go of each change that is held, keeps it, or withdraws it."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._recheck_seconds):
                await self._has_refusal.wait()
        self._has_refusal.clear()
        if not (self._holds or self._outage):
            return
        held = [await self._service.change(id) for id in [*self._holds]]
        queued = [change for change in held if change.state == "queued"]
        answer = await self._ask(queued) if queued or self._outage else _Answer()
        self._hold([change.id for change in held], answer)
        overdue = {
            id: f"after {duration(self._hold_seconds)} of waiting, {why}"
            for id, why in answer.waiting.items()
            if time.monotonic() - self._held_since[id] >= self._hold_seconds
        }
        for id, why in (answer.refused | overdue).items():
            # It may have ended meanwhile.
            with contextlib.suppress(Conflict):
                await self._service.withdraw(id, why)

    def _hold(self, asked: Sequence[int], answer: _Answer) -> None:
        others = {id: why for id, why in self._holds.items() if id not in asked}
        self._holds, self._outage = others | answer.waiting | answer.refused, answer.outage
        # The time that a forge is down counts against no pull request.
        earlier = {} if answer.outage else self._held_since
        self._held_since = {id: earlier.get(id, time.monotonic()) for id in self._holds}
        self._service.hold(self._holds, self._outage)

    async def _ask(self, changes: Sequence[Approved]) -> _Answer:
        numbers = {change.id: number for change in changes if (number := self._terms.number_of(change))}
        found = await self._read([*dict.fromkeys(numbers.values())])
        answer = _Answer()
        if not any(isinstance(each, Judged) for each in found.values()):
            answer.outage = await self._find_outage([*found])
            if answer.outage:
                return answer
        for change in changes:
            judged = found[numbers[change.id]]
            if isinstance(judged, ForgeError):
                answer.waiting[change.id] = f"the pull request can't be read: {judged}"
            elif objection := self._terms.objection(judged.pull, judged.ruling, change):
                answer.refused[change.id] = objection
            elif judged.ruling.pending:
                answer.waiting[change.id] = judged.ruling.pending
        answer.outage = _unjudged([*found.values()])
        return answer

    async def _find_outage(self, unreadable: Sequence[int]) -> str:
        """Empty if the forge answers for other pull requests, or has no other and answers at all."""
        if self._forge.heads.keys() <= set(unreadable):
            try:
                async with _promptly():
                    await self._forge.check()
                    # A new leader may not have listed the others yet.
                    await self._forge.updated(None)
            except ForgeError as error:
                return str(error)
        witnesses = [each for each in self._forge.heads if each not in unreadable][-WITNESSES:]
        found = await asyncio.gather(*map(self._read_one, witnesses))
        return (
            str(found[0])
            if found and all(isinstance(each, ForgeError) for each in found)
            else _unjudged(found)
        )

    async def _read(self, numbers: Sequence[int]) -> dict[int, Judged | ForgeError]:
        """In one batch. If that fails, each by itself, so that one does not make the rest unreadable."""
        if len(numbers) > 1:
            with contextlib.suppress(ForgeError):
                async with _promptly():
                    return dict(zip(numbers, await self._forge.judge(numbers), strict=True))
        return dict(zip(numbers, await asyncio.gather(*map(self._read_one, numbers)), strict=True))

    async def _read_one(self, number: int) -> Judged | ForgeError:
        try:
            async with _promptly():
                return (await self._forge.judge([number]))[0]
        except ForgeError as error:
            return error


def _unjudged(found: Sequence[Judged | ForgeError]) -> str:
    return next(filter(None, (each.ruling.unjudged for each in found if isinstance(each, Judged))), "")


@contextlib.asynccontextmanager
async def _promptly() -> AsyncIterator[None]:
    """Whatever goes wrong, it must neither land a change nor end the leader's term."""
    try:
        async with asyncio.timeout(ANSWER_SECONDS):
            yield
    except TimeoutError:
        raise ForgeError(f"the forge gave no answer within {ANSWER_SECONDS:.0f} s") from None
    except ForgeError:
        raise
    except Exception as error:
        log.exception("the forge's answer could not be judged")
        raise ForgeError("the forge's answer could not be judged: see the leader's log") from error
