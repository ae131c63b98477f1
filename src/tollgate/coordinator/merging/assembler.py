"""Turns candidates into real merges, and gives each build its base."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Container, Iterator, Mapping

import structlog

from tollgate.base.errors import Unavailable
from tollgate.base.jobs_file import Found
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.merging.coverage import Coverage, on_record
from tollgate.coordinator.merging.front_trouble import FrontTrouble
from tollgate.coordinator.merging.job_bases import Diff, JobBases
from tollgate.coordinator.merging.lanes import Lanes
from tollgate.coordinator.merging.probes import Probes
from tollgate.coordinator.merging.rivals import Rivals, added_by
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.coordinator.storage.kept_commits import GONE_COMMIT, KeptCommits
from tollgate.core.gate import Gate
from tollgate.core.model import FIRST, Build, Candidate, Change
from tollgate.git.command import GitFailed
from tollgate.git.merge.jobs_files import JobsFiles
from tollgate.git.merge.merger import Merged, Merger, OnlyPlanned, Planned
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.runtime.tasks import race
from tollgate.runtime.turns import Turns, urgently

log = structlog.get_logger()

RETRY_SECONDS = 1.0
# The chain can only be merged in order. Scouts don't depend on each other, and must not hold it up.
# They have many lanes, so that some go on while the others wait for git.
SCOUT_LANES = 6
# A merge that nothing builds or branches from is not saved, but for one in so many, from which the others
# are made again.
SAVED_EVERY = 64
FEW_MERGES = 500
FEW_AT_ONCE, MOST_AT_ONCE = 32, 400


class Assembler:
    def __init__(
        self,
        engine: Engine,
        archive: Archive,
        mirror: Mirror,
        merger: Merger,
        kept: KeptCommits,
        max_carry: int,
        jobs_files: JobsFiles,
    ) -> None:
        self._kept, self.jobs_files = kept, jobs_files
        self._engine, self._state = engine, engine.state
        self._mirror, self._merger = mirror, merger
        # Why merging or packing fails, while it does.
        self.trouble: str | None = None
        self.front_trouble = FrontTrouble(engine)
        self.merges = 0
        self._main: Main | None = None
        self.main_known = asyncio.Event()
        self._generation = mirror.generation
        self._merged: dict[int, Merged] = {}
        self._under_way: dict[int, asyncio.Event] = {}
        self._last_kept, self._at_once, self._turns = FEW_MERGES, MOST_AT_ONCE, Turns()
        self._afterwards: dict[int, list[Callable[[], None]]] = {}
        self._chain_lane = Lanes(1, self._serve_urgently)
        self._scout_lane = Lanes(SCOUT_LANES, functools.partial(self._serve, in_background=True))
        self.on_record = functools.partial(on_record, archive)
        self._rivals = Rivals(engine, mirror, merger, self.on_record, self.require_main)
        self._bases = JobBases(self._state, mirror, merger, self.require_main, self._shared, max_carry)
        self.probes = Probes(engine, mirror, merger, self.on_record, self.require_main)
        self.coverage = Coverage(self._state, archive, mirror, merger)
        # A new leader has none of the merges that the live builds and their successors stand on.
        # Nothing stands on a scout, and nearly all workers have their trees, so those wait to be asked for.
        self._inherited: dict[str | None, int] = {}
        for build in self._state.live():
            if (build.kind, build.state) == ("scout", "running"):
                self._inherited[self._state.candidates[build.candidate].tree] = build.candidate
            else:
                self.assemble(build.candidate)

    def asked_for(self, tree: str) -> None:
        """A worker wants a tree that the mirror lacks. It will ask again."""
        if candidate_id := self._inherited.pop(tree, None):
            self._chain_lane.add(FIRST, candidate_id)

    @property
    def main(self) -> Main | None:
        """The state's main, unless it has yet to be read into the mirror."""
        known = self._main and self._main.commit == self._state.main
        return self._main if known and self._generation == self._mirror.generation else None

    def set_main(self, main: Main) -> None:
        """Call together with telling the gate, with no wait in between."""
        if self._generation != self._mirror.generation:
            self._generation, self._merged = self._mirror.generation, {}
        self._main = main
        if not (root := self._merged.get(self._state.root_id)) or root.heads != (main.history,):
            self._merged[self._state.root_id] = self._merger.start_from(main.history, root)
        if len(self._merged) > 2 * self._last_kept:
            self._let_go()
        self.main_known.set()

    def _let_go(self) -> None:
        """Of the merges that lead to no live build and to no landing, so that the mirror may delete them.

        A chain that was cut is void only once its suspect has failed, which may be dozens of chains later.
        """
        state, candidates = self._state, self._state.candidates
        needed = {state.root_id}
        for build in state.live():
            id = build.candidate
            while id in candidates and id not in needed:
                needed.add(id)
                id = 0 if candidates[id].landed and id in self._merged else candidates[id].parent or 0
        self._merged = {
            id: merged
            for id, merged in self._merged.items()
            if id in needed or (id in candidates and self._may_land(candidates[id]))
        }
        self._last_kept = max(len(self._merged), FEW_MERGES)

    def _may_land(self, candidate: Candidate) -> bool:
        builds = () if candidate.void or candidate.landed else self._state.chain_builds(candidate)
        return any(build.state == "passed" for build in builds)

    def assemble(self, candidate_id: int, then: Callable[[], None] | None = None) -> None:
        """One that no build waits for is as urgent as its place in the queue."""
        if candidate := self._state.candidates.get(candidate_id):
            if then:
                self._afterwards.setdefault(candidate_id, []).append(then)
            builds = [build for build in self._state.builds_of(candidate) if build.live]
            place = candidate.depth - self._state.root.depth - 1
            lane = self._scout_lane if {build.kind for build in builds} == {"scout"} else self._chain_lane
            lane.add(min((build.priority for build in builds), default=place), candidate_id)

    async def tree_of(self, candidate_id: int, lanes: Lanes | None = None) -> str | None:
        """Merges what is missing above the candidate, then itself. None if it conflicts or is not wanted.

        Each wait takes long in a busy loop, so the next jobs of `lanes` are merged along with it.
        """
        self.require_main()
        candidate = self._state.candidates.get(candidate_id)
        if candidate is None:
            return None
        if candidate.probe:
            builds = self._state.builds_of(candidate)
            return await self.probes.tree_of(builds[0], candidate.probe) if builds else None
        with self.front_trouble.trying_to("merge it", [candidate_id]):
            return await self._merge_up_to(candidate, lanes)

    async def _merge_up_to(self, candidate: Candidate, lanes: Lanes | None) -> str | None:
        unusual = None
        while not (merged := self._merged.get(candidate.id)):
            start, steps = self._path_to(candidate)
            # In a storm, a second failure makes the rest of the first one's merges pointless.
            if not start or self._abandoned(candidate):
                return None
            if start in self._under_way:
                await self._under_way[start].wait()
            elif steps[0] is not unusual:
                others = map(self._state.candidates.get, lanes.next_up(self._at_once) if lanes else ())
                made = await self._merge_routine([candidate, *filter(None, others)])
                unusual = None if steps[0].id in made else steps[0]
            else:
                with self._reservations() as reserve, self._engine.faults.contained(_work_of(steps[0])):
                    reserve(steps[0])
                    if not await self._merge(self._merged[start], steps[0]):
                        return None
        if merged.tree != candidate.tree:
            jobs = self.jobs_files.in_tree(merged.tree)
            self._engine.submit(Gate.assembled, candidate.id, merged.tree, jobs)
        return merged.tree

    def require_main(self) -> Main:
        if main := self.main:
            return main
        raise Unavailable("main has not been read from the origin yet")

    def saved_tree(self, candidate_id: int) -> str | None:
        merged = self._merged.get(candidate_id)
        return merged.tree if merged else None

    def _path_to(
        self, candidate: Candidate, known: Container[int] = ()
    ) -> tuple[int | None, list[Candidate]]:
        """The nearest candidate at or above it that is saved, reserved or `known`, and the way from there."""
        steps: list[Candidate] = []
        while (
            candidate.id not in self._merged
            and candidate.id not in self._under_way
            and candidate.id not in known
        ):
            steps.append(candidate)
            if not (parent := self._state.candidates.get(candidate.parent or 0)):
                return None, []
            candidate = parent
        return candidate.id, steps[::-1]

    @contextlib.contextmanager
    def _reservations(self) -> Iterator[Callable[[Candidate], None]]:
        """Whoever needs a candidate that is reserved waits until the end."""
        reserved, ended = list[int](), asyncio.Event()

        def reserve(candidate: Candidate) -> None:
            reserved.append(candidate.id)
            self._under_way[candidate.id] = ended

        try:
            yield reserve
        finally:
            for id in reserved:
                del self._under_way[id]
            ended.set()

    async def _merge_routine(self, wanted: list[Candidate]) -> set[int]:
        """Goes towards these, as far as one call of the merger does. Returns the candidates that it made."""
        plans, to_save = dict[int, tuple[Candidate, Planned]](), set[Planned]()
        looked_at = 0
        self._read_ahead(wanted)
        with self._reservations() as reserve:
            for target in wanted:
                if target.probe or self._abandoned(target):
                    continue
                start, steps = self._path_to(target)
                onto = plans[start][1].future if start and start in plans else self._merged.get(start or 0)
                for step in steps[: self._at_once - len(plans)]:
                    plan = await self._plan(onto, step) if onto else None
                    if not plan or step.id in self._under_way:
                        break
                    reserve(step)
                    plans[step.id], onto = (step, plan), plan.future
                if (looked_at := looked_at + len(steps)) > 4 * MOST_AT_ONCE or len(plans) >= self._at_once:
                    break
            ends = {each.id for each in wanted} | (plans.keys() - {step.parent for step, _ in plans.values()})
            for step, plan in plans.values():
                if step.id in ends or _is_landmark(step) or self._is_awaited(step) or self._lands_soon(step):
                    to_save.add(plan)
            await self._merger.make([plan for _, plan in plans.values()], to_save, self.jobs_files.names)
            made = {id for id, (_, plan) in plans.items() if plan.future.tree}
            # What is planned behind a step that fails is planned in vain.
            is_wasteful = 2 * len(made) + FEW_AT_ONCE < len(plans)
            self._at_once = (
                2 * len(made) + FEW_AT_ONCE if is_wasteful else min(2 * self._at_once, MOST_AT_ONCE)
            )
            for step, plan in plans.values():
                if step.id in made:
                    self._note(step, plan.future, self.jobs_files.in_merge(plan), is_saved=plan.is_saved)
            for step, plan in plans.values():
                if plan.conflict and (rivals := self._rivals.known(step, plan.conflict)) is not None:
                    self._engine.submit(Gate.conflicted, step.id, plan.conflict.paths, rivals)
            return made

    def _read_ahead(self, wanted: list[Candidate]) -> None:
        """The commits that the first plans need. Each alone would make the loop wait for git."""
        steps = dict[int, Candidate]()
        for target in wanted:
            steps |= {each.id: each for each in self._path_to(target, steps)[1][: self._at_once]}
            if len(steps) >= self._at_once:
                break
        changes = (self._state.changes.get(each.change or 0) for each in steps.values())
        self._merger.read_ahead([each.commit for each in changes if each])

    def _lands_soon(self, candidate: Candidate) -> bool:
        """A new leader's first landing would merge each of its steps again, behind thousands of others."""
        is_near = candidate.depth <= self._state.root.depth + MOST_AT_ONCE
        return is_near and bool(candidate.builds) and self._may_land(candidate)

    def _is_awaited(self, candidate: Candidate) -> bool:
        return bool(candidate.builds) and any(b.state == "waiting" for b in self._state.builds_of(candidate))

    async def _plan(self, onto: Merged, candidate: Candidate) -> Planned | None:
        """None if anything is amiss, which `_merge` then finds too."""
        change = self._state.changes.get(candidate.change or 0)
        with (
            contextlib.suppress(Unavailable),
            self._engine.faults.contained(None),
            contextlib.suppress(OnlyPlanned),
        ):
            if change and not candidate.broken and self._merger.has(change.commit):
                history, shared, objection = await self._examine(onto, candidate, change)
                if not objection:
                    return await self._merger.plan(onto, change.commit, history, shared=shared)
        return None

    async def _merge(self, onto: Merged, candidate: Candidate) -> Merged | None:
        """One step of any kind, by itself."""
        change = self._state.changes.get(candidate.change or 0)
        # The host is asked again about a tree that it has refused.
        if (candidate.broken and candidate.broken != "refused") or change is None:
            return None
        if not self._merger.has(change.commit) and await self._kept.gone([change]):
            self._engine.submit(Gate.conflicted, candidate.id, (), (), GONE_COMMIT)
            return None
        history, shared, objection = await self._examine(onto, candidate, change)
        if objection:
            self._engine.submit(Gate.conflicted, candidate.id, (), (), objection)
            return None
        result = await self._merger.merge(onto, change.commit, history, shared=shared)
        if isinstance(result, Merged):
            self._note(candidate, result, self.jobs_files.in_tree(result.tree), is_saved=True)
            return result
        rivals = await self._rivals.of(onto, candidate, change, result)
        self._engine.submit(Gate.conflicted, candidate.id, result.paths, rivals)
        return None

    async def _examine(
        self, onto: Merged, candidate: Candidate, change: Change
    ) -> tuple[str | None, set[str] | None, str | None]:
        """The merger's `main` and `shared`, and why the change must not be merged."""
        await self._merger.require(change.commit)
        main = self.require_main()
        if candidate.void:
            # It may lack what has landed since, so main is no ancestor of it.
            return None, None, None
        shared = self._shared(candidate, change)
        return main.history, shared, await self.coverage.objection(change, onto, main, shared)

    def _note(self, candidate: Candidate, merged: Merged, jobs: Found | None, *, is_saved: bool) -> None:
        self.merges += 1
        if is_saved:
            self._merged.setdefault(candidate.id, merged)
        self._engine.submit(Gate.assembled, candidate.id, merged.tree, jobs)

    def _shared(self, candidate: Candidate, change: Change) -> set[str]:
        """The change's commits that the changes ahead of it in this candidate have brought already."""
        changes, parents_of = self._state.changes, self._mirror.objects.parents_of
        # Those that it forked from may have been forced off main since, and brought back by another change.
        commits = set(change.covers).union(*map(parents_of, (change.commit, *change.covers)))
        holders = set[int]().union(*(self._state.holders.get(commit, ()) for commit in commits))
        earlier = {id for id in holders if changes[id].place < change.place}
        return set[str]().union(*(changes[id].covers for id in added_by(self._state, candidate, earlier)))

    async def keep_merging(self) -> None:
        await self.main_known.wait()
        await race(
            self._chain_lane.run(),
            self._scout_lane.run(),
            self.probes.keep_listing(),
            self._rivals.keep_explaining(),
            self.front_trouble.keep_reporting(),
        )

    async def _serve_urgently(self, candidate_id: int) -> None:
        with urgently():
            await self._serve(candidate_id)

    async def _serve(self, candidate_id: int, *, in_background: bool = False) -> None:
        # A cut abandons thousands in a row, and none of those waits for anything.
        await self._turns.take(in_background=in_background)
        lanes = self._scout_lane if in_background else self._chain_lane
        try:
            with self._engine.faults.contained("the making of a tree"):
                if not (await self.tree_of(candidate_id, lanes) or self.give_up(candidate_id)):
                    self._assemble_later(candidate_id)
                    return
            for call in self._afterwards.pop(candidate_id, ()):
                call()
            self.trouble = None
        except Fault:
            self._assemble_later(candidate_id)
        except Unavailable as error:
            await self.back_off(error)
            self.assemble(candidate_id)

    def _assemble_later(self, candidate_id: int) -> None:
        asyncio.get_running_loop().call_later(RETRY_SECONDS, self.assemble, candidate_id)

    def _abandoned(self, candidate: Candidate) -> bool:
        """A cut also cancels builds whose candidates are not void. A new build asks for its merge anew."""
        builds = list(self._state.builds_of(candidate))
        cancelled = bool(builds) and not candidate.tree
        return bool(candidate.void or cancelled) and not any(build.live for build in builds)

    async def diff_of(self, build: Build, tree: str) -> Diff:
        with self.front_trouble.trying_to("make its base", [build.candidate]):
            return await self._bases.diff_of(build, tree)

    def steps_to(self, trees: Mapping[int, str], is_sent: Callable[[str], bool]) -> list[tuple[str, str]]:
        """Pairs of an earlier tree and a tree, in order, from those that are sent to these candidates'."""
        candidates, seen = self._state.candidates, set(trees)
        ways = (self._way_to(candidates[id], tree, is_sent, seen) for id, tree in trees.items())
        return [step[1:] for step in sorted(step for way in ways for step in way)]

    def _way_to(
        self, candidate: Candidate, tree: str, is_sent: Callable[[str], bool], seen: set[int]
    ) -> Iterator[tuple[int, str, str]]:
        """Its steps, each with its depth. They stop so often that any later build has a sent tree near it."""
        depth = candidate.depth
        while parent := self._state.candidates.get(candidate.parent or 0):
            if merged := self._merged.get(parent.id):
                is_end = parent.id in seen or parent.landed or not parent.parent or is_sent(merged.tree)
                if is_end or _is_landmark(parent):
                    yield depth, merged.tree, tree
                    if is_end:
                        return
                    seen.add(parent.id)
                    depth, tree = parent.depth, merged.tree
            candidate = parent
        yield depth, tree, tree

    def give_up(self, candidate_id: int) -> bool:
        """Ends the builds that wait for a tree which was not made. False if it may yet land: try again."""
        if (candidate := self._state.candidates.get(candidate_id)) and self._is_awaited(candidate):
            if not candidate.void:
                log.warning("can't make a tree yet", candidate=candidate_id, change=candidate.change)
                return False
            self._engine.submit(Gate.not_assembled, candidate_id)
        return True

    async def back_off(self, error: Unavailable) -> None:
        self.trouble = f"can't prepare builds: {error}"
        log.warning("can't prepare builds", error=str(error))
        if isinstance(error, GitFailed):
            # If an object has gone missing, merging again writes it again.
            self._merged = {id: each for id, each in self._merged.items() if id == self._state.root_id}
            self._merger.forget()
            self._bases.forget()
        await asyncio.sleep(RETRY_SECONDS)


def _is_landmark(candidate: Candidate) -> bool:
    return candidate.depth % SAVED_EVERY == 0 or candidate.branches > 1


def _work_of(candidate: Candidate) -> str:
    return f"the merge of change {candidate.change}"
