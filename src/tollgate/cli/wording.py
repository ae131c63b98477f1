"""The API's replies, in words."""

import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from tollgate.base.wording import FAILURES
from tollgate.cli.output import duration

# By the purpose of each build that tests a verdict again: what to call it.
OF_AN_APPEAL = {"rebuild": "rebuild", "proof": "proof", "proof_control": "control"}


def standing(change: Mapping[str, Any]) -> str:
    if change["state"] != "queued":
        return str(change["verdict"])
    place = f"Change {change['id']} is number {change['position']} in the queue"
    waiting, paused = change["waiting_for"], change["paused"]
    pause = f". Merging is paused: {paused}" if paused and paused not in waiting else ""
    stall = f". The queue is stalled: {change['stalled']}" if change["stalled"] and not paused else ""
    return f"{place}, waiting for {waiting}{pause}{stall}"


def advice_row(advice: Mapping[str, Any], command: Callable[[str], str]) -> list[object]:
    log = (
        command(f"logs --build {advice['build']}") if advice["build"] and advice["state"] != "passed" else ""
    )
    return [advice["job"], advice["state"], few(advice["tests"]) or advice["note"], log]


def expected(change: Mapping[str, Any]) -> str | None:
    if not change["expected_by"]:
        return "after the pause" if change["paused"] else None
    first, last = (duration(max(1, change[end] - time.time())) for end in ("expected_from", "expected_by"))
    when = f"in about {last}" if first == last else f"in {first} to {last}"
    return f"{when} (its build is overdue)" if change["overdue"] else when


def prefix(build: Mapping[str, Any]) -> str:
    """What a build's change was put on."""
    if build.get("purpose") in ("partner", *OF_AN_APPEAL):
        return "an earlier main"
    return f"{build['base'][:8]} + {few(build['ahead'])}" if build["ahead"] else str(build["base"][:8])


def outcome(build: Mapping[str, Any]) -> str:
    if build["conflicts"]:
        return f"conflict in {few(build['conflicts'])}"
    return ": ".join(filter(None, [FAILURES.get(build["reason"]), failed_tests(build), build["note"]]))


def has_failed(shard: Mapping[str, Any]) -> bool:
    """It may have been stopped before it could say so by its exit status."""
    return shard["outcome"] != "passed" and bool(shard["outcome"] or shard["test"])


def failed_tests(build: Mapping[str, Any]) -> str:
    return few(list(dict.fromkeys(test for shard in build["shards"] for test in tests_of(shard))))


def tests_of(shard: Mapping[str, Any]) -> list[str]:
    return shard.get("tests") or [*filter(None, [shard["test"]])]


def few(items: Sequence[object]) -> str:
    if len(items) <= 6:
        return ", ".join(map(str, items))
    return f"{items[0]}, {items[1]}, ..., {items[-1]} ({len(items)} in all)"


def local_time(at: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(at))


def pause_times(pause: Mapping[str, Any]) -> str:
    """Those that are yet to come."""
    times = {"from": None if pause.get("in_force", True) else pause["since"], "until": pause.get("until")}
    return " ".join(f"{word} {local_time(at)}" for word, at in times.items() if at)
