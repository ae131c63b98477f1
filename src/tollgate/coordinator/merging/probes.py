"""The git side of the search for a partner: what has landed since a change forked, and each probe's tree."""

import asyncio
from collections.abc import Callable

import structlog

from tollgate.base.errors import Unavailable
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.gate import Gate
from tollgate.core.model import Build, Change, LandedWork, Probe
from tollgate.git.commits import parse_landed
from tollgate.git.merge.conflicts import OnRecord, first_parent_steps
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror

log = structlog.get_logger()

COMMITS_PER_TURN = 200


class Probes:
    """A failed change has no pin, so its commit may be gone. That ends its search, and holds up nothing."""

    def __init__(
        self,
        engine: Engine,
        mirror: Mirror,
        merger: Merger,
        on_record: OnRecord,
        main: Callable[[], Main],
    ) -> None:
        self._on_record, self._main = on_record, main
        self._engine, self._state = engine, engine.state
        self._mirror, self._merger = mirror, merger
        self._to_list: asyncio.Queue[Change] = asyncio.Queue()
        # Of the live probes, by build.
        self._made: dict[int, Merged] = {}

    def list_landed(self, change: int) -> None:
        if change in self._state.changes:
            self._to_list.put_nowait(self._state.changes[change])

    async def keep_listing(self) -> None:
        while True:
            change, landed = await self._to_list.get(), list[LandedWork]()
            try:
                with self._engine.faults.contained(f"the search for the partner of change {change.id}"):
                    landed = await self._landed_since_fork(change)
            except Unavailable as error:
                log.warning("can't look for a partner", change=change.id, error=str(error))
            self._engine.submit(Gate.landed_listed, change.id, landed)

    async def _landed_since_fork(self, change: Change) -> list[LandedWork]:
        await self._mirror.require([change.commit])
        steps, found = (
            await first_parent_steps(self._mirror, change.failed_on, change.commit),
            list[LandedWork](),
        )
        for count, (after, before) in enumerate(reversed(steps), start=1):
            landing = parse_landed(after, "", self._mirror.objects.message_of(after))
            if landing and len(await self._on_record(landing.changes)) == len(landing.changes):
                found += (LandedWork(each.id, each.commit, before, after) for each in landing.changes)
            else:
                found.append(LandedWork(None, after, before, after))
            if count % COMMITS_PER_TURN == 0:
                await asyncio.sleep(0)
        return found

    async def tree_of(self, build: Build, probe: Probe) -> str | None:
        """None if it can't be made."""
        self._made = {id: made for id, made in self._made.items() if id in self._state.live_builds}
        made = self._made.get(build.id)
        if build.live and not (made and made.generation == self._mirror.generation):
            try:
                with self._engine.faults.contained(f"the search for the partner of change {build.change}"):
                    made = await self._make(build, probe)
            except Unavailable as error:
                log.warning("can't make a probe", build=build.id, error=str(error))
                return None
        return made.tree if made else None

    async def _make(self, build: Build, probe: Probe) -> Merged | None:
        mirror, merger = self._mirror, self._merger
        commits = () if probe.is_bare else (*probe.carried, self._state.changes[build.change or 0].commit)
        await mirror.require([probe.onto, *commits, *filter(None, [probe.also_selects])])
        if build.is_of_appeal and not await mirror.ancestry.holds(self._main().commit, probe.onto):
            # What was forced off main may be a secret, which must reach no worker or branch again.
            self._engine.submit(Gate.prefix_forced_off, build.change or 0)
            return None
        history = await mirror.squashes.history_of(probe.onto, self._main().history)
        merged = merger.start_from(history)
        for commit in commits:
            if isinstance(result := await merger.merge(merged, commit), Conflicted):
                self._engine.submit(Gate.conflicted, build.candidate, result.paths)
                return None
            merged = result
        self._made[build.id] = merged
        self._engine.submit(Gate.assembled, build.candidate, merged.tree)
        return merged
