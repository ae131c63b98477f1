"""The waits of an ideal gate on a workload, as a yardstick for a policy.

That gate has unlimited workers and no flakes, faults or stragglers, but keeps the promises and the queue's
order. It knows of a defect once a run begun at the change's approval would have shown it, and starts a
change's last build once everything that will drop out ahead is known. It ignores pushes past the gate.
A lucky guess or a shuffled test order can beat it, so it is no strict bound.
"""

import math
from collections.abc import Iterator

from tollgate.lab.workloads.workload import Approve, Edit, Withdraw, Workload

# The ideal gate recognises a hang after this many runs.
HANG_RUNS = 1.5


def floor_percentiles(workload: Workload) -> tuple[float, float]:
    """The median and the 99th percentile, in minutes."""
    waits = sorted(_ideal_waits(workload)) or [0.0]
    return round(waits[len(waits) // 2], 1), round(waits[len(waits) * 99 // 100], 1)


def _ideal_waits(workload: Workload) -> Iterator[float]:
    header = workload.header
    slowest_shard = header.run_seconds * (1 + header.run_spread * (header.shards - 1) / (header.shards + 1))
    withdrawals = {event.id: event.at for event in workload.events if isinstance(event, Withdraw)}
    main = _Main(header.run_seconds)
    # When the last change that drops out was known to, and when the last change left the queue.
    known_at = ended_at = 0.0
    for change in workload.approvals:
        fails_after = main.time_to_failure(change)
        lands = fails_after == math.inf
        end = max(ended_at, max(change.at, known_at) + (slowest_shard if lands else fails_after))
        withdrawn_at = withdrawals.get(change.id, math.inf)
        if withdrawn_at < end:
            known_at = max(known_at, min(withdrawn_at, change.at + fails_after))
            ended_at = max(ended_at, withdrawn_at)
            continue
        if lands:
            main.land(change)
        else:
            known_at = max(known_at, change.at + fails_after)
        ended_at = end
        yield (end - change.at) / 60


class _Main:
    def __init__(self, run_seconds: float) -> None:
        self._run_seconds = run_seconds
        # Each landed change, with itself and those that it was made on.
        self._landed: dict[str, set[str]] = {}
        self._writers: dict[Edit, str] = {}

    def time_to_failure(self, change: Approve) -> float:
        """In a build on main as it stands. Infinite if that passes."""
        landed = self._landed.keys()
        if change.after and change.after not in landed:
            return 0.0
        family = self._family(change)
        if any(self._writers.get(edit, change.id) not in family for edit in change.edits):
            return 0.0
        shares = (
            HANG_RUNS if defect.kind == "hang" else defect.at
            for defect in change.defects
            if defect.chance == 1 and landed >= set(defect.with_) and landed.isdisjoint(defect.unless)
        )
        return self._run_seconds * min(shares, default=math.inf)

    def land(self, change: Approve) -> None:
        self._landed[change.id] = self._family(change)
        self._writers |= dict.fromkeys(change.edits, change.id)

    def _family(self, change: Approve) -> set[str]:
        return {change.id} | self._landed.get(change.after or "", set())
