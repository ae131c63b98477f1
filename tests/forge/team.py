"""A repository with a protected main, its team, and a real gate: what a story needs of any forge."""

import asyncio
import time
import uuid
from abc import ABC, abstractmethod
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from tests.cluster.harness import Api, Gate, Project, tollgate, until


def seconds_pass(count: int = 1) -> None:
    """A forge's times are whole seconds."""
    second = int(time.time()) + count
    until(lambda: time.time() >= second)


class PullRequest(ABC):
    """By default ann opens and edits it, and rob reviews it."""

    number: int
    # The name of the status that is read.
    context = "tollgate"

    def __init__(self, team: Any, branch: str, commit: str) -> None:
        self._team, self.branch, self.commit = team, branch, commit

    @abstractmethod
    def review(
        self, by: Any = None, event: str = "APPROVED", commit_id: str | None = None, body: str = ""
    ) -> Any:
        """The other events are REQUEST_CHANGES and COMMENT."""

    @abstractmethod
    def dismiss(self, review: Any) -> None: ...

    @abstractmethod
    def say(self, text: str, by: Any = None) -> Any: ...

    @abstractmethod
    def reword(self, comment: Any, text: str) -> None: ...

    @abstractmethod
    def delete(self, comment: Any) -> None: ...

    @abstractmethod
    def merge_by_hand(self, *, squash: bool = False) -> None:
        """As an admin, past the rules."""

    @abstractmethod
    def label(self, name: str, *, on: bool = True) -> None: ...

    @abstractmethod
    def edit(self, **details: Any) -> None:
        """Takes `state`, `base` and `draft`."""

    @abstractmethod
    def push(self, files: dict[str, str], on: str | None = None) -> str:
        """Replaces its commits, unless `on` is one of them. Returns once the forge has recorded the push."""

    def go_back_to(self, commit: str) -> None:
        self._team.project.git("push", "--force", "origin", f"{commit}:refs/heads/{self.branch}")

    @abstractmethod
    def state(self) -> str:
        """One of open, closed and merged."""

    @abstractmethod
    def status(self, commit: str | None = None) -> dict:
        """The gate's `status`, `description` and `target_url`."""

    @abstractmethod
    def comments(self) -> list[str]:
        """The gate's."""

    def texts(self) -> list[str]:
        """All that the gate has written at length."""
        return self.comments()

    def shows(self, text: str, commit: str | None = None) -> dict:
        return until(lambda: text in (status := self.status(commit))["description"] and status)

    def is_told(self, text: str) -> str:
        return until(lambda: next((each for each in self.texts() if text in each), None))

    def approve_by_token(self) -> tuple[int, dict]:
        request, token = (
            {"commit": self.commit, "key": uuid.uuid4().hex},
            self._team.gate.cluster.token("approver"),
        )
        return self._team.api.ask("POST", "/v1/changes", request, token)

    def changes(self) -> list[dict]:
        """Oldest first."""
        lists = [self._team.api.get(f"/v1/changes?{query}")["changes"] for query in ("", "state=ended")]
        own = {each["id"]: each for page in lists for each in page if each["pull"] == self.number}
        return [own[id] for id in sorted(own)]

    def queued(self) -> dict:
        return until(lambda: next((each for each in self.changes() if each["state"] == "queued"), None))

    def merged(self, commit: str | None = None) -> dict:
        """Returns the change."""
        assert self.shows("Merged as", commit)["status"] == "success"
        assert self.state() == self._team.landed_state
        return self.changes()[-1]


class Team(ABC):
    forge: str
    # Ann and rob may write, and eve may only read.
    owner: Any
    author: Any
    reviewer: Any
    reader: Any
    landed_state = "merged"

    def __init__(self, folder: Path, project: Project) -> None:
        self.project, self.gate = project, Gate(folder, project)

    def open(
        self, branch: str, files: dict[str, str] | None = None, on: str | None = None, **details: str
    ) -> Any:
        """Takes `title`, `body` and `base`."""
        return self.propose(branch, self.project.branch(branch, files, on), **details)

    def open_at(self, branch: str, commit: str, **details: str) -> Any:
        self.project.git("push", "origin", f"{commit}:refs/heads/{branch}")
        return self.propose(branch, commit, **details)

    @abstractmethod
    def propose(self, branch: str, commit: str, **details: str) -> Any:
        """Opens a pull request for a commit that is on that branch already."""

    @abstractmethod
    def open_from_fork(self, branch: str, files: dict[str, str] | None = None, on: str | None = None) -> Any:
        """The fork is eve's, and private."""

    @abstractmethod
    def share_fork(self) -> None:
        """Lets the gate read it."""

    @abstractmethod
    def require(
        self, approvals: int = 0, checks: tuple[str, ...] = (), mergers: tuple[str, ...] = ()
    ) -> None:
        """Replaces these rules of main's."""

    @abstractmethod
    def grant(self, who: Any, right: str) -> None:
        """Takes read or write."""

    @abstractmethod
    def force_main(self, commit: str) -> None:
        """As an admin."""

    @abstractmethod
    def report(self, commit: str, check: str, state: str) -> None: ...

    @abstractmethod
    def close_pulls(self) -> None: ...

    @abstractmethod
    def new_issue(self) -> int: ...

    @abstractmethod
    def is_open(self, issue: int) -> bool: ...

    @abstractmethod
    def reopen(self, issue: int) -> None: ...

    @abstractmethod
    def api_refusing(self) -> AbstractContextManager[None]:
        """Meanwhile the forge refuses the gate's calls, and git still works."""

    @abstractmethod
    def lose_webhooks(self) -> None: ...

    @abstractmethod
    def _prepare(self, tokens: Path) -> tuple[str, str]:
        """Writes the gate's credential. Returns its own keys under [repo] and under the forge's table."""

    def start(
        self,
        *options: object,
        method: str = "merge",
        sync_seconds: float = 0.5,
        job: str = "",
        repo: str = "",
        settings: str = "",
        connected: bool = False,
        ci: str = "",
    ) -> None:
        """`job`, `repo` and `settings` are more keys for the job, for [repo] and for the forge's table.

        With the keys `ci`, a CI runs the builds, and there is no job.
        """
        (tokens := self.gate.folder / "tokens").mkdir(parents=True)
        own_repo, forge = self._prepare(tokens)
        (self.gate.folder / "tollgate.toml").write_text(
            f'[repo]\nmerge_method = "{method}"\ncommitter_email = "gate@example.com"\n{own_repo}\n{repo}\n'
            f"[{self.forge}]\nsync_seconds = {sync_seconds}\n{forge}\n{settings}\n"
            + (f"[ci]\n{ci}\n" if ci else f"[[jobs]]\n{job}\n")
        )
        self.gate.cli("up", *(() if ci or "[[jobs]]" in job else ("--job", self.gate.job)), *options)
        if connected:
            self.connect()
            # Unless it is started again, a gate that seldom syncs would not notice.
            if sync_seconds > 5:
                cluster = self.gate.cluster
                asyncio.run(cluster.stop(cluster.nodes("coordinator")))
                self.gate.cli("up")

    def connect(self, *options: object, status: int = 0) -> str:
        config = self.gate.folder / "tollgate.toml"
        return tollgate(self.forge, "connect", "--config", config, *options, status=status).stderr

    def restart(self) -> None:
        """The new leader knows only what is stored."""
        self.gate.kill("coordinator-1")
        self.gate.cli("up")

    def catch_up(self) -> None:
        """Returns once the gate knows every head. It refuses an unknown commit only after a listing."""
        request, token = {"commit": "0" * 40, "key": "none"}, self.gate.cluster.token("approver")
        assert self.api.ask("POST", "/v1/changes", request, token)[0] == 409

    def close(self) -> None:
        self.gate.down()

    @property
    def api(self) -> Api:
        return self.gate.api

    def notices(self) -> str:
        return " ".join(self.api.status()["notices"])

    def main(self) -> dict[str, str]:
        """Its files, by name."""
        git = self.project.git
        git("fetch", "origin", "main")
        return {
            name: git("show", f"FETCH_HEAD:{name}")
            for name in git("ls-tree", "--name-only", "FETCH_HEAD").split()
        }
