"""Which pull requests have held which commit. It only grows, and only by the forge's word.

No timeline has all of this: Gitea erases earlier pushes at a force push or a change of target, and GitHub
lists no plain push. Heads that came and went unseen are found in the log of pushes to the branch.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence, Set

from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.errors import TollgateError
from tollgate.forge.batches import read_each
from tollgate.forge.gaps import Gaps, Sighting
from tollgate.forge.interface import Commits, Forge, ForgeError, History, Listing, Making, Pull, Push
from tollgate.forge.memory import Memory

AT_ONCE = 20
# A gate that is new to a repository learns the open pull requests, and so many that changed last.
FIRST_LEARNT = 300
# It reads so far back in the log of pushes.
FIRST_LOG_SECONDS = 3600
# A new leader lists again what changed in this time before the last one's end.
SAVE_SECONDS = 120


class Claim(Struct, frozen=True, omit_defaults=True):
    """By number, the pull requests that have had a commit as their head, and all that have held it."""

    heads: frozenset[int] = frozenset()
    holders: frozenset[int] = frozenset()
    # The one that was seen to hold it before any other did.
    first: int = 0
    seen: Sighting | None = None

    def joined(self, heads: Set[int], holders: Set[int], seen: Sighting | None = None) -> "Claim":
        first = min(holders) if len(holders) == 1 and not self.holders else self.first
        return Claim(self.heads | heads, self.holders | holders, first, self.seen or seen)


class _Progress(Struct, frozen=True):
    # By the forge's clock: every head up to then is known.
    since: float | None = None
    # The heads of those whose past could not be read yet.
    unread: dict[int, str] = {}
    # How far back their pushes must be read.
    unread_since: float = 0


class Claims:
    def __init__(
        self, forge: Forge, commits: Commits, memory: Memory, on_news: Callable[[list[int]], None]
    ) -> None:
        """`on_news` takes the pull requests that a listing shows to be worth a look."""
        self._forge, self._commits, self._memory, self._on_news = forge, commits, memory, on_news
        self._gaps = Gaps(memory, self._was_head)
        self._since: float | None = None
        self._progress = _Progress()
        self._listing, self._writing = asyncio.Lock(), asyncio.Lock()
        self._listed_at = 0.0
        # Those that the first listing showed to be worth a look, of which there may be hundreds.
        self.first_news: list[int] = []
        # Those whose head has been another's too.
        self._sharing: set[int] = set()
        # Those that can't be read, and whose log of pushes was read at the last listing.
        self._outlined: set[int] = set()
        # From the last listing that was acted on.
        self._detours: dict[int, object] = {}

    @property
    def shared_heads(self) -> dict[int, str]:
        """Of the open ones."""
        self._sharing &= self._forge.heads.keys()
        return {number: self._forge.heads[number] for number in self._sharing}

    async def of(self, commits: Iterable[str]) -> dict[str, Claim]:
        found = await self._memory.recall("commit", commits, Claim)
        for number, head in self._progress.unread.items():
            if head in found:
                found[head] = found[head].joined({number}, {number})
        return {commit: replace(each, holders=each.holders | each.heads) for commit, each in found.items()}

    async def doubts(self, number: int, claims: Mapping[str, Claim]) -> dict[str, set[int]]:
        """By commit of that pull request, the others that may have had it as their head unseen."""
        seen = {commit: each.seen for commit, each in claims.items() if each.seen}
        gaps = (
            [gap for gap in await self._gaps.all() if any(map(gap.may_hide, seen.values()))] if seen else []
        )
        # One that has followed the other to its later head has left the earlier ones behind.
        later = await self.of(gap.head for gap in gaps)
        gaps = [gap for gap in gaps if number not in later[gap.head].holders]
        return {commit: {gap.number for gap in gaps if gap.may_hide(each)} for commit, each in seen.items()}

    async def catch_up(self) -> None:
        """Returns once every head that the forge had at the call is known. Callers share a listing."""
        asked_at = time.monotonic()
        async with self._listing:
            if self._listed_at > asked_at:
                return
            began = time.monotonic()
            listing, heads = await self._list()
            anew = {number for number, mark in listing.detours.items() if mark != self._detours.get(number)}
            unread = await self._learn(self._progress.unread | heads, anew.union(self._progress.unread))
            if unread != self._progress.unread or listing.since > (self._progress.since or 0) + SAVE_SECONDS:
                progress = _Progress(listing.since, unread, self._log_since(unread))
                await self._memory.keep("progress", {"heads": progress})
                self._progress = progress
            self._since, self._detours, self._listed_at = listing.since, listing.detours, began

    async def note_heads(self, heads: Mapping[int, str]) -> None:
        """From webhooks. Only readings tell who held a commit first, as they show those beneath it too."""
        for number, head in heads.items():
            async with self._writing:
                (old,) = (await self._memory.recall("commit", [head], Claim)).values()
                if number not in old.heads:
                    await self._memory.keep("commit", {head: old.joined({number}, set())})

    async def read(self, numbers: Sequence[int]) -> list[int]:
        """Learns their heads, past and present. Returns those that can't be read."""
        found = await read_each(self._read_past, numbers)
        histories = {number: each for number, each in found.items() if isinstance(each, History)}
        # Last, since a head that is known stands for all the rest.
        await self._add({number: {each.pull.head} for number, each in histories.items()}, {})
        # One whose head was another's may show that one's status.
        claims = await self.of(each.pull.head for each in histories.values())
        shared = {head: claim.heads for head, claim in claims.items() if len(claim.heads) > 1}
        self._sharing.update(*shared.values())
        self._on_news(
            [
                number
                for number, each in histories.items()
                if each.pull.state == "open" and each.pull.head in shared
            ]
        )
        return [number for number in numbers if number not in histories]

    async def _read_past(self, numbers: Sequence[int]) -> list[History]:
        since, histories = self._log_since(numbers), await self._forge.histories(numbers)
        pulls = [each.pull for each in histories if each.pull.head]
        try:
            found = await self._forge.pushes(pulls, since)
        except ForgeError:
            await self._keep_past(histories, {}, since)
            raise
        await self._keep_past(
            histories, dict(zip((each.number for each in pulls), found, strict=True)), since
        )
        return histories

    async def _keep_past(
        self, histories: Sequence[History], logs: Mapping[int, Sequence[Push]], since: float
    ) -> None:
        # First, since the heads that are added below would hide a gap.
        for history in histories:
            await self._gaps.note(history, logs.get(history.pull.number, ()), since)
        pulls = {each.pull.number: each.pull for each in histories}
        await self._add(
            {number: pull.past_heads for number, pull in pulls.items()},
            {each.pull.number: each.commits for each in histories},
            {commit: making for each in histories for commit, making in each.makings.items()},
        )
        await self._add({number: _replaced(pulls[number], log) for number, log in logs.items()}, {})

    async def _was_head(self, number: int, commit: str) -> bool:
        return number in (await self._memory.recall("commit", [commit], Claim))[commit].heads

    def _log_since(self, numbers: Iterable[int]) -> float:
        progress = self._progress
        earlier = progress.unread_since if progress.unread.keys() & numbers else 0
        return earlier or self._since or progress.since or time.time() - FIRST_LOG_SECONDS

    async def _list(self) -> tuple[Listing, dict[int, str]]:
        """Those that have changed, and the heads to learn. A new leader adds those of all that are open."""
        if self._since:
            self._on_news((changed := await self._forge.updated(self._since)).news)
            return changed, changed.heads
        (self._progress,) = (await self._memory.recall("progress", ["heads"], _Progress)).values()
        since = self._progress.since
        changed = await self._forge.updated(since or 0, None if since else FIRST_LEARNT)
        all_open = await self._forge.updated(None)
        self.first_news = all_open.news
        return changed, changed.heads | all_open.heads

    async def _learn(self, heads: Mapping[int, str], anew: Container[int]) -> dict[int, str]:
        """Returns the heads of those that can't be read."""
        known, unread = await self._memory.recall("commit", heads.values(), Claim), dict[int, str]()
        self._sharing.update(*(each.heads for each in known.values() if len(each.heads) > 1))
        new = [
            number
            for number, head in heads.items()
            if number in anew or (head and number not in known[head].heads)
        ]
        for first in range(0, len(new), AT_ONCE):
            batch = new[first : first + AT_ONCE]
            unread |= {number: heads[number] for number in await self.read(batch)}
            # It may have moved on since it was listed.
            await self._add({number: {heads[number]} for number in batch if number not in unread}, {})
        await self._guard(unread)
        return unread

    async def _guard(self, unread: Mapping[int, str]) -> None:
        """What is built on their commits must wait until they can be read."""
        heads = {number: {head} for number, head in unread.items()}
        outlined, self._outlined = self._outlined, set()
        for pull in await self._forge.outlines([*unread]):
            # Each part of the log is read once, since one may stay unreadable for good.
            since = self._since if pull.number in outlined else None
            heads[pull.number].add(pull.head)
            await self._add({pull.number: {pull.head}}, {})
            with contextlib.suppress(ForgeError):
                (log,) = await self._forge.pushes([pull], since or self._log_since([pull.number]))
                await self._add({pull.number: (replaced := _replaced(pull, log))}, {})
                heads[pull.number] |= replaced
                self._outlined.add(pull.number)
        for number, own in heads.items():
            for head in filter(None, own):
                with contextlib.suppress(TollgateError):
                    await self._add({}, {number: await self._commits.covers(head)})

    async def _add(
        self,
        heads: Mapping[int, Iterable[str]],
        holdings: Mapping[int, Iterable[str]],
        makings: Mapping[str, Making] = {},
    ) -> None:
        now = self._forge.clock.latest(time.time()) if makings else 0
        seen = {commit: Sighting(now, each) for commit, each in makings.items()}
        headed, held = defaultdict[str, set[int]](set), defaultdict[str, set[int]](set)
        for number, commits in heads.items():
            for commit in filter(None, commits):
                headed[commit].add(number)
                held[commit].add(number)
        for number, commits in holdings.items():
            for commit in commits:
                held[commit].add(number)
        async with self._writing:
            old = await self._memory.recall("commit", held, Claim)
            new = {each: old[each].joined(headed[each], held[each], seen.get(each)) for each in old}
            await self._memory.keep("commit", {each: new[each] for each in new if new[each] != old[each]})


def _replaced(pull: Pull, pushes: Sequence[Push]) -> set[str]:
    """The branch of one that is closed may have gone on to other work."""
    listed = [each for each in pull.events if each.kind in ("push", "retarget")]
    if listed and all(each.kind == "push" and not each.before for each in listed):
        # Nothing has erased the timeline's own list. The log is late, and may have a push from before.
        return set()
    own = [each for each in pushes if each.at >= pull.opened_at]
    while pull.state != "open" and own and own[-1].after != pull.head:
        own.pop()
    return {each.before for each in own} - {"", pull.head}
