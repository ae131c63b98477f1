"""Stands in for Gitea's runner, which conda-forge and Debian lack, and speaks its protocol to real Gitea."""

import json
import urllib.request

from tests.cluster.harness import until
from tests.forge.gitea_server import OPENER, PASSWORD
from tests.forge.gitea_team import GiteaTeam

LABEL = "ubuntu-latest"


class Runner:
    def __init__(self, team: GiteaTeam) -> None:
        self._team, self._headers = team, {"Content-Type": "application/json"}
        token = team.call(team.owner, "POST", "/actions/runners/registration-token")["token"]
        own = self._call("Register", name="test", token=token, version="0", labels=[LABEL])["runner"]
        self._headers |= {"x-runner-uuid": own["uuid"], "x-runner-token": own["token"]}

    def fetch(self) -> dict | None:
        return self._call("FetchTask", tasksVersion=0).get("task")

    def take(self, count: int) -> dict[str, dict]:
        """The next tasks, by their jobs' ids."""
        return {task["context"]["job"]: task for task in (until(self.fetch) for _ in range(count))}

    def end(self, task: dict, result: str) -> None:
        self._call("UpdateTask", state={"id": task["id"], "result": f"RESULT_{result.upper()}"})

    def _call(self, method: str, **body: object) -> dict:
        url = f"{self._team.server.url}/api/actions/runner.v1.RunnerService/{method}"
        with OPENER.open(urllib.request.Request(url, json.dumps(body).encode(), self._headers)) as reply:
            return json.load(reply)


def press_rerun(team: GiteaTeam, job_url: str) -> None:
    """Release 1.25 has only the button."""
    cookies = urllib.request.HTTPCookieProcessor()
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), cookies)
    browser.open(f"{team.server.url}/user/login", f"user_name=ann&password={PASSWORD}".encode()).close()
    browser.open(job_url).close()
    token = next(each.value for each in cookies.cookiejar if each.name == "_csrf")
    browser.open(f"{job_url}/rerun", f"_csrf={token}".encode()).close()
