"""The simulator holds a flood to its cap, and its referee notices if it does not."""

from unittest import mock

from tollgate.core.classes.turns import Turns
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.swarm import SwarmRecipe
from tollgate.lab.workloads.workload import Fault, Workload

CALM = SwarmRecipe("small", hours=0.5, people=30, agents=150).draw("swarm", 1)
DAY = Workload.in_order(CALM.header, *CALM.events, Fault(at=900, kind="kill", target="leader", seconds=60))


def test_every_change_of_a_flood_ends_and_people_pass_it():
    simulation = Simulation(DAY, sim_config(DAY, max_queued=10))
    assert simulation.run().clean
    last = {each.by: simulation.ids[each.id] for each in DAY.approvals if each.id in simulation.ids}
    assert last[""] < last["agents"] - 30


def test_the_referee_catches_a_cap_that_does_not_hold():
    simulation = Simulation(DAY, sim_config(DAY, max_queued=10))
    with mock.patch.object(Turns, "ask", return_value=True):
        simulation.run()
    assert "behind 10 of class agents" in simulation.violations[0]
