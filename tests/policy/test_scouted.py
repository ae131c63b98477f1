import statistics

import msgspec
import pytest

from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.core import records as r
from tollgate.lab.sim import Delays
from tollgate.lab.workloads.workload import BLIND, Fault, FlakeRate, OutsidePush, Withdraw
from tollgate.policy.scouted import evidence
from tollgate.policy.scouted.traits import Traits
from tollgate.policy.scouted.tuning import Tuning


def windows(play: Play) -> list[int]:
    return [record.memory["window"] for record in play.records if isinstance(record, r.Learned)]


def test_the_window_caps_the_depth_and_grows_with_each_merge():
    play = Play(changes(40, 1000), Queue(window_start=5)).until(0.9)
    assert {build.change for build in play.chain_builds()} == {1, 2, 3, 4, 5}
    play.until(1.5)
    assert play.policy.window == 10
    assert {build.change for build in play.chain_builds(live=True)} == set(range(6, 16))


def test_the_window_stops_at_its_ceiling():
    play = Play(changes(40, 1000), Queue(window_start=5, window_ceiling=7))
    play.to_the_end()
    assert max(windows(play)) == 7


@pytest.mark.parametrize(("floor", "after"), [(3, 10), (15, 15)])
def test_a_failure_that_forces_a_rebuild_shrinks_the_window(floor, after):
    play = Play(changes(6, 1000, {2: defect(0.5)}), Queue(window_start=20, window_floor=floor)).until(0.9)
    assert play.policy.window == after


@pytest.mark.parametrize("culprit", [110, 150, 190])
def test_a_failure_that_scouts_foresaw_costs_no_rebuild(culprit):
    """The window keeps the chain from the culprit for a run, so its scouts are sure to come first."""
    play = Play(changes(200, 1000, {culprit: defect(0.1)}), Queue(window_start=100))
    play.to_the_end()
    assert play.failed == [culprit]
    assert not [build for build in play.chain_builds() if "is expected to" in build.note]
    assert not [build for build in play.chain_builds() if culprit in play.state.members(build)[:-1]]


def test_an_early_failure_in_steady_traffic_costs_no_rebuild():
    play = Play(changes(400, 150, {300: defect(0.1)}), Queue(window_start=300))
    play.to_the_end()
    assert play.failed == [300]
    assert not [build for build in play.chain_builds() if build.state == "cancelled" and "300" in build.note]


def test_failures_that_scouts_foresee_leave_the_window_alone():
    broken = {number: defect(0.1, test=f"t{number}") for number in range(20, 400, 30)}
    play = Play(changes(400, 150, broken), Queue(window_start=300))
    assert play.to_the_end().runs_per_change < 2
    assert play.failed == list(broken)
    assert play.policy.window == 300
    assert set(windows(play)) == {0}


def test_a_window_that_nobody_waits_for_does_not_grow():
    play = Play(changes(300, 50), Queue(window_start=100))
    assert play.to_the_end().merged == 300
    assert play.policy.window == 100


def test_every_build_on_top_of_a_failed_change_is_cancelled_and_rebuilt_without_it():
    play = Play(changes(8, 1000, {3: defect(0.5)})).until(0.4)
    on_top = play.live_on_top_of(3)
    assert len(on_top) == 5
    play.until(0.9)
    assert not any(build.live for build in on_top)
    assert not play.live_on_top_of(3)
    assert [1, 2, 4, 5, 6, 7, 8] in map(play.state.members, play.chain_builds(live=True))
    assert all("change 3" in build.note for build in on_top if build.state == "cancelled")
    assert not play.until(1.05).live_on_top_of(3)


def test_a_suspect_is_explained_and_nobody_else_is():
    play = Play(changes(8, 1000, {3: defect(0.5, test="test_login")})).until(0.9)
    assert "included it, and failed test_login" in " ".join(play.policy.suspicion(play.state.changes[3]))
    assert play.policy.suspicion(play.state.changes[4]) == []


def test_a_quiet_queue_needs_no_scouts():
    play = Play(changes(30, 5))
    report = play.to_the_end()
    assert not [build for build in play.builds if build.kind == "scout"]
    assert (report.wait_max, report.carried_share) == (pytest.approx(RUN / 60), 0)


@pytest.mark.parametrize("names", [True, False])
def test_scouts_find_a_pair_in_one_project_before_the_chain_could(names):
    traffic = changes(450, 150, {320: defect(0.9, 280)}, project={320: 280})
    play = Play(traffic, test_names=names).until(320 / 150 + 1.05)
    change = play.state.changes[320]
    assert play.policy.suspicion(change) and play.chance(320) > (0.9 if names else 0.75)
    # A scout took the partner along for its project, and not as one of all the changes ahead.
    failed = [build for build in play.builds if any(each.outcome == "failed" for each in build.results)]
    trees = [set(play.state.members(build)) for build in failed if build.kind == "scout"]
    assert any({280, 320} <= tree and not {279, 281} & tree for tree in trees)
    # The suspicion came before any chain build had failed.
    deciding = next(build for build in play.chain_builds() if build.change == 320 and "to fail" in build.why)
    assert all(
        build.started_at + 0.9 * RUN > deciding.planned_at for build in failed if build.kind == "chain"
    )
    play.to_the_end()
    assert (play.failed, change.because_of) == ([320], (280,))


@pytest.mark.parametrize(
    "cause", [defect(0.7, 40), defect(0.7, 20, 40)], ids=["a pair of strangers", "three together"]
)
def test_what_no_scout_holds_is_found_by_the_chain(cause):
    play = Play(changes(150, 150, {60: cause}))
    play.to_the_end()
    assert play.failed == [60]


def test_the_later_of_a_pair_lands_if_the_earlier_is_withdrawn():
    play = Play([*changes(8, 1000, {5: defect(0.2, 3)}), Withdraw(at=0.5 * RUN, id="c3")])
    assert play.to_the_end().merged == 7


def test_a_conflict_has_one_build_in_each_future():
    traffic = changes(12, 20, {3: defect(0.9)})
    traffic[5] = msgspec.structs.replace(traffic[5], edits=traffic[4].edits)
    traffic[3] = msgspec.structs.replace(traffic[3], at=traffic[2].at)
    play = Play(traffic)
    play.to_the_end()
    assert play.failed == [3, 6]
    tried = [build.candidate for build in play.chain_builds() if build.reason == "conflict"]
    assert len(tried) == len(set(tried))


def test_learnt_rates_and_evidence_survive_a_failover():
    kill = Fault(at=2.6 * RUN, kind="kill", target="leader")
    traffic = changes(450, 150, {330: defect(0.1), 200: defect(0.3, test="u")})
    flake_rates, flaky_names = [], set()
    for seed in (1, 2, 3):
        play = Play([*traffic, kill], flake_rate=0.1, seed=seed).until(2.5)
        # What was learnt in the last moments may not have been stored yet.
        named = set(play.policy.traits.flaky_signs)
        old, running = play.until(2.599).policy, play.chain_builds(live=True)
        new = play.until(2.62).policy
        assert new is not old
        assert statistics.median(new.traits.passes) == pytest.approx(RUN)
        calm = Play(traffic, flake_rate=0.1, seed=seed).until(2.62).policy
        assert new.traits.flakes.value == pytest.approx(calm.traits.flakes.value, rel=0.02)
        assert new.traits.flaky_signs.keys() >= named
        assert new.suspicion(play.state.changes[330])
        assert running
        assert not [build for build in running if "is expected to" in play.state.builds[build.id].note]
        flake_rates.append(old.traits.flakes.value)
        flaky_names |= named
    assert statistics.fmean(flake_rates) > 2 * Traits().flakes.value
    assert flaky_names >= {"flaky/1", "flaky/2"}


def test_a_flake_storm_is_followed_in_and_out_and_fails_nobody():
    storm = [FlakeRate(at=2 * RUN, rate=0.2), FlakeRate(at=5 * RUN, rate=0.02)]
    # The rate is learnt from the last 200 runs, so one day's is off by 0.02 by chance alone.
    days = [Play([*changes(1000, 100), *storm], flake_rate=0.02, seed=seed).until(5) for seed in (1, 2, 3, 4)]
    assert statistics.fmean(play.policy.traits.flakes.value for play in days) > 0.1
    assert all(len(play.sim.endings) > 250 and not play.failed for play in days)
    play = days[0]
    height = play.policy.traits.flakes.value
    assert play.until(10).policy.traits.flakes.value < height / 2
    report = play.to_the_end()
    assert report.failed == 0
    assert report.runs_per_change < 3


def test_a_short_pool_thins_the_chain_and_keeps_up():
    report = Play(changes(600, 150, {100: defect(0.5)}), Queue(max_carry=8), workers=640).to_the_end()
    assert report.failed == 1
    assert 1 < report.largest_carry <= 8
    assert report.wait_max < 3 * RUN / 60


@pytest.mark.parametrize("workers", [4, 8])
def test_the_smallest_pool_clears_a_backlog(workers):
    play = Play(changes(40, 1000, {7: defect(0.5), 8: defect(0.9), 30: defect(1, 25)}), workers=workers)
    play.to_the_end()
    assert play.failed == [7, 8, 30]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md")
def test_a_small_pool_ends_a_change_for_every_run_though_nameless_breaks_hide_each_other():
    broken = {number: defect(0.99) for number in (2, 4, 7, 9, 11, 12, 15, 22, 25, 26, 34, 35)}
    play = Play(changes(44, 7, broken), workers=8, shards=1, **BLIND)
    play.to_the_end()
    ends = sorted(each.at / RUN for each in play.sim.endings.values())
    assert max(sixth - first for first, sixth in zip(ends, ends[6:], strict=False)) <= 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md")
def test_a_change_that_breaks_a_flaky_test_holds_a_small_pool_for_six_runs_at_most():
    traffic = changes(40, 1, {35: defect(0.99, test="flaky/1")})
    play = Play(traffic, workers=4, shards=1, flake_rate=0.2, flaky_tests=1)
    play.to_the_end()
    endings = play.sim.endings
    assert endings["c35"].at - max(endings["c34"].at, traffic[34].at) <= 6 * RUN


def test_squashed_changes_are_built_twice_so_that_a_flake_holds_nobody_up():
    report = Play(changes(300, 100), squash=True, flake_rate=0.02, workers=2000).to_the_end()
    assert (report.largest_carry, report.failed) == (1, 0)
    assert report.wait_p99 < 2.1 * RUN / 60


def test_slow_merges_late_results_and_failovers_blame_only_the_broken():
    broken = {number: defect(number % 7 / 8 + 0.1, test=f"t{number}") for number in range(20, 500, 37)}
    kills = [Fault(at=runs * RUN, kind="kill", target="leader", seconds=1) for runs in (1.2, 2.1, 2.9)]
    delays = Delays(failover=RUN / 10, merge=RUN / 5000, checkout=RUN / 50)
    play = Play([*changes(500, 150, broken), *kills], delays=delays, flake_rate=0.02)
    report = play.to_the_end()
    assert play.failed == list(broken)
    assert report.wait_max < 3 * RUN / 60


def test_sets_of_changes_do_not_grow_with_history(monkeypatch):
    monkeypatch.setattr(evidence, "COLUMNS_PER_SHIFT", 16)
    broken = {number: defect(0.6, test=f"t{number}") for number in range(10, 600, 45)}
    play = Play(changes(600, 50, broken)).until(11)
    assert len(play.policy.line.columns) < 250
    assert len(play.policy.evidence.rows) < 400
    play.to_the_end()
    assert play.failed == list(broken)


def day_of_short_steps(work_per_step: int) -> Play:
    broken = {number: defect(number % 7 / 8 + 0.1, test=f"t{number}") for number in range(20, 500, 37)}
    traffic = changes(500, 150, broken, project=dict.fromkeys(range(9, 500, 9), 7))
    for number in (100, 200, 300):
        traffic[number - 1] = msgspec.structs.replace(traffic[number - 1], edits=traffic[number - 3].edits)
    gone = [
        Withdraw(at=(number / 150 + number % 13 / 10) * RUN, id=f"c{number}") for number in range(5, 500, 37)
    ]
    delays = Delays(merge=RUN / 5000, push=RUN / 300, step=RUN / 300, read=RUN / 300)
    tuning = Tuning(work_per_step=work_per_step)
    return Play([*traffic, *gone], delays=delays, tuning=tuning, flake_rate=0.02, run_spread=0.1)


def test_a_pass_that_takes_many_steps_survives_what_happens_between_them():
    play = day_of_short_steps(work_per_step=200)
    report = play.to_the_end()
    assert play.failed == sorted([*range(20, 500, 37), 100, 200, 300])
    assert report.wait_max < 3.5 * RUN / 60


def test_a_verdict_does_not_wait_for_a_read_of_main_to_fall_between_two_rounds():
    """As in a queue of thousands, a round takes several steps, and the next is due before main is read."""
    tuning = Tuning(work_per_step=1, rounds_per_run=100)
    play = Play(changes(3, 1000, {1: defect(0.5)}), delays=Delays(read=RUN / 77), tuning=tuning)
    assert play.until(6).failed == [1]


def test_a_crowded_project_does_not_keep_the_mate_in_a_quiet_one_out_of_a_scout():
    crowd = dict.fromkeys(range(201, 321, 2), 1000)
    traffic = changes(450, 300, project=crowd | {320: 200})
    traffic[319] = msgspec.structs.replace(traffic[319], edits=(*traffic[319].edits, (1000, 0, 49)))
    play = Play(traffic, workers=4000).until(320 / 300 + 0.1)
    scouts = [play.state.members(build) for build in play.state.live() if build.kind == "scout"]
    assert sum(200 in members and 320 in members for members in scouts) >= 2


def test_archiving_leaves_no_candidate_behind():
    push = OutsidePush(at=1.5 * RUN, id="p", edits=((999, 0, 0),))
    play = Play([*changes(400, 150, {100: defect(0.5), 300: defect(0.9, 250)}), push], flake_rate=0.02)
    play.to_the_end()
    gate = play.sim.gate
    while play.state.changes:
        gate.archived(gate.archivable(30))
        # A failed change stays for as long as it may be overturned.
        gate.step(play.sim.now + 7 * 24 * 3600)
        assert all(
            play.state.members(build)[-1:] == [build.change]
            for build in play.state.builds.values()
            if build.change
        )
    assert not play.state.builds
    assert list(play.state.candidates) == [play.state.root_id]
    assert play.state.attempts.keys() <= {play.state.root.tree}


def test_no_scout_outlives_the_queue():
    leaving = [Withdraw(at=0.3 * RUN, id=f"c{number}") for number in range(1, 201)]
    play = Play([*changes(200, 1000), *leaving]).until(0.29)
    assert any(build.kind == "scout" and build.live for build in play.builds)
    play.until(0.31)
    assert not [build for build in play.builds if build.kind == "scout" and build.live]


@pytest.mark.parametrize("seed", range(1, 5))
def test_a_verdict_cites_the_changes_own_failure_and_not_a_flake_of_its_tree(seed):
    broken = {number: defect(0.9, test=f"t{number}") for number in range(20, 200, 30)}
    play = Play(changes(200, 60, broken), flake_rate=0.25, seed=seed)
    play.to_the_end()
    builds = {build.id: build for build in play.builds}
    cited = [builds[play.sim.world.change(id).build].failure.test for id in broken]
    assert cited == [each.test for each in broken.values()]


def test_a_long_outage_during_the_first_run_is_not_taken_for_the_length_of_a_run():
    down = {"at": 0.5 * RUN, "kind": "kill", "seconds": 90 * RUN}
    outage = Fault(target="store", count=2, **down), Fault(target="machine", share=1.0, **down)
    assert Play([*changes(40, 1000), *outage]).to_the_end().wait_max < 93 * RUN / 60
