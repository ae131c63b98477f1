"""Has release 0.7.0, commit 08a47a3b, use each of its features, and keeps its data in tests/upgrade/format-7.

Run `python -m tests.upgrade.make_format_7 PATH/TO/ITS/VENV/bin/tollgate`. Name stores after that to make only
theirs.
"""

import json
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.cluster.early import LARGE_POOL
from tests.cluster.harness import Api, Project, run, until
from tests.upgrade.make_fixture import METHODS, OldGate, fixture

KEPT_CHANGES = 1000
SETTINGS = f"""[repo]
merge_method = "{{method}}"
jobs_file = "jobs.toml"

[retention]
changes = {KEPT_CHANGES}
"""
# While proofs are held, three controls of each main end, as with `EarlyJob`. The tests set no FLAGS, so for
# them the outage is over and nothing is held.
JOB = """
outage=${FLAGS:-/none}/outage; held=${FLAGS:-/none}/held; run=$held/$TOLLGATE_TREE
sleep 1
for file in *.db; do if [ -e broken ] || [ -e "$outage/$file" ]; then exit 1; fi; done
sleep 1
until [ $TOLLGATE_KIND != main ] || [ ! -e $held ] || mkdir $run.1 || mkdir $run.2 || mkdir $run.3; do
    waited=1; sleep 0.5
done 2>&-
[ -z "$waited" ]
"""


def jobs_file(name: str) -> dict[str, str]:
    return {"jobs.toml": f"[[jobs]]\nname = '{name}'\nruns_all_tests = true\ncommand = '''{JOB}'''\n"}


class FeaturedGate(OldGate):
    def __init__(self, program: str, folder: Path, store: str) -> None:
        self.stored_format, self.program, self.folder = 7, program, folder
        self.kept, self.flags = folder / "kept", folder / "flags"
        self.kept.mkdir()
        self.flags.mkdir()
        self.project = Project(folder, jobs_file("first"))
        (settings := self.kept / "settings.toml").write_text(SETTINGS.format(method=METHODS[store]))
        options = ("--repo", self.project.origin, "--config", settings, "--store", store, *LARGE_POOL)
        self.cli("up", "--dir", folder / "gate", *options)
        self.api = Api(self.manifest["api"], self.manifest["token"])
        self.config = folder / "gate/tollgate.toml"

    def cli(self, *arguments: object) -> None:
        run(
            [self.program, *arguments],
            self.folder,
            HOME=str(self.folder),
            FLAGS=str(self.flags),
            TOLLGATE_SHOW=str(self.flags),
        )

    def send(self, method: str, path: str, body: dict | None = None) -> dict:
        status, answer = self.api.ask(method, path, body)
        assert status in (200, 201), answer
        return answer

    def fill_archive(self) -> None:
        """The store drops a change's rows in the round after the one that has copied them."""
        self.api.endings(self.approve("archived"))
        self.send("POST", "/v1/pause", {})

        def approve_and_withdraw(commit: str) -> None:
            self.send("DELETE", f"/v1/changes/{self.api.approve(commit)}")

        commits, archives = self.project.many_commits(2 * KEPT_CHANGES + 400), [""]
        for half in (commits[::2], commits[1::2]):
            with ThreadPoolExecutor(100) as threads:
                list(threads.map(approve_and_withdraw, half))
            archives.append(until(lambda: (found := self._archive()) != archives[-1] and found))
        self.send("POST", "/v1/resume", {"all": True})

    def _archive(self) -> str:
        return self.project.origin_git("for-each-ref", "refs/tollgate/branches/main/@archive")

    def fail_early(self, name: str, files: dict[str, str] | None = None) -> int:
        """Its child fails with it, and its proof is held."""
        (self.flags / "outage").mkdir(exist_ok=True)
        (self.flags / "outage" / name).touch()
        (self.flags / "held").mkdir(exist_ok=True)
        failed = self.approve(name, files)
        child = self.approve(
            f"child-of-{name}", {f"child-{failed}": "\n"}, self.project.git("rev-parse", name)
        )
        behind = self.approve(f"behind-{failed}")
        assert self.api.endings(failed, child, behind) == ["failed", "failed", "merged"]
        assert self.api.change(failed)["confirmation"] == "pending"
        return failed

    def settle_some(self) -> None:
        api = self.api
        test = {"test": "flaky_test", "reason": "it flakes", "until": "2100-01-01T00:00:00Z", "files": []}
        self.send("POST", "/v1/quarantine", test)
        good = self.fail_early("returned.db")
        broken = self.fail_early("confirmed", {"broken": "one\n"})
        self.send("DELETE", f"/v1/changes/{self.fail_early('called-off.db')}")
        shutil.rmtree(self.flags / "outage")
        (self.flags / "held").rename(self.flags / "used")
        until(lambda: api.change(broken)["confirmation"] == "confirmed")
        for returned in (good, good + 1):
            assert api.endings(until(lambda id=returned: api.change(id)["retried_as"])) == ["merged"]
        assert api.endings(self.edit_jobs("edit")) == ["merged"]
        for name in ("tried", "broken"):
            tried = self.send(
                "POST", "/v1/tries", {"commit": self.project.branch(name), "key": f"try-{name}"}
            )
            until(lambda id=tried["id"]: api.get(f"/v1/tries/{id}")["state"] in ("passed", "failed"))

    def edit_jobs(self, name: str) -> int:
        self.project.git("fetch", "origin", "main")
        return self.approve(name, jobs_file(name), on=self.project.main)

    def leave_some_open(self) -> None:
        self.fail_early("pending.db")
        self.fail_early("pending-broken", {"broken": "two\n"})
        self.send("POST", "/v1/pause", {"reason": "for the upgrade"})
        self.pause_until_snapshot("for the upgrade")
        self.approve("parent")
        self.approve("child", on=self.project.git("rev-parse", "parent"))
        self.send("POST", f"/v1/changes/{self.edit_jobs('waived')}/waive", {"reason": "for a repair"})
        self.send("DELETE", f"/v1/changes/{self.approve('withdrawn')}")

    def keep_answers(self) -> None:
        """Of the changes that only fill the archive, the first few are enough."""
        api, ids = self.api, range(1, self.api.get("/v1/changes")["changes"][-1]["id"] + 2)
        changes = [api.change(id) for id in ids if not 5 < id <= 2 * KEPT_CHANGES + 401]
        answers = {
            "changes": changes,
            "builds": [api.get(f"/v1/builds/{each['build']}") for each in changes if each["build"]],
            "tries": api.get("/v1/tries"),
            "quarantine": api.get("/v1/quarantine"),
        }
        (self.kept / "answers.json").write_text(json.dumps(answers))


def make(program: str, store: str) -> None:
    with tempfile.TemporaryDirectory(prefix="old-gate-") as scratch:
        gate = FeaturedGate(program, Path(scratch), store)
        try:
            gate.fill_archive()
            gate.back_up("early.backup")
            gate.settle_some()
            gate.leave_some_open()
            gate.keep_answers()
            gate.kill_coordinators()
            gate.keep_data(store)
        finally:
            gate.cli("down", "--dir", gate.folder / "gate")
        gate.pack(fixture(7, store))


if __name__ == "__main__":
    for kind in sys.argv[2:] or METHODS:
        make(sys.argv[1], kind)
