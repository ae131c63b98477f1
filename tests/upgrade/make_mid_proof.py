"""Has release 0.4.0 (commit f361fab) stop amid two proofs, and keeps its data in tests/upgrade/format-4.

    python -m tests.upgrade.make_mid_proof PATH/TO/ITS/VENV/bin/tollgate

Three kinds of pause are in force, and a stack is queued. Each suspect has failed, its control has passed,
and its deciding build is running. The snapshot has all of that, and a few records follow it.
"""

import contextlib
import sys
import tempfile
from pathlib import Path

import psutil

from tests.cluster.harness import run, until
from tests.upgrade.make_fixture import METHODS, OldGate, events, fixture

# The change `flaky` fails only under the old gate.
JOB = """
old=$HOME/hold-old-gate
while [ -e "$old" ] && ! [ -e "$HOME/go-$TOLLGATE_BUILD" ]; do sleep 0.1; done
if [ -e flaky ] && [ -e "$old" ]; then echo FAILED test_flaky; exit 1; fi
if [ -e broken ]; then echo FAILED test_broken; exit 1; fi
"""
PRINT_STATE = """
import asyncio, pathlib, sys, msgspec
from tollgate.base.config_file import load_config
from tollgate.coordinator.storage import snapshots
from tollgate.store.connect import open_store

async def main():
    store = await open_store(load_config(pathlib.Path(sys.argv[1])))
    sys.stdout.buffer.write(msgspec.json.encode(await getattr(snapshots, sys.argv[2])(store)))
    await store.close()

asyncio.run(main())
"""


class MidProofGate(OldGate):
    def restore_itself(self) -> None:
        self.back_up(self.folder / "own.backup")
        self.kill_coordinators()
        self.cli("store", "restore", self.folder / "own.backup", "--config", self.config, "--replace")
        self.cli("up", "--dir", self.folder / "gate")

    def builds(self) -> list[dict]:
        planned = (each["build"] for each in events(self.api) if each["type"] == "planned")
        return [self.api.get(f"/v1/builds/{id}") for id in planned]

    def let_end(self, build: dict) -> None:
        (self.folder / f"go-{build['id']}").touch()

    def reaches_deciding_build(self, suspect: int) -> bool:
        """Lets its builds end, one step further at each call, until a control has passed."""
        builds = self.builds()
        running = [each for each in builds if each["state"] == "running"]
        controls = [each for each in builds if each["subject"] == suspect]
        own = [each for each in running if each["change"] == suspect]
        if any(each["state"] == "passed" for each in controls):
            return any(each["kind"] == "chain" for each in own)
        for build in own or [each for each in controls if each in running][:1]:
            self.let_end(build)
            until(lambda build=build: self.api.get(f"/v1/builds/{build['id']}")["state"] != "running")
        return False

    def has_paused_over(self, change: int) -> bool:
        """Kills the workers that build it."""
        running = (each for each in self.builds() if each["change"] == change and each["state"] == "running")
        workers = {shard["worker"] for build in running for shard in build["shards"]}
        for node in self.manifest["nodes"]:
            if node["name"] in workers:
                with contextlib.suppress(psutil.NoSuchProcess):
                    psutil.Process(node["pid"]).kill()
        return "keep taking workers down" in self.api.status()["paused"]

    def fill_queue(self) -> None:
        api, project = self.api, self.project
        api.endings(self.approve("merged", {"shared": "one\n"}), self.approve("failed", {"broken": "old\n"}))
        self.back_up("early.backup")
        api.ask("POST", "/v1/pause", {"reason": "a first freeze"})
        passed = self.approve("passed")
        until(lambda: api.change(passed)["phase"] == "passed")
        self.restore_itself()
        until(lambda: api.change(passed)["phase"] == "passed")
        (self.folder / "hold-old-gate").touch()
        for name in ("broken", "flaky"):
            suspect = self.approve(name)
            until(lambda suspect=suspect: self.reaches_deciding_build(suspect))
        self.approve("parent", {"shared": "two\n"}, on=project.git("rev-parse", "merged"))
        self.approve("child", {"shared": "three\n"}, on=project.git("rev-parse", "parent"))
        deadly = self.approve("deadly")
        until(lambda: self.has_paused_over(deadly))
        self.pause_until_snapshot("a second freeze")
        api.ask("DELETE", f"/v1/changes/{self.approve('withdrawn')}")
        self.approve("after-the-snapshot")
        api.ask("POST", "/v1/pause", {"reason": "for the upgrade"})

    def state(self, reader: str = "load_state") -> str:
        """What the old release itself makes of its snapshot and records, in JSON."""
        python = Path(self.program).with_name("python")
        return run([python, "-c", PRINT_STATE, self.config, reader]).stdout

    def keep_state(self) -> None:
        (self.kept / "state.json").write_text(self.state())


def make(program: str, store: str) -> None:
    with tempfile.TemporaryDirectory(prefix="old-gate-") as scratch:
        gate = MidProofGate(4, program, Path(scratch), store, JOB, workers=24)
        try:
            gate.fill_queue()
            gate.keep_answers()
            gate.kill_coordinators()
            gate.keep_state()
            gate.keep_data(store)
        finally:
            gate.cli("down", "--dir", gate.folder / "gate")
        gate.pack(fixture(4, f"mid-proof-{store}"))


if __name__ == "__main__":
    for kind in METHODS:
        make(sys.argv[1], kind)
