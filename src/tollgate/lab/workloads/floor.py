"""The waits of an ideal gate on a workload, as a yardstick for a policy.

That gate has unlimited workers and no flakes or stragglers, but keeps the promises and the queue's order.
It knows of a defect once a run begun at the change's approval would have shown it, and starts a change's
last build once everything that will drop out ahead is known. A push past the gate restarts its builds. It
waits out a main that is red until a revert, and the loss of all workers.
A lucky guess or a shuffled test order can beat it, so it is no strict bound.
"""

import math
from collections.abc import Callable, Iterator

from tollgate.lab.workloads.workload import HOUR, Approve, Edit, OutsidePush, Withdraw, Workload

# A hang is suspected after this share of a run in silence, and failed so long after its start.
SUSPECTED_AFTER, HUNG_SECONDS = 0.25, HOUR

# Gets when a defect was known, when its prefix was, the seconds to its failure and those of a pass.
ProvedAt = Callable[[float, float, float, float], float]


def floor_percentiles(
    workload: Workload, proved_at: ProvedAt | None = None, lag: float = 0
) -> tuple[float, float]:
    """The median and the 99th percentile, in minutes."""
    waits = sorted(ideal_waits(workload, proved_at, lag)) or [0.0]
    return round(waits[len(waits) // 2], 1), round(waits[len(waits) * 99 // 100], 1)


def ideal_waits(workload: Workload, proved_at: ProvedAt | None = None, lag: float = 0) -> Iterator[float]:
    """In minutes. A less ideal gate proves each failed test, and knows of it `lag` seconds late."""
    header = workload.header
    slowest_shard = header.run_seconds * (1 + header.run_spread * (header.shards - 1) / (header.shards + 1))
    withdrawals = {event.id: event.at for event in workload.events if isinstance(event, Withdraw)}
    main = _Main(header.run_seconds)
    outages = _outages(workload)
    stops = sorted([*outages, *_pushes(workload)])
    # When the last change that drops out was known to, and when the last change left the queue.
    known_at = ended_at = 0.0
    for change in workload.approvals:
        shows_after, fails_after = main.times_to_failure(change)
        lands = fails_after == math.inf
        proof = proved_at if 0 < shows_after == fails_after < math.inf else None
        shows_after += lag * (shows_after > 0)
        start, length = max(change.at, known_at), slowest_shard if lands else fails_after
        for began, over in (*stops, (math.inf, math.inf)):
            done = proof(change.at + shows_after, start, length, slowest_shard) if proof else start + length
            if began < (end := max(ended_at, done)):
                start = max(start, over)
        withdrawn_at = withdrawals.get(change.id, math.inf)
        if withdrawn_at < end:
            known_at = max(known_at, min(withdrawn_at, change.at + shows_after))
            ended_at = max(ended_at, withdrawn_at)
            continue
        if lands:
            main.land(change)
        else:
            resumed = (over for began, over in outages if began < change.at + shows_after)
            known_at = max(known_at, max([change.at, *resumed]) + shows_after)
        ended_at = end
        yield (end - change.at) / 60


def _outages(workload: Workload) -> list[tuple[float, float]]:
    """From when until when there are no workers."""
    return [
        (fault.at, fault.at + fault.seconds)
        for fault in workload.outages
        if fault.target in ("machine", "worker") and fault.share == 1 and fault.seconds is not None
    ]


def _pushes(workload: Workload) -> list[tuple[float, float]]:
    """For each push past the gate, from when until when no build counts."""
    pushes = [event for event in workload.events if isinstance(event, OutsidePush)]
    reverted_at = {push.reverts: push.at for push in pushes}
    return [(push.at, reverted_at.get(push.id, push.at) if push.defects else push.at) for push in pushes]


class _Main:
    def __init__(self, run_seconds: float) -> None:
        self._run_seconds = run_seconds
        # Each landed change, with itself and those that it was made on.
        self._landed: dict[str, set[str]] = {}
        self._writers: dict[Edit, str] = {}

    def times_to_failure(self, change: Approve) -> tuple[float, float]:
        """When a build on main as it stands shows trouble, and when it fails. Infinite if it passes."""
        landed, family = self._landed.keys(), self._family(change)
        conflicts = any(self._writers.get(edit, change.id) not in family for edit in change.edits)
        if conflicts or (change.after and change.after not in landed):
            return 0.0, 0.0
        shows = fails = math.inf
        for defect in change.defects:
            if defect.chance == 1 and landed >= set(defect.with_) and landed.isdisjoint(defect.unless):
                hangs = defect.kind == "hang"
                shows = min(shows, self._run_seconds * (defect.at + SUSPECTED_AFTER * hangs))
                fails = min(fails, HUNG_SECONDS if hangs else self._run_seconds * defect.at)
        return shows, fails

    def land(self, change: Approve) -> None:
        self._landed[change.id] = self._family(change)
        self._writers |= dict.fromkeys(change.edits, change.id)

    def _family(self, change: Approve) -> set[str]:
        return {change.id} | self._landed.get(change.after or "", set())
