"""The named workloads. The same name and seed always give the same events."""

import random
from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import accumulate
from typing import Any

from tollgate.errors import TollgateError
from tollgate.lab.workload import (
    Approve,
    Defect,
    Edit,
    Event,
    Fault,
    FaultKind,
    FaultTarget,
    FlakeRate,
    Header,
    OutsidePush,
    Withdraw,
    Workload,
)

MINUTE, HOUR = 60, 3600
AUTHORS = 2600


@dataclass(frozen=True)
class Recipe:
    about: str
    # Stretches of steady traffic: hours, and approvals an hour.
    traffic: tuple[tuple[float, float], ...]
    # Shares of all changes.
    broken: float = 0.03
    near_pairs: float = 0.004
    far_pairs: float = 0.001
    conflicts: float = 0.005
    stacked: float = 0.0
    withdrawn: float = 0.0
    # Zipf exponent of the components' popularity.
    heat: float = 0.9
    # Share of authors who write all the broken changes.
    careless: float = 1.0
    # Jobs give only an exit status, at the very end.
    blind: bool = False
    header: dict[str, Any] = field(default_factory=dict)
    script: tuple[Event, ...] = ()


class Zipf:
    def __init__(self, size: int, exponent: float) -> None:
        self._bounds = list(accumulate(rank**-exponent for rank in range(1, size + 1)))

    def pick(self, draw: float) -> int:
        """The rank, from 0, for a uniform draw in [0, 1)."""
        return min(bisect_right(self._bounds, draw * self._bounds[-1]), len(self._bounds) - 1)


class _Traffic:
    """Draws the approvals of one workload."""

    def __init__(self, recipe: Recipe, header: Header) -> None:
        self.recipe, self.header = recipe, header
        self.random = random.Random(f"tollgate {header.workload} {header.seed}")
        self.components = Zipf(header.components, recipe.heat)
        self.authors = Zipf(AUTHORS, 0.6)
        self.taken = {
            e for event in recipe.script if isinstance(event, Approve | OutsidePush) for e in event.edits
        }
        self.approvals: list[Approve] = []

    def events(self) -> Iterator[Event]:
        for at in self._arrivals():
            approval = self._approval(at)
            self.approvals.append(approval)
            yield approval
            if self.random.random() < self.recipe.withdrawn:
                yield Withdraw(at=round(at + self.random.expovariate(1 / (10 * MINUTE)), 1), id=approval.id)

    def _arrivals(self) -> Iterator[float]:
        end = 0.0
        for hours, hourly in self.recipe.traffic:
            at, end = end, end + hours * HOUR
            while (at := at + self.random.expovariate(hourly / HOUR)) < end:
                yield round(at, 1)

    def _approval(self, at: float) -> Approve:
        recipe, draw = self.recipe, self.random.random
        size = 1 + bisect_right((0.75, 0.93), draw())
        edits = [self._free_slot(self.components.pick(draw())) for _ in range(size)]
        number = self.authors.pick(draw())
        author, after = f"a{number}", None
        defects: tuple[Defect, ...] = ()
        last_hour = self.approvals[bisect_right(self.approvals, at - HOUR, key=lambda other: other.at) :]
        broken = recipe.broken / recipe.careless if number % round(1 / recipe.careless) == 0 else 0.0
        shares = (broken, recipe.near_pairs, recipe.far_pairs, recipe.conflicts, recipe.stacked)
        if last_hour:
            other = self.random.choice(last_hour)
            match bisect_right(list(accumulate(shares)), draw()):
                case 0:
                    defects = (self._defect(edits[0][0]),)
                case 1:
                    defects = (self._defect(edits[0][0], other.id),)
                    edits.append(self._free_slot(other.edits[0][0]))
                case 2:
                    defects = (self._defect(edits[0][0], other.id),)
                case 3:
                    edits.append(other.edits[0])
                case 4:
                    parent = self.random.choice(last_hour[-10:])
                    author, after = parent.author, parent.id
        name = f"c{len(self.approvals) + 1}"
        return Approve(at=at, id=name, author=author, edits=tuple(edits), defects=defects, after=after)

    def _free_slot(self, component: int) -> Edit:
        """A slot that nobody has edited, in another component if this one is nearly full."""
        header = self.header
        while True:
            for _ in range(50):
                edit = (component, self.random.randrange(header.files), self.random.randrange(header.slots))
                if edit not in self.taken:
                    self.taken.add(edit)
                    return edit
            component = self.components.pick(self.random.random())

    def _defect(self, component: int, *partners: str) -> Defect:
        if self.random.random() >= 0.6:
            component = self.random.randrange(self.header.components)
        test = f"c{component}/t{self.random.randrange(20)}"
        if self.random.random() < 0.05:
            test = f"flaky/{self.random.randint(1, 19)}"
        at = 1.0 if self.recipe.blind else round(self.random.uniform(0.02, 1), 3)
        return Defect(test=test, at=at, with_=partners)


def generate(name: str, seed: int = 1) -> Workload:
    if name not in RECIPES:
        raise TollgateError(f"no workload is called {name}; choose from: {', '.join(RECIPES)}")
    return cook(RECIPES[name], name, seed)


def cook(recipe: Recipe, name: str, seed: int) -> Workload:
    blind: dict[str, Any] = {"test_names": False, "flake_at": 1.0} if recipe.blind else {}
    header = Header(workload=name, seed=seed, **recipe.header, **blind)
    events = [*_Traffic(recipe, header).events(), *recipe.script]
    return Workload(header, tuple(sorted(events, key=lambda event: event.at)))


def _fault(minute: float, kind: FaultKind, target: FaultTarget, minutes: float, **size: Any) -> Fault:
    return Fault(at=minute * MINUTE, kind=kind, target=target, seconds=minutes * MINUTE, **size)


def _bad_push(hour: float, *unless: str) -> OutsidePush:
    defect = Defect(test="c1999/t1", at=0.3, unless=unless)
    return OutsidePush(at=hour * HOUR, id="p1", edits=((1999, 0, 0),), defects=(defect,))


def _red_main(broken_hour: float, fixed_hour: float) -> tuple[Event, ...]:
    fix = Approve(at=fixed_hour * HOUR, id="fix", author="a0", edits=((1999, 1, 0),))
    return _bad_push(broken_hour, "fix"), fix


_FAULTS = (
    _fault(50, "kill", "leader", 20),
    _fault(80, "kill", "machine", 30, share=0.1),
    _fault(120, "pause", "leader", 20),
    _fault(150, "wipe", "store", 10),
    _fault(180, "kill", "cell", 15),
    _fault(210, "kill", "store", 10, count=2),
    _fault(250, "cut", "machine", 15, share=0.05),
    _fault(280, "rewind", "store", 10),
    _fault(310, "kill", "git", 5),
)
_STORM = (
    FlakeRate(at=1 * HOUR, rate=0.2),
    FlakeRate(at=3 * HOUR, rate=0.02),
    _bad_push(4.5),
    OutsidePush(at=5.2 * HOUR, id="p2", edits=((1999, 1, 0),), reverts="p1"),
)
_PEAK = Recipe("six hours at 350 approvals an hour", ((6, 350),))
_MESSY: dict[str, Any] = {"stacked": 0.08, "withdrawn": 0.01}
_UNEVEN = {"run_spread": 0.1}

RECIPES = {
    "smoke": Recipe(
        "one hour on 240 workers, with many defects",
        ((1, 40),),
        broken=0.08,
        near_pairs=0.04,
        conflicts=0.03,
        header={"workers": 240, "components": 100},
    ),
    "quiet": Recipe("eight hours at 15 an hour", ((8, 15),)),
    "peak": _PEAK,
    "peak-blind": replace(_PEAK, about="peak, and jobs give only an exit status, at the end", blind=True),
    "peak-messy": replace(
        _PEAK,
        about="peak with 5% broken, stacks, withdrawals and uneven runs",
        broken=0.05,
        header={"run_spread": 0.15},
        **_MESSY,
    ),
    "burst": Recipe("an hour at 1,000 between calmer ones", ((1, 150), (1, 1000), (3, 300))),
    "messy-blind": Recipe(
        "blind jobs, stacks, withdrawals and uneven runs", ((5, 350),), blind=True, header=_UNEVEN, **_MESSY
    ),
    "flood": Recipe(
        "250 approvals in six minutes, then peak, with conflicts and stacks",
        ((0.1, 2500), (3, 350)),
        conflicts=0.02,
        stacked=0.1,
        header=_UNEVEN,
    ),
    "storm": Recipe(
        "two hours of 20% flakes, then a bad push and its revert",
        ((7, 320),),
        broken=0.05,
        near_pairs=0.008,
        header=_UNEVEN,
        script=_STORM,
    ),
    "red-main": Recipe("a bad push, and its fix half an hour later", ((4, 350),), script=_red_main(1, 1.5)),
    "overload": Recipe("six hours at 900 an hour", ((6, 900),)),
    "peak-faults": replace(_PEAK, about="peak while every kind of process fails", script=_FAULTS),
    "tenfold": Recipe(
        "3,500 an hour on 30,000 workers",
        ((3, 3500),),
        near_pairs=0.002,
        far_pairs=0.0001,
        header={"workers": 30_000, "components": 25_000},
    ),
    "light-faults": Recipe(
        "the faults of peak-faults, at 15 an hour on 240 workers",
        ((6, 15),),
        header={"workers": 240, "components": 100},
        script=_FAULTS,
    ),
    "midday": Recipe("six hours at 100 an hour", ((6, 100),)),
    "rush": Recipe("four hours at 550 an hour", ((4, 550),), header=_UNEVEN),
    "hot": replace(_PEAK, about="peak, crowded into a few projects", heat=1.3, near_pairs=0.008),
    "tangled": replace(_PEAK, about="peak with many pairs in unrelated projects", far_pairs=0.005),
    "careless": replace(_PEAK, about="peak, and a tenth of the authors break everything", careless=0.1),
    "spikes": Recipe("three spikes of 200 approvals", ((0.05, 4000), (1.5, 120)) * 3, header=_UNEVEN),
    "late-fix": Recipe("a bad push, and its fix two hours later", ((5, 300),), script=_red_main(1, 3)),
    "tight": replace(_PEAK, about="peak on 1,500 workers", header={"workers": 1500}),
    "unsharded": replace(_PEAK, about="peak with builds of one shard", header={"workers": 750, "shards": 1}),
    "small": Recipe(
        "a team with 8 workers and ten-minute runs of one shard",
        ((8, 20),),
        broken=0.05,
        near_pairs=0.01,
        header={"workers": 8, "shards": 1, "run_minutes": 10, "components": 30, **_UNEVEN},
    ),
    "tiny": Recipe("8 workers, enough for two builds", ((24, 2),), header={"workers": 8, "components": 30}),
}
