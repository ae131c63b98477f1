"""Checks that no class had more changes queued than the cap that each was admitted under."""

from collections import defaultdict
from collections.abc import Sequence

from tollgate.audit.evidence import Event
from tollgate.audit.findings import Findings
from tollgate.audit.history import History

NEVER_HELD_KEYS = ("tollgate-revert-", "retry-")


def check_caps(events: Sequence[Event], history: History, findings: Findings) -> None:
    """It counts only the approvals that the record still has, so a trimmed record gives no false alarm."""
    steps = defaultdict[str, list[tuple[int, int, int]]](list)
    for change in history.changes.values():
        # A restore puts some back as ended, with no event of their approval.
        if change.approval and change.approved_index and (member := change.approval.get("member")):
            steps[member["name"]].append((change.approved_index, 1, change.id))
            if change.ending:
                steps[member["name"]].append((change.ending["index"], 2, change.id))
    recovered = _put_back_by_restores(events)
    for name, its_steps in steps.items():
        queued = set[int]()
        for _, step, id in sorted(its_steps):
            if step == 2:
                queued.discard(id)
                continue
            approval = history.changes[id].approval or {}
            if cap := approval["member"].get("cap"):
                full = f"change {id} was queued behind {len(queued)} of class {name}, whose cap was {cap}"
                findings.require("cap", len(queued) < cap or id in recovered, full)
            else:
                is_exempt = approval.get("retry_of") or approval["key"].startswith(NEVER_HELD_KEYS)
                findings.require("cap", is_exempt, f"change {id} of class {name} was held to no cap")
            queued.add(id)


def _put_back_by_restores(events: Sequence[Event]) -> set[int]:
    """They were acknowledged before, and the endings that had made room for them may be put back later."""
    found, is_catching_up = set[int](), False
    for event in events:
        if event["type"] in ("restored", "caught_up"):
            is_catching_up = event["type"] == "restored"
        elif event["type"] == "approved" and is_catching_up:
            found.add(event["approval"]["id"])
    return found
