"""Tells the gate which jobs a build's diff calls for. `core.scopes` has the rule."""

import asyncio
from itertools import islice, pairwise

from tollgate.base.errors import Unavailable
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.merging.assembler import RETRY_SECONDS, Assembler
from tollgate.coordinator.merging.lanes import Lanes
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.effects import Scope
from tollgate.core.gate import Gate
from tollgate.core.model import Build
from tollgate.core.selection.scopes import Called
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.touched import Touched
from tollgate.runtime.turns import Turns, urgently


class JobChoice:
    def __init__(self, engine: Engine, mirror: Mirror, assembler: Assembler) -> None:
        self._engine, self._state, self._mirror, self._assembler = engine, engine.state, mirror, assembler
        self._due: dict[int, Scope] = {}
        self._lanes, self._turns = Lanes(1, self._serve), Turns()
        # For the job definitions that were last asked about, by their digest.
        self._touched: dict[str, Touched] = {}

    def ask(self, scope: Scope) -> None:
        self._due[scope.build] = scope
        self._lanes.add(scope.priority, scope.build)

    async def run(self) -> None:
        await self._assembler.main_known.wait()
        await self._lanes.run()

    async def _serve(self, id: int) -> None:
        if not (scope := self._due.pop(id, None)) or id not in self._state.live_builds:
            return
        build, called = self._state.builds[id], None
        try:
            with self._engine.faults.contained("the choice of jobs by their paths"), urgently():
                await self._turns.take()
                with self._assembler.front_trouble.trying_to("choose its jobs", [build.candidate]):
                    called = await self._called_for(scope, build)
        except Fault:
            pass
        except Unavailable as error:
            asyncio.get_running_loop().call_later(RETRY_SECONDS, self.ask, scope)
            await self._assembler.back_off(error)
            return
        self._engine.submit(Gate.scoped, id, called)

    async def _called_for(self, scope: Scope, build: Build) -> Called | None:
        """None if a tree is gone or does not merge."""
        state, objects, trees = self._state, self._mirror.objects, list[str]()
        if not (candidate := state.candidates.get(scope.candidate)) or objects.kind(build.base) != "commit":
            return None
        steps = [*islice(state.lineage(candidate, state.root.depth), scope.steps)]
        for id in [*(each.parent or 0 for each in reversed(steps)), candidate.id]:
            if not (tree := await self._assembler.tree_of(id)):
                return None
            trees.append(tree)
        if not (touched := self._touched.get(build.job)):
            touched = Touched(scope.jobs, scope.jobs_file, objects.read_tree)
            self._touched = {build.job: touched}
        pairs = [(objects.tree_of(build.base), trees[-1]), *pairwise(trees)]
        return Called(await touched.jobs(*pairs), await touched.jobs(pairs[-1]) if steps else None)
