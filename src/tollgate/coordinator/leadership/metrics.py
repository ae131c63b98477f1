"""What /metrics serves. Counters are this process's own, and gauges are the leader's alone."""

from collections.abc import Iterable, Mapping, Sequence

from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tollgate.api.schemas import NO_CLASS, ClassView
from tollgate.base.config import Job
from tollgate.core import records as r
from tollgate.core.model import Build, Change, Landing
from tollgate.core.progress.trend import worker_seconds
from tollgate.core.state import State
from tollgate.pool.labels import wanted_by_label

# Each gauge shows the field of `ClassView` that it is named after.
CLASS_GAUGES = {
    "max_queued": "The class's cap.",
    "queued": "The class's changes in the queue.",
    "held": "Commits that were refused for the cap, and still wait their turn.",
    "longest_wait_seconds": "The longest that a queued change of the class has waited.",
    "longest_held_seconds": "The longest that a commit has waited its turn, under this leader.",
    "workers_busy": "Workers that run builds of the class's changes.",
}

GAUGES = {
    "leader": "1 on the coordinator that leads.",
    "paused": "1 while merging is paused, for any reason.",
    "store_up": "1 while the leader can write to the store.",
    "main_red": "1 while main itself fails its tests.",
    "queued": "Changes in the queue.",
    "pending_verdicts": "Failing verdicts that are not yet confirmed.",
    "oldest_wait_seconds": "How long the change at the front has waited.",
    "stalled": "1 once the first change has neither ended nor had a result of its proof for three run times.",
    "window": "The adaptive window.",
    "live_builds": "Builds that are waiting or running.",
    "workers_live": "Workers in service.",
    "workers_busy": "Workers that hold a shard.",
    "workers_wanted": "Workers that the queue could use now, and at least `min_workers`.",
    "machines_slow": "Machines that are avoided for being slow or failing, but are in service.",
    "machines_quarantined": "Machines taken out of service for failing too often.",
    "merges": "Speculative merges made in this term.",
    "slowest_step_seconds": "The longest that planning has held the leader's loop in this term.",
}
WAIT_BUCKETS = [60 * minutes for minutes in (1, 2, 5, 10, 20, 30, 45, 60, 75, 90, 120, 180, 360, 720)]


class ClassMetrics(Collector):
    """The part of /metrics that is by class. A gate with no classes has no samples of these."""

    def __init__(self, registry: CollectorRegistry, wait_buckets: Sequence[float]) -> None:
        # The leader sets these.
        self.is_on = False
        self.views: Sequence[ClassView] = ()
        self.refusals: Mapping[str, int] = {}
        registry.register(self)
        self._waits = Histogram(
            "tollgate_class_wait_seconds",
            "From acknowledgement to verdict.",
            ["class"],
            buckets=wait_buckets,
            registry=registry,
        )
        self._work = Counter(
            "tollgate_class_worker_seconds", "Worker time of ended builds.", ["class"], registry=registry
        )

    def count_verdict(self, change: Change, seconds: float) -> None:
        if self.is_on:
            self._waits.labels(_class_of(change)).observe(seconds)

    def count_build(self, state: State, build: Build) -> None:
        if self.is_on and (change := state.changes.get(build.change or 0)):
            self._work.labels(_class_of(change)).inc(max(0, worker_seconds(build)))

    def collect(self) -> Iterable[Metric]:
        if not self.views:
            return
        for field, text in CLASS_GAUGES.items():
            gauge = GaugeMetricFamily(f"tollgate_class_{field}", text, labels=["class"])
            for view in self.views:
                if (value := getattr(view, field)) is not None:
                    gauge.add_metric([view.name], value)
            yield gauge
        text = "Requests refused for the cap in this term."
        refusals = CounterMetricFamily("tollgate_class_refusals", text, labels=["class"])
        for view in self.views:
            refusals.add_metric([view.name], self.refusals.get(view.name, 0))
        yield refusals


def _class_of(change: Change) -> str:
    return change.member.name if change.member else NO_CLASS


class Metrics(Collector):
    def __init__(self) -> None:
        self._registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self._gauges: dict[str, GaugeMetricFamily] = {}
        registry.register(self)
        self._endings = Counter("tollgate_changes", "Changes that ended.", ["state"], registry=registry)
        self._builds = Counter("tollgate_builds", "Builds that ended.", ["kind", "state"], registry=registry)
        self._approvals = Counter("tollgate_approvals", "Approvals acknowledged.", registry=registry)
        self._overturned = Counter(
            "tollgate_overturned", "Failing verdicts that turned out wrong.", registry=registry
        )
        self._confirmed = Counter(
            "tollgate_confirmed", "Pending verdicts that their proof confirmed.", registry=registry
        )
        self._lapsed = Counter(
            "tollgate_lapsed", "Pending verdicts whose proof could not be completed.", registry=registry
        )
        self._pushes = Counter("tollgate_outside_pushes", "Moves of main from outside.", registry=registry)
        self._waits = Histogram(
            "tollgate_wait_seconds", "From approval to verdict.", buckets=WAIT_BUCKETS, registry=registry
        )
        self.by_class = ClassMetrics(registry, WAIT_BUCKETS)
        self._landing: Landing | None = None
        # A restore writes again what the lost records had decided.
        self._is_catching_up = False
        # By id: those that are not counted yet, since they are not shown until the origin has them.
        self._ended: dict[int, Change] = {}
        self.requests = Histogram("tollgate_request_seconds", "API requests.", ["route"], registry=registry)

    def count(self, state: State, records: Sequence[r.Record]) -> None:
        for record in records:
            if isinstance(record, r.Restored | r.CaughtUp):
                self._is_catching_up = isinstance(record, r.Restored)
            match record:
                case r.BuildEnded() if record.build in state.builds:
                    self._builds.labels(state.builds[record.build].kind, record.state).inc()
                    self.by_class.count_build(state, state.builds[record.build])
                case r.Approved():
                    self._approvals.inc()
                    if record.overturns and not self._is_catching_up:
                        self._overturned.inc()
                case r.Overturned() if record.passes and not self._is_catching_up:
                    self._overturned.inc()
                case r.Upheld() if not self._is_catching_up:
                    self._confirmed.inc()
                case r.Lapsed() if not self._is_catching_up:
                    self._lapsed.inc()
                case r.MainMoved() if state.outside_push:
                    self._pushes.inc()
                case r.Rejected() | r.Withdrawn() | r.Arrived():
                    self._note_ending(state, record.change)
                case r.LandingIntended():
                    self._landing = record.landing
                case r.Landed() if self._landing and self._landing.id == record.landing:
                    for id in (id for step in self._landing.steps for id in step.changes):
                        self._note_ending(state, id)
        for id in self._ended.keys() - state.unsaved:
            self._count_ending(self._ended.pop(id))

    def _note_ending(self, state: State, id: int) -> None:
        if change := state.changes.get(id):
            self._ended[id] = change

    def _count_ending(self, change: Change) -> None:
        self._endings.labels(change.state).inc()
        if change.state != "withdrawn" and change.ended_at is not None:
            self._waits.observe(change.ended_at - change.approved_at)
            self.by_class.count_verdict(change, change.ended_at - change.approved_at)

    def collect(self) -> Iterable[GaugeMetricFamily]:
        return self._gauges.values()

    def render(self, readings: Mapping[str, float], jobs: Sequence[Job] = ()) -> bytes:
        for name, text in GAUGES.items():
            self._gauges[name] = GaugeMetricFamily(f"tollgate_{name}", text, readings.get(name, 0))
        for label, count in wanted_by_label(jobs, readings.get("workers_wanted", 0)).items():
            self._gauges["workers_wanted"].add_sample("tollgate_workers_wanted", {"label": label}, count)
        return generate_latest(self._registry)
