"""The API's replies, in words."""

from collections.abc import Mapping, Sequence
from typing import Any

from tollgate.reasons import FAILURES


def standing(change: Mapping[str, Any]) -> str:
    name, note = f"Change {change['id']}", change["note"]
    match change["state"]:
        case "queued":
            return f"{name} is number {change['position']} in the queue, waiting for {change['waiting_for']}"
        case "merged":
            return f"{name} merged as {change['merged_as'][:12]}" + (f": {note}" if note else "")
        case "failed":
            return f"{name} failed in build {change['build']}: {note or FAILURES[change['reason']]}"
        case _:
            return f"{name} was {note}" if note.startswith("withdrawn") else f"{name} was withdrawn: {note}"


def prefix(build: Mapping[str, Any]) -> str:
    """What a build's change was put on."""
    return f"{build['base'][:8]} + {_few(build['ahead'])}" if build["ahead"] else str(build["base"][:8])


def outcome(build: Mapping[str, Any]) -> str:
    if build["conflicts"]:
        return f"conflict in {_few(build['conflicts'])}"
    return ": ".join(filter(None, [FAILURES.get(build["reason"]), build["test"], build["note"]]))


def _few(items: Sequence[object]) -> str:
    if len(items) <= 6:
        return ", ".join(map(str, items))
    return f"{items[0]}, {items[1]}, ..., {items[-1]} ({len(items)} in all)"
