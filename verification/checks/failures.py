"""Promise 3: a change fails only by a build on exactly what landed ahead of it."""

from verification.evidence import Run
from verification.history import is_broken, tree_id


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
        elif not_before > run.came[index + 1][1] and not _read_just_before(run, number, index):
            yield f"change {number} was failed after main had left its prefix"


def _read_just_before(run: Run, change: int, index: int) -> bool:
    """An outside push can fall between the gate's read of main and the storing of the verdict."""
    failures = run.results(run.changes[change]["build"], "fail", "flake")
    pushed = run.came[index + 1][1]
    in_time = all(report["at"] < pushed for report in failures[:1]) and run.ending(change)[0] < pushed + 1
    return run.line[index + 1].id in run.outside and in_time


def justified(run: Run):
    for change in run.ended("failed"):
        number, reason, index = change["id"], change["reason"], run.prefix(change)
        if index is None:
            continue
        main, files = run.tree(index), run.files(change["commit"])
        clashes = sorted(path for path, blob in files.items() if blob and main.get(path) not in (None, blob))
        if reason == "tests":
            tree, ended_by = tree_id(main | files), run.ending(number)[1]
            failures = run.results(change["build"], "fail", "flake")
            if not any(report["tree"] == tree and report["at"] < ended_by for report in failures):
                yield f"no job of build {change['build']} had failed on main plus change {number}"
            if is_broken(main):
                yield f"change {number} was blamed on a red main"
        elif reason == "conflict":
            if not clashes or clashes != sorted(run.builds[change["build"]]["conflicts"]):
                yield f"change {number} conflicts in {clashes}, which is not what its build says"
        elif reason == "parent":
            if all(parent["state"] == "merged" for parent in run.parents(change)):
                yield f"change {number} was failed for a parent, and has none that did not land"
        else:
            yield f"change {number} was failed for {reason}, which the job gives no cause for"


def one_flake(run: Run):
    """The default policy tries again before it fails a change."""
    for change in run.ended("failed", "tests"):
        if not run.results(change["build"], "fail"):
            flakes = [report for report in run.entries["job"] if report["outcome"] == "flake"]
            tree = run.builds[change["build"]]["tree"]
            if len({report["build"] for report in flakes if report["tree"] == tree}) < 2:
                yield f"the good change {change['id']} was failed for one flake of its tree"


CHECKS = [exact_prefix, justified, one_flake]
