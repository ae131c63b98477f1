"""A gate whose part of the pool keeps changing, and which often has to give builds up."""

import random

import pytest

from tollgate.base.config import Queue
from tollgate.core.model import LabelLimit
from tollgate.core.progress.giving_way import WHY
from tollgate.core.rules import LARGE_FROM
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.tidy import Recipe
from tollgate.lab.workloads.workload import MINUTE

DAY = Recipe("", ((1, 60),), broken=0.1, header={"workers": 800, "components": 100})


@pytest.mark.parametrize("seed", [0, 1, 2, 5])
def test_every_promise_holds_as_its_part_crosses_the_size_that_is_large(seed):
    workload, chance, notes = DAY.draw("shared", seed), random.Random(seed), []
    day = Simulation(workload, sim_config(workload, Queue()))
    day.on_record = lambda record: notes.append(getattr(record, "note", ""))

    def squeeze():
        builds = chance.choice([1, 10, LARGE_FROM - 1, LARGE_FROM, 200])
        day.world.leader.pool_changed(800, day.gate.pauses.machines, LabelLimit(800, builds, ""))
        day.world.leader.give_way(chance.choice([4, 40, 400]))

    for minute in range(5, 300, 5):
        day._at(minute * MINUTE, squeeze)
    report = day.run()
    assert (day.violations, report.unfinished, report.wrongly_failed) == ([], 0, 0)
    assert report.failed and WHY in notes
