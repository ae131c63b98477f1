"""The queue moves, or the gate says why it does not."""

from bisect import bisect
from dataclasses import dataclass
from itertools import groupby

from verification.checks.failures import SHORTEST_HANG_SECONDS
from verification.evidence import Run, target

# Without an answer to `status` for this long, a pause may have gone unseen.
UNSEEN_SECONDS = 3
# For a lost worker to be missed, and for the news to reach a client.
SLACK_SECONDS = 12
SHORTEST_STALL_SECONDS = 30


@dataclass
class Wait:
    change: int
    start: float
    seconds: float
    # The longest that a run took meanwhile.
    run_seconds: float


def waits(run: Run, *excuses: str):
    """Each stretch in which one change stayed first, and `status` gave no pause and none of the excuses."""
    statuses = run.calls("GET", "/v1/status", 200)
    times = [call["sent"] for call in statuses]
    promotes = [call["sent"] for call in run.calls("POST", "/v1/changes/ID/promote")]
    shown = [call for call in run.calls("GET", "/v1/changes/ID", 200) if call["reply"].get("position") == 1]
    # A promote can put another change in front for a while, so one change may be first more than once.
    for change, calls in groupby(shown, target):
        first, wait, last = list(calls), None, 0.0
        for call in statuses[bisect(times, first[0]["at"]) : bisect(times, first[-1]["sent"])]:
            status, sent = call["reply"], call["sent"]
            excused = any(status.get(field) for field in ("paused", *excuses))
            promoted = any(last < at <= sent for at in promotes)
            if wait and (excused or promoted or sent - last > UNSEEN_SECONDS):
                yield wait
                wait = None
            if not excused:
                wait = wait or Wait(change, call["at"], 0, 1.15 * run.start["job_seconds"])
                wait.seconds = sent - wait.start
                wait.run_seconds = max(wait.run_seconds, status.get("run_seconds") or 0)
            last = sent
        if wait:
            yield wait


def stalls_show(run: Run):
    for wait in waits(run, "stalled"):
        limit = max(3 * wait.run_seconds + SLACK_SECONDS, SHORTEST_STALL_SECONDS + UNSEEN_SECONDS)
        if wait.seconds > limit and wait.start > run.upgraded_at:
            yield f"change {wait.change} was first for {wait.seconds:.0f} s from {wait.start}, unexplained"


def progress(run: Run):
    """A stall that is shown still has to end. The limit allows for three hangs, and for six runs besides."""
    for wait in waits(run):
        hang = run.start["job_timeout"] or max(SHORTEST_HANG_SECONDS, 2 * wait.run_seconds)
        if wait.seconds > 3 * hang + 6 * wait.run_seconds + SLACK_SECONDS:
            yield f"change {wait.change} was first for {wait.seconds:.0f} s from {wait.start}, with no pause"


def queued_at(run: Run, moment: float) -> int:
    """How many changes surely were."""
    return sum(run.acknowledged_at(change) < moment < run.ending(change)[0] for change in run.changes)


def under_load(run: Run):
    """This one is about the trial: a fault that finds the queue empty tests nothing."""
    for outage in run.entries["outage"]:
        if not queued_at(run, outage["from"]):
            yield f"the fault `{outage['of']}` at {outage['from']} found no change queued"


CHECKS = [stalls_show, progress, under_load]
