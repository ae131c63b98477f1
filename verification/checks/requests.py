"""A retry, a revert or a second approval queues what was asked for, and nothing else."""

from verification.evidence import Run, grouped, reverted


def _earlier(run: Run, commit: str, change: dict) -> dict | None:
    """The last approval of that commit before this change."""
    same = [each for each in run.changes.values() if each["commit"] == commit and each["seq"] < change["seq"]]
    return max(same, key=lambda each: each["seq"], default=None)


def retries(run: Run):
    """It takes only the family of those that it names, and lands withdrawn work only if that was named."""
    for change in run.changes.values():
        if not (calls := run.retried_by(change)):
            continue
        number, lineage = change["id"], run.lineage(change["commit"])
        named = {run.changes[each]["commit"] for each in calls[0]["body"]["changes"]}
        if not any(set(lineage) & set(run.lineage(each)) for each in named):
            yield f"change {number} came of a retry of {sorted(named)}, and has nothing to do with them"
        for commit in set(lineage) - named if number in run.landed else ():
            last = _earlier(run, commit, change)
            if last and last["state"] == "withdrawn" and commit not in run.brought(run.landed[number] - 1):
                yield f"the retry that made change {number} landed the withdrawn change {last['id']}"
    made = [change for change in run.changes.values() if run.retried_by(change)]
    for (key, commit), same in grouped(
        made, lambda c: (run.retried_by(c)[0]["body"]["key"], c["commit"])
    ).items():
        if len(same) > 1:
            yield f"the retry {key} queued {commit} {len(same)} times"


def reverts(run: Run):
    """It undoes just what its change brought. A second one needs a request that `replaces` the first."""
    for number, made in grouped(filter(reverted, run.changes.values()), reverted).items():
        undone, made = run.changes[number], sorted(made, key=lambda change: change["seq"])
        replaced = {call["body"].get("replaces") for call in run.reverts[number]}
        for last in made[:-1]:
            if last["id"] not in replaced or last["state"] == "merged":
                yield f"change {number} got another revert after change {last['id']}, which nobody asked for"
        if undone["merged_as"] not in run.index:
            yield f"change {number} was reverted, and is not on main"
            continue
        landing = run.line[index := run.index[undone["merged_as"]]]
        ahead = [
            approved for change, approved, _ in landing.changes if run.changes[change]["seq"] < undone["seq"]
        ]
        before = run.brought(index - 1).union(*map(run.lineage, ahead))
        wanted = dict.fromkeys(run.files(undone["commit"], without=before))
        for change in made:
            if (files := run.files(change["commit"])) != wanted:
                yield f"change {change['id']} undoes {sorted(files)}, and not {sorted(wanted)}"


def conditions(run: Run):
    """The `after` of any approval that was acknowledged holds, even for a commit that was queued already."""
    for number, calls in run.acks.items():
        for after in {call["body"].get("after") for call in calls} - {None} if number in run.landed else ():
            if run.index.get(run.changes[after]["merged_as"], len(run.line)) > run.landed[number]:
                yield f"change {number} was approved to land after change {after}, and landed without it"


CHECKS = [retries, reverts, conditions]
