"""A shuffled job that stops at its first failure, and defects that each fail several tests."""

from pathlib import Path

from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.workload import read_workload


def test_a_busy_days_breaks_and_pairs_are_found_within_an_hour():
    day = read_workload(Path(__file__).parent / "days" / "several-tests.jsonl")
    simulation = Simulation(day, sim_config(day))
    simulation.run(until=80 * 60)
    state, policy = simulation.gate.state, simulation.gate.policy
    early = {simulation.names[id]: state.changes[id] for id in state.queue if id <= 130}
    broken = {owner for owner, _ in simulation.truth.defects} & early.keys()
    assert broken
    assert {name for name in broken if policy.suspicion(early[name])} == broken
