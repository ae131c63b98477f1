import json

import pytest
from click.testing import CliRunner

from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.cli.main import main
from tollgate.core import rules
from tollgate.lab.sim import Delays, Simulation, Suite, sim_config
from tollgate.lab.workloads.catalog import generate
from tollgate.lab.workloads.workload import (
    Approve,
    Defect,
    Fault,
    FlakyTest,
    Header,
    OutsidePush,
    Quarantine,
    Workload,
)
from tollgate.policy.registry import POLICIES


@pytest.mark.parametrize("policy", POLICIES)
def test_every_kind_of_fault_costs_only_time(policy):
    workload = generate("light-faults")
    report = Simulation(workload, sim_config(workload, Queue(policy=policy))).run()
    assert report.clean
    assert report.failover_seconds > 0
    assert report.merged + report.failed == report.changes


def test_main_is_tested_when_the_build_that_would_have_cleared_it_is_cancelled():
    workload = generate("flood", 101)
    assert Simulation(workload, sim_config(workload, Queue(policy="classic"))).run().unfinished == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md")
def test_a_rebuild_that_runs_when_the_simulation_stops_is_no_leak():
    workload = generate("four", 42007)
    assert Simulation(workload, sim_config(workload, Queue())).run().workers_leaked == 0


def test_builds_on_a_lost_machine_are_built_again():
    report = Play(
        [*changes(9, 100), Fault(at=RUN / 2, kind="kill", target="machine", share=0.9)]
    ).to_the_end()
    assert report.builds_lost > 0
    assert report.merged == 9


def test_a_job_that_keeps_going_names_its_failed_test_long_before_it_ends():
    play = Play(changes(1, 100, {1: defect(0.25)}), Queue(policy="classic"), keep_going=True).until(0.5)
    (build,) = play.chain_builds(live=True)
    assert [(symptom.seconds, symptom.test) for symptom in build.symptoms] == [(RUN / 4, "t")]


def test_a_hang_shows_as_a_silence_and_ends_after_an_hour():
    hang = Defect(test="t", at=0.5, kind="hang")
    play = Play(changes(2, 0.5, {2: hang}), Queue(policy="classic"))
    play.to_the_end()
    first = next(build for build in play.chain_builds() if build.change == 2)
    assert [symptom.test for symptom in first.symptoms] == [None]
    assert (play.failed, first.failure.outcome) == ([2], "timeout")
    assert first.failure.seconds == pytest.approx(3600)


def test_a_sour_machine_is_taken_out_of_service_and_blames_nobody():
    play = Play(
        [Fault(at=0, kind="sour", target="machine"), *changes(400, 100)], Queue(policy="wide"), workers=300
    )
    (spell,) = play.sim.jobs.spells
    quarantined = set()
    roster = play.sim.world.leader.scheduler.roster
    play.sim.on_record = lambda _: quarantined.update(
        each.name for each, _ in roster.sick() if each.out_of_service
    )
    assert play.to_the_end().failed == 0
    assert quarantined == spell.machines


def test_runs_that_are_longer_than_the_gates_own_limit_get_a_timeout_to_match():
    assert Play(changes(3, 100), run_minutes=200).to_the_end().merged == 3


def test_a_gate_that_never_comes_back_leaves_changes_unfinished():
    report = Play([*changes(3, 100), Fault(at=RUN / 2, kind="kill", target="store", count=2)]).sim.run()
    assert (report.unfinished, report.clean) == (3, False)


def test_the_fix_for_a_red_main_is_promoted_and_nobody_is_blamed():
    bad = OutsidePush(
        at=RUN, id="p", edits=((999, 0, 0),), defects=(Defect(test="m", at=0.3, unless=("fix",)),)
    )
    play = Play([*changes(120, 40), bad, Approve(at=2 * RUN, id="fix", edits=((999, 1, 0),))])
    assert play.to_the_end().failed == 0
    assert play.sim.endings["fix"].at <= 3.1 * RUN


def test_the_referee_sees_a_landing_without_a_pass(monkeypatch):
    monkeypatch.setattr(rules, "has_passed", lambda build: bool(build.results))
    play = Play(changes(3, 100, {2: defect(0.5)}), Queue(policy="classic"))
    play.sim.run()
    (violation,) = play.sim.violations
    assert "counts as passed, and not all its shards did" in violation


def test_the_referee_sees_a_verdict_without_a_failure(monkeypatch):
    monkeypatch.setattr(rules, "failures", lambda state, candidate, machines: state.chain_builds(candidate))
    monkeypatch.setattr(rules, "verdict", lambda state, head, *_: rules.Verdict(state.chain_builds(head)[0]))
    play = Play(changes(1, 100), Queue(policy="classic"))
    assert play.sim.run().violations == 1


def test_a_written_workload_plays_the_same_as_its_name(tmp_path):
    def tollgate(*arguments):
        result = CliRunner().invoke(main, arguments, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return result.stdout

    file = str(tmp_path / "smoke.jsonl.gz")
    assert "peak-blind" in tollgate("workload")
    tollgate("workload", "smoke", file, "--seed", "4")
    figures = json.loads(tollgate("sim", file, "--json"))
    assert figures == json.loads(tollgate("sim", "smoke", "--seed", "4", "--json"))
    assert (figures["policy"], figures["violations"]) == ("scouted", 0)
    assert "wait, minutes" in tollgate("sim", file, "--policy", "wide")


def test_an_unknown_workload_gets_one_line():
    result = CliRunner().invoke(main, ["sim", "nonsense"])
    assert (result.exit_code, len(result.output.splitlines())) == (1, 1)
    assert "neither a file nor" in result.output


def longest_wait_in_runs(outages, selective):
    broken = {number: defect(0.5, test=f"t{number}") for number in range(20, 150, 37)}
    workload = Workload(
        Header(workload="test", workers=600, run_minutes=RUN / 60), tuple(changes(150, 30, broken))
    )
    suite = Suite(selective, tuple((start * RUN, end * RUN) for start, end in outages))
    simulation = Simulation(workload, sim_config(workload, Queue(policy="wide")), suite=suite)
    report = simulation.run()
    assert (report.clean, report.failed, report.wrongly_failed) == (True, len(broken), 0)
    return report.wait_max * 60 / RUN


@pytest.mark.parametrize("selective", [False, True])
@pytest.mark.parametrize(
    ("outages", "runs"),
    [([(2, 4)], 7.6), ([(2, 2.7)], 7), ([(half / 2, half / 2 + 0.1) for half in range(2, 8)], 7)],
    ids=["long", "short", "many"],
)
def test_outages_fail_nobody_and_leave_no_crawl(outages, runs, selective):
    assert longest_wait_in_runs(outages, selective) < runs


@pytest.mark.parametrize("policy", ["classic", "wide", "scouted"])
@pytest.mark.parametrize("length", [0.15, 0.7, 1.6])
def test_no_one_outage_fails_a_good_change_whenever_it_comes(policy, length):
    """Checkouts take up to a run or two, so builds that start together reach the service far apart."""
    struck = 0
    for offset in range(40):
        header = Header(
            workload="test", seed=offset, workers=80, run_minutes=RUN / 60, run_spread=0.3, flake_rate=0.0
        )
        broken = {2: defect(0.5)} if offset % 2 else {}
        workload = Workload(header, tuple(changes(4, 4, broken)))
        suite = Suite(offset % 4 > 1, ((offset * RUN / 10, (offset / 10 + length) * RUN),))
        config = sim_config(workload, Queue(policy=policy))
        simulation = Simulation(workload, config, delays=Delays(checkout=RUN / 2), suite=suite)
        report = simulation.run()
        assert (report.clean, report.failed, report.wrongly_failed) == (True, len(broken), 0), offset
        struck += any(
            result.test == "service/up"
            for runs in simulation.world.workers.history.values()
            for run in runs
            for result in run.results.values()
        )
    assert struck >= 10


def test_a_flaky_test_fails_builds_until_it_is_quarantined_and_again_once_that_ends():
    day = generate("smoke")
    often = FlakyTest(at=0, test="main/often", rate=0.3)
    order = Quarantine(at=1200, test="main/often", file=(day.header.components, 0), seconds=1200)
    day = Workload.in_order(day.header, often, order, *day.events)
    simulation = Simulation(day, sim_config(day))
    assert not simulation.run().violations
    builds = simulation.world.referee.builds.values()
    spells = {min(each.planned_at // 1200, 2) for each in builds if "main/often" in each.named}
    assert spells == {0, 2}
