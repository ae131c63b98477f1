"""How many good changes get a failing verdict on a day with outages, per million changes.

Two kinds of suspect meet an outage: one whose build it has struck, and one that had just flaked.
Each is played through the gate. How many changes become such suspects is assumed, and so is the mix of trees.
"""

from collections import Counter
from dataclasses import dataclass, replace
from random import Random
from typing import Any, Literal, get_args

from tollgate.lab.verdicts.play import Play
from tollgate.lab.verdicts.rates import Tally
from tollgate.lab.verdicts.runs import Runs
from tollgate.lab.verdicts.worlds import Setting, World

DAY_MINUTES, OUTAGE_MINUTES = 1440, (1.0, 60.0)
BUILDS_A_CHANGE, FLAKES = 2.3, 0.02
# The share of good changes that a flake or another's break makes suspects, and the span in which `Runs` puts
# an outage that is near one.
SUSPECTED, NEAR_MINUTES = 0.05, 150

Kind = Literal["struck", "near"]
# For each outage of a day: how many suspects of each kind there are per change.
SUSPECTS: dict[Kind, float] = {
    "struck": BUILDS_A_CHANGE * sum(OUTAGE_MINUTES) / 2 / DAY_MINUTES,
    "near": SUSPECTED * NEAR_MINUTES / DAY_MINUTES,
}
JOBS: dict[str, dict[str, Any]] = {
    "stops": {},
    "stops, shuffled": {"shuffled": True},
    "goes on": {"goes_on": True},
    "goes on, shuffled": {"goes_on": True, "shuffled": True},
}
# A fifth of all trees reach the test ten minutes sooner or later than their prefix.
_TREES: list[dict[str, Any]] = [{}] * 16 + [
    {delay: 10, "catches_up": catches_up}
    for delay in ("with_delay", "without_delay")
    for catches_up in (False, True)
]
# first: it had a failing verdict. confirmed: the full proof bore that out, so only a pull request returns.
# for good: no rebuild overturned it either.
Figure = Literal["first", "confirmed", "for good", "undecided"]


@dataclass(frozen=True)
class Day:
    # How many suspects of each kind were played, and how many of them count for each figure.
    suspects: Counter[Kind]
    found: Counter[tuple[Kind, Figure]]

    def __add__(self, other: "Day") -> "Day":
        return Day(self.suspects + other.suspects, self.found + other.found)

    def per_million(self, figure: Figure) -> tuple[float, float]:
        """At one outage a day: the rate, and an upper bound with at least 90% confidence."""
        counts = {kind: self.found[kind, figure] for kind in self.suspects}
        tallies = {kind: Tally(self.suspects[kind], count, count, count) for kind, count in counts.items()}
        rate = sum(SUSPECTS[kind] * each.rate for kind, each in tallies.items())
        return rate, sum(SUSPECTS[kind] * each.upper_bound for kind, each in tallies.items())


def world_of(kind: Kind, job: str | None, seed: int, *, named: bool = False) -> World:
    """With no `job`, the seeds take each in turn."""
    tree, names = _TREES[seed % len(_TREES)], [job] if job else list(JOBS)
    world = World("one" if kind == "struck" else "any", flaked_first=kind == "near", named=named)
    how = tree | JOBS[names[seed // len(_TREES) % len(names)]]
    return replace(world, outage_minutes=OUTAGE_MINUTES, other_flakes=FLAKES, **how)


def play_day(
    kind: Kind, setting: Setting, seeds: range, job: str | None = None, *, named: bool = False
) -> Day:
    found = Counter[tuple[Kind, Figure]]()
    for seed in seeds:
        world, random = world_of(kind, job, seed, named=named), Random(seed)
        play = Play(world, setting, Runs(world, random, tilted=False), random)
        ending = play.run()
        holds = play.has_failed, ending == "failed", ending == "failed" and not play.is_overturned_later()
        figures = zip(get_args(Figure), (*holds, ending == "undecided"), strict=True)
        found.update((kind, figure) for figure, counts in figures if counts)
    return Day(Counter({kind: len(seeds)}), found)
