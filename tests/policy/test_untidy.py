"""`scouted` on what real traffic and real jobs do."""

import math
from types import SimpleNamespace

import msgspec
import pytest

from tests.policy.traffic import PROOF, RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.base.paths import projects_of
from tollgate.lab.sim import Delays, Simulation, jobs, sim_config
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.truth import Truth
from tollgate.lab.workloads.workload import Defect, Fault, Withdraw
from tollgate.policy.scouted.job import Job
from tollgate.policy.scouted.likelihood import Pattern
from tollgate.policy.scouted.traits import Share, Traits
from tollgate.policy.scouted.weighing import Finding

BROKEN = {number: defect(number % 7 / 8 + 0.1, test=f"t{number}") for number in range(20, 450, 37)}
JOBS = {
    "tidy": {},
    "jitter": {"jitter": 0.3, "run_spread": 0.1},
    "shuffled": {"order": "shuffled"},
    "moving": {"sharding": "moving"},
    "both": {"order": "shuffled", "sharding": "moving"},
    "going": {"order": "shuffled", "keep_going": True},
    "stragglers": {"stragglers": 0.02},
}


def runs(minutes: float) -> float:
    return minutes * 60 / RUN


def needs(at: float, other: int) -> Defect:
    return Defect(test="needs", at=at, unless=(f"c{other}",))


@pytest.mark.parametrize("job", JOBS)
def test_the_slowest_wait_about_three_runs_however_tests_move(job):
    play = Play(changes(450, 150, BROKEN), workers=2400, flake_rate=0.02, **JOBS[job])
    report = play.to_the_end()
    assert play.failed == list(BROKEN)
    assert runs(report.wait_p99) < 2.5 + PROOF
    # If tests move between shards, a sentry must run them all.
    assert report.runs_per_change < (2.75 if JOBS[job].get("sharding") == "moving" else 2.65)


@pytest.mark.parametrize("keep_going", [True, False])
def test_a_break_that_fails_dozens_of_tests_is_one_break(keep_going):
    broad = {number: msgspec.structs.replace(each, tests=40) for number, each in BROKEN.items()}
    play = Play(changes(450, 150, broad), workers=2400, order="shuffled", keep_going=keep_going)
    report = play.to_the_end()
    assert play.failed == list(BROKEN)
    assert runs(report.wait_p99) < 3


def test_a_job_that_goes_on_and_names_one_failure_of_several_keeps_up(monkeypatch):
    failure = Truth._failure

    def last_only(truth, troubles, seconds):
        return failure(truth, sorted(troubles, key=lambda each: each.test)[-1:], seconds)

    monkeypatch.setattr(Truth, "_failure", last_only)
    dense = {number: defect(number % 7 / 8 + 0.1, test=f"t{number:03}") for number in range(20, 300, 19)}
    play = Play(changes(300, 100, dense), workers=1500, keep_going=True)
    report = play.to_the_end()
    assert play.failed == list(dense) and not play.policy.traits.names_all
    assert runs(report.wait_p99) < 3


def test_a_job_is_trusted_to_name_every_failure_once_it_has_named_two():
    both = msgspec.structs.replace(defect(0.2), tests=8)
    play = Play(changes(5, 100, {3: both}), keep_going=True)
    assert not play.until(0.1).policy.traits.names_all
    assert play.until(1.2).policy.traits.names_all


def test_manners_are_learnt_and_not_configured():
    tidy, moving = (Play(changes(450, 150, BROKEN), workers=2400, **JOBS[job]) for job in ("tidy", "both"))
    for play in (tidy, moving):
        play.to_the_end()
    tidy, moving = (Job(play.policy.traits, 4, RUN) for play in (tidy, moving))
    assert tidy.shuffled < 0.1 > tidy.moving
    assert moving.shuffled > 0.5 < moving.moving


@pytest.mark.parametrize("at", [0.05, 0.5, 0.9])
def test_a_change_that_needs_an_undeclared_one_ahead_lands_and_holds_nobody_up(at):
    play = Play(changes(450, 150, BROKEN | {300: needs(at, 280)}), workers=2400)
    report = play.to_the_end()
    assert play.failed == list(BROKEN)
    assert runs(report.wait_max) < 2.4 + PROOF


def test_a_change_fails_if_the_one_that_it_needs_is_withdrawn():
    play = Play([*changes(300, 150, {200: needs(0.5, 180)}), Withdraw(at=1.6 * RUN, id="c180")], workers=2400)
    play.to_the_end()
    assert play.failed == [200]


def test_a_hang_costs_those_behind_it_less_than_the_two_hours_that_its_builds_take_in_turn():
    hang = Defect(test="stuck", at=0.5, kind="hang")
    calm, play = (Play(changes(450, 150, BROKEN | extra), workers=2400) for extra in ({}, {300: hang}))
    assert play.to_the_end().wait_max - calm.to_the_end().wait_max < 120
    assert play.failed == sorted([*BROKEN, 300])


def test_a_hang_costs_those_behind_it_less_than_three_more_runs_if_the_hour_is_scaled_to_the_run():
    """The default of an hour is meant for runs of 35 minutes."""
    hang, job = Defect(test="stuck", at=0.5, kind="hang"), {"hang_after_seconds": RUN * 60 / 35}
    calm, play = (
        Play(changes(450, 150, BROKEN | extra), job=job, workers=2400) for extra in ({}, {300: hang})
    )
    assert runs(play.to_the_end().wait_max - calm.to_the_end().wait_max) < 1 + PROOF
    assert play.failed == sorted([*BROKEN, 300])


@pytest.mark.parametrize("per_run", [3, 30, 150])
def test_a_landed_test_that_fails_half_the_time_hardly_fails_anyone_else(per_run):
    unsteady = Defect(test="unsteady", at=0.5, chance=0.5)
    reports = [
        Play(changes(240, per_run, {20: unsteady}), seed=seed, flake_rate=0.02).to_the_end()
        # The change that brings it lands on fewer than half of all days.
        for seed in (1, 2, 3, 6)
    ]
    assert any(report.merged >= 239 and report.carried_share > 0.2 for report in reports)
    assert all(runs(report.wait_p99) < 5 + 3 * PROOF for report in reports)
    # Its first few failures can look just like a break.
    assert sum(report.wrongly_failed * 240 for report in reports) < 1.5


@pytest.mark.parametrize(("per_run", "seed"), [(3, 1), (30, 2), (150, 5), (150, 8)])
def test_a_test_that_has_begun_to_fail_half_the_time_is_blamed_on_no_neighbour(per_run, seed):
    unsteady = Defect(test="unsteady", at=0.5, chance=0.5)
    play = Play(changes(240, per_run, {20: unsteady}), seed=seed, flake_rate=0.02)
    assert runs(play.to_the_end().wait_p99) < 6
    assert set(play.failed) <= {20}


@pytest.mark.parametrize(
    ("count", "per_run", "partner", "culprit"), [(2, 5, 1, 2), (12, 20, 4, 9), (300, 150, 200, 230)]
)
def test_a_failed_change_names_the_partner_that_it_fails_with(count, per_run, partner, culprit):
    play = Play(changes(count, per_run, {culprit: defect(0.2, partner)}))
    play.until(culprit / per_run + 0.01)
    change = play.state.changes[culprit]
    play.to_the_end()
    assert (change.state, change.because_of) == ("failed", (partner,))


def test_a_change_that_fails_alone_names_nobody():
    play = Play(changes(12, 20, {9: defect(0.2)})).until(0.5)
    change = play.state.changes[9]
    play.to_the_end()
    assert (change.state, change.because_of) == ("failed", ())


def test_a_thin_chain_costs_about_a_run_for_each_change():
    play = Play(changes(600, 200, BROKEN), Queue(thin_chain=True), workers=3000, keep_going=True)
    report = play.to_the_end()
    assert play.failed == list(BROKEN)
    assert play.queue_runs_per_change() < 1.05
    assert runs(report.wait_p99) < 2.4 + PROOF


def blind(likelihood, anchor):
    return Finding(Pattern(anchor.seconds))


def paranoid(likelihood, anchor):
    """Blames a build's last change for any failure in it."""
    chances = {int(likelihood.evidence.tops[anchor.row]): 0.9}
    return Finding(Pattern(anchor.seconds), real=0.9, culprits=chances, chances=chances)


@pytest.mark.parametrize("blame", [blind, paranoid])
def test_whatever_blame_believes_the_wait_stays_within_a_few_times_wides(monkeypatch, blame):
    def weighing(likelihood, anchor, *others):
        return SimpleNamespace(finding=lambda *_: blame(likelihood, anchor))

    monkeypatch.setattr("tollgate.policy.scouted.blame.Weighing", weighing)
    traffic = changes(200, 60, {number: each for number, each in BROKEN.items() if number <= 200})
    play, wide = (Play(traffic, Queue(policy=name), flake_rate=0.02) for name in ("scouted", "wide"))
    assert play.to_the_end().wait_max < 3.5 * wide.to_the_end().wait_max
    assert play.failed == wide.failed


def test_a_frozen_leader_goes_on_where_it_stopped():
    freeze = Fault(at=1.5 * RUN, kind="pause", target="leader", seconds=RUN)
    calm, play = (Play([*changes(450, 150, BROKEN), *faults], workers=2400) for faults in ([], [freeze]))
    assert runs(play.to_the_end().wait_max - calm.to_the_end().wait_max) < 0.3
    assert len(play.builds) < 1.2 * len(calm.builds)


def test_no_share_exceeds_one():
    share = Share(1, 2, 10)
    share.add(50, 0)
    assert share.value == 1


def test_a_project_is_the_deepest_glob_or_else_a_directory_cut_short():
    paths = ["libs/a/src/x.py", "libs/a/plugins/p/y.py", "web/ui/src/deep/z.ts", "README"]
    settings = Queue(projects=("libs/*", "libs/*/plugins/*/"), project_depth=2)
    assert projects_of(paths, settings) == {"libs/a", "libs/a/plugins/p", "web/ui", ""}


def test_another_formats_memory_is_learnt_again():
    assert Traits.recall({"format": 99, "window": "wide"}) == Traits()


def test_a_bystander_in_every_failed_scout_is_never_left_out():
    """Changes 199 and 200 share a project, so 199 is in most builds that hold the broken 200."""
    play = Play(changes(300, 150, BROKEN | {200: defect(0.5)}, project={200: 199}), workers=2400)
    for step in range(130, 300):
        play.until(step / 100)
        assert play.chance(199) < 0.9
    play.to_the_end()
    assert 200 in play.failed
    assert 199 not in play.failed


@pytest.mark.parametrize("reported", [False, True], ids=["workers of 0.2.0", "slow checkouts are reported"])
def test_results_that_arrive_late_clear_nobody(monkeypatch, reported):
    if not reported:
        monkeypatch.setattr(jobs, "PREPARING_SECONDS", math.inf)
    delays = Delays(checkout=RUN / 20)
    play = Play(changes(450, 150, BROKEN), workers=2400, delays=delays)
    assert runs(play.to_the_end().wait_p99) < 3
    assert play.failed == list(BROKEN)


def test_a_build_that_waits_for_its_checkout_is_no_alibi():
    play = Play(changes(300, 150, BROKEN), workers=2400, delays=Delays(checkout=RUN / 3))
    report = play.to_the_end()
    assert play.failed == [number for number in BROKEN if number <= 300]
    # With false alibis, blame goes from one neighbour to the next, and it takes over 4.
    assert report.runs_per_change < 3.5


def test_a_build_whose_checkout_hangs_gets_a_copy():
    *earlier, last = changes(41, 20)
    play = Play([*earlier, msgspec.structs.replace(last, at=6 * RUN)]).until(5)
    workers = play.sim.world.workers
    begin = workers.on_job

    def hang_once(job):
        if play.state.builds[job.run.build].kind != "chain":
            begin(job)
        else:
            workers.on_job = begin
            workers.prepare(job, True)

    workers.on_job = hang_once
    assert play.until(8.5).state.changes[41].state == "merged"


def test_a_job_that_begins_during_a_failover_counts_from_then():
    kill = Fault(at=RUN / 2, kind="kill", target="leader", seconds=1)
    play = Play([*changes(60, 120), kill], delays=Delays(checkout=RUN / 10, failover=RUN / 10))
    waiting = [build.id for build in play.until(0.5).state.live() if build.began and not build.began_at]
    running = [build for build in play.until(1.2).state.live() if build.id in waiting]
    assert running and all(build.began_at for build in running)


def test_a_build_that_is_archived_before_it_is_read_again_stops_running():
    play = Play(changes(3, 100)).until(0.3)
    evidence, (*_, build) = play.policy.evidence, play.chain_builds(live=True)
    play.sim.gate.planner.cancel(build, "for the test")
    del play.state.builds[build.id]
    evidence.read(evidence.build(build.id), Job(Traits(), 4, RUN / 2), placed=True)
    assert all(reach < RUN / 2 for reach in evidence.reach[evidence.rows[build.id]])


def test_a_backlog_whose_scouts_were_all_lost_is_scouted_again():
    outage = Fault(at=1.3 * RUN, kind="kill", target="machine", share=1.0, seconds=3 * RUN)
    warm = changes(600, 3000, {number + 30: each for number, each in BROKEN.items()})
    late = [
        msgspec.structs.replace(each, at=each.at + (each.at > 20 * RUN / 3000) * 1.05 * RUN) for each in warm
    ]
    play = Play([*late, outage], workers=1600)
    report = play.to_the_end()
    assert len(play.failed) == len(BROKEN)
    assert any(build.kind == "scout" and build.planned_at > 4.3 * RUN for build in play.builds)
    assert runs(report.wait_max) < 3.3 + 3.5


def test_a_promoted_change_is_named_as_a_partner_if_it_is_one():
    play = Play(changes(3, 1000, {2: defect(0.2, 3)})).until(0.01)
    change = play.state.changes[2]
    play.sim.gate.requests.promote(play.sim.now, play.state.changes[3])
    play.to_the_end()
    assert (change.state, change.because_of) == ("failed", (3,))


def test_the_flake_rate_stays_near_the_truth_on_real_traffic():
    workload = load_workload("real-going", 41)
    simulation = Simulation(workload, sim_config(workload))
    simulation.run(until=2.5 * workload.header.run_seconds)
    assert 0 < simulation.gate.policy.traits.flakes.value < 0.05


def test_a_break_of_a_test_that_is_known_to_flake_takes_no_more_runs_than_any_other():
    play = Play(changes(1, 100, {1: defect(0.9)})).until(0.5)
    play.state.flaky_tests["t"] = 5
    assert play.to_the_end().wait_max * 60 / RUN < 2 + 3 * PROOF
    assert (
        play.failed == [1]
        and sum(build.change == 1 and build.has_failed_a_test for build in play.builds) >= 12
    )
