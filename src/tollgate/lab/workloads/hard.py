"""A hard day: peak traffic with three misfortunes, which the seed draws and the header names."""

import random
from dataclasses import dataclass, replace

from tollgate.lab.workloads.untidy import FieldRecipe
from tollgate.lab.workloads.workload import MINUTE, Defect, Event, Fault, FlakeRate, OutsidePush, Workload

MISFORTUNES = ("dense", "thaw", "outage", "flakes", "red", "codemod", "crowded")


def flake_storm(at: float, rate: float) -> tuple[Event, ...]:
    return FlakeRate(at=at, rate=rate), FlakeRate(at=at + 90 * MINUTE, rate=0.03)


def bad_push_and_revert(at: float) -> tuple[Event, ...]:
    return (
        OutsidePush(at=at, id="p1", edits=((2499, 0, 0),), defects=(Defect(test="c2499/t1", at=0.4),)),
        OutsidePush(at=at + 30 * MINUTE, id="p2", edits=((2499, 1, 0),), reverts="p1"),
    )


@dataclass(frozen=True)
class HardRecipe:
    about: str

    def draw(self, name: str, seed: int) -> Workload:
        chance = random.Random(f"hard/{seed}")
        drawn = sorted(chance.sample(MISFORTUNES, 3))
        jobs = {"keep_going": chance.random() < 0.5, "flaky_tests": chance.choice((15, 100))}
        header = {**jobs, "jitter": 0.2, "stragglers": 0.01}
        day = FieldRecipe(self.about, ((6, 350),), build_errors=0.2, mended=0.1, header=header)
        starts = {each: MINUTE * chance.randrange(60, 240) for each in drawn}
        for misfortune in sorted(drawn, key=MISFORTUNES.index):
            day = _with(misfortune, day, starts[misfortune], chance)
        return day.draw("-".join([name, *drawn]), seed)


def _with(misfortune: str, day: FieldRecipe, at: float, chance: random.Random) -> FieldRecipe:
    match misfortune:
        case "dense":
            return replace(day, broken=0.07, pairs=0.015, needs=0.004, conflicts=0.025, withdrawn=0.03)
        case "thaw":
            return replace(day, traffic=((1, 100), (0.05, chance.choice((6000, 12000))), (1, 900), (3, 350)))
        case "codemod":
            return replace(day, codemod_at=at)
        case "crowded":
            return replace(day, crowded=0.3, stacked=0.25, header=day.header | {"slots": 200})
        case "outage":
            seconds = MINUTE * chance.choice((45, 120))
            outage = Fault(at=at, kind="kill", target="machine", seconds=seconds, share=1.0)
            return replace(day, script=(*day.script, outage))
        case "flakes":
            return replace(day, script=(*day.script, *flake_storm(at, 0.25)))
        case _:
            return replace(day, script=(*day.script, *bad_push_and_revert(at)))
