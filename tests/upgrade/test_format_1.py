"""What release 0.1.0 really wrote, in the store and on the origin, opens whole. See make_fixture.py."""

import asyncio
import json
import shutil
import tarfile

import pytest

from tests.cluster.harness import Gate, Project, run, tollgate, until
from tests.upgrade.make_fixture import FIXTURES, METHODS
from tollgate.base.config import load_config
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.store import backup
from tollgate.store.backend import Write, batches
from tollgate.store.connect import open_backend
from tollgate.store.interface import StoreUnavailable

# The fields whose values 0.1.0 gave, and that must not change.
OF_A_CHANGE = ("id", "commit", "key", "title", "covers", "state", "build", "reason", "merged_as")
OF_A_BUILD = ("id", "kind", "base", "ahead", "change", "tree", "state", "job")


class OldData:
    def __init__(self, folder, store):
        self.files, self.store = folder / "kept", store
        with tarfile.open(FIXTURES / f"{store}.tar.xz") as archive:
            archive.extractall(self.files, filter="data")
        self.project = project = Project(folder)
        project.origin_git("fetch", self.files / "origin.bundle", "+refs/*:refs/*")
        self.gate = Gate(folder, project)
        self.answers = json.loads((self.files / "answers.json").read_text())
        self.ids = {change["key"]: change["id"] for change in self.answers["changes"]}
        self.config = load_config(self.files / "settings.toml", {"repo": {"url": str(project.origin)}})

    def install(self, restored_from=None):
        """Lays out a stopped gate whose store holds the old data."""
        cluster = LocalCluster.create(self.gate.folder, self.config, Shape(workers=6, store=self.store))
        asyncio.run(cluster.start(cluster.nodes("store")))
        if restored_from:
            self.restore(restored_from)
        elif self.store == "sqlite":
            shutil.copy(self.files / "store.sqlite", cluster.config.cluster.sqlite_file)
        else:
            until(lambda: asyncio.run(copy_rows(self.files / "store.rows", cluster.config)))

    def restore(self, name):
        config = self.gate.folder / "tollgate.toml"
        tollgate("store", "restore", self.files / name, "--config", config, "--replace")


async def copy_rows(path, config):
    backend = await open_backend(config)
    try:
        for batch in batches(row for page in backup._pages(path) for row in page):
            await backend.commit(Write(put=batch))
        return True
    except StoreUnavailable:
        return False
    finally:
        await backend.close()


@pytest.fixture
def old(request, tmp_path):
    data = OldData(tmp_path, getattr(request, "param", "sqlite"))
    yield data
    data.gate.down()


def part(answer, names):
    return {name: answer[name] for name in names}


def events(api):
    return api.get("/v1/events?limit=10000")["events"]


@pytest.mark.parametrize("old", METHODS, indirect=True)
def test_a_live_queue_opens_whole_and_an_old_leader_can_push_no_more(old):
    gate, project, ids = old.gate, old.project, old.ids
    old_fence, landed = project.origin_git("rev-parse", "refs/tollgate/fence"), project.main
    old.install()
    gate.cli("up")
    api = gate.api

    assert part(api.change(ids["in-doubt"]), ("state", "merged_as")) == {
        "state": "merged",
        "merged_as": landed,
    }
    assert api.status()["paused"] == "for the upgrade"
    for change in old.answers["changes"]:
        if change["key"] != "in-doubt":
            assert part(api.change(change["id"]), OF_A_CHANGE) == part(change, OF_A_CHANGE)
        assert api.approve(change["commit"], key=change["key"]) == change["id"]
    for build in old.answers["builds"]:
        assert part(api.get(f"/v1/builds/{build['id']}"), OF_A_BUILD) == part(build, OF_A_BUILD)

    # A landing and a pin, as 0.1.0 pushes them. It takes a fence of another version for an outage.
    lease = f"--force-with-lease=refs/tollgate/fence:{old_fence}"
    run(["git", "push", lease, project.origin, "HEAD:refs/tollgate/fence"], project.clone, status=1)
    run(["git", "push", project.origin, "+HEAD:refs/tollgate/pins/99-1"], project.clone, status=1)
    assert json.loads(project.origin_git("log", "-1", "--format=%b", "refs/tollgate/fence"))["version"] != 1

    project.origin_git("gc", "--prune=now")
    queued = [change for change in old.answers["changes"] if change["state"] == "queued"]
    gate.cli("resume")
    assert set(api.endings(*(change["id"] for change in queued))) == {"merged"}
    passed = next(change for change in queued if change["key"] == "passed")
    assert api.change(passed["id"])["build"] == passed["current_build"], "a pass was not kept"
    assert project.origin_git("show", "main:shared") == "two"
    kinds = [event["type"] for event in events(api)]
    assert (kinds.count("configured"), kinds.count("main_moved"), kinds.count("restored")) == (1, 1, 0)
    gate.check_promises()


@pytest.mark.parametrize("origin", ["as it was", "upgraded since"])
def test_a_backup_of_format_1_catches_up_and_lands_nothing_that_had_ended(old, origin):
    gate, ids = old.gate, old.ids
    if origin == "as it was":
        old.install(restored_from="early.backup")
    else:
        old.install()
        gate.cli("up")
        gate.cli("down")
        old.restore("early.backup")
    gate.cli("up")
    api = gate.api

    assert "caught up from the origin" in api.status()["paused"]
    for change in old.answers["changes"]:
        if change["key"] != "broken-later":
            state = "merged" if change["key"] == "in-doubt" else change["state"]
            assert api.change(change["id"])["state"] == state
    status, reply = api.ask("GET", f"/v1/changes/{ids['broken-later']}")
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
