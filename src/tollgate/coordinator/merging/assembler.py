"""Turns candidates into real merges, and gives each build its base."""

import asyncio
import functools
from collections.abc import Callable, Iterator, Mapping
from weakref import WeakValueDictionary

import structlog

from tollgate.base.errors import Unavailable
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.merging.coverage import Coverage
from tollgate.coordinator.merging.job_bases import JobBases
from tollgate.coordinator.merging.lanes import Lanes
from tollgate.coordinator.merging.probes import Probes
from tollgate.coordinator.merging.trailers import on_record
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.coordinator.storage.kept_commits import GONE_COMMIT, KeptCommits
from tollgate.core.gate import Gate
from tollgate.core.model import Build, Candidate, Change
from tollgate.git.command import GitFailed
from tollgate.git.merge.conflicts import ConflictFinder
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.runtime.tasks import race
from tollgate.runtime.turns import Turns

log = structlog.get_logger()

RETRY_SECONDS = 1.0
# The chain can only be merged in order. Scouts don't depend on each other, and must not hold it up.
# They have many lanes, so that some merge in memory while the others wait for git.
SCOUT_LANES = 6
# A merge that nothing builds or branches from is not saved, but for one in so many, from which the others
# are made again.
SAVED_EVERY = 64
FEW_MERGES = 500
# After a failover, the workers of an older scout have its tree.
FETCH_SECONDS = 30.0


class Assembler:
    def __init__(
        self,
        engine: Engine,
        archive: Archive,
        mirror: Mirror,
        merger: Merger,
        kept: KeptCommits,
    ) -> None:
        self._kept = kept
        self._engine, self._state = engine, engine.state
        self._mirror, self._merger = mirror, merger
        # Why merging or packing fails, while it does.
        self.trouble: str | None = None
        self.merges = 0
        self._main: Main | None = None
        self.main_known = asyncio.Event()
        self._generation = mirror.generation
        self._merged: dict[int, Merged] = {}
        # Where each lane has got to. These may not be saved.
        self._in_hand: WeakValueDictionary[int, Merged] = WeakValueDictionary()
        self._last_kept, self._turns = FEW_MERGES, Turns()
        self._locks: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()
        self._afterwards: dict[int, list[Callable[[], None]]] = {}
        self._chain_lane = Lanes(1, self._serve)
        self._scout_lane = Lanes(SCOUT_LANES, functools.partial(self._serve, in_background=True))
        self.on_record = functools.partial(on_record, archive)
        self._rivals = ConflictFinder(mirror, merger, self.on_record)
        self._bases = JobBases(self._state, mirror, merger, self.saved_tree)
        self.probes = Probes(engine, mirror, merger, self._bases, self.on_record, self.require_main)
        self.coverage = Coverage(self._state, archive, mirror, merger)
        # A new leader has none of the merges that the live builds and their successors stand on.
        for build in self._state.live():
            if build.kind != "scout" or engine.now() - (build.started_at or 0) < FETCH_SECONDS:
                self.assemble(build.candidate)

    @property
    def main(self) -> Main | None:
        """The state's main, unless it has yet to be read into the mirror."""
        known = self._main and self._main.commit == self._state.main
        return self._main if known and self._generation == self._mirror.generation else None

    def set_main(self, main: Main) -> None:
        """Call together with telling the gate, with no wait in between."""
        if self._generation != self._mirror.generation:
            self._generation, self._merged = self._mirror.generation, {}
            self._in_hand.clear()
        self._main = main
        if not (root := self._merged.get(self._state.root_id)) or root.heads != (main.history,):
            self._merged[self._state.root_id] = self._merger.start_from(main.history)
        if len(self._merged) > 2 * self._last_kept:
            self._let_go()
        self.main_known.set()

    def _let_go(self) -> None:
        """Of the merges that nothing will be built on, so that the mirror may delete them."""
        candidates, needed = self._state.candidates, set[int]()
        for build in self._state.live():
            id = build.candidate
            while id in candidates and id not in needed:
                needed.add(id)
                id = 0 if id in self._merged else candidates[id].parent or 0
        self._merged = {
            id: merged
            for id, merged in self._merged.items()
            if id in needed or (id in candidates and not candidates[id].void)
        }
        self._last_kept = max(len(self._merged), FEW_MERGES)

    def assemble(self, candidate_id: int, then: Callable[[], None] | None = None) -> None:
        """One that no build waits for is as urgent as its place in the queue."""
        if candidate := self._state.candidates.get(candidate_id):
            if then:
                self._afterwards.setdefault(candidate_id, []).append(then)
            builds = [build for build in self._state.builds_of(candidate) if build.live]
            place = candidate.depth - self._state.root.depth - 1
            lane = self._scout_lane if {build.kind for build in builds} == {"scout"} else self._chain_lane
            lane.add(min((build.priority for build in builds), default=place), candidate_id)

    async def tree_of(self, candidate_id: int, *, in_background: bool = False) -> str | None:
        """Merges what is missing above the candidate, then itself. None if it conflicts or is not wanted."""
        self.require_main()
        candidate = self._state.candidates.get(candidate_id)
        if candidate is None:
            return None
        if candidate.probe:
            builds = self._state.builds_of(candidate)
            return await self.probes.tree_of(builds[0], candidate.probe) if builds else None
        if self._abandoned(candidate) and not self._known(candidate):
            return None
        merged, steps = self._path_to(candidate)
        while merged and steps:
            step = steps.pop()
            lock = self._locks.setdefault(step.id, asyncio.Lock())
            # While this lane waits, another may get further along the same path.
            waits = lock.locked()
            async with lock:
                # In a storm, a second failure makes the rest of the first one's merges pointless.
                if self._abandoned(candidate):
                    return None
                if waits:
                    steps.append(step)
                else:
                    with self._engine.faults.contained(f"the merge of change {step.change}"):
                        if not (merged := self._known(step) or await self._merge(merged, step)):
                            return None
                    self._in_hand[step.id] = merged
                    if step.depth % SAVED_EVERY == 0 or step.branches > 1 or self._is_awaited(step):
                        self._save(step, merged)
            if await self._turns.take(in_background=in_background) or waits:
                merged = self._caught_up(merged, steps)
                # Main may have gone further than that.
                if steps and steps[-1].landed and not candidate.void:
                    merged, steps = self._path_to(candidate)
        if merged and candidate.id not in self._merged:
            self._save(candidate, merged)
        if merged and merged.tree != candidate.tree:
            self._engine.submit(Gate.assembled, candidate_id, merged.tree)
        return merged.tree if merged else None

    def require_main(self) -> Main:
        if main := self.main:
            return main
        raise Unavailable("main has not been read from the origin yet")

    def _path_to(self, candidate: Candidate) -> tuple[Merged | None, list[Candidate]]:
        """The nearest merge at or above it, and the steps from there, last first."""
        steps: list[Candidate] = []
        while not (merged := self._known(candidate)):
            steps.append(candidate)
            if not (parent := self._state.candidates.get(candidate.parent or 0)):
                return None, []
            candidate = parent
        return merged, steps

    def _caught_up(self, merged: Merged, steps: list[Candidate]) -> Merged:
        """Drops the steps that another lane has made meanwhile. It has left a merge every so often."""
        place = len(steps)
        while (place := place - 1) >= max(0, len(steps) - SAVED_EVERY):
            if further := self._known(steps[place]):
                merged = further
                del steps[place:]
        return merged

    def saved_tree(self, candidate_id: int) -> str | None:
        merged = self._merged.get(candidate_id)
        return merged.tree if merged else None

    def _known(self, candidate: Candidate) -> Merged | None:
        return self._merged.get(candidate.id) or self._in_hand.get(candidate.id)

    def _save(self, candidate: Candidate, merged: Merged) -> None:
        self._merger.save(merged)
        self._merged.setdefault(candidate.id, merged)

    def _is_awaited(self, candidate: Candidate) -> bool:
        return any(build.state == "waiting" for build in self._state.builds_of(candidate))

    async def _merge(self, onto: Merged, candidate: Candidate) -> Merged | None:
        main, change = self.require_main(), self._state.changes.get(candidate.change or 0)
        if candidate.broken or change is None:
            return None
        if not self._merger.has(change.commit) and await self._kept.gone([change]):
            self._engine.submit(Gate.conflicted, candidate.id, (), (), GONE_COMMIT)
            return None
        # A void candidate may lack what has landed since, so main is no ancestor of it.
        history, shared = (None, None) if candidate.void else (main.history, self._shared(candidate, change))
        if shared is not None and (why := await self.coverage.objection(change, onto, main, shared)):
            self._engine.submit(Gate.conflicted, candidate.id, (), (), why)
            return None
        result = await self._merger.merge(onto, change.commit, history, shared=shared)
        self.merges += 1
        if isinstance(result, Conflicted):
            rivals = await self._find_rivals(onto, candidate, change, result)
            self._engine.submit(Gate.conflicted, candidate.id, result.paths, rivals)
            return None
        self._engine.submit(Gate.assembled, candidate.id, result.tree)
        return result

    async def _find_rivals(
        self, onto: Merged, candidate: Candidate, change: Change, conflict: Conflicted
    ) -> tuple[int, ...]:
        state, main = self._state, self.main
        if candidate.void or not main:
            return ()
        _, *above = state.lineage(candidate, state.root.depth)
        ahead = [state.changes[each.change or 0] for each in reversed(above)]
        return await self._rivals.find(change, conflict.paths, onto, main, ahead)

    def _shared(self, candidate: Candidate, change: Change) -> set[str]:
        """The change's commits that the changes ahead of it in this candidate have brought already."""
        state = self._state
        holders = {id for commit in change.covers for id in state.holders.get(commit, ())}
        ahead, shared = {id for id in holders if state.changes[id].place < change.place}, set[str]()
        for above in state.lineage(candidate, state.root.depth):
            if not ahead:
                break
            if above.change in ahead:
                ahead.remove(above.change)
                shared.update(state.changes[above.change].covers)
        return shared

    async def keep_merging(self) -> None:
        await self.main_known.wait()
        await race(self._chain_lane.run(), self._scout_lane.run(), self.probes.keep_listing())

    async def _serve(self, candidate_id: int, *, in_background: bool = False) -> None:
        # A cut abandons thousands in a row, and none of those waits for anything.
        await self._turns.take(in_background=in_background)
        try:
            with self._engine.faults.contained("the making of a tree"):
                if not await self.tree_of(candidate_id, in_background=in_background):
                    self.give_up(candidate_id)
            for call in self._afterwards.pop(candidate_id, ()):
                call()
            self.trouble = None
        except Fault:
            asyncio.get_running_loop().call_later(RETRY_SECONDS, self.assemble, candidate_id)
        except Unavailable as error:
            await self.back_off(error)
            self.assemble(candidate_id)

    def _abandoned(self, candidate: Candidate) -> bool:
        """A cut also cancels builds whose candidates are not void. A new build asks for its merge anew."""
        builds = list(self._state.builds_of(candidate))
        cancelled = bool(builds) and not candidate.tree
        return bool(candidate.void or cancelled) and not any(build.live for build in builds)

    async def bases_of(self, build: Build, tree: str) -> tuple[str, ...]:
        """As `Ticket.bases`."""
        return self._bases.with_true_base(build, await self._base_for_job(build, tree))

    async def _base_for_job(self, build: Build, tree: str) -> str:
        """The commit that the job compares its tree with."""
        if build.purpose == "partner":
            return self.probes.base_of(build)
        return await self._bases.base_of(build, tree, self.require_main())

    def steps_to(self, trees: Mapping[int, str]) -> list[tuple[str, str]]:
        """Pairs of a parent's tree and a tree, parents first, that lead to these candidates' trees."""
        candidates, seen = self._state.candidates, set[int]()
        steps = (
            step for id, tree in trees.items() for step in self._differences_to(candidates[id], tree, seen)
        )
        return [step[1:] for step in sorted(steps)]

    def _differences_to(
        self, candidate: Candidate, tree: str, seen: set[int]
    ) -> Iterator[tuple[int, str, str]]:
        """Each saved tree on the way from the nearest one that is built, with its depth and the one above it.

        Workers have most of that one already. Scouts that branch from one place share the way to it.
        """
        depth = candidate.depth
        while parent := self._state.candidates.get(candidate.parent or 0):
            if merged := self._merged.get(parent.id):
                yield depth, merged.tree, tree
                if parent.builds or parent.id in seen or parent is self._state.root:
                    return
                seen.add(parent.id)
                depth, tree = parent.depth, merged.tree
            candidate = parent
        yield depth, tree, tree

    def give_up(self, candidate_id: int) -> None:
        candidate = self._state.candidates.get(candidate_id)
        for build in self._state.builds_of(candidate) if candidate else ():
            if build.state == "waiting":
                self._engine.submit(Gate.build_lost, build.id, "its tree could not be made again", None)

    async def back_off(self, error: Unavailable) -> None:
        self.trouble = f"can't prepare builds: {error}"
        log.warning("can't prepare builds", error=str(error))
        if isinstance(error, GitFailed):
            # If an object has gone missing, merging again writes it again.
            self._merged = {id: each for id, each in self._merged.items() if id == self._state.root_id}
            self._in_hand.clear()
            self._merger.forget()
            self._bases.forget()
        await asyncio.sleep(RETRY_SECONDS)
