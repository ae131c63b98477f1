"""One gate's part of a pool that several share. It does no I/O. See journal/several-gates.md.

Every leader sees every worker, says what it wants in a `PoolDemand`, and keeps two rules. It starts nothing
once it holds its part. And it leaves room for one build of each gate whose turn comes before its own.
Only fairness rests on them: a worker takes one command at a time, whoever sends it.
"""

import math
from collections.abc import Iterable, Iterator, Mapping, Set
from itertools import islice

from msgspec.structs import replace

from tollgate.base.config import Config
from tollgate.core.model import LabelLimit
from tollgate.pool.labels import Labels, share_out, wanted_by_label
from tollgate.pool.placement import Request
from tollgate.pool.roster import Roster
from tollgate.pool.stock import Stock
from tollgate.protocol.messages import ANY_WORKER, Need, PoolDemand


def fair_part(supply: float, share: float, others: Iterable[tuple[float, float]]) -> float:
    """What a gate may have if it wants all. `others` are the share of each rival, and what it wants."""
    rivals = sorted(others, key=lambda rival: rival[1] / rival[0])
    shares = share + sum(each for each, _ in rivals)
    for its_share, wanted in rivals:
        if wanted * shares > supply * its_share:
            return supply * share / shares
        supply, shares = supply - wanted, shares - its_share
    return supply


class Fairness:
    def __init__(self, config: Config, epoch: int, roster: Roster) -> None:
        self._roster = roster
        self.follow_jobs(config)
        self._patience = config.cluster.worker_lease_seconds
        labels = frozenset(label for job in config.jobs for label in job.labels).union(
            config.job_limits.labels
        )
        self.demand = PoolDemand(gate=config.gate, version=(epoch, 0), share=config.repo.share, labels=labels)
        # By gate: what the store says, and that together with what the cells say.
        self._stored_drains: Mapping[str, frozenset[str]] = {}
        self._others_drains: dict[str, frozenset[str]] = {}
        # This gate's part of the pool is counted in workers.
        self._part = 0.0
        # Those that it holds on machines that are drained or out of service, and so in nobody's part.
        self._outside = 0
        # By gate and then by cell, and the latest for each gate.
        self._heard: dict[str, dict[str, PoolDemand]] = {}
        self._others: dict[str, PoolDemand] = {}
        self._need: Need | None = None
        self._now = 0.0
        # How long each other gate has been owed the workers for one and the same build.
        self._owed_seconds: dict[tuple[str, float], float] = {}

    def follow_jobs(self, of_main: Config) -> None:
        # A label that only some builds need must not shrink its part. The gates take turns at those workers.
        self._jobs = [replace(job, labels=()) if job.paths else job for job in of_main.voting_jobs]
        self._shards, self._has_paths = of_main.shards, of_main.has_paths

    @property
    def drained(self) -> set[str]:
        """The machines that the other gates have drained."""
        return set().union(*self._others_drains.values())

    def reserved_by_others(self) -> dict[str, frozenset[str]]:
        return {gate: demand.reserved for gate, demand in self._others.items() if demand.reserved}

    @property
    def needs_of_others(self) -> dict[str, Need]:
        return {gate: demand.need for gate, demand in self._others.items() if demand.need}

    @property
    def notices(self) -> Iterator[str]:
        most, live = math.ceil(self._part), self._roster.live
        if 0 < most <= min(self.demand.wanted.get(ANY_WORKER, 0), live - self._shards) and self._has_rivals:
            yield f"this gate's share is {most:,} of the {live:,} workers, while other gates want theirs"
        for gate, drained in sorted(self._others_drains.items()):
            yield f"gate {gate} has drained {len(drained)} machine(s), such as {min(drained)}"
        for gate, machines in sorted(
            {**self.reserved_by_others(), self.demand.gate: self.demand.reserved}.items()
        ):
            if machines:
                yield f"gate {gate} keeps {len(machines)} machine(s) to itself, after repeated losses"

    @property
    def _has_rivals(self) -> bool:
        return any(demand.wanted for demand in self._others.values())

    def heard(self, cell: str, demand: PoolDemand) -> None:
        self._heard.setdefault(demand.gate, {})[cell] = demand
        if demand != self._others.get(demand.gate):
            self._roster.learn_labels(demand.labels | (demand.wanted.keys() - {ANY_WORKER}))
            self._choose(demand.gate)

    def cut(self, cell: str) -> None:
        for gate, by_cell in self._heard.items():
            if by_cell.pop(cell, None):
                self._choose(gate)

    def set_stored_drains(self, drains: Mapping[str, frozenset[str]]) -> None:
        before, self._stored_drains = self._stored_drains, drains
        for gate, _ in before.items() ^ drains.items():
            self._choose(gate)

    def _choose(self, gate: str) -> None:
        demands = self._heard.get(gate, {}).values()
        latest = max(
            demands, key=lambda demand: (demand.version, len(demand.drained)), default=PoolDemand(gate=gate)
        )
        self._others[gate] = latest
        # What a cell recalls of a past leader may be old, so it counts only if the store has nothing.
        drained = self._stored_drains.get(gate, latest.drained)
        self._others_drains[gate] = drained | latest.drained if any(latest.version) else drained
        if not self._others_drains[gate]:
            del self._others_drains[gate]
        if not (latest.wanted or latest.reserved):
            del self._others[gate]
        self._divide()

    def _divide(self) -> None:
        """Each label is shared out by itself, and the scarcest decides."""
        stock, parts = self._roster.stock(), []
        for label, of_a_build in self._by_label(self._shards).items():
            supply = stock.able_to(Labels({label} - {ANY_WORKER})).outside(frozenset())[0]
            rivals = ((demand.share, demand.wanted.get(label, 0)) for demand in self._others.values())
            parts.append(fair_part(supply, self.demand.share, rivals) * self._shards / of_a_build)
        self._part = round(min(parts), 6)

    def _by_label(self, workers: int) -> dict[str, int]:
        return {ANY_WORKER: workers, **wanted_by_label(self._jobs, workers)} if workers else {}

    @property
    def _builds(self) -> int:
        """Rounded up, so that gates take turns with the workers that their parts leave over."""
        return max(1, math.ceil(self._part / self._shards))

    def limit(self, by_labels: LabelLimit | None) -> LabelLimit | None:
        """What the policy should plan for."""
        self._divide()
        limit = by_labels or LabelLimit(live := self._roster.live, live // self._shards, "")
        if self._has_paths:
            return replace(limit, builds=min(limit.builds, self._builds), most_builds=self._builds)
        return replace(limit, builds=self._builds) if self._builds < limit.builds else by_labels

    # The scheduler calls these.

    def has_its_part(self, held: int) -> bool:
        return held - self._outside >= self._part and self._has_rivals

    def _is_owed(self, request: Request, held: int) -> bool:
        return not held or held - self._outside + len(request.shards) <= self._part

    def left_by_others(self, stock: Stock, request: Request, held: int) -> Stock:
        """A build that its gate is not owed comes last, or it would start only to be cancelled."""
        since = self._need.since if self._need else math.inf
        # The others go by its last demand. If two gates took the same turn, the wider build would lose.
        told = self.demand.need if self._need else None
        is_owed = self._is_owed(request, held) and (not told or told.is_owed)
        own_turn = (not is_owed, since, self.demand.gate)
        for gate, demand in self._others.items():
            if (need := demand.need) and (not need.is_owed, need.since, gate) < own_turn:
                for labels, count in need.groups:
                    able = stock.able_to(Labels(labels))
                    buckets = (
                        bucket for bucket in able.best_fits(1) if bucket.machine.name not in need.avoid
                    )
                    stock = self._roster.stock(stock.withheld.union(islice(able.free_in(buckets), count)))
        return stock

    def waits(self, request: Request, barred: Set[str], held: int) -> None:
        """Its most urgent build is within its part, and finds no workers."""
        wanted = request.wanted
        fits_elsewhere = share_out(wanted, self._roster.live_by_kind(barred)) is not None
        unfit = {machine.name for machine, sickness in self._roster.sick() if sickness.out_of_service}
        self._need = Need(
            since=self._need.since if self._need else self._now,
            groups=tuple((tuple(sorted(needs)), count) for needs, count in wanted.items()),
            avoid=frozenset(unfit.union(barred) if fits_elsewhere else unfit),
            is_owed=self._is_owed(request, held),
        )

    def ends_wait(self) -> None:
        """Its next wait is behind every other gate's."""
        self._need = None

    # The pool calls these.

    def revise(self, now: float, held: int, workers: int, reserved: frozenset[str]) -> bool:
        """`workers` are those that its builds hold or wait for. Returns whether `demand` has changed."""
        self._divide()
        # A wrong clock must not put this gate ahead of those that already wait.
        self._now = max([now, *(each.need.since + 1e-3 for each in self._others.values() if each.need)])
        self._outside = len(self._roster.busy) - self._roster.busy_in_service if held else 0
        usable = max(math.ceil(self._part), held - self._outside)
        wanted = self._by_label(max(0, min(workers - self._outside, usable)))
        return self._amend(replace(self.demand, wanted=wanted, need=self._need, reserved=reserved))

    def drain(self, machines: Set[str]) -> bool:
        """Returns whether `demand` has changed."""
        return self._amend(replace(self.demand, drained=frozenset(machines)))

    def _amend(self, demand: PoolDemand) -> bool:
        if has_changed := demand != self.demand:
            self.demand = replace(demand, version=(demand.version[0], demand.version[1] + 1))
        return has_changed

    def to_give_up(self, seconds: float, held: int) -> tuple[int, set[str] | None]:
        """Time has passed. Returns how many workers, and among which, if that matters.

        In a large pool builds end often enough that none has to be cancelled.
        """
        needs = ((gate, demand.need) for gate, demand in self._others.items())
        waits = ((gate, need.since) for gate, need in needs if need and need.is_owed)
        self._owed_seconds = {wait: self._owed_seconds.get(wait, 0) + seconds for wait in waits}
        excess = math.ceil(held - self._outside - self._part)
        for (gate, _), waited in self._owed_seconds.items():
            if waited >= self._patience and (need := self._others[gate].need):
                count, among = (excess, None) if excess > 0 else self._in_the_way(need)
                if count:
                    self._owed_seconds = {}
                    return count, among
        return 0, None

    def _in_the_way(self, need: Need) -> tuple[int, set[str] | None]:
        """If the other gate's part lies idle on machines that its build must avoid, the two change places."""
        roster = self._roster
        for labels, count in need.groups:
            able = roster.stock().able_to(Labels(labels))
            if (free := able.outside(need.avoid)[1]) < count <= able.free:
                busy = (roster.workers[name] for name in roster.busy)
                fit = (
                    each for each in busy if each.bucket.counted_live and each.bucket.subpool in able.subpools
                )
                return count - free, {each.name for each in fit if each.machine.name not in need.avoid}
        return 0, None
