"""Finds the builds that an outage struck, without waiting a run for one of their trees to pass.

Blame would otherwise put them down to a few changes that they happen to hold, and rebuild the chain for each.
"""

from collections.abc import Iterator, Mapping
from functools import reduce
from itertools import groupby
from operator import and_

from tollgate.core.verdicts.outages import FAILURES_IN_A_ROW, FURTHER_FACTOR

from experiments.whole_queue_blame.inference.evidence import Failure, Observation


def struck(
    failure: Failure,
    observations: Mapping[int, Observation],
    holds: Mapping[int, int],
    queued: int,
    now: float,
) -> Iterator[int]:
    """The builds that began in a row and failed like this one, though no queued change is in them all."""

    def has_failed_alike(each: Observation) -> bool | None:
        """None if it has not run for long enough to tell."""
        if any(other.signature == failure.signature and other.seconds <= longest for other in each.failures):
            return True
        ran = (each.build.ended_at or now) - (each.build.began_at or now)
        return False if ran > longest else None

    longest = FURTHER_FACTOR * failure.seconds
    in_order = sorted(observations.values(), key=lambda each: each.build.started_index)
    told = [(alike, each.build.id) for each in in_order if (alike := has_failed_alike(each)) is not None]
    for alike, group in groupby(told, key=lambda pair: pair[0]):
        row = [id for _, id in group]
        if alike and len(row) >= FAILURES_IN_A_ROW and not reduce(and_, map(holds.__getitem__, row), queued):
            yield from row
