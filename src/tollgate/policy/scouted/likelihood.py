"""How much likelier each build's outcome is, if it has the defect that one failure may have shown."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from tollgate.core.model import HUNG
from tollgate.policy.scouted.evidence import INSTANT, Evidence, Failure, Flags, Floats, Indexes
from tollgate.policy.scouted.job import ABORTED, MANY, UNNAMED, Job

# These are the chances that a slow machine puts a defect off, and that a whole shard misses it.
LATE, MISSED = 0.03, 0.0005
# Within this share of a run, a failure with no name is taken to stop every shard until one outlasts it.
EARLY = 0.25
# So many blurs past its moment, a defect is yet to show with these chances. The moment is itself in doubt,
# and that error is the same for all builds, so silence counts late.
SILENCE = ((1, 2, 3, 4), (1, 0.4, 0.08, 0))
# A failure within so many blurs of the moment is on time.
ON_TIME = 2.5
# The share of a run before a job's first test.
STARTUP = 0.05


class Pattern(NamedTuple):
    """How a defect shows: after so many seconds, in one shard or in all, and stopping this share of them."""

    seconds: float
    is_broad: bool = False
    stops: float = 0.0


@dataclass(frozen=True)
class Likelihood:
    evidence: Evidence
    job: Job
    # Any failure up to this time has been heard of.
    heard_until: float

    def pattern(self, anchor: Failure, own: list[Failure]) -> Pattern:
        """Returns the pattern of the defect to which these failures seem due."""
        build = anchor.build
        # The other shards may not have failed yet, and never will in a build that stops at the first.
        if anchor.sign == UNNAMED:
            ran = (build.ended_at or self.heard_until) - (build.began_at or 0)
            is_broad = anchor.shards > 1 or ran < min(1.5 * anchor.seconds, EARLY * self.job.run)
        elif anchor.sign in (HUNG, MANY, ABORTED):
            is_broad = anchor.sign == ABORTED
        else:
            # A test that is broken in one shard may also flake in another, but that stops neither.
            is_broad = any(each.shards > 1 + (not each.stopped) for each in own) or bool(
                anchor.stopped and build.symptoms
            )
        hides_all = is_broad or anchor.sign == MANY or (anchor.sign == UNNAMED and self.job.moving > 0.7)
        stops = 1.0 if hides_all else any(each.stopped for each in own) / build.shards
        return Pattern(sorted(each.seconds for each in own)[len(own) // 2], is_broad, stops)

    def same_shard(self, pattern: Pattern) -> float:
        """The chance that a failure with the same sign, but another cause, is in a shard that fits."""
        moving = self.job.moving
        return 1.0 if pattern.is_broad else moving + (1 - moving) / self.evidence.reach.shape[1]

    def fits(self, anchor: Failure, pattern: Pattern, alike: list[Failure]) -> Floats:
        """Rates each failure, from 0 to 1, by how well its moment and its shard go with the pattern."""
        job = self.job
        apart = np.log(np.array([each.seconds for each in alike]) / pattern.seconds) / job.blur
        anytime = 1.0 if anchor.sign == HUNG else LATE if pattern.is_broad else max(job.shuffled, LATE)
        fits = anytime + (1 - anytime) * np.exp(-0.5 * np.maximum(abs(apart) - ON_TIME, 0) ** 2)
        if not pattern.is_broad and anchor.sign != MANY:
            fits *= np.where([each.shard == anchor.shard for each in alike], 1, job.moving)
        return np.where([bool(each.build.focus) for each in alike], 1.0, fits)

    @cached_property
    def ran(self) -> Floats:
        """Has the seconds that each shard of each row ran, or infinity if it ran every test."""
        reach = np.ascontiguousarray(self.evidence.reach.T)
        return np.where(np.isnan(reach), self.heard_until - self.evidence.began, reach)

    @cached_property
    def _progress(self) -> tuple[Floats, Floats]:
        """Has the logarithm of `ran`, and the chance that a shuffled test has yet to show by then."""
        reach = self.ran
        left = np.interp(reach / self.job.run, (STARTUP, 1), (1, 0))
        if self.job.names_vary:
            # A defect's first test comes at any time, and each of the others at any time after that.
            left *= 1 - np.log(np.maximum(left, MISSED))
        return np.log(np.maximum(reach, INSTANT)), left

    def silences(self, anchor: Failure, pattern: Pattern, rows: Indexes) -> Floats:
        """Returns, for each build, the chance that the defect has not shown if it is there."""
        job, (reach, left), (blurs, chances) = self.job, self._progress, SILENCE
        reach = reach.take(rows, axis=1)
        quiet = np.interp(reach, [math.log(pattern.seconds) + each * job.blur for each in blurs], chances)
        if anchor.sign == HUNG:
            # Under a parallel runner, a hung test leaves its shard talking until the others have ended.
            quiet = np.maximum(quiet, 0.5)
        elif not pattern.is_broad:
            either = quiet + job.shuffled * (left.take(rows, axis=1) - quiet)
            # All builds have the same order, so a small chance that it is shuffled must not add up.
            quiet = either if job.shuffled > 0.5 else np.maximum(quiet, either)
        quiet = np.where(reach == math.inf, MISSED, np.maximum(quiet, LATE))
        if pattern.is_broad:
            return np.asarray(quiet.min(axis=0))
        # Other shards pass before a silence shows, and nameless failures can't be told apart.
        anywhere = quiet.max(axis=0) if anchor.sign in (HUNG, UNNAMED) else quiet.sum(axis=0) / len(quiet)
        unseen = job.moving * anywhere + (1 - job.moving) * quiet[anchor.shard]
        # A defect may fail several tests, and whichever comes first then stops the shard before the others.
        # If tests keep their shards, `reach` allows for that.
        may_be_hidden = min(job.shuffled, job.moving) > 0.5 and anchor.sign not in (HUNG, UNNAMED)
        return np.where(self._was_stopped[rows], 1, unseen) if may_be_hidden else np.asarray(unseen)

    @cached_property
    def _was_stopped(self) -> Flags:
        """Tells, for each row, whether a failure stopped one of its shards."""
        stopped = np.zeros(len(self.evidence.tops), np.bool_)
        for row, failures in self.evidence.failures.items():
            stopped[row] = any(each.stopped for each in failures)
        return stopped
