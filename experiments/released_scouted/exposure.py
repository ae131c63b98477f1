"""How much of each queued change's testing is still to come."""

from collections import deque
from dataclasses import dataclass

from experiments.released_scouted.evidence import Evidence, Trial, bits
from experiments.released_scouted.rates import Hiding


@dataclass(slots=True)
class Exposure:
    # The changes for which, in some shard, no build is under way or done that could show a defect.
    unseen: int
    # By bit, for the others: the chance that a defect of theirs would still be hidden. Absent: none.
    hidden: dict[int, float]
    # The changes that were queued when it was measured. Any that came later are unseen too.
    known: int


def measure_exposure(evidence: Evidence, spoilers: dict[int, int], hiding: Hiding, now: float) -> Exposure:
    """`spoilers`: by shard, the changes known to fail there. That shard says little of their company."""
    exposure, spoilt = Exposure(0, {}, evidence.queued), 0
    for members in spoilers.values():
        spoilt |= members

    def cover(left: int, trials: list[Trial], shard: int | None, weight: float) -> int:
        """Credits each change to the first of `trials` that holds it. Returns those in none."""
        for trial in trials:
            if fresh := trial.members & left:
                left ^= fresh
                if trial.live and shard not in trial.ends:
                    share = weight * hiding.after(now - trial.started)
                    for bit in bits(fresh):
                        exposure.hidden[bit] = exposure.hidden.get(bit, 0.0) + share
        return left

    # Most changes are in some build that is sound in every shard.
    sound: list[Trial] = []
    flawed: list[Trial] = []
    for trial in evidence.trials.values():
        if trial.live or trial.complete:
            (flawed if trial.failed_in or trial.members & spoilt else sound).append(trial)
    # Those that were in a flawed build well before any sound one are worked out shard by shard.
    left, rest, earlier, waiting = evidence.queued, 0, 0, deque(flawed)
    for trial in sound:
        while waiting and waiting[0].started < trial.started - hiding.grain:
            earlier |= waiting.popleft().members
        rest |= trial.members & left & earlier
        left &= ~trial.members
    cover(evidence.queued & ~rest, sound, None, 1.0)
    rest |= left
    trials = [
        trial for trial in evidence.trials.values() if trial.members & rest and (trial.live or trial.complete)
    ]
    trials += (Trial(build, members, now, 0) for build, members in evidence.planned.items() if members & rest)
    for shard in range(evidence.shards):
        here = spoilers.get(shard, 0)
        usable = [trial for trial in trials if shard not in trial.failed_in and not trial.members & here]
        exposure.unseen |= cover(rest, usable, shard, 1 / evidence.shards)
    return exposure
