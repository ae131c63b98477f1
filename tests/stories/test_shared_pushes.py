"""One push holds several landings and the failures between them. They take effect together, or not at all."""

import pytest

from tests.stories.test_proposals import candidate, failed, land, passed, start, withdraw_the_rest
from tests.stories.timed import RUN, TimedStory
from tollgate.base.config import Repo
from tollgate.core import records as r
from tollgate.core.policy import Idle
from tollgate.core.requests import LandingUnderWay
from tollgate.core.rules import RuleViolation
from tollgate.core.thresholds import THRESHOLDS

QUEUE = "AXYBWCV"


def approve_a_mix(gate):
    """X breaks, Y is its child, W conflicts with B, and V breaks."""
    truths = {"X": {"effect": "breaks"}, "Y": {"on": "X"}, "W": {"conflicts_with": "B"}}
    for name in QUEUE:
        gate.approve(name, **truths.get("X" if name == "V" else name, {}))


def about_to_push(gate):
    gate.pause()
    approve_a_mix(gate)
    gate.play(rounds=20)
    gate.holding_pushes = True
    gate.resume()
    assert gate.world.state.landing.changes == [gate.ids[name] for name in QUEUE]
    gate.expect(queued=QUEUE)
    return gate


def pushes(gate):
    gate.holding_pushes = False
    gate.settle()


@pytest.fixture
def idle(begin):
    story = begin(Idle, max_carry=2)
    story.approve(*"ABCD")
    yield story
    withdraw_the_rest(story)


@pytest.mark.parametrize("method", ["merge", "squash"])
@pytest.mark.parametrize("selective", [False, True])
def test_one_push_ends_them_all(begin, policy, method, selective):
    pushes(gate := about_to_push(begin(policy, repo={"merge_method": method}, selective=selective)))
    gate.expect(merged="ABC", failed="XYWV")
    on = [gate.change(name).failed_on for name in "XYWV"]
    assert on == [gate.change(name).merged_as for name in "AABC"]
    assert gate.change("Y").because_of == (gate.ids["X"],)
    gate.world.check_audit()


def test_proofs_are_complete_before_their_changes_are_first(policy):
    gate = TimedStory(policy)
    gate.pause()
    approve_a_mix(gate)
    gate.goes_on(8 * RUN)
    gate.resume()
    gate.expect(merged="ABC", failed="XYWV")
    assert len(gate.origin.fence.commits) == 3
    assert gate.verdict("X").last_control and gate.verdict("V").last_control
    gate.finish()
    gate.the_end()


def test_a_refused_push_fails_nobody(gate):
    about_to_push(gate).origin.refuses = {"A"}
    pushes(gate)
    gate.expect(queued=QUEUE)
    gate.origin.refuses = set()
    gate.wait(60)
    gate.expect(merged="ABC", failed="XYWV")


def test_a_push_from_outside_voids_the_failures_too(gate):
    about_to_push(gate).pushes_to_main("F", repairs="X", noticed=False)
    pushes(gate)
    gate.play()
    gate.expect(merged="AXYBC", failed="WV")


def test_a_failure_that_is_being_pushed_cannot_be_withdrawn_or_overtaken(gate):
    about_to_push(gate).approve("D", "E")
    for request, name in ((gate.withdraw, "X"), (gate.withdraw, "V"), (gate.promote, "D")):
        with pytest.raises(LandingUnderWay):
            request(name)
    gate.withdraw("D")
    pushes(gate)
    gate.play()
    gate.expect(merged="ABCE", failed="XYWV", withdrawn="D")


def test_what_is_ahead_of_a_pull_request_that_the_forge_holds_still_ends(gate):
    world = about_to_push(gate).world
    world.gate.pauses.forge_answered({gate.ids["B"]: "it was closed"}, "")
    world.gate.not_landed(world.now, "the forge did not clear it")
    world.leader.push = None
    pushes(gate)
    gate.expect(merged="A", failed="XY", queued="BWCV")
    gate.withdraw("B")
    gate.play()
    gate.expect(merged="AWC", failed="XYV", withdrawn="B")


@pytest.mark.parametrize("stored", range(14))
@pytest.mark.parametrize("dry_run", [False, True])
def test_a_new_leader_writes_whichever_records_of_the_push_are_missing(gate, stored, dry_run):
    world = about_to_push(gate).world
    world.push(world.leader)
    world.learn_outcome()
    world.step(keep=lambda _: stored)
    gate.fail_over(repo=Repo(url="origin", dry_run=dry_run))
    gate.expect(merged="ABC", failed="XYWV")
    assert len(gate.records(r.Rejected)) == 4 and not world.state.confirmed_push
    assert all(gate.change(name).evidence for name in "XYW")
    world.check_audit()


def test_a_failure_must_be_on_exactly_what_lands_ahead_of_it(idle):
    a, on_bare_main, skipping = passed(idle, "A"), failed(idle, "B"), failed(idle, "AC")
    for failure, why in ((on_bare_main, "prefix"), (skipping, "earlier change")):
        with pytest.raises(RuleViolation, match=why):
            land(idle, a, failure)


def test_nothing_lands_on_top_of_a_failure_in_its_push(idle):
    with pytest.raises(RuleViolation, match="may not pass"):
        land(idle, passed(idle, "A"), failed(idle, "AB"), passed(idle, "ABC"))


def test_a_push_stops_at_a_failure_that_is_not_proven(idle):
    a, once, c = passed(idle, "A"), start(idle, "AB"), passed(idle, "AC")
    idle.fails("AB")
    assert land(idle, a, once, c)
    idle.expect(merged="A", queued="BCD")


def test_only_urgent_changes_end_during_a_pause(idle):
    idle.promote("A", urgent=True)
    builds = passed(idle, "A"), failed(idle, "AB")
    idle.pause()
    assert land(idle, *builds)
    idle.expect(merged="A", queued="BCD")


def test_a_verdict_waits_for_what_a_carried_flake_may_teach(idle):
    start(idle, "A")
    # Another test than C's, or all these failures in a row would look like an outage.
    idle.fails("A", test="flaky")
    carrier, _, failure = passed(idle, "AB"), passed(idle, "AB"), failed(idle, "ABC")
    assert land(idle, carrier, failure)
    idle.expect(merged="AB", queued="CD")


def test_a_verdict_waits_for_an_outage_that_the_landing_will_show():
    gate = TimedStory(Idle, named=False, max_carry=2)
    gate.approve("A", "B")
    gate.approve("C", effect="breaks")
    carrier, second = gate.starts("AB"), gate.starts("AB")
    gate.until(lambda: not (carrier.live or second.live))
    gate.accuses("ABC")
    gate.until(lambda: gate.planner.is_proven(gate.tree("ABC")))
    gate.is_down = lambda build: True
    struck = [gate.starts(names) for names in ("A", *["ABC"] * THRESHOLDS.outage_failures)]
    gate.until(lambda: not any(each.live for each in struck))
    assert land(gate, carrier, struck[-1])
    gate.expect(merged="AB", queued="C")
    assert struck[-1].excused


def test_it_waits_too_if_the_outage_went_on_after_its_first_failure_was_taken_for_a_flake():
    gate = TimedStory(Idle, named=False)
    gate.approve("A", "B")
    gate.approve("C", effect="breaks")
    gate.accuses("ABC")
    gate.until(lambda: gate.planner.is_proven(gate.tree("ABC")))
    _, landing, behind = gate.starts("A"), gate.starts("A"), gate.starts("AB")
    gate.goes_on(60)
    gate.is_down = lambda build: build.kind == "chain"
    flake = gate.starts("A")
    gate.goes_on(20)
    struck = [gate.starts("ABC") for _ in range(THRESHOLDS.outage_failures)]
    gate.until(lambda: not landing.live)
    assert flake.flaked and not flake.excused
    gate.until(lambda: not any(each.live for each in struck))
    assert land(gate, landing, behind, struck[-1])
    gate.expect(merged="AB", queued="C")
    assert struck[-1].excused


def test_a_control_that_was_as_silent_excuses_a_timeout_before_its_tree_is_main(idle):
    suspect = candidate(idle, "AB")
    for name, outcome in (("AB", "timeout"), ("AB", "timeout"), ("-B", "passed")):
        idle.planner.suspect(suspect, 0)
        idle.settle()
        assert bool(idle.planner.failures(suspect)) == (name == "-B")
        run = idle.run(name)
        for job in [job for job in idle.workers.jobs if job.run is run]:
            idle.world.end(job, outcome, silence=900)
        idle.settle()
    assert not idle.planner.failures(suspect)
