"""How much of each queued change's testing is still to come."""

from dataclasses import dataclass

from tollgate.policy.scouted.evidence import Evidence, bits
from tollgate.policy.scouted.rates import Hiding


@dataclass(slots=True)
class Exposure:
    # The changes for which, in some shard, no build is under way or done that could show a defect.
    unseen: int
    # By bit, for the others: the chance that a defect of theirs would still be hidden. Absent: none.
    hidden: dict[int, float]


def measure_exposure(evidence: Evidence, spoilers: dict[int, int], hiding: Hiding, now: float) -> Exposure:
    """`spoilers`: by shard, the changes known to fail there. That shard says little of their company."""
    usable = [t for t in evidence.trials.values() if t.members & evidence.queued and (t.live or t.complete)]
    # Shards in which nothing has failed are all alike, so one stands for them.
    troubled = {*spoilers, *(shard for trial in usable for shard in trial.failed_in)}
    weights = dict.fromkeys(troubled, 1)
    if calm := [shard for shard in range(evidence.shards) if shard not in troubled]:
        weights[calm[0]] = len(calm)
    exposure = Exposure(0, {})
    hidden = exposure.hidden
    for shard, weight in weights.items():
        left, spoilt = evidence.queued, spoilers.get(shard, 0)
        for trial in usable:
            fresh = trial.members & left
            if not fresh or trial.members & spoilt or shard in trial.failed_in:
                continue
            left ^= fresh
            if shard not in trial.ends:
                share = hiding.after(now - trial.started) * weight / evidence.shards
                for bit in bits(fresh):
                    hidden[bit] = hidden.get(bit, 0.0) + share
        for members in evidence.planned.values():
            if not members & spoilt:
                for bit in bits(members & left):
                    hidden[bit] = hidden.get(bit, 0.0) + weight / evidence.shards
                left &= ~members
        exposure.unseen |= left
    return exposure
