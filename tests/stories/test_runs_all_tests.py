"""Once every job declares that it runs every test, a result depends on the tree alone."""

import pytest

from tollgate.base.config import Config, Job, Repo
from tollgate.core.records import Configured

DECLARED = Job(command="test", shards=2, runs_all_tests=True)


def test_a_job_that_declares_nothing_keeps_the_digest_of_earlier_releases():
    def digest(**declared):
        return Config(repo=Repo(url="origin"), jobs=(Job(command="test", **declared),)).job_digest

    assert digest() == digest(runs_all_tests=False) == "df7817d00fa70d20"
    assert digest(runs_all_tests=True) != digest()


@pytest.mark.parametrize("other", [True, False])
def test_it_takes_every_job_to_declare_it(gate, other):
    gate.fail_over(jobs=(DECLARED, Job(name="lint", command="lint", runs_all_tests=other)))
    assert gate.records(Configured)[-1].runs_all_tests == other != gate.world.state.shows_every_file


def test_every_file_shows_again_once_it_is_taken_back(begin):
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
