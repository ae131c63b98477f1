"""Each check takes a run, and yields a line for each breach."""

from collections import Counter

from verification import library
from verification.checks import approvals, builds, failures, order, pauses, trees
from verification.evidence import Run

CHECKS = [check for module in (trees, approvals, order, failures, builds, pauses) for check in module.CHECKS]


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
    return {
        "settings": run.start,
        "seconds": round(run.end["at"] - run.start["at"]),
        "changes": dict(Counter(change["reason"] or change["state"] for change in run.changes.values())),
        "replies by status": dict(Counter(call["status"] for call in run.entries["call"])),
        "job reports": dict(Counter(report["outcome"] for report in run.entries["job"])),
        "builds read": dict(Counter(build["state"] for build in run.builds.values())),
        "landings": len(run.landings),
        "landings that carry": sum(len(commit.changes) > 1 for _, commit in run.landings),
        "outside pushes": len(run.outside),
        "leaders' terms": len({status["epoch"] for status in statuses if status["leader"]}),
        "longest queue": max((status["queued"] for status in statuses), default=0),
        "pauses seen": dict(Counter(" ".join(s["paused"].split()[:3]) for s in statuses if s["paused"])),
        "known outages": dict(Counter(outage["of"] for outage in run.entries["outage"])),
        "refusals by the host": len(run.entries["refusal"]),
        "reworkings of the library": dict(Counter(c["reason"] or c["state"] for c in reworkings)),
    }
