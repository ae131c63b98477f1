"""What a commit's failures leave to its next approval, so that a retry is no new lottery."""

from msgspec import Struct

# A change that fails half of its runs passes so often in a row under once in 100.
MOST_PASSES = 7
MOST_SHARDS = 32


class PassesOwed(Struct, frozen=True, omit_defaults=True, gc=False):
    passes: int = 0
    # If all of those failures were timeouts: the longest. A pass that takes longer shows that none hung.
    stopped_after: float = 0.0
    # If jobs have `paths`: the digest and the number of each shard that failed. Those passes must run them.
    shards: tuple[tuple[str, int], ...] = ()

    def plus(self, other: "PassesOwed") -> "PassesOwed":
        parts = [each for each in (self, other) if each.passes]
        limits = [each.stopped_after for each in parts]
        stopped_after = max(limits, default=0.0) if all(limits) else 0.0
        shards = tuple(dict.fromkeys(shard for each in parts for shard in each.shards))[-MOST_SHARDS:]
        return PassesOwed(min(self.passes + other.passes, MOST_PASSES), stopped_after, shards)

    def given(self, longest_pass: float) -> int:
        """How many are owed once a pass has taken so many seconds."""
        return 0 if 0 < self.stopped_after < longest_pass else self.passes


NOTHING_OWED = PassesOwed()
