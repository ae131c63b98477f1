"""Everyday trouble at a large company: preempted machines, short outages and pushes from outside.

The seed draws when each strikes. As in `untidy`, the order of the draws is part of each workload.
"""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from tollgate.lab.workloads.untidy import FieldRecipe
from tollgate.lab.workloads.workload import HOUR, MINUTE, Event, Fault, FlakeRate, OutsidePush, Workload

PREEMPTIONS_AN_HOUR = 4
# The traits of a job on a parallel runner. The seed draws how many processes it has.
PARALLEL_JOB = {
    "jitter": 0.2,
    "stragglers": 0.015,
    "keep_going": True,
    "order": "shuffled",
    "sharding": "moving",
    "startup": 0.05,
}

# Draws the events of a day of so many hours.
Trouble = Callable[[random.Random, float], Iterator[Event]]


@dataclass(frozen=True)
class EverydayRecipe:
    about: str
    day: FieldRecipe
    trouble: Trouble

    def draw(self, name: str, seed: int) -> Workload:
        chance = random.Random(f"everyday/{seed}")
        header = PARALLEL_JOB | {"processes": chance.choice((1, 4, 8))} | self.day.header
        hours = sum(hours for hours, _ in self.day.traffic)
        return replace(self.day, header=header, script=tuple(self.trouble(chance, hours))).draw(name, seed)


def spot_machines(chance: random.Random, hours: float) -> Iterator[Event]:
    yield from _preemptions(chance, hours, 0.06)
    yield OutsidePush(at=round(chance.uniform(0.3, 0.8) * hours * HOUR), id="p1", edits=((2499, 0, 0),))


def short_outages(chance: random.Random, _hours: float) -> Iterator[Event]:
    """Two of them come back within a run or so, which is the hard case for a proof."""
    minutes = [chance.uniform(40, 380) for _ in range(5)]
    for minute in (*minutes, minutes[0] + 15, minutes[1] + 45):
        yield _outage(chance, minute)
    yield FlakeRate(at=2.5 * HOUR, rate=0.15)
    yield FlakeRate(at=4 * HOUR, rate=0.025)


def trouble_at_the_peak(chance: random.Random, hours: float) -> Iterator[Event]:
    yield from _preemptions(chance, hours, 0.05)
    yield _outage(chance, chance.uniform(80, 150))
    yield Fault(at=100 * MINUTE, kind="kill", target="leader", seconds=10 * MINUTE)


def _preemptions(chance: random.Random, hours: float, share_an_hour: float) -> Iterator[Fault]:
    """A steady trickle, and once a fifth of the pool."""
    share = share_an_hour / PREEMPTIONS_AN_HOUR
    for minute in range(7, round(hours * 60), 60 // PREEMPTIONS_AN_HOUR):
        at = (minute + chance.random()) * MINUTE
        yield Fault(at=at, kind="kill", target="machine", seconds=4 * MINUTE, share=share)
    at = chance.uniform(0.3, 0.7) * hours * HOUR
    yield Fault(at=at, kind="kill", target="machine", seconds=10 * MINUTE, share=0.2)


def _outage(chance: random.Random, minute: float) -> Fault:
    """Every job fails for up to ten minutes."""
    seconds = chance.uniform(1, 10) * MINUTE
    return Fault(at=minute * MINUTE, kind="sour", target="machine", seconds=seconds, share=1.0)
