"""Random delays, moves, restarts, cuts and failovers from a seed. Then calm, in which all must settle."""

import random
from collections import deque

import pytest
from msgspec.structs import replace

from tests.pool.listener import Recorder
from tests.pool.world import PLAIN
from tollgate.base.config import Config, Job, Repo
from tollgate.core.effects import Dispatch
from tollgate.core.outcomes import Lost, Passed
from tollgate.pool.scheduler import Scheduler
from tollgate.protocol.messages import Report, Start

CONFIG = Config(repo=Repo(url="x"), jobs=(Job(command="x", shards=2),))
CELLS = ("c1", "c2")


class Chaos:
    def __init__(self, seed):
        self.chance = random.Random(seed)
        self.heard = Recorder()
        self.workers = {
            f"w{n}": Report(worker=f"w{n}", machine=f"m{n // 3}", boot="", serial=0) for n in range(7)
        }
        self.attached = {}
        # For each cell that the leader reaches, what is on its way up and down.
        self.wires = {}
        self.live, self.finished = set(), set()
        self.builds = self.epoch = 0
        self.fail_over()

    def fail_over(self):
        self.epoch += 1
        self.wires.clear()
        self.scheduler = Scheduler(CONFIG, self.epoch, self.heard, self.send)
        self.reconciler = self.scheduler.reconciler
        waiting = self.live - self.heard.started.keys() - self.heard.lost.keys()
        self.live &= self.heard.started.keys() - self.heard.lost.keys()
        self.reconciler.adopt(map(self.heard.record, self.live))
        # As the core does, since any of them may have been offered.
        for _ in waiting:
            self.dispatch()

    def send(self, cell, name, order):
        if cell in self.wires:
            self.wires[cell][1].append((name, order))

    def tell(self, name, news):
        if (cell := self.attached.get(name)) in self.wires:
            self.wires[cell][0].append(news)

    def report(self, name, **changes):
        self.workers[name] = replace(self.workers[name], serial=self.workers[name].serial + 1, **changes)
        self.tell(name, self.workers[name])

    def any_worker(self):
        return self.chance.choice(list(self.workers))

    def detach(self, name=None):
        name = name or self.any_worker()
        self.tell(name, name)
        self.attached.pop(name, None)

    def attach(self, name=None):
        if (name := name or self.any_worker()) not in self.attached:
            self.attached[name] = self.chance.choice(CELLS)
            self.report(name)

    def restart(self):
        self.detach(name := self.any_worker())
        self.workers[name] = replace(self.workers[name], boot=str(self.chance.random()), serial=0, held=None)

    def connect(self, cell=None):
        if (cell := cell or self.chance.choice(CELLS)) not in self.wires:
            there = [self.workers[name] for name, at in self.attached.items() if at == cell]
            self.wires[cell] = (deque(there), deque())

    def cut(self):
        if self.wires.pop(cell := self.chance.choice(CELLS), None):
            self.reconciler.cut(cell)

    def deliver(self):
        cell = self.chance.choice(CELLS)
        up, down = self.wires.get(cell, ((), ()))
        if up and self.chance.random() < 0.5:
            if isinstance(news := up.popleft(), Report):
                self.reconciler.heard(cell, news)
            else:
                self.reconciler.gone(cell, news, silent=self.chance.random() < 0.5)
        elif down:
            name, order = down.popleft()
            held = self.workers[name].held
            if self.attached.get(name) == cell and isinstance(order, Start):
                self.report(name, held=held or order.held)
            elif self.attached.get(name) == cell and held and held.build == order.build:
                self.report(name, held=None)
        self.scheduler.place()

    def end(self, name=None, error=None):
        held = self.workers[name := name or self.any_worker()].held
        if held and not held.outcome:
            ending = None if error else Passed(tree="tree", seconds=1)
            self.finished |= {(held.build, held.shard, name)} if ending else set()
            self.report(name, held=replace(held, outcome=ending or Lost(fault="machine", why=error)))

    def err(self):
        self.end(error="broken")

    def dispatch(self):
        self.builds += 1
        self.live.add(self.builds)
        self.scheduler.dispatch(Dispatch(self.builds, "tree", 2, 1, self.builds), PLAIN)

    def cancel(self):
        if self.live:
            self.live.remove(build := self.chance.choice(sorted(self.live)))
            self.scheduler.release(build)

    def store(self):
        self.reconciler.acknowledge(self.reconciler.take_results())
        for build in sorted(self.live):
            if build in self.heard.lost or len(self.heard.results[build]) == 2:
                self.live.remove(build)
                self.scheduler.release(build)
                if build not in self.heard.started:
                    self.dispatch()

    def tick(self):
        self.reconciler.tick(self.chance.choice([0.1, 0.1, 3]), blind=not self.wires)

    def storm(self):
        odds = {self.deliver: 300, self.end: 20, self.store: 20, self.attach: 30, self.connect: 10}
        odds |= {self.tick: 10, self.dispatch: 5, self.detach: 5, self.cancel: 2, self.cut: 2}
        odds |= {self.restart: 2, self.err: 1, self.fail_over: 1}
        for step in self.chance.choices(list(odds), list(odds.values()), k=4000):
            step()

    def calm(self):
        for cell in CELLS:
            self.connect(cell)
        for _ in range(150):
            for name in self.workers:
                self.attach(name)
                self.end(name)
            self.deliver()
            while any(up or down for up, down in self.wires.values()):
                self.deliver()
            self.store()
            self.reconciler.tick(5)


@pytest.mark.parametrize("first", range(0, 200, 50))
def test_every_build_ends_every_result_is_real_and_every_worker_comes_free(first):
    for seed in range(first, first + 50):
        chaos = Chaos(seed)
        chaos.storm()
        chaos.calm()
        results = [(build, r.shard, r.worker) for build, ended in chaos.heard.results.items() for r in ended]
        assert results and len(results) == len(set(results)), seed
        assert set(results) <= chaos.finished, seed
        assert not chaos.live and not chaos.scheduler.roster.busy, seed
        assert not any(report.held for report in chaos.workers.values()), seed
        assert chaos.scheduler.roster.live == len(chaos.workers), seed
