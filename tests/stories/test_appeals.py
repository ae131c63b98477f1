"""A failed tree is built again on spare workers, and a wrong verdict undoes itself."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.stories.story import Story
from tollgate.base.errors import Conflict
from tollgate.core import gate as gate_module
from tollgate.core import records as r
from tollgate.core.appeals.model import PASSES_PER_FAILURE
from tollgate.core.appeals.rebuilds import UNPLACED_SECONDS
from tollgate.core.model import Symptom
from tollgate.core.thresholds import THRESHOLDS

DAY = 86_400
PASSES = THRESHOLDS.passes_to_overturn


def fails_in_trouble(gate, name="B", effect="breaks", **approval):
    """Only this change meets the trouble, so its controls pass."""
    gate.approve(name, effect=effect, **{"pull": True} | approval)
    while gate.change(name).state == "queued":
        gate.play(rounds=1)
    assert gate.change(name).state == "failed"
    return gate.change(name)


def trouble_ends(gate, name="B"):
    gate.origin.patches[name].effect = "none"


def rebuilds(gate):
    return [each for each in gate.records(r.Planned) if each.purpose == "rebuild"]


def returned(gate, name):
    id = gate.change(name).retried_as
    return gate.world.change(id) if id else None


def wins_its_appeal(gate, name="B"):
    """It stops before the leader has asked the forge."""
    gate.holding_returns = True
    trouble_ends(gate, name)
    gate.next_round()
    while gate.rebuilds:
        gate.passes(*gate.rebuilds)


def test_a_round_whose_tree_has_passed_outlasts_the_three_days_of_waiting(begin):
    gate = begin()
    failed = fails_in_trouble(gate)
    gate.play()
    trouble_ends(gate)
    gate.next_round()
    gate.passes(*gate.rebuilds)
    gate.wait(DAY + THRESHOLDS.appeal_grace_seconds)
    gate.hears_appeals()
    assert failed.confirmation == "overturned"


def test_a_broken_change_costs_four_builds_over_a_day(begin, policy):
    gate = begin(policy)
    gate.approve("A")
    gate.play()
    failed = fails_in_trouble(gate)
    run = gate.world.state.trend.run_seconds
    gate.hears_appeals()
    waits = [each.at - failed.ended_at for each in rebuilds(gate)]
    assert waits == pytest.approx([2 * run, 8 * run, 32 * run, DAY], rel=0.1)
    assert (failed.confirmation, failed.retried_as) == ("confirmed", None)
    assert gate.commits == ["A"]
    gate.world.check_audit()


@pytest.mark.parametrize("effect", ["breaks", "hangs", "aborts"])
@pytest.mark.parametrize("rounds_in_trouble", [0, 3])
def test_a_change_returns_and_lands_once_the_trouble_ends(begin, policy, effect, rounds_in_trouble):
    gate = begin(policy)
    failed = fails_in_trouble(gate, effect=effect)
    gate.approve("C")
    gate.play()
    while len(gate.world.state.appeals[failed.id].rounds) > 4 - rounds_in_trouble:
        gate.next_round()
        gate.play(rounds=1)
    trouble_ends(gate)
    gate.hears_appeals()
    assert (failed.state, failed.confirmation, len(failed.overturned_by)) == ("failed", "overturned", PASSES)
    assert (returned(gate, "B").state, returned(gate, "B").retry_of) == ("merged", failed.id)
    assert gate.commits == ["C", "B"]
    trees = {gate.workers.history[each][0].tree for each in (failed.build, *failed.overturned_by)}
    assert len(trees) == 1
    gate.world.check_audit()


def test_the_overturn_and_the_return_are_one_record(gate):
    failed = fails_in_trouble(gate)
    wins_its_appeal(gate)
    assert (failed.confirmation, failed.retried_as) == ("confirmed", None)
    gate.world.return_changes()
    gate.world.step(keep=lambda _: 1)
    gate.fail_over()
    assert gate.change("B").confirmation == "overturned" and returned(gate, "B").state == "queued"
    gate.play()


def test_without_a_pull_request_the_author_is_only_told(gate):
    failed = fails_in_trouble(gate, pull=False)
    with pytest.raises(Conflict, match="already ended"):
        gate.withdraw("B")
    trouble_ends(gate)
    gate.hears_appeals()
    assert (failed.confirmation, failed.retried_as) == ("overturned", None)
    assert "no pull request" in failed.no_return and not gate.commits


def test_nor_does_one_return_whose_pull_request_has_gone(gate):
    failed = fails_in_trouble(gate)
    gate.world.closed_pulls.add(failed.pull)
    trouble_ends(gate)
    gate.hears_appeals()
    assert (failed.confirmation, failed.no_return) == ("overturned", "the pull request was closed")


def test_the_opening_build_runs_as_the_verdicts_did_and_the_others_with_caches_off(gate):
    fails_in_trouble(gate)
    wins_its_appeal(gate)
    assert [each.job_kind for each in gate.builds("~B")] == ["chain", *["main"] * PASSES]
    gate.holding_returns = False
    gate.settle()
    gate.play()


def test_a_tree_that_passes_only_as_a_build_of_main_is_not_cleared(gate):
    failed = fails_in_trouble(gate)
    while gate.world.state.appeals:
        gate.next_round()
        (run,) = gate.rebuilds
        assert gate.world.state.builds[run.build].job_kind == "chain"
        gate.fails("~B")
    assert failed.confirmation == "confirmed"


def score(gate, name="B"):
    appeal = gate.world.state.appeals[gate.ids[name]]
    return len(appeal.passes) - 2 * appeal.failures


def test_each_failure_takes_two_more_passes(gate):
    failed = fails_in_trouble(gate, pull=False)
    gate.next_round()
    gate.passes("~B")
    gate.fails("~B", "~B")
    for _ in range(PASSES + 4):
        assert failed.confirmation == "confirmed"
        gate.passes("~B")
    assert failed.confirmation == "overturned" and not gate.rebuilds


def test_no_overturn_comes_while_a_rebuild_may_yet_fail(gate):
    failed = fails_in_trouble(gate, pull=False)
    gate.next_round()
    gate.passes("~B")
    slow = gate.run("~B")
    while others := [each for each in gate.rebuilds if each is not slow]:
        gate.passes(others[0])
    assert failed.confirmation == "confirmed" and score(gate) == PASSES - 1


def test_a_round_ends_once_the_score_has_fallen_and_the_next_goes_on_from_there(gate):
    failed = fails_in_trouble(gate)
    gate.next_round()
    gate.passes("~B")
    gate.fails(*["~B"] * 4)
    assert not gate.rebuilds and len(gate.world.state.appeals[failed.id].rounds) == 3
    gate.fail_over()
    gate.next_round()
    gate.passes(*["~B"] * (1 + PASSES))
    assert gate.change("B").confirmation == "confirmed" and score(gate) == PASSES - 8


def test_a_round_ends_though_its_score_neither_rises_nor_falls(gate):
    failed = fails_in_trouble(gate)
    gate.next_round()
    gate.passes("~B")
    for _ in range(THRESHOLDS.failures_a_round):
        gate.passes("~B", "~B")
        gate.fails("~B")
    assert not gate.rebuilds and len(gate.world.state.appeals[failed.id].rounds) == 3


def test_a_rebuild_that_is_stopped_while_it_hangs_counts_as_a_failure(gate):
    fails_in_trouble(gate)
    gate.next_round()
    gate.passes("~B", "~B")
    gate.workers.show(gate.workers.jobs[0], (Symptom(0, 900, None),))
    gate.settle()
    gate.pushes_to_main("X")
    assert score(gate) == 1 - 2
    gate.play()


@pytest.mark.parametrize("stop_is_first", [False, True])
@pytest.mark.parametrize(("stopped_after", "counts"), [(9, False), (11, True)])
def test_so_does_one_that_is_stopped_after_longer_than_a_pass(begin, stop_is_first, stopped_after, counts):
    gate = begin(workers=2, machines=2)
    failed = fails_in_trouble(gate)
    gate.next_round()
    gate.passes("~B")
    appeal = gate.world.state.appeals[failed.id]
    ends = [(10, gate.passes), (stopped_after, gate.loses)]
    for seconds, end in reversed(ends) if stop_is_first else ends:
        gate.wait(seconds)
        end("~B")
    assert (appeal.failures, len(appeal.passes)) == (counts, 1)


def test_a_sound_tree_is_cleared_though_several_of_its_builds_are_stopped_late(begin):
    gate = begin(workers=2, machines=2)
    failed = fails_in_trouble(gate, pull=False)
    gate.next_round()
    gate.passes("~B")
    for seconds, end in [(10, gate.passes), (11, gate.loses)] * 9:
        gate.wait(seconds)
        end("~B")
    for _ in range(PASSES + 9):
        assert failed.confirmation == "confirmed"
        gate.passes("~B")
    assert failed.confirmation == "overturned"


def test_a_change_that_hangs_half_its_runs_is_not_cleared_though_the_queue_stops_each_hang(begin):
    gate = begin(workers=2, machines=2)
    failed = fails_in_trouble(gate)
    for number in range(200):
        gate.next_round()
        gate.wait(0 if gate.rebuilds else gate.world.state.trend.run_seconds + 30)
        gate.wait(10)
        if number % 2:
            gate.passes(*gate.rebuilds)
        else:
            gate.wait(1)
            gate.approve(f"C{number}")
            gate.passes(*gate.workers.runs)
    assert failed.confirmation == "confirmed" and score(gate) < 0
    # Such stops end no round, so only the deadline ends this appeal.
    gate.wait(DAY + THRESHOLDS.appeal_grace_seconds)
    assert failed.id not in gate.world.state.appeals and failed.confirmation == "confirmed"


def test_a_lost_rebuild_is_repeated_but_not_for_ever(gate):
    failed = fails_in_trouble(gate)
    gate.next_round()
    for _ in range(THRESHOLDS.losses_a_round):
        assert len(gate.world.state.appeals[failed.id].rounds) == 4
        gate.loses("~B")
    assert len(gate.world.state.appeals[failed.id].rounds) == 3 and not gate.paused


def overturned_of(trials, share_failing):
    chance, endings = random.Random(1), Counter()
    for _ in range(trials):
        gate = Story(workers=12, shards=1)
        failed = fails_in_trouble(gate, pull=False)
        trouble_ends(gate)
        gate.hears_appeals(lambda: chance.random() < share_failing)
        endings[failed.confirmation] += 1
    return endings["overturned"]


def test_a_change_that_fails_half_its_runs_gets_through_under_once_in_a_hundred():
    # The chance of each score, after any number of builds. No round ever ends here.
    chances, through = {0: 1.0}, 0.0
    for _ in range(300):
        after = Counter()
        for each, chance in chances.items():
            after[each + 1] += chance / 2
            after[each - PASSES_PER_FAILURE] += chance / 2
        through += after.pop(PASSES, 0)
        chances = after
    assert 0.005 < through < 0.0051
    assert overturned_of(100, 0.5) <= 1


def test_a_sound_tree_is_cleared_though_one_build_in_five_flakes():
    assert overturned_of(30, 0.2) >= 29


def test_rebuilds_wait_while_main_fails_too(gate):
    failed = fails_in_trouble(gate)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("C")
    while gate.world.state.health != "red":
        gate.play(rounds=1)
    rounds, planned = list(gate.world.state.appeals[failed.id].rounds), len(rebuilds(gate))
    gate.play(rounds=40)
    assert gate.world.state.appeals[failed.id].rounds == rounds and len(rebuilds(gate)) == planned
    gate.pushes_to_main("Y", repairs="X")
    trouble_ends(gate)
    gate.hears_appeals()
    assert returned(gate, "B").state == "merged"


def test_the_queue_takes_a_rebuilds_workers_at_once_and_the_round_is_not_lost(begin, policy):
    gate = begin(policy, workers=2, machines=2)
    failed = fails_in_trouble(gate)
    gate.next_round()
    assert gate.rebuilds
    gate.approve("C")
    assert gate.running == ["C"] and not gate.rebuilds
    gate.passes("C")
    assert not gate.rebuilds
    gate.wait(gate.world.state.trend.run_seconds)
    assert gate.rebuilds and len(gate.world.state.appeals[failed.id].rounds) == 4


def test_it_gives_way_too_if_free_workers_are_of_no_use_to_the_queue(gate, monkeypatch):
    fails_in_trouble(gate)
    gate.next_round()
    with monkeypatch.context() as patch:
        patch.setattr(gate.world.leader, "place", lambda: None)
        gate.approve("C")
        assert gate.rebuilds
        gate.wait(UNPLACED_SECONDS)
        assert not gate.rebuilds and not gate.builds("~B")[-1].live
    gate.play()


def test_another_gate_gets_its_share_from_a_rebuild_though_no_other_build_runs(gate):
    fails_in_trouble(gate)
    gate.next_round()
    (rebuild,) = gate.builds("~B")
    gate.world.gate.give_way(gate.world.now, 2)
    assert rebuild.state == "cancelled"


def test_one_failure_stands_for_every_round_that_a_busy_pool_put_off(begin):
    gate = begin(workers=2, machines=2)
    failed = fails_in_trouble(gate)
    gate.approve("C")
    gate.wait(DAY / 2)
    gate.passes("C")
    gate.fails("~B")
    assert gate.world.state.appeals[failed.id].rounds == [pytest.approx(failed.ended_at + DAY)]


@pytest.mark.parametrize("is_good", [False, True])
@pytest.mark.parametrize("opening_passes", [0, 1])
def test_under_other_jobs_those_judge_the_tree(gate, opening_passes, is_good):
    failed = fails_in_trouble(gate)
    if opening_passes:
        gate.next_round()
        gate.passes("~B")
    gate.fail_over(jobs=(replace(gate.world.config.jobs[0], command="other", shards=2),))
    if is_good:
        trouble_ends(gate)
    gate.hears_appeals()
    gate.world.check_audit()
    assert rebuilds(gate)[-1].job == gate.world.state.job
    assert bool(gate.world.change(failed.id).retried_as) == is_good


def test_an_appeal_ends_if_its_last_round_finds_no_spare_workers_for_days(begin):
    gate = begin(workers=2, machines=2)
    failed = fails_in_trouble(gate)
    gate.approve("C")
    gate.wait(failed.ended_at + 4 * DAY + 1 - gate.world.now)
    assert not gate.world.state.appeals
    gate.play()


def test_failovers_and_archiving_at_every_step_change_nothing(begin, policy):
    gate = begin(policy)
    gate.approve("A")
    fails_in_trouble(gate)
    gate.approve("C")
    gate.play()
    trouble_ends(gate)
    for _ in range(30):
        gate.world.archive_ended(100)
        gate.settle()
        gate.world.take_snapshot()
        gate.fail_over()
        gate.play(rounds=1)
    assert gate.commits == ["A", "C", "B"] and len(rebuilds(gate)) == 1 + PASSES
    assert not gate.world.state.changes and len(gate.world.state.candidates) == 1


def test_an_open_appeal_keeps_no_build_and_no_old_main_in_the_state(gate):
    failed = fails_in_trouble(gate)
    for name in "CDE":
        gate.approve(name)
        gate.play()
    gate.world.archive_ended(100)
    gate.settle()
    state = gate.world.state
    assert [*state.changes] == [*state.appeals] == [failed.id]
    assert len(state.candidates) == 1 and not state.builds_of(failed) and not failed.candidates


def test_the_oldest_appeal_ends_once_there_are_too_many(begin, monkeypatch):
    monkeypatch.setattr(gate_module, "THRESHOLDS", replace(THRESHOLDS, most_appeals=2))
    gate = begin()
    failed = [fails_in_trouble(gate, name).id for name in "BCD"]
    assert [*gate.world.state.appeals] == failed[1:]


@pytest.mark.parametrize("has_won", [False, True])
def test_a_failed_change_that_is_withdrawn_is_cleared_and_does_not_return(gate, has_won):
    failed = fails_in_trouble(gate)
    if has_won:
        wins_its_appeal(gate)
    gate.withdraw("B")
    gate.withdraw("B")
    gate.fail_over()
    trouble_ends(gate)
    gate.holding_returns = False
    gate.hears_appeals()
    failed = gate.change("B")
    assert (failed.state, failed.confirmation, failed.retried_as) == ("failed", "overturned", None)
    assert not gate.commits


@pytest.mark.parametrize("newer", ["commit", "pull", "ref", "fix-up"])
def test_nothing_returns_after_a_newer_approval_of_its_work_even_one_that_is_withdrawn(gate, newer):
    gate.write("B", effect="breaks")
    gate.ids["B"] = gate.world.approve("B", "first", pull=7, ref="topic").id
    gate.settle()
    gate.play()
    gate.write("C", on="B" if newer == "fix-up" else None)
    names = {"pull": {"pull": 7}, "ref": {"ref": "refs/heads/topic"}}.get(newer, {})
    again = gate.world.approve("B" if newer == "commit" else "C", "second", **names)
    gate.world.withdraw(again.id)
    gate.settle()
    trouble_ends(gate)
    gate.hears_appeals()
    assert gate.change("B").confirmation == "overturned" and not gate.commits
    assert f"as change {again.id}" in gate.change("B").no_return


def test_nor_does_anything_return_with_a_commit_inside_that_has_been_withdrawn_since(gate):
    gate.write("P")
    failed = fails_in_trouble(gate, on="P")
    gate.approve("P")
    gate.withdraw("P")
    trouble_ends(gate)
    gate.hears_appeals()
    assert (failed.confirmation, failed.retried_as) == ("overturned", None) and not gate.commits
    assert "withdrawn since" in failed.no_return


def test_another_forks_branch_of_the_same_name_is_other_work(gate):
    gate.write("B", effect="breaks")
    gate.ids["B"] = gate.world.approve("B", "first", pull=7, ref="patch-1").id
    gate.settle()
    gate.play()
    gate.write("C")
    gate.world.approve("C", "second", pull=8, ref="patch-1")
    gate.settle()
    trouble_ends(gate)
    gate.hears_appeals()
    assert gate.commits == ["C", "B"]


def test_a_commit_is_queued_again_only_once(gate):
    fails_in_trouble(gate)
    wins_its_appeal(gate)
    gate.origin.patches["B"].effect, gate.holding_returns = "breaks", False
    gate.settle()
    gate.play()
    second = returned(gate, "B")
    assert second.state == "failed" and not gate.world.state.may_return(second)
    trouble_ends(gate)
    gate.hears_appeals()
    assert (second.confirmation, second.retried_as) == (
        "overturned",
        None,
    ) and "only once" in second.no_return


def test_a_stack_returns_in_order_behind_its_bottom(begin, policy):
    gate = begin(policy)
    gate.approve("B", effect="breaks", pull=True)
    gate.approve("C", on="B", pull=True)
    gate.approve("D", after="C", pull=True)
    gate.play()
    gate.expect(failed="BCD")
    trouble_ends(gate)
    gate.hears_appeals()
    assert "".join(gate.commits) == "BCD"
    assert returned(gate, "D").after == returned(gate, "C").id
    assert [gate.change(name).confirmation == "overturned" for name in "BCD"] == [True, False, False]
    gate.world.check_audit()


def test_a_child_that_fails_only_after_its_parents_return_follows_it(gate):
    gate.approve("B", effect="breaks", pull=True)
    gate.approve("X")
    gate.approve("C", on="B", pull=True)
    gate.fails("B")
    gate.fails_again("B")
    gate.expect(failed="B", queued="XC")
    wins_its_appeal(gate)
    gate.holding_returns = False
    gate.settle()
    gate.hears_appeals()
    assert gate.commits == ["X", "B", "C"]


@pytest.mark.parametrize("middle", ["withdrawn", "closed", "no pull request"])
def test_nothing_returns_on_top_of_a_child_that_does_not(gate, middle):
    gate.approve("B", effect="breaks", pull=True)
    gate.approve("C", on="B", pull=middle != "no pull request")
    gate.approve("D", on="C", pull=True)
    gate.play()
    if middle == "withdrawn":
        gate.withdraw("C")
        assert not gate.world.state.may_return(gate.change("D"))
        assert f"depends on change {gate.change('C').id}" in gate.change("D").no_return
    gate.world.closed_pulls.add(ord("C"))
    trouble_ends(gate)
    gate.hears_appeals()
    assert gate.commits == ["B"] and not returned(gate, "D")


def test_the_children_of_a_broken_change_leave_the_state_with_it(gate):
    gate.approve("B", effect="breaks", pull=True)
    gate.approve("C", on="B", pull=True)
    gate.hears_appeals()
    gate.world.archive_ended(100)
    gate.settle()
    assert not gate.world.state.changes and not gate.world.state.indexes.open_work
