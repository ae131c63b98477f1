"""Turns candidates into real merges, each made once, and builds into tickets for the pool."""

import asyncio
from collections.abc import Iterator
from weakref import WeakValueDictionary

import structlog

from tollgate.coordinator.engine import Engine
from tollgate.core.effects import Dispatch
from tollgate.core.model import Candidate
from tollgate.errors import Unavailable
from tollgate.git.merger import Merged, Merger
from tollgate.git.mirror import Main, Mirror
from tollgate.packs.publisher import Publisher
from tollgate.pool.pool import Pool
from tollgate.tasks import race

log = structlog.get_logger()

RETRY_SECONDS = 1.0
# The chain can only be merged in order. Scouts don't depend on each other, and must not hold it up.
SCOUT_LANES = 3


class Assembler:
    def __init__(
        self, engine: Engine, mirror: Mirror, merger: Merger, publisher: Publisher, pool: Pool
    ) -> None:
        self._engine, self._gate, self._state = engine, engine.gate, engine.state
        self._mirror, self._merger, self._publisher, self._pool = mirror, merger, publisher, pool
        # Why merging or packing fails, while it does.
        self.trouble: str | None = None
        self.merges = 0
        self._main: Main | None = None
        self._main_known = asyncio.Event()
        self._generation = mirror.generation
        self._merged: dict[int, Merged] = {}
        self._turns: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()
        self._chain_lane, self._scout_lane = asyncio.Queue[int](), asyncio.Queue[int]()
        # A new leader has none of the merges that the live builds and their successors stand on.
        for build in sorted(self._state.live_builds):
            self.assemble(self._state.builds[build].candidate)
        self._to_dispatch: list[Dispatch] = []
        self._dispatches_due = asyncio.Event()

    @property
    def main(self) -> Main | None:
        """The state's main, unless it has yet to be read into the mirror."""
        known = self._main and self._main.commit == self._state.main
        return self._main if known and self._generation == self._mirror.generation else None

    def set_main(self, main: Main) -> None:
        """Call together with telling the gate, with no wait in between."""
        if self._generation != self._mirror.generation:
            self._generation, self._merged = self._mirror.generation, {}
        if len(self._merged) > 2 * len(self._state.candidates):
            self._merged = {id: each for id, each in self._merged.items() if id in self._state.candidates}
        self._main = main
        self._merged[self._state.root_id] = Merged(main.history, main.tree)
        self._main_known.set()

    def assemble(self, candidate_id: int) -> None:
        candidate = self._state.candidates.get(candidate_id)
        builds = self._state.builds_of(candidate) if candidate else ()
        for_scouts = {build.kind for build in builds if build.live} == {"scout"}
        (self._scout_lane if for_scouts else self._chain_lane).put_nowait(candidate_id)

    def dispatch(self, dispatch: Dispatch) -> None:
        self._to_dispatch.append(dispatch)
        self._dispatches_due.set()

    async def tree_of(self, candidate_id: int) -> str | None:
        """Merges what is missing above the candidate, then itself. None if it conflicts or is not wanted."""
        self._require_main()
        candidate = self._state.candidates.get(candidate_id)
        if candidate is None:
            return None
        for step in reversed(list(self._unmerged(candidate))):
            async with self._turns.setdefault(step.id, asyncio.Lock()):
                # In a storm, a second failure makes the rest of the first one's merges pointless.
                if self._abandoned(candidate) or not await self._merge(step):
                    return None
        merged = self._merged.get(candidate_id)
        if merged and merged.tree != candidate.tree:
            self._gate.assembled(self._engine.now(), candidate_id, merged.tree)
            self._engine.stir()
        return merged.tree if merged else None

    def _require_main(self) -> Main:
        if main := self.main:
            return main
        raise Unavailable("main has not been read from the origin yet")

    def _unmerged(self, candidate: Candidate | None) -> Iterator[Candidate]:
        while candidate and candidate.id not in self._merged:
            yield candidate
            candidate = self._state.candidates.get(candidate.parent or 0)

    async def _merge(self, candidate: Candidate) -> bool:
        if candidate.id in self._merged:
            return True
        main, onto = self._require_main(), self._merged.get(candidate.parent or 0)
        change = self._state.changes.get(candidate.change or 0)
        if candidate.broken or onto is None or change is None:
            return False
        # A void candidate may lack what has landed since, so main is no ancestor of it.
        result = await self._merger.merge(
            onto.commit, change.commit, None if candidate.void else main.history
        )
        self.merges += 1
        if isinstance(result, Merged):
            self._merged.setdefault(candidate.id, result)
            self._gate.assembled(self._engine.now(), candidate.id, result.tree)
        else:
            self._gate.conflicted(self._engine.now(), candidate.id, result.paths)
        self._engine.stir()
        return isinstance(result, Merged)

    async def keep_merging(self) -> None:
        await self._main_known.wait()
        await race(*map(self._serve, [self._chain_lane, *[self._scout_lane] * SCOUT_LANES]))

    async def _serve(self, lane: asyncio.Queue[int]) -> None:
        while True:
            candidate = await lane.get()
            try:
                if not await self.tree_of(candidate):
                    self._give_up(candidate)
                self.trouble = None
            except Unavailable as error:
                lane.put_nowait(candidate)
                await self._back_off(error)

    def _abandoned(self, candidate: Candidate) -> bool:
        """A cut also cancels builds whose candidates are not void. A new build asks for its merge anew."""
        builds = list(self._state.builds_of(candidate))
        cancelled = bool(builds) and not candidate.tree
        return bool(candidate.void or cancelled) and not any(build.live for build in builds)

    async def keep_dispatching(self) -> None:
        await self._main_known.wait()
        while True:
            await self._dispatches_due.wait()
            self._dispatches_due.clear()
            batch, self._to_dispatch = self._to_dispatch, []
            try:
                await self._dispatch(batch)
                self.trouble = None
            except Unavailable as error:
                self._to_dispatch[:0] = batch
                self._dispatches_due.set()
                await self._back_off(error)

    async def _dispatch(self, batch: list[Dispatch]) -> None:
        state, ready, pairs = self._state, [], []
        for dispatch in batch:
            if dispatch.build in state.live_builds:
                candidate = state.candidates[state.builds[dispatch.build].candidate]
                if await self.tree_of(candidate.id) == dispatch.tree:
                    ready.append(dispatch)
                    pairs.append((self._nearest_built_tree(candidate) or dispatch.tree, dispatch.tree))
                else:
                    self._give_up(candidate.id)
        await self._publisher.publish(self._require_main(), pairs)
        for dispatch in ready:
            ticket = await self._publisher.ticket(self._require_main(), dispatch.tree)
            if dispatch.build in state.live_builds:
                self._pool.dispatch(dispatch, ticket)

    def _nearest_built_tree(self, candidate: Candidate) -> str | None:
        """Workers have most of it already, so only the difference is packed."""
        while parent := self._state.candidates.get(candidate.parent or 0):
            if parent.builds:
                return parent.tree
            candidate = parent
        return None

    def _give_up(self, candidate_id: int) -> None:
        candidate = self._state.candidates.get(candidate_id)
        for build in self._state.builds_of(candidate) if candidate else ():
            if build.state == "waiting":
                self._gate.build_lost(self._engine.now(), build.id, "its tree could not be made again", None)
                self._engine.stir()

    async def _back_off(self, error: Unavailable) -> None:
        self.trouble = f"can't prepare builds: {error}"
        log.warning("can't prepare builds", error=str(error))
        await asyncio.sleep(RETRY_SECONDS)
