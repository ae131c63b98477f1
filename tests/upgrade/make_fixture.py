"""Has an old release write a store and an origin with a live queue, and keeps them in tests/upgrade/format-N.

    python -m tests.upgrade.make_fixture N PATH/TO/ITS/VENV/bin/tollgate

Install the release in that environment first: commit 693b42d for format 1, 332c2bb for 2, cfcd056 for 3,
04d1c98, the first with that format, for 4, 4227487f for 5, and 5a053da7 for 6.
The gate is killed between a landing's push and its reply.
"""

import json
import sqlite3
import sys
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from tests.cluster.harness import Api, Project, run, until

METHODS = {"sqlite": "merge", "etcd": "squash"}
JOB = 'while [ -e "$HOME/hold-old-gate" ]; do sleep 0.1; done; echo testing; ! [ -e broken ]'
SETTINGS = """[repo]
merge_method = "{method}"

[[jobs]]
command = '''{job}'''
timeout_seconds = 600
failure_pattern = 'FAILED (?P<test>\\S+)'
"""


def fixture(stored_format: int, store: str) -> Path:
    return Path(__file__).with_name(f"format-{stored_format}") / f"{store}.tar.xz"


def events(api: Api) -> list[dict]:
    found: list[dict] = []
    while page := api.get(f"/v1/events?limit=10000&after={found[-1]['index'] if found else 0}")["events"]:
        found += page
    return found


class OldGate:
    def __init__(
        self,
        stored_format: int,
        program: str,
        folder: Path,
        store: str,
        job: str = JOB,
        workers: int = 6,
        keys: str = "",
    ) -> None:
        self.program, self.folder, self.kept = program, folder, folder / "kept"
        self.stored_format = stored_format
        self.kept.mkdir()
        self.project = Project(folder)
        (settings := self.kept / "settings.toml").write_text(
            SETTINGS.format(method=METHODS[store], job=job) + keys
        )
        options = (
            "--repo",
            self.project.origin,
            "--config",
            settings,
            "--store",
            store,
            "--workers",
            workers,
        )
        # An isolated job would not see the file that holds it.
        self.cli("up", "--dir", folder / "gate", *options, *["--no-isolation"] * (stored_format > 1))
        self.api = Api(self.manifest["api"], self.manifest["token"])
        self.config = folder / "gate/tollgate.toml"

    @property
    def manifest(self) -> dict:
        return json.loads((self.folder / "gate/cluster.json").read_text())

    def cli(self, *arguments: object) -> None:
        run([self.program, *arguments], self.folder, HOME=str(self.folder))

    def back_up(self, name: str | Path) -> None:
        self.cli("store", "backup", self.kept / name, "--config", self.config)

    def approve(self, name: str, files: dict[str, str] | None = None, on: str | None = None) -> int:
        return self.api.approve(self.project.branch(name, files, on), key=name)

    def end_some(self) -> None:
        api = self.api
        api.endings(self.approve("merged", {"shared": "one\n"}), self.approve("broken"))
        api.ask("POST", "/v1/pause", {})
        api.ask("DELETE", f"/v1/changes/{self.approve('withdrawn')}")
        self.pause_until_snapshot("")
        withdrawn_later = self.approve("withdrawn-later")
        self.back_up("early.backup")
        api.ask("DELETE", f"/v1/changes/{withdrawn_later}")
        api.ask("POST", "/v1/resume")
        api.endings(self.approve("merged-later"), self.approve("broken-later", {"broken": "too\n"}))

    def pause_until_snapshot(self, reason: str) -> None:
        """So many records bring on the archive, and with it a snapshot."""
        seen, latest = events(self.api)[-1]["index"], []

        def write_records(_: int) -> None:
            self.api.ask("POST", "/v1/pause", {"reason": reason})
            # From format 5 on, a repeated pause writes nothing.
            for machine in self.api.get("/v1/machines")["machines"] if self.stored_format >= 5 else ():
                for method in ("PUT", "DELETE"):
                    self.api.ask(method, f"/v1/machines/{machine['name']}/drain")

        while not any(each["type"] == "archived" for each in latest):
            # Many at once, since each may wait for a push.
            with ThreadPoolExecutor(50) as threads:
                list(threads.map(write_records, range(200)))
            latest = self.api.get(f"/v1/events?after={seen}")["events"]
            seen = latest[-1]["index"]

    def add_key_and_snapshot(self) -> None:
        """What later formats store in another way: a second key, and a pause that only a snapshot has."""
        self.api.approve(self.project.git("rev-parse", "parent"), key="a second key")
        self.pause_until_snapshot("for the upgrade")

    def fill_queue(self) -> int:
        """Returns the first of two changes that have passed."""
        api, project = self.api, self.project
        api.ask("POST", "/v1/pause", {"reason": "for the upgrade"})
        passed = [self.approve("in-doubt"), self.approve("passed")]
        until(lambda: all(api.change(id)["phase"] == "passed" for id in passed))
        (self.folder / "hold-old-gate").touch()
        self.approve("child-of-merged", {"shared": "two\n"}, on=project.git("rev-parse", "merged"))
        self.approve("parent")
        self.approve("child", on=project.git("rev-parse", "parent"))
        commits = {f"batch-{number}": project.branch(f"batch-{number}") for number in range(14)}
        with ThreadPoolExecutor(len(commits)) as threads:
            list(threads.map(lambda key: api.approve(commits[key], key=key), commits))
        until(lambda: api.status()["builds_running"])
        return passed[0]

    def keep_answers(self) -> None:
        changes = [
            self.api.change(id) for id in range(1, self.api.get("/v1/changes")["changes"][-1]["id"] + 1)
        ]
        builds = [self.api.get(f"/v1/builds/{each['build']}") for each in changes if each["build"]]
        (self.kept / "answers.json").write_text(json.dumps({"changes": changes, "builds": builds}))

    def die_in_a_landing(self, change: int) -> None:
        hook, pushed = self.project.origin / "hooks/post-receive", self.folder / "pushed"
        hook.write_text(f"#!/bin/sh\nif grep -q refs/heads/main; then touch {pushed}; sleep 5; fi\n")
        hook.chmod(0o755)
        self.api.ask("POST", f"/v1/changes/{change}/promote", {"urgent": True})
        until(pushed.exists)
        self.kill_coordinators()

    def kill_coordinators(self) -> None:
        for node in self.manifest["nodes"]:
            if node["role"] == "coordinator":
                psutil.Process(node["pid"]).kill()

    def keep_data(self, store: str) -> None:
        if store == "etcd":
            # Its own files name the members' ports. A backup holds every row as it is.
            self.back_up("store.rows")
        else:
            with sqlite3.connect(self.folder / "gate/store.sqlite") as database:
                database.backup(sqlite3.connect(self.kept / "store.sqlite"))
        # Without the authors' branches, only the pins hold the queued commits.
        self.project.origin_git(
            "bundle", "create", self.kept / "origin.bundle", "main", "--glob=refs/tollgate"
        )

    def pack(self, path: Path) -> None:
        path.parent.mkdir(exist_ok=True)
        with tarfile.open(path, "w:xz") as archive:
            archive.add(self.kept, ".")


def make(stored_format: int, program: str, store: str) -> None:
    with tempfile.TemporaryDirectory(prefix="old-gate-") as scratch:
        gate = OldGate(stored_format, program, Path(scratch), store)
        try:
            gate.end_some()
            first = gate.fill_queue()
            if stored_format > 1:
                gate.add_key_and_snapshot()
            gate.keep_answers()
            gate.die_in_a_landing(first)
            gate.keep_data(store)
        finally:
            gate.cli("down", "--dir", gate.folder / "gate")
        gate.pack(fixture(stored_format, store))


if __name__ == "__main__":
    for kind in METHODS:
        make(int(sys.argv[1]), sys.argv[2], kind)
