"""When the gate could not see the forge, and what it asks people afterwards. It guesses at nothing.

A forge erases two things that matter. A deleted `/cancel` leaves only a date on its pull request, or an older
comment that is not as it was, so the requests before then must be made again. A head that came and went
leaves nothing, so each commit that may have been one must be confirmed by a person.
"""

import asyncio
import itertools
import math
import time
from collections.abc import Callable, Container, Iterable, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from tollgate.forge.connection import ForgeClock
from tollgate.forge.interface import Pull, Push
from tollgate.forge.memory import Memory
from tollgate.forge.timeline import may_ask

MOST_KEPT = 500
# A commit of main that is dated so long after its child was seen has a date that says nothing.
SKEW_SECONDS = 60
CHANGED_UNSEEN = "it changed while the gate could not see it, and a /cancel may have been deleted"
PLEASE_ASK = "**Please ask again.**"
ASK_AGAIN = f"{CHANGED_UNSEEN}: comment /merge"
MERGED_UNSEEN = "it was merged by hand, and a /cancel may have been deleted while the gate could not see it"


class OutageWindow(Struct, frozen=True):
    """By the forge's clock, a time in which some pull request may have had heads that nothing shows."""

    since: float
    until: float

    def may_hide(self, forked_at: float, first_seen_at: float) -> bool:
        """A commit first seen after its start is ruled out only by a later commit of main beneath it."""
        return not self.until < forked_at <= first_seen_at + SKEW_SECONDS


class _Windows(Struct, frozen=True):
    gaps: tuple[OutageWindow, ...] = ()


class _Questions(Struct, frozen=True, omit_defaults=True):
    # By the forge's clock: its last unseen change, and its last webhook that came while the gate could see.
    changed_at: float = 0
    heard_at: float = 0
    # By commit or stop that the gate has asked about, from when a request confirms it. 0 once one has.
    named: dict[str, float] = {}
    # `Pull.comments` as last read, and when they were stored.
    comments: Mapping[int, float] = {}
    comments_at: float = 0

    def after_reading(self, pull: Pull, blind_until: float, now: float) -> "_Questions":
        """A comment that was edited or deleted in an outage window may have been a `/cancel` meanwhile."""
        comments, edited = pull.comments, {each.id for each in pull.events if each.edited}
        # The gate may never have read one, as after a restore.
        unread = {id: 0.0 for id in comments if str(id) in edited and comments[id] <= blind_until}
        older = {**unread, **self.comments} if self.comments_at <= blind_until else {}
        if not older and comments == self.comments:
            return self
        edits = (comments.get(id, math.inf) for id, at in older.items() if comments.get(id) != at)
        changed_at = max(self.changed_at, min(max(edits, default=0), int(blind_until)))
        return replace(self, changed_at=changed_at, comments=comments, comments_at=now)


def erased_at(pull: Pull, log: Sequence[Push], known_heads: Container[str], since: float) -> float:
    """When it last erased its pushes, if that was since then and `log` does not make up for it. Else 0."""
    erasures = (each.at for each in pull.events if each.kind == "retarget" or each.before)
    steps = [each for each in log if each.at >= since]
    is_whole = (
        any(each.after == pull.head for each in steps)
        # A branch that is new since the opening was renamed, and its earlier pushes are under the old name.
        and (steps[0].before in known_heads if steps[0].before else steps[0].at <= pull.opened_at)
        and all(one.after == other.before for one, other in itertools.pairwise(steps))
    )
    return 0 if is_whole else max((at for at in erasures if at >= since), default=0)


def unseen_change(pull: Pull, date: float, since: float, noticed_at: float, account: str) -> float:
    """If its date fell in an outage window, only the requests from the returned time on stand."""
    own = [each for each in pull.events if (each.kind, each.by) == ("comment", account)]
    # The gate wrote that before it lost sight, so it has had the webhooks for all that came earlier.
    if any(date <= at <= noticed_at for at in (*(each.at for each in own), *pull.touched_at)):
        # A restore may have lost what it learnt then, but the question that it asked is still there.
        return max(
            (each.at for each in own if each.at >= since and each.text.startswith(PLEASE_ASK)), default=0
        )
    for each in pull.events:
        # The forge dates the pull request a moment after the request.
        if may_ask(each) and since < each.at == date - 1:
            return each.at
    return date


class OutageWindows:
    def __init__(self, memory: Memory, clock: ForgeClock) -> None:
        self._memory, self._clock, self._lock = memory, clock, asyncio.Lock()
        # By queued change that waits to be asked for again, the pull request that has yet to be told, or 0.
        self.unconfirmed: dict[int, int] = {}

    async def all(self) -> tuple[OutageWindow, ...]:
        return (await self._memory.one("progress", "gaps", _Windows)).gaps

    async def add(self, window: OutageWindow) -> None:
        async with self._lock:
            outages = await self.all()
            if any(each.since <= window.since and each.until >= window.until for each in outages):
                return
            if len(outages) >= MOST_KEPT:
                first, second, *rest = outages
                outages = (
                    OutageWindow(min(first.since, second.since), max(first.until, second.until)),
                    *rest,
                )
            await self._memory.keep("progress", {"gaps": _Windows((*outages, window))})

    async def note_changes(self, dates: Mapping[int, float]) -> None:
        async with self._lock:
            rows = await self._read(dates)
            later = {number: at for number, at in dates.items() if at > rows[number].changed_at}
            await self._memory.keep(
                "asked", {str(number): replace(rows[number], changed_at=at) for number, at in later.items()}
            )

    async def note_webhook(self, number: int, comments: Mapping[int, float], blind_until: float) -> None:
        def heard(row: _Questions) -> _Questions:
            # Until they have been compared, this edit may hide another from the outage window.
            edits = comments if row.comments_at > blind_until else {}
            kept = {id: at for id, before in row.comments.items() if (at := edits.get(id, before))}
            return replace(row, heard_at=self._clock.latest(time.time()), comments=kept)

        await self._update(number, heard)

    async def note_comments(self, pull: Pull, blind_until: float) -> None:
        now = self._clock.earliest(time.time())
        await self._update(pull.number, lambda row: row.after_reading(pull, min(blind_until, now), now))

    async def unheard(self, dates: Mapping[int, float]) -> dict[int, float]:
        return {
            each: dates[each] for each, row in (await self._read(dates)).items() if dates[each] > row.heard_at
        }

    async def changed_at(self, numbers: Iterable[int]) -> float:
        return max(each.changed_at for each in (await self._read(numbers)).values())

    async def unanswered(self, number: int, subjects: Sequence[str], asked_at: float) -> list[str]:
        """Those that no person's request has followed the first call for. The caller asks about them."""
        # A token has no time of its own, and nobody reads its answer on the pull request.
        if asked_at == math.inf:
            return [*subjects]
        told_at = max(asked_at + 1, int(self._clock.earliest(time.time())))

        def noted(row: _Questions) -> _Questions:
            times = {each: row.named.get(each, told_at) for each in subjects}
            named = {each: at if asked_at < at else 0 for each, at in times.items()}
            return replace(row, named=row.named | named)

        row = await self._update(number, noted)
        return [each for each in subjects if row.named[each]]

    async def question(self, number: int, commits: Sequence[str], asked_at: float) -> str:
        """Empty once a person has asked for the pull request after being told of these commits."""
        if not (commits := await self.unanswered(number, commits, asked_at)):
            return ""
        more = f" and {len(commits) - 1} more" if commits[1:] else ""
        return (
            f"it brings commit {commits[-1][:10]}{more}, which may have been another pull request's while the"
            " gate could not see: if that work is to land, comment /merge"
        )

    async def _read(self, numbers: Iterable[int]) -> dict[int, _Questions]:
        rows = await self._memory.recall("asked", map(str, numbers), _Questions)
        return {int(name): row for name, row in rows.items()}

    async def _update(self, number: int, change: Callable[[_Questions], _Questions]) -> _Questions:
        async with self._lock:
            return await self._memory.update("asked", str(number), _Questions, change)
