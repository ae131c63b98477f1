"""A job may test only what differs from its base. A pass on a newer base may then have skipped a failure."""

import pytest

from tests.stories.test_proposals import candidate, land, passed, start, withdraw_the_rest
from tollgate.base.config import Job
from tollgate.core.diffs import bases
from tollgate.core.model import Symptom
from tollgate.core.policy import Idle
from tollgate.core.rules import RuleViolation
from tollgate.core.verdicts.control_planner import RETRY_SECONDS


def test_a_change_that_breaks_the_tests_of_one_ahead_does_not_land_once_that_has(begin, policy):
    gate = begin(policy, selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.play(rounds=1)
    gate.approve("C")
    gate.play()
    gate.expect(merged="AC", failed="B")


@pytest.mark.parametrize("again", ["B", "F"])
def test_nor_does_it_when_it_is_approved_again_alone_or_under_a_fix_that_mends_nothing(begin, policy, again):
    gate = begin(policy, selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.play()
    gate.world.archive_ended(100)
    gate.write("F", on="B")
    gate.approve(again)
    gate.play()
    assert gate.change(again).state == "failed"


def test_nor_does_it_when_it_was_withdrawn_while_the_one_ahead_was_queued(begin, policy):
    gate = begin(policy, selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.fails("AB")
    gate.withdraw("B")
    gate.play()
    gate.approve("B")
    gate.play()
    assert gate.change("B").state == "failed"


def test_nor_does_it_when_only_a_build_on_top_of_it_had_failed(begin):
    gate = begin("classic", selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.approve("C")
    gate.fails("ABC")
    gate.withdraw("B")
    gate.play()
    gate.approve("B")
    gate.play()
    assert gate.change("B").state == "failed"


@pytest.mark.parametrize("rounds", [1, 4])
def test_nor_does_it_when_it_was_withdrawn_during_an_outage(begin, rounds):
    gate = begin("classic", selective=True, workers=40)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.fails("AB")
    gate.passes("A")
    for _ in range(rounds):
        gate.wait(RETRY_SECONDS)
        gate.fails(*(name for name in gate.running if name == "-B"))
    assert bool(gate.paused) == (rounds > 1)
    gate.withdraw("B")
    gate.approve("B")
    gate.play()
    assert gate.change("B").state == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
def test_a_good_change_lands_though_a_withdrawn_one_ahead_touched_a_red_package(begin):
    gate = begin("classic", selective=True)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("W", touches="X")
    gate.approve("G")
    gate.fails("WG")
    gate.withdraw("W")
    for _ in range(12):
        gate.wait(RETRY_SECONDS)
        gate.play(rounds=1)
    state = gate.change("G").state
    withdraw_the_rest(gate)
    gate.play()
    assert state == "merged"


@pytest.mark.parametrize("remedy", ["a fix", "withdrawals"])
def test_a_withdrawn_changes_red_package_pauses_the_gate_until_someone_acts(begin, policy, remedy):
    """An outage of that package's tests looks the same, and G may have broken them."""
    gate = begin(policy, selective=True)
    gate.pushes_to_main("X", effect="breaks")
    gate.pause()
    gate.approve("W", touches="X")
    gate.approve("G")
    gate.fails("WG")
    gate.withdraw("W")
    gate.resume()
    for _ in range(12):
        gate.wait(RETRY_SECONDS)
        gate.play(rounds=1)
    assert "change 2 selects" in gate.paused
    gate.approve("H")
    if remedy == "a fix":
        gate.approve("F", repairs="X", touches="X")
        gate.promote("F")
    else:
        gate.withdraw("G")
    gate.play()
    merged, withdrawn = ("GHF", "W") if remedy == "a fix" else ("H", "WG")
    gate.expect(merged=merged, withdrawn=withdrawn)


@pytest.fixture
def gate(begin):
    story = begin(Idle)
    story.approve(*"ABCDEFG")
    yield story
    withdraw_the_rest(story)


def land_a(gate):
    build = start(gate, "A")
    gate.passes("A")
    assert land(gate, build)


def test_retries_and_carriers_get_the_base_of_the_build_that_failed_and_scouts_do_not(gate):
    first = start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    assert {start(gate, names).base for names in ("B", "BC")} == {first.base}
    assert start(gate, "B", "scout").base == start(gate, "C", "scout").base == gate.origin.main != first.base
    gate.passes(*gate.running)


@pytest.mark.parametrize("names", ["B", "BC"])
def test_a_pass_on_a_newer_base_lands_nothing_that_has_since_failed_on_an_older_one(gate, names, monkeypatch):
    start(gate, "AB")
    older = gate.run("AB")
    land_a(gate)
    with monkeypatch.context() as patch:
        patch.setattr(bases, "of_chain_build", lambda state, *_: bases.of_main(state))
        newer = start(gate, names)
    gate.passes(gate.workers.history[newer.id][0])
    gate.shard_ends(older, 0, "failed")
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, newer)


def test_a_failed_scout_binds_no_base(gate):
    start(gate, "AB", "scout")
    gate.fails("AB")
    land_a(gate)
    assert start(gate, "B").base == gate.origin.main


def test_in_a_long_chain_the_next_build_can_carry_a_flake_though_main_has_moved(gate):
    flaky = start(gate, "ABCDE")
    land_a(gate)
    carrier = start(gate, "BCDEF")
    gate.fails("ABCDE")
    gate.passes("ABCDEF")
    assert carrier.base == flaky.base and land(gate, carrier)


def test_so_can_one_near_the_front_of_a_long_chain(gate):
    flaky = start(gate, "AB")
    land_a(gate)
    for names in ("D", "E", "F", "G"):
        start(gate, names, "scout")
    assert start(gate, "BC").base == flaky.base != gate.origin.main
    gate.passes(*gate.running)


def test_a_failure_that_no_running_build_can_carry_is_retried_at_once(gate):
    flaky = start(gate, "ABC")
    land_a(gate)
    assert start(gate, "BCD").base != flaky.base
    gate.fails("ABC")
    assert [(build.state, build.base) for build in gate.builds("ABC")][1:] == [("running", flaky.base)]


def test_a_change_runs_every_test_that_a_build_on_top_of_it_does(gate):
    on_top = start(gate, "ABC")
    land_a(gate)
    assert start(gate, "B").base == on_top.base


def test_so_does_one_that_is_further_below(gate):
    on_top = start(gate, "ABCD")
    land_a(gate)
    assert start(gate, "B").base == on_top.base


def test_a_promotion_voids_a_failed_build_but_its_change_keeps_that_base(gate):
    first = start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    gate.promote("G")
    assert start(gate, "GB").base == first.base != gate.origin.main


UPSETS = {
    "a push": lambda gate: gate.pushes_to_main("X"),
    "two pushes": lambda gate: [gate.pushes_to_main(name) for name in "XY"],
    "a promotion": lambda gate: gate.promote("G"),
    "a withdrawal": lambda gate: gate.withdraw("B"),
    "another merge": lambda gate: gate.world.gate.assembled(gate.world.now, candidate(gate, "B").id, "other"),
    "other jobs": lambda gate: gate.fail_over(jobs=(Job(command="other", shards=2),)),
}


@pytest.mark.parametrize("upset", UPSETS)
def test_every_change_that_may_have_failed_a_build_keeps_its_tests_once_that_is_void(gate, upset):
    start(gate, "ABCD")
    gate.fails("ABCD")
    land_a(gate)
    UPSETS[upset](gate)
    gate.world.archive_ended(100)
    assert land(gate, passed(gate, queued(gate)[0]))
    gate.world.archive_ended(100)
    for name in queued(gate)[:4]:
        diff = set(gate.world.diff(gate.workers.history[start(gate, name).id][0]))
        assert ("A" in diff) == (name <= "D") and not diff & {"X", "Y"}


def queued(gate):
    return [gate.world.change(id).commit for id in gate.world.state.queue]


def test_after_a_push_only_they_and_the_changes_ahead_of_them_show_those_tests(gate):
    """Main may fail them now. The others would pause the gate in turn, for as long as any was queued."""
    passed(gate, "AB")
    start(gate, "ABC")
    gate.fails("ABC")
    land_a(gate)
    gate.pushes_to_main("X")
    gate.approve("H")
    assert ["A" in diff(gate, start(gate, name)) for name in "BCDH"] == [True, True, False, False]


def test_a_second_push_adds_what_has_landed_since_the_first(gate):
    start(gate, "ABC")
    gate.fails("ABC")
    land_a(gate)
    gate.pushes_to_main("X")
    assert land(gate, passed(gate, "B"))
    gate.pushes_to_main("Y")
    assert diff(gate, start(gate, "C")) == {"A", "B", "C"}


@pytest.mark.parametrize("is_retried", [False, True])
def test_a_commit_of_a_failed_build_stays_in_the_diff_when_it_is_pushed_and_then_forced_off(
    begin, is_retried
):
    gate = begin("classic", selective=True)
    gate.write("P")
    gate.approve("A", on="P")
    gate.approve("B", effect="breaks", tested_with="P")
    gate.fails("AB")
    gate.pushes_to_main("P")
    gate.withdraw("A")
    if is_retried:
        gate.withdraw("B")
    gate.origin.line.pop()
    gate.poll()
    if is_retried:
        gate.approve("B")
    gate.play()
    assert gate.change("B").state == "failed"


def test_so_a_pass_on_top_of_them_does_not_land_them(gate):
    start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    gate.pushes_to_main("X")
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, passed(gate, "BC"))


def test_a_failure_on_top_does_not_bind_a_change_that_has_passed(gate):
    passed(gate, "AB")
    start(gate, "ABC")
    gate.fails("ABC")
    land_a(gate)
    gate.promote("G")
    gate.withdraw("C")
    assert start(gate, "GB").base == gate.origin.main


def test_a_build_takes_the_base_of_any_other_whose_failure_would_bar_it(gate):
    doomed = start(gate, "ABC")
    land_a(gate)
    assert start(gate, "C").base == doomed.base
    gate.fails("ABC")
    gate.promote("G")
    assert start(gate, "G").base == doomed.base


def diff(gate, build):
    return set(gate.world.diff(gate.workers.history[build.id][0]))


def test_a_pass_on_a_newer_base_lands_nothing_that_has_failed_in_a_void_build(gate, monkeypatch):
    start(gate, "AB")
    gate.fails("AB")
    land_a(gate)
    gate.promote("G")
    monkeypatch.setattr(bases, "of_chain_build", lambda state, *_: bases.of_main(state))
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, passed(gate, "GB"))


def test_a_failure_binds_every_change_behind_it_and_bars_the_passes_that_they_have(gate, monkeypatch):
    first = start(gate, "ABC")
    start(gate, "ABCD")
    land_a(gate)
    with monkeypatch.context() as patch:
        patch.setattr(bases, "of_chain_build", lambda state, *_: bases.of_main(state))
        earlier = passed(gate, "C")
    gate.fails("ABC", "ABCD")
    assert start(gate, "D").base == first.base
    gate.withdraw("B")
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, earlier)


def test_a_failed_test_binds_though_its_build_is_cancelled_before_it_ends(gate):
    first = start(gate, "AB")
    gate.world.gate.symptom_seen(gate.world.now, first.id, Symptom(0, 1, "a/test"))
    gate.planner.cancel(first, "a change ahead is expected to fail")
    land_a(gate)
    assert start(gate, "B").base == first.base


def test_a_failure_that_an_outage_excuses_still_binds(gate):
    chain = ["ABCDEFG"[:count] for count in range(1, 8)]
    builds = [start(gate, names) for names in chain]
    gate.fails(*chain)
    gate.passes("A")
    land(gate, gate.world.state.passed(candidate(gate, "A")))
    gate.pushes_to_main("X")
    assert builds[1].excused and "A" in diff(gate, start(gate, "B"))


PARTINGS = {
    "it is left out": lambda gate: None,
    "it is withdrawn": lambda gate: gate.withdraw("A"),
    "it is overtaken": lambda gate: gate.promote("B"),
    "it is pushed by hand": lambda gate: gate.pushes_to_main("A"),
    "it is withdrawn, and main moves": lambda gate: (gate.withdraw("A"), gate.pushes_to_main("X")),
}


@pytest.mark.parametrize("parting", PARTINGS)
def test_a_change_keeps_the_paths_of_one_that_was_ahead_of_it_when_it_failed(gate, parting):
    start(gate, "AB")
    gate.fails("AB")
    PARTINGS[parting](gate)
    gate.world.archive_ended(100)
    assert diff(gate, start(gate, "B")) == {"A", "B"}


@pytest.mark.parametrize("purpose", ["queue", "fix_search"])
@pytest.mark.parametrize("failing", ["AB", "ABC"])
def test_a_failure_bars_a_pass_that_left_out_a_change_of_the_failed_build(gate, purpose, failing):
    without = start(gate, "B", purpose=purpose)
    gate.passes("B")
    start(gate, failing)
    gate.fails(failing)
    gate.withdraw("A")
    assert diff(gate, without) == {"B"}
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, without)


def test_a_build_does_not_show_a_change_that_it_merely_leaves_out(gate):
    """That change may be what mends its own files' tests."""
    start(gate, "AB")
    assert diff(gate, start(gate, "B")) == {"B"}


def test_a_change_owes_nothing_to_one_that_it_has_not_failed_with(gate):
    start(gate, "AB")
    start(gate, "CD")
    gate.fails("AB", "CD")
    assert [diff(gate, start(gate, name)) for name in "BDE"] == [{"A", "B"}, {"C", "D"}, {"E"}]


def test_a_carrier_lands_a_change_only_if_it_shows_what_that_owes(gate):
    carrier = passed(gate, "BC")
    start(gate, "AB")
    gate.fails("AB")
    gate.withdraw("A")
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, carrier)


def test_a_build_that_fails_after_its_change_was_promoted_binds_what_it_showed(gate):
    start(gate, "AC")
    gate.fails("AC")
    late = gate.workers.history[start(gate, "C").id][0]
    gate.promote("C")
    gate.shard_ends(late, 0, "failed")
    assert "A" in diff(gate, start(gate, "C"))


def test_what_a_failed_build_borrowed_is_owed_though_that_change_is_back(gate):
    """A neighbour may have stood in for one of its files."""
    start(gate, "AB")
    gate.fails("AB")
    with_a = passed(gate, "AB")
    borrowing = start(gate, "B")
    gate.fails("B")
    land_a(gate)
    assert start(gate, "B").also == borrowing.also != ()
    with pytest.raises(RuleViolation, match="ran more tests"):
        land(gate, with_a)


def test_those_paths_are_not_shown_ahead_of_it_nor_for_good(gate):
    start(gate, "BC")
    gate.fails("BC")
    gate.withdraw("B")
    first = passed(gate, "A")
    assert diff(gate, first) == {"A"} and land(gate, first) and land(gate, passed(gate, "C"))
    assert diff(gate, start(gate, "D")) == {"D"}


def test_a_cancelled_build_binds_no_base(gate):
    gate.planner.cancel(start(gate, "ABC"), "its workers are needed")
    land_a(gate)
    assert start(gate, "B").base == start(gate, "BC").base == gate.origin.main


@pytest.fixture
def slow(gate):
    """Runs take 10 s. A has landed, and the build of the slow change B has run for 100 s."""
    first = start(gate, "A")
    gate.wait(10)
    gate.passes("A")
    land(gate, first)
    for _ in range(3):
        start(gate, "C", "scout")
        gate.wait(10)
        gate.passes("AC")
    build = start(gate, "B")
    gate.wait(100)
    return build


def land_slow(gate, slow):
    gate.passes("AB")
    assert land(gate, slow)


def test_once_a_slow_change_has_landed_builds_start_again_without_it(gate, slow):
    builds = [start(gate, names) for names in ("BC", "BCD")]
    land_slow(gate, slow)
    assert [build.state for build in builds] == ["cancelled"] * 2
    assert start(gate, "CD").base == gate.origin.main


def test_a_slow_build_that_is_nearly_done_goes_on(gate, slow):
    gate.planner.cancel(slow, "it starts again with the next one")
    slow, on_top = start(gate, "B"), start(gate, "BC")
    gate.wait(100)
    land_slow(gate, slow)
    assert gate.world.state.slow_landing and on_top.live


def test_a_straggler_that_lands_restarts_nothing(gate, slow):
    passed(gate, "BC")
    late = start(gate, "BCD")
    land_slow(gate, slow)
    assert late.live


def test_a_failure_binds_a_slow_base_too(gate, slow):
    first = start(gate, "BCD")
    gate.fails("ABCD")
    land_slow(gate, slow)
    assert {start(gate, names).base for names in ("C", "CD")} == {first.base}


@pytest.mark.parametrize("outcome", ["passes", "fails"])
def test_a_suspect_is_tried_without_a_slow_landing_and_lands_only_with_it(gate, slow, outcome):
    start(gate, "BC")
    gate.fails("ABC")
    land_slow(gate, slow)
    assert [set(gate.world.diff(run)) for run in gate.workers.runs if gate.name(run.build) == "ABC"][-1] == {
        "C"
    }
    getattr(gate, outcome)(gate.workers.runs[-1] if outcome == "passes" else "ABC")
    shown = {name for run in gate.workers.runs for name in gate.world.diff(run)}
    assert ("B" in shown) == (outcome == "passes")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only those tests can show that C did not fail them"
)
def test_once_a_slow_change_has_landed_nobody_waits_for_its_tests_again(gate, slow):
    start(gate, "BCD")
    gate.fails("ABCD")
    land_slow(gate, slow)
    assert "B" not in diff(gate, start(gate, "C"))


def test_a_change_that_came_after_a_slow_landing_does_not_owe_its_tests(gate, slow):
    for name in "EFG":
        gate.withdraw(name)
    start(gate, "BCD")
    gate.fails("ABCD")
    land_slow(gate, slow)
    gate.withdraw("D")
    gate.approve("L")
    ahead = start(gate, "C")
    start(gate, "CL")
    gate.fails("ABCL")
    gate.passes("ABC")
    land(gate, ahead)
    assert "B" not in diff(gate, start(gate, "L"))


@pytest.mark.parametrize("failures", [1, 2])
def test_a_pass_without_the_slow_tests_speaks_for_nobody_who_owes_them(gate, slow, failures):
    for name in "DEFG":
        gate.withdraw(name)
    for build in [start(gate, "BC") for _ in range(failures)]:
        gate.shard_ends(gate.workers.history[build.id][0], 0, "failed")
    land_slow(gate, slow)
    gate.approve("L")
    quick, own = start(gate, "CL"), start(gate, "C")
    gate.passes("ABCL")
    assert "B" not in diff(gate, quick)
    with pytest.raises(RuleViolation):
        land(gate, quick)
    for run in [run for run in gate.workers.runs if gate.name(run.build) == "ABC"]:
        if run.build == own.id or "B" not in gate.world.diff(run):
            gate.passes(run)
    state = gate.world.state
    assert state.can_land(own, state.candidates[own.candidate]) == (failures == 1)


@pytest.mark.parametrize("retried", [False, True])
def test_an_aborted_build_keeps_its_tests_as_a_failed_one_does(begin, retried):
    gate = begin("classic", selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.aborts("AB")
    if retried:
        gate.withdraw("B")
        gate.play()
        gate.approve("B")
    else:
        gate.passes("A")
        gate.aborts(next(name for name in gate.running if name in ("AB", "B")))
    gate.play()
    assert gate.change("B").state == "failed"


@pytest.mark.parametrize("retried", [False, True])
def test_so_does_one_whose_worker_puts_the_failure_down_to_its_machine(begin, retried):
    gate = begin("classic", selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.loses("AB", machine_died=False)
    if retried:
        gate.withdraw("B")
        gate.play()
        gate.approve("B")
    else:
        gate.passes("A")
        gate.loses(next(name for name in gate.running if name in ("AB", "B")), machine_died=False)
    gate.play()
    assert gate.change("B").state == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a preempted machine looks the same")
def test_a_change_does_not_skip_a_test_in_which_it_took_its_machine_down(begin):
    gate = begin("classic", selective=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.loses("AB")
    gate.withdraw("B")
    gate.play()
    gate.approve("B")
    gate.play()
    assert gate.change("B").state != "merged"
