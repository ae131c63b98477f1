"""A job that is not sealed runs alone on its host, so such a host has one seat, however many workers it has.

Its other workers are spare. They count as no part of the pool, and one steps in when the seated one can't
serve. Only if a build could not run otherwise do hosts get more seats, and its shards then take turns there.
The workers' own lock keeps the rule. This keeps the leader's picture true. See journal/alone-on-a-host.md.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

from tollgate.base.config import Job
from tollgate.pool.labels import Counts, Labels, share_out
from tollgate.pool.stock import Worker
from tollgate.protocol.messages import Report


def host_of(report: Report) -> str:
    return report.host or report.machine


class Hosts:
    def __init__(self, jobs: Sequence[Job]) -> None:
        self._jobs = jobs
        self._of_main = Counter(Labels(job.labels) for job in jobs for _ in range(job.shards))
        # The seats must serve so many shards of each kind at once.
        self._shards = self._of_main
        self._needed_labels = Labels().union(*self._shards)
        self._workers: dict[str, dict[str, Worker]] = {}
        # This says, by host and worker, why a job of this gate would run alone there.
        self._reasons: dict[str, dict[str, str]] = {}
        # The shards of these workers have their hosts to themselves just now.
        self._holders: set[Worker] = set()
        self._alone: set[Worker] = set()
        self._most_seats = 0

    def seat_for(self, wanted: Counts) -> bool:
        """Returns whether the seats have to be revised. See `Roster.seat_for`."""
        before, self._shards = self._shards, self._shards | Counter(wanted) if wanted else self._of_main
        self._needed_labels = Labels().union(*self._shards)
        return self._shards != before

    def add(self, worker: Worker) -> None:
        host = host_of(worker.report)
        self._workers.setdefault(host, {})[worker.name] = worker
        if why := self._why_alone(worker.report):
            self._reasons.setdefault(host, {})[worker.name] = why

    def remove(self, worker: Worker) -> None:
        self._holders.discard(worker)
        self._alone.discard(worker)
        host = host_of(worker.report)
        for table in (self._workers, self._reasons):
            if host in table:
                table[host].pop(worker.name, None)
                if not table[host]:
                    del table[host]

    def note_report(self, worker: Worker) -> None:
        """The seats already allow for this gate's own jobs, unless one has to be alone only this time."""
        report = worker.report
        if report.has_host:
            self._alone.add(worker)
        else:
            self._alone.discard(worker)
        if report.has_host and (report.taken or host_of(report) not in self._reasons):
            self._holders.add(worker)
        else:
            self._holders.discard(worker)

    @property
    def with_a_lone_job(self) -> set[str]:
        """The hosts on which a job runs alone or waits to, whether or not the seats allow for it."""
        return {host_of(each.report) for each in self._alone}

    @property
    def workers(self) -> Mapping[str, Mapping[str, Worker]]:
        """The workers, by host and name."""
        return self._workers

    @property
    def blocked(self) -> Iterator[Worker]:
        """The workers on which a job would only wait for one that has their host to itself."""
        for host in {host_of(holder.report) for holder in self._holders}:
            yield from self._workers[host].values()

    def spare_workers(
        self, elsewhere: Callable[[], Counts], can_serve: Callable[[Worker], bool], busy: set[str]
    ) -> set[Worker]:
        """`elsewhere` counts the workers in service on all other hosts."""
        lines = [self._line(host, can_serve, busy) for host in sorted(self._reasons)]
        seats = dict.fromkeys(range(len(lines)), 0)
        supply = Counter(elsewhere()) if lines else Counter[Labels]()

        def seat(host: int, worker: Worker) -> None:
            lines[host].remove(worker)
            seats[host] += 1
            supply[self._kind(worker)] += 1

        for host, line in enumerate(lines):
            if line:
                seat(host, line[0])
        while lines and (lacking := self._lacking(supply)):
            kinds = {self._kind(worker) for line in lines for worker in line}
            useful = {kind for kind in kinds if self._lacking(supply + Counter([kind])) < lacking}
            if not useful:
                break
            waiting = ((host, each) for host in sorted(seats, key=seats.__getitem__) for each in lines[host])
            seat(*next((host, each) for host, each in waiting if self._kind(each) in useful))
        self._most_seats = max(seats.values(), default=0)
        return {worker for line in lines for worker in line}

    @property
    def limited(self) -> Iterable[Worker]:
        """The workers of all hosts that have seats."""
        return (worker for host in self._reasons for worker in self._workers[host].values())

    def notices(self, spare: int) -> Iterator[str]:
        if self._reasons and (spare or self._most_seats > 1):
            why = min(why for reasons in self._reasons.values() for why in reasons.values())
            idle = f", and {spare:,} worker(s) stay idle" if spare else ""
            yield f"jobs take turns on {len(self._reasons):,} host(s), where they are not sealed{idle}: {why}"
        if self._most_seats > 1:
            yield "a build has more shards than hosts, so its shards take turns and can't wait for each other"
        if any(holder.report.taken for holder in self._holders):
            yield "a job of another gate is not sealed, and has a host to itself while it runs"

    def _line(self, host: str, can_serve: Callable[[Worker], bool], busy: set[str]) -> list[Worker]:
        """In an order that every gate's leader finds alike, so that they see each other take the seat."""
        workers = filter(can_serve, self._workers[host].values())
        return sorted(workers, key=lambda each: (each.name not in busy, -len(self._kind(each)), each.name))

    def _kind(self, worker: Worker) -> Labels:
        return self._needed_labels.intersection(worker.report.labels)

    def _lacking(self, supply: Counts) -> int:
        """How many shards of one build would find no worker."""

        def fits_with(more: int) -> bool:
            return share_out(self._shards, Counter(supply) + Counter({self._needed_labels: more})) is not None

        return bisect_left(range(self._shards.total()), True, key=fits_with)

    def _why_alone(self, report: Report) -> str | None:
        for job in self._jobs:
            if {*job.labels} <= {*report.labels} and job.runs_alone(can_seal=not report.why_unsealed):
                return report.why_unsealed if job.asks_for_seal else f"job {job.name} has sealed = false"
        return None
