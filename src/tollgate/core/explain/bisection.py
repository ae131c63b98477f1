"""Finds the landed change that a failed one clashes with, by bisecting main's history.

Point k is the failed change on top of the first k changes that landed since it forked. Point 0 is its commit
alone, and the last point is the tree that failed it. With C as the partner:

    landed      A     B     C     D
    point    0     1     2     3     4
             pass  pass  pass  fail  fail

A wrong name sends an author to the wrong colleague, so that boundary is then tested again from both sides.
The passing side runs the partner's tests too, in case the job selects by diff.
"""

from collections.abc import Collection, Sequence
from typing import Literal, NamedTuple

from tollgate.core.model import Build, LandedWork

# A round splits the remaining points this many times. The latest landings are the likeliest.
PROBES_A_ROUND, RECENT_POINTS = 7, 8
# A test that fails half the time would give such a boundary less than once in 500 times.
FAILURES_BEFORE_CONTROLS, CONTROLS, FAILURES_BESIDE_CONTROLS = 2, 4, 2
# The search gives up once the commit alone has failed so often in tests that are not the verdict's.
MOST_OTHER_FAILURES = 3


class Wanted(NamedTuple):
    point: int
    # It runs all shards, and not only the one that failed the change.
    is_whole: bool = False
    # It also runs the tests of the next landed change, which its tree lacks.
    is_control: bool = False
    # It runs the failed change's tests without that change.
    is_bare: bool = False


class Conclusion(NamedTuple):
    """`repeat_passed` has no partner to look for. `unclear` has given up."""

    kind: Literal["fails_alone", "repeat_passed", "partner", "unclear"]
    # This build shows it. For a partner, `point` is the first that fails, and `control` a pass of the one
    # before.
    build: Build | None = None
    point: int = 0
    control: Build | None = None


class Bisection:
    """`probes` are the builds that have passed or failed, each with what it tested.

    `guesses` are the changes that the policy takes for partners. They are tried first.
    """

    def __init__(
        self,
        verdict: Build,
        landed: Sequence[LandedWork],
        probes: Sequence[tuple[Wanted, Build]],
        guesses: Collection[int],
    ) -> None:
        self._verdict, self._landed = verdict, landed
        self._bare = [build for wanted, build in probes if wanted.is_bare]
        probes = [(wanted, build) for wanted, build in probes if not wanted.is_bare]
        self._guessed = [point for point, each in enumerate(landed, 1) if each.change in guesses]
        self._failed = [(wanted.point, build) for wanted, build in probes if build.state == "failed"]
        self._tried_whole = {wanted.point for wanted, _ in probes if wanted.is_whole}
        # If tests move between shards, one shard's pass says nothing.
        self._tests_move = any(
            self._is_alike(build) and _failed_shard(build) != _failed_shard(verdict)
            for _, build in self._failed
        )
        self._passed = [
            (wanted, build)
            for wanted, build in probes
            if build.state == "passed" and not (build.only and self._tests_move)
        ]
        self.passed_alone = next((b for wanted, b in self._passed if wanted.point == 0 and not b.only), None)

    def next(self) -> list[Wanted] | Conclusion:
        """The probes of the present round that have no result yet, or else how the search ends."""
        step = self._between_landings() if self.passed_alone else self._alone()
        if isinstance(step, Conclusion) or not self._tests_move:
            return step
        return [wanted._replace(is_whole=True) for wanted in step]

    def _alone(self) -> list[Wanted] | Conclusion:
        """Tries the commit alone, since most failed changes are simply broken.

        It takes two failures with a control between them, which one outage can't cause.
        """
        alike = [build for _, build in self._failed if self._is_alike(build)]
        if alike and not (control := next((each for each in self._bare if each.state == "passed"), None)):
            is_hopeless = len(self._bare) >= MOST_OTHER_FAILURES
            return Conclusion("unclear") if is_hopeless else [Wanted(0, is_whole=True, is_bare=True)]
        if alike and control and control.ended_index < alike[-1].started_index:
            return Conclusion("fails_alone", alike[-1])
        if len(self._failed) - len(alike) >= MOST_OTHER_FAILURES:
            return Conclusion("unclear")
        return [Wanted(0, is_whole=bool(self._passed))]

    def _between_landings(self) -> list[Wanted] | Conclusion:
        last = len(self._landed)
        low, pass_at_low = max(
            ((wanted.point, build) for wanted, build in self._passed), key=lambda each: each[0]
        )
        if low == last:
            return Conclusion("repeat_passed", pass_at_low)
        # The failure does not follow the history. If tests have no names, one such may be any flake.
        strays = sum(point <= low and self._is_alike(build) for point, build in self._failed)
        if strays > (0 if _failed_test(self._verdict) else 1):
            # Or else the test has moved to a shard that was left out.
            return Conclusion("unclear") if low in self._tried_whole else [Wanted(low, is_whole=True)]
        high = min((point for point, _ in self._failed if point > low), default=last)
        if high > low + 1:
            guessed = sorted({at for each in self._guessed for at in (each - 1, each) if low < at < high})
            return [Wanted(point) for point in guessed or _splits(low, high, last)]
        return self._confirm(high)

    def _confirm(self, point: int) -> list[Wanted] | Conclusion:
        failed = [build for at, build in self._failed if at == point]
        # A change that was carried never passed without those behind it, so it may fail for its own reason.
        end = _end_of_landing(self._landed, point)
        if end > point and all(at != end for at, _ in self._failed):
            return [Wanted(end)]
        if len(failed) < FAILURES_BEFORE_CONTROLS:
            return [Wanted(point)] * (FAILURES_BEFORE_CONTROLS - len(failed))
        controls = [b for wanted, b in self._passed if wanted.is_control and wanted.point == point - 1]
        whole = next((build for build in controls if not build.only), None)
        # An outage that has ended since would explain the earlier failures, and not these.
        beside = sum(any(control.id < build.id for control in controls) for build in failed)
        wanted = [] if whole else [Wanted(point - 1, is_whole=True, is_control=True)]
        wanted += [Wanted(point - 1, is_control=True)] * (CONTROLS - len(controls) - len(wanted))
        wanted += [Wanted(point)] * (FAILURES_BESIDE_CONTROLS - beside)
        return wanted or Conclusion("partner", failed[-1], point, whole)

    def _is_alike(self, build: Build) -> bool:
        return _failed_test(build) == _failed_test(self._verdict)


def _splits(low: int, high: int, last: int) -> list[int]:
    """Points between the two, evenly spaced by the logarithm of their age."""
    if high - low - 1 <= PROBES_A_ROUND:
        return list(range(low + 1, high))
    old, new = (last - point + RECENT_POINTS for point in (low, high))
    ages = (new * (old / new) ** (step / (PROBES_A_ROUND + 1)) for step in range(1, PROBES_A_ROUND + 1))
    return sorted({min(max(last + RECENT_POINTS - round(age), low + 1), high - 1) for age in ages})


def _end_of_landing(landed: Sequence[LandedWork], point: int) -> int:
    while point < len(landed) and landed[point].after == landed[point - 1].after:
        point += 1
    return point


def _failed_test(build: Build) -> str | None:
    return build.failure.test if build.failure else None


def _failed_shard(build: Build) -> int | None:
    return build.failure.shard if build.failure else None
