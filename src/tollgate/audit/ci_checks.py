"""Checks the builds that a team's own CI ran against the reports in the record."""

import math
from collections import defaultdict
from collections.abc import Sequence

from tollgate.audit.evidence import Event
from tollgate.audit.findings import Findings
from tollgate.audit.history import Build, History

LOSSES_BETWEEN_PASSES = 4


def check_ci(events: Sequence[Event], history: History, findings: Findings) -> None:
    reports = defaultdict[tuple[int, str], list[Event]](list)
    for event in events:
        if event["type"] == "check_reported":
            reports[event["build"], event["check"]["name"]].append(event)
    repeats = {event["build"]: event for event in events if event["type"] == "ci_repeated"}
    commits = {each["ci"]["commit"] for each in repeats.values()}
    for id, build in history.builds.items():
        if not (run := _run_of(build)):
            continue
        findings.require("shards", run["commit"] not in commits, f"build {id} has another build's commit")
        commits.add(run["commit"])
        for name in (each["name"] for each in run["checks"] if build.state == "passed"):
            since = repeats[id]["index"] if id in repeats else 0
            in_time = (
                each for each in reports[id, name] if since < each["index"] < build.endings[0]["index"]
            )
            states = [each["check"]["state"] for each in in_time]
            passed = states[-1:] == ["passed"] and {*states} <= {"running", "passed"}
            findings.require("shards", passed, f"build {id} passed, but its check {name} reported {states}")


def is_of_ci(build: Build) -> bool:
    return bool(_run_of(build))


def lost_between_passes(history: History, aborts: Sequence[Event]) -> bool:
    """Whether losses of one tree and passes of any took turns, each begun after the one before had ended."""
    lost = [history.builds[each["build"]] for each in aborts]
    passed, ended = [each for each in history.builds.values() if each.state == "passed"], 0.0
    for builds in [lost, passed] * LOSSES_BETWEEN_PASSES:
        later = (each for each in builds if each.started and each.started["index"] > ended)
        ended = min((each.endings[0]["index"] for each in later), default=math.inf)
    return ended < math.inf


def _run_of(build: Build) -> Event | None:
    return build.started.get("ci") if build.started else None
