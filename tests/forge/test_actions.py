"""The manual's workflow takes pull requests to their verdicts. `act` runs its steps.

Real Gitea starts the runs and writes the statuses. For GitHub, the test does both on the stand-in.
"""

import base64
import json
import re
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.cluster.harness import ROOT, run, tollgate, until
from tests.forge.gitea_actions import LABEL, Runner
from tests.forge.test_ci_checks import gitea  # noqa: F401

# It names its target in a file, since act may drop the output of a step that fails.
MAKEFILE = f"test test-uncached:\n\t@printf $@ >$$HOME/made\n\t@{sys.executable} -IS test_it.py\n"


def example(language, mark):
    blocks = re.findall(f"(?s)```{language}\n(.*?)```", (ROOT / "docs/operate/existing-ci.md").read_text())
    return next(each for each in blocks if mark in each)


class Actions:
    def __init__(self, team, folder):
        self._act = shutil.which("act") or pytest.skip("act is not on PATH")
        self._team, self._folder = team, folder
        # The kind of each build, and the target that it made.
        self.made = set()
        if team.forge == "gitea":
            self._runner = Runner(team)
        else:
            team.repo.permissions["actions"] = "write"

    def work(self):
        if self._team.forge == "github":
            self._work_for_github()
        elif task := self._runner.fetch():
            workflow, context = base64.b64decode(task["workflowPayload"]).decode(), task["context"]
            self._runner.end(task, self._run(workflow, context["ref"], context["sha"]))

    def _work_for_github(self):
        repo = self._team.repo
        for line in self._team.project.origin_git("for-each-ref", "refs/heads/tollgate-ci").splitlines():
            commit, _, ref = line.split()
            if all(each["head_sha"] != commit for each in repo.workflow_runs.values()):
                started = repo.start_workflow(commit, ref.removeprefix("refs/heads/"))
                job = repo.save_job(started, "test", None)
                repo.save_job(started, "test", self._run(example("yaml", "runs-on"), ref, commit), job["id"])
                started["status"] = "completed"

    def _run(self, workflow, ref, commit):
        home = Path(tempfile.mkdtemp(dir=self._folder))
        (home / "ci.yml").write_text(workflow)
        (home / "event.json").write_text(json.dumps({"ref": ref}))
        self._team.project.git("fetch", "origin", commit)
        self._team.project.git("worktree", "add", "--detach", str(home / "work"), commit)
        on_this_host = ["-P", f"{LABEL}=-self-hosted", "--container-daemon-socket", "-"]
        offline = ["--no-cache-server", "--action-offline-mode"]
        command = [self._act, "push", "-W", "../ci.yml", "-e", "../event.json", *on_this_host, *offline]
        done = run(command, home / "work", None, HOME=str(home), ACT_DISABLE_VERSION_CHECK="1")
        target = home / "made"
        assert target.exists(), done
        self.made.add((ref.split("/")[3], target.read_text()))
        return "failure" if done.returncode else "success"


def test_the_manuals_workflow_lands_one_pull_request_and_fails_another(new_team, tmp_path):
    team, actions = new_team, Actions(new_team, tmp_path)
    files = {f".{team.forge}/workflows/ci.yml": example("yaml", "runs-on"), "Makefile": MAKEFILE}
    files["test_it.py"] = "import os; assert not os.path.exists('broken')\n"
    team.force_main(base := team.project.branch("ci", files, push=False))
    team.start(ci=example("toml", f'"{team.forge}-actions"').removeprefix("[ci]"), connected=True)
    with ThreadPoolExecutor() as threads:
        config = team.gate.folder / "tollgate.toml"
        check = threads.submit(tollgate, "check", "--config", config, "--json", status=None)
        until(lambda: actions.work() or check.done())
    findings = [each for each in json.loads(check.result().stdout) if each["name"].startswith("CI")]
    assert [each["ok"] and "not " not in each["detail"] for each in findings] == [True] * 4, findings
    broken, good = (team.open(name, on=base) for name in ("broken", "good"))
    ids = []
    for pull in (broken, good):
        pull.review()
        ids.append(pull.queued()["id"])
    until(lambda: actions.work() or actions.made)
    team.restart()
    until(lambda: actions.work() or not team.api.status()["queued"])
    assert team.api.endings(*ids) == ["failed", "merged"]
    good.merged()
    assert actions.made - {("scout", "test")} == {("chain", "test"), ("main", "test-uncached")}
    until(lambda: actions.work() or not team.project.git("ls-remote", "origin", "refs/heads/tollgate-ci/*"))
    team.gate.cli("audit")
