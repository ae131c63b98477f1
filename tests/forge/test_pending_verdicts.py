"""A pull request is told that its failure is not yet confirmed, and then how the proof has ended."""

import pytest

from tests.cluster.early import LARGE_POOL, EarlyJob
from tests.cluster.harness import until
from tests.forge.team import seconds_pass


def fails_early(team, job, name, *options):
    """Returns the pull request, once the one behind it has landed."""
    team.gate.job = job.command
    team.start(*LARGE_POOL, *options, connected=True)
    first, pull, behind = team.open("first"), team.open(name), team.open("behind")
    first.say("/merge", team.reviewer)
    first.merged()
    until(lambda: not team.api.status()["workers"]["busy"])
    job.hold_proofs()
    for each in (pull, behind):
        each.say("/merge", team.reviewer)
        each.queued()
    behind.merged()
    assert pull.shows("Failed, not yet confirmed")["status"] == "failure"
    assert "not yet confirmed" in pull.is_told("**Failed.**")
    return pull


@pytest.mark.parametrize("name", ["good.db", "broken"])
def test_it_is_told_of_both_though_the_leader_dies_between_them(new_team, tmp_path, name):
    team, job = new_team, EarlyJob(tmp_path)
    pull = fails_early(team, job, name, "--coordinators", 3, "--store", "etcd")
    (failed,) = pull.changes()
    team.gate.kill(team.api.status()["leader"])
    if name == "good.db":
        job.outage.unlink()
    job.release_proofs()

    if name == "broken":
        assert "**Failed.**" in pull.is_told("The full proof has confirmed")
        assert pull.shows("Failed: ")["status"] == "failure"
    else:
        assert pull.merged()["retry_of"] == failed["id"]
        pull.is_told("**Overturned.**")
    until(lambda: not any("not yet confirmed" in each for each in pull.comments()))
    assert sum("**Failed.**" in each for each in pull.comments()) == 1
    team.gate.check_promises()


def test_a_head_that_has_been_replaced_is_told_too_and_does_not_return(github_team, tmp_path):
    team, job = github_team, EarlyJob(tmp_path)
    pull = fails_early(team, job, "good.db")
    (failed,) = pull.changes()
    pull.push({"another": "version\n"})
    job.outage.unlink()
    job.release_proofs()
    pull.shows("Overturned", failed["commit"])
    assert team.api.change(failed["id"])["retried_as"] is None and "good.db" not in team.main()


def test_the_layers_above_it_are_told_of_its_proof_and_of_a_cancel_beneath_them(github_team, tmp_path):
    team, job = github_team, EarlyJob(tmp_path)
    team.gate.job = job.command
    team.start(*LARGE_POOL, connected=True)
    first, bottom, behind = team.open("first"), team.open("broken"), team.open("behind")
    middle, aside = team.open("middle", on=bottom.commit), team.open("aside", on=bottom.commit)
    top = team.open("top", on=middle.commit)
    first.say("/merge", team.reviewer)
    first.merged()
    until(lambda: not team.api.status()["workers"]["busy"])
    job.hold_proofs()
    team.gate.cli("pause", "--reason", "so that all are queued before the verdict")
    for each in (bottom, middle, top, aside, behind):
        each.say("/merge", team.reviewer)
        each.queued()
    team.gate.cli("resume", "--all")
    for each in (middle, top, aside):
        each.shows("Failed, not yet confirmed")
        assert "not yet confirmed" in (told := each.is_told("**Failed.**")) and "again by itself" in told

    seconds_pass()
    middle.say("/cancel")
    assert "will not return by itself" in top.is_told("**Still failed.**")
    until(lambda: "again by itself" not in top.is_told("**Failed.**"))
    assert "will not queue it again: it depends on" in top.changes()[-1]["verdict"]

    job.release_proofs()
    aside.shows("Failed: ")
    until(lambda: "not yet confirmed" not in aside.is_told("**Failed.**"))
    assert "again by itself" in aside.is_told("**Failed.**")
