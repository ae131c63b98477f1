"""Which pull requests have held which commit. It only grows, and only by the forge's word.

No timeline has all of this: Gitea erases earlier pushes at a force push or a change of target, and GitHub
lists no plain push. Heads that came and went unseen are found in the log of pushes to the branch.
"""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence, Set

from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.forge.batches import gather_callers, read_each
from tollgate.forge.interface import Commits, Forge, History, Listing, Pull, Push
from tollgate.forge.memory import Memory
from tollgate.forge.outage_windows import OutageWindow, OutageWindows, erased_at, unseen_change
from tollgate.forge.timeline import may_ask

AT_ONCE = 18
# A gate that is new to a repository learns the open pull requests, and so many that changed last.
FIRST_LEARNT = 300
# It reads so far back in the log of pushes.
FIRST_LOG_SECONDS = 3600
# A new leader lists again what changed in this time before the last one's end.
SAVE_SECONDS = 120
# A listing that comes so late may have hung on a cut network, which loses webhooks and fails no call.
LATE_SECONDS = 10

ByPull = Mapping[int, Iterable[str]]


class FirstSeen(Struct, frozen=True):
    # By the forge's clock.
    at: float


class CommitOwners(Struct, frozen=True, omit_defaults=True):
    """By number, the pull requests that have had a commit as their head, and all that have held it."""

    heads: frozenset[int] = frozenset()
    holders: frozenset[int] = frozenset()
    # The one that was seen to hold it before any other did.
    first: int = 0
    # When it was first found in a pull request.
    seen: FirstSeen | None = None

    def joined(self, heads: Set[int], holders: Set[int], now: float = 0) -> "CommitOwners":
        if self.holders or not holders:
            return replace(self, heads=self.heads | heads, holders=self.holders | holders)
        first = min(holders) if len(holders) == 1 else 0
        return CommitOwners(self.heads | heads, frozenset(holders), first, FirstSeen(now))

    @property
    def first_seen_at(self) -> float:
        if self.seen:
            return self.seen.at
        return 0 if self.holders else math.inf


class _Progress(Struct, frozen=True):
    # By the forge's clock: from when to list again, and when the last listing began.
    since: float | None = None
    listed_at: float = 0
    # The heads of those whose past could not be read yet, and the time in which they changed.
    unread: dict[int, str] = {}
    unread_since: float = 0
    unread_until: float = 0


class _Past(Struct, frozen=True):
    # Whether a window stands for the pull requests that were never read. Up to 0.5.0 none did.
    is_covered: bool = False


class Ownership:
    def __init__(
        self,
        forge: Forge,
        commits: Commits,
        memory: Memory,
        sync_seconds: float,
        on_news: Callable[[list[int]], None],
    ) -> None:
        """`on_news` takes the pull requests that a listing shows to be worth a look."""
        self._forge, self._commits, self._memory, self._on_news = forge, commits, memory, on_news
        self.outages, self._sync_seconds = OutageWindows(memory, forge.clock), sync_seconds
        # After this leader's last listing, and as stored.
        self._progress = self._saved = _Progress()
        self._listing, self._writing = asyncio.Lock(), asyncio.Lock()
        self._listed_at = 0.0
        # This leader has known since then that the gate can't see. A listing sets it to 0.
        self._blind_since = time.time()
        # By the forge's clock, when the last outage window ended.
        self._blind_until = 0.0
        # Those that the first listing showed to be worth a look, of which there may be hundreds.
        self.first_news: list[int] = []
        # Those whose head has been another's too.
        self._sharing: set[int] = set()
        # These are the `Listing.detours` that were last acted on.
        self._detours: dict[int, object] = {}

    @property
    def shared_heads(self) -> dict[int, str]:
        """Returns the open pull requests whose head has been another's too, each with that head."""
        self._sharing &= self._forge.heads.keys()
        return {number: self._forge.heads[number] for number in self._sharing}

    async def of(self, commits: Iterable[str]) -> dict[str, CommitOwners]:
        found = await self._memory.recall("commit", commits, CommitOwners)
        for number, head in self._progress.unread.items():
            if head in found:
                found[head] = found[head].joined({number}, {number})
        return {commit: replace(each, holders=each.holders | each.heads) for commit, each in found.items()}

    async def maybe_unseen_heads(self, commits: Sequence[str]) -> list[str]:
        """Those that may have been the head of some pull request while the gate could not see."""
        outages, progress = [*await self.outages.all()], self._progress
        if progress.unread:
            # This one ends without a trace, if their past is whole once it can be read.
            outages.append(OutageWindow(progress.unread_since, progress.unread_until))
        owners_of = await self._memory.recall("commit", commits if outages else (), CommitOwners)
        found = []
        for commit, owners in owners_of.items():
            if earlier := [each for each in outages if each.since <= owners.first_seen_at]:
                forked_at = await self._commits.forked_at(commit)
                if any(each.may_hide(forked_at, owners.first_seen_at) for each in earlier):
                    found.append(commit)
        return found

    async def catch_up(self, *, may_wait: bool = False) -> None:
        """Returns once every head that the forge had at the call is known. Callers share a listing."""
        asked_at = time.monotonic()
        if may_wait:
            await gather_callers(self._forge, self._sync_seconds)
        async with self._listing:
            if self._listed_at > asked_at:
                return
            began = time.monotonic()
            try:
                await self._follow()
            except TollgateError:
                self._blind_since = self._blind_since or time.time()
                raise
            if self._blind_since:
                self._blind_until = self._forge.clock.earliest(time.time())
            self._listed_at, self._blind_since = began, 0

    async def _follow(self) -> None:
        began, listing = time.time(), await self._list()
        last, clock, seen_until = self._progress, self._forge.clock, self._seen_until()
        unseen = {number: at for number, at in listing.dates.items() if at + 1 > seen_until}
        anew = {number for number, mark in listing.detours.items() if mark != self._detours.get(number)}
        pulls, unread = await self._learn(last.unread | listing.heads, anew.union(last.unread, unseen))
        window = (seen_until, clock.latest(self._blind_since), self._forge.standing.account)
        dates = await self.outages.unheard(unseen)
        explained = {each: unseen_change(pulls[each], dates[each], *window) for each in dates.keys() & pulls}
        erased = await self._erasures(listing.dates, pulls)
        await self.outages.note_changes(erased | dates | explained)
        self._on_news([*unseen, *erased])
        until = max([last.unread_until, *(listing.dates.get(each, 0) for each in unread)]) if unread else 0
        progress = _Progress(listing.since, clock.earliest(began), unread, self._log_since(unread), until)
        # The next leader asks about all that has changed since the stored time.
        has_news = max(listing.dates.values(), default=-1) >= int(self._saved.listed_at)
        if has_news or unread != last.unread or listing.since > (self._saved.since or 0) + SAVE_SECONDS:
            await self._memory.keep("progress", {"heads": progress})
            self._saved = progress
        self._progress, self._detours = progress, listing.detours

    async def _erasures(self, dates: Mapping[int, float], pulls: Mapping[int, Pull]) -> dict[int, float]:
        """The new dates that nothing explains, of those that have had no webhook since they were asked for.

        Where webhooks come, the likely cause is a mention in a repository that the gate can't read.
        """
        asked_at = {
            number: max((each.at for each in pull.events if may_ask(each)), default=pull.opened_at)
            for number, pull in pulls.items()
            if dates.get(number, 0) > max(pull.last_entry_at + 1, self._progress.since or math.inf)
        }
        return {number: dates[number] for number in await self.outages.unheard(asked_at)}

    def _is_blind(self) -> bool:
        due_at = self._progress.listed_at + self._sync_seconds + LATE_SECONDS
        if not self._blind_since and self._forge.clock.earliest(time.time()) > due_at:
            self._blind_since = time.time()
        return bool(self._blind_since)

    def _seen_until(self) -> float:
        """By the forge's clock, when the present outage window began. Never, if there is none."""
        if not self._is_blind():
            return math.inf
        # With nothing stored it began with the connection, unless this leader was up for that.
        connected_at = self._forge.standing.connected_at
        was_up = self._forge.clock.earliest(self._blind_since) < connected_at + 1
        return self._progress.listed_at or self._progress.since or (math.inf if was_up else connected_at)

    async def note_webhook(self, number: int, comments: Mapping[int, float] = {}) -> None:
        """It vouches for all that came before it, in case the leader goes before its next listing."""
        if number and not self._is_blind():
            await self.outages.note_webhook(number, comments, self._blind_until)

    async def note_comments(self, pull: Pull) -> None:
        """No listing shows that one was edited or deleted, so each reading that may clear a change must."""
        if pull.head:
            await self.outages.note_comments(pull, math.inf if self._is_blind() else self._blind_until)

    async def note_heads(self, heads: Mapping[int, str]) -> None:
        """Webhooks name these. Only readings tell who held a commit first, as they show those beneath."""
        await self._add({number: {head} for number, head in heads.items()}, {})

    async def read(self, numbers: Sequence[int]) -> dict[int, Pull]:
        """Learns their heads, past and present. Returns those that can be read."""
        found = await read_each(self._read_past, numbers)
        pulls = {number: each.pull for number, each in found.items() if isinstance(each, History)}
        # Last, since a head that is known stands for all the rest.
        await self._add({number: {each.head} for number, each in pulls.items()})
        # One whose head was another's may show that one's status.
        owners_of = await self.of(each.head for each in pulls.values())
        shared = {head: owners.heads for head, owners in owners_of.items() if len(owners.heads) > 1}
        self._sharing.update(*shared.values())
        self._on_news(
            [each.number for each in pulls.values() if each.state == "open" and each.head in shared]
        )
        return pulls

    async def _read_past(self, numbers: Sequence[int]) -> list[History]:
        since, histories = self._log_since(numbers), await self._forge.histories(numbers)
        shown = [each for each in histories if each.pull.head]
        logs = await self._forge.pushes([each.pull for each in shown], since)
        heads, holdings = {}, {}
        for history, log in zip(shown, logs, strict=True):
            # First, since the heads that are added below would pass for known ones.
            await self._note_outages(history, log)
            pull = history.pull
            heads[pull.number] = pull.past_heads | _replaced(pull, log)
            holdings[pull.number] = {*history.commits, *pull.past_heads}
        await self._add(heads, holdings)
        await self._add(heads)
        return histories

    async def _note_outages(self, history: History, log: Sequence[Push]) -> None:
        pull, last = history.pull, self._progress
        is_unread = pull.number in last.unread
        seen_until = last.listed_at or last.since or self._forge.standing.connected_at
        since = last.unread_since if is_unread else self._blind_since and seen_until
        if not (since or history.unlisted_since):
            return
        owners_of = await self._memory.recall(
            "commit", [pull.head, *(each.before for each in log)], CommitOwners
        )
        known = {commit for commit, each in owners_of.items() if pull.number in each.heads}
        if since and (until := erased_at(pull, log, known, int(since))):
            await self.outages.add(OutageWindow(since, until))
        if history.unlisted_since and pull.number not in owners_of[pull.head].holders:
            await self.outages.add(
                OutageWindow(history.unlisted_since, self._forge.clock.latest(time.time()))
            )

    def _log_since(self, numbers: Iterable[int]) -> float:
        progress = self._progress
        earlier = progress.unread_since if progress.unread.keys() & numbers else 0
        return earlier or progress.since or time.time() - FIRST_LOG_SECONDS

    async def _list(self) -> Listing:
        """Those that have changed. A new leader adds the heads of all that are open."""
        if self._listed_at:
            self._on_news((changed := await self._forge.updated(self._progress.since)).news)
            return changed
        # A landing may ask before the bridge has started.
        if not hasattr(self._forge, "standing"):
            await self._forge.check()
        self._progress = self._saved = await self._memory.one("progress", "heads", _Progress)
        since = self._progress.since
        changed = await self._forge.updated(since or 0, None if since else FIRST_LEARNT)
        if not (since and (await self._memory.one("progress", "past", _Past)).is_covered):
            # Dates only grow, so this list is cut no earlier than an old release's first one was.
            latest = await self._forge.updated(0, FIRST_LEARNT) if since else changed
            if len(latest.dates) >= FIRST_LEARNT:
                # An older commit may have been the head of one that is left unread.
                await self.outages.add(OutageWindow(0, min(latest.dates.values())))
            await self._memory.keep("progress", {"past": _Past(is_covered=True)})
        all_open = await self._forge.updated(None)
        self.first_news = all_open.news
        return changed._replace(heads=changed.heads | all_open.heads, dates=changed.dates | all_open.dates)

    async def _learn(
        self, heads: Mapping[int, str], anew: Container[int]
    ) -> tuple[dict[int, Pull], dict[int, str]]:
        """Returns those that it has read, and the heads of those that can't be read."""
        known, pulls = await self._memory.recall("commit", heads.values(), CommitOwners), dict[int, Pull]()
        self._sharing.update(*(each.heads for each in known.values() if len(each.heads) > 1))
        new = [
            number
            for number, head in heads.items()
            if number in anew or (head and number not in known[head].heads)
        ]
        for first in range(0, len(new), AT_ONCE):
            pulls |= (batch := await self.read(new[first : first + AT_ONCE]))
            # It may have moved on since it was listed.
            await self._add({number: {heads[number]} for number in batch})
        unread = {number: heads[number] for number in new if number not in pulls}
        # What is built on their commits must wait until they can be read.
        for number, head in unread.items():
            with contextlib.suppress(TollgateError):
                await self._add({}, {number: await self._commits.covers(head) if head else ()})
        return pulls, unread

    async def _add(self, heads: ByPull, holdings: ByPull | None = None) -> None:
        """Without `holdings`, each holds its heads."""
        now = self._forge.clock.latest(time.time())
        headed, held = _by_commit(heads), _by_commit(heads if holdings is None else holdings)
        async with self._writing:
            old = await self._memory.recall("commit", [*headed, *held], CommitOwners)
            new = {each: old[each].joined(headed[each], held[each], now) for each in old}
            await self._memory.keep("commit", {each: new[each] for each in new if new[each] != old[each]})


async def covers_if_known(commits: Commits, commit: str) -> tuple[str, ...] | None:
    """None if git can't tell, as for a commit that was purged."""
    try:
        return await commits.covers(commit)
    except Unavailable:
        raise
    except TollgateError:
        return None


def _by_commit(commits: ByPull) -> defaultdict[str, set[int]]:
    found = defaultdict[str, set[int]](set)
    for number, own in commits.items():
        for commit in filter(None, own):
            found[commit].add(number)
    return found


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
