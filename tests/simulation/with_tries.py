"""The same storm and calm amid tries, most of them of queued commits, whose jobs give any result at all."""

from tests.simulation.large_pool import LargePool
from tollgate.core.side_builds.model import GAVE_WAY, SideRequest
from tollgate.lab.sim.workers import Run
from tollgate.protocol.messages import StartTry


class WithTries(LargePool):
    POOLS = (3, 3, 6, 6, 12, 30, *LargePool.POOLS[:1])

    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self._runs: set[int] = set()
        self._workers.on_job = lambda job: self._require_confined(job.order)

    def _require_confined(self, order: object) -> None:
        if (order.held.build in self._runs) != isinstance(order, StartTry):
            raise AssertionError(f"build {order.held.build} was ordered as what it is not")

    def _note(self, record) -> None:
        super()._note(record)
        seen, kind = self.world.referee.seen, type(record).__name__
        if kind == "SidePlanned":
            self._runs.add(record.run)
        elif kind == "SideEnded":
            seen[f"try {record.state}"] += 1
        elif kind == "SideInterrupted":
            seen["try gave way"] += record.note == GAVE_WAY

    def _approve(self) -> None:
        chance, world = self._chance, self.world
        if self._keys and chance.random() < 0.7:
            commit = chance.choice(self._keys[-3:])[0] if chance.random() < 0.8 else self._write_patch().name
            world.gate.side_builds.ask(world.now, SideRequest(purpose="try", commit=commit))
        if world.state.side_builds.live and chance.random() < 0.1:
            world.gate.side_builds.cancel(
                world.now, chance.choice([*world.state.side_builds.live]), "not wanted"
            )
        super()._approve()

    def _merge(self) -> None:
        super()._merge()
        due = self.world.leader.side_builds
        while due and (self._calm or self._chance.random() < 0.8):
            self.world.merge_side_build(due.pop(self._chance.randrange(len(due))))

    def _fate(self, run: Run, shard: int) -> tuple[str, str | None]:
        if run.build not in self._runs:
            return super()._fate(run, shard)
        return self._chance.choice([*["passed"] * 8, "failed", "failed", "aborts", "kills"]), "flaky"

    def _any_run(self) -> Run | None:
        """A stale report of a try's is as any other report of one."""
        run = super()._any_run()
        return None if run and run.build in self._runs else run

    def _drain(self) -> None:
        super()._drain()
        for _ in range(100):
            if not self.world.referee.sides.open:
                return super()._drain()
            super()._drain()
            self.world.time += 10
        raise AssertionError(f"the tries {[*self.world.referee.sides.open]} never end")
