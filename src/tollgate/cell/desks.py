"""The gates that share a cell. It passes their claims on, and takes workers back from one that is gone."""

from collections.abc import Collection, Iterator, Mapping

import msgspec
import structlog

from tollgate.base.gates import DEFAULT_GATE
from tollgate.cell.desk import Attachment, Desk, Presence
from tollgate.protocol.connection import BEATS_PER_LEASE
from tollgate.protocol.messages import Claim, Forward, Report, Stop, Synced

log = structlog.get_logger()

CATCH_UP_BEATS = 3
# A gate with no leader keeps its builds this long if another waits for their workers, and else this long.
NEEDED_BEATS, FORGOTTEN_BEATS = 3 * BEATS_PER_LEASE, 60 * BEATS_PER_LEASE


def _standing(claim: Claim) -> object:
    return claim.drained, claim.labels, claim.reserved


class Desks:
    def __init__(
        self, workers: Mapping[str, Presence], lease_seconds: float, coordinators: Collection[str]
    ) -> None:
        self._workers, self._lease, self._coordinators = workers, lease_seconds, coordinators
        self._desks: dict[str, Desk] = {}
        self._beats = 0
        # For each gate that was not attentive, the claims that it has yet to hear.
        self._untold: dict[Desk, dict[str, Claim]] = {}
        self.default = self.open(DEFAULT_GATE)

    def __iter__(self) -> Iterator[Desk]:
        return iter(self._desks.values())

    def get(self, gate: str) -> Desk | None:
        return self._desks.get(gate)

    def open(self, gate: str) -> Desk:
        if gate not in self._desks:
            self._desks[gate] = Desk(gate, self._lease, self._coordinators)
        return self._desks[gate]

    def seat(self, desk: Desk, leader: Attachment, epoch: int, url: str) -> None:
        self.vacate(desk)
        desk.leader, desk.epoch, desk.leader_url, desk.claim = leader, epoch, url, None
        for other in self:
            if other is not desk and other.drained is not None:
                desk.tell(other.claim or Claim(gate=other.gate, drained=other.drained))
        for worker in self._workers.values():
            desk.show(worker)
        desk.tell(Synced())

    def vacate(self, desk: Desk) -> None:
        desk.dismiss()
        self._untold.pop(desk, None)
        if desk.claim:
            self.claimed(desk, Claim(gate=desk.gate, drained=desk.claim.drained))

    def show(self, worker: Presence) -> None:
        if held := worker.report.held:
            # Its leader may never come to this cell.
            self.open(held.gate)
        for desk in self._desks.values():
            desk.show(worker)

    def claimed(self, desk: Desk, claim: Claim) -> None:
        # An idle gate places its first build before it claims anything, so it must know these by then.
        is_urgent = not desk.claim or _standing(claim) != _standing(desk.claim)
        was_attentive, desk.claim, desk.drained = desk.is_attentive, claim, claim.drained
        if desk.is_attentive and not was_attentive:
            self._catch_up(desk)
        for other in self:
            if other is not desk and (other.is_attentive or is_urgent):
                self._untold.get(other, {}).pop(desk.gate, None)
                other.tell(claim)
            elif other is not desk and other.leader:
                self._untold.setdefault(other, {})[desk.gate] = claim

    def beat(self) -> list[Forward]:
        """Returns the orders that stop builds of absent gates."""
        self._beats += 1
        any_is_led, orders = any(desk.leader for desk in self), list[Forward]()
        for desk in list(self):
            desk.absent_beats = desk.absent_beats + 1 if any_is_led and not desk.leader else 0
            if desk.is_removed and not desk.leader:
                desk.absent_beats = FORGOTTEN_BEATS
            if desk.leader and not desk.is_attentive and not self._beats % CATCH_UP_BEATS:
                self._catch_up(desk)
            if desk.absent_beats >= NEEDED_BEATS:
                orders += self._take_back(desk)
            if desk.absent_beats >= FORGOTTEN_BEATS and (desk.is_removed or not desk.drained):
                self.claimed(desk, Claim(gate=desk.gate))
                desk.absent_beats = 0
                if desk is not self.default:
                    del self._desks[desk.gate]
        return orders

    def _catch_up(self, desk: Desk) -> None:
        for claim in self._untold.pop(desk, {}).values():
            desk.tell(claim)
        for name in list(desk.taken):
            desk.show(self._workers[name], catching_up=True)

    def _take_back(self, desk: Desk) -> list[Forward]:
        """One build at each beat, the newest first, since its leader may yet return for the rest."""
        reports = (each.report for each in self._workers.values())
        shards = [(each.held.build, each) for each in reports if each.held and each.held.gate == desk.gate]
        builds = sorted({build for build, _ in shards})
        if desk.absent_beats < FORGOTTEN_BEATS:
            builds = sorted(build for build, report in shards if self._is_needed(report))[-1:]
        if builds:
            log.warning("stopping builds of a gate that has no leader", gate=desk.gate, builds=builds)
        stops = {build: msgspec.msgpack.encode(Stop(build=build, gate=desk.gate)) for build in builds}
        return [
            Forward(worker=each.worker, order=msgspec.Raw(stops[id])) for id, each in shards if id in stops
        ]

    def _is_needed(self, report: Report) -> bool:
        needs = (desk.claim.need for desk in self if desk.claim and desk.claim.need)
        groups = (group for need in needs if report.machine not in need.avoid for group in need.groups)
        return any({*labels} <= {*report.labels} for labels, _ in groups)
