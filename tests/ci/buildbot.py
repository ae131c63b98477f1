"""A real Buildbot, which builds the gate's branches on a real Gitea and writes commit statuses there."""

import contextlib
import json
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Any

import psutil

from tests.cluster.harness import ENVIRONMENT, run, until
from tests.forge.gitea_server import OPENER
from tests.forge.gitea_team import GiteaTeam
from tollgate.local.ports import reserve_ports

ACCOUNT, CHECK = "buildbot", "buildbot/test"
MASTER = """\
from buildbot.plugins import schedulers, steps, util, worker
from buildbot_gitea.reporter import GiteaStatusPush

names = [f"w{{number}}" for number in range({workers})]
branches = util.ChangeFilter(branch_re="tollgate-ci/.*")
checkout = steps.Git(repourl={repo!r}, mode="full", method="fresh", haltOnFailure=True)
test = steps.ShellCommand(command=["sh", "-c", {job!r}])
BuildmasterConfig = {{
    "buildbotNetUsageData": None,
    "buildbotURL": "{url}/",
    "collapseRequests": False,
    "protocols": {{"null": {{}}}},
    "workers": [worker.LocalWorker(name, max_builds=1) for name in names],
    "www": {{
        "port": "tcp:{port}:interface=127.0.0.1",
        "change_hook_dialects": {{"gitea": {{"onlyIncludePushCommit": True}}}},
    }},
    "schedulers": [schedulers.AnyBranchScheduler(name="gate", change_filter=branches, builderNames=["test"])],
    "builders": [util.BuilderConfig("test", workernames=names, factory=util.BuildFactory([checkout, test]))],
    "services": [GiteaStatusPush({gitea!r}, {token!r})],
}}
"""
CANCEL = """\
import json, os, sys, urllib.request

def call(path, body=None):
    data, headers = body and json.dumps(body).encode(), {"Content-Type": "application/json"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return json.load(opener.open(urllib.request.Request(f"{sys.argv[1]}/api/v2/{path}", data, headers)))

for each in call("buildsets?complete=false")["buildsets"]:
    if each["sourcestamps"][0]["revision"] == os.environ["TOLLGATE_COMMIT"]:
        for request in call(f"buildrequests?buildsetid={each['bsid']}")["buildrequests"]:
            cancel = {"jsonrpc": "2.0", "id": 1, "method": "cancel", "params": {}}
            call(f"buildrequests/{request['buildrequestid']}", cancel)
"""


class Buildbot:
    def __init__(self, team: GiteaTeam, folder: Path, job: str, workers: int) -> None:
        account, port = team.server.account(ACCOUNT), reserve_ports()
        self.url, self._folder = f"http://127.0.0.1:{port}", folder
        self._process: psutil.Popen | None = None
        team.grant(account, "write")
        token = account.new_token(f"statuses-{port}", "write:repository")
        hook = {"url": f"{self.url}/change_hook/gitea", "content_type": "json"}
        team.call(team.owner, "POST", "/hooks", {"type": "gitea", "active": True, "config": hook})
        run(["buildbot", "create-master", "--quiet", folder])
        places = {"url": self.url, "port": port, "gitea": team.url, "repo": account.git_url(team.repo)}
        (folder / "master.cfg").write_text(MASTER.format(job=job, workers=workers, token=token, **places))
        (folder / "cancel.py").write_text(CANCEL)
        self.cancel_command = shlex.join([sys.executable, "-IS", str(folder / "cancel.py"), self.url])

    def start(self) -> None:
        with (self._folder / "log.txt").open("ab") as log:
            command = ["buildbot", "start", "--nodaemon", self._folder]
            self._process = psutil.Popen(command, env=ENVIRONMENT, stdout=log, stderr=subprocess.STDOUT)
        until(self._answers)

    def kill(self) -> None:
        """With its workers and their jobs."""
        if master := self._process:
            for process in [master, *master.children(recursive=True)] if master.poll() is None else ():
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            master.wait()
        # Nothing else would ever remove the locks of a git that was killed.
        for stale in [*self._folder.glob("workers/*/*/build/.git/**/*.lock"), self._folder / "twistd.pid"]:
            stale.unlink(missing_ok=True)

    def get(self, what: str) -> list[dict[str, Any]]:
        with OPENER.open(f"{self.url}/api/v2/{what}", timeout=60) as response:
            return json.load(response)[what]

    def _answers(self) -> bool:
        assert self._process and self._process.poll() is None, (self._folder / "log.txt").read_text()
        with contextlib.suppress(OSError):
            return any(worker["connected_to"] for worker in self.get("workers"))
        return False
