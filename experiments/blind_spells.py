"""How many people the gate asks again after an outage, on a busy day.

The gate's own readers and rules run against the forge in memory, in simulated time. The habits are guesses.
"""

import argparse
import heapq
import itertools
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from tests.forge.stack_world import World

PULLS_AN_HOUR, SYNC_SECONDS = 350, 5
# Means: from a commit to its push, between two acts on a pull request, and from its approval to its landing.
UNPUSHED_SECONDS, ACT_SECONDS, QUEUED_SECONDS = 1800, 1200, 3600
# Of pull requests: those that are opened with several commits, and get a comment after their approval.
SEVERAL_COMMITS, LATE_COMMENT = 0.5, 0.5
# Before the approval.
ACTS, SHARE_OF_PUSHES, SHARE_OF_FORCED = 6, 1 / 3, 0.3
WARM_UP_SECONDS = 4 * 3600


class Day:
    def __init__(self, seed: int, hidden_share: float) -> None:
        self.world: Any = World()
        self.world.tick = lambda: None
        self.random, self.hidden_share = random.Random(seed), hidden_share
        self.asked = Counter[str]()
        self._agenda = list[tuple[float, int, Iterator[float]]]()
        self._order = itertools.count()

    def play(self, seconds: float, *actors: Iterator[float]) -> None:
        """Each actor yields how long it waits."""
        end = self.world.now + seconds
        for actor in actors:
            self._plan(0, actor)
        while self._agenda[0][0] < end:
            self.world.now, _, actor = heapq.heappop(self._agenda)
            if (wait := next(actor, None)) is not None:
                self._plan(wait, actor)

    def _plan(self, wait: float, actor: Iterator[float]) -> None:
        heapq.heappush(self._agenda, (self.world.now + wait, next(self._order), actor))

    def _wait(self, mean: float) -> int:
        return round(self.random.expovariate(1 / mean))

    def every(self, seconds: Callable[[], float], act: Callable[[], object]) -> Iterator[float]:
        while True:
            yield seconds()
            act()

    def arrivals(self) -> Iterator[float]:
        return self.every(lambda: self._wait(3600 / PULLS_AN_HOUR), lambda: self._plan(0, self._pull()))

    def syncs(self) -> Iterator[float]:
        world = self.world
        return self.every(lambda: SYNC_SECONDS, lambda: world.is_up and world.run(world.ownership.catch_up()))

    def outages(self, count: int, seconds: int, apart: int) -> Iterator[float]:
        yield WARM_UP_SECONDS
        for _ in range(count):
            yield self.random.randrange(SYNC_SECONDS)
            with self.world.down():
                yield seconds
            self.world.run(self.world.ownership.catch_up())
            yield apart

    def _until_up(self) -> Iterator[float]:
        while not self.world.is_up:
            yield 1

    def _pull(self) -> Iterator[float]:
        world, chance = self.world, self.random.random
        beneath = [world.commit()] * (chance() < SEVERAL_COMMITS)
        yield self._wait(UNPUSHED_SECONDS)
        pull = world.open(*beneath, is_hidden=chance() < self.hidden_share)
        for _ in range(ACTS):
            yield self._wait(ACT_SECONDS)
            if chance() >= SHARE_OF_PUSHES:
                pull.say("Why?")
            else:
                pull.amend(*world.parents[pull.head]) if chance() < SHARE_OF_FORCED else pull.push()
        yield self._wait(ACT_SECONDS)
        pull.approve()
        asked_at = world.now
        yield from self._until_up()
        self.asked["about a commit"] += bool(world.admit(pull, asked_at))
        world.queue.clear()
        yield (before := self.random.randrange(QUEUED_SECONDS))
        if chance() < LATE_COMMENT:
            pull.say("Thanks!")
            if world.is_up:
                world.run(world.ownership.note_webhook(pull.number))
        yield QUEUED_SECONDS - before
        yield from self._until_up()
        self.asked["while queued"] += world.run(world.outages.changed_at([pull.number])) > asked_at
        self.asked["landed"] += 1
        del world.proposals[pull.number]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=5, help="how long each outage lasts")
    parser.add_argument("--outages", type=int, default=40, help="an hour apart")
    parser.add_argument("--hidden", type=float, default=0, help="share whose log of pushes is hidden")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    day = Day(options.seed, options.hidden)
    with mock.patch.object(time, "time", lambda: day.world.now), day.world.runner:
        day.world.start()
        seconds = 2 * WARM_UP_SECONDS + options.outages * (options.seconds + 3600)
        day.play(seconds, day.arrivals(), day.syncs(), day.outages(options.outages, options.seconds, 3600))
    print(f"{day.asked.pop('landed')} landed. Asked again, for each outage:")
    for kind, count in day.asked.items():
        print(f"  {kind}: {count / options.outages:.2f}")


if __name__ == "__main__":
    main()
