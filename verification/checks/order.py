"""Promise 2, continued: changes end in the order of their acknowledgements, but for promotes."""

from math import inf

from verification.evidence import Run


def acknowledgement_order(run: Run):
    latest, seq = None, None
    sent = {}
    for change in sorted(run.changes.values(), key=lambda change: change["seq"]):
        number = change["id"]
        sent[number] = run.asked_at(change)
        if change["seq"] == seq:
            yield f"two changes have seq {seq}"
        if latest and run.acknowledged_at(number) < sent[latest]:
            yield f"change {latest} is ahead of {number}, which was acknowledged before {latest} was sent"
        latest, seq = max(latest or number, number, key=sent.get), change["seq"]


def _places(run: Run) -> dict[int, tuple[int, int]]:
    """Where on main each change ended. A failure falls after its prefix, and before the next landing."""
    places = {}
    for index, commit in run.landings:
        places |= {change: (index, rank) for rank, (change, _, _) in enumerate(commit.changes)}
    for change in run.ended("failed"):
        if (index := run.prefix(change)) is not None:
            places[change["id"]] = (index + 1, -1)
    return {change: place for change, place in places.items() if change in run.changes}


def queue_order(run: Run):
    """No verdict passes an earlier change that has not ended."""
    places, promoted = _places(run), {}
    for call in run.promotes:
        promoted = dict.fromkeys(run.promoted(call), call["sent"]) | promoted
    furthest, last_to_end, last_in_a_push = ((0, 0), None), (0, None), (0, None)
    for change in sorted(run.changes.values(), key=lambda change: change["seq"]):
        number, (not_before, ended_by) = change["id"], run.ending(change["id"])
        if number in run.landed:
            ended_by = min(ended_by, run.came[run.landed[number]][1])
        if number in places and promoted.get(number, inf) > ended_by:
            if places[number] < furthest[0]:
                yield f"change {number} ended on main ahead of the earlier change {furthest[1]}"
            if ended_by < last_to_end[0]:
                yield f"change {number} ended while the earlier change {last_to_end[1]} was queued"
            elif run.ending(number)[1] < last_in_a_push[0]:
                yield f"change {number} ended while the earlier change {last_in_a_push[1]} was queued"
        furthest = max(furthest, (places.get(number, (0, 0)), number), key=lambda pair: pair[0])
        # Main may move first, but no later change may read as ended.
        if run.is_failed_by_a_push(change):
            last_in_a_push = max(last_in_a_push, (not_before, number), key=lambda pair: pair[0])
        # A merged change reads as queued until its push is recorded. Its place on main speaks for it.
        elif change["state"] != "merged":
            last_to_end = max(last_to_end, (not_before, number), key=lambda pair: pair[0])


def promotes(run: Run):
    """Only a build that had passed already can land ahead of a promoted change."""
    ever = {change for call in run.promotes for change in run.promoted(call)}
    places = _places(run)
    for call in run.calls("POST", "/v1/changes/ID/promote", 200):
        last = max(places.get(change, (0, 0)) for change in run.promoted(call))
        for _, commit in run.landings[: last[0]]:
            others = [change for change, _, _ in commit.changes if change not in ever]
            if (
                others
                and places.get(others[0], last) < last
                and run.passed_at(commit.build, commit.tree) > call["at"]
            ):
                yield f"change {others[0]} passed after {call['path']}, and still landed ahead"


def stacks(run: Run):
    for change, index in run.landed.items():
        child = run.changes.get(change)
        for parent in run.parents(child) if child else []:
            # A commit that is approved after its parent has ended covers the parent's commits itself.
            depends = (
                child["after"] == parent["id"] or run.acknowledged_at(change) < run.ending(parent["id"])[0]
            )
            if depends and run.index.get(parent["merged_as"], inf) > index:
                yield f"change {change} landed without its parent {parent['id']}"


CHECKS = [acknowledgement_order, queue_order, promotes, stacks]
