"""Takes each build whose tree is known to the executor, the most urgent first.

Bases are made one build at a time. Meanwhile those that are ready start together, so a batch holds what
became ready while the last one was packed, and no build waits for the base of a less urgent one.
"""

import asyncio
import heapq
import time
from collections.abc import Callable, Sequence

import aiohttp
from msgspec.structs import replace

from tollgate.base.config import Config
from tollgate.base.errors import Unavailable
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.merging.assembler import RETRY_SECONDS, Assembler
from tollgate.coordinator.merging.lanes import Lanes
from tollgate.coordinator.merging.quarantined import QuarantinedTests
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.effects import Dispatch
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Main
from tollgate.packs.publish.publisher import Publisher
from tollgate.pool.executor import Executor, ReadyBuild
from tollgate.pool.interface import PoolListener
from tollgate.pool.pool import Pool
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens
from tollgate.runtime.turns import Turns, urgently
from tollgate.store.interface import Term

MOST_AT_ONCE = 200
# Batches are kept apart, since each costs a request from each cell, and a whole copy of the widest folders.
LEAST_GAP_SECONDS = 0.08


class Dispatcher:
    def __init__(
        self,
        engine: Engine,
        merger: Merger,
        assembler: Assembler,
        executor: Executor,
        is_sent: Callable[[str], bool],
        quarantined: QuarantinedTests,
    ) -> None:
        """`is_sent`: whether the next batch need not repeat this tree."""
        self._engine, self._state, self._is_sent = engine, engine.state, is_sent
        self._merger, self._assembler, self._executor = merger, assembler, executor
        self._quarantined = quarantined
        # Both are by build. A build's later dispatch, as for a new priority, replaces its earlier one.
        self._due: dict[int, Dispatch] = {}
        self._ready: dict[int, ReadyBuild] = {}
        self._some_are_ready = asyncio.Event()
        self._lanes, self._turns = Lanes(1, self._serve), Turns()

    def dispatch(self, dispatch: Dispatch) -> None:
        self._due[dispatch.build] = dispatch
        self._lanes.add(dispatch.priority, dispatch.build)

    async def run(self) -> None:
        await self._assembler.main_known.wait()
        await race(self._lanes.run(), self._keep_starting())

    async def _serve(self, build: int) -> None:
        if not (dispatch := self._due.get(build)):
            return
        ready = None
        try:
            with self._engine.faults.contained(self._work_of(dispatch)), urgently():
                await self._turns.take()
                ready = await self._prepare(dispatch)
        except Fault:
            self._retry_later(dispatch)
        except Unavailable as error:
            await self._assembler.back_off(error)
            self._lanes.add(dispatch.priority, build)
            return
        if self._due.get(build) is dispatch:
            del self._due[build]
            if ready:
                self._ready[build] = ready
                self._some_are_ready.set()

    async def _prepare(self, dispatch: Dispatch) -> ReadyBuild | None:
        if dispatch.build not in self._state.live_builds:
            return None
        assembler, build = self._assembler, self._state.builds[dispatch.build]
        if not (assembler.saved_tree(build.candidate) or self._state.candidates[build.candidate].probe):
            # A new leader may have thousands of merges to make first.
            assembler.assemble(build.candidate, then=lambda: self._retry(dispatch))
            return None
        # A scout outlives the main that it is on, even one that was rewritten and is gone.
        if await assembler.tree_of(build.candidate) != dispatch.tree or not self._merger.has(build.base):
            if not assembler.give_up(build.candidate):
                self._retry_later(dispatch)
        elif build.live:
            dispatch = await self._quarantined.given_to(build, dispatch)
            return ReadyBuild(dispatch, build, *await assembler.diff_of(build, dispatch.tree))
        return None

    async def _keep_starting(self) -> None:
        while True:
            while not self._ready:
                self._some_are_ready.clear()
                await self._some_are_ready.wait()
            next_at = time.monotonic() + LEAST_GAP_SECONDS
            ids = heapq.nsmallest(MOST_AT_ONCE, self._ready, key=lambda id: self._ready[id].dispatch.priority)
            batch, serve_batch = [self._ready.pop(id) for id in ids], self._engine.faults.serve_batch
            try:
                for ready, _ in await serve_batch(
                    batch, self._start, lambda each: self._work_of(each.dispatch)
                ):
                    self._retry_later(ready.dispatch)
                self._assembler.trouble = None
            except Unavailable as error:
                # Their trees and bases may have gone with the mirror's merges.
                batch, self._ready = [*batch, *self._ready.values()], {}
                await self._assembler.back_off(error)
                for ready in batch:
                    self._retry(ready.dispatch)
            if (rest := next_at - time.monotonic()) > 0:
                await asyncio.sleep(rest)

    async def _start(self, batch: list[ReadyBuild]) -> None:
        if live := [each for each in batch if each.build.live]:
            trees = {each.build.candidate: each.dispatch.tree for each in live}
            with urgently(), self._assembler.front_trouble.trying_to("pack its tree", trees):
                await self._executor.start(live, self._assembler.steps_to(trees, self._is_sent))

    def _retry(self, dispatch: Dispatch) -> None:
        if build := self._state.builds.get(dispatch.build):
            self.dispatch(self._due.get(build.id) or replace(dispatch, priority=build.priority))

    def _retry_later(self, dispatch: Dispatch) -> None:
        asyncio.get_running_loop().call_later(RETRY_SECONDS, self._retry, dispatch)

    def _work_of(self, dispatch: Dispatch) -> str:
        build = self._state.builds.get(dispatch.build)
        change = build and (build.subject or build.change)
        return f"the builds for change {change}" if change else "the builds of main"


class WorkerExecutor(Pool):
    """Runs builds on the gate's own workers: packs their trees, and gives the pool a ticket for each."""

    def __init__(
        self,
        config: Config,
        tokens: Tokens,
        session: aiohttp.ClientSession,
        term: Term,
        listener: PoolListener,
        publisher: Publisher,
        require_main: Callable[[], Main],
    ) -> None:
        super().__init__(config, tokens, session, term.epoch, term.url, listener)
        self._publisher, self._require_main = publisher, require_main

    async def start(self, builds: Sequence[ReadyBuild], steps: Sequence[tuple[str, str]]) -> None:
        """All are packed at once, so that like trees are stored as deltas."""
        for dispatch, build, *_ in (each for each in builds if each.build.purpose == "try"):
            facts = dispatch.tree, build.base, f"0-{build.id}", build.planned_at
            if build.live:
                self.dispatch(dispatch, self._publisher.lone_ticket(self._require_main(), *facts))
        if not (builds := [each for each in builds if each.build.purpose != "try"]):
            return
        wanted = [(each.dispatch.tree, *each.bases) for each in builds]
        await self._publisher.publish(self._require_main(), steps, wanted)
        for dispatch, build, bases, every_file in builds:
            main, at = self._require_main(), build.planned_at
            ticket = await self._publisher.ticket(main, dispatch.tree, *bases, planned_at=at)
            if build.live:
                is_control = build.purpose in ("control", "proof_control")
                ticket = replace(ticket, kind=build.job_kind, every_file=every_file, is_control=is_control)
                self.dispatch(dispatch, ticket)
