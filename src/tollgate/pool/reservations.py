"""A tree whose machines keep going down runs where no other gate's job does. It does no I/O.

The core pauses over five such losses in a row, and they could otherwise all be the other job's doing.
"""

from collections import Counter
from collections.abc import Callable, Mapping, Set
from typing import NamedTuple

from msgspec.structs import replace

from tollgate.pool.choice import barred_machines, choose_workers
from tollgate.pool.labels import Labels, share_out
from tollgate.pool.placement import Placements, Request
from tollgate.pool.roster import Roster
from tollgate.pool.stock import Machine, Worker

# For the other gates to hear of a reservation, and for this one to hear of what they had just placed.
NOTICE_SECONDS = 1.0


class _Wait(NamedTuple):
    machines: frozenset[str]
    since: float


class MachineReservations:
    def __init__(
        self, gate: str, roster: Roster, placements: Placements, rivals: Callable[[], Mapping[str, Set[str]]]
    ) -> None:
        """`rivals` gives the machines that each other gate has reserved."""
        self._gate, self._roster, self._placements, self._rivals = gate, roster, placements, rivals
        # These are the machines that each running build has reserved.
        self._running: dict[int, frozenset[str]] = {}
        # Only the most urgent build has machines emptied for it, or a deadly change would empty the pool.
        self._wait: _Wait | None = None
        self._is_wait_renewed = False
        self._now = 0.0

    @property
    def reserved(self) -> frozenset[str]:
        return frozenset(self._wait.machines if self._wait else ()).union(*self._running.values())

    @property
    def off_limits(self) -> frozenset[Worker]:
        """The free workers that a build with no reservation must not use."""
        names = set(self._wait.machines if self._wait and self._is_wait_renewed else ())
        machines = self._machines(names.union(*self._rivals().values()))
        return frozenset(
            self._roster.stock().free_in(bucket for each in machines for bucket in each.buckets.values())
        )

    def tick(self, seconds: float) -> None:
        self._now += seconds

    def released(self, build: int) -> None:
        self._running.pop(build, None)

    def end_round(self) -> None:
        """A build whose turn did not come reserves nothing, or two gates could wait for each other."""
        if not self._is_wait_renewed:
            self._wait = None
        self._is_wait_renewed = False

    def workers_for(self, request: Request) -> list[Worker]:
        """Empty until its machines are clear. Call `placed` if they are used."""
        if self._is_wait_renewed:
            return []
        if not (self._wait and self._still_serves(self._wait.machines, request)):
            self._wait = _Wait(self._choose_machines(request), self._now)
        elif not self._are_clear(self._wait.machines) and self._are_clear(
            others := self._choose_machines(request)
        ):
            self._wait = _Wait(others, self._now)
        names, since = self._wait
        self._is_wait_renewed = bool(names)
        if self._now - since < NOTICE_SECONDS or not self._are_clear(names):
            return []
        there = Request(
            replace(request.dispatch, prefer=tuple(sorted(names))), request.ticket, request.groups
        )
        workers = choose_workers(there, self._roster, self._roster.stock(), ()).workers
        return workers if all(each.machine.name in names for each in workers) else []

    def placed(self, build: int, workers: list[Worker]) -> None:
        self._running[build] = frozenset(each.machine.name for each in workers)
        self._wait, self._is_wait_renewed = None, False

    def _still_serves(self, names: Set[str], request: Request) -> bool:
        """Of two gates that chose one machine at the same time, the first by name keeps it."""
        earlier = (machines for gate, machines in self._rivals().items() if gate < self._gate)
        return all(map(names.isdisjoint, earlier)) and _can_hold(self._machines(names), request)

    def _choose_machines(self, request: Request) -> frozenset[str]:
        dispatch, reserved = request.dispatch, set[str]().union(*self._rivals().values())
        barred = barred_machines(dispatch, self._roster, self._placements.of_tree(dispatch.tree))
        machines = sorted(
            (
                each
                for name, each in self._roster.machines.items()
                if each.counted_live and name not in reserved
            ),
            key=lambda each: (each.name not in dispatch.prefer, each.name in barred, _taken(each), each.name),
        )
        if not _can_hold(machines, request):
            return frozenset()
        chosen: list[Machine] = []
        for needs in request.groups:
            able = [
                each
                for each in machines
                if any(
                    needs <= subpool.labels and bucket.counted_live
                    for subpool, bucket in each.buckets.items()
                )
            ]
            chosen += [each for each in able[: len(request.shards)] if each not in chosen]
        for machine in chosen[::-1]:
            if _can_hold(rest := [each for each in chosen if each is not machine], request):
                chosen = rest
        return frozenset(each.name for each in chosen)

    def _are_clear(self, names: Set[str]) -> bool:
        return bool(names) and not any(map(_taken, self._machines(names)))

    def _machines(self, names: Set[str]) -> list[Machine]:
        return [*filter(None, map(self._roster.machines.get, names))]


def _taken(machine: Machine) -> int:
    return sum(worker.report.taken for worker in machine.workers.values())


def _can_hold(machines: list[Machine], request: Request) -> bool:
    live = Counter[Labels]()
    for machine in machines:
        for subpool, bucket in machine.buckets.items():
            live[subpool.labels] += bucket.counted_live
    return share_out(request.wanted, live) is not None
