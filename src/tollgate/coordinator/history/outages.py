"""Tells the failures of a short outage from flakes.

An outage fails a test in every build that runs it, until it ends. So failures that follow each other, with no
pass begun in between, show no flake. Not just any pass counts, since a job may select its tests.
"""

import math
from collections.abc import Iterable
from itertools import groupby, pairwise
from typing import NamedTuple

# When a build began, and its id, since many begin in one step.
Turn = tuple[float, float]


class Failure(NamedTuple):
    test: str
    began: Turn
    build: int
    # From then on, a failure of the test is another event.
    over: Turn


def over(began: Turn, ended_at: float, passes: Iterable[tuple[int, float, float]]) -> Turn:
    """`passes` speak for the tests of the failed build. Each is an id, a start and an end."""
    # A pass that began earlier dates no recovery, so the failure then stands for one more run.
    turns = (
        (start, id) if (start, id) >= began else (ended_at + end - start, math.inf)
        for id, start, end in passes
    )
    return min(turns, default=(2 * ended_at - began[0], math.inf))


def struck_builds(failures: Iterable[Failure]) -> set[int]:
    struck = set[int]()
    for _, alike in groupby(sorted(failures), lambda failure: failure.test):
        for earlier, later in pairwise(alike):
            if later.began < earlier.over:
                struck |= {earlier.build, later.build}
    return struck
