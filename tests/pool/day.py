"""The real scheduler with a clock: a build starts each minute and takes half an hour."""

import random
from collections import Counter

from msgspec.structs import replace

from tests.pool.world import ENDS, PLAIN, World
from tollgate.core.effects import Dispatch

RUN = 30


class Day:
    """Each build holds the five latest changes, and every other one is a hint. Times are minutes."""

    def __init__(self, seed=0, failing=0.3, each=24):
        self.world, self.chance, self.failing = World(machines=6, each=each), random.Random(seed), failing
        self.minute = self.builds = 0
        self.ends, self.broken, self.slow = {}, set(), set()
        self.placed, self.accused = Counter(), set()

    def start(self, changes=None, fate=None, avoid=()):
        world = self.world
        build = self.builds = self.builds + 1
        world.heard.changes[build] = changes or set(range(self.minute // 5 * 5 - 5, self.minute // 5 * 5))
        world.scheduler.dispatch(
            Dispatch(build, f"tree {build}", 2, 1, 0, avoid, is_hint=build % 2 == 0), PLAIN
        )
        world.settle()
        (machine,) = world.heard.machines(build)
        self.placed[machine] += 1
        if machine in self.broken:
            fate = (2, "failed", None)
        elif not fate and self.chance.random() < self.failing:
            fate = (self.chance.randint(1, RUN), "failed", "a test")
        minutes, *ending = fate or (RUN, "passed", None)
        self.ends[build] = (self.minute + minutes * (3 if machine in self.slow else 1), *ending)

    def play(self, minutes):
        world = self.world
        for _ in range(minutes):
            self.minute += 1
            world.wait(60)
            for build, (at, outcome, test) in list(self.ends.items()):
                if at == self.minute:
                    for seat in world.heard.started[build]:
                        held = world.reports[seat.worker].held
                        ending = ENDS[outcome](tree=held.tree, seconds=1, **{"test": test} if test else {})
                        world.report(seat.worker, held=replace(held, outcome=ending))
                    world.release(build)
                    del self.ends[build]
            self.accused |= world.out_of_service | world.avoided
            self.start()
        return self
