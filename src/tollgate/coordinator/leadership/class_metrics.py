"""The part of /metrics that is by class. A gate with no classes has no samples of these."""

from collections.abc import Iterable, Mapping, Sequence

from prometheus_client import CollectorRegistry, Counter, Histogram
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tollgate.api.schemas import NO_CLASS, ClassView
from tollgate.core.model import Build, Change
from tollgate.core.state import State
from tollgate.core.trend import worker_seconds

# By the field of `ClassView` that each shows.
GAUGES = {
    "max_queued": "The class's cap.",
    "queued": "The class's changes in the queue.",
    "held": "Commits that were refused for the cap, and still wait their turn.",
    "longest_wait_seconds": "The longest that a queued change of the class has waited.",
    "longest_held_seconds": "The longest that a commit has waited its turn, under this leader.",
    "workers_busy": "Workers that run builds of the class's changes.",
}


class ClassMetrics(Collector):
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
        for field, text in GAUGES.items():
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
