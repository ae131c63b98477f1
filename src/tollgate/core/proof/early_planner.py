"""Says when to start the builds that the short rule needs. No promise rests on this.

A long queue waits for the slowest of its suspects, so each gets spares for builds that are lost or straggle.
All times are in runs. See journal/large-days.md and journal/timing-of-proofs.md.
"""

import math
import statistics
from bisect import bisect_left
from itertools import islice
from typing import NamedTuple

from tollgate.core.model import Build, Change
from tollgate.core.proof.early_verdict import CONTROLS, FAILURES, OVERDUE, SPREAD
from tollgate.core.proof.forecast import GOES_ON_FOR, Case, Lengths, seen_case, time_saved
from tollgate.core.proof.four_steps import Proof
from tollgate.core.proof.full_planner import uneven
from tollgate.core.state import State

# The first builds start in pairs, this far apart.
PAIR, GAP = 2, 0.03
# After so long, a lost spare is seldom replaced in time to help, so only one is kept.
SPARES_WITHIN = 0.3
# Past each of these numbers of changes that wait for a suspect, one more control starts with the first.
MORE_CONTROLS_AT = (500, 2000)
# Past the first of them, a hang gets so many spares. Over its hour, a third of its builds may be lost.
HANG_SPARES = 7
# At most so many live builds, and so many live controls, are replaced because they will hardly serve.
MOST_REPLACED = 3
# Later controls start this far apart, until the rule has had its time.
CONTROL_GAP, LONGEST = 0.2, 1.6
# More builds start, so far apart, if each is expected to bring the late failure forward by so much.
LATE_GAP, WORTH_A_BUILD = 0.04, 0.015
LEAST_RUN_SECONDS = 1.0


class Starts(NamedTuple):
    builds: int = 0
    controls: int = 0
    # Ask again then, even if no build has news.
    wake_at: float | None = None


class ShortRulePlanner:
    """Plans the builds of a suspect that has no veto."""

    def __init__(self, proof: Proof, now: float, spares: int, change: Change, lengths: Lengths) -> None:
        state = proof.state
        more_controls = bisect_left(MORE_CONTROLS_AT, len(state.queue) - state.position(change))
        self._first_controls = CONTROLS + max(1 + more_controls, spares - 1)
        self._may_hang = more_controls > 0 and any(each.silent_index for each in state.builds_of(change))
        self._lengths = lengths
        self._proof, self._now, self._spares = proof, now, spares
        self._failures, self._passed = proof.failures, proof.passed_controls
        runs = [proof.state.trend.median_run_seconds, *(each.seconds for each in self._passed[:1])]
        self._run = max(runs) or _first_guess(proof.state, now)
        self._live = self._counted([each for each in proof.tries if each.live])
        self._tries = sorted((*self._failures, *self._live), key=lambda each: each.id)
        may_pass = self._counted([each for each in proof.controls if each.may_pass], are_controls=True)
        self._hopeful = sorted((*self._passed, *may_pass), key=lambda each: each.id)
        if len(self._failures) >= FAILURES // 2:
            lengths.note(change.id, statistics.median(each.seconds for each in self._failures) / self._run)

    def _counted(self, live: list[Build], *, are_controls: bool = False) -> list[Build]:
        """All but the first few that will hardly serve. If there are more, so might their replacements."""

        def is_unlikely_to_serve(build: Build) -> bool:
            if are_controls:
                return bool(build.symptoms) or not self._is_on_time(build)
            # A hang takes longer than any run.
            return not (build.silent_index or self._is_on_time(build))

        replaced = {each.id for each in islice(filter(is_unlikely_to_serve, live), MOST_REPLACED)}
        return [each for each in live if each.id not in replaced]

    def starts(self) -> Starts:
        now = self._now
        if not self._hopeful:
            return Starts(max(0, PAIR - len(self._tries)), 1, now + GAP * self._run)
        lacking = self._lacking()
        build_at = self._after(self._tries, GAP) if lacking else self._late_build_at()
        control_at = self._next_control_at()
        wakes = [at if at > now else now + GAP * self._run for at in (build_at, control_at)]
        running = (each for each in (*self._live, *self._hopeful) if each.live and self._is_on_time(each))
        wake_at = min([*wakes, *map(self._overdue_at, running)])
        builds = min(PAIR, lacking or 1) if build_at <= now else 0
        return Starts(builds, 1 if control_at <= now else 0, wake_at if wake_at < math.inf else None)

    def _began_at(self, build: Build) -> float:
        return min(self._now if build.began_at is None else build.began_at, self._now)

    def _overdue_at(self, build: Build) -> float:
        return self._began_at(build) + OVERDUE * self._run

    def _is_on_time(self, build: Build) -> bool:
        return self._now < self._overdue_at(build)

    def _age(self, build: Build) -> float:
        return (self._now - self._began_at(build)) / self._run

    def _after(self, builds: list[Build], gap: float) -> float:
        """When to start another. Waiting builds would all begin together, and a clock may go back."""
        if not builds or builds[-1].planned_at > self._now:
            return self._now
        due = builds[-1].planned_at + gap * self._run
        return max(due, self._now + GAP * self._run) if builds[-1].state == "waiting" else due

    def _lacking(self) -> int:
        """How many more builds it takes for the count of failures."""
        spares, within = (HANG_SPARES, 1.0) if self._may_hang else (self._spares, SPARES_WITHIN)
        spares = min(spares, FAILURES - len(self._failures))
        if len(self._tries) >= FAILURES and self._age(self._tries[0]) > within:
            spares = min(spares, 1)
        return max(0, FAILURES + spares - len(self._tries))

    def _next_control_at(self) -> float:
        if len(self._passed) >= CONTROLS:
            return math.inf
        if len(self._hopeful) < self._first_controls:
            return self._after(self._hopeful, GAP)
        if self._age(self._hopeful[0]) > LONGEST:
            return math.inf
        return self._after(self._hopeful, uneven(CONTROL_GAP, len(self._hopeful)))

    @property
    def _left(self) -> float:
        """The time until a control passes. Some may be spoilt, so this goes by a later one of the first."""
        return 0.0 if self._passed else max(GAP, 1 - self._age(self._hopeful[: self._first_controls - 1][-1]))

    def _late_build_at(self) -> float:
        """When to add a build, so that the failures are spread, and one ends after a control's pass."""
        starts = [self._now if each.started_at is None else each.started_at for each in self._tries]
        if max(starts) - min(starts) < SPREAD * self._run:
            return max(
                self._after(self._tries, GAP), min(min(starts), self._now) + (SPREAD + GAP) * self._run
            )
        first_pass = min((each.ended_index for each in self._passed), default=math.inf)
        if any(each.ended_index > first_pass for each in self._failures):
            return math.inf
        # A hang ends long after any pass.
        if any(each.silent_index for each in self._live):
            return math.inf
        if (due := self._after(self._tries, LATE_GAP)) > self._now:
            return due
        ages = [*map(self._age, self._live)]
        is_worth_it = time_saved(self._cases(ages), ages, self._left, LATE_GAP) >= WORTH_A_BUILD
        return self._now if is_worth_it else self._now + LATE_GAP * self._run

    def _cases(self, ages: list[float]) -> list[Case]:
        if self._failures:
            return [seen_case([each.seconds / self._run for each in self._failures], ages)]
        goes_on = any(each.named_at for each in self._live)
        return self._lengths.cases(GOES_ON_FOR if goes_on else 0.0)


def _first_guess(state: State, now: float) -> float:
    """Until a build has passed, the oldest running one is taken to be half done."""
    oldest = state.builds[min(state.live_builds)].started_at if state.live_builds else None
    return max(2 * (now - (now if oldest is None else oldest)), LEAST_RUN_SECONDS)
