"""A seeded day of random preemptions. `python -m tests.simulation.spot SEEDS` plays many."""

import itertools
import random
import sys
from collections import Counter
from typing import NamedTuple

from structlog.testing import capture_logs

from tests.stories.story import Story
from tollgate.core import records as r
from tollgate.lab.sim.workers import Job, Node

RUN_SECONDS, STEP_SECONDS, NOTICE_SECONDS, AWAY_SECONDS = 2100, 60, 120, 180
CHANGES, MOST_STEPS = 12, 40_000


class Pool(NamedTuple):
    workers: int
    machines: int
    shards: int
    # "worker" or "machine", and the share of them that is preempted an hour.
    unit: str
    share: float
    gives_notice: bool


POOLS = [
    Pool(*size, unit, 0.2, gives_notice)
    for size in [(4, 4, 4), (8, 8, 4), (24, 6, 4), (16, 16, 8)]
    for unit in ("worker", "machine")
    for gives_notice in (False, True)
    if unit == "worker" or size[0] > size[1]
]


class SpotDay:
    """With `culprit`, one change has that effect, at a random point of its run."""

    def __init__(self, seed: int, policy: str, pool: Pool, culprit: str | None = None) -> None:
        self._chance, self._pool = random.Random(seed), pool
        self.gate = gate = Story(policy, workers=pool.workers, machines=pool.machines, shards=pool.shards)
        self._strikes_after = self._chance.uniform(0, RUN_SECONDS - STEP_SECONDS)
        self._units: dict[str, list[Node]] = {}
        for node in gate.workers.nodes.values():
            self._units.setdefault(getattr(node.seat, pool.unit), []).append(node)
        self._leaves_at: dict[Node, float] = {}
        self._back_at: dict[Node, float] = {}
        self.effects = {chr(65 + number): "none" for number in range(CHANGES)}
        broken, other = self._chance.sample(sorted(self.effects), 2)
        self.effects |= {broken: "breaks", other: culprit or "none"}
        self.machines_killed = 0

    def play(self) -> None:
        """Until the queue is empty, or a pause waits for an admin."""
        gate, state = self.gate, self.gate.world.state
        with capture_logs():
            for name, effect in self.effects.items():
                gate.approve(name, effect=effect)
            for _ in range(MOST_STEPS):
                if state.pauses or not state.queue:
                    return
                gate.wait(STEP_SECONDS)
                self._preempt()
                for job in gate.workers.jobs:
                    if job.running:
                        self._advance(job)
                gate.settle()

    def _preempt(self) -> None:
        now, workers, pool = self.gate.world.time, self.gate.workers, self._pool
        for nodes in self._units.values():
            if self._chance.random() < pool.share * STEP_SECONDS / 3600:
                for node in (node for node in nodes if node.attached):
                    self._leaves_at.setdefault(node, now + NOTICE_SECONDS * pool.gives_notice)
                    if pool.gives_notice:
                        workers.give_notice(node)
        for node in [node for node, at in self._leaves_at.items() if at <= now]:
            self._take_away(node)
        for node in [node for node, at in self._back_at.items() if at <= now]:
            del self._back_at[node]
            workers.attach(node)

    def _take_away(self, node: Node) -> None:
        self._leaves_at.pop(node, None)
        self._back_at[node] = self.gate.world.time + AWAY_SECONDS
        self.gate.workers.restart(node)
        self.gate.workers.detach(node)

    def _advance(self, job: Job) -> None:
        world = self.gate.world
        age, culprit = world.time - job.began_at, world.culprit(job.run)
        deadly = any(self.effects[name] == "kills" for name in world.origin.trees[job.run.tree])
        if job.shard == 0 and deadly and age >= self._strikes_after:
            self.machines_killed += 1
            for node in world.workers.nodes.values():
                if node.seat.machine == job.node.seat.machine:
                    self._take_away(node)
        elif job.shard == 0 and culprit and culprit.effect == "aborts":
            world.workers.err(job, "File name too long", aborted=True)
        elif age >= RUN_SECONDS:
            fails = job.shard == 0 and culprit
            world.end(job, "failed" if fails else "passed", culprit.name if fails and culprit else None)

    @property
    def losses(self) -> int:
        return sum(each.state == "lost" for each in self.gate.records(r.BuildEnded))

    @property
    def outcome(self) -> str:
        """It is "right", or says what went wrong."""
        gate, reasons = self.gate, {"none": None, "breaks": "tests", "aborts": "unbuildable"}
        if pause := gate.world.state.pause_of("deadly_builds"):
            named = [effect for name, effect in self.effects.items() if gate.ids[name] == pause.change]
            return "right" if named == ["kills"] else "paused over a harmless tree"
        if gate.world.state.queue:
            return "never ended"
        is_right = all(gate.change(name).reason == reasons.get(how, "") for name, how in self.effects.items())
        return "right" if is_right else "a wrong verdict"


def main(seeds: int) -> None:
    for culprit, pool in itertools.product((None, "aborts", "kills"), POOLS):
        outcomes, killed = Counter[str](), []
        for seed in range(seeds):
            (day := SpotDay(seed, ("scouted", "wide", "classic")[seed % 3], pool, culprit)).play()
            outcomes[day.outcome] += 1
            killed.append(day.machines_killed)
        print(culprit, *pool, dict(outcomes), "killed:", sorted(killed)[seeds // 2], max(killed), flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]))
