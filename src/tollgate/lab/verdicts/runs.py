"""Draws one suspect's test system, and how each build goes in it. Times are seconds.

A build meets the test system once, at its *exposure*. The first build starts at `START`.
"""

import math
from random import Random
from typing import Literal, NamedTuple

from tollgate.core.model import Outcome
from tollgate.lab.verdicts.worlds import World

MINUTE, START = 60.0, 10_000.0
GIVEN_UP_AT = START + 12 * 60 * MINUTE
# A shard takes this long, give or take a tenth. A pass is the slowest of four, so its median is longer.
RUN = 35 * MINUTE
SHORTEST, USUAL = 0.9 * RUN, 1.07 * RUN
# A silence is a symptom after the first of these. A job is stopped once it is past both of the others.
SILENT_AFTER, STOPPED_SILENT, STOPPED_AFTER = 5 * MINUTE, 10 * MINUTE, 60 * MINUTE
USUAL_SILENCE = 2 * MINUTE
# To find rare verdicts, chance is tilted against each suspect by one of these. Its builds pass so many times
# as often as in truth, and its controls fail so many times as often. The first keeps every weight under 4.
TILTS = ((1.0, 1.0), (0.55, 0.6), (0.3, 0.4), (0.1, 0.6))

Tree = Literal["with", "without", "other"]
# failed: by the full proof. returned: it failed before its proof, which then cleared it.
Ending = Literal["failed", "returned", "cleared", "undecided"]


class Course(NamedTuple):
    """From a build's start."""

    exposed: float
    # When a failure would show.
    shown: float
    # When the shard with the test would pass, and the last of the others.
    ends: float
    rest_ends: float


class Fate(NamedTuple):
    """Of the shard with the test."""

    outcome: Outcome
    ends_at: float
    # When it is reported silent, if it is struck and hangs for long enough.
    silent_at: float | None = None
    # Its longest silence.
    silence: float = USUAL_SILENCE


class Runs:
    def __init__(self, world: World, random: Random, *, tilted: bool) -> None:
        self._world, self._random = world, random
        # For each tilt that might have been used: how much likelier it makes the draws so far.
        self._odds = dict.fromkeys(TILTS if tilted and self.is_by_chance else TILTS[:1], 1.0)
        self._tilt = random.choice(list(self._odds))
        self._share = max(random.betavariate(0.7, 0.9), 0.02)
        if world.cause == "aimed":
            self._share = 0.1
        self.first = self.course("with")
        # From the first failure until the change ahead has ended.
        self.wait_for_prefix = random.uniform(0, 2 * RUN) if world.has_change_ahead else 0
        origin = START + (0 if world.quiet else self.first.exposed)
        length = self._outage_length()
        offset = random.uniform(-30, 120) * MINUTE if world.cause == "any" else -random.random() * length
        self._outages = [(origin + offset, origin + offset + length)]
        if world.cause == "aimed":
            self._outages = [
                (START + self.first.rest_ends + 2 * MINUTE, START + self.first.rest_ends + 6 * MINUTE)
            ]
        if world.cause == "two":
            again = self._outages[0][1] + random.uniform(0, 120 * MINUTE)
            self._outages.append((again, again + self._log_uniform(5, 240 * MINUTE)))
        self._period = self._log_uniform(10, 60 * MINUTE)
        self._spell = random.uniform(0.1, 0.9) * self._period
        self._spell_began = origin - random.random() * self._spell

    def _outage_length(self) -> float:
        if not (span := self._world.outage_minutes):
            return self._log_uniform(5, 240 * MINUTE)
        # A long outage strikes more builds, so it is the likelier to be the one that struck this one.
        power = 2 if self._world.cause == "one" else 1
        return MINUTE * math.pow(self._random.uniform(span[0] ** power, span[1] ** power), 1 / power)

    def _log_uniform(self, least: float, most: float) -> float:
        return least * math.pow(most / least, self._random.random())

    def course(self, tree: Tree) -> Course:
        world, draw, uniform = self._world, self._random.random, self._random.uniform
        length, rest = RUN * (0.9 + 0.2 * draw()), RUN * (0.9 + 0.2 * draw() ** (1 / 3))
        share = {"test": draw() if world.shuffled else self._share, "start": 0, "set-up": 0.2}[world.exposure]
        if world.uneven:
            length *= uniform(1.5, 3) if draw() < 0.01 else 1
            rest *= uniform(1.5, 3) if draw() < 0.03 else 1
            share = share if world.shuffled else min(share * uniform(0.8, 1.2), 1)
        # A run without the suspect lasts as long as usual.
        delay, saved = self._delay(tree), world.without_delay * MINUTE
        exposed = delay + share * (length - saved)
        longer = 0 if world.catches_up else delay - saved
        ends = max(length + longer, exposed)
        shows_at_once = world.exposure == "test" and not world.goes_on
        return Course(exposed, exposed if shows_at_once else ends, ends, rest + longer)

    def _delay(self, tree: Tree) -> float:
        world = self._world
        if tree == "other" and world.other_delay is not None:
            return world.other_delay * MINUTE
        return (world.with_delay if tree == "with" else world.without_delay) * MINUTE

    @property
    def is_by_chance(self) -> bool:
        """Whether the time makes no difference."""
        return self._world.cause in ("flake", "sick")

    def bad_until(self, at: float, tree: Tree) -> float | None:
        """None if a build that is exposed now gets through."""
        if self.is_by_chance:
            return math.inf if self._strikes(tree) else None
        if self._world.cause == "flapping":
            left = self._spell - (at - self._spell_began) % self._period
            return at + left if left > 0 else None
        return next((end for begin, end in self._outages if begin <= at <= end), None)

    def fate(self, began: float, course: Course, tree: Tree, bad_until: float | None, patience: int) -> Fate:
        world = self._world
        silence = world.with_delay * MINUTE if world.quiet and tree == "with" else USUAL_SILENCE
        if bad_until is None:
            return Fate("passed", began + course.ends, None, silence)
        if not world.hang:
            return Fate("failed", began + course.shown)
        quiet_from, wakes = began + course.shown, bad_until if world.hang == "waits" else math.inf
        stopped = max(quiet_from + patience * STOPPED_SILENT, began + patience * STOPPED_AFTER)
        silent_at = quiet_from + SILENT_AFTER if quiet_from + SILENT_AFTER < wakes else None
        if wakes >= stopped:
            return Fate("timeout", stopped, silent_at, stopped - quiet_from)
        waited = wakes - began - course.exposed
        return Fate("passed", began + course.ends + waited, silent_at, max(silence, waited))

    def _strikes(self, tree: Tree) -> bool:
        true = self._world.flake or 1 / 3

        def chance(tilt: tuple[float, float]) -> float:
            return {"with": 1 - tilt[0] * (1 - true), "without": tilt[1] * true, "other": true}[tree]

        strikes = self._random.random() < chance(self._tilt)
        for tilt in self._odds:
            self._odds[tilt] *= chance(tilt) / true if strikes else (1 - chance(tilt)) / (1 - true)
        return strikes

    @property
    def weight(self) -> float:
        """For how many suspects this one counts."""
        return len(self._odds) / sum(self._odds.values())

    @property
    def outlasts_a_pass(self) -> bool:
        """Whether a build can be struck that waits for the pass of one which began after the first."""
        if self.is_by_chance or self._world.cause == "flapping":
            return True
        return START + self.quickest_pass + self.soonest_exposure <= self._outages[-1][1]

    @property
    def quickest_pass(self) -> float:
        """No build without the suspect passes in less time."""
        saved = 0 if self._world.catches_up else self._delay("without") - self._delay("other")
        return SHORTEST - max(saved, 0)

    @property
    def soonest_exposure(self) -> float:
        """Of a build with the suspect."""
        world = self._world
        share = {"test": 0 if world.shuffled else self._share, "start": 0, "set-up": 0.2}[world.exposure]
        return self._delay("with") + share * (0.8 if world.uneven else 1) * (
            SHORTEST - self._delay("without")
        )
