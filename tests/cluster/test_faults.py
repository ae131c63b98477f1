"""Things die, or the origin misbehaves, under a live queue."""

import asyncio
import signal
import time
from pathlib import Path

import pytest

from tests.cluster.harness import until
from tollgate.base.config import Config, Job, Repo
from tollgate.coordinator.leadership.stepping_down import TROUBLED_CHECKS
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape

# One build a change, all at once, so that a test can name the builds that it expects.
CLASSIC = ("--policy", "classic")


def approve(gate, *names):
    return [gate.api.approve(gate.project.branch(name)) for name in names]


def paused(api, words):
    return until(lambda: words in (reason := api.status()["paused"] or "") and reason)


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_a_new_leader_adopts_the_running_builds(gate, project, store):
    api = gate.up("--coordinators", 3, "--store", store, *CLASSIC)
    gate.hold()
    changes = approve(gate, "a", "b", "c")
    builds = gate.chain_builds(3)
    old = api.status()["leader"]

    gate.kill(old)
    until(lambda: api.status()["leader"] not in (None, old))
    gate.release()

    assert api.endings(*changes) == ["merged"] * 3
    assert gate.change_runs() == sorted(builds.values())
    assert project.files() == {"a", "b", "c"}
    gate.check_promises()


def test_a_leader_that_wakes_after_its_term_changes_nothing(gate, project):
    api = gate.up("--coordinators", 2, "--store", "etcd", *CLASSIC)
    gate.hold()
    changes = approve(gate, "a", "b")
    gate.chain_builds(2)
    old = gate.cluster.node(api.status()["leader"])

    gate.cluster.send([old], signal.SIGSTOP)
    gate.release()
    project.branch("c")
    gate.cli("approve", "c", "--wait")
    landed = project.main
    gate.cluster.send([old], signal.SIGCONT)

    api.urls = [old.url]
    assert api.endings(*changes) == ["merged"] * 2
    assert api.status()["leader"] != old.name
    assert project.main == landed
    gate.check_promises()


def test_results_that_came_while_no_coordinator_ran_are_not_lost(gate):
    api = gate.up(*CLASSIC)
    gate.hold()
    changes = approve(gate, "a", "b")
    builds = gate.chain_builds(2)

    gate.kill("coordinator-1")
    gate.release()
    gate.cli("up")

    assert api.endings(*changes) == ["merged"] * 2
    assert gate.change_runs() == sorted(builds.values())
    gate.check_promises()


def test_approvals_outlast_an_outage_of_the_origin_and_a_crash(gate, project):
    config = Config(repo=Repo(url=str(project.origin)), jobs=(Job(command=gate.job),))
    LocalCluster.create(gate.folder, config, Shape(), serve=project.origin)
    gate.cli("up")
    api = gate.api
    gate.hold()
    changes = approve(gate, *(f"change{number}" for number in range(20)))
    late = {"commit": project.branch("late"), "key": "late"}

    gate.kill("git", "coordinator-1")
    cluster = gate.cluster
    asyncio.run(cluster.start(cluster.nodes("coordinator")))
    until(lambda: api.send("GET", "/healthz")[0])
    assert api.send("POST", "/v1/changes", late)[0] == 503
    assert until(lambda: api.status()["paused"])
    gate.release()
    gate.cli("up")
    status, change = api.ask("POST", "/v1/changes", late)

    assert status == 201
    assert api.endings(*changes, change["id"]) == ["merged"] * 21
    assert len(project.files()) == 21
    gate.check_promises()


def test_a_push_whose_leader_dies_before_the_reply_is_recorded_once(gate, project):
    api = gate.up("--coordinators", 2, *CLASSIC)
    gate.hold()
    changes = approve(gate, "a", "b")
    gate.chain_builds(2)
    leader = gate.cluster.node(api.status()["leader"])
    hook = project.origin / "hooks" / "post-receive"
    hook.write_text(f"#!/bin/sh\nif grep -q ' refs/heads/main$'; then rm \"$0\"; kill -9 {leader.pid}; fi\n")
    hook.chmod(0o755)

    gate.release()

    assert api.endings(*changes) == ["merged"] * 2
    assert not gate.cluster.process(leader)
    assert {api.change(number)["merged_as"] for number in changes} == set(
        project.origin_git("rev-list", "--first-parent", f"{project.root}..main").split()
    )
    gate.check_promises()


@pytest.mark.parametrize("rewind", [False, True], ids=["advanced", "rewound"])
def test_a_push_past_the_gate_voids_the_builds_and_blames_nobody(gate, project, rewind):
    earlier = project.branch("earlier")
    project.git("push", "origin", "earlier:main")
    api = gate.up(*CLASSIC)
    gate.hold()
    changes = approve(gate, "a", "b", "c")
    builds = gate.chain_builds(3)
    outside = project.root if rewind else project.branch("outside", on=earlier)

    project.git("push", "--force", "origin", f"{outside}:main")
    until(lambda: all(api.get(f"/v1/builds/{build}")["state"] == "cancelled" for build in builds.values()))
    gate.release()

    assert api.endings(*changes) == ["merged"] * 3
    assert project.files() == {"a", "b", "c"} | (set() if rewind else {"earlier", "outside"})
    assert outside in str(api.get("/v1/events?after=0"))
    gate.check_promises()


def test_a_refused_push_pauses_with_the_hosts_words_and_keeps_the_pass(gate, project):
    api = gate.up(*CLASSIC)
    hook = project.refuse_pushes_to_main("main is frozen for the release")
    (change,) = approve(gate, "a")

    paused(api, "main is frozen for the release")
    assert "main is frozen for the release" in gate.cli("status").stdout
    assert api.change(change)["state"] == "queued"
    hook.unlink()

    assert [api.verdict(change)["build"]] == gate.change_runs()
    assert project.files() == {"a"}
    gate.check_promises()


def test_a_change_that_the_host_refuses_can_be_withdrawn_and_the_next_lands(gate, project):
    api = gate.up(*CLASSIC)
    hook = project.refuse_pushes_to_main("unsigned")
    refused = project.branch("a")
    hook.write_text(
        "#!/bin/sh\nwhile read old new ref; do\n"
        f"  if [ $ref = refs/heads/main ] && git merge-base --is-ancestor {refused} $new; then\n"
        "    echo a is unsigned >&2; exit 1\n  fi\ndone\n"
    )
    first, second = api.approve(refused), *approve(gate, "b")

    paused(api, "a is unsigned")
    until(lambda: api.ask("DELETE", f"/v1/changes/{first}")[0] == 200)

    assert api.endings(first, second) == ["withdrawn", "merged"]
    assert project.files() == {"b"}
    gate.check_promises()


def test_a_lost_worker_blames_nobody_and_too_few_workers_pause_merging(gate, project):
    api = gate.up("--workers", 2, "--shards", 2, *CLASSIC)
    gate.hold()
    (change,) = approve(gate, "a")
    build = gate.chain_builds(1)[change]

    gate.kill("worker-1")
    paused(api, "worker")
    gate.release()
    gate.cli("up")

    assert api.verdict(change)["state"] == "merged"
    assert api.get(f"/v1/builds/{build}")["state"] == "lost"
    gate.check_promises()


def test_without_a_quorum_nothing_is_acknowledged_and_work_resumes_unaided(gate, project):
    api = gate.up("--store", "etcd", *CLASSIC)
    gate.hold()
    (first,) = approve(gate, "a")
    gate.chain_builds(1)
    approval = {"commit": project.branch("b"), "key": "b"}

    gate.kill("store-1", "store-2")
    assert "store" in until(lambda: api.status()["paused"])
    gate.release()
    assert api.send("POST", "/v1/changes", approval)[0] == 503
    assert project.main == project.root
    gate.cli("up")

    assert api.endings(first, api.approve(**approval)) == ["merged"] * 2
    gate.check_promises()


def test_a_leader_makes_way_only_if_it_alone_is_cut_off_from_the_origin(gate, project):
    api = gate.up("--coordinators", 2, *CLASSIC)
    gate.hold()
    changes = approve(gate, "a")
    builds = gate.chain_builds(1)
    before = api.status()

    away = project.origin.rename(project.origin.with_name("away.git"))
    paused(api, "origin")
    time.sleep(2 * TROUBLED_CHECKS)
    away.rename(project.origin)
    until(lambda: api.status()["paused"] is None)
    assert api.status()["epoch"] == before["epoch"]

    mirror = Path(gate.cluster.node(before["leader"]).dir) / "mirror" / "fetched.git"
    project.git(f"--git-dir={mirror}", "config", f"url.{away}.insteadOf", str(project.origin))
    until(lambda: api.status()["leader"] not in (None, before["leader"]))
    gate.release()

    assert api.endings(*changes) == ["merged"]
    assert gate.change_runs() == list(builds.values())
    gate.check_promises()
