"""The named workloads. The same name and seed always give the same events."""

from dataclasses import replace
from pathlib import Path
from typing import Any

from tollgate.base.errors import TollgateError
from tollgate.lab.workloads.everyday import EverydayRecipe, short_outages, spot_machines, trouble_at_the_peak
from tollgate.lab.workloads.flaky_day import FlakyDayRecipe
from tollgate.lab.workloads.hard import HardRecipe, bad_push_and_revert, flake_storm
from tollgate.lab.workloads.swarm import SwarmRecipe
from tollgate.lab.workloads.tidy import Recipe
from tollgate.lab.workloads.untidy import FieldRecipe, MixedRecipe
from tollgate.lab.workloads.workload import (
    HOUR,
    MINUTE,
    Approve,
    Defect,
    Event,
    Fault,
    FaultKind,
    FaultTarget,
    FlakeRate,
    OutsidePush,
    Workload,
    read_workload,
)

AnyRecipe = FlakyDayRecipe | SwarmRecipe | Recipe | FieldRecipe | MixedRecipe | HardRecipe | EverydayRecipe


def generate(name: str, seed: int = 1) -> Workload:
    if name not in RECIPES:
        raise TollgateError(f"no workload is called {name}; choose from: {', '.join(RECIPES)}")
    return cook(RECIPES[name], name, seed)


def cook(recipe: AnyRecipe, name: str, seed: int) -> Workload:
    return recipe.draw(name, seed)


def _fault(minute: float, kind: FaultKind, target: FaultTarget, minutes: float, **size: Any) -> Fault:
    return Fault(at=minute * MINUTE, kind=kind, target=target, seconds=minutes * MINUTE, **size)


def _bad_push(hour: float, *unless: str) -> OutsidePush:
    defect = Defect(test="c1999/t1", at=0.3, unless=unless)
    return OutsidePush(at=hour * HOUR, id="p1", edits=((1999, 0, 0),), defects=(defect,))


def _red_main(broken_hour: float, fixed_hour: float) -> tuple[Event, ...]:
    fix = Approve(at=fixed_hour * HOUR, id="fix", author="a0", edits=((1999, 1, 0),))
    return _bad_push(broken_hour, "fix"), fix


def _real(trait: str, **header: object) -> FieldRecipe:
    return replace(_REAL, about=f"real, and {trait}", header=_REAL.header | header)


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
_FIELD = FieldRecipe("an untidy seven-hour day: a spike, stacks, pairs, needs and withdrawals")
_FIELD_DAY = replace(_FIELD, drawn_as="field")
_REAL = replace(
    _FIELD,
    about="field, with compile errors, stragglers, and failures that move in time",
    build_errors=0.25,
    header={"jitter": 0.2, "stragglers": 0.01},
)
_EVERYDAY = replace(_FIELD, build_errors=0.25, hangs=0.001)
_AGENTS = replace(
    _EVERYDAY,
    traffic=((2, 1000), (0.2, 3000), (2.8, 1000)),
    broken=0.03,
    conflicts=0.025,
    stacked=0.2,
    hangs=0.0005,
    wander=0.2,
    header={"workers": 6000, "components": 8000, "files": 100},
)
_TARGET = replace(
    _AGENTS,
    traffic=((1, 4000), (1 / 6, 10_000), (11 / 6, 4000)),
    hangs=0.0002,
    header={"workers": 20_000, "components": 20_000, "files": 100},
)

RECIPES: dict[str, AnyRecipe] = {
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
    "four": Recipe(
        "the same team with 4 workers and 8 approvals an hour",
        ((8, 8),),
        broken=0.05,
        near_pairs=0.01,
        header={"workers": 4, "shards": 1, "run_minutes": 10, "components": 30, **_UNEVEN},
    ),
    "tiny": Recipe("8 workers, enough for two builds", ((24, 2),), header={"workers": 8, "components": 30}),
    "field": _FIELD,
    "field-opaque": replace(_FIELD, about="field, and jobs give only an exit status, at the end", blind=True),
    "field-thaw": replace(
        _FIELD,
        about="the end of a freeze: 250 approvals in three minutes, then 900 in an hour",
        traffic=((0.5, 20), (0.05, 5000), (1, 900), (3, 330)),
        broken=0.04,
        pairs=0.008,
        conflicts=0.025,
        stacked=0.2,
    ),
    "field-outage": replace(
        _FIELD,
        about="field, while machines are lost three times",
        script=(
            _fault(70, "kill", "machine", 20, share=0.1),
            _fault(190, "cut", "machine", 20, share=0.1),
            _fault(290, "kill", "machine", 25, share=0.33),
        ),
    ),
    "field-storm": FieldRecipe(
        "a bad day: twice the defects, a crowded project, 20% flakes, then a bad push",
        ((7, 320),),
        broken=0.06,
        pairs=0.012,
        needs=0.003,
        conflicts=0.02,
        withdrawn=0.03,
        crowded=0.2,
        header={"run_spread": 0.2, "flaky_tests": 20, "slots": 100},
        script=(*flake_storm(1.5 * HOUR, 0.2), *bad_push_and_revert(4.5 * HOUR)),
    ),
    "field-faults": replace(
        _FIELD,
        about="field's own approvals, with the faults of peak-faults",
        script=_FAULTS,
        drawn_as="field",
    ),
    "field-flaky": FlakyDayRecipe("field's own day, and one test fails 10% of builds", _FIELD_DAY),
    "field-quarantined": FlakyDayRecipe(
        "field-flaky, with that test quarantined", _FIELD_DAY, quarantined_at=0
    ),
    "field-triple": replace(_FIELD, about="four hours of field at 1,050 an hour", traffic=((4, 1050),)),
    "field-tenfold": replace(
        _FIELD,
        about="tenfold, as untidy as field",
        traffic=((3, 3500),),
        header={"workers": 30_000, "components": 25_000},
    ),
    "real": _REAL,
    "real-going": _real("jobs keep going after a failed test", keep_going=True),
    "real-rerun": _real("jobs keep going, and can rerun named tests", keep_going=True, rerun_minutes=3),
    "real-shuffled": _real(
        "tests are shuffled, and move between shards", order="shuffled", sharding="moving"
    ),
    "real-sick": replace(
        _REAL,
        about="real, with hangs, new flaky tests, and sour and slow machines",
        hangs=0.001,
        unsteady=0.001,
        script=(
            _fault(60, "sour", "machine", 120, share=0.01),
            _fault(200, "slow", "machine", 120, share=0.02),
        ),
    ),
    "real-suite": replace(
        _REAL,
        about="real-going's day on a shuffled, parallel suite, where one defect fails many tests",
        breadth=13,
        header=_REAL.header | {"keep_going": True, "order": "shuffled", "startup": 0.05, "processes": 3},
        drawn_as="real-going",
    ),
    "real-many": replace(
        _REAL,
        about="many breaks and pairs that each fail several tests, in a shuffled job that stops at the first",
        traffic=((2.5, 350),),
        broken=0.036,
        pairs=0.024,
        strangers=1,
        build_errors=0,
        breadth=4,
        header=_REAL.header | {"order": "shuffled", "startup": 0.06, "suite_tests": 1500},
    ),
    "mixed": MixedRecipe("another company's day for each seed: every rate and trait is drawn"),
    "hard": HardRecipe("peak with three misfortunes, which each seed draws"),
    "spot": EverydayRecipe(
        "field with a parallel job, hangs, 6% of machines preempted an hour, and a push",
        _EVERYDAY,
        spot_machines,
    ),
    "outages": EverydayRecipe(
        "spot's job and hangs, with seven short outages and 90 minutes of 15% flakes",
        _EVERYDAY,
        short_outages,
    ),
    "agents": EverydayRecipe(
        "spot's trouble at 1,000 an hour on 6,000 workers, with more conflicts and stacks",
        _AGENTS,
        spot_machines,
    ),
    "agents-fixed": replace(
        _AGENTS,
        about="agents' changes without trouble, and a job that stops at its first failed test",
        traffic=((5, 1000),),
        hangs=0,
        header=_REAL.header | _AGENTS.header,
    ),
    "swarm": SwarmRecipe("people at 350 an hour, beside agents that offer three times what the pool clears"),
    "target": EverydayRecipe(
        "4,000 an hour on 20,000 workers, with a burst, preemption, an outage and a leader's death",
        _TARGET,
        trouble_at_the_peak,
    ),
}


def load_workload(path_or_name: str | Path, seed: int = 1) -> Workload:
    """Reads a file, or else generates the workload of that name. A file brings its own seed."""
    path = Path(path_or_name)
    if not path.is_file() and str(path_or_name) in RECIPES:
        return generate(str(path_or_name), seed)
    if not path.exists():
        raise TollgateError(f"{path} is neither a file nor one of: {', '.join(RECIPES)}")
    return read_workload(path)
