"""A repository on a real Gitea with a protected main, its team, and a real gate connected to it."""

import itertools
from pathlib import Path
from typing import Any

from tests.cluster.harness import Api, Gate, Project, tollgate, until
from tests.forge.gitea_server import Account, GiteaServer

_numbers = itertools.count(1)


class PullRequest:
    def __init__(self, team: "Team", branch: str, commit: str, **details: Any) -> None:
        self._team, self.branch, self.commit = team, branch, commit
        details = {"head": branch, "base": "main", "title": f"Add {branch}"} | details
        self.number = team.call(team.author, "POST", "/pulls", details)["number"]
        self._pull, self._issue = f"/pulls/{self.number}", f"/issues/{self.number}"

    def review(self, by: Account | None = None, event: str = "APPROVED", **details: str) -> int:
        body = {"event": event, "body": "Read it."} | details
        return self._team.call(by or self._team.reviewer, "POST", f"{self._pull}/reviews", body)["id"]

    def dismiss(self, review: int) -> None:
        self._team.call(
            self._team.owner, "POST", f"{self._pull}/reviews/{review}/dismissals", {"message": "No"}
        )

    def say(self, text: str, by: Account | None = None) -> int:
        return self._team.call(by or self._team.reviewer, "POST", f"{self._issue}/comments", {"body": text})[
            "id"
        ]

    def edit(self, **details: str) -> None:
        self._team.call(self._team.author, "PATCH", self._pull, details)

    def push(self, files: dict[str, str], on: str | None = None) -> str:
        """Replaces its commits, unless `on` is one of them. Returns once Gitea has recorded the push."""
        commit = self._team.project.branch(self.branch, files, on)
        until(lambda: any(commit in each["body"] for each in self._timeline() if each["type"] == "pull_push"))
        return commit

    def press_merge(self) -> str:
        """Why Gitea's own button refuses. Empty if it merged."""

        def press() -> list[str] | None:
            try:
                self._team.call(self._team.reviewer, "POST", f"{self._pull}/merge", {"Do": "merge"})
            except AssertionError as refusal:
                return None if "try again later" in str(refusal) else [str(refusal)]
            return [""]

        return until(press)[0]

    def read(self) -> dict:
        return self._team.call(self._team.owner, "GET", self._pull)

    def status(self, commit: str | None = None) -> dict:
        combined = self._team.call(self._team.owner, "GET", f"/commits/{commit or self.commit}/status")
        found = [each for each in combined["statuses"] or () if each["context"] == "tollgate"]
        return found[0] if found else {"description": ""}

    def shows(self, text: str, commit: str | None = None) -> dict:
        return until(lambda: text in (status := self.status(commit))["description"] and status)

    def comments(self) -> list[str]:
        """The gate's."""
        by_gate = [each for each in self._timeline() if each["user"]["login"] == self._team.bot.name]
        return [each["body"] for each in by_gate if each["type"] == "comment"]

    def is_told(self, text: str) -> str:
        return until(lambda: next((each for each in self.comments() if text in each), None))

    def changes(self) -> list[dict]:
        """Oldest first."""
        lists = [self._team.api.get(f"/v1/changes?{query}")["changes"] for query in ("", "state=ended")]
        own = {each["id"]: each for page in lists for each in page if each["ref"] == self.branch}
        return [own[id] for id in sorted(own)]

    def queued(self) -> dict:
        return until(lambda: next((each for each in self.changes() if each["state"] == "queued"), None))

    def merged(self) -> dict:
        self.shows("Merged as", self.read()["head"]["sha"])
        pull = self.read()
        assert pull["merged"] and pull["merged_by"]["login"] == self._team.bot.name
        return pull

    def _timeline(self) -> list[dict]:
        return self._team.call(self._team.owner, "GET", f"{self._issue}/timeline") or []


class Team:
    def __init__(self, server: GiteaServer, folder: Path, organisation: str | None = None) -> None:
        self.server, self.owner = server, server.owner
        self.bot, self.author, self.reviewer, self.reader = map(server.account, ("gate", "ann", "rob", "eve"))
        name = f"project-{next(_numbers)}"
        self.repo = f"{organisation or self.owner.name}/{name}"
        where = f"/orgs/{organisation}" if organisation else "/user"
        self.owner.call("POST", f"{where}/repos", {"name": name, "private": True, "default_branch": "main"})
        for account, right in zip(
            (self.bot, self.author, self.reviewer, self.reader),
            ("admin", "write", "write", "read"),
            strict=True,
        ):
            self.call(self.owner, "PUT", f"/collaborators/{account.name}", {"permission": right})
        self.project = Project(folder)
        self.project.git("remote", "set-url", "origin", self.author.git_url(self.repo))
        self.project.git("push", "origin", "HEAD:refs/heads/main", "HEAD:refs/heads/release")
        # Gitea takes no pull request until it has noticed the first push.
        until(lambda: not self.call(self.owner, "GET", "")["empty"])
        protection = {
            "enable_push": True,
            "enable_push_whitelist": True,
            "push_whitelist_usernames": ["gate"],
        }
        checks = {"enable_status_check": True, "status_check_contexts": ["tollgate"]}
        self.call(self.owner, "POST", "/branch_protections", {"rule_name": "main"} | protection | checks)
        self.gate = Gate(folder, self.project)
        self._token = self.bot.new_token(
            name, "write:repository", "write:issue", "read:user", "read:organization"
        )

    def start(
        self, *options: object, method: str = "merge", sync_seconds: float = 0.5, job: str = ""
    ) -> None:
        settings = self.gate.folder.parent / "settings.toml"
        settings.write_text(
            f'[repo]\nurl = "{self.bot.git_url(self.repo)}"\nmerge_method = "{method}"\n'
            'committer_email = "gate@example.com"\n'
            f'[gitea]\nurl = "{self.server.url}"\nrepo = "{self.repo}"\nsync_seconds = {sync_seconds}\n'
            f"[[jobs]]\n{job}\n"
        )
        self.gate.cli("up", "--config", settings, "--job", self.gate.job, *options)
        (self.gate.folder / "tokens" / "gitea").write_text(self._token)

    def connect(self, *options: object, status: int = 0) -> str:
        done = tollgate(
            "gitea", "connect", "--config", self.gate.folder / "tollgate.toml", *options, status=status
        )
        return done.stderr

    @property
    def api(self) -> Api:
        return self.gate.api

    def call(self, who: Account, method: str, path: str, body: Any = None) -> Any:
        return who.call(method, f"/repos/{self.repo}{path}", body)

    def protect(self, **rules: Any) -> None:
        self.call(self.owner, "PATCH", "/branch_protections/main", rules)

    def open(self, branch: str, files: dict[str, str] | None = None, on: str | None = None, **details: Any):
        return PullRequest(self, branch, self.project.branch(branch, files, on), **details)

    def main(self) -> dict[str, str]:
        """Its files, by name."""
        git = self.project.git
        git("fetch", "origin", "main")
        return {
            name: git("show", f"FETCH_HEAD:{name}")
            for name in git("ls-tree", "--name-only", "FETCH_HEAD").split()
        }
