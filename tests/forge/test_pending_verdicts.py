"""A pull request is told that its failure is not yet confirmed, and then how the proof has ended."""

import pytest

from tests.cluster.early import LARGE_POOL, EarlyJob
from tests.cluster.harness import until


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
