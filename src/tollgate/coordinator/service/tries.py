"""The requests about tries. One needs no pin, since nothing is promised of its commit."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import chain

from msgspec.structs import replace

from tollgate.api.tries import TryPage, TryRequest, TryView
from tollgate.base.config import Config
from tollgate.base.errors import Conflict, NotFound, TooMany
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.status.sides import try_view
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.side_builds.model import KEPT_SIDES, SideBuild, SideRequest
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.pool.executor import Executor
from tollgate.runtime.tokens import Caller, Forbidden

# All people together may have so many tries under way.
MOST_LIVE = 500
LONGEST_TITLE = 200


@dataclass
class Tries:
    _config: Config
    _engine: Engine
    _guard: AnswerGuard
    _mirror: Mirror
    _pool: Executor
    _main: Callable[[], Main]

    async def ask(self, request: TryRequest, by: str, pull: int | None = None) -> tuple[TryView, bool]:
        """The second says whether it is new."""
        async with self._guard.changing():
            if side := self._repeated(request, by, pull):
                return self._view(side), False
            title = await self._inspect(request.commit)
            # Another request may have come meanwhile.
            if side := self._repeated(request, by, pull):
                return self._view(side), False
            wanted = SideRequest(
                purpose="try", commit=request.commit, key=request.key, by=by, title=title, pull=pull
            )
            return self._view(self._engine.submit(lambda gate, now: gate.side_builds.ask(now, wanted))), True

    def _repeated(self, request: TryRequest, by: str, pull: int | None) -> SideBuild | None:
        """If it is no repeat, this raises unless there is room for it."""
        tries = self._engine.state.side_builds.having("try")
        # A caller's key can't take the place of a command's on the forge.
        for side in (each for each in tries if (each.key, each.pull) == (request.key, pull)):
            if side.commit != request.commit:
                raise Conflict(f"that key belongs to try {side.id}, of another commit: use a new key")
            return side
        if why := self._config.why_no_tries or self._pool.why_no_tries:
            raise Conflict(why)
        live, most = [each for each in tries if each.live], self._config.tries.per_person
        if len(own := sorted(each.id for each in live if each.by == by)) >= most:
            raise TooMany(
                f"{by} already has the most tries that one person may have under way"
                f" ({', '.join(map(str, own))}): wait for one to end, or cancel one",
                len(own),
            )
        if len(live) >= MOST_LIVE:
            raise TooMany(f"{MOST_LIVE} tries are under way, which is the most: ask again later", len(live))
        return None

    async def _inspect(self, commit: str) -> str:
        """It gets the checks of an approval's commit. Returns its subject."""
        found = await self._mirror.require_approvable(commit, self._main())
        return found.survey.title[:LONGEST_TITLE]

    async def one(self, id: int) -> TryView:
        async with self._guard.confirmed():
            return self._view(self._find(id))

    def has_tries(self, pull: int) -> bool:
        table = self._engine.state.side_builds
        sides = chain(table.live.values(), table.ended.values())
        return any(each.pull == pull and each.purpose == "try" for each in sides)

    def ended_on_pulls(self, since: float) -> dict[int, int]:
        ended = (each for each in self._engine.state.side_builds.ended.values() if each.purpose == "try")
        return {each.id: each.pull for each in ended if each.pull and (each.ended_at or 0) > since}

    async def of_pull(self, pull: int) -> dict[str, TryView]:
        """Returns each of its tries under that try's key."""
        tries = [each for each in self._engine.state.side_builds.having("try") if each.pull == pull]
        views = {each.key: self._view(each) for each in tries}
        if views:
            await self._guard.confirm()
        return views

    async def page(self, limit: int) -> TryPage:
        async with self._guard.confirmed():
            tries = self._engine.state.side_builds.having("try")
            views = [replace(self._view(each), build=None) for each in tries[:limit]]
            return TryPage(tries=views, total=len(tries), off=self._config.why_no_tries)

    async def cancel(self, id: int, by: Caller) -> TryView:
        async with self._guard.changing():
            side = self._find(id)
            if by.right != "admin" and by.name != side.by:
                raise Forbidden(f"try {id} was asked for by {side.by}: ask them, or an admin")
            if not side.live and side.state != "cancelled":
                raise Conflict(f"try {id} has already ended: it is {side.state}")
            self._engine.submit(
                lambda gate, now: gate.side_builds.cancel(now, id, f"{by.name} asked for that")
            )
            return self._view(side)

    async def call_off(self, id: int, why: str) -> TryView:
        """It does nothing to one that has ended."""
        async with self._guard.changing():
            side = self._find(id)
            self._engine.submit(lambda gate, now: gate.side_builds.cancel(now, id, why))
            return self._view(side)

    def _find(self, id: int) -> SideBuild:
        if (side := self._engine.state.side_builds.get(id)) and side.purpose == "try":
            return side
        raise NotFound(
            f"there is no try {id}. The gate keeps only the last {KEPT_SIDES}, and a restore loses those that"
            " came after its backup"
        )

    def _workers_for(self, side: SideBuild) -> str:
        if self._config.ci:
            return "room on the CI"
        if side.state != "waiting" or not side.shard_jobs:
            return "spare workers"
        jobs = (job for job in self._engine.view.job_sets.main.jobs if job.name in side.shard_jobs)
        labels = sorted({label for job in jobs for label in job.labels})
        needs = f", and its jobs ask for the label(s) {', '.join(labels)}" if labels else ""
        return f"{len(side.shard_jobs)} spare worker(s) that can seal it{needs}"

    def _view(self, side: SideBuild) -> TryView:
        gate, waiting_for = self._engine.view, self._workers_for(side)
        if side.state == "waiting" and not gate.pauses.may_build:
            waiting_for = f"builds to go on ({gate.pauses.reason})"
        elif side.state == "waiting" and (why := self._pool.why_no_tries):
            waiting_for = f"workers ({why})"
        return try_view(self._config, side, waiting_for, is_main_red=gate.state.health == "red")
