"""Says when a silent shard is a suspect, and when it is hung.

Nothing tells a hang from a quiet rebuild. So silence beyond that of recent passes is only a symptom, and a
shard is stopped only once it is also past its job's `hang_after_seconds`.

All times are seconds since the shard's job started. The gate learns the limit and the worker applies it.
"""

import math

from msgspec import Struct, field

from tollgate.base.config import HANG_AFTER_SECONDS, Job
from tollgate.core.thresholds import Thresholds

# No job runs longer than this, unless its own settings allow more, or some pass took about as long.
FIXED_LIMIT_SECONDS = 2 * HANG_AFTER_SECONDS
# A hung shard has been silent for at least this share of `hang_after_seconds`.
SILENT_SHARE = 1 / 6
# The longest tenth of passes are left out as stragglers. They still print, so they need no allowance.
LENGTH_QUANTILE = 0.9
LENGTH_FACTOR = 1.2
SILENCE_FACTOR = 1.5
SILENCE_MARGIN_SHARE = 0.1
SILENCE_MARGIN_SECONDS = 5.0
# A running shard is not sent a new limit that is this close to its own.
TOLERANCE = 0.1


class HangLimit(Struct, frozen=True, gc=False):
    length: float = math.inf
    silence: float = math.inf

    def silent_at(self, last_output: float) -> float:
        """When the silence becomes a symptom, if nothing more is printed."""
        return last_output + self.silence

    def hung_at(self, job: Job, last_output: float, timeout_factor: int = 1) -> float:
        """When the shard is stopped as hung, if nothing more is printed."""
        if job.timeout_seconds:
            return math.inf
        length, silence = job.hang_after_seconds, SILENT_SHARE * job.hang_after_seconds
        if self != UNLEARNT:
            length, silence = max(length, self.length), max(silence, self.silence)
        return max(timeout_factor * length, last_output + timeout_factor * silence)

    def at_least(self, job: Job) -> "HangLimit":
        """The same limit, with a length of at least the job's `hang_after_seconds`."""
        return HangLimit(max(self.length, job.hang_after_seconds), self.silence)

    def is_close(self, other: "HangLimit") -> bool:
        pairs = ((self.length, other.length), (self.silence, other.silence))
        return all(math.isclose(mine, theirs, rel_tol=TOLERANCE) for mine, theirs in pairs)


UNLEARNT = HangLimit()


def widest(limits: list[HangLimit]) -> HangLimit:
    return HangLimit(max(each.length for each in limits), max(each.silence for each in limits))


def fixed_limit(job: Job, timeout_factor: int = 1, learnt: HangLimit = UNLEARNT) -> float:
    """When a shard is stopped even if it still prints."""
    usual = timeout_factor * max(FIXED_LIMIT_SECONDS, 2 * job.hang_after_seconds)
    return job.timeout_seconds or (usual if learnt.length == math.inf else max(usual, learnt.length))


class RecentPasses(Struct, gc=False):
    """What the recent passes of one shard were like."""

    lengths: list[float] = field(default_factory=list)
    count: int = 0
    # These are the longest silences in this span of passes, and in the one before.
    silence: float = 0.0
    earlier_silence: float = 0.0

    def add(self, seconds: float, silence: float, thresholds: Thresholds) -> None:
        self.lengths.append(round(seconds, 2))
        longest = max(self.lengths)
        del self.lengths[: -thresholds.recent_runs]
        # Tests that outlast the fixed limit are still on main, however seldom they are selected.
        if longest > max(thresholds.long_pass_seconds, *self.lengths):
            self.lengths[0] = longest
        self.count += 1
        if self.count % thresholds.silence_span_passes == 0:
            self.silence, self.earlier_silence = 0.0, self.silence
        self.silence = max(self.silence, silence)

    @property
    def longest_silence(self) -> float:
        return max(self.silence, self.earlier_silence)

    @property
    def limit(self) -> HangLimit:
        length = sorted(self.lengths)[round(LENGTH_QUANTILE * (len(self.lengths) - 1))]
        silence = max(
            SILENCE_FACTOR * self.longest_silence + SILENCE_MARGIN_SHARE * length,
            self.longest_silence + SILENCE_MARGIN_SECONDS,
        )
        # Once a retry has landed a suite that outlasts the fixed limit, main must be able to pass it too.
        if (longest := max(self.lengths)) > FIXED_LIMIT_SECONDS:
            length = longest
        return HangLimit(LENGTH_FACTOR * length, silence)
