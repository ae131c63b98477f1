"""What release 0.1.0 really wrote, in the store and on the origin, opens whole. See make_fixture.py."""

import json

import pytest

from tests.cluster.harness import run
from tests.upgrade.make_fixture import METHODS

STORED_FORMAT = 1


def ended_on_origin(project):
    bodies = project.origin_git("log", "--format=%b", "--grep=^Tollgate's endings", "--glob=refs/tollgate")
    return {each["change"]["id"] for line in filter(None, bodies.splitlines()) for each in json.loads(line)}


@pytest.mark.parametrize("old", METHODS, indirect=True)
def test_a_live_queue_opens_whole_and_an_old_leader_can_push_no_more(old):
    project = old.project
    old_fence = project.origin_git("rev-parse", "refs/tollgate/fence")
    old.install()
    old.gate.cli("up")
    old.check_answers()

    # A landing and a pin, as 0.1.0 pushes them. It takes a fence of another version for an outage.
    lease = f"--force-with-lease=refs/tollgate/fence:{old_fence}"
    run(["git", "push", lease, project.origin, "HEAD:refs/tollgate/fence"], project.clone, status=1)
    run(["git", "push", project.origin, "+HEAD:refs/tollgate/pins/99-1"], project.clone, status=1)
    assert json.loads(project.origin_git("log", "-1", "--format=%b", "refs/tollgate/fence"))["version"] != 1

    old.check_that_the_queue_lands()


@pytest.mark.parametrize("origin", ["as it was", "upgraded since"])
def test_a_backup_of_format_1_catches_up_and_lands_nothing_that_had_ended(old, origin):
    gate, ids = old.gate, old.ids
    # Release 0.1.0 wrote no endings, so the upgrade writes them, those in the archive too.
    ended = {change["id"] for change in old.answers["changes"] if change["state"] != "queued"}
    old.start_from_early_backup(origin, lambda: ended <= ended_on_origin(old.project), stops_all=True)
    api = gate.api

    assert "caught up from the origin" in api.status()["paused"]
    for change in old.answers["changes"]:
        if change["key"] != "broken-later":
            state = "merged" if change["key"] == "in-doubt" else change["state"]
            assert api.change(change["id"])["state"] == state
    status, reply = api.ask("GET", f"/v1/changes/{ids['broken-later']}")
    if origin == "upgraded since":
        assert status == 200, reply
        (told,) = (change for change in old.answers["changes"] if change["key"] == "broken-later")
        fields = ("state", "commit", "key", "reason", "build")
        assert [reply[field] for field in fields] == [told[field] for field in fields]
    else:
        assert status == 410 and "lost in a restore" in reply["error"]


def test_a_new_gate_leaves_the_old_refs_to_the_gate_of_the_default_branch(old):
    gate, project = old.gate, old.project
    project.origin_git("branch", "release", "main")
    refs = project.origin_git("for-each-ref", "refs/tollgate/fence", "refs/tollgate/pins")
    api = gate.up("--branch", "release", "--workers", 2)
    assert (api.status()["queued"], api.status()["paused"]) == (0, None)
    assert project.origin_git("for-each-ref", "refs/tollgate/fence", "refs/tollgate/pins") == refs


def test_a_new_gate_for_the_same_branch_is_refused_until_it_takes_over(old):
    gate = old.gate
    assert "--take-over" in gate.refusal("up", "--repo", old.project.origin, "--job", gate.job)
    gate.cli("up", "--take-over")
    queued = [each["id"] for each in old.answers["changes"] if each["state"] == "queued"]
    assert [each["id"] for each in gate.api.get("/v1/changes")["changes"]] == queued[1:]
