"""Tidy traffic: steady arrivals of small changes, each with at most one thing wrong."""

import random
from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from typing import Any

from tollgate.lab.workloads.workload import (
    AUTHORS,
    BLIND,
    HOUR,
    MINUTE,
    Approve,
    Defect,
    Edit,
    Event,
    Header,
    OutsidePush,
    Withdraw,
    Workload,
)
from tollgate.lab.workloads.zipf import Zipf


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

    def draw(self, name: str, seed: int) -> Workload:
        header = Header(workload=name, seed=seed, **self.header, **(BLIND if self.blind else {}))
        return Workload.in_order(header, *_Traffic(self, header).events(), *self.script)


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
