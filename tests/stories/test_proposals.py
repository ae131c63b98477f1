"""What a policy may and may not do. Here the policy proposes nothing, and the story proposes in its place."""

import pytest

from tests.stories.story import Story
from tollgate.core import rules
from tollgate.core.losses.lost_builds import DEADLY_LOSSES
from tollgate.core.model import MAX_SYMPTOMS, ShardResult, Symptom
from tollgate.core.policy import Idle
from tollgate.core.rules import RuleViolation


@pytest.fixture
def gate(begin):
    story = begin(Idle, max_carry=2)
    story.approve(*"ABC")
    yield story
    withdraw_the_rest(story)


def withdraw_the_rest(gate):
    gate.holding_pushes = False
    gate.settle()
    for name in gate.ids:
        if gate.change(name).state == "queued":
            gate.withdraw(name)


def candidate(gate, names):
    tip = gate.world.state.root
    for name in names:
        tip = gate.planner.extend(tip, gate.change(name))
    return tip


def start(gate, names, kind="chain", **options):
    build = gate.planner.start(candidate(gate, names), kind, 0, "proposed", **options)
    gate.settle()
    return build


def passed(gate, names, kind="chain"):
    build = start(gate, names, kind)
    gate.passes(gate.workers.history[build.id][0])
    return build


def flaked(gate, names):
    build = start(gate, names)
    gate.shard_ends(gate.workers.history[build.id][0], 0, "failed")
    return build


def failed(gate, names):
    """A failure that comes with all that a verdict needs."""
    build = flaked(gate, names)
    gate.planner.suspect(candidate(gate, names), 0)
    gate.settle()
    gate.is_convicted(names)
    return build


def land(gate, *builds):
    landed = gate.planner.land(builds)
    gate.settle()
    return landed


def reject(gate, build):
    gate.world.read_main()
    gate.planner.begin_planning(main_is_fresh=True)
    rejected = gate.planner.reject(build)
    gate.settle()
    return rejected


def test_a_pass_carries_a_change_whose_own_build_flaked(gate):
    flaked(gate, "A")
    carrier, behind = passed(gate, "AB"), passed(gate, "ABC")
    assert land(gate, carrier, behind)
    assert gate.commits == ["AB", "C"]
    assert gate.change("A").merged_as == gate.change("B").merged_as
    assert (gate.change("A").build, gate.change("A").note) == (carrier.id, "carried by the pass of change 2")


def test_a_carried_change_that_is_still_building_frees_its_workers(gate):
    start(gate, "A")
    land(gate, passed(gate, "AB"))
    assert (gate.commits, gate.running) == (["AB"], [])


def test_a_pass_carries_no_more_than_max_carry(gate):
    with pytest.raises(RuleViolation, match="too many changes"):
        land(gate, passed(gate, "ABC"))


def test_a_pass_carries_no_tree_that_has_not_made_up_for_its_failures(gate):
    flaked(gate, "A")
    flaked(gate, "A")
    with pytest.raises(RuleViolation, match="too few passes"):
        land(gate, passed(gate, "AB"))


@pytest.mark.parametrize("settings", [{"max_carry": 1}, {"repo": {"merge_method": "squash"}}])
def test_carrying_can_be_off(begin, settings):
    gate = begin(Idle, **settings)
    gate.approve(*"AB")
    with pytest.raises(RuleViolation, match="too many changes"):
        land(gate, passed(gate, "AB"))
    withdraw_the_rest(gate)


def test_a_landing_may_not_pass_a_queued_change(gate):
    for names in ("B", "AC"):
        with pytest.raises(RuleViolation, match="may not pass"):
            land(gate, passed(gate, names))


def test_each_pass_of_a_landing_must_be_on_top_of_the_last(gate):
    gate.withdraw("C")
    gate.approve("D")
    first = passed(gate, "A")
    with pytest.raises(RuleViolation, match="not on top"):
        land(gate, first, first)
    with pytest.raises(RuleViolation, match="not on top"):
        land(gate, passed(gate, "AB"), passed(gate, "ABD"), first)


def test_a_pass_on_a_neighbours_branch_does_not_land_behind_the_head(begin):
    gate = begin(Idle)
    gate.approve(*"ABCD")
    with pytest.raises(RuleViolation, match="not on top"):
        land(gate, passed(gate, "A"), passed(gate, "AB"), passed(gate, "ABC"), passed(gate, "BCD"))
    withdraw_the_rest(gate)


def test_only_a_passed_chain_build_lands(gate):
    with pytest.raises(RuleViolation, match="only a chain build"):
        land(gate, passed(gate, "A", "scout"))
    with pytest.raises(RuleViolation, match="has not passed"):
        land(gate, failed(gate, "A"))
    with pytest.raises(RuleViolation, match="has not passed"):
        land(gate, start(gate, "A"))
    with pytest.raises(RuleViolation, match="needs a build"):
        land(gate)


def test_a_void_build_stays_void_when_the_old_order_returns(gate):
    old_failure, old_pass = failed(gate, "A"), passed(gate, "A")
    gate.promote("B")
    gate.promote("A")
    with pytest.raises(RuleViolation, match="void"):
        land(gate, old_pass)
    with pytest.raises(RuleViolation, match="void"):
        reject(gate, old_failure)
    for propose in (
        lambda old: gate.planner.start(old, "chain", 0, ""),
        lambda old: gate.planner.extend(old, gate.change("C")),
    ):
        with pytest.raises(RuleViolation):
            propose(gate.world.state.candidates[old_pass.candidate])


def test_nothing_else_is_decided_while_a_push_is_in_doubt(gate):
    failure, first, _ = flaked(gate, "A"), passed(gate, "A"), passed(gate, "A")
    gate.holding_pushes = True
    assert land(gate, first)
    assert not land(gate, first)
    assert not reject(gate, failure)
    with pytest.raises(RuleViolation, match="under way"):
        rules.landing_parts(gate.world.state, [first], 1, rules.VerdictContext(4, capacity=1))
    with pytest.raises(RuleViolation, match="under way"):
        rules.check_rejection(gate.world.state, failure, machines=4)


def test_a_failure_on_a_change_that_came_and_went_blames_nobody(gate):
    failure = failed(gate, "AB")
    gate.pushes_to_main("A", noticed=False)
    gate.world.read_main()
    # A's arrival is stored, and main's move is not. Then the move is undone.
    gate.world.step(keep=lambda _: 1)
    gate.origin.line.pop()
    gate.fail_over()
    with pytest.raises(RuleViolation, match="prefix is not what has landed"):
        reject(gate, failure)


def test_only_the_head_is_failed_and_only_on_what_has_landed(gate):
    with pytest.raises(RuleViolation, match="earlier change has not ended"):
        reject(gate, failed(gate, "B"))
    on_a = failed(gate, "AB")
    assert reject(gate, failed(gate, "A"))
    with pytest.raises(RuleViolation):
        reject(gate, on_a)


def test_only_a_failed_chain_build_fails_a_change(gate):
    flaked(gate, "A")
    cancelled = start(gate, "A")
    gate.planner.cancel(cancelled, "proposed")
    scout = start(gate, "A", "scout")
    gate.fails("A", "A")
    for build in (scout, passed(gate, "A"), cancelled, start(gate, "A")):
        with pytest.raises(RuleViolation, match="blames nobody"):
            reject(gate, build)


def test_a_candidate_keeps_the_queues_order_and_holds_only_queued_changes(gate):
    for names in ("BA", "AA"):
        with pytest.raises(RuleViolation, match="order"):
            candidate(gate, names)
    gate.withdraw("C")
    with pytest.raises(RuleViolation, match="not queued"):
        candidate(gate, "C")


def test_nothing_is_built_on_a_conflict(gate):
    gate.approve("D", conflicts_with="A")
    gate.approve("E")
    assert start(gate, "AD").reason == "conflict"
    with pytest.raises(RuleViolation, match="nothing can be built"):
        candidate(gate, "ADE")


def test_a_change_cannot_pose_as_bare_main(gate):
    for names, kind in (("A", "main"), ("", "chain")):
        with pytest.raises(RuleViolation, match="bare main"):
            start(gate, names, kind)


def test_a_build_that_reads_on_after_a_failure_still_fails(gate):
    build = start(gate, "A", fail_fast=False)
    run = gate.run("A")
    gate.shard_ends(run, 0, "failed")
    assert build.state == "running"
    gate.passes(run)
    assert build.state == "failed"


def test_a_placement_needs_its_own_worker_for_each_shard_and_the_first_one_wins(gate):
    build = gate.planner.start(candidate(gate, "A"), "chain", 0, "proposed")
    world, (first, second, third) = gate.world, gate.workers.seats[:3]
    assert not world.gate.build_started(world.now, build.id, (first, second))
    world.merge(build.candidate)
    for seats in ((first,), (first, first), (first, second, third)):
        assert not world.gate.build_started(world.now, build.id, seats)
    gate.settle()
    assert not world.gate.build_started(world.now, build.id, (second, third))
    assert world.gate.build_started(world.now, build.id, gate.run("A").seats)


@pytest.mark.parametrize("conflict", [False, True])
def test_a_pass_is_void_if_a_new_leader_merges_it_differently(gate, conflict):
    build = passed(gate, "A")
    gate.fail_over()
    if conflict:
        gate.world.gate.conflicted(gate.world.now, build.candidate, ["both.txt"])
    else:
        gate.world.gate.assembled(gate.world.now, build.candidate, "another tree")
    with pytest.raises(RuleViolation, match="void"):
        land(gate, build)


def test_the_first_change_of_a_deadly_line_is_named_though_only_its_carrier_is_retried(gate):
    for names, kind in [("A", "scout")] * 2 + [("AB", "chain")] * 5:
        start(gate, names, kind)
        gate.wait(30)
        gate.loses(names)
    assert f"change {gate.ids['A']} keep taking workers down" in gate.paused


@pytest.mark.parametrize("first_has_died", [False, True])
def test_changes_ahead_that_had_no_build_hide_no_deadly_one_and_are_named_as_doubtful(gate, first_has_died):
    for names in ["A"] * 2 * first_has_died + ["ABC"] * DEADLY_LOSSES:
        start(gate, names)
        gate.wait(30)
        gate.loses(names)
    assert f"change {gate.ids['A' if first_has_died else 'C']} keep taking workers down" in gate.paused
    assert gate.paused.endswith("or resume" if first_has_died else "yet to pass: 1-2")


def test_copies_that_die_in_the_same_order_each_time_count_every_machine(gate):
    for _ in range(DEADLY_LOSSES):
        copies = [start(gate, "A") for _ in range(3)]
        gate.wait(30)
        for number, build in enumerate(copies):
            gate.world.gate.build_lost(gate.world.now, build.id, "its worker went away", f"m{number}")
        gate.settle()
    assert f"change {gate.ids['A']} keep taking workers down" in gate.paused


def test_one_outage_under_many_copies_of_a_build_does_not_make_its_change_deadly(gate):
    for _ in range(8):
        start(gate, "A")
    gate.has_workers(0)
    assert sum(bool(build.lost_machine) for build in gate.builds("A")) == 8
    gate.has_workers(60)
    assert gate.paused is None


def test_a_waiting_build_can_be_moved_ahead_of_another(gate):
    gate.has_workers(2)
    start(gate, "A")
    _, last = start(gate, "AB"), start(gate, "ABC")
    gate.planner.prioritize(last, -1)
    gate.settle()
    gate.passes("A")
    assert (gate.running, last.priority) == (["ABC"], -1)


def test_only_a_scout_may_leave_out_shards_and_only_real_ones(gate):
    with pytest.raises(RuleViolation, match="only a scout"):
        start(gate, "A", only=(1,))
    with pytest.raises(RuleViolation, match="no such shard"):
        start(gate, "A", "scout", only=(2,))


def test_a_scout_of_one_shard_holds_one_worker_and_its_pass_clears_nothing():
    story = Story(Idle)
    story.approve("A")
    world, core, seat = story.world, story.world.gate, story.workers.seats[0]
    state, free = world.state, story.planner.free_workers
    before = (state.main_passed, state.trend.run_seconds)
    build = story.planner.start(candidate(story, "A"), "scout", 0, "proposed", only=(1,))
    core.assembled(world.now, build.candidate, "its tree")
    assert story.planner.free_workers == free - 1
    assert core.build_started(world.now, build.id, (seat,))
    for shard in (0, 1):
        assert build.state == "running"
        result = ShardResult(shard=shard, worker=seat.worker, tree="its tree", outcome="passed", seconds=1)
        core.shard_ended(world.now + 1, build.id, result)
    assert (build.state, story.planner.free_workers) == ("passed", free)
    assert (state.main_passed, state.trend.run_seconds) == before


def test_symptoms_are_kept_once_and_within_a_bound_and_decide_nothing(gate):
    build = start(gate, "A")
    for number in [0, 0, *range(100)]:
        for shard in (0, 7):
            gate.world.gate.symptom_seen(gate.world.now, build.id, Symptom(shard, 1, f"test {number}"))
    gate.settle()
    gate.fail_over()
    kept = gate.world.state.builds[build.id]
    assert kept.symptoms == [Symptom(0, 1, f"test {number}") for number in range(MAX_SYMPTOMS)]
    gate.passes("A")
    assert kept.state == "passed"
