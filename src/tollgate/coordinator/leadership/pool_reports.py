"""Passes an executor's news to the core, and answers its questions from the core's view."""

from collections.abc import Callable, Mapping, Sequence

from tollgate.base.config import Job
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.ci_runs import CI_MACHINE, Check, CiRun
from tollgate.core.gate import Gate
from tollgate.core.health.hangs import HangLimit
from tollgate.core.model import LabelLimit, Seat, ShardResult, Symptom
from tollgate.core.outcomes import ShardOutcome
from tollgate.core.records import Paused
from tollgate.core.requests import Requests

# They must leave room for an admin's.
MOST_CI_PAUSES = 10


class PoolReports:
    def __init__(self, engine: Engine, call_off_landing: Callable[[str], object]) -> None:
        self._engine, self._call_off_landing = engine, call_off_landing

    def now(self) -> float:
        return self._engine.now()

    def pool_changed(self, live_workers: int, machines: int, limit: LabelLimit | None = None) -> None:
        self._engine.submit(lambda gate, _: gate.pool_changed(live_workers, machines, limit))

    def pool_lacks(self, shortages: Mapping[int, str]) -> None:
        self._engine.submit(lambda gate, _: gate.pool_lacks(shortages))

    def build_started(self, build: int, seats: Sequence[Seat]) -> bool:
        return self._engine.submit(Gate.build_started, build, seats)

    def sent_to_ci(self, build: int, run: CiRun) -> bool:
        return self._engine.submit(Gate.sent_to_ci, build, run)

    def check_reported(self, build: int, check: Check) -> None:
        self._engine.submit(Gate.check_reported, build, check)

    def pass_contradicted(self, build: int, late: Check) -> None:
        self._call_off_landing(f"the CI has contradicted the pass of build {build}")
        self._engine.submit(Gate.pass_contradicted, build, late)

    def pause(self, reason: str) -> None:
        """One for each reason, so that none is ended unread. Past a few, the last stands for the rest."""
        own = [each for each in self._engine.state.pauses if each.by == CI_MACHINE]
        if any(each.detail.startswith(reason) for each in own):
            return
        if replaced := own[MOST_CI_PAUSES - 1 :]:
            reason += ". The `paused` events tell of more such builds"
        record = Paused(self.now(), reason, by=CI_MACHINE, replaces=False)
        self._engine.submit(lambda gate, _: gate.write(record))
        for each in replaced:
            self._engine.request(Requests.resume, CI_MACHINE, each.id)

    def shard_prepares(self, build: int, shard: int, preparing: bool) -> None:
        self._engine.submit(Gate.shard_prepares, build, shard, preparing)

    def symptom_seen(self, build: int, symptom: Symptom) -> None:
        self._engine.submit(Gate.symptom_seen, build, symptom)

    def shard_reported(
        self, build: int, shard: int, seat: Seat, outcome: ShardOutcome, greeted_by: int
    ) -> None:
        self._engine.submit(Gate.shard_reported, build, shard, seat, outcome, greeted_by)

    def shard_ended(self, build: int, result: ShardResult) -> None:
        self._engine.submit(Gate.shard_ended, build, result)

    def move_shard(self, build: int, shard: int, seat: Seat, why: str, died: bool) -> bool:
        return self._engine.submit(Gate.move_shard, build, shard, seat, why, died)

    def build_lost(self, build: int, why: str, machine: str | None) -> None:
        self._engine.submit(Gate.build_lost, build, why, machine)

    def build_aborted(self, build: int, why: str, machine: str) -> None:
        self._engine.submit(Gate.build_aborted, build, why, machine)

    def give_way(self, workers: int, among: set[int] | None = None) -> None:
        self._engine.submit(Gate.give_way, workers, among)

    def hang_limit(self, job: Job) -> HangLimit:
        return self._engine.view.hang_limit(job)

    def changes_in(self, build: int) -> set[int] | None:
        return self._engine.view.changes_in(build)

    async def stored(self) -> None:
        await self._engine.stored()
