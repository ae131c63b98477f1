"""What the stages of one round of planning share."""

import math
from dataclasses import dataclass
from functools import cached_property

from tollgate.core.planner import Planner
from tollgate.policy.scouted.blame import Blame, Hunt
from tollgate.policy.scouted.evidence import Evidence
from tollgate.policy.scouted.job import MANY, Job
from tollgate.policy.scouted.line import Line
from tollgate.policy.scouted.tuning import Tuning

# The share of the pool that scouts leave to the chain.
LEFT_BY_SCOUTS = 0.04
KNOWN_FROM = 0.8
# So many approvals in a run never make the chain thin.
FEW_CHANGES = 32
# Most doubts are settled within so many runs, by builds that were already running.
SETTLES_WITHIN = 0.06
# A day is busy if this share of a cheap batch arrives in the usual time to gather one.
BUSY_FROM = 0.38
# A line can settle late only if so many changes are queued.
SETTLES_LATE_FROM = 128


@dataclass(frozen=True)
class Round:
    planner: Planner
    tuning: Tuning
    job: Job
    line: Line
    evidence: Evidence
    blame: Blame
    # The columns at which the chain must end, and scouts.
    window_end: int
    horizon: int

    @cached_property
    def settles_late(self) -> bool:
        """Whether the line is long and settles late, so that many proofs would be begun in vain."""
        return (
            self.job.names_vary
            and not self.job.names_all
            and self.line.end - self.line.head >= SETTLES_LATE_FROM
        )

    @cached_property
    def is_thin(self) -> bool:
        """Whether to build only what landing needs. A busy pool must keep room for proofs and restarts."""
        line, tuning = self.line, self.tuning
        # A change waits up to about two runs, so a longer queue is as heavy a load.
        in_a_run = max(self.changes_a_run, (line.end - line.head) / 2)
        is_heavy = in_a_run > tuning.thin_from * self.planner.capacity + FEW_CHANGES
        return is_heavy or self.settles_late or not tuning.own_builds

    @cached_property
    def changes_a_run(self) -> int:
        return 2 * self.line.approved_since(self.planner.now - self.job.run / 2)

    @cached_property
    def patience(self) -> float:
        """How many times as long to gather a batch. It saves few workers unless many changes come."""
        cheap, gathered = self.tuning.cheap_batch, self.tuning.gather[0] * self.changes_a_run
        # Until some builds have passed, the length of a run is a guess.
        is_busy = (
            gathered > BUSY_FROM * cheap and self.job.straggling < math.inf and not self.job.names_no_tests
        )
        return min(max(cheap / gathered, 1), 2) if is_busy else 1

    @cached_property
    def placed_batch_masks(self) -> float:
        if self.job.names_vary:
            return self.tuning.varied_placed_masks if self.job.is_deep else math.inf
        return (
            self.tuning.nameless_placed_masks if self.job.names_no_tests else self.tuning.placed_batch_masks
        )

    @cached_property
    def stoppers(self) -> dict[int, int]:
        """Has, for each shard, the changes that are known to stop it, as bits."""
        stoppers: dict[int, int] = {}
        for hunt in self.blame.hunts.values():
            chances, pattern = hunt.finding.chances, hunt.finding.pattern
            if pattern.stops == 1 or (pattern.stops and self.job.moving < 0.5):
                known = (each for each in chances if chances[each] > KNOWN_FROM and each >= self.line.head)
                bits = sum(1 << column - self.evidence.first for column in known)
                for shard in range(self.planner.shards) if pattern.stops == 1 else [hunt.anchor.shard]:
                    stoppers[shard] = stoppers.get(shard, 0) | bits
        return stoppers

    @cached_property
    def lasting_hunts(self) -> list[Hunt]:
        """Has the hunts that the builds which were already running have not settled."""
        since = self.planner.now - SETTLES_WITHIN * self.job.run
        hunts = (each for each in self.blame.hunts.values() if not each.is_over)
        return [each for each in hunts if (each.anchor.build.began_at or 0) + each.anchor.seconds <= since]

    @cached_property
    def unplaced_stoppers(self) -> list[tuple[int, int]]:
        """Shards, each with some changes as bits, of which one is known to stop it."""
        found = []
        for hunt in self.lasting_hunts if self.job.moving < 0.5 else ():
            chances = hunt.finding.chances
            likely = {
                each: chances[each] for each in chances if chances[each] > 0.01 and each >= self.line.head
            }
            if hunt.finding.pattern.stops and sum(likely.values()) > KNOWN_FROM >= max(likely.values()):
                found.append((hunt.anchor.shard, sum(1 << each - self.evidence.first for each in likely)))
        return found

    def shard_of(self, hunt: Hunt) -> int | None:
        """One in which its defect is sure to show, in any tree."""
        keeps_to_it = self.job.moving < 0.1 and hunt.anchor.sign != MANY
        return hunt.anchor.shard if keeps_to_it or hunt.finding.pattern.is_broad else None

    def has_room_for_scouts(self, count: int, shards: tuple[int, ...]) -> bool:
        planner = self.planner
        spare = planner.free_workers - int(LEFT_BY_SCOUTS * planner.capacity) * planner.shards
        return spare >= count * (len(shards) or planner.shards)
