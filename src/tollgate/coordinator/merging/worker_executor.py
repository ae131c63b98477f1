"""Runs builds on the gate's own workers: packs their trees, and gives the pool a ticket for each."""

from collections.abc import Callable, Sequence

import aiohttp
from msgspec.structs import replace

from tollgate.base.config import Config
from tollgate.git.mirror.mirror import Main
from tollgate.packs.publish.publisher import Publisher
from tollgate.pool.executor import ReadyBuild
from tollgate.pool.interface import PoolListener
from tollgate.pool.pool import Pool
from tollgate.runtime.tokens import Tokens
from tollgate.store.interface import Term


class WorkerExecutor(Pool):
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
                self.dispatch(dispatch, replace(ticket, kind=build.job_kind, every_file=every_file))
