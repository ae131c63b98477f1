"""What an old release really wrote, laid out as a gate that this release can start. See make_fixture.py."""

import asyncio
import json
import shutil
import tarfile

import msgspec

from tests.cluster.harness import Gate, Project, tollgate, until
from tests.git.rig import FENCE
from tests.upgrade.make_fixture import events, fixture
from tollgate.base.config_file import load_config
from tollgate.coordinator.restore.standing import home_of
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.store import backup
from tollgate.store.backend import Write, batches
from tollgate.store.connect import open_backend
from tollgate.store.interface import StoreUnavailable

# The fields whose values the old release gave, and that must not change.
OF_A_CHANGE = ("id", "commit", "key", "title", "covers", "state", "build", "reason", "merged_as")
OF_A_BUILD = ("id", "kind", "base", "ahead", "change", "tree", "state", "job")


class OldData:
    def __init__(self, folder, stored_format, store, name=None):
        self.files, self.stored_format, self.store = folder / "kept", stored_format, store
        with tarfile.open(fixture(stored_format, name or store)) as archive:
            archive.extractall(self.files, filter="data")
        self.project = project = Project(folder)
        project.origin_git("fetch", self.files / "origin.bundle", "+refs/*:refs/*")
        self.gate, self._landed = Gate(folder, project), project.main
        self.answers = json.loads((self.files / "answers.json").read_text())
        self.ids = {change["key"]: change["id"] for change in self.answers["changes"]}
        # The first step of the upgrade to 0.7.0.
        sealing = {"jobs": {"sealed": True}} if stored_format < 7 else {}
        edits = {"repo": {"url": str(project.origin)}} | sealing
        self.config = load_config(self.files / "settings.toml", edits)

    def install(self, restored_from=None):
        """Lays out a stopped gate whose store holds the old data."""
        cluster = LocalCluster.create(self.gate.folder, self.config, Shape(workers=6, store=self.store))
        asyncio.run(cluster.start(cluster.nodes("store")))
        if self.stored_format >= 6 and not restored_from:
            self._move_home(cluster.config)
        if restored_from:
            self.restore(restored_from)
        elif self.store == "sqlite":
            shutil.copy(self.files / "store.sqlite", cluster.config.cluster.sqlite_file)
        else:
            until(lambda: asyncio.run(copy_rows(self.files / "store.rows", cluster.config)))

    def _move_home(self, config):
        """From format 6 on, the fence says where the gate ran. An upgrade in place keeps those addresses."""
        git = self.project.origin_git
        subject, _, body = git("log", "-1", "--format=%B", FENCE).partition("\n\n")
        fence = json.loads(body) | {"home": msgspec.to_builtins(home_of(config))}
        parents = [f"-p{each}" for each in git("log", "-1", "--format=%P", FENCE).split()]
        moved = git("commit-tree", *parents, "-m", subject, "-m", json.dumps(fence), f"{FENCE}^{{tree}}")
        git("update-ref", FENCE, moved)

    def start_from_early_backup(self, origin, is_written=lambda: True, *, stops_all=False):
        """Unless the origin is "as it was", this release first runs on the old data until `is_written`."""
        gate = self.gate
        if origin == "as it was":
            self.install(restored_from="early.backup")
        else:
            self.install()
            gate.cli("up")
            until(is_written)
            if stops_all:
                gate.cli("down")
            else:
                asyncio.run(gate.cluster.stop(gate.cluster.nodes("coordinator")))
            self.restore("early.backup")
        gate.cli("up")

    def check_answers(self):
        """The started gate answers as the old one did, and has found out that the last push happened."""
        api = self.gate.api
        in_doubt = api.change(self.ids["in-doubt"])
        assert (in_doubt["state"], in_doubt["merged_as"]) == ("merged", self._landed)
        assert api.status()["paused"] == "for the upgrade"
        self.check_changes_and_builds()

    def check_changes_and_builds(self):
        api = self.gate.api
        for change in self.answers["changes"]:
            if change["key"] != "in-doubt":
                assert _part(api.change(change["id"]), OF_A_CHANGE) == _part(change, OF_A_CHANGE)
            assert api.approve(change["commit"], key=change["key"]) == change["id"]
        for build in self.answers["builds"]:
            assert _part(api.get(f"/v1/builds/{build['id']}"), OF_A_BUILD) == _part(build, OF_A_BUILD)

    def check_that_the_queue_lands(self):
        gate, api = self.gate, self.gate.api
        self.project.origin_git("gc", "--prune=now")
        queued = [change for change in self.answers["changes"] if change["state"] == "queued"]
        gate.cli("resume")
        assert set(api.endings(*(change["id"] for change in queued))) == {"merged"}
        # The job declares nothing, and its old pass was shown only some files.
        assert not self.has_kept_its_pass()
        assert self.project.origin_git("show", "main:shared") == "two"
        kinds = [event["type"] for event in events(api)]
        assert (kinds.count("configured"), kinds.count("main_moved"), kinds.count("restored")) == (2, 1, 0)
        gate.check_promises()

    def has_kept_its_pass(self):
        passed = next(change for change in self.answers["changes"] if change["key"] == "passed")
        return self.gate.api.change(passed["id"])["build"] == passed["current_build"]

    def check_that_it_has_caught_up(self):
        """After `early.backup` was restored. The queue then lands."""
        gate, api = self.gate, self.gate.api
        paused = api.status()["paused"]
        assert "caught up from the origin" in paused and "no trace" not in paused
        for change in self.answers["changes"]:
            found = api.change(change["id"])
            assert found["state"] == ("merged" if change["key"] == "in-doubt" else change["state"])
            assert change["build"] in (None, found["build"])
        parent = api.change(self.ids["parent"])
        assert api.approve(parent["commit"], key="a second key") == parent["id"]
        freeze, restored = api.status()["pauses"]
        assert (freeze["kind"], restored["kind"]) == ("admin", "restored")
        assert "paused" in gate.cli("resume", restored["id"]).stdout
        gate.cli("resume")
        queued = [change["id"] for change in self.answers["changes"] if change["state"] == "queued"]
        assert set(api.endings(*queued)) == {"merged"}
        gate.check_promises()

    def restore(self, name):
        config = self.gate.folder / "tollgate.toml"
        tollgate("store", "restore", self.files / name, "--config", config, "--replace", "--take-over")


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


def _part(answer, names):
    return {name: answer[name] for name in names}
