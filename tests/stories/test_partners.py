"""After its verdict, a change that fails only beside a landed one is told which."""

import itertools

import pytest

from tests.stories.story import Story
from tollgate.core import records as r

LANDED = "ABCDEFGHIJKL"


def landed(policy="classic", names=LANDED, **options):
    gate = Story(policy, forks_early=True, **options)
    gate.approve(*names)
    gate.play()
    return gate


def probes(gate):
    return [each for each in gate.world.state.builds.values() if each.purpose == "partner"]


def until_the_verdict(gate, name="X"):
    while gate.change(name).state == "queued":
        gate.play(rounds=1)
    return gate.change(name)


def play_probes(gate, fails):
    """`fails` takes a run and the names in its tree. It gives the shard that fails, or None."""
    while gate.workers.runs:
        run = gate.workers.runs[0]
        if (shard := fails(run, gate.origin.trees[run.tree])) in run.shards:
            gate.shard_ends(run, shard, "failed", "X")
        else:
            gate.passes(run)


@pytest.mark.parametrize("partner", "AFL")
def test_a_partner_that_has_landed_is_named(policy, partner):
    gate = landed(policy)
    gate.approve("X", effect="breaks", only_with=partner)
    gate.play()
    assert gate.change("X").because_of == (gate.ids[partner],)
    gate.the_end()


def test_it_says_that_the_commit_passes_alone_before_it_knows_the_partner():
    gate = landed()
    gate.approve("X", effect="breaks", only_with="C")
    change = until_the_verdict(gate)
    while not change.passed_alone:
        gate.play(rounds=1)
    assert "passes alone" in change.finding and not change.because_of


def test_a_broken_change_costs_two_shards_and_a_control_and_names_nobody():
    gate = landed()
    gate.approve("X", effect="breaks")
    gate.play()
    change = gate.change("X")
    assert [build.only for build in probes(gate)] == [(0,), (), (0,)]
    assert (change.because_of, change.passed_alone) == ((), None) and "fails alone too" in change.finding


@pytest.mark.parametrize("only_with", ["C", None])
def test_a_policys_wrong_guess_is_taken_back_for_good(only_with):
    gate = landed()
    gate.approve("X", effect="breaks", only_with=only_with)
    change, guess = until_the_verdict(gate), ([gate.ids["H"]], ["It fails with H."])
    gate.planner.explain(change, *guess)
    assert change.because_of == (gate.ids["H"],)
    gate.play()
    gate.planner.explain(change, *guess)
    assert change.because_of == ((gate.ids["C"],) if only_with else ())
    assert "It fails with H." not in change.evidence


def test_a_partner_is_told_from_the_others_that_one_pass_carried():
    gate = Story("wide", forks_early=True)
    gate.approve(*"ABC")
    gate.passes("ABC")
    gate.play()
    assert gate.commits == ["ABC"]
    gate.approve("X", effect="breaks", only_with="B")
    gate.play()
    assert gate.change("X").because_of == (gate.ids["B"],)


def test_a_carried_change_that_failed_until_the_next_repaired_it_is_not_named():
    gate = Story("wide", forks_early=True)
    gate.approve("A", effect="breaks")
    gate.approve("B", repairs="A")
    gate.passes("AB")
    gate.approve("C")
    gate.approve("X", effect="breaks", only_with="C")
    gate.planner.explain(until_the_verdict(gate), [gate.ids["A"]], [])
    gate.play()
    assert gate.change("X").because_of == (gate.ids["C"],)


def test_a_push_from_outside_is_named_as_a_commit():
    gate = landed()
    gate.pushes_to_main("P")
    gate.approve("M")
    gate.approve("X", effect="breaks", only_with="P")
    gate.play()
    assert gate.change("X").because_of == () and "pushed from outside" in gate.change("X").finding


@pytest.mark.parametrize("only_with", ["B", None])
def test_a_change_whose_diff_selects_the_test_is_named_only_if_the_test_passes_without_it(only_with):
    gate = Story(forks_early=True, selective=True)
    gate.approve(*"ABC")
    gate.approve("X", effect="breaks", only_with=only_with, tested_with="B")
    gate.play()
    gate.expect(merged="ABC", failed="X")
    assert gate.change("X").because_of == ((gate.ids["B"],) if only_with else ())


@pytest.mark.parametrize("pattern", list(itertools.product((0, None), repeat=3)))
def test_a_test_that_fails_now_and_then_names_nobody(pattern):
    gate = landed()
    gate.approve("X", effect="breaks")
    change, outcomes = (
        until_the_verdict(gate),
        itertools.chain([None, None], itertools.cycle((0, None, *pattern))),
    )
    play_probes(gate, lambda *_: next(outcomes))
    assert change.searched and change.because_of == ()


def test_an_outage_that_ends_during_the_search_names_nobody():
    gate = landed(names="A")
    gate.approve("X", effect="breaks")
    change, outcomes = until_the_verdict(gate), iter([None, None, 0, 0])
    play_probes(gate, lambda *_: next(outcomes, None))
    assert change.because_of == () and "may have been a flake" in change.finding


@pytest.mark.parametrize("failures", [2, 20])
def test_an_outage_that_fails_another_test_does_not_show_that_it_fails_alone(failures):
    gate = landed()
    gate.approve("X", effect="breaks", only_with="C")
    change = until_the_verdict(gate)
    for _ in range(failures):
        if gate.workers.runs:
            gate.shard_ends(gate.workers.runs[0], 0, "failed", "network")
    gate.play()
    assert change.searched and "fails alone" not in change.finding
    assert change.because_of == ((gate.ids["C"],) if failures == 2 else ())


@pytest.mark.parametrize("failures", range(1, 6))
def test_nor_does_one_that_fails_the_same_test(failures):
    gate = landed()
    gate.approve("X", effect="breaks", only_with="C")
    change = until_the_verdict(gate)
    for _ in range(failures):
        if gate.workers.runs:
            gate.shard_ends(gate.workers.runs[0], 0, "failed", "X")
    gate.play()
    assert change.searched and "fails alone" not in change.finding


@pytest.mark.parametrize("moved_at", ["CDEFG", "DFHJK"])
def test_a_test_that_moves_to_another_shard_has_not_passed(moved_at):
    gate = landed()
    gate.approve("X", effect="breaks", only_with="C")
    change = until_the_verdict(gate)
    play_probes(gate, lambda _, tree: None if "C" not in tree else int(max(tree - {"X"}) in moved_at))
    assert change.because_of == (gate.ids["C"],)


def test_the_queue_gets_a_probes_workers_at_once_and_the_search_goes_on_later():
    gate = landed(workers=2)
    gate.approve("X", effect="breaks", only_with="C")
    change = until_the_verdict(gate)
    (probe,) = probes(gate)
    assert probe.state == "running"
    gate.approve("Y")
    assert (probe.state, gate.running) == ("cancelled", [f"{LANDED}Y"])
    gate.world.archive_ended(100)
    gate.play()
    assert change.because_of == (gate.ids["C"],)


def test_a_new_leader_carries_on_and_the_change_is_archived_only_afterwards(policy):
    gate = landed(policy)
    gate.approve("X", effect="breaks", only_with="C")
    until_the_verdict(gate)
    while not gate.change("X").because_of:
        assert gate.workers.runs
        gate.world.archive_ended(100)
        gate.settle()
        gate.fail_over()
        gate.play(rounds=1)
    assert gate.change("X").because_of == (gate.ids["C"],)
    assert len([each for each in gate.records(r.Planned) if each.purpose == "partner"]) < 20
    gate.hears_appeals()
    gate.world.archive_ended(100)
    gate.settle()
    assert not gate.world.state.changes and len(gate.world.state.candidates) == 1
