"""Once every job declares that it runs every test, a result depends on the tree alone."""

import pytest

from tollgate.base.config import Config, Job, Repo
from tollgate.core.records import Configured, Planned

DECLARED = Job(command="test", shards=2, runs_all_tests=True)


def owed(gate):
    state = gate.world.state
    return [each for each in (state.failed_bases, state.debts, state.departed, state.failed_with) if each]


def fails_behind_a_change_that_is_withdrawn(gate):
    gate.approve("A", "W", "B")
    gate.fails("AWB")
    gate.withdraw("W")
    gate.passes("A")


def test_a_job_that_declares_nothing_keeps_the_digest_of_earlier_releases():
    def digest(**declared):
        return Config(repo=Repo(url="origin"), jobs=(Job(command="test", **declared),)).job_digest

    assert digest() == digest(runs_all_tests=False) == "df7817d00fa70d20"
    assert digest(runs_all_tests=True) != digest()


@pytest.mark.parametrize("other", [True, False])
def test_it_takes_every_job_to_declare_it(gate, other):
    gate.fail_over(jobs=(DECLARED, Job(name="lint", command="lint", runs_all_tests=other)))
    assert gate.world.state.runs_all_tests == gate.records(Configured)[-1].runs_all_tests == other


@pytest.mark.parametrize("declared", [True, False])
def test_a_change_that_has_failed_owes_nothing(begin, declared):
    gate = begin(runs_all_tests=declared)
    fails_behind_a_change_that_is_withdrawn(gate)
    assert bool(owed(gate)) != declared
    gate.withdraw("B")
    gate.approve("B")
    gate.play()
    assert gate.change("B").state == "merged"
    chain = [each for each in gate.records(Planned) if each.kind == "chain"]
    assert any(each.also or each.landed_since for each in chain) != declared


def test_declaring_it_voids_the_builds_and_forgives_the_debts(gate):
    fails_behind_a_change_that_is_withdrawn(gate)
    before = set(gate.world.state.live_builds)
    gate.fail_over(jobs=(DECLARED,))
    assert not owed(gate)
    assert before.isdisjoint(gate.world.state.live_builds)
    gate.play()
    gate.expect(merged="AB", withdrawn="W")


def test_debts_are_kept_again_once_it_is_taken_back(begin):
    gate = begin(runs_all_tests=True, selective=True)
    gate.fail_over(jobs=(Job(command="test", shards=2),))
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A", tested_with="A")
    gate.play()
    gate.expect(merged="A", failed="B")


def test_a_broken_change_fails_and_its_neighbours_land(begin, policy):
    gate = begin(policy, runs_all_tests=True)
    gate.approve("A")
    gate.approve("B", effect="breaks", only_with="A")
    gate.approve("C")
    gate.play()
    gate.expect(merged="AC", failed="B")
    assert not owed(gate)


@pytest.mark.parametrize("settings", [{"repo": {"merge_method": "squash"}}, {"max_carry": 1}])
def test_a_red_mains_fix_still_lands_with_the_parent_that_fails_without_it(begin, settings):
    gate = begin(runs_all_tests=True, **settings)
    gate.pushes_to_main("X", effect="breaks")
    gate.approve("A")
    gate.play(rounds=12)
    gate.approve("H")
    gate.approve("F", on="H", repairs="X")
    gate.play(rounds=3)
    gate.promote("F")
    gate.play()
    assert gate.commits == ["X", "FH", "A"]
