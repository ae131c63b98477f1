"""Hand-written traffic for the simulator. Times are in runs, and change N is called "cN"."""

from functools import partial

from msgspec.structs import replace

from tollgate.base.config import Queue
from tollgate.core.model import Build
from tollgate.core.progress.trend import worker_seconds
from tollgate.core.records import BuildEnded, Planned, Record
from tollgate.lab.sim import Delays, Simulation, sim_config
from tollgate.lab.workloads.workload import Approve, Defect, Event, Header, Workload
from tollgate.policy.scouted.policy import Scouted

RUN = 600.0
# The runs that a quick verdict may add, since its controls begin only once the suspect is known.
PROOF = 0.5


def defect(at: float, *partners: int, test: str = "t") -> Defect:
    return Defect(test=test, at=at, with_=tuple(f"c{partner}" for partner in partners))


def changes(
    count: int,
    per_run: float,
    defects: dict[int, Defect] | None = None,
    project: dict[int, int] | None = None,
) -> list[Event]:
    """Evenly spaced. Each is in a project of its own, but those in `project`."""
    defects, project = defects or {}, project or {}
    return [
        Approve(
            at=number * RUN / per_run,
            id=f"c{number}",
            edits=((project.get(number, number), number % 20, number // 20 % 50),),
            defects=(defects[number],) if number in defects else (),
        )
        for number in range(1, count + 1)
    ]


class Play:
    """A simulation that keeps every record and build."""

    def __init__(
        self,
        events,
        queue=None,
        *,
        squash=False,
        delays: Delays | None = None,
        tuning=None,
        job=None,
        **header,
    ) -> None:
        settings = {"workers": 1200, "run_minutes": RUN / 60, "flake_rate": 0.0} | header
        workload = Workload(Header(workload="test", **settings), tuple(sorted(events, key=lambda e: e.at)))
        self._header = workload.header
        config = sim_config(workload, queue or Queue(), squash=squash)
        config = replace(config, jobs=(replace(config.jobs[0], **job or {}),))
        self.sim = Simulation(workload, config, tuning and partial(Scouted, tuning=tuning), delays)
        self.records: list[Record] = []
        self._builds: dict[int, Build] = {}
        self.sim.on_record = self._note

    def _note(self, record: Record) -> None:
        self.records.append(record)
        # A new leader has its own copy of each build, and the old leader's copy never ends.
        if isinstance(record, Planned | BuildEnded):
            self._builds[record.build] = self.state.builds[record.build]

    @property
    def builds(self) -> list[Build]:
        return list(self._builds.values())

    @property
    def state(self):
        return self.sim.gate.state

    @property
    def policy(self):
        return self.sim.gate.policy

    def chance(self, change: int) -> float:
        """That it fails, as the policy sees it."""
        entry = self.policy.line.entries.get(change)
        return entry.chance if entry else 0.0

    def until(self, runs: float) -> "Play":
        self.sim.run(until=runs * RUN)
        return self

    def to_the_end(self):
        report = self.sim.run()
        assert report.clean, (report, self.sim.violations)
        return report

    def queue_runs_per_change(self) -> float:
        """At the end. It leaves out the rebuilds of failed trees, which have only spare workers."""
        report, header = self.to_the_end(), self._header
        rebuilds = (build for build in self.builds if build.purpose == "rebuild" and build.first_started_at)
        spare = sum(map(worker_seconds, rebuilds)) / (header.shards * header.run_seconds)
        return report.runs_per_change - spare / len(self.sim.ids)

    @property
    def failed(self) -> list[int]:
        return [self.sim.ids[name] for name, end in self.sim.endings.items() if end.state == "failed"]

    def chain_builds(self, *, live: bool = False) -> list[Build]:
        return [build for build in self.builds if build.kind == "chain" and (build.live or not live)]

    def live_on_top_of(self, change: int) -> list[Build]:
        return [build for build in self.chain_builds(live=True) if change in self.state.members(build)[:-1]]
