"""When the gate can't decide safely it says why, blames nobody, and goes on by itself afterwards."""

import copy
from itertools import pairwise
from typing import get_args

import pytest
from msgspec.structs import replace

from tollgate.base.config import Job
from tollgate.base.errors import Conflict
from tollgate.coordinator.restore.admin_commands import catching_up, lack_something, orders_of
from tollgate.coordinator.storage.snapshots import apply_stored
from tollgate.core import records as r
from tollgate.core.apply import apply
from tollgate.core.health.main_watch import likely_fix
from tollgate.core.model import MOST_PAUSES, PauseKind
from tollgate.core.pausing.pauses import STOPS
from tollgate.core.pausing.wording import SENTENCES
from tollgate.core.planner import Planner
from tollgate.core.requests import LandingUnderWay
from tollgate.git.origin.fence import Promotion
from tollgate.policy import fix_search


def test_a_red_main_blames_nobody_and_shows_the_likely_fix(begin, policy):
    gate = begin(policy)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve(*"AB")
    gate.play(rounds=5)
    assert "main itself fails" in gate.paused
    assert likely_fix(gate.world.state) is None
    gate.approve("F", repairs="X")
    gate.play(rounds=2)
    gate.expect(queued="ABF")
    assert likely_fix(gate.world.state) is gate.change("F")
    gate.promote("F")
    gate.play()
    gate.expect(merged="ABF")
    assert (gate.commits[:2], gate.paused) == (["X", "F"], None)


def test_a_promoted_fix_for_main_is_not_named_as_a_partner(begin, policy):
    gate = begin(policy)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("A", effect="breaks")
    gate.approve("B")
    gate.approve("F", repairs="X")
    gate.play(rounds=5)
    gate.promote("F")
    gate.play()
    gate.expect(merged="BF", failed="A")
    assert not [each for each in gate.records(r.Explained) if each.because_of]
    assert not any("together" in line for line in gate.change("A").evidence)


def test_archiving_keeps_the_builds_that_show_main_to_be_red(gate):
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("A")
    gate.play(rounds=10)
    gate.withdraw("A")
    gate.world.archive_ended(10)
    gate.settle()
    state = gate.world.state
    assert not state.changes and any(build.state == "failed" for build in state.builds_of(state.root))
    gate.pushes_to_main("Y", repairs="X")
    gate.play()


def test_a_fix_pushed_from_outside_ends_the_pause(begin, policy):
    gate = begin(policy)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve(*"AB")
    gate.play(rounds=5)
    gate.pushes_to_main("Y", repairs="X")
    gate.play()
    gate.expect(merged="AB")


def test_one_failure_of_bare_main_does_not_make_it_red(gate):
    gate.pushes_to_main("X")
    gate.approve("A")
    gate.fails("")
    assert (gate.paused, gate.running) == (None, ["-A", "A"])
    gate.passes("-A")
    assert gate.world.state.health == "green"
    gate.passes("A")
    gate.expect(merged="A")


def test_a_failure_waits_for_its_control(gate):
    gate.approve(*"AB")
    gate.fails("AB")
    gate.passes("A")
    gate.fails("AB")
    gate.expect(merged="A", queued="B")
    gate.is_convicted("AB")
    gate.expect(merged="A", failed="B")


def test_a_pass_on_a_main_in_doubt_clears_nothing(gate):
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("A")
    gate.approve("F", repairs="X")
    gate.fails("A")
    gate.passes("F")
    gate.expect(queued="AF")
    gate.promote("F")
    gate.play()
    gate.expect(merged="AF")


def test_a_timeout_fails_a_change_only_when_it_repeats_on_another_machine(gate):
    gate.approve("A")
    slow = gate.run("A").seats[0].machine
    gate.hangs("A")
    assert slow not in {seat.machine for seat in gate.run("A").seats}
    gate.is_convicted("A", hangs=True)
    gate.expect(failed="A")
    assert gate.change("A").reason == "timeout"


def test_timeouts_on_one_slow_machine_blame_nobody(begin):
    gate = begin(workers=2, machines=2)
    gate.approve("A")
    for _ in range(3):
        run = gate.run("A")
        gate.shard_ends(run, [seat.machine for seat in run.seats].index("m0"), "timeout")
        gate.passes(*(name for name in gate.running if name == "-A"))
    assert not gate.planner.failures(gate.world.state.front)
    gate.play()
    gate.expect(merged="A")


def test_with_one_machine_a_timeout_need_not_repeat_elsewhere(begin):
    gate = begin(machines=1)
    gate.approve("A")
    gate.hangs("A")
    assert not gate.planner.failures(gate.world.state.candidates[gate.builds("A")[0].candidate])
    assert gate.running == ["-A", "A"]
    gate.is_convicted("A", hangs=True)
    gate.expect(failed="A")


def test_a_change_that_keeps_killing_machines_is_named_and_can_be_withdrawn(begin, policy):
    gate = begin(policy)
    gate.approve(*"AKC")
    while not gate.paused:
        for name in [name for name in gate.running if "K" in name]:
            if name in gate.running:
                gate.loses(name)
        gate.wait(30)
        assert gate.world.time < 3600
    assert f"change {gate.ids['K']} keep taking workers down" in gate.paused
    gate.withdraw("K")
    gate.play()
    gate.expect(merged="AC", withdrawn="K")


def test_too_few_workers_hold_back_a_pass(begin):
    gate = begin(min_workers=10)
    gate.approve("A")
    gate.has_workers(9)
    gate.passes("A")
    gate.approve("B")
    assert (gate.paused, gate.running) == ("too few workers: 9 live, 10 needed", [])
    gate.expect(queued="AB")
    gate.has_workers(10)
    gate.passes("AB")
    assert gate.paused is None


def test_a_pause_is_one_record_while_its_particulars_change(begin):
    gate = begin(min_workers=50)
    before = len(gate.records(r.PauseChanged))
    for workers in range(40, 51):
        gate.has_workers(workers)
    assert [each.kind for each in gate.records(r.PauseChanged)[before:]] == ["too_few_workers", None]


def test_a_failing_content_host_is_a_pause_only_while_it_holds_up_the_first_change(gate):
    gate.approve(*"AB")
    gate.world.gate.content_outage_seen(gate.world.now, "it answered 503")
    gate.loses("AB", machine_died=False)
    assert gate.paused is None
    gate.passes("A")
    assert "it answered 503" in gate.paused
    gate.play()
    gate.expect(merged="AB")
    assert gate.paused is None


def test_every_kind_of_pause_has_a_rule_and_a_sentence():
    assert set(get_args(PauseKind)) == STOPS.keys() == SENTENCES.keys()


def test_one_build_worth_of_workers_is_the_default_minimum(begin):
    gate = begin(shards=4)
    gate.has_workers(3)
    gate.approve("A")
    assert gate.paused == "too few workers: 3 live, 4 needed"
    gate.has_workers(4)
    gate.passes("A")


def test_an_admins_pause_holds_verdicts_back_and_outlives_the_leader(gate):
    gate.pause("release freeze")
    gate.approve("A", effect="breaks")
    gate.approve("B")
    gate.fail_over()
    gate.play()
    gate.expect(queued="AB")
    assert gate.paused == "release freeze"
    gate.resume()
    gate.expect(merged="B", failed="A")


def test_each_pause_holds_until_its_own_end(gate):
    incident, freeze = gate.pause("an incident"), gate.pause("a freeze")
    assert gate.pause("an incident") == incident != freeze
    gate.approve("A")
    gate.fail_over()
    assert gate.paused == "an incident. It is also paused for this: a freeze"
    with pytest.raises(Conflict, match=rf"none was ended: {incident} \(an incident\), {freeze} \(a freeze\)"):
        gate.resume()
    gate.resume(freeze)
    gate.play()
    gate.expect(queued="A")
    assert gate.paused == "an incident"
    gate.resume()
    gate.expect(merged="A")


def test_the_pauses_are_bounded_and_so_is_their_reason(gate):
    for number in range(MOST_PAUSES):
        gate.pause(f"pause {number}")
    with pytest.raises(Conflict, match="which is the most"):
        gate.pause("one more")
    assert gate.paused.endswith("pause 1; pause 2; pause 3; and 46 more")
    gate.resume(every=True)
    assert gate.paused is None


def test_only_an_urgent_promotion_lands_during_a_pause(gate):
    gate.pause()
    gate.approve(*"ABC")
    gate.promote("B")
    gate.play()
    gate.expect(queued="BAC")
    gate.promote("C", urgent=True)
    gate.play()
    gate.expect(merged="C", queued="BA")
    gate.resume()


def test_a_plain_promotion_does_not_put_an_urgent_change_behind_the_pause(gate):
    gate.approve(*"ABC")
    gate.promote("C", urgent=True)
    gate.promote("B")
    gate.pause()
    gate.play()
    gate.expect(merged="C", queued="BA")
    gate.resume()


def approve_stack(gate, names):
    gate.approve(names[0])
    for parent, name in pairwise(names):
        gate.approve(name, after=parent)


@pytest.mark.parametrize("withdrawn", "BC")
def test_a_parent_is_urgent_only_while_the_named_change_can_land(gate, withdrawn):
    gate.pause()
    approve_stack(gate, "ABC")
    gate.promote("C", urgent=True)
    gate.withdraw(withdrawn)
    gate.fail_over()
    gate.play()
    gate.expect(withdrawn=withdrawn, queued="ABC".replace(withdrawn, ""))
    gate.resume()


@pytest.mark.parametrize("promoted", ["AB", "BA"])
def test_a_parent_that_was_named_too_stays_urgent(gate, promoted):
    gate.pause()
    gate.approve("X")
    approve_stack(gate, "AB")
    for name in promoted:
        gate.promote(name, urgent=True)
    gate.withdraw("B")
    gate.play()
    gate.expect(merged="A", withdrawn="B", queued="X")
    gate.resume()


def test_a_parent_that_is_no_longer_urgent_holds_back_no_urgent_change(gate):
    gate.pause()
    approve_stack(gate, "AB")
    gate.approve("C")
    gate.promote("C", urgent=True)
    gate.promote("B", urgent=True)
    gate.withdraw("B")
    gate.play()
    gate.expect(merged="C", withdrawn="B", queued="A")
    gate.resume()


def test_a_promotion_leaves_a_doomed_urgent_change_behind_its_parent(gate):
    gate.pause()
    approve_stack(gate, "ABC")
    gate.approve("D", "E")
    gate.promote("C", urgent=True)
    gate.withdraw("A")
    gate.promote("E")
    assert gate.world.state.queue == [gate.ids[name] for name in "BCED"]
    gate.resume()
    gate.play()


def test_a_parent_that_an_earlier_release_promoted_is_urgent_only_for_its_child(gate):
    gate.pause()
    approve_stack(gate, "AB")
    state, now = copy.deepcopy(gate.world.state), gate.world.now
    state.format = 5
    apply(state, r.Promoted(now, (1, 2), urgent=True))
    apply_stored(state, r.encode_record(gate.records(r.Elected)[-1]))
    apply(state, r.Withdrawn(now, 2, ""))
    assert not state.changes[1].urgent
    gate.resume()
    gate.play()


def test_the_origin_is_told_that_a_parent_is_no_longer_urgent(gate):
    gate.pause()
    approve_stack(gate, "AB")
    gate.promote("B", urgent=True)
    saved = orders_of(gate.world.state)
    gate.withdraw("B")
    assert lack_something(saved, gate.world.state)
    gate.resume()
    gate.play()


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
def test_a_restore_keeps_which_urgent_change_was_named(begin, is_of_an_earlier_release):
    gate, restored = begin(), begin()
    for each in (gate, restored):
        each.pause()
        approve_stack(each, "AB")
    gate.promote("B", urgent=True)
    world, orders = restored.world, orders_of(gate.world.state)
    if is_of_an_earlier_release:
        orders = replace(orders, promoted=(Promotion((1, 2), urgent=True, by=""),))
    for record in catching_up(world.state, orders, world.now, world.now):
        world.gate.write(record)
    assert restored.change("A").urgent
    restored.withdraw("B")
    assert not restored.change("A").urgent
    for each in (gate, restored):
        each.resume()
        each.play()


def test_an_urgent_stack_lands_in_a_pause_though_an_ordinary_change_could_carry_it(begin):
    gate = begin("scouted", thin_chain=True)
    gate.approve("W")
    gate.play()
    gate.pause()
    gate.approve(*"ABC")
    gate.approve("T", effect="breaks")
    gate.approve("R", after="T", repairs="T")
    gate.promote("R", urgent=True)
    gate.play(rounds=4)
    gate.expect(merged="WTR", queued="ABC")
    gate.resume()


def test_a_refused_push_that_carries_a_change_pauses_and_backs_off(begin):
    gate = begin("wide")
    gate.approve(*"AB")
    gate.wait(10)
    gate.fails("A")
    gate.planner.start(
        gate.world.state.candidates[gate.builds("AB")[0].candidate], "chain", 0, "a second pass"
    )
    gate.origin.refuses.add("*")
    gate.passes("AB", "AB")
    assert gate.world.gate.pauses.find("push_refused")
    assert [each.landing.steps[0].changes for each in gate.records(r.LandingIntended)] == [(1, 2)]
    gate.origin.refuses.clear()
    gate.wait(60)
    gate.expect(merged="AB")


def test_a_run_is_not_timed_by_two_leaders_clocks(gate):
    gate.approve("A")
    gate.world.clock_offset += 86_400
    gate.fail_over()
    gate.passes("A")
    assert gate.world.state.trend.run_seconds < 60


def test_a_dry_run_builds_and_decides_nothing(begin, policy):
    gate = begin(policy, repo={"dry_run": True})
    gate.approve("A", effect="breaks")
    gate.approve("B")
    gate.promote("B", urgent=True)
    gate.play()
    gate.expect(queued="BA")
    assert gate.paused.startswith("dry run")
    assert gate.builds("B")[-1].state == "passed"
    gate.fail_over(repo=type(gate.world.config.repo)(url="origin"))
    gate.play()
    gate.expect(merged="B", failed="A")


def test_no_verdict_is_given_while_the_origin_is_down(gate):
    gate.approve(*"AB")
    gate.origin.down = True
    gate.poll()
    gate.passes("A")
    assert (gate.paused, gate.world.state.landing) == ("no route", None)
    gate.origin.down = False
    gate.poll()
    gate.passes("AB")
    assert gate.runs == 2


def test_withdraw_and_promote_wait_for_the_outcome_of_a_push(gate):
    gate.approve(*"ABC")
    gate.holding_pushes = True
    gate.passes("A")
    with pytest.raises(LandingUnderWay):
        gate.withdraw("A")
    with pytest.raises(LandingUnderWay):
        gate.promote("B")
    gate.withdraw("C")
    gate.origin.refuses, gate.holding_pushes = {"A"}, False
    gate.settle()
    gate.withdraw("A")
    gate.passes("B")
    gate.expect(merged="B", withdrawn="AC")


def test_changed_jobs_void_every_build_and_every_pass(begin, policy):
    gate = begin(policy)
    gate.approve(*"AB")
    gate.pause()
    gate.play()
    gate.approve("C")
    old = list(gate.workers.runs)
    gate.fail_over(jobs=(Job(command="stricter test", shards=3),))
    gate.resume()
    gate.passes(*old)
    gate.expect(queued="ABC")
    assert {len(run.seats) for run in gate.workers.runs} == {3}
    gate.play()
    gate.expect(merged="ABC")


def test_a_failure_is_not_reported_on_a_main_that_has_moved_unnoticed(gate):
    gate.approve("A")
    gate.fails("A")
    gate.pushes_to_main("X", noticed=False)
    gate.fails_again("A")
    gate.expect(queued="A")
    gate.play()
    gate.expect(merged="A")


def test_a_pass_does_not_overwrite_a_main_that_has_moved_unnoticed(gate):
    gate.approve("A")
    gate.pushes_to_main("X", noticed=False)
    gate.passes("A")
    gate.expect(queued="A")
    gate.play()
    assert gate.commits == ["X", "A"]


def test_main_is_not_taken_for_moved_while_the_gates_own_push_is_in_doubt(gate):
    gate.approve(*"AB")
    gate.holding_pushes = True
    gate.passes("A")
    gate.world.push(gate.world.leader)
    gate.holding_pushes = False
    gate.poll()
    gate.passes("AB")
    assert (gate.commits, gate.runs, gate.world.state.outside_push) == (["A", "B"], 2, None)


def test_an_equal_tree_reached_another_way_does_not_count(gate):
    gate.approve("A")
    gate.pause()
    gate.passes("A")
    gate.origin.commit(gate.origin.commits[gate.origin.main])
    gate.poll()
    gate.resume()
    gate.expect(queued="A")
    gate.play()
    assert gate.runs == 2


def test_a_queued_commit_that_is_pushed_from_outside_ends_as_merged_and_says_how(gate):
    gate.approve("A")
    gate.approve("B", on="A")
    gate.pushes_to_main("A")
    gate.expect(merged="A", queued="B")
    assert "from outside the gate" in gate.change("A").note
    assert gate.change("B").covers == ("B",)
    gate.play()
    gate.expect(merged="AB")


def test_a_rewind_does_not_widen_what_a_stacked_change_covers(gate):
    gate.approve("A")
    gate.passes("A")
    gate.approve("B", on="A")
    gate.origin.line.pop()
    gate.poll()
    assert gate.change("B").covers == ("B",)
    gate.play()
    assert len(gate.records(r.MainMoved)) == 2


@pytest.mark.parametrize("jump", [-86_400, 86_400])
def test_a_clock_that_jumps_does_not_put_off_a_retry(gate, jump):
    gate.origin.refuses = {"*"}
    gate.approve(*"AB")
    for _ in range(4):
        gate.loses("AB", machine_died=False)
    gate.passes("A")
    gate.origin.refuses = set()
    gate.world.clock_offset += jump
    gate.wait(1)
    gate.wait(30)
    gate.expect(merged="A", queued="B")
    gate.passes("AB")


@pytest.mark.parametrize(("workers", "rounds"), [(32, [1, 3]), (60, [1] * 13)])
def test_a_hang_from_a_time_when_main_failed_does_not_pin_every_retry_to_one_machine(begin, workers, rounds):
    gate = begin(workers=workers, shards=1, machines=2)
    gate.approve("A")
    gate.hangs("A")
    gate.hangs("A")
    for controls in rounds:
        if not gate.paused:
            gate.fails(*["-A"] * controls)
            gate.wait(5)
    assert gate.paused
    gate.origin.patches["A"].effect = "hangs"
    gate.play()
    gate.expect(failed="A")


def red_for_a(begin, *policy, **settings):
    gate = begin(*policy, **settings)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("A")
    gate.play(rounds=12)
    assert "main itself fails" in gate.paused
    return gate


@pytest.mark.parametrize("settings", [{"repo": {"merge_method": "squash"}}, {"max_carry": 1}])
def test_a_fix_on_top_of_a_stack_lands_with_its_parent_though_nothing_else_is_carried(begin, settings):
    gate = red_for_a(begin, **settings)
    gate.approve("H")
    gate.approve("F", on="H", repairs="X")
    gate.play(rounds=3)
    assert likely_fix(gate.world.state) is gate.change("F")
    gate.promote("F")
    gate.play()
    assert gate.commits == ["X", "FH", "A"]


def test_two_promoted_fixes_mend_a_main_that_needs_both(begin, policy):
    gate = begin(policy)
    for name in "XY":
        gate.pushes_to_main(name, effect="breaks")
    gate.approve("A")
    gate.play(rounds=6)
    gate.approve("F", repairs="X")
    gate.approve("G", repairs="Y")
    gate.play(rounds=6)
    gate.promote("G")
    gate.promote("F")
    gate.play()
    gate.expect(merged="AFG")


@pytest.mark.parametrize("on", [None, "F"])
def test_so_do_two_of_which_the_first_has_failed_behind_another_change(begin, policy, on):
    gate = begin(policy)
    for name in "XY":
        gate.pushes_to_main(name, effect="breaks")
    gate.approve("A")
    gate.approve("F", repairs="X")
    gate.fails("AF")
    gate.play(rounds=6)
    gate.approve("G", on=on, repairs="Y")
    gate.promote("G")
    gate.promote("F")
    gate.play()
    gate.expect(merged="AFG")


def test_and_a_stack_of_them_whose_first_pass_showed_too_little(begin):
    gate = begin("classic", max_carry=1)
    for name in "XY":
        gate.pushes_to_main(name, effect="breaks")
    gate.approve("A")
    gate.approve("F", repairs="X")
    gate.fails("AF")
    gate.withdraw("A")
    gate.approve("G", on="F", repairs="Y")
    gate.passes("FG")
    gate.play()
    gate.expect(merged="FG", withdrawn="A")


def test_in_a_pool_of_one_build_the_fix_gets_its_turn(begin):
    gate = red_for_a(begin, workers=2)
    gate.approve("F", repairs="X")
    for _ in range(100):
        gate.play(rounds=1)
    assert likely_fix(gate.world.state) is gate.change("F")
    gate.promote("F")
    gate.play()


def test_a_step_of_the_search_lays_out_only_a_part_of_a_deep_stack(begin, monkeypatch):
    gate = red_for_a(begin, workers=400)
    world, extend, calls = gate.world, Planner.extend, []
    monkeypatch.setattr(fix_search, "MERGES_PER_STEP", 100)
    monkeypatch.setattr(Planner, "extend", lambda *arguments: calls.append(1) or extend(*arguments))
    for number in range(60):
        gate.write(f"s{number}", on=f"s{number - 1}" if number else None)
        world.approve(f"s{number}", f"s{number}")
    world.step()
    assert len(calls) < 200
    gate.settle()
    calls.clear()
    world.step()
    assert not calls and len(gate.running) >= 60
    gate.pushes_to_main("Y", repairs="X")
    gate.play()


def test_a_parent_does_not_land_in_a_pause_for_an_urgent_change_that_fails(gate):
    gate.pause()
    gate.approve("A")
    gate.approve("B", after="A", effect="breaks")
    gate.promote("B", urgent=True)
    gate.play()
    state = gate.change("A").state
    gate.resume()
    gate.play()
    assert state == "queued"


def test_a_stack_deeper_than_the_window_lands_in_a_pause_once_its_urgent_top_has_passed(begin, policy):
    gate = begin(policy, window_start=1, window_floor=1, window_ceiling=1, max_carry=1)
    gate.pause()
    gate.approve("A")
    gate.approve("B", after="A")
    gate.approve("C", after="B")
    gate.promote("C", urgent=True)
    gate.play()
    gate.expect(merged="ABC")
    gate.resume()


def test_a_parent_waits_in_a_pause_while_the_forge_holds_its_urgent_child(gate):
    gate.pause()
    gate.approve("A")
    gate.approve("B", after="A")
    gate.promote("B", urgent=True)
    gate.world.gate.pauses.forge_answered({gate.ids["B"]: "a check is pending"}, "")
    gate.play()
    gate.expect(queued="AB")
    gate.world.gate.pauses.forge_answered({}, "")
    gate.settle()
    gate.expect(merged="AB")
    gate.resume()
