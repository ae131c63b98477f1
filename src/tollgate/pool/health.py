"""Tells a bad machine from a bad day.

Each machine has a running log-likelihood ratio (a CUSUM) of "it spoils most of its builds" against "it
does as the other machines do now". A red main or a broken change fails builds everywhere, which makes
each failure unsurprising. And a second strike counts only once a build has passed elsewhere since the
first, so that one event which takes several builds down is one strike.
"""

import math
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass
from statistics import fmean

# The share of its builds that a bad machine is taken to spoil.
BAD_RATE = 0.9
LEAST_NORMAL_RATE = 0.03
# A machine like the others crosses this less than once in e**12 builds.
THRESHOLD = 12.0
PASS_CREDIT = math.log((1 - LEAST_NORMAL_RATE) / (1 - BAD_RATE))
RECENT_BUILDS = 100
# A sudden rise shows in these before it moves the mean of all the recent ones.
LATEST_BUILDS = 10
DOUBTFUL_STREAK = 3
FIRST_QUARANTINE_SECONDS = 300.0
LONGEST_QUARANTINE_SECONDS = 3600.0


@dataclass(slots=True)
class Standing:
    score: float = 0.0
    strikes: int = 0
    passes_at_last_strike: int = -1
    quarantine_seconds: float = FIRST_QUARANTINE_SECONDS


class Health:
    def __init__(self) -> None:
        self._standings: dict[str, Standing] = {}
        self._recent: deque[tuple[str, bool]] = deque(maxlen=RECENT_BUILDS)
        self._passes = 0
        # Builds spoiled in a row, by machine.
        self._streaks: Counter[str] = Counter()

    def doubtful(self, machines: int) -> list[str]:
        """Not yet shown to be bad, but no place for a retry, on which a change's verdict may rest.

        Streaks on more than a quarter of the `machines` are a bad day, such as a red main, and are forgotten.
        """
        found = [machine for machine, streak in self._streaks.items() if streak >= DOUBTFUL_STREAK]
        if len(found) <= max(1, machines // 4):
            return found
        self._streaks.clear()
        return []

    def passed(self, machines: Iterable[str]) -> None:
        """Every shard of a build passed on these."""
        self._passes += 1
        for machine in machines:
            self._recent.append((machine, False))
            del self._streaks[machine]
            if standing := self._standings.get(machine):
                standing.score -= PASS_CREDIT
                if standing.score <= 0:
                    del self._standings[machine]

    def spoiled(self, machine: str) -> int:
        """A build failed or was lost here. Returns its strikes if they are too many for chance, else 0."""
        self._streaks[machine] += 1
        elsewhere = [bad for other, bad in self._recent if other != machine]
        standing = self._standings.setdefault(machine, Standing())
        if not self._recent or self._recent[-1] != (machine, True):
            self._recent.append((machine, True))
        if elsewhere and standing.passes_at_last_strike != self._passes:
            rates = (fmean(elsewhere), fmean(elsewhere[-LATEST_BUILDS:]), LEAST_NORMAL_RATE)
            normal_rate = min(max(rates), BAD_RATE)
            standing.score += math.log(BAD_RATE / normal_rate)
            standing.strikes += 1
            standing.passes_at_last_strike = self._passes
        return standing.strikes if standing.score >= THRESHOLD else 0

    def sentence(self, machine: str) -> float:
        """How long to keep it out. It returns on probation, and a relapse doubles the time."""
        standing = self._standings[machine]
        seconds = standing.quarantine_seconds
        standing.quarantine_seconds = min(2 * seconds, LONGEST_QUARANTINE_SECONDS)
        standing.score = THRESHOLD / 2
        return seconds
