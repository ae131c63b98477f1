"""What a cell keeps for each gate: its leader, and what that leader has been told of the workers.

The cell also passes each gate's demand for workers on to the others, and takes workers back from a gate that
is gone.
"""

import math
import time
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import structlog
from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.base.gates import DEFAULT_GATE, gate_path
from tollgate.protocol.connection import BEATS_PER_LEASE, Connection
from tollgate.protocol.messages import Forward, Gone, PoolDemand, Report, Stop, Synced

log = structlog.get_logger()

CATCH_UP_BEATS = 3
# A gate with no leader keeps its builds this long if another waits for their workers, and else this long.
NEEDED_BEATS, FORGOTTEN_BEATS = 3 * BEATS_PER_LEASE, 60 * BEATS_PER_LEASE


@dataclass(slots=True, eq=False)
class Attachment:
    link: Connection
    authorization: str
    # It speaks for these workers.
    workers: set[str] = field(default_factory=set)


class Presence(NamedTuple):
    attachment: Attachment
    report: Report
    # The report is kept as it came, which saves encoding it again.
    encoded: msgspec.Raw


class ServedGate:
    """One gate as this cell knows it: its leader, its demand, and the workers that it knows as taken."""

    def __init__(self, gate: str, lease_seconds: float, coordinators: Collection[str]) -> None:
        self.gate = gate
        self.epoch = 0
        self.leader: Attachment | None = None
        self.leader_url: str | None = None
        # None from a gate that runs alone.
        self.demand: PoolDemand | None = None
        # These outlast its leaders.
        self.drained: frozenset[str] | None = None
        # Beats in which it has had no leader here, while another gate had one.
        self.absent_beats = 0
        # The coordinators have no such gate any more.
        self.is_removed = False
        # The workers that the leader knows as taken, each with what else it was told then.
        self.taken: dict[str, object] = {}
        self._lease = lease_seconds
        self.coordinators = {url + gate_path(gate) for url in coordinators}
        self._left_at = time.monotonic()
        # A listed leader has until then to connect.
        self._unlisted_from = self._left_at + lease_seconds / BEATS_PER_LEASE

    @property
    def is_attentive(self) -> bool:
        """A gate that wants no workers hears only now and then which are free, and what the others want."""
        return self.leader is not None and (self.demand is None or bool(self.demand.wanted))

    def admit(self, epoch: int, url: str) -> None:
        """A copy of the gate, such as a backup that is being looked at, has the token and a higher epoch.

        But while the coordinators move to new addresses, a restarted cell is led from an old one.
        """
        if url in self.coordinators:
            self._unlisted_from = math.inf
            self.epoch = self.epoch if self.leader_url in self.coordinators else 0
        elif time.monotonic() < self._unlisted_from:
            raise Conflict(f"{url} is not in this cell's cluster.coordinators: it serves another gate")
        # An epoch is not honoured for ever: a gate that was set up afresh counts from the start again.
        if epoch < self.epoch and (self.leader or time.monotonic() - self._left_at < self._lease):
            raise Conflict(f"this cell obeys the leader of epoch {self.epoch}")

    def dismiss(self) -> None:
        if self.leader:
            self.leader.link.drop()
        self.leader, self._left_at = None, time.monotonic()
        self.taken.clear()

    def tell(self, message: object) -> None:
        if self.leader:
            self.leader.link.send(message)

    def show(self, worker: Presence, *, catching_up: bool = False) -> None:
        """Of another gate's shard, the leader learns only that the worker is taken."""
        if not self.leader:
            return
        report = worker.report
        name, held = report.worker, report.held
        facts = worker.attachment, report.boot, report.leaving, report.has_host
        if held.gate == self.gate if held else name not in self.taken or catching_up or self.is_attentive:
            self.taken.pop(name, None)
            self.leader.link.send(worker.encoded)
        elif self.taken.get(name) != facts:
            self.taken[name] = facts
            self.leader.link.send(replace(report, held=None, taken=True))

    def show_gone(self, gone: Gone) -> None:
        self.taken.pop(gone.worker, None)
        self.tell(gone)

    def note_command(self, worker: str) -> None:
        """The leader waits for the answer, even if that says nothing new."""
        if worker in self.taken:
            self.taken[worker] = None


def _standing(demand: PoolDemand) -> object:
    return demand.drained, demand.labels, demand.reserved


class ServedGates:
    """All the gates that share this cell."""

    def __init__(
        self, workers: Mapping[str, Presence], lease_seconds: float, coordinators: Collection[str]
    ) -> None:
        self._workers, self._lease, self._coordinators = workers, lease_seconds, coordinators
        self._gates: dict[str, ServedGate] = {}
        self._beats = 0
        # For each gate that was not attentive, the demands that it has yet to hear.
        self._untold: dict[ServedGate, dict[str, PoolDemand]] = {}
        self.default = self.open(DEFAULT_GATE)

    def __iter__(self) -> Iterator[ServedGate]:
        return iter(self._gates.values())

    def get(self, gate: str) -> ServedGate | None:
        return self._gates.get(gate)

    def open(self, gate: str) -> ServedGate:
        if gate not in self._gates:
            self._gates[gate] = ServedGate(gate, self._lease, self._coordinators)
        return self._gates[gate]

    def seat(self, served: ServedGate, leader: Attachment, epoch: int, url: str) -> None:
        self.vacate(served)
        served.leader, served.epoch, served.leader_url, served.demand = leader, epoch, url, None
        for other in self:
            if other is not served and other.drained is not None:
                served.tell(other.demand or PoolDemand(gate=other.gate, drained=other.drained))
        for worker in self._workers.values():
            served.show(worker)
        served.tell(Synced())

    def vacate(self, served: ServedGate) -> None:
        served.dismiss()
        self._untold.pop(served, None)
        if served.demand:
            self.note_demand(served, PoolDemand(gate=served.gate, drained=served.demand.drained))

    def show(self, worker: Presence) -> None:
        if held := worker.report.held:
            # Its leader may never come to this cell.
            self.open(held.gate)
        for served in self._gates.values():
            served.show(worker)

    def note_demand(self, served: ServedGate, demand: PoolDemand) -> None:
        # An idle gate places its first build before it demands anything, so it must know these by then.
        is_urgent = not served.demand or _standing(demand) != _standing(served.demand)
        was_attentive, served.demand, served.drained = served.is_attentive, demand, demand.drained
        if served.is_attentive and not was_attentive:
            self._catch_up(served)
        for other in self:
            if other is not served and (other.is_attentive or is_urgent):
                self._untold.get(other, {}).pop(served.gate, None)
                other.tell(demand)
            elif other is not served and other.leader:
                self._untold.setdefault(other, {})[served.gate] = demand

    def beat(self) -> list[Forward]:
        """Returns the commands that stop builds of absent gates."""
        self._beats += 1
        any_is_led, commands = any(served.leader for served in self), list[Forward]()
        for served in list(self):
            served.absent_beats = served.absent_beats + 1 if any_is_led and not served.leader else 0
            if served.is_removed and not served.leader:
                served.absent_beats = FORGOTTEN_BEATS
            if served.leader and not served.is_attentive and not self._beats % CATCH_UP_BEATS:
                self._catch_up(served)
            if served.absent_beats >= NEEDED_BEATS:
                commands += self._take_back(served)
            if served.absent_beats >= FORGOTTEN_BEATS and (served.is_removed or not served.drained):
                self.note_demand(served, PoolDemand(gate=served.gate))
                served.absent_beats = 0
                if served is not self.default:
                    del self._gates[served.gate]
        return commands

    def _catch_up(self, served: ServedGate) -> None:
        for demand in self._untold.pop(served, {}).values():
            served.tell(demand)
        for name in list(served.taken):
            served.show(self._workers[name], catching_up=True)

    def _take_back(self, served: ServedGate) -> list[Forward]:
        """One build at each beat, the newest first, since its leader may yet return for the rest."""
        reports = (each.report for each in self._workers.values())
        shards = [(each.held.build, each) for each in reports if each.held and each.held.gate == served.gate]
        builds = sorted({build for build, _ in shards})
        if served.absent_beats < FORGOTTEN_BEATS:
            builds = sorted(build for build, report in shards if self._is_needed(report))[-1:]
        if builds:
            log.warning("stopping builds of a gate that has no leader", gate=served.gate, builds=builds)
        stops = {build: msgspec.msgpack.encode(Stop(build=build, gate=served.gate)) for build in builds}
        return [
            Forward(worker=each.worker, command=msgspec.Raw(stops[id])) for id, each in shards if id in stops
        ]

    def _is_needed(self, report: Report) -> bool:
        needs = (served.demand.need for served in self if served.demand and served.demand.need)
        groups = (group for need in needs if report.machine not in need.avoid for group in need.groups)
        return any({*labels} <= {*report.labels} for labels, _ in groups)
