"""Learns from recent passes when a shard is hung: it is well past their length, and well past their silence.

All times are seconds since the shard's job started. The gate learns the limit and the worker applies it.
"""

import math

from msgspec import Struct, field

# No job runs longer than this, unless it has a timeout of its own.
FIXED_LIMIT_SECONDS = 7200.0
RECENT_PASSES = 100
# The longest tenth of passes are left out as stragglers. They still print, so they need no allowance.
LENGTH_QUANTILE = 0.9
LENGTH_FACTOR = 1.2
# Silence is all that tells a hang from a slow job, so the longest is kept, for one or two such spans.
SILENCE_SPAN_PASSES = 500
SILENCE_FACTOR = 1.5
SILENCE_MARGIN_SHARE = 0.1
SILENCE_MARGIN_SECONDS = 5.0
# A timeout is excused once a pass has been nearly as silent.
EXCUSED_FACTOR = 1.2
LEAST_LIMIT_SECONDS = 30.0
# A job that passes this quickly had nothing to do, which says little of how long its work takes.
IDLE_PASS_SECONDS = 1.0
LEAST_IDLE_LIMIT_SECONDS = 120.0
# A suite may really have grown slower. So each further try at main, or at an approved commit, gets longer.
PATIENCE_FACTOR = 4
MOST_PATIENCE = 1024
# A running shard is not sent a new limit that is this close to its own.
TOLERANCE = 0.1


class HangLimit(Struct, frozen=True, gc=False):
    length: float = math.inf
    silence: float = math.inf

    def silent_at(self, last_output: float) -> float:
        """When the silence becomes a symptom, if nothing more is printed."""
        return last_output + self.silence

    def hung_at(self, last_output: float, patience: int = 1) -> float:
        """When the shard times out, if nothing more is printed."""
        return max(patience * self.length, last_output + patience * self.silence)

    def is_close(self, other: "HangLimit") -> bool:
        pairs = ((self.length, other.length), (self.silence, other.silence))
        return all(math.isclose(mine, theirs, rel_tol=TOLERANCE) for mine, theirs in pairs)


UNLEARNT = HangLimit()


class Passes(Struct, gc=False):
    """What the recent passes of one shard were like."""

    lengths: list[float] = field(default_factory=list)
    count: int = 0
    # The longest silence in this span of passes, and in the one before.
    silence: float = 0.0
    earlier_silence: float = 0.0

    def add(self, seconds: float, silence: float) -> None:
        self.lengths.append(round(seconds, 2))
        del self.lengths[:-RECENT_PASSES]
        self.count += 1
        if self.count % SILENCE_SPAN_PASSES == 0:
            self.silence, self.earlier_silence = 0.0, self.silence
        self.silence = max(self.silence, silence)

    @property
    def longest_silence(self) -> float:
        return max(self.silence, self.earlier_silence)

    @property
    def limit(self) -> HangLimit:
        length = sorted(self.lengths)[round(LENGTH_QUANTILE * (len(self.lengths) - 1))]
        least = LEAST_IDLE_LIMIT_SECONDS if length < IDLE_PASS_SECONDS else LEAST_LIMIT_SECONDS
        silence = max(
            SILENCE_FACTOR * self.longest_silence + SILENCE_MARGIN_SHARE * length,
            self.longest_silence + SILENCE_MARGIN_SECONDS,
        )
        return HangLimit(max(LENGTH_FACTOR * length, least), silence)

    def excuses(self, silence: float) -> bool:
        """Whether a shard that was stopped after such a silence might have passed, by what is known now."""
        return silence <= EXCUSED_FACTOR * self.longest_silence
