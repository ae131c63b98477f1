"""A repository on a real Gitea with a protected main, its team, and a real gate connected to it."""

import contextlib
import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tests.cluster.harness import ENVIRONMENT, Project, until
from tests.forge.gitea_server import Account, GiteaServer
from tests.forge.team import PullRequest, Team, seconds_pass

_numbers = itertools.count(1)


class GiteaPullRequest(PullRequest):
    def __init__(self, team: "GiteaTeam", branch: str, commit: str, by: Account, **details: Any) -> None:
        super().__init__(team, branch, commit)
        details = {"head": branch, "base": "main", "title": f"Add {branch}"} | details
        self.number = team.call(by, "POST", "/pulls", details)["number"]
        team.opened.append(self.number)
        self._pull, self._issue = f"/pulls/{self.number}", f"/issues/{self.number}"

    def review(
        self, by: Account | None = None, event: str = "APPROVED", commit_id: str | None = None, **details: Any
    ) -> int:
        body = {"event": event, "body": "Read it.", "commit_id": commit_id or ""} | details
        return self._team.call(by or self._team.reviewer, "POST", f"{self._pull}/reviews", body)["id"]

    def dismiss(self, review: int) -> None:
        self._team.call(
            self._team.owner, "POST", f"{self._pull}/reviews/{review}/dismissals", {"message": "No"}
        )

    def say(self, text: str, by: Account | None = None) -> int:
        return self._team.call(by or self._team.reviewer, "POST", f"{self._issue}/comments", {"body": text})[
            "id"
        ]

    def reword(self, comment: int, text: str) -> None:
        seconds_pass()
        self._team.call(self._team.author, "PATCH", f"/issues/comments/{comment}", {"body": text})

    def delete(self, comment: int) -> None:
        self._team.call(self._team.author, "DELETE", f"/issues/comments/{comment}")

    def merge_by_hand(self, *, squash: bool = False) -> None:
        assert not self.press_merge(self._team.owner, Do="squash" if squash else "merge", force_merge=True)

    def label(self, name: str, *, on: bool = True) -> None:
        call, who = self._team.call, self._team.reviewer
        known = [each for each in call(who, "GET", "/labels") if each["name"] == name]
        id = (known[0] if known else call(who, "POST", "/labels", {"name": name, "color": "#00aa00"}))["id"]
        if on:
            call(who, "POST", f"{self._issue}/labels", {"labels": [id]})
        else:
            call(who, "DELETE", f"{self._issue}/labels/{id}")

    def edit(self, **details: Any) -> None:
        if "draft" in details:
            details["title"] = f"{'WIP: ' * details.pop('draft')}Add {self.branch}"
        self._team.call(self._team.author, "PATCH", self._pull, details)

    def push(self, files: dict[str, str], on: str | None = None) -> str:
        commit = self._team.project.branch(self.branch, files, on)
        until(lambda: any(commit in each["body"] for each in self._timeline() if each["type"] == "pull_push"))
        return commit

    def go_back_to(self, commit: str) -> None:
        """Gitea records a forced push late, and then erases the other pushes, even a later one."""
        super().go_back_to(commit)
        until(lambda: any(f',"{commit}"]' in each["body"] for each in self._timeline()))

    def push_to_fork(self, commit: str) -> str:
        fork = self._team.reader.git_url(self.read()["head"]["repo"]["full_name"])
        self._team.project.git("push", "--force", fork, f"{commit}:refs/heads/{self.branch}")
        until(lambda: any(f'{commit}"]' in each["body"] for each in self._timeline()[-1:]))
        return commit

    def rename_branch(self, name: str) -> None:
        self._team.call(self._team.author, "PATCH", f"/branches/{self.branch}", {"name": name})
        self.branch = name

    def press_merge(self, by: Account | None = None, **details: Any) -> str:
        """Why Gitea's own button refuses. Empty if it merged."""

        def press() -> list[str] | None:
            try:
                self._team.call(
                    by or self._team.reviewer, "POST", f"{self._pull}/merge", {"Do": "merge"} | details
                )
            except AssertionError as refusal:
                return None if "try again later" in str(refusal) else [str(refusal)]
            return [""]

        return until(press)[0]

    def read(self) -> dict:
        return self._team.call(self._team.owner, "GET", self._pull)

    def status(self, commit: str | None = None) -> dict:
        combined = self._team.call(self._team.owner, "GET", f"/commits/{commit or self.commit}/status")
        found = [each for each in combined["statuses"] or () if each["context"] == self.context]
        return found[0] if found else {"description": ""}

    def state(self) -> str:
        pull = self.read()
        if pull["merged"] and pull["merged_by"]["login"] != self._team.bot.name:
            # Gitea credits the first merge commit that has the head, which may be another branch's.
            merge = self._team.call(self._team.owner, "GET", f"/git/commits/{pull['merge_commit_sha']}")
            assert merge["commit"]["committer"]["email"] == ENVIRONMENT["GIT_COMMITTER_EMAIL"]
        return "merged" if pull["merged"] else pull["state"]

    def comments(self) -> list[str]:
        by_gate = [each for each in self._timeline() if each["user"]["login"] == self._team.bot.name]
        return [each["body"] for each in by_gate if each["type"] == "comment"]

    def _timeline(self) -> list[dict]:
        return self._team.call(self._team.owner, "GET", f"{self._issue}/timeline") or []


class GiteaTeam(Team):
    forge = "gitea"

    def __init__(self, server: GiteaServer, folder: Path, organisation: str | None = None) -> None:
        self.server, self.owner, self.opened = server, server.owner, list[int]()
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
        super().__init__(folder, Project(folder))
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
        # Where the gate finds the API.
        self.url = server.url
        self._token = self.bot.new_token(
            name, "write:repository", "write:issue", "read:user", "read:organization"
        )

    @contextlib.contextmanager
    def api_refusing(self) -> Iterator[None]:
        (token := self.gate.folder / "tokens" / "gitea").write_text("revoked")
        try:
            yield
        finally:
            token.write_text(self._token)

    @contextlib.contextmanager
    def renamed(self, who: Account) -> Iterator[None]:
        self.owner.call("POST", f"/admin/users/{who.name}/rename", {"new_username": f"{who.name}-renamed"})
        try:
            yield
        finally:
            self.owner.call("POST", f"/admin/users/{who.name}-renamed/rename", {"new_username": who.name})

    def lose_webhooks(self) -> None:
        for hook in self.call(self.owner, "GET", "/hooks"):
            self.call(self.owner, "PATCH", f"/hooks/{hook['id']}", {"active": False})

    def _prepare(self, tokens: Path) -> tuple[str, str]:
        (tokens / "gitea").write_text(self._token)
        return f'url = "{self.bot.git_url(self.repo)}"', f'url = "{self.url}"\nrepo = "{self.repo}"'

    def call(self, who: Account, method: str, path: str, body: Any = None) -> Any:
        return who.call(method, f"/repos/{self.repo}{path}", body)

    def wait_until_logged(self, commit: str, fork: str = "") -> None:
        """The log of activity is late. Within a second it lists the oldest first, so any page may have it."""
        who, path = self.reader if fork else self.bot, f"/repos/{fork or self.repo}/activities/feeds"

        def is_logged() -> bool:
            pages = (who.call("GET", f"{path}?page={number}") for number in itertools.count(1))
            return any(commit in str(page) for page in itertools.takewhile(bool, pages))

        until(is_logged)

    def protect(self, **rules: Any) -> None:
        self.call(self.owner, "PATCH", "/branch_protections/main", rules)

    def propose(self, branch: str, commit: str, **details: Any) -> GiteaPullRequest:
        return GiteaPullRequest(self, branch, commit, details.pop("by", self.author), **details)

    def open_from_fork(
        self, branch: str, files: dict[str, str] | None = None, on: str | None = None
    ) -> GiteaPullRequest:
        fork = self.reader.call("POST", f"/repos/{self.repo}/forks", {})["full_name"]
        commit = self.project.branch(branch, files, on, push=False)
        self.project.git("push", self.reader.git_url(fork), branch)
        return GiteaPullRequest(self, branch, commit, self.reader, head=f"eve:{branch}")

    def share_fork(self) -> None:
        self.reader.call(
            "PUT", f"/repos/eve/{self.repo.partition('/')[2]}/collaborators/gate", {"permission": "read"}
        )

    def require(
        self, approvals: int = 0, checks: tuple[str, ...] = (), mergers: tuple[str, ...] = ()
    ) -> None:
        self.protect(
            required_approvals=approvals,
            enable_status_check=True,
            status_check_contexts=["tollgate", *checks],
            enable_merge_whitelist=bool(mergers),
            merge_whitelist_usernames=["gate", *mergers],
        )

    def grant(self, who: Account, right: str) -> None:
        self.call(self.owner, "PUT", f"/collaborators/{who.name}", {"permission": right})

    def force_main(self, commit: str) -> None:
        self.protect(enable_force_push=True)
        self.project.git("push", "--force", self.bot.git_url(self.repo), f"{commit}:refs/heads/main")

    def report(self, commit: str, check: str, state: str) -> None:
        self.call(self.owner, "POST", f"/statuses/{commit}", {"context": check, "state": state})

    def close_pulls(self) -> None:
        opened, self.opened = self.opened, []
        for number in opened:
            # It may be merged, deleted or blocked.
            with contextlib.suppress(AssertionError):
                self.call(self.owner, "PATCH", f"/issues/{number}", {"state": "closed"})

    def new_issue(self) -> int:
        return self.call(self.author, "POST", "/issues", {"title": "It is broken"})["number"]

    def is_open(self, issue: int) -> bool:
        return self.call(self.owner, "GET", f"/issues/{issue}")["state"] == "open"

    def reopen(self, issue: int) -> None:
        self.call(self.author, "PATCH", f"/issues/{issue}", {"state": "open"})
