"""The figures of a run on a real cluster, from its record and from what the driver and the workers saw."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import msgspec
import pygit2

from tollgate.audit.appeals import overturned_by
from tollgate.audit.checks import audit
from tollgate.audit.evidence import Event, Evidence, Ran
from tollgate.audit.findings import Findings
from tollgate.audit.history import Build, History
from tollgate.lab.bench.driver import Driver
from tollgate.lab.bench.fake_job import MarkerReader
from tollgate.lab.bench.usage import RoleUsage
from tollgate.lab.workloads.report import Ending, Report, make_report, percentile
from tollgate.lab.workloads.workload import Workload

# Cancellations this close together are one storm, and a build planned this soon after is a replacement.
STORM_SECONDS = 0.25
REPLAN_SECONDS = 5.0


class Spread(msgspec.Struct):
    """Of real seconds."""

    p50: float
    p99: float
    max: float

    @classmethod
    def of(cls, values: Iterable[float]) -> "Spread":
        ordered = sorted(values)
        return cls(*(round(percentile(ordered, share), 3) for share in (0.5, 0.99, 1)))

    def __str__(self) -> str:
        return f"p50 {self.p50:.2f}, p99 {self.p99:.2f}, max {self.max:.2f}"


class Storm(msgspec.Struct, kw_only=True):
    """The most running builds that were cancelled at once. Seconds count from the first cancellation."""

    builds: int
    workers: int
    # Until the last of their jobs was gone. None without the workers' logs.
    freed_seconds: float | None
    replacements: int
    # Until the last shard of the replacements ran, or without the workers' logs, was placed.
    restarted_seconds: float
    # Merges that were made from the storm's start until then.
    merges: int


class Timings(msgspec.Struct, kw_only=True):
    ack_seconds: Spread
    pass_to_main_seconds: Spread
    # Of the builds that started. The second includes any wait for workers.
    plan_to_merge_seconds: Spread
    merge_to_start_seconds: Spread
    storm: Storm | None
    # Of a local cluster: from its first process until every worker had joined.
    start_seconds: float | None = None
    roles: dict[str, RoleUsage] = {}

    def rows(self) -> Iterator[tuple[str, str]]:
        yield "acknowledgement, s", str(self.ack_seconds)
        yield "a build's plan to its merge, s", str(self.plan_to_merge_seconds)
        yield "its merge to its start, s", str(self.merge_to_start_seconds)
        yield "last pass to main, s", str(self.pass_to_main_seconds)
        if storm := self.storm:
            freed = "" if storm.freed_seconds is None else f" in {storm.freed_seconds:.2f} s"
            again = f"{storm.replacements} running again in {storm.restarted_seconds:.2f} s"
            yield "largest storm", f"{storm.builds} builds stopped{freed}, {again}"
        for role, used in self.roles.items():
            each = f"one at most {used.peak_cores:.2f} cores and {used.peak_mib} MiB"
            yield f"{role} x{used.processes}", f"{used.cores:.2f} cores in all; {each}"


@dataclass
class Result:
    report: Report
    timings: Timings
    findings: Findings
    history: History

    def figures(self) -> dict[str, Any]:
        return msgspec.structs.asdict(self.report) | msgspec.structs.asdict(self.timings)


def score(
    workload: Workload,
    speed: float,
    driver: Driver,
    evidence: Evidence,
    outages: Sequence[tuple[float, float]],
) -> Result:
    history, findings = audit(evidence)
    builds = history.builds.values()
    report = make_report(
        workload,
        driver.policy,
        _endings(workload, driver, history, evidence),
        worker_seconds=speed * sum(map(worker_seconds, builds)),
        violations=len(findings.breaches),
        workers_leaked=driver.busy_workers,
        builds_lost=sum(build.state == "lost" for build in builds),
        failover_seconds=longest_failover(driver.led_at, outages),
    )
    acknowledged = (each for each in driver.exchanges if each.action == "approve" and each.done)
    starts = list(_start_delays(history, evidence.events))
    timings = Timings(
        ack_seconds=Spread.of(each.answered_at - each.sent_at for each in acknowledged),
        pass_to_main_seconds=Spread.of(_landing_delays(history)),
        plan_to_merge_seconds=Spread.of(merging for merging, _ in starts),
        merge_to_start_seconds=Spread.of(starting for _, starting in starts),
        storm=largest_storm(history, evidence.events, evidence.ran),
    )
    return Result(report, timings, findings, history)


def _endings(workload: Workload, driver: Driver, history: History, evidence: Evidence) -> dict[str, Ending]:
    seen_at = {event["index"]: at for event, at in zip(driver.events, driver.seen_at, strict=True)}
    markers, origin = MarkerReader(workload), pygit2.Repository(str(evidence.git.folder))
    endings, overturned = {}, {*map(overturned_by, driver.events)}
    for name, id in driver.ids.items():
        if not (change := history.changes.get(id)) or not (event := change.ending):
            continue
        build = history.builds.get(change.build or 0)
        main = origin.get(event["main"]) if event["type"] == "rejected" else None
        endings[name] = Ending(
            state=change.state,
            at=seen_at[event["index"]],
            reason=build.endings[0].get("reason") if build and build.endings else None,
            deciding_tree=markers.changes_in(main.peel(pygit2.Tree)) | {name} if main else (),
            merged_as=change.merged_as,
            is_overturned=id in overturned,
        )
    return endings


def worker_seconds(build: Build) -> float:
    if not build.started or not build.endings:
        return 0.0
    freed = {event["result"]["shard"]: event["at"] for event in build.results}
    shards = build.planned.get("only") or range(build.planned["shards"])
    return float(sum(freed.get(shard, build.endings[0]["at"]) - build.started["at"] for shard in shards))


def longest_failover(led_at: Sequence[tuple[float, int]], outages: Sequence[tuple[float, float]]) -> float:
    """From one leader's last answer to the next one's first, less the `outages`, when none could lead."""
    longest = 0.0
    for (last, epoch), (again, next_epoch) in pairwise(led_at):
        if epoch == next_epoch:
            continue
        for begin, end in outages:
            if begin < again and end > last:
                longest, last = max(longest, begin - last), end
        longest = max(longest, again - last)
    return longest


def _start_delays(history: History, events: Sequence[Event]) -> Iterator[tuple[float, float]]:
    merged_at = {event["candidate"]: float(event["at"]) for event in events if event["type"] == "assembled"}
    for build in history.builds.values():
        if build.started:
            planned_at = build.planned["at"]
            ready_at = max(planned_at, merged_at.get(build.planned["candidate"], 0.0))
            yield ready_at - planned_at, build.started["at"] - ready_at


def _landing_delays(history: History) -> Iterator[float]:
    """For each landed commit: from when it had passed and all ahead were decided, to the push's end."""
    verdicts = [
        change.ending for change in history.changes.values() if change.ending and change.state != "merged"
    ]
    due = [(event["index"], event["at"], False) for event in verdicts]
    for merge in history.merges:
        if (build := history.builds.get(merge.step["build"])) and build.endings:
            due.append((merge.landed["index"], build.endings[0]["at"], True))
    landed_at = {merge.landed["index"]: merge.landed["at"] for merge in history.merges}
    ready_at = 0.0
    for index, at, landed in sorted(due, key=lambda each: each[0]):
        ready_at = max(ready_at, at)
        if landed:
            yield landed_at[index] - ready_at


def largest_storm(history: History, events: Sequence[Event], ran: Sequence[Ran]) -> Storm | None:
    cancelled = [(id, b) for id, b in history.builds.items() if b.started and b.state == "cancelled"]
    if not cancelled:
        return None
    cancelled.sort(key=lambda each: each[1].endings[0]["at"])
    times = [build.endings[0]["at"] for _, build in cancelled]
    spans = [(first, bisect_left(times, at + STORM_SECONDS)) for first, at in enumerate(times)]
    first, last = max(spans, key=lambda span: span[1] - span[0])
    stopped, began = dict(cancelled[first:last]), times[first]
    replacements = _replacements(history, stopped.values(), began)
    logged = defaultdict(list)
    for line in ran:
        logged[line.event, line.build].append(line.at)
    freed = [at for id in stopped for at in logged["end", id]]
    running = max((max(logged["start", id], default=at) for id, at in replacements.items()), default=began)
    return Storm(
        builds=len(stopped),
        workers=sum(len(build.started["seats"]) for build in stopped.values() if build.started),
        freed_seconds=round(max(began, *freed) - began, 3) if freed else None,
        replacements=len(replacements),
        restarted_seconds=round(running - began, 3),
        merges=sum(event["type"] == "assembled" and began <= event["at"] <= running for event in events),
    )


def _replacements(history: History, stopped: Iterable[Build], began: float) -> dict[int, float]:
    """The first new chain build of each stopped change, with the time at which it was placed."""
    changes, found = {build.change for build in stopped}, {}
    for id, build in history.builds.items():
        soon = began <= build.planned["at"] <= began + REPLAN_SECONDS
        if soon and build.started and build.planned["kind"] == "chain" and build.change in changes:
            changes.remove(build.change)
            found[id] = build.started["at"]
    return found
