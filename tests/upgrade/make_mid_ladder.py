"""Has release 0.5.0 or 0.6.0 stop amid two ladders, and keeps its data in tests/upgrade/format-N.

    python -m tests.upgrade.make_mid_ladder N PATH/TO/ITS/VENV/bin/tollgate

Under format 5, one ladder has a witness, and the other is of short runs, which are still running. Under
format 6 the job declares nothing, so the data also has debts and the archive's rows of owed tests.
The snapshot has all of that, and a few records follow it.
"""

import json
import sys
import tempfile
from pathlib import Path

from tests.cluster.harness import until
from tests.upgrade.make_fixture import METHODS, fixture
from tests.upgrade.make_mid_proof import MidProofGate

# While controls and short runs are held, no ladder can end. The change `flaky` fails only under the old gate.
JOB = """
old=$HOME/hold-old-gate
while [ -e "$old" ] && [ "$TOLLGATE_KIND" = main -o -n "$TOLLGATE_ONLY_TESTS" ]; do echo held; sleep 0.2; done
for second in 1 2 3; do echo testing; sleep 1; done
if [ -e flaky ] && [ -e "$old" ]; then exit 1; fi
if [ -e broken ]; then echo FAILED test_broken; exit 1; fi
"""
DECLARATIONS = {5: "runs_all_tests = true\nruns_named_tests = true\n", 6: ""}
# A job that names no test gets a ladder only in a pool of 100 builds.
WORKERS = 104


class MidLadderGate(MidProofGate):
    def open_ladders(self) -> list[dict]:
        ladders = json.loads(self.state()).get("ladders", {}).values()
        return [each for each in ladders if not (each.get("cited") or each.get("setback"))]

    def has_both_ladders(self) -> bool:
        ladders = [each for each in self.open_ladders() if each.get("builds")]
        if self.stored_format > 5:
            return len(ladders) == 2
        has_witness = any(each.get("witnesses") for each in ladders)
        return has_witness and any(each["setup"].get("short") for each in ladders)

    def fill_queue(self) -> None:
        api, project = self.api, self.project
        api.endings(self.approve("merged", {"shared": "one\n"}), self.approve("failed", {"broken": "old\n"}))
        self.back_up("early.backup")
        self.pause_until_snapshot("for the upgrade")
        passed = self.approve("passed")
        until(lambda: api.change(passed)["phase"] == "passed")
        (self.folder / "hold-old-gate").touch()
        self.approve("flaky")
        until(self.open_ladders)
        self.approve("parent", {"shared": "two\n"}, on=project.git("rev-parse", "merged"))
        self.approve("child", {"shared": "three\n"}, on=project.git("rev-parse", "parent"))
        self.approve("broken")
        until(self.has_both_ladders)
        # A new leader saves a snapshot at once.
        self.kill_coordinators()
        self.cli("up", "--dir", self.folder / "gate")
        until(lambda: len(json.loads(self.state("load_snapshot")).get("ladders", {})) >= 2)
        api.ask("DELETE", f"/v1/changes/{self.approve('withdrawn')}")
        self.approve("after-the-snapshot")


def make(stored_format: int, program: str, store: str) -> None:
    with tempfile.TemporaryDirectory(prefix="old-gate-") as scratch:
        gate = MidLadderGate(
            stored_format, program, Path(scratch), store, JOB, WORKERS, DECLARATIONS[stored_format]
        )
        try:
            gate.fill_queue()
            gate.keep_answers()
            gate.kill_coordinators()
            assert gate.has_both_ladders()
            gate.keep_state()
            gate.keep_data(store)
        finally:
            gate.cli("down", "--dir", gate.folder / "gate")
        gate.pack(fixture(stored_format, f"mid-ladder-{store}"))


if __name__ == "__main__":
    for kind in METHODS:
        make(int(sys.argv[1]), sys.argv[2], kind)
