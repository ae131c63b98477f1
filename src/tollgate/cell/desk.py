"""What a cell keeps for one gate: its leader, and what that leader has been told of the workers."""

import math
import time
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.base.gates import gate_path
from tollgate.protocol.connection import BEATS_PER_LEASE, Connection
from tollgate.protocol.messages import Claim, Gone, Report


@dataclass(slots=True, eq=False)
class Attachment:
    link: Connection
    authorization: str
    # Those that it speaks for.
    workers: set[str] = field(default_factory=set)


class Presence(NamedTuple):
    attachment: Attachment
    report: Report
    # As it came, which saves encoding it again.
    encoded: msgspec.Raw


class Desk:
    def __init__(self, gate: str, lease_seconds: float, coordinators: Collection[str]) -> None:
        self.gate = gate
        self.epoch = 0
        self.leader: Attachment | None = None
        self.leader_url: str | None = None
        # None from a gate that runs alone.
        self.claim: Claim | None = None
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
        return self.leader is not None and (self.claim is None or bool(self.claim.wanted))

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

    def note_order(self, worker: str) -> None:
        """The leader waits for the answer, even if that says nothing new."""
        if worker in self.taken:
            self.taken[worker] = None
