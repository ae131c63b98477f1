"""A verdict that comes before its full proof meets the short rule, and is then confirmed or overturned."""

from math import inf

from verification.checks import failures
from verification.evidence import Run

FAILURES, CONTROLS, MACHINES = 8, 2, 2


def _early(run: Run) -> list[dict]:
    return [change for change in run.ended("failed") if run.failed_early(change)]


def short_rule(run: Run):
    """By the jobs' own reports. A small pool has the four steps first, and makes up only its counts later."""
    for change in _early(run):
        if run.start.get("ci"):
            yield f"change {change['id']} was failed early on a team's own CI"
        proof = failures.Proof(change, change["build"], run.proven_by(change))
        if run.prefix(change) is None or (
            failures.is_in_turn(run, proof) and failures.has_last_control(run, proof)
        ):
            continue
        early, tree = f"change {change['id']} was failed early", run.builds[change["build"]]["tree"]
        failed = [each for each in failures.failures_of(run, proof) if each["build_kind"] == "chain"]
        if max(failures.pool(run, change)) < failures.LARGE_POOL_BUILDS and any(failures.pool(run, change)):
            yield f"{early} in a small pool, without the four steps"
        if (count := len({each["build"] for each in failed})) < FAILURES:
            yield f"{early}, after only {count} failures of its tree"
        if len({each["machine"] for each in failed}) < MACHINES:
            yield f"{early}, by one machine"
        if len(failures.controls_of(run, proof)) < CONTROLS:
            yield f"{early}, before {CONTROLS} controls had passed"
        first = min((each["at"] for each in failed), default=inf)
        # One that passes at the last moment may reach the gate after the verdict is in its push.
        if any(each.tree == tree and each.end < first for each in failures.passes(run, "chain")):
            yield f"{early}, though its tree had passed"
        if not any(_waits_behind(run, change, number, proof.due) for number in run.builds):
            yield f"{early}, though no change behind it had passed without it"


def _waits_behind(run: Run, suspect: dict, number: int, due: float) -> bool:
    build = run.builds[number]
    held = [*build["ahead"], build["change"]]
    if build["kind"] != "chain" or suspect["id"] in held or run.passed_at(number, build["tree"]) > due:
        return False
    return any(run.reached(build, held[:count]) == run.prefix(suspect) for count in range(len(held)))


def _may_stay_out(run: Run, change: dict) -> bool:
    """It says why, and it was withdrawn, its work was approved anew, or main has lost what it is built on."""
    later = (each for each in run.changes.values() if each["seq"] > change["seq"])
    is_replaced = any(
        change["commit"] in run.lineage(each["commit"])
        and (
            each["commit"] == change["commit"]
            or run.acknowledged_at(each["id"]) > run.ending(change["id"])[0]
        )
        for each in later
    )
    is_unfounded = run.lost_its_ground(change["commit"], len(run.line) - 1)
    return bool(change["no_return"] and (run.withdrawals[change["id"]] or is_replaced or is_unfounded))


def pending_ends(run: Run):
    """The recorder waits for that before its last reading."""
    for change in _early(run):
        number, calls = change["id"], run.views[change["id"]]
        if change["confirmation"] == "pending":
            yield f"the verdict on change {number} was still pending at the end"
        elif change["confirmation"] == "confirmed" and not change["upheld_by"]:
            yield f"the verdict on change {number} was confirmed by no proof"
        elif not (change["upheld_by"] or change["retried_as"] or _may_stay_out(run, change)):
            yield f"change {number} was cleared while pending, and did not return: {change['no_return']}"
        later = (call["reply"] for call in calls if call["sent"] > run.confirmed_by(change))
        # A restore may lose a confirmation that the origin had yet to take.
        if any(view["confirmation"] == "pending" for view in later) and not run.outages("store"):
            yield f"the verdict on change {number} became pending again"
    for number, calls in run.views.items():
        views = (call["reply"] for call in calls if call["reply"].get("confirmation") == "pending")
        if any("not yet confirmed" not in view["verdict"] for view in views):
            yield f"the verdict on change {number} was pending, and did not say so"


def returns(run: Run):
    """With no forge, only work whose verdict was never confirmed returns, and only once."""
    for change in run.changes.values():
        if not (number := change.get("retry_of")):
            continue
        failed, returned = run.changes[number], f"change {number} returned as change {change['id']}"
        if (failed["state"], failed["commit"], failed["retried_as"]) != (
            "failed",
            change["commit"],
            change["id"],
        ):
            yield f"{returned}, and does not say so"
        elif not _was_cleared_unconfirmed(run, failed):
            yield f"{returned}, though it has no pull request, and its verdict was confirmed or stands"
        if failed.get("retry_of") or run.failed_early(change):
            yield f"{returned}, which is a second return or had no full proof first"
        same = (each for each in run.changes.values() if each["commit"] == change["commit"])
        if any(failed["seq"] < each["seq"] < change["seq"] for each in same):
            yield f"{returned} after a newer approval"


def _was_cleared_unconfirmed(run: Run, failed: dict) -> bool:
    if failed["reason"] == "parent":
        return any(each.get("retried_as") for each in run.parents(failed))
    return run.failed_early(failed) and failed["confirmation"] == "overturned" and not failed["upheld_by"]


CHECKS = [short_rule, pending_ends, returns]
