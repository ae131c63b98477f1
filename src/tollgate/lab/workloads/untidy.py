"""Untidy traffic, modelled on real repositories: wandering rates, sprawling changes, stacks, pairs and needs.

The order of the random draws is part of each workload. Changing it voids every recorded figure.
"""

import itertools
import math
import random
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from tollgate.lab.workloads.workload import (
    AUTHORS,
    BLIND,
    MINUTE,
    Approve,
    Defect,
    Edit,
    Event,
    Header,
    Withdraw,
    Workload,
)
from tollgate.lab.workloads.zipf import Zipf

FIELD_HEADER = {"run_spread": 0.1, "flake_rate": 0.025, "flaky_tests": 100, "components": 2500, "files": 40}
# A change may stack on, need or clash with those approved this shortly before it.
RECENT_SECONDS = 40 * MINUTE
MOST_TESTS = 200
CODEMOD_CHANGES, MENDED_WITHIN = 40, 60


@dataclass(frozen=True)
class FieldRecipe:
    about: str
    # Stretches of traffic: hours, and approvals an hour.
    traffic: tuple[tuple[float, float], ...] = ((1, 250), (2, 350), (0.25, 900), (2.75, 350), (1, 250))
    # Shares of all changes. A pair fails beside one or two earlier changes, a need fails without one that
    # it doesn't declare, and an unsteady change brings a test that fails now and then.
    broken: float = 0.025
    pairs: float = 0.005
    needs: float = 0.002
    conflicts: float = 0.01
    hangs: float = 0.0
    unsteady: float = 0.0
    withdrawn: float = 0.015
    stacked: float = 0.12
    # The share that goes to one crowded component.
    crowded: float = 0.0
    # The share of pairs and needs whose changes have no component in common.
    strangers: float = 0.3
    # The share of defects that are compile errors.
    build_errors: float = 0.0
    # How far the rate of approvals wanders from minute to minute.
    wander: float = 0.15
    # The chance that a change's next file is in another component.
    sprawl: float = 0.25
    # The share of breaks that a later approval mends.
    mended: float = 0.0
    # From this time on, half of the next 40 approvals each break one of the same four tests.
    codemod_at: float = math.inf
    # The median number of tests that a defect fails.
    breadth: int = 1
    blind: bool = False
    header: dict[str, Any] = field(default_factory=dict)
    script: tuple[Event, ...] = ()
    # The workload whose approvals it shares.
    drawn_as: str | None = None

    def draw(self, name: str, seed: int) -> Workload:
        settings: dict[str, Any] = FIELD_HEADER | self.header | (BLIND if self.blind else {})
        header = Header(workload=name, seed=seed, **settings)
        day = _Day(self, header, random.Random(f"{self.drawn_as or name}/{seed}"))
        events = day.events()
        if self.breadth > 1:
            chance = random.Random(f"breadth/{seed}")
            events = [self._broadened(event, chance) for event in events]
        return Workload.in_order(header, *events, *self.script)

    def _broadened(self, event: Event, chance: random.Random) -> Event:
        """A test that fails skips its work, so a broad defect also shortens the run."""
        if not isinstance(event, Approve):
            return event
        defects = []
        for defect in event.defects:
            tests = min(MOST_TESTS, math.ceil(chance.lognormvariate(math.log(self.breadth), 1.3)))
            length = round(1 - 0.7 * chance.random() * tests / MOST_TESTS, 2)
            defects.append(replace(defect, tests=tests, length=length) if defect.chance == 1 else defect)
        return replace(event, defects=tuple(defects))


@dataclass(frozen=True)
class MixedRecipe:
    """Draws the recipe itself from the seed."""

    about: str

    def draw(self, name: str, seed: int) -> Workload:
        chance = random.Random(f"recipe/{seed}")
        between, one_of = chance.uniform, chance.choice
        hourly = one_of((40, 120, 250, 350, 350, 350, 450))
        header: dict[str, Any] = {
            "run_spread": between(0, 0.2),
            "flake_rate": one_of((0.005, 0.02, 0.02, 0.04, 0.08)),
            "flaky_tests": one_of((10, 100, 1000)),
            "components": one_of((400, 2500, 6000)),
            "jitter": one_of((0.05, 0.2, 0.4)),
            "order": "fixed" if chance.random() < 0.75 else "shuffled",
            "sharding": "fixed" if chance.random() < 0.75 else "moving",
            "keep_going": chance.random() < 0.5,
            "stragglers": one_of((0, 0.01, 0.03)),
        }
        if blind := chance.random() < 0.15:
            header |= {"order": "fixed", "keep_going": False, "jitter": 0}
        recipe = FieldRecipe(
            self.about,
            traffic=((2, hourly), (0.25, hourly * between(1, 2.5)), (3.75, hourly)),
            broken=between(0.01, 0.05),
            pairs=between(0.001, 0.008),
            needs=between(0, 0.003),
            conflicts=between(0.002, 0.025),
            withdrawn=between(0.003, 0.025),
            stacked=between(0, 0.25),
            hangs=one_of((0, 0, 0.001)),
            strangers=between(0.1, 0.5),
            build_errors=between(0, 0.4),
            wander=between(0.05, 0.25),
            sprawl=between(0.1, 0.4),
            blind=blind,
            header=header,
        )
        return recipe.draw(name, seed)


class _Day:
    def __init__(self, recipe: FieldRecipe, header: Header, chance: random.Random) -> None:
        self._recipe, self._header, self._chance = recipe, header, chance
        self._components = Zipf(header.components, 0.95, offset=1)
        self._authors = Zipf(AUTHORS, 0.7, offset=1)
        # By author: the component in which they mostly work.
        self._homes = [self._component() for _ in range(AUTHORS)]
        self._taken: set[Edit] = set()
        self._approvals: list[Approve] = []

    def events(self) -> list[Event]:
        withdrawals = []
        for at in sorted(self._arrivals()):
            recent = self._recent(at)
            approval = self._sound_change(at, recent)
            self._approvals.append(self._with_trouble(approval, recent) if recent else approval)
            if self._happens(self._recipe.withdrawn):
                delay = min(90 * MINUTE, self._chance.lognormvariate(math.log(400), 1.1))
                withdrawals.append(Withdraw(at=round(at + delay, 1), id=approval.id))
        self._spread_codemod()
        self._mend_later()
        return [*self._approvals, *withdrawals]

    def _spread_codemod(self) -> None:
        approvals = self._approvals
        first = bisect_left(approvals, self._recipe.codemod_at, key=lambda approval: approval.at)
        for place in range(len(approvals))[first : first + CODEMOD_CHANGES]:
            if self._happens(0.5):
                test = self._chance.randrange(4)
                defect = Defect(test=f"codemod/{test}", at=0.15 + 0.2 * test)
                approvals[place] = replace(approvals[place], defects=(defect,))

    def _mend_later(self) -> None:
        approvals, share = self._approvals, self._recipe.mended
        for place, approval in enumerate(approvals[:-MENDED_WITHIN] if share else ()):
            defects = approval.defects
            if defects and not any(each.with_ or each.unless for each in defects) and self._happens(share):
                fix = (approvals[place + self._chance.randint(1, MENDED_WITHIN)].id,)
                approvals[place] = replace(approval, defects=tuple(replace(d, unless=fix) for d in defects))

    def _recent(self, at: float) -> list[Approve]:
        """The latest comes first."""
        first = bisect_left(self._approvals, True, key=lambda other: at - other.at < RECENT_SECONDS)
        return self._approvals[first:][::-1]

    def _happens(self, share: float) -> bool:
        return self._chance.random() < share

    def _component(self) -> int:
        return self._components.pick(self._chance.random())

    def _arrivals(self) -> Iterator[float]:
        chance, start, level = self._chance, 0, 0.0
        for hours, hourly in self._recipe.traffic:
            minutes = range(max(1, round(hours * 60)))
            weights = [math.exp(level := 0.8 * level + chance.gauss(0, self._recipe.wander)) for _ in minutes]
            for minute in chance.choices(minutes, weights, k=round(hourly * hours)):
                yield round(start + MINUTE * (minute + chance.random()), 1)
            start += MINUTE * len(minutes)

    def _sound_change(self, at: float, recent: list[Approve]) -> Approve:
        recipe, chance = self._recipe, self._chance
        number = self._authors.pick(chance.random())
        author, after = f"a{number}", None
        component = self._homes[number] if self._happens(0.7) else self._component()
        if recipe.crowded and self._happens(recipe.crowded):
            component = 0
        if recent and self._happens(recipe.stacked):
            parent = chance.choice(recent[:3])
            author, after, component = parent.author, parent.id, parent.edits[0][0]
        edits = [self._free_slot(component)]
        for _ in range(min(50, int(chance.lognormvariate(0.3, 1.1)))):
            if self._happens(recipe.sprawl):
                component = self._component()
            edits.append(self._free_slot(component))
        return Approve(
            at=at, id=f"c{len(self._approvals) + 1}", author=author, edits=tuple(edits), after=after
        )

    def _with_trouble(self, change: Approve, recent: list[Approve]) -> Approve:
        """Most changes come back as they were."""
        recipe, chance = self._recipe, self._chance
        kinds = ("broken", "pairs", "needs", "conflicts", "hangs", "unsteady")
        shares = [getattr(recipe, kind) for kind in kinds]
        (kind,) = chance.choices([*kinds, None], [*shares, 1 - sum(shares)])
        others = chance.sample(recent, min(len(recent), 2 if kind == "pairs" and self._happens(0.1) else 1))
        names, edits = tuple(other.id for other in others), change.edits
        if kind in ("pairs", "needs") and not self._happens(recipe.strangers):
            edits += tuple(self._free_slot(chance.choice(other.edits)[0]) for other in others)
        match kind:
            case "conflicts" if not change.after:
                return replace(change, edits=(*edits, others[0].edits[0]))
            case "broken":
                defects = [self._defect(edits) for _ in range(chance.choice((1, 1, 2, 3)))]
            case "pairs":
                defects = [replace(self._defect(edits), with_=names)]
            case "needs":
                defects = [replace(self._defect(edits), unless=names)]
            case "hangs":
                defects = [replace(self._defect(edits), kind="hang")]
            case "unsteady":
                defects = [
                    replace(self._defect(edits), kind="test", chance=round(chance.uniform(0.02, 0.1), 2))
                ]
            case _:
                return change
        return replace(change, edits=edits, defects=tuple(defects))

    def _free_slot(self, component: int) -> Edit:
        """A slot that nobody has edited, in another component if this one is nearly full."""
        chance, header = self._chance, self._header
        components = itertools.chain(itertools.repeat(component, 50), iter(self._component, None))
        edits = (
            (each, chance.randrange(header.files), chance.randrange(header.slots)) for each in components
        )
        self._taken.add(edit := next(edit for edit in edits if edit not in self._taken))
        return edit

    def _defect(self, edits: tuple[Edit, ...]) -> Defect:
        chance = self._chance
        near = f"c{chance.choice(edits)[0]}/t{chance.randrange(20)}"
        far = f"c{self._component()}/t{chance.randrange(20)}"
        smoke, flaky = f"smoke/{chance.randrange(3)}", f"flaky/{chance.randint(1, 5)}"
        (test,) = chance.choices((near, far, smoke, flaky), (55, 28, 12, 5))
        if self._recipe.blind:
            return Defect(test=test, at=1.0)
        if self._happens(self._recipe.build_errors):
            return Defect(test=f"build/c{edits[0][0]}", at=round(chance.uniform(0.02, 0.2), 3), kind="build")
        return Defect(test=test, at=round(max(0.02, chance.betavariate(0.7, 0.9)), 3))
