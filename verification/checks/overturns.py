"""A verdict is overturned only if its tree keeps passing, and nothing without a pull request returns."""

from verification.evidence import FAILURES, Run
from verification.history import is_broken

PASSES = 11
BY_RUNS = ("tests", "timeout", "unbuildable")


def confirmations(run: Run):
    for number, calls in run.views.items():
        views = [call["reply"] for call in calls if "confirmation" in call["reply"]]
        for view in views:
            allowed = ("confirmed", "overturned") if view["reason"] in BY_RUNS else (None,)
            if view["confirmation"] not in allowed:
                yield f"change {number} ({view['reason'] or view['state']}) was {view['confirmation']}"
            if view.get("retried_as"):
                yield f"change {number} has no pull request, and returned as change {view['retried_as']}"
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
        if is_broken(run.tree(index) | run.files(change["commit"])) and not run.start["selective"]:
            yield f"the broken change {number} was cleared"
        anew = (each for each in cited if {report["build_kind"] for report in run.reports[each]} == {"main"})
        if len({each for each in anew if run.passed_at(each, tree) < run.end["at"]}) < PASSES:
            yield f"change {number} was cleared by too few passes of its tree with caches off"
        failures = (each for each in run.jobs if each["tree"] == tree and each["outcome"] in FAILURES)
        if any(min(cited, default=0) < each["build"] < max(cited, default=0) for each in failures):
            yield f"change {number} was cleared, though its tree failed among those passes"


CHECKS = [confirmations, overturns]
