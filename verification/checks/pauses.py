"""Promise 5: without a quorum or enough workers, merging pauses. So it does for an admin."""

import re

from verification.evidence import Run, target

# A silent worker counts as live for its lease of 10 s, and the news then has to reach the leader.
WORKERS_MISSED_SECONDS = 12


def _verdicts_during(run: Run, start: float, end: float, exempt: set[int]):
    """One push whose intent was stored may still finish. Nothing else may."""
    pushes = set()
    for index, commit in run.landings:
        inside = start < run.came[index][0] and run.came[index][1] < end
        if inside and not {change for change, _, _ in commit.changes} <= exempt:
            pushes.add(min(run.index[tip] for tip in run.end["moves"] if run.index.get(tip, 0) >= index))
            if run.passed_at(commit.build, commit.tree) > start:
                yield f"{commit.id} passed and landed"
    if len(pushes) > 1:
        yield f"main moved {len(pushes)} times"
    for change in run.ended("failed"):
        not_before, ended_by = run.ending(change["id"])
        if start < not_before and ended_by < end and change["id"] not in exempt:
            yield f"change {change['id']} was failed"


def admin_pause(run: Run):
    resumes = [call["sent"] for call in run.calls("POST", "/v1/resume")]
    for pause in run.calls("POST", "/v1/pause", 200):
        first = min(call["sent"] for call in run.calls("POST", "/v1/pause"))
        # A resume that was sent before the pause, and answered before it too, is another pause's.
        earlier = {call["sent"] for call in run.calls("POST", "/v1/resume", 200) if call["at"] < first}
        end = min(set(resumes) - earlier, default=run.end["at"])
        urgent = {change for call in run.promotes if call["body"]["urgent"] for change in run.promoted(call)}
        for breach in _verdicts_during(run, pause["at"], end, urgent):
            yield f"during the pause, {breach}"
        for call in run.calls("GET", "/v1/status", 200):
            if pause["at"] < call["sent"] and call["at"] < end and not call["reply"]["paused"]:
                yield f"status showed no pause at {call['at']}"


def no_quorum(run: Run):
    """Needs outages.jsonl: the times at which the store had no quorum, from whoever broke it."""
    writes = run.calls("POST", "/v1/changes", 201)
    writes += [
        call
        for call in run.calls("DELETE", "/v1/changes/ID", 200)
        if call is run.withdrawals[target(call)][0]
    ]
    for outage in run.outages("quorum"):
        for breach in _verdicts_during(run, outage["from"], outage["to"], set()):
            yield f"without a quorum, {breach}"
        for call in writes:
            if outage["from"] < call["sent"] and call["at"] < outage["to"]:
                yield f"without a quorum, {call['method']} {call['path']} was acknowledged at {call['at']}"


def too_few_workers(run: Run):
    """Needs outages.jsonl: the times at which fewer than `min_workers` ran."""
    for outage in run.outages("workers"):
        start = outage["from"] + WORKERS_MISSED_SECONDS
        for breach in _verdicts_during(run, start, outage["to"], set()):
            yield f"with too few workers, {breach}"
        for call in run.calls("GET", "/v1/status", 200):
            if start < call["sent"] and call["at"] < outage["to"] and not call["reply"]["paused"]:
                yield f"with too few workers, status showed no pause at {call['at']}"


def refused_push(run: Run):
    voiding = [entry["sent"] for entry in [*run.promotes, *run.outside.values()]]
    voiding += [each["from"] for each in run.outages("other_merge_method")]
    for refusal in run.entries["refusal"]:
        start, end = refusal["first"], refusal["at"]
        statuses = [c for c in run.calls("GET", "/v1/status", 200) if start < c["sent"] and c["at"] < end]
        if not any(refusal["message"] in (call["reply"]["paused"] or "") for call in statuses):
            yield "status never showed the host's message"
        for breach in _verdicts_during(run, start, end, set()):
            yield f"while the host refused, {breach}"
        trailers, build = re.search(r"(.*?)^Tollgate-Build: (\d+)", refusal["refused"], re.M | re.S).groups()
        changes = [run.changes[int(each)] for each in re.findall(r"^Tollgate-Change: (\d+)", trailers, re.M)]
        ended_by = run.ending(changes[-1]["id"])[1]
        withdrawn = any(change["state"] == "withdrawn" for change in changes)
        if (
            changes[-1]["build"] != int(build)
            and not withdrawn
            and min(voiding, default=ended_by) >= ended_by
        ):
            yield f"the pass of build {build} was not kept"


def visible_pause(run: Run):
    for call in run.calls("GET", "/v1/status", 200):
        status = call["reply"]
        able = status["leader"] and status["workers"]["live"] >= run.start["min_workers"]
        if not able and not status["paused"]:
            yield f"no pause with the leader {status['leader']} and the workers {status['workers']}"


def restores(run: Run):
    """A gate with another store waits for an admin. It takes nothing else for that, such as a lost reply."""
    statuses = run.calls("GET", "/v1/status", 200)
    said = [call for call in statuses if re.search("restored|took over", call["reply"]["paused"] or "")]
    for restore in run.outages("store"):
        resumes = [call for call in run.calls("POST", "/v1/resume") if call["sent"] > restore["replaced"]]
        end = min([restore.get("resumed", restore["to"]), *(call["sent"] for call in resumes)])
        for breach in _verdicts_during(run, restore["replaced"], end, set()):
            yield f"before an admin had seen the restore, {breach}"
        if not any(restore["replaced"] < call["at"] and call["sent"] < restore["to"] for call in said):
            yield f"status never spoke of the restore at {restore['replaced']}"
    for call in said:
        if not any(each["from"] < call["at"] and call["sent"] < each["to"] for each in run.outages("store")):
            yield f"nothing was restored, and at {call['at']} status said: {call['reply']['paused']}"


def bad_backups(run: Run):
    for outage in run.entries["outage"]:
        for name in outage.get("accepted", ()):
            yield f"`store restore` took {name}"


CHECKS = [admin_pause, no_quorum, too_few_workers, refused_push, visible_pause, restores, bad_backups]
