"""Promise 2: an acknowledged approval is never lost, and ends once."""

from math import inf

from verification.evidence import Run, grouped, reverted, target
from verification.wire import UNSETTLED

FACTS = ("seq", "commit", "key", "after")
VERDICT = ("state", "build", "reason", "merged_as")
NEVER = (inf, inf)


def never_lost(run: Run):
    for change, final in run.changes.items():
        if final["state"] not in ("merged", "failed", "withdrawn"):
            yield f"change {change} is still {final['state']}"
    for call in run.calls("GET", "/v1/changes/ID", 404, 410):
        if target(call) in run.changes and run.acknowledged_at(target(call)) < call["sent"]:
            yield f"change {target(call)} was not found after its acknowledgement"


def stable(run: Run):
    for change, calls in run.views.items():
        final, (_, ended_by) = run.changes[change], run.ending(change)
        for call in calls:
            over = call["reply"]["state"] != "queued" or call["sent"] > ended_by
            for field in FACTS + VERDICT * over:
                if call["reply"][field] != final[field]:
                    yield f"change {change}: {field} {call['reply'][field]} at {call['at']} did not last"


def merged_once(run: Run):
    places = [(change, commit) for _, commit in run.landings for change, _, _ in commit.changes]
    for change, found in grouped(places, lambda place: place[0]).items():
        final, commit = run.changes.get(change, {}), found[0][1]
        told = [final.get(field) for field in ("state", "merged_as", "build")]
        if len(found) > 1 or told != ["merged", commit.id, commit.build]:
            yield f"change {change} is on main as {[each.id for _, each in found]}, but the gate says {told}"
        elif (change, final["commit"], final["key"]) not in commit.changes:
            yield f"{commit.id} names another commit or key for change {change}"
    arrived = _arrivals(run)
    for change in run.ended("merged"):
        if (change["id"] in run.landed) == (change["commit"] in arrived):
            yield f"change {change['id']} is merged, but did not reach main exactly once"
        elif run.ending(change["id"])[1] < run.came[run.index.get(change["merged_as"], -1)][0]:
            yield f"change {change['id']} was reported merged before main had it"
    for commit, same in grouped(run.ended("merged"), lambda change: change["commit"]).items():
        if len(same) > 1:
            yield f"{commit} was merged {len(same)} times"
    for change in run.ended("failed"):
        if change["commit"] in arrived:
            yield f"change {change['id']} arrived from outside, and was failed"


def _arrivals(run: Run) -> set[str]:
    """The commits that outside merges brought in. One that the gate had landed before does not arrive."""
    landed_at = {approved: index for index, commit in run.landings for _, approved, _ in commit.changes}
    return {
        commit
        for merge, push in run.outside.items()
        for commit in push["merging"]
        if landed_at.get(commit, inf) > run.index.get(merge, -1)
    }


def asked_for(run: Run):
    """After a 4xx nothing has changed, and a change is what its client sent."""
    bodies = [call["body"] for call in run.approvals if call["status"] in (201, *UNSETTLED)]
    asked = {(body["commit"], body["key"], body.get("after")) for body in bodies}
    for change in run.changes.values():
        is_made_for_one = run.retried_by(change) or run.reverts[reverted(change)] or change.get("retry_of")
        if (change["commit"], change["key"], change["after"]) not in asked and not is_made_for_one:
            yield f"no request could have made change {change['id']}"


def covers(run: Run):
    """Only a parent's commits may be left out, unless that parent had failed or been withdrawn.

    So may one that another change has landed since.
    """
    arrived = {commit: run.came[index] for commit, index in run.brought_at.items()}
    for number, change in run.changes.items():
        asked = run.asked_at(change)
        most = {each for each in run.lineage(change["commit"]) if arrived.get(each, NEVER)[1] > asked}
        least = set(most)
        for parent in run.parents(change):
            if parent["state"] == "merged" or run.ending(parent["id"])[1] > asked:
                least -= set(run.lineage(parent["commit"]))
        for call in run.views[number]:
            landed = {each for each in least - {change["commit"]} if arrived.get(each, NEVER)[0] < call["at"]}
            if not least - landed <= set(call["reply"]["covers"]) <= most:
                yield f"change {number} covers {call['reply']['covers']} at {call['at']}, not {sorted(most)}"


def keys(run: Run):
    for key, calls in grouped(run.approvals, lambda call: call["body"]["key"]).items():
        taken = [call for call in calls if call["status"] in (200, 201)]
        if len({call["reply"]["id"] for call in taken}) > 1:
            yield f"the key {key} names several changes"
        if any(call["reply"]["commit"] != call["body"]["commit"] for call in taken):
            yield f"the key {key} was answered with another commit"
        first = min(taken, key=lambda call: call["at"], default={"at": inf})
        for call in calls:
            again = call["sent"] > first["at"] and call["body"] == first["body"]
            if again and call["status"] not in (200, *UNSETTLED):
                yield f"the key {key} got {call['status']} when it was sent again"
    for change, calls in run.acks.items():
        if sum(call["status"] == 201 for call in calls) > 1:
            yield f"change {change} was created twice"
    for commit, same in grouped(run.changes.values(), lambda change: change["commit"]).items():
        for old in same:
            later = [run.acknowledged_at(new["id"]) for new in same if new["seq"] > old["seq"]]
            if later and (old["state"] == "merged" or min(later) < run.ending(old["id"])[0]):
                yield f"{commit} was queued again while change {old['id']} was queued or merged"


def withdrawals(run: Run):
    for call in run.calls("DELETE", "/v1/changes/ID", 200):
        # That of a failed change calls its return off, or passes on to the change in its place.
        meant = run.changes[run.changes[target(call)].get("retried_as") or target(call)]
        if not (meant["state"] == "withdrawn" or meant.get("called_off")) or meant["id"] in run.landed:
            yield f"change {target(call)} went on after its withdrawal was acknowledged"
    for change in run.ended("withdrawn"):
        if not (run.withdrawals[change["id"]] or run.withdrawals[change.get("retry_of")]):
            yield f"nobody withdrew change {change['id']}"


def pins(run: Run):
    for seen in run.entries["unpinned"]:
        change = run.changes[seen["change"]]
        # A landing deletes the pin before its verdict shows.
        landed = run.came[run.index.get(change["merged_as"], -1)][0]
        if seen["at"] < min(run.ending(change["id"])[0], landed):
            yield f"change {change['id']} was acknowledged and queued without a pin at {seen['at']}"
    # The fence stays for good, and may hold what has landed. A failed commit is kept while it may be rebuilt.
    rebuilt = [change for change in run.ended("failed") if change["reason"] not in ("conflict", "refused")]
    merged = {commit for change in run.ended("merged") for commit in run.lineage(change["commit"])}
    failed = {commit for change in rebuilt for commit in run.lineage(change["commit"])}
    lasting = {*run.end["held"], *(set(run.end.get("kept", ())) - failed)}
    for commit in sorted({*run.end["pins"], *(lasting - merged)}):
        yield f"{commit} was still pinned at the end"


def _adds_a_condition(run: Run, call: dict) -> bool:
    """Whether that commit had a change already, which does not wait for the call's `after`."""
    body, parent = call["body"], run.changes.get(call["body"].get("after"))
    if not parent or (parent["state"] == "merged" and run.ending(parent["id"])[1] < call["sent"]):
        return False
    same = (change for change in run.changes.values() if change["commit"] == body["commit"])
    return any(each["after"] != parent["id"] and run.asked_at(each) < call["at"] for each in same)


def answers(run: Run):
    for call in run.entries["call"]:
        status, reply = call["status"], call["reply"]
        unknown = (404, 410) if run.outages("store") else (404,)
        if status not in (*(call["expect"] or (200, *unknown)), *UNSETTLED):
            yield f"{call['method']} {call['path']} {call['body']} got {status}: {reply}"
        elif status >= 400 and not (isinstance(reply, dict) and reply.get("error")):
            yield f"{call['method']} {call['path']} got {status} without an error: {reply}"
        elif call["path"] == "/v1/status" and status == 503:
            yield f"status got 503: {reply}"
    merged = {change["commit"]: change for change in run.ended("merged")}
    for call in run.calls("POST", "/v1/changes", 409):
        change = merged.get(call["body"]["commit"], {"merged_as": None})
        if 200 not in call["expect"] or _adds_a_condition(run, call):
            continue
        latest = sum(since < call["at"] for since, _ in run.came) - 1
        is_early = call["at"] < run.came[run.index.get(change["merged_as"], -1)][0]
        if is_early and not run.lost_its_ground(call["body"]["commit"], latest):
            yield f"{call['body']} got 409 before it was in main: {call['reply']}"
    for call in run.entries["unanswered"]:
        yield f"{call['method']} {call['path']} {call['body']} was never answered: {call['reply']}"
    for crash in run.entries["crash"]:
        yield f"the recorder crashed in {crash['story']}: {crash['error']}"


def one_gate(run: Run):
    """No other gate takes this branch's changes, or its place."""
    for commit in sorted({entry["commit"] for entry in run.entries["stray"]}):
        yield f"the refs of another branch's gate reach {commit}"
    for rival in run.outages("rival"):
        if "another gate" not in rival["refusal"].lower():
            yield f"a second gate for the branch was not refused: {rival['refusal']}"
    for call in run.calls("GET", "/v1/status", 200):
        replacing = any(
            each["from"] < call["at"] and call["sent"] < each["to"] for each in run.outages("store")
        )
        if call["reply"].get("other_gate") and not replacing:
            yield f"at {call['at']}, the gate had lost its branch: {call['reply']['other_gate']}"


CHECKS = [never_lost, stable, merged_once, asked_for, covers, keys, withdrawals, pins, answers, one_gate]
