"""The scheduler against workers in memory, so that each message can be held back, repeated or forged."""

from collections import Counter

from msgspec.structs import replace

from tests.pool.listener import Recorder
from tollgate.base.config import Config, Job, Queue, Repo
from tollgate.core.effects import Dispatch
from tollgate.core.outcomes import Failed, Passed, TimedOut
from tollgate.packs.ticket import Ticket
from tollgate.pool.scheduler import Scheduler
from tollgate.protocol.messages import Greet, Limit, Report, Start

ENDS = {kind.name: kind for kind in (Passed, Failed, TimedOut)}
LEASE = 10
TREE = "a" * 40
PLAIN = Ticket(TREE, root=TREE, stream="0", length=0, base="b")


class World:
    def __init__(self, machines=2, each=4, shards=2, jobs=None, min_workers=None, **traits):
        self.config = Config(
            repo=Repo(url="x"),
            jobs=jobs or (Job(command="x", shards=shards),),
            queue=Queue(min_workers=min_workers),
        )
        self.heard = Recorder()
        self.reports = {
            f"m{m}-{w}": Report(worker=f"m{m}-{w}", machine=f"m{m}", boot="1", serial=0, **traits)
            for m in range(machines)
            for w in range(each)
        }
        self.deaf = set()
        self.starts = []
        self.lead(1)

    def lead(self, epoch, adopt=()):
        self.orders = []
        self.scheduler = Scheduler(self.config, epoch, self.heard, lambda *order: self.orders.append(order))
        self.reconciler, self.roster = self.scheduler.reconciler, self.scheduler.roster
        self.reconciler.adopt(map(self.heard.record, adopt))
        for name in self.reports.keys() - self.deaf if self.deaf else self.reports:
            self.report(name)
        self.settle()

    def report(self, name, cell="c1", **changes):
        self.reports[name] = replace(self.reports[name], serial=self.reports[name].serial + 1, **changes)
        self.reconciler.heard(cell, self.reports[name])

    def settle(self):
        self.scheduler.place()
        while self.orders:
            cell, name, order = self.orders.pop(0)
            held = self.reports[name].held
            if name in self.deaf:
                continue
            if isinstance(order, Start):
                self.starts.append(order)
                self.report(name, cell, held=held or order.held)
            elif held and held.build == order.build and isinstance(order, Greet):
                self.report(name, cell, held=replace(held, greeted_by=order.epoch))
            elif held and held.build == order.build:
                self.report(
                    name, cell, held=replace(held, limit=order.limit) if isinstance(order, Limit) else None
                )
            self.scheduler.place()

    def dispatch(self, *builds, priority=0, avoid=(), attempt=1, settle=True):
        for build in builds:
            self.scheduler.dispatch(
                Dispatch(build, TREE, self.config.shards, attempt, priority, avoid), PLAIN
            )
        if settle:
            self.settle()

    def release(self, *builds):
        for build in builds:
            self.scheduler.release(build)
        self.settle()

    def worker(self, build, shard=0):
        return self.heard.seat(build, shard).worker

    def end(self, build, shard, outcome="passed"):
        name = self.worker(build, shard)
        ending = ENDS[outcome](tree=TREE, seconds=1)
        self.report(name, held=replace(self.reports[name].held, outcome=ending))

    def finish(self, build, outcome):
        for shard in range(self.config.shards):
            self.end(build, shard, outcome if shard == 0 else "passed")
        self.release(build)

    def store(self):
        self.reconciler.acknowledge(self.reconciler.take_results())
        self.settle()

    def wait(self, seconds):
        self.reconciler.tick(seconds)
        self.settle()

    def scrap(self, machine):
        """Its workers go away. Returns what `self.reports` had of them."""
        gone = {name: report for name, report in self.reports.items() if report.machine == machine}
        for name in gone:
            self.reconciler.gone("c1", name, silent=False)
            del self.reports[name]
        self.wait(LEASE)
        return gone

    @property
    def out_of_service(self):
        return {each.name for each in self.roster.summary() if each.quarantined}

    @property
    def avoided(self):
        return {each.name for each in self.roster.summary() if each.slow}

    def held_builds(self):
        return Counter(report.held.build for report in self.reports.values() if report.held)
