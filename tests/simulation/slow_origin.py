"""The same storm with few turns to push, so that each push holds many landings and failures."""

from collections import Counter
from contextlib import suppress

from tests.simulation.large_pool import LargePool
from tests.simulation.origin import Patch
from tests.simulation.shared_pushes import check_foreseen, check_one_by_one
from tollgate.core.landing.endings import foreseen_endings
from tollgate.core.records import LandingIntended, Record
from tollgate.core.rules import RuleViolation


class SlowOrigin(LargePool):
    POOLS = (30, 60, *LargePool.POOLS[-1:])

    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self._turn_rate = self._chance.choice((0.05, 0.15))

    def run(self) -> Counter[str]:
        # The queue is to be long from the start.
        self.world.read_main()
        self.world.step()
        for _ in range(self._chance.randint(5, 15)):
            self._approve()
        return super().run()

    def _write_patch(self) -> Patch:
        if not self._origin.patches or self._chance.random() < 0.8:
            return super()._write_patch()
        rival = self._chance.choice(list(self._origin.patches)[-4:])
        self._origin.add(patch := Patch(f"p{len(self._origin.patches)}", conflicts_with=rival))
        return patch

    def _serve_origin(self) -> None:
        world, leader, chance = self.world, self.world.leader, self._chance
        if leader.push and chance.random() > max(self._turn_rate, 0.4 * self._calm):
            return
        if leader.push and not self._origin.down:
            self._renew()
        landing, fence = world.state.landing, self._origin.fence
        has_happened = landing and landing.sequels and fence.landing == landing.id
        endings = foreseen_endings(world.state, landing, fence.commits, world.now) if has_happened else ()
        foreseen = [change for change, _ in endings]
        super()._serve_origin()
        if has_happened and not world.state.landing:
            check_foreseen(world.state, foreseen)
            # Under a hostile policy, nearly all such pushes come after the storm.
            while chance.random() < (0.3 if self._calm else 0.6):
                self._crash()
                if self._calm:
                    world.hear_workers()
                    world.report_pool()
                when = "after" if self._calm else "in"
                is_amid = bool(world.recover().confirmed_push)
                world.referee.seen[f"died among a push's records {when} the storm"] += is_amid

    def _note(self, record: Record) -> None:
        super()._note(record)
        if isinstance(record, LandingIntended) and record.landing.sequels:
            state = self.world.recover()
            state.landing = None
            check_one_by_one(state, record, self.world.gate)

    def _renew(self) -> None:
        """As the lander does when its turn comes."""
        world = self.world
        world.gate.not_landed(world.now, "it is renewed for its turn")
        world.leader.push = None
        if not self._calm and self._chance.random() < 0.5:
            self._propose_anything()
        world.step()

    def _propose_anything(self) -> None:
        """An ended build of most of the first changes, on whatever prefix."""
        chance, state = self._chance, self.world.state
        for _ in range(10):
            front = (state.changes[id] for id in state.queue[: chance.randint(2, 6)] if chance.random() < 0.9)
            ended = ([b for b in state.builds_of(each) if b.state in ("passed", "failed")] for each in front)
            with suppress(RuleViolation):
                self.world.gate.planner.land([chance.choice(builds) for builds in ended if builds])
