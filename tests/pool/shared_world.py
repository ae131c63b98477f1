"""Several gates' real pools and the cells' real gates, with workers and links in memory."""

import itertools
import random
from collections import Counter, deque

import msgspec
from msgspec.structs import replace

from tests.pool.listener import Recorder
from tollgate.base.config import Cluster, Config, Job, OtherGate, Repo
from tollgate.cell.gates import Attachment, Presence, ServedGates
from tollgate.core.effects import Dispatch
from tollgate.packs.ticket import Ticket
from tollgate.pool.pool import TICK_SECONDS, Pool
from tollgate.protocol.messages import Forward, Gone, PoolDemand, Report, Start, Synced, WorkerCommand

CELLS = ("c1", "c2")
LEASE = 10


class Link:
    """Keeps its messages, in order, until the world passes one to `receive`."""

    def __init__(self, world, receive):
        self.receive, self.sent, self.waiting = receive, 0, deque()
        self.drop = self.waiting.clear
        world.links.append(self)

    def send(self, message):
        self.sent += 1
        self.waiting.append(
            msgspec.msgpack.decode(
                msgspec.msgpack.encode(message), type=Report | Gone | Synced | PoolDemand | Forward
            )
        )


class Leader(Recorder):
    def __init__(self, world, config):
        super().__init__()
        self.world, self.config, self.epoch = world, config, 0
        self.live, self.given_up, self._ids = [], [], itertools.count(1)
        self._priorities, self.has_moved_foremost = {}, False
        self.lead()

    def lead(self, drained=()):
        self.epoch += 1
        self.pool, self.inboxes = Pool(self.config, None, None, self.epoch, "", self), []
        self.pool.adopt(map(self.record, self.running))
        self.pool.set_drained(set(drained))
        for cell, gates in self.world.cells.items():
            served = gates.open(self.config.gate)
            self.inboxes.append(Link(self.world, lambda news, cell=cell: self.pool._heard(cell, news)))
            self.pool._cells._links[cell] = Link(
                self.world, lambda m, at=(gates, served): self.world.order(*at, m)
            )
            gates.seat(served, Attachment(self.inboxes[-1], ""), self.epoch, "")

    def die(self):
        for link in self.pool._cells._links.values():
            link.drop()
        for gates in self.world.cells.values():
            gates.vacate(gates.open(self.config.gate))
        self.pool = None

    @property
    def running(self):
        return [build for build in self.live if build in self.started]

    def want(self, count, **wishes):
        for build in itertools.islice(self._ids, count):
            self.live.append(build)
            self._dispatch(build, priority=build, **wishes)

    def _dispatch(self, build, priority, **wishes):
        self._priorities[build] = priority
        order = Dispatch(
            build, f"tree {priority}", self.config.shards, attempt=1, priority=priority, **wishes
        )
        self.pool.dispatch(order, Ticket("", "", "", 0, ""))

    def replace_failed_offers(self):
        """As the core does."""
        for build in sorted(self.lost.keys() - self.started.keys()):
            del self.lost[build]
            self.pool.release(build)
            self.live[self.live.index(build)] = another = next(self._ids)
            self._dispatch(another, self._priorities[build])

    def finish(self, *builds):
        for build in builds:
            self.live.remove(build)
            self.pool.release(build)

    def pool_lacks(self, shortages):
        self.shortages = shortages

    def pool_changed(self, live_workers, machines, limit=None):
        self.capacity = limit.builds if limit else live_workers // self.config.shards

    def give_way(self, workers, among=None):
        # As the core does, it moves its foremost build too, but only once.
        may_move = among is not None and not self.has_moved_foremost
        spare = [build for build in self.running[not may_move :] if among is None or build in among]
        builds = spare[-workers // self.config.shards :]
        self.given_up += builds
        self.has_moved_foremost |= self.running[:1] == builds[:1]
        self.finish(*builds)


class SharedWorld:
    """`machines` has the labels of each, and each gate is its share, its shards and its labels.

    `first_also` are further jobs of the first gate.
    """

    def __init__(self, *gates, machines=((),) * 4, each=3, seed=1, first_also=(), first_sealed=None):
        self.links, self._chance, self._ticks = [], random.Random(seed), 0
        self._began = {}
        self.workers = {cell: {} for cell in CELLS}
        self.cells = {cell: ServedGates(self.workers[cell], LEASE, ()) for cell in CELLS}
        self.reports, self._to_worker, self._to_cell = {}, {}, {}
        for number, labels in enumerate(machines):
            cell, attachment = CELLS[number % len(CELLS)], Attachment(None, "")
            down, up = Link(self, self._obey), Link(self, lambda r, at=(cell, attachment): self._hear(*at, r))
            for name in (f"m{number}-{worker}" for worker in range(each)):
                self._to_worker[name], self._to_cell[name] = down, up
                self.reports[name] = Report(
                    worker=name,
                    machine=f"m{number}",
                    boot="1",
                    serial=0,
                    labels=labels,
                )
                up.send(self.reports[name])
        tables = (
            OtherGate(
                name=f"g{n}",
                branch=f"b{n}",
                share=share,
                jobs=(
                    Job(command="x", shards=shards, labels=tuple(labels), sealed=None if n else first_sealed),
                    *(() if n else first_also),
                ),
            )
            for n, (share, shards, *labels) in enumerate(gates)
        )
        cluster = Cluster(cells={cell: f"http://{cell}" for cell in CELLS})
        config = Config(repo=Repo(url="x"), jobs=(Job(command="x"),), cluster=cluster, gates=tuple(tables))
        self.leaders = [Leader(self, each) for each in config.every_gate[1:]]
        self.wait(LEASE + 1)

    @property
    def held(self):
        """By the workers' own account, for each gate in turn."""
        counts = Counter(each.held.gate for each in self.reports.values() if each.held)
        return [counts[leader.config.gate] for leader in self.leaders]

    def order(self, gates, served, message):
        if isinstance(message, PoolDemand):
            gates.note_demand(served, message)
        else:
            served.note_command(message.worker)
            self._to_worker[message.worker].send(message)

    def _obey(self, forward):
        order, report = (
            msgspec.msgpack.decode(forward.command, type=WorkerCommand),
            self.reports[forward.worker],
        )
        if isinstance(order, Start):
            held = report.held or order.held
            report = report if report.held else replace(report, has_host=order.runs_alone(can_seal=True))
        elif report.held and (report.held.gate, report.held.build) == (order.gate, order.build):
            held, report = None, replace(report, has_host=False)
        else:
            return
        self.reports[report.worker] = replace(report, held=held, serial=report.serial + 1)
        self._to_cell[report.worker].send(self.reports[report.worker])

    def _hear(self, cell, attachment, report):
        self.workers[cell][report.worker] = Presence(attachment, report, report)
        self.cells[cell].show(self.workers[cell][report.worker])

    def settle(self):
        """Links take random turns, so leaders act on old news."""
        for _ in range(100_000):
            for leader in (each for each in self.leaders if each.pool):
                leader.replace_failed_offers()
            for pool in (each.pool for each in self.leaders if each.pool and each.pool._woken.is_set()):
                pool._woken.clear()
                pool._work_once()
            if any(each.pool and each.lost.keys() - each.started.keys() for each in self.leaders):
                continue
            if not (busy := [link for link in self.links if link.waiting]):
                return
            link = self._chance.choice(busy)
            link.receive(link.waiting.popleft())
        raise AssertionError("the gates keep taking workers from each other")

    def wait(self, seconds):
        for _ in range(round(seconds / TICK_SECONDS)):
            self.settle()
            self._ticks += 1
            for pool in (each.pool for each in self.leaders if each.pool):
                pool._tick(self._ticks * TICK_SECONDS)
            for gates in () if self._ticks % 10 else self.cells.values():
                for forward in gates.beat():
                    self._to_worker[forward.worker].send(forward)
        self.settle()

    def churn(self, rounds):
        """In each round the oldest build ends, and its gate wants another."""
        for _ in range(rounds):
            self.wait(0.5)
            self._began = began = {
                (n, id): self._began.get((n, id), self._ticks)
                for n, each in enumerate(self.leaders)
                for id in each.running
            }
            number, build = min(began, key=began.get)
            self.leaders[number].finish(build)
            self.leaders[number].want(1)
        self.wait(1)
