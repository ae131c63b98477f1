"""What a job's checkout holds, on a running gate."""

import json
import shutil
import sqlite3
from contextlib import closing
from functools import partial

import pytest

from tests.cluster.harness import TOLLGATE, run, until
from tests.git.rig import Host
from tests.worker.content_server import LFS_ATTRIBUTES, content_server, gitmodules, pointer
from tests.worker.test_leftovers import UNPRIVILEGED, needs_root, small_disk
from tests.worker.test_verification import redirect
from tollgate.store.layout import archive_key


def test_a_job_that_tests_what_changed_sees_every_change(gate, project):
    project.git("tag", "--annotate", "--message", "One", "v1")
    project.git("push", "origin", "v1")
    gate.job = (
        'echo "base $TOLLGATE_TRUE_BASE $(git describe)" &&'
        " test $TOLLGATE_BASE = $(git rev-parse origin/main) &&"
        r" git diff --name-only origin/main...HEAD | grep '\.py$' | xargs -r python3 -m py_compile"
    )
    api = gate.up("--workers", 3, settings="[checkout]\nhistory = true\n")
    sources = {"a": "ok = 1\n", "b": "def broken(\n", "c": "ok = 3\n"}
    changes = [api.approve(project.branch(name, {f"{name}.py": text})) for name, text in sources.items()]
    assert api.endings(*changes) == ["merged", "failed", "merged"]
    base = api.get(f"/v1/builds/{api.change(changes[2])['build']}")["base"]
    assert f"base {base} v1-" in gate.cli("logs", changes[2]).stdout
    gate.check_promises()


def test_the_worker_processes_of_a_machine_each_have_a_whole_checkout(gate, project):
    gate.job = 'test -z "$(git status --short)" && test ! -e broken && git rm -qr .'
    api = gate.up("--workers", 4, "--workers-per-machine", 4)
    changes = [api.approve(project.branch(name, {name: ""})) for name in ("a", "broken", "c", "d")]
    assert api.endings(*changes) == ["merged", "failed", "merged", "merged"]
    assert len({node.pid for node in gate.cluster.nodes("worker")}) == 4
    gate.check_promises()


def test_a_damaged_cache_neither_passes_a_broken_change_nor_fails_a_good_one(gate, project):
    project.branch("values", {"value": "bad", "other": "good"})
    project.git("push", "origin", "HEAD:main")
    gate.job = "test ! -e copy || grep good copy"
    api, main = gate.up("--workers", 1), project.main
    assert api.endings(api.approve(project.branch("first", on=main))) == ["merged"]
    bad, good = project.git("rev-parse", f"{main}:value", f"{main}:other").split()
    for text, ids, ending in (("bad", (bad, good), "failed"), ("good", (good, bad), "merged")):
        redirect(gate.folder / "nodes/machine-1/cache/objects", *ids)
        assert api.endings(api.approve(project.branch(text, {"copy": text}, on=main))) == [ending]
    gate.check_promises()


def add_lib(project, name, commit, files):
    project.branch(name, {".gitmodules": gitmodules(lib="../lib.git"), **files}, push=False)
    project.git("update-index", "--add", "--cacheinfo", f"160000,{commit},lib")
    project.git("commit", "--amend", "--no-edit")
    project.git("push", "origin", name)
    return project.git("rev-parse", "HEAD")


def test_a_submodule_commit_that_is_dropped_during_its_build_does_not_land(gate, project, tmp_path):
    lib = Host(tmp_path / "lib.git")
    api = gate.up("--workers", 2)
    gate.hold()
    dropped = api.approve(add_lib(project, "dropped", lib.change("a"), {}))
    gate.chain_builds(1)
    lib.forget_branches()
    lib.git("gc", "--quiet", "--prune=now")
    gate.release()
    assert api.endings(dropped, api.approve(project.branch("good"))) == ["failed", "merged"]
    assert api.change(dropped)["reason"] == "unbuildable"
    gate.check_promises()


def notes(gate):
    """What the leader has stored for the next one."""
    with closing(sqlite3.connect(f"file:{gate.folder}/store.sqlite?mode=ro", uri=True)) as db:
        row = db.execute("SELECT value FROM rows WHERE key = ?", [archive_key("notes")]).fetchone()
    return json.loads(row[0]) if row else {}


def test_what_is_dropped_after_its_pass_does_not_land_even_under_a_new_leader(gate, project, tmp_path):
    lib = Host(tmp_path / "lib.git")
    api = gate.up("--workers", 2)
    gate.cli("pause")
    changes = [
        api.approve(add_lib(project, "dropped", lib.change("a"), {})),
        api.approve(project.branch("b")),
    ]
    until(lambda: all(api.change(each)["phase"] == "passed" for each in changes))
    assert len(notes(gate)["added_content"]) == 2
    lib.forget_branches()
    lib.git("gc", "--quiet", "--prune=now")
    gate.kill("coordinator-1")
    gate.cli("up")
    gate.cli("resume")
    assert api.endings(*changes) == ["failed", "merged"]
    assert api.change(changes[0])["reason"] == "unbuildable"
    gate.check_promises()


@pytest.mark.parametrize("status", [403, 503])
def test_a_pass_does_not_land_until_the_server_of_its_content_confirms_it(gate, project, tmp_path, status):
    with content_server(tmp_path) as server:
        api = gate.up("--workers", 1)
        gate.cli("pause")
        lfs = {".gitattributes": LFS_ATTRIBUTES, ".lfsconfig": f"[lfs]\nurl = {server.url}/a.git/info/lfs\n"}
        change = api.approve(project.branch("a", lfs | {"a.bin": server.upload("a.git", b"a")}))
        until(lambda: api.change(change)["phase"] == "passed")
        server.failing = status
        gate.cli("resume")
        until(lambda: api.change(change)["phase"] not in ("passed", "landing"))
        assert api.change(change)["state"] == "queued"
        server.failing = None
        assert api.endings(change) == ["merged"]
        gate.check_promises()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two servers share no transaction")
def test_nor_does_one_whose_content_is_dropped_during_the_push(gate, project, tmp_path):
    with content_server(tmp_path) as server:
        api = gate.up("--workers", 1)
        waits = f"cd {tmp_path}; touch pushing; until [ -e dropped ]; do sleep 0.05; done"
        project.refuse_pushes_to_main(f"; {waits}; exit 0")
        lfs = {".gitattributes": LFS_ATTRIBUTES, ".lfsconfig": f"[lfs]\nurl = {server.url}/a.git/info/lfs\n"}
        change = api.approve(project.branch("a", lfs | {"a.bin": server.upload("a.git", b"a")}))
        until((tmp_path / "pushing").exists)
        server.objects.clear()
        (tmp_path / "dropped").touch()
        assert api.endings(change) != ["merged"]


def test_a_new_leader_goes_on_counting_a_hosts_trouble(gate, project, tmp_path):
    def lasted():
        return sum(seconds for _, seconds, _ in notes(gate).get("troubles", ()))

    with content_server(tmp_path) as server:
        server.failing = 503
        api = gate.up("--workers", 1)
        api.approve(add_lib(project, "a", "1" * 40, {".gitmodules": gitmodules(lib=f"{server.url}/lib.git")}))
        until(lambda: lasted() > 5)
        gate.kill("coordinator-1")
        before = lasted()
        gate.cli("up")
        assert until(lambda: (seconds := lasted()) != before and seconds) > before


def test_lfs_content_and_submodules_are_tested(gate, project, tmp_path):
    with_lib = partial(add_lib, project)
    lib = Host(tmp_path / "lib.git")
    gate.job = "! grep --recursive --exclude-dir=.git poison ."
    with content_server(tmp_path) as server:
        server.logins = {"reader:read"}
        api = gate.up("--workers", 4, settings="[queue]\npolicy = 'classic'\n")
        (gate.folder / "tokens/git-credentials").write_text(server.url.replace("://", "://reader:read@"))
        lfs = {
            ".gitattributes": LFS_ATTRIBUTES,
            ".lfsconfig": f"[lfs]\nurl = {server.url}/origin.git/info/lfs\n",
        }
        commits = [
            project.branch("poisoned", lfs | {"a.bin": server.upload("origin.git", b"poison")}),
            project.branch("unpushed", lfs | {"b.bin": pointer(b"never pushed")}),
            with_lib("poisoned-lib", lib.commit(lib.first, {"a": "poison"}), {}),
            with_lib("unpushed-lib", "1" * 40, {}),
        ]
        reasons = [api.verdict(api.approve(commit))["reason"] for commit in commits]
        assert reasons == ["tests", "unbuildable", "tests", "unbuildable"]

        server.failing, server.requests = 503, 0
        good = api.approve(with_lib("good", lib.first, lfs | {"c.bin": server.upload("origin.git", b"fine")}))
        until(lambda: server.requests > 3)
        server.failing = None
        assert api.endings(good) == ["merged"]
    gate.check_promises()


@needs_root
def test_a_worker_outlives_a_folder_that_it_may_not_delete(gate, project):
    job = "test ! -e out && mkdir out && touch out/x && chown -R nobody out"
    options = ("--dir", gate.folder, "--repo", project.origin, "--job", job, "--workers", 1, "--no-isolation")
    run([*UNPRIVILEGED, *TOLLGATE, "up", *options])
    api = gate.api
    assert api.endings(*(api.approve(project.branch(name)) for name in "ab")) == ["merged", "merged"]
    assert list(gate.folder.glob("nodes/machine-1/worker-1/set-aside-*/out/x"))


@needs_root
def test_a_worker_outlives_a_job_that_fills_its_disk(gate, project):
    fills = "git diff --name-only $TOLLGATE_TRUE_BASE | grep fill"
    gate.job = f"set +e; if {fills}; then head -c 16M /dev/zero >big; fi; {gate.job}"
    gate.up("--workers", 1)
    gate.cli("down")
    shutil.rmtree(machine := gate.folder / "nodes/machine-1")
    with small_disk(machine):
        gate.cli("up")
        api = gate.api
        for name in ("fill", "next"):
            assert api.endings(api.approve(project.branch(name))) == ["merged"]
        gate.cli("down")
        run(["sh", "-c", "! head -c 16M /dev/zero >big"], machine / "worker-1/checkout")
        gate.cli("up")
        assert api.endings(api.approve(project.branch("after-restart"))) == ["merged"]
        gate.down()


def test_the_origins_lfs_server_pauses_the_gate_while_it_refuses(gate, project, tmp_path):
    with content_server(tmp_path) as server:
        server.failing, server.troubled = 403, "info/lfs"
        gate.cli("up", "--repo", f"{server.url}/origin.git", "--job", "grep model a.bin", "--workers", 2)
        files = {".gitattributes": LFS_ATTRIBUTES, "a.bin": server.upload("origin.git", b"model")}
        change = gate.api.approve(project.branch("a", files))
        paused = until(lambda: "LFS content" in (reason := gate.api.status()["paused"] or "") and reason)
        assert "refuses access" in paused and "git-credentials" in paused
        server.failing = None
        assert gate.api.endings(change) == ["merged"]
        assert gate.api.status()["paused"] is None
