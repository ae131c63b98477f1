"""Checks of the record against what clients and workers wrote down themselves."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate, dropwhile

from tollgate.audit.evidence import Event, Exchange, Ran
from tollgate.audit.findings import Findings
from tollgate.audit.history import History

NO_LOG = "the worker's log of that time is missing"


def check_clients(exchanges: Sequence[Exchange], history: History, findings: Findings) -> None:
    ids: dict[str, int] = {}
    for exchange in (each for each in exchanges if each.done and each.action != "push"):
        name = exchange.name
        if exchange.action == "approve":
            id = exchange.reply["id"]
            findings.require("once", ids.setdefault(name, id) == id, f"{name} was acknowledged under two ids")
            if id not in history.changes and history.trimmed:
                findings.skip("the approval is in a part of the record that was trimmed")
            elif id not in history.changes or history.changes[id].approval:
                kept = history.commit_of(id) == exchange.request["commit"]
                findings.require("acknowledged", kept, f"{name} was acknowledged as change {id}, and is lost")
        elif change := history.changes.get(ids.get(name, 0)):
            reply = exchange.reply
            if exchange.action == "withdraw":
                findings.require(
                    "answers", change.state in ("withdrawn", "failed"), f"{name} was not withdrawn"
                )
            elif exchange.action == "read" and reply["state"] != "queued":
                told = (reply["state"], reply.get("build"), reply.get("merged_as"))
                same = told == (change.state, change.build, change.merged_as)
                findings.require("answers", same, f"a client was told {told} of {name}: the record differs")
    _check_order([each for each in exchanges if each.action == "approve" and each.status == 201], findings)


def _check_order(acknowledged: list[Exchange], findings: Findings) -> None:
    """An approval that was sent after another was acknowledged must be behind it."""
    acknowledged.sort(key=lambda each: each.answered_at)
    highest = [0, *accumulate((each.reply["seq"] for each in acknowledged), max)]
    for each in acknowledged:
        before = highest[bisect_left(acknowledged, each.sent_at, key=lambda other: other.answered_at)]
        findings.require("order", each.reply["seq"] > before, f"{each.name} is ahead of an earlier approval")


def check_workers(ran: Sequence[Ran], gate: str, history: History, findings: Findings) -> None:
    if not ran:
        return
    logs = defaultdict(list)
    for line in ran:
        logs[line.worker].append(line)
    for worker, log in logs.items():
        running = None
        for line in log:
            if line.event == "start":
                what = f"{worker} began build {line.build} while it ran build {running}"
                findings.require("one-build", running is None, what)
            running = line.build if line.event == "start" else None
        # Before its first line here, the gate may have had other workers of these names.
        log[:] = dropwhile(
            lambda line: line.gate != gate,
            [each for each in log if each.gate == gate or each.event == "boot"],
        )
    for id in sorted({change.build for change in history.changes.values() if change.build}):
        if (build := history.builds.get(id)) and build.started:
            for event in build.results:
                _check_result(
                    id, event["result"], build.started["at"], logs[event["result"]["worker"]], findings
                )


def _check_result(build: int, result: Event, started_at: float, log: list[Ran], findings: Findings) -> None:
    own = [
        line for line in log if line.event == "end" and (line.build, line.shard) == (build, result["shard"])
    ]
    # A job that is stopped at the first sign of failure reports before it ends.
    allowed = {result["outcome"]} if result["outcome"] == "passed" else {"failed", "timeout", "cancelled"}
    if own or _unbroken(log, started_at, build):
        agrees = any(line.tree == result["tree"] and line.outcome in allowed for line in own)
        what = f"{result['worker']} did not log that its shard of build {build} {result['outcome']}"
        findings.require("ran", agrees, what)
    else:
        findings.skip(NO_LOG)


def _unbroken(log: list[Ran], at: float, build: int) -> bool:
    """Whether the log runs from before `at` to a later build. A restart may have lost unsynced lines."""
    later = next((line for line in log if line.at > at and line.build != build), None)
    return later is not None and later.event == "start" and log[0].at < at
