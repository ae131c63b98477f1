"""Which machines a workload makes slow or sour, and when."""

import math
import random
from collections.abc import Collection, Iterable

from msgspec import Struct

from tollgate.lab.workloads.workload import Fault, Sickness, Workload


class Spell(Struct, frozen=True):
    """Times are in the workload's seconds."""

    sickness: Sickness
    machines: frozenset[str]
    begins: float
    # None: it lasts for good.
    ends: float | None


def plan_spells(workload: Workload, machines: Collection[str]) -> list[Spell]:
    chance, spells = random.Random(f"sickness {workload.header.seed}"), []
    for fault in workload.events:
        if isinstance(fault, Fault) and fault.sickness:
            victims = frozenset(chance.sample(sorted(machines), fault.victims(len(machines))))
            ends = None if fault.seconds is None else fault.at + fault.seconds
            spells.append(Spell(fault.sickness, victims, fault.at, ends))
    return spells


def sickness_of(spells: Iterable[Spell], machine: str, at: float) -> list[Sickness]:
    return [
        spell.sickness
        for spell in spells
        if machine in spell.machines and spell.begins <= at < (math.inf if spell.ends is None else spell.ends)
    ]
