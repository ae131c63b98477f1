"""A shuffled job, and defects that each fail several tests."""

from pathlib import Path

import pytest

from tests.policy.traffic import Play, changes
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.workload import Defect, read_workload


def test_a_busy_days_breaks_and_pairs_are_found_within_an_hour():
    day = read_workload(Path(__file__).parent / "days" / "several-tests.jsonl")
    simulation = Simulation(day, sim_config(day))
    simulation.run(until=80 * 60)
    state, policy = simulation.gate.state, simulation.gate.policy
    early = {simulation.names[id]: state.changes[id] for id in state.queue if id <= 130}
    broken = {owner for owner, _ in simulation.truth.defects} & early.keys()
    assert broken
    assert {name for name in broken if policy.suspicion(early[name])} == broken


@pytest.mark.parametrize("sharding", ["fixed", "moving"])
def test_a_partner_just_ahead_is_not_taken_for_the_culprit(sharding):
    pairs = {n: Defect(test=f"c{n}/t", at=0.5, with_=(f"c{n - 3}",), tests=6) for n in (40, 150, 190)}
    play = Play(changes(220, 150, pairs), order="shuffled", sharding=sharding, suite_tests=1500)
    play.until(190 / 150 + 1.5)
    assert play.policy._round.job.is_joint
    assert [each.change.id for each in play.policy.line.queued(150, 220) if each.suspect] == [190]
    play.to_the_end()
    assert play.failed == list(pairs)


def test_broad_defects_of_a_job_that_goes_on_are_told_apart():
    breaks = {n: Defect(test=f"c{n}/t", at=0.5, tests=60) for n in (10, 30, 50, 70)}
    pairs = {n: Defect(test=f"c{n}/t", at=0.5, with_=(f"c{n - 40}",), tests=60) for n in (200, 206, 215)}
    play = Play(changes(240, 150, breaks | pairs), order="shuffled", keep_going=True, suite_tests=1500)
    play.until(215 / 150 + 1.2)
    assert [each.change.id for each in play.policy.line.queued(150, 240) if each.suspect] == list(pairs)
