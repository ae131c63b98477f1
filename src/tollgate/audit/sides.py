"""Checks that no try, and no other side build, decided anything."""

from collections.abc import Iterator, Sequence

from tollgate.audit.evidence import Event, Ran
from tollgate.audit.findings import Findings
from tollgate.audit.history import later_parts

# The fields in which a decision names a build that it rests on, and those in which it names several.
_ONE = ("build", "control", "first_failure", "last_control", "second_failure", "passed_alone")
_SEVERAL = ("failures", "controls", "passes", "overturns")


def check_sides(events: Sequence[Event], ran: Sequence[Ran], gate: str, findings: Findings) -> None:
    tries = {each["side"] for each in events if each["type"] == "side_asked" and _is_try(each)}
    runs = {each["run"]: each["side"] for each in events if each["type"] == "side_planned"}
    logged = [each for each in ran if each.gate == gate and each.event == "start"]
    trees = {each["run"]: each["tree"] for each in events if each["type"] == "side_planned"}
    for line in (each for each in logged if runs.get(each.build) in tries and trees[each.build] == each.tree):
        what = f"{line.worker} ran try {runs[line.build]} as it would a reviewed change"
        findings.require("tries", line.is_try, what)
    if not runs:
        return
    commits = {each["ci"]["commit"] for each in events if each["type"] == "side_started" and each.get("ci")}
    for event in (each for each in events if not each["type"].startswith("side_")):
        if named := [*_builds_named_by(event)]:
            aside = [runs[id] for id in named if id in runs]
            findings.require("tries", not aside, f"event {event['index']} rests on the side builds {aside}")
        if event["type"] in ("started", "ci_repeated") and (run := event.get("ci")):
            what = f"build {event['build']} has the commit of a try"
            findings.require("tries", run["commit"] not in commits, what)


def _is_try(asked: Event) -> bool:
    return bool(asked["request"]["purpose"] == "try")


def _builds_named_by(event: Event) -> Iterator[int]:
    landing = event["landing"] if event["type"] == "landing_intended" else None
    for part in (*landing["steps"], *later_parts(landing)) if landing else (event,):
        yield from (part[name] for name in _ONE if isinstance(part.get(name), int))
        yield from (id for name in _SEVERAL for id in part.get(name) or ())
