"""Each check takes a run, and yields a line for each breach."""

from collections import Counter

from verification import library
from verification.checks import (
    approvals,
    builds,
    failures,
    order,
    overturns,
    pauses,
    pending,
    progress,
    requests,
    trees,
)
from verification.evidence import Run, reverted

MODULES = (trees, approvals, requests, order, failures, pending, overturns, builds, pauses, progress)
CHECKS = [check for module in MODULES for check in module.CHECKS]


def breaches(run: Run) -> dict[str, list[str]]:
    return {check.__name__: list(check(run)) for check in CHECKS}


def coverage(run: Run) -> dict[str, object]:
    """What the run put to the test. A check that had nothing to look at proves nothing."""
    statuses = [call["reply"] for call in run.calls("GET", "/v1/status", 200)]
    reworkings = [
        change
        for change in run.changes.values()
        if any(path.startswith(library.FOLDER) for path in run.files(change["commit"]))
    ]
    paces = [pace for pace in progress.paces(run) if pace.least]
    return {
        "settings": run.start,
        "seconds": round(run.end["at"] - run.start["at"]),
        "changes": dict(Counter(change["reason"] or change["state"] for change in run.changes.values())),
        "replies by status": dict(Counter(call["status"] for call in run.entries["call"])),
        "job reports": dict(Counter(report["outcome"] for report in run.entries["job"])),
        "builds read": dict(Counter(build["state"] for build in run.builds.values())),
        "landings": len(run.landings),
        "landings that carry": sum(len(commit.changes) > 1 for _, commit in run.landings),
        "pushes that held them": sum(commit.id in run.end["moves"] for _, commit in run.landings),
        "failures inside a push": sum(
            run.line[run.prefix(change) or 0].id not in run.end["moves"] for change in run.ended("failed")
        ),
        "outside pushes": len(run.outside),
        "retried changes": dict(Counter(c["state"] for c in run.changes.values() if run.retried_by(c))),
        "verdicts that came before their proof": sum(map(run.failed_early, run.changes.values())),
        "verdicts overturned": sum(c.get("confirmation") == "overturned" for c in run.changes.values()),
        "changes that returned": dict(Counter(c["state"] for c in run.changes.values() if c.get("retry_of"))),
        "reverts made": dict(Counter(c["state"] for c in run.changes.values() if reverted(c))),
        "leaders' terms": len({status["epoch"] for status in statuses if status["leader"]}),
        "longest queue": max((status["queued"] or 0 for status in statuses), default=0),
        "pauses seen": dict(Counter(" ".join(s["paused"].split()[:3]) for s in statuses if s["paused"])),
        "stalls seen": dict(
            Counter(" ".join(s["stalled"].split()[-6:]) for s in statuses if s.get("stalled"))
        ),
        "the head's longest wait without a pause": round(
            max((s.seconds for s in progress.waits(run)), default=0)
        ),
        "the slowest six calm runs": min(paces, key=lambda pace: pace.ended / pace.least, default=None),
        "faults, and the changes then queued": [
            (outage["of"], progress.queued_at(run, outage["from"])) for outage in run.entries["outage"]
        ],
        "replies that the origin lost": len(run.end["lost_replies"]),
        "refusals by the host": len(run.entries["refusal"]),
        "reworkings of the library": dict(Counter(c["reason"] or c["state"] for c in reworkings)),
    }
