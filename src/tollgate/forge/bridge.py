"""Decides when to look at which pull request. The leader runs one bridge for its term.

A webhook says where to look, and a `/cancel` in it has its own time, so one that is late or repeated does no
harm. A periodic sync finds most of what a lost one would have said. See `clearance.py` for the last look.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable

import aiohttp
from aiohttp import web

from tollgate.api.schemas import READING_FORGE, ApprovalRequest, ChangeView
from tollgate.base.config import Config
from tollgate.base.errors import Conflict, NotFound, TollgateError, Unavailable
from tollgate.forge.clearance import Clearance
from tollgate.forge.eligibility import Eligibility
from tollgate.forge.entry import Entry, ReturnCheck
from tollgate.forge.interface import Commits, CopyLfs, Deferred, ForgeError, Pull, ServiceForBridge
from tollgate.forge.memory import Memory, Rows
from tollgate.forge.messages import Messages
from tollgate.forge.ownership import AT_ONCE, Ownership
from tollgate.forge.reconciler import Reconciler
from tollgate.forge.registry import checks_on, open_forge, settings_of
from tollgate.forge.request_log import RequestLog, WebhookNotes
from tollgate.forge.rewinds import Rewinds
from tollgate.forge.stack_reader import StackReader
from tollgate.forge.terms import Terms, Watched
from tollgate.forge.ticker import Ticker
from tollgate.forge.tries import TryCommands, TryMessages
from tollgate.forge.troubles import Troubles
from tollgate.runtime.net import json_response
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens

TICK_SECONDS = 0.5
# A longer queue is read less often.
TICK_SECONDS_PER_CHANGE = 0.001
# What failed is tried again this soon, even if syncs are set far apart.
LONGEST_RETRY_SECONDS = 15.0
SYNCS_PER_RETRY = 6
# Edits of comments and changes of people's rights leave no trace in the list of updated pull requests.
SYNCS_PER_SWEEP = 720
# A status that the last leader sent may reach the forge after this one has told of the ending.
SYNCS_OF_REPEATS = (8, 16, 32, 64, 128, 256)
# The last leader may have gone between one of these endings and the telling of it.
RECENT_ENDINGS = 200
# A forge lists a push a moment after it has taken it, and a script may approve at once.
LAG_SECONDS = (0, 0.5, 1.5)
# A slow forge must not hold up `tollgate up`. The listing comes early in a start.
START_NOTICE_SECONDS = 10
MOST_DUE = 10_000


class Bridge:
    def __init__(
        self,
        config: Config,
        tokens: Tokens,
        session: aiohttp.ClientSession,
        service: ServiceForBridge,
        commits: Commits,
        rows: Rows,
        copy_lfs: CopyLfs,
    ) -> None:
        self._forge = forge = open_forge(config, tokens, session, commits)
        settings, branch, memory = settings_of(config), config.repo.branch, Memory(rows, forge.name)
        self.checks = checks_on(forge, config, tokens, session)
        self._service, self._settings = service, settings
        self._retry_seconds = min(settings.sync_seconds, LONGEST_RETRY_SECONDS)
        self._terms = terms = Terms(forge.name, settings, branch, forge.clock)
        self._ownership = ownership = Ownership(
            forge, commits, memory, settings.sync_seconds, lambda each: self._add(self._due, each)
        )
        self._requests = requests = RequestLog(forge, terms, memory)
        self._webhooks = webhooks = WebhookNotes(forge, requests, ownership, memory)
        eligibility = Eligibility(forge, terms, requests, commits, ownership)
        stacks = StackReader(forge, service, commits, ownership, eligibility, branch)
        self._rewinds, self._main = Rewinds(forge, commits, memory), ""
        self.clearance = Clearance(
            service, terms, eligibility, ownership, webhooks, stacks, self._rewinds, settings
        )
        self._entry = Entry(forge, service, terms, eligibility, ownership, stacks, self._rewinds, copy_lfs)
        self.returns = ReturnCheck(
            terms, eligibility, self._entry, ownership, webhooks, settings, asyncio.Semaphore(forge.at_once)
        )
        messages = Messages(config.dashboard_url, settings, config.name_among_several)
        self._watched = Watched(terms)
        # A dry run would write over what the live gate shows.
        self._silent = config.repo.dry_run
        self._reconciler = Reconciler(
            forge,
            service,
            commits,
            terms,
            self._watched,
            requests,
            eligibility,
            self._entry,
            self.returns,
            messages,
            self._silent,
            stacks.held,
        )
        self._held = stacks.held
        self._ticker = Ticker(forge, service, messages, self._watched, ownership.outages.unconfirmed)
        # Ordered sets of pull requests, the most urgent first: a withdrawal races a landing.
        self._due: dict[int, None] = {}
        self._news: dict[int, None] = {}
        self._backlog: dict[int, None] = {}
        # Those to look at again: soon, and after a few syncs.
        self._failed: set[int] = set()
        self._unsettled: set[int] = set()
        self._in_hand: set[int] = set()
        self._work = asyncio.Event()
        # Those whose new head a webhook has told of. The next push may erase it from the forge.
        self._moved: set[int] = set()
        self._has_moved = asyncio.Event()
        self._is_started, self._starting_until = False, time.monotonic() + START_NOTICE_SECONDS
        self._syncs, self._sweep_due, self._has_synced = 0, False, asyncio.Event()
        self._problems: list[str] = []
        # By change id, the pull requests that were queued when this leader began.
        self._inherited: dict[int, int] = {}
        # The changes whose pull requests have yet to hear of a job that does not vote.
        self._advised: set[int] = set()
        self._troubles = Troubles()
        self._tries = TryCommands(
            forge, service.tries, terms, TryMessages(config.dashboard_url), self._troubles
        )
        if not self._silent:
            self._reconciler.on_reading = self._tries.note

    @property
    def notices(self) -> list[str]:
        notices = [*self._troubles.notices, *(self.checks.notices if self.checks else ()), *self._problems]
        if time.monotonic() < self._starting_until:
            notices.append(READING_FORGE)
        return notices

    @property
    def stall(self) -> str | None:
        """It is no pause, since what an admin has queued still lands."""
        why = self._troubles.of("sync") or (self._forge.standing.unjudged if self._is_started else "")
        return f"no pull request can land: {why}" if why else None

    async def handle(self, request: web.Request) -> web.Response:
        if request.match_info["forge"] != self._forge.name:
            raise NotFound(f"this gate takes webhooks from {self._forge.name} only")
        hint = self._forge.notified(request.headers, body := await request.read())
        if hint is None:
            return json_response({}, 202)
        if self.checks:
            self.checks.notified(body)
        await self._webhooks.note(hint)
        if len(self._due) + len(self._moved) < MOST_DUE:
            self._add(self._due, hint.news)
            self._moved.update(hint.moved)
            self._has_moved.set()
        await self._ownership.note_webhook(hint.subject, hint.comments)
        return json_response({}, 202)

    def time_of(self, moment: float) -> float:
        """A moment of the gate's by the forge's clock, and never ahead of that."""
        return self._forge.clock.earliest(min(moment, time.time()))

    def adopt(self, change: ChangeView) -> None:
        """Follows a change that a token has queued, which may end before the queue is next read."""
        if number := self._watched.adopt(change):
            self._watched.add(change.id, number)
            self._add(self._news, [number])

    def follow(self, change: int, number: int) -> None:
        """Has the pull request told what has become of a change since its ending."""
        self._watched.note_news(change, number)

    def look_at_head(self, commit: str) -> None:
        """A pull request may have been told of a change that an admin queued."""
        self._add(self._news, (number for number, head in self._forge.heads.items() if head == commit))

    def require_own_key(self, key: str, *, is_held_to_pull: bool) -> None:
        """The gate would take it for a request on a pull request."""
        prefix = f"{self._forge.name}/"
        if key.startswith(prefix) and (is_held_to_pull or self._terms.number_in(key)):
            raise TollgateError(f"keys that start with {prefix} are the gate's own: choose another")

    async def vet(self, request: ApprovalRequest) -> tuple[Pull, tuple[int, ...]]:
        """Vets an approval by a token. It raises unless the commit's pull request may merge."""
        if not self._is_started:
            raise Unavailable(
                self._troubles.of("sync") or "the forge's rules have not been read yet: try again"
            )
        for seconds in LAG_SECONDS:
            await asyncio.sleep(seconds)
            await self._ownership.catch_up()
            if request.commit in self._forge.heads.values():
                break
        return await self._entry.vet(request.commit)

    async def read(self, number: int) -> Pull:
        return await self._forge.pull(number)

    async def require_not_taken_off(self, commits: Iterable[str], approved_at: float) -> None:
        """A retry asks this, since only the forge's log shows what came and went between reads of main."""
        since = int(self._forge.clock.earliest(approved_at))
        if obstacle := await self._rewinds.obstacle(sorted(commits), since):
            raise Conflict(obstacle)

    async def require_unheld(self, commit: str) -> None:
        """An admin who approves a queued commit again would not free its change of the forge's rules."""
        change = await self._service.latest(commit)
        if (
            change
            and change.state == "queued"
            and change.pull
            and (why := await self.clearance.hindrance(change))
        ):
            raise Conflict(
                f"that commit is queued as change {change.id}, which is held to pull request #{change.pull},"
                f" and {why}: to land it past the forge's rules, withdraw that change and approve it again"
            )

    async def run(self) -> None:
        await race(self._follow_forge(), self._recheck_holds(), *([self.checks.run()] if self.checks else []))

    async def _recheck_holds(self) -> None:
        while True:
            with self._troubles.noting("holds"):
                await self.clearance.recheck()

    async def _follow_forge(self) -> None:
        while not self._is_started:
            with self._troubles.noting("sync"):
                await self._start()
            self._starting_until = 0
            if not self._is_started:
                await asyncio.sleep(self._retry_seconds)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._repeat("sync", self._sync))
            tasks.create_task(self._repeat("upkeep", self._keep_up))
            tasks.create_task(self._retry_failed())
            tasks.create_task(self._learn_heads())
            tasks.create_task(self._tries.run())
            tasks.create_task(self._repeat("main", self._follow_main))
            tasks.create_task(self._repeat("status", self._tick))
            for _ in range(self._forge.at_once):
                tasks.create_task(self._serve())

    async def _start(self) -> None:
        self._problems = (await self._forge.check()).problems
        await self._requests.note_settings(self._settings)
        queue = await self._ticker.read_queue()
        ended = (await self._service.changes(None, 0, RECENT_ENDINGS, True)).changes
        await self._ownership.catch_up()
        await self._webhooks.catch_up()
        known = {each.id: number for each in (*queue, *ended) if (number := self._watched.adopt(each))}
        for id, number in known.items():
            self._ticker.follow(id, number)
        self._inherited = {each.id: known[each.id] for each in queue if each.id in known}
        self._add(self._backlog, [*known.values(), *self._ownership.first_news])
        self._is_started = True

    async def _learn_heads(self) -> None:
        """The next listing makes up for a failure."""
        while True:
            await self._has_moved.wait()
            self._has_moved.clear()
            while batch := [self._moved.pop() for _ in range(min(AT_ONCE, len(self._moved)))]:
                with self._troubles.noting("heads"):
                    await self._ownership.read(batch)

    async def _sync(self) -> float:
        await self._ownership.catch_up()
        await self._webhooks.catch_up()
        self._has_synced.set()
        return self._settings.sync_seconds

    async def _keep_up(self) -> float:
        """Follows each sync. It can take minutes, and a sync that waited for it would count as blind."""
        await self._has_synced.wait()
        self._has_synced.clear()
        self._syncs += 1
        self._add(self._backlog, await self._ticker.late_news())
        if self._syncs in SYNCS_OF_REPEATS and self._forge.has_spare_quota:
            told = (number for id, number in self._inherited.items() if id not in self._watched.numbers)
            self._add(self._backlog, told)
        if self._syncs % SYNCS_PER_SWEEP == 0:
            self._sweep_due = True
        if self._syncs % SYNCS_PER_RETRY == 0 or (self._problems and self._forge.has_spare_quota):
            before = self._problems
            with self._troubles.noting("settings"):
                self._problems = (await self._forge.check()).problems
            if before != self._problems:
                self._sweep_due = True
            if self._forge.has_spare_quota:
                self._add(self._backlog, sorted(self._unsettled))
                if self._sweep_due:
                    self._add(self._backlog, (await self._forge.updated(None)).news)
                    self._sweep_due = False
        return 0

    async def _retry_failed(self) -> None:
        while True:
            await asyncio.sleep(self._retry_seconds)
            # While the forge is down, each sync fails first, and these would only add to its load.
            if not self._troubles.of("sync"):
                self._add(self._backlog, sorted(self._failed | self._tries.unsettled))

    async def _follow_main(self) -> float:
        """An open pull request may share the green status of a squash, which main may just have undone."""
        try:
            if (main := await self._rewinds.follow_main()) != self._main:
                for number, head in self._ownership.shared_heads.items():
                    if (latest := await self._service.latest(head)) and latest.state == "merged":
                        self._add(self._news, [number])
                self._main = main
        except Unavailable as error:
            # Otherwise main is being read.
            if isinstance(error, ForgeError):
                raise
        return TICK_SECONDS

    async def _tick(self) -> float:
        self._add(self._news, self._service.pulls_due())
        self._add(self._news, self._tries.news())
        queue = await self._ticker.read_queue()
        self._add(self._news, (each for each in self._ticker.news(queue) if each not in self._failed))
        await self._follow_advice()
        if not self._silent:
            # What is held back must not slow the next round, which may bring an ending.
            with contextlib.suppress(Deferred):
                await self._ticker.show(queue)
        return TICK_SECONDS + TICK_SECONDS_PER_CHANGE * len(queue)

    async def _follow_advice(self) -> None:
        self._advised.update(self._service.newly_advised())
        for id in sorted(self._advised):
            with contextlib.suppress(NotFound):
                if number := self._watched.adopt(await self._service.change(id)):
                    self._watched.add(id, number)
                    self._add(self._news, [number])
            self._advised.remove(id)

    async def _serve(self) -> None:
        while True:
            await self._work.wait()
            self._work.clear()
            while (number := self._take()) is not None:
                await self._look_at(number)

    def _take(self) -> int | None:
        """One that is being looked at keeps its place, and is looked at again afterwards."""
        lanes = (self._due, self._news, self._backlog)
        number = next((each for lane in lanes for each in lane if each not in self._in_hand), None)
        if number is not None:
            for lane in lanes:
                lane.pop(number, None)
        return number

    async def _look_at(self, number: int) -> None:
        self._failed.discard(number)
        self._unsettled.discard(number)
        self._in_hand.add(number)
        awaited = self._held.get(number)
        again: set[int] | None = self._failed
        with self._troubles.noting(f"#{number}"):
            again = None if await self._reconciler.reconcile(number) else self._unsettled
        self._in_hand.remove(number)
        if again is not None:
            again.add(number)
        # Some wait for each other, so a look that changed nothing must wake none of them.
        if (parent := self._held.get(number)) is None and again is not self._failed:
            self._add(self._due, [child for child, each in self._held.items() if each == number])
        elif parent and parent != awaited and parent in self._held:
            self._add(self._due, [parent])

    def _add(self, lane: dict[int, None], numbers: Iterable[int]) -> None:
        lane.update(dict.fromkeys(numbers))
        self._work.set()

    async def _repeat(self, activity: str, step: Callable[[], Awaitable[float]]) -> None:
        while True:
            seconds = self._retry_seconds
            with self._troubles.noting(activity):
                seconds = await step()
            await asyncio.sleep(seconds)
