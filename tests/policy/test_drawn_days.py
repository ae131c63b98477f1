"""Small days on which a proof once held the queue for ever. See journal/bugs/new-ladder-stalls.md."""

from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from benchmarks.pools import Day
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.workload import Workload, read_workload


@pytest.mark.parametrize(("name", "is_declared"), [("old-narrow-pass", False), ("cancelled-proof", True)])
def test_the_clock_never_stands_still(name, is_declared):
    day, records_at = read_workload(Path(__file__).parent / "days" / f"{name}.jsonl"), Counter()

    def note(record):
        records_at[record.at] += 1
        assert records_at[record.at] < 600

    simulation = Simulation(day, sim_config(day, runs_all_tests=is_declared))
    simulation.on_record = note
    assert simulation.run().clean


@pytest.mark.parametrize(
    ("day", "minutes"),
    [
        pytest.param(Day(False, 4, 0.05, 0.08, 1), 220, id="a pool of four builds affords the full proof"),
        pytest.param(Day(True, 50, 0.4, 0.08, 2), 205, id="an idle pool proves several verdicts at once"),
        pytest.param(Day(True, 32, 0.4, 0.2, 1), 295, id="many breaks are not taken for one sweeping one"),
    ],
)
def test_the_slowest_wait_of_a_plain_day(day, minutes):
    workload = day.workload()
    assert Simulation(workload, sim_config(workload)).run().wait_p99 <= minutes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md")
def test_fifty_builds_whose_job_names_nothing_are_no_slower_than_in_release_0_4_0():
    day = read_workload(Path(__file__).parent / "days" / "nameless.jsonl")
    assert Simulation(day, sim_config(day)).run().wait_p99 <= 130


@pytest.mark.parametrize("workers", [8, 45])
def test_a_job_that_names_a_failure_and_then_hangs_costs_two_timeouts(workers):
    day = read_workload(Path(__file__).parent / "days" / "fail-then-hang.jsonl")
    day = Workload(replace(day.header, workers=workers), day.events)
    report = Simulation(day, sim_config(day, runs_all_tests=False)).run()
    assert report.clean and report.wait_max <= 83 + 60


def only_rebuilds(simulation: Simulation) -> bool:
    """Nothing is left to do but to build failed trees again, which goes on for a day."""
    state = simulation.gate.state
    return not state.queue and all(state.builds[id].purpose == "rebuild" for id in state.live_builds)


def test_a_change_that_hangs_one_shard_and_fails_another_namelessly_is_failed_within_three_hours():
    def note(record):
        assert record.at < 3 * 3600 or only_rebuilds(simulation)

    day = read_workload(Path(__file__).parent / "days" / "nameless-beside-a-hang.jsonl")
    simulation = Simulation(day, sim_config(day, runs_all_tests=False))
    simulation.on_record = note
    assert simulation.run().clean


@pytest.fixture(scope="module")
def hang_beside_failure():
    day = read_workload(Path(__file__).parent / "days" / "hang-beside-failure.jsonl")
    return Simulation(day, sim_config(day, squash=True)).run()


def test_a_past_outage_does_not_excuse_a_suspects_other_failures_for_ever(hang_beside_failure):
    assert hang_beside_failure.clean
    assert (hang_beside_failure.failed, hang_beside_failure.wrongly_failed) == (1, 0)


def test_a_hang_beside_a_nameless_failure_needs_no_timeout(hang_beside_failure):
    assert hang_beside_failure.wait_max <= 60


@pytest.mark.parametrize(
    ("name", "squash", "minutes"),
    [
        pytest.param("flaky-sentries", False, 90, id="flaked controls are no endless outage"),
        pytest.param("hang-or-half-a-failure", True, 90, id="quick failures do not end a hang's trial"),
        pytest.param("hang-or-failure", False, 90, id="a failure's trial replaces hung builds"),
        pytest.param("deciders-hang", False, 90, id="and hung deciding builds"),
    ],
)
def test_a_change_that_both_hangs_and_fails_costs_one_timeout_at_most(name, squash, minutes):
    def note(record):
        # The search for a partner hangs too, after the verdict.
        assert record.at < 6 * 3600 or only_rebuilds(simulation)

    day = read_workload(Path(__file__).parent / "days" / f"{name}.jsonl")
    simulation = Simulation(day, sim_config(day, squash=squash, runs_all_tests=False))
    simulation.on_record = note
    report = simulation.run()
    assert report.clean and (report.failed, report.wrongly_failed) == (1, 0)
    assert report.wait_max <= minutes
