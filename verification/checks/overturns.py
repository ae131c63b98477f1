"""A verdict is overturned only if its tree keeps passing, or its proof has become impossible."""

from verification.evidence import FAILURES, Run
from verification.history import is_broken

PASSES, PASSES_PER_FAILURE = 11, 2
BY_RUNS = ("tests", "timeout", "unbuildable")


def confirmations(run: Run):
    for number, calls in run.views.items():
        views = [call["reply"] for call in calls if "confirmation" in call["reply"]]
        for view in views:
            allowed = ("pending", "confirmed", "overturned") if view["reason"] in BY_RUNS else (None,)
            if view["confirmation"] not in allowed:
                yield f"change {number} ({view['reason'] or view['state']}) was {view['confirmation']}"
            if (other := view.get("retried_as")) and run.changes.get(other, {}).get("retry_of") != number:
                yield f"change {number} names change {other} as its return, which is none"
        overturned = [call["at"] for call in calls if call["reply"].get("confirmation") == "overturned"]
        later = (call["reply"] for call in calls if overturned and call["sent"] > min(overturned))
        # A restore may lose an overturn that the origin had yet to take.
        if any(view.get("confirmation") != "overturned" for view in later) and not run.outages("store"):
            yield f"the overturn of change {number} did not last"


def overturns(run: Run):
    """By the jobs' own reports."""
    for change in run.ended("failed"):
        if change.get("confirmation") != "overturned" or (index := run.prefix(change)) is None:
            continue
        number, tree, cited = change["id"], run.builds[change["build"]]["tree"], change["overturned_by"]
        if change.get("lapsed"):
            # A trial is shorter than a day.
            is_upset = run.outages("upgrade") or any(each.get("dropped") for each in run.outside.values())
            if change["upheld_by"] or not (run.failed_early(change) and is_upset):
                yield f"the proof against change {number} was given up, though nothing stood in its way"
            continue
        if is_broken(run.tree(index) | run.files(change["commit"])) and not run.start["selective"]:
            yield f"the broken change {number} was cleared"
        anew = (each for each in cited if {report["build_kind"] for report in run.reports[each]} == {"main"})
        count = len({each for each in anew if run.passed_at(each, tree) < run.end["at"]})
        if count < PASSES:
            yield f"change {number} was cleared by too few passes of its tree with caches off"
        failures = (each for each in run.jobs if each["tree"] == tree and each["outcome"] in FAILURES)
        # A job goes on after its failure, so the gate may not have heard of the latest.
        heard_by = (
            max((run.passed_at(each, tree) for each in cited), default=0) - 3 * run.start["job_seconds"]
        )
        among = {each["build"] for each in failures if each["build_kind"] == "main" and each["at"] < heard_by}
        if among and count < PASSES + PASSES_PER_FAILURE * len(among):
            yield f"change {number} was cleared, though its tree failed among those passes"


CHECKS = [confirmations, overturns]
