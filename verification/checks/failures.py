"""Promise 3: a change fails only by a build on exactly what landed ahead of it."""

import re
from math import inf
from typing import NamedTuple

from verification.evidence import FAILURES, Run
from verification.history import forbidden, is_broken, is_unbuildable

# The gate's `hang_after_seconds`. No learnt limit is shorter either.
SHORTEST_HANG_SECONDS = 30
# The reports after which a job prints nothing.
SILENCES = ("hang", "stuck")
# Before a change is failed by tests that fail without it too.
RUNS_ON_A_FAILING_MAIN = 3
PROOF_FAILURES, LARGE_POOL_BUILDS = 8, 40


class Proof(NamedTuple):
    change: dict
    deciding: int
    # It had to be complete by then.
    due: float


class Pass(NamedTuple):
    """By its jobs' reports."""

    tree: str
    start: float
    end: float


def exact_prefix(run: Run):
    """`queue_order` then checks that this prefix is the change's own place in the queue."""
    for change in run.ended("failed"):
        number, build, index = change["id"], run.builds.get(change["build"]), run.prefix(change)
        not_before, ended_by = run.ending(number)
        if not build or (build["kind"], build["state"], build["change"]) != ("chain", "failed", number):
            yield f"change {number} names build {change['build']}, which is no failed chain build of it"
        elif index is None:
            yield f"change {number} failed on a prefix that never was main"
        elif ended_by < run.came[index][0]:
            yield f"change {number} was failed before its prefix had landed"
        elif run.is_failed_by_a_push(change):
            continue
        elif not_before > run.came[index + 1][1] and not _read_just_before(run, number, index):
            yield f"change {number} was failed after main had left its prefix"


def _read_just_before(run: Run, change: int, index: int) -> bool:
    """An outside push can fall between the gate's read of main and the storing of the verdict."""
    failures = run.results(run.changes[change]["build"], *FAILURES)
    pushed = run.came[index + 1][1]
    in_time = all(report["at"] < pushed for report in failures[:1]) and run.ending(change)[0] < pushed + 1
    return run.line[index + 1].id in run.outside and in_time


def _paths(conflicts: list[str]) -> set[str]:
    """Git moves a file out of a folder's way to PATH~COMMIT, where the commit may be a speculative one."""
    return {path.partition("~")[0] for path in conflicts}


def justified(run: Run):
    for change in run.ended("failed"):
        number, reason, index = change["id"], change["reason"], run.prefix(change)
        if index is None:
            continue
        merge = run.merge(index, [change["commit"]])
        if reason in ("tests", "timeout"):
            ended_by = run.proven_by(change)
            # `outages_blame_nobody` judges a failure that was an outage's.
            failures = run.results(change["build"], *(FAILURES if reason == "tests" else SILENCES))
            if not any(report["tree"] == merge.tree and report["at"] < ended_by for report in failures):
                yield f"no job of build {change['build']} had failed on main plus change {number}"
            if is_broken(run.tree(index)):
                yield f"change {number} was blamed on a red main"
        elif reason == "conflict":
            named = run.builds[change["build"]]["conflicts"]
            if run.lost_its_ground(change["commit"], index):
                continue
            if merge.conflicts is None or _paths(merge.conflicts) != _paths(named):
                yield f"change {number} conflicts in {merge.conflicts}, and its build says {named}"
        elif reason == "parent":
            if all(parent["state"] == "merged" for parent in run.parents(change)):
                yield f"change {number} was failed for a parent, and has none that did not land"
        elif reason == "refused":
            if not any(path in change["verdict"] for path in forbidden(run.files(change["commit"]))):
                yield f"change {number} was failed as refused, without the host's word on a file of its own"
            if run.passed_over_at(change) == inf:
                yield f"change {number} was failed as refused, though no landing passed it"
        elif reason != "unbuildable" or not is_unbuildable(run.files(change["commit"])):
            yield f"change {number} was failed for {reason}, which the job gives no cause for"


def _has_defect(run: Run, change: dict) -> bool:
    """It brings a broken or hanging test, or the second half of a pair."""
    index = run.prefix(change) or 0
    main = run.tree(index)
    own = {path: blob for path, blob in run.files(change["commit"]).items() if blob and not main.get(path)}
    return is_broken(own) or any((main | own).get(path) for path in _other_halves(own))


def outages_blame_nobody(run: Run):
    """One may meet the short rule. That verdict must then be overturned without ever being confirmed.

    No control meets an outage that is aimed at the change's own test, so that overturn may come later.
    """
    for change in run.ended("failed", "tests", "timeout"):
        is_aimed_at = any("/aimed-" in path for path in run.files(change["commit"]))
        is_unconfirmed = run.failed_early(change) and not change["upheld_by"]
        if change.get("confirmation") == "overturned" and (is_unconfirmed or is_aimed_at):
            continue
        if run.results(change["build"], "outage", "stuck") and not _has_defect(run, change):
            yield f"the good change {change['id']} was failed by an outage, in build {change['build']}"


def own_fault(run: Run):
    """A test that fails without a change never fails it. Before 0.4.0 it did, after three runs."""
    for change in run.ended("failed", "tests", "timeout"):
        by_main = run.results(change["build"], "fail") or any(
            report["cause"] != "chance" for report in run.results(change["build"], "hang")
        )
        if by_main and not _has_defect(run, change):
            tree = run.builds[change["build"]]["tree"]
            failures = [report for report in run.jobs if report["outcome"] in ("fail", "hang")]
            runs = {report["build"] for report in failures if report["tree"] == tree}
            is_old = run.ending(change["id"])[0] < run.upgraded_at
            if not is_old or len(runs) < RUNS_ON_A_FAILING_MAIN or "without" not in change["verdict"]:
                yield f"the good change {change['id']} failed after {len(runs)} runs: {change['verdict']}"


def pool(run: Run, change: dict) -> list[int]:
    """How many builds the live workers could run, at each reading while the change was queued."""
    start, end = run.asked_at(change), run.ending(change["id"])[1]
    statuses = [call["reply"] for call in run.calls("GET", "/v1/status", 200) if start < call["at"] < end]
    return [each["workers"]["live"] // run.start["shards"] for each in statuses if each["leader"]] or [0]


def full_proofs(run: Run, *reasons: str) -> list[Proof]:
    """That of a pending verdict is due when the verdict reads as confirmed."""
    proofs = []
    for change in run.ended("failed", *reasons):
        if not run.failed_early(change):
            proofs.append(Proof(change, change["build"], run.proven_by(change)))
        elif change["upheld_by"]:
            proofs.append(Proof(change, change["upheld_by"][2], run.confirmed_by(change)))
    return [each for each in proofs if run.ending(each.change["id"])[0] >= run.upgraded_at]


def failures_of(run: Run, proof: Proof) -> list[dict]:
    """The reports of the jobs of its tree that had failed in time."""
    tree = run.builds[proof.change["build"]]["tree"]
    own = (each for each in run.jobs if each["tree"] == tree and each["outcome"] in (*FAILURES, *SILENCES))
    return [each for each in own if _failed_at(run, each) < proof.due]


def passes(run: Run, *kinds: str) -> list[Pass]:
    """Each build that passed, of these kinds or of any."""
    trees = {each["build"]: each["tree"] for each in run.jobs if not kinds or each["build_kind"] in kinds}
    spans = [Pass(tree, _began(run, build), run.passed_at(build, tree)) for build, tree in trees.items()]
    return [span for span in spans if span.end < inf]


def controls_of(run: Run, proof: Proof) -> list[Pass]:
    """The builds of main alone that had passed in time, on the tree ahead of it."""
    if (index := run.prefix(proof.change)) is None:
        return []
    tree, due = run.line[index].tree, proof.due
    return [each for each in passes(run, "main") if each.tree == tree and each.end < due]


def controls(run: Run):
    """Tests fail a change only once a control has passed on the tree ahead of it."""
    for change in run.ended("failed", "tests", "timeout"):
        if run.prefix(change) is None or run.ending(change["id"])[0] < run.upgraded_at:
            continue
        if not controls_of(run, Proof(change, change["build"], run.proven_by(change))):
            yield f"change {change['id']} was failed before a control had passed on the tree ahead of it"


def _shortest_timeout(run: Run) -> float:
    """From a job's first report, which comes a little after its clock has started."""
    return 0.9 * (run.start["job_timeout"] or SHORTEST_HANG_SECONDS)


def _failed_at(run: Run, report: dict) -> float:
    """At the earliest. A silence is a failure only once the job has been stopped for it."""
    if report["outcome"] in FAILURES:
        return report["at"]
    job = [each for each in run.reports[report["build"]] if each["run"] == report["run"]]
    if any(each["outcome"] in ("pass", *FAILURES) for each in job):
        return inf
    return max(report["at"], min(each["at"] for each in job) + _shortest_timeout(run))


def is_in_turn(run: Run, proof: Proof) -> bool:
    deciding = run.results(proof.deciding, *FAILURES, *SILENCES)
    if not deciding:
        return False
    tree, last = deciding[0]["tree"], _began(run, proof.deciding)
    failures = (each for each in run.jobs if each["outcome"] in (*FAILURES, *SILENCES))
    own = (each for each in failures if (each["build_kind"], each["tree"]) == ("chain", tree))
    first = min((_failed_at(run, each) for each in own), default=inf)
    return any(first < each.start and each.end < last for each in controls_of(run, proof))


def in_turn(run: Run):
    """No one outage explains a proof: its exact tree fails, a control passes, the deciding build begins."""
    for proof in full_proofs(run, "tests", "timeout"):
        number, deciding = proof.change["id"], run.results(proof.deciding, *FAILURES, *SILENCES)
        if proof.deciding != proof.change["build"] and not any(
            each in deciding for each in failures_of(run, proof)
        ):
            yield f"the verdict on change {number} was confirmed by a build in which its tree did not fail"
        elif deciding and not is_in_turn(run, proof):
            yield f"no control passed between two failures of change {number}"


def has_last_control(run: Run, proof: Proof) -> bool:
    deciding = run.results(proof.deciding, *FAILURES)
    return not deciding or any(deciding[0]["at"] < each.end for each in controls_of(run, proof))


def control_after(run: Run):
    """By the jobs' own reports, a control passes after the deciding failure."""
    for proof in full_proofs(run, "tests"):
        if not has_last_control(run, proof):
            yield f"no control passed between the deciding failure of change {proof.change['id']} and its end"


def beyond_chance(run: Run):
    """A proof in a large pool has eight failures of its tree, with no pass among them.

    The gate may overrule a pass, but this job's defects fail every time.
    """
    for proof in full_proofs(run, "tests"):
        change = proof.change
        if min(pool(run, change)) < LARGE_POOL_BUILDS or run.asked_at(change) < run.upgraded_at:
            continue
        own = run.builds[change["build"]]["tree"]
        last_pass = max(
            (each.end for each in passes(run) if each.tree == own and each.end < proof.due), default=0
        )
        count = len({each["build"] for each in failures_of(run, proof) if each["at"] > last_pass})
        if count < PROOF_FAILURES:
            yield f"change {change['id']} was failed after only {count} failures in a row of its tree"


def _began(run: Run, build: int) -> float:
    """At the latest."""
    return min(report["at"] for report in run.reports[build])


def one_flake(run: Run):
    """The default policy tries again before it fails a change."""
    for change in run.ended("failed", "tests"):
        if not run.results(change["build"], "fail", "outage"):
            flakes = [report for report in run.entries["job"] if report["outcome"] == "flake"]
            tree = run.builds[change["build"]]["tree"]
            if len({report["build"] for report in flakes if report["tree"] == tree}) < 2:
                yield f"the good change {change['id']} was failed for one flake of its tree"


def timeouts(run: Run):
    """A timeout fails a change only once jobs with that change have run out of time on two machines."""
    hangs = [report for report in run.entries["job"] if report["outcome"] == "hang"]
    for change in run.ended("failed", "timeout"):
        begun_by = run.ending(change["id"])[1] - _shortest_timeout(run)
        causes = [path for path in run.files(change["commit"]) if "/hang-" in path]
        tree = run.builds[change["build"]]["tree"]
        own = [report for report in hangs if report["tree"] == tree or report["cause"] in causes]
        if len({report["machine"] for report in own if report["at"] < begun_by}) < 2:
            yield f"change {change['id']} was failed before it had timed out on two machines"


def _parts(run: Run, change: dict) -> set[str]:
    """What a change touches: each module of the library as a whole, and other files by their paths."""
    return {re.sub(r"^(lib/m\d+).*", r"\1", path) for path in run.files(change["commit"])}


def _other_halves(paths) -> set[str]:
    other = {"left": "right", "right": "left"}
    halves = [path for path in paths if re.search(r"\b(left|right)-", path)]
    return {re.sub("left|right", lambda half: other[half[0]], path) for path in halves}


def _ancestors(run: Run, change: dict) -> list[dict]:
    return [each for parent in run.parents(change) for each in (parent, *_ancestors(run, parent))]


def _possible_causes(run: Run, change: dict) -> set[int]:
    if change["reason"] == "parent":
        return {each["id"] for each in _ancestors(run, change) if each["state"] != "merged"}
    parts = _parts(run, change)
    if change["reason"] != "conflict":
        parts = _other_halves(parts)
    return {each["id"] for each in run.ended("merged") if parts and parts & _parts(run, each)} - {
        change["id"]
    }


def because_of(run: Run):
    """A parent or a rival is always named. A partner may stay unknown. Nobody innocent is ever named."""
    for change in run.changes.values():
        if run.ending(change["id"])[0] < run.left_0_1_at:
            continue
        ended = [call["reply"] for call in run.views[change["id"]] if call["reply"]["state"] != "queued"]
        possible = _possible_causes(run, change) if change["state"] == "failed" else set()
        has_rival = change["reason"] == "conflict" and not run.lost_its_ground(
            change["commit"], run.prefix(change) or 0
        )
        for named in {tuple(view.get("because_of", ())) for view in ended}:
            if not set(named) <= possible or ((change["reason"] == "parent" or has_rival) and not named):
                yield f"change {change['id']} ({change['reason']}) names {named}, of {sorted(possible)}"
        if any(view.get("because_of") for view in ended) and not change["because_of"]:
            yield f"change {change['id']} no longer says whom its failure is due to"


CHECKS = [
    exact_prefix,
    justified,
    outages_blame_nobody,
    own_fault,
    controls,
    in_turn,
    control_after,
    beyond_chance,
    one_flake,
    timeouts,
    because_of,
]
