"""The queue moves, or the gate says why it does not."""

from bisect import bisect
from dataclasses import dataclass
from itertools import accumulate, groupby, pairwise
from math import inf
from statistics import median

from verification.checks.failures import SHORTEST_HANG_SECONDS
from verification.evidence import FAILURES, Run, grouped, target
from verification.history import forbidden, is_broken
from verification.wire import UNSETTLED

# Without an answer to `status` for this long, a pause may have gone unseen.
UNSEEN_SECONDS = 3
# For a lost worker to be missed, and for the news to reach a client.
SLACK_SECONDS = 12
SHORTEST_STALL_SECONDS = 30
# The pace is judged over this many runs of calm time.
PACE_RUNS = 6
# A queue crawls if it needs more builds than this for each change. The peak's pool allows about four.
CRAWL_BUILDS_PER_CHANGE = 8
# After a fault or a push, every build may have to run again, and the first few a second time.
RECOVERY_RUNS = 2
# A server has to lack a change's LFS content for this long. A missing submodule commit is blamed at once.
REFUSAL_SECONDS = 60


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
    reads = run.calls("GET", "/v1/changes/ID", 200)
    shown = [call for call in reads if call["reply"].get("position") == 1]
    behind = grouped((call for call in reads if (call["reply"].get("position") or 0) > 1), target)
    # A promote can put another change in front for a while, so one change may be first more than once.
    for change, calls in groupby(shown, target):
        first, wait, last = list(calls), None, 0.0
        # The change that went ahead of it may never have been read there.
        overtaken = promotes + [call["sent"] for call in behind.get(change, ())]
        for call in statuses[bisect(times, first[0]["at"]) : bisect(times, first[-1]["sent"])]:
            status, sent = call["reply"], call["sent"]
            excused = any(status.get(field) for field in ("paused", *excuses))
            promoted = any(last < at <= sent for at in overtaken)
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


def _hang_seconds(run: Run, wait: Wait) -> float:
    return run.start["job_timeout"] or max(SHORTEST_HANG_SECONDS, 2 * wait.run_seconds)


def _results_of_proof(run: Run, wait: Wait) -> list[float]:
    """When a build of the change, or of main alone, had a result, from the change's first failure on."""
    results, failed_at = [], inf
    for number, build in run.builds.items():
        is_own = build["kind"] == "chain" and build["change"] == wait.change
        reports = run.results(number, "pass", "hang", *FAILURES)
        if (is_own or build["kind"] == "main") and build["state"] in ("passed", "failed") and reports:
            ends = [each["at"] + _hang_seconds(run, wait) * (each["outcome"] == "hang") for each in reports]
            results.append(max(ends))
            if is_own and build["state"] == "failed":
                failed_at = min(failed_at, results[-1])
    return sorted(at for at in results if at >= failed_at)


def stalls_show(run: Run):
    """A proof whose results keep coming is no stall. `progress` still limits its length."""
    for wait in waits(run, "stalled"):
        limit = max(3 * wait.run_seconds + SLACK_SECONDS, SHORTEST_STALL_SECONDS + UNSEEN_SECONDS)
        if wait.seconds <= limit or wait.start <= run.left_0_1_at:
            continue
        end = wait.start + wait.seconds
        results = [at for at in _results_of_proof(run, wait) if wait.start < at < end]
        for since, until in pairwise([wait.start, *results, end]):
            if until - since > limit:
                yield f"change {wait.change} was first for {until - since:.0f} s from {since}, unexplained"


def progress(run: Run):
    """A stall that is shown still has to end. The limit allows for three hangs, and for six runs besides."""
    for wait in waits(run):
        if wait.seconds > 3 * _hang_seconds(run, wait) + 6 * wait.run_seconds + SLACK_SECONDS:
            yield f"change {wait.change} was first for {wait.seconds:.0f} s from {wait.start}, with no pause"


def _run_seconds(run: Run) -> float:
    """As the jobs took, and a second more for a checkout and a push."""
    jobs = grouped(run.jobs, lambda report: report["run"]).values()
    took = [job[-1]["uptime"] - job[0]["uptime"] for job in jobs if job[-1]["outcome"] == "pass"]
    return max(1.15 * run.start["job_seconds"], median(took or [0])) + 1


def _causes_of_pauses(run: Run) -> list[tuple[float, float]]:
    """When a fault struck, the host refused, an admin had paused, or main was red with no fix promoted."""
    spans = [(each["from"], each["to"]) for each in run.entries["outage"] + run.entries["refusing"]]
    refused = (each for each in run.changes.values() if forbidden(run.files(each["commit"])))
    spans += [(run.acknowledged_at(each["id"]), run.ending(each["id"])[1]) for each in refused]
    resumes = run.calls("POST", "/v1/resume", 200)
    for pause in run.calls("POST", "/v1/pause", 200, *UNSETTLED):
        spans.append((pause["sent"], min((c["at"] for c in resumes if c["sent"] > pause["at"]), default=inf)))
    tree = {}
    for index, commit in enumerate(run.line):
        tree |= commit.difference
        if is_broken(tree):
            fixes = [
                call["at"]
                for call in run.calls("POST", "/v1/changes/ID/promote", 200)
                if not is_broken(tree | run.files(run.changes[target(call)]["commit"]))
            ]
            spans.append((run.came[index][0], min([run.came[index + 1][1], *fixes])))
    return spans


def pauses_end(run: Run):
    """A pause is no excuse once its cause is gone."""
    causes, since = _causes_of_pauses(run), None
    limit = SHORTEST_HANG_SECONDS + PACE_RUNS * _run_seconds(run)
    for call in run.calls("GET", "/v1/status", 200):
        if not call["reply"]["paused"] or any(start <= call["sent"] <= end for start, end in causes):
            since = None
        elif call["sent"] - (since := since or call["at"]) > limit:
            yield f"nothing was wrong for {limit:.0f} s from {since}, and it said: {call['reply']['paused']}"
            since = None


def _held_up(run: Run) -> list[tuple[float, float]]:
    """When main or the order was upset, or a change that hangs, is held, is slow or is refused was first."""
    spans = [(entry["sent"], entry["at"]) for entry in [*run.outside.values(), *run.promotes]]
    spans += [(hold["from"], hold["to"]) for hold in run.entries["hold"]]
    spans += [
        (report["at"], report["at"] + SHORTEST_HANG_SECONDS) for report in run.jobs if _by_chance(report)
    ]
    first_at = 0.0
    for change in sorted(run.changes.values(), key=lambda change: change["seq"]):
        not_before, ended_by = run.ending(change["id"])
        files, since = run.files(change["commit"]), max(first_at, run.acknowledged_at(change["id"]))
        if any("/hang-" in path or "/slow-" in path for path in files):
            spans.append((since, ended_by))
        elif any("/missing-" in path and path.endswith(".lfs") for path in files):
            spans.append((since, min(ended_by, since + REFUSAL_SECONDS)))
        first_at = max(first_at, not_before)
    return spans


def _by_chance(report: dict) -> bool:
    return report["outcome"] == "hang" and report["cause"] == "chance" and report["build_kind"] == "chain"


@dataclass
class Pace:
    start: float
    end: float
    ended: int
    # The fewest that a queue which does not crawl would have ended.
    least: int


def paces(run: Run):
    """Stretches with six runs of calm time, a run apart. Changes that ended in between count too."""
    seconds = _run_seconds(run)
    upsets = [(start, end + RECOVERY_RUNS * seconds) for start, end in _causes_of_pauses(run) + _held_up(run)]
    calm = [
        call
        for call in run.calls("GET", "/v1/status", 200)
        if call["reply"]["leader"] and not any(start <= call["sent"] <= end for start, end in upsets)
    ]
    spans = [(run.acknowledged_at(change), *run.ending(change)) for change in run.changes]
    gaps = (call["sent"] - last["sent"] for last, call in pairwise(calm))
    clock = [0, *accumulate(gap * (gap <= UNSEEN_SECONDS) for gap in gaps)]
    for number in range(int(clock[-1] / seconds) - PACE_RUNS + 1):
        calls = calm[bisect(clock, number * seconds) - 1 : bisect(clock, (number + PACE_RUNS) * seconds) + 1]
        start, end = calls[0]["sent"], calls[-1]["at"]
        queued = sum(came < start < not_before for came, not_before, _ in spans)
        ended = sum(start < ended_by < inf and not_before < end for _, not_before, ended_by in spans)
        builds = PACE_RUNS * median(call["reply"]["workers"]["live"] for call in calls) / run.start["shards"]
        yield Pace(start, end, ended, int(min(queued, builds / CRAWL_BUILDS_PER_CHANGE)))


def no_crawl(run: Run):
    for pace in paces(run):
        if pace.ended < pace.least:
            yield f"{pace.ended} changes ended from {pace.start} to {pace.end}, and not {pace.least}"


def carries_on(run: Run):
    """If a node with a healthy peer is cut off, a leader has enough workers before the cut is mended."""
    for outage in run.entries["outage"]:
        late = (outage["from"] + outage["to"]) / 2
        answers = (call for call in run.calls("GET", "/v1/status", 200) if call["at"] < outage["to"])
        led = (call["reply"] for call in answers if late < call["sent"] and call["reply"]["leader"])
        is_able = any(status["workers"]["live"] >= run.start["min_workers"] for status in led)
        if outage.get("survivable") and not is_able:
            yield f"nobody led the workers in the second half of `{outage['of']}` at {outage['from']}"


def queued_at(run: Run, moment: float) -> int:
    """How many changes surely were."""
    return sum(run.acknowledged_at(change) < moment < run.ending(change)[0] for change in run.changes)


def under_load(run: Run):
    """This one is about the trial: a fault that finds the queue empty tests nothing."""
    for outage in run.entries["outage"]:
        if not queued_at(run, outage["from"]):
            yield f"the fault `{outage['of']}` at {outage['from']} found no change queued"


CHECKS = [stalls_show, progress, pauses_end, no_crawl, carries_on, under_load]
