"""People who work on a new repository of a Gitea. Each thing that they do goes on the tape."""

import base64
import json
import secrets
import time
import urllib.error
import urllib.request
from pathlib import Path
from urllib.parse import quote

from verification.local import LocalGate
from verification.origin import git, write_commit
from verification.tape import Tape, now

PATIENCE_SECONDS = 60
# Gitea's times are whole seconds, and the gate may take two acts within one in either order.
APART_SECONDS = 2
ROLES = {"author": "write", "reviewer": "write", "second": "write", "gate": "admin"}
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def eventually(find, seconds: float = PATIENCE_SECONDS):
    """The first true result, or else the last."""
    deadline = now() + seconds
    while not (found := find()) and now() < deadline:
        time.sleep(0.3)
    return found


class Team:
    def __init__(self, url: str, admin: str, gate: LocalGate, tape: Tape, clone: Path) -> None:
        """`admin` is NAME:PASSWORD. The accounts and the repository get new names."""
        self.url, self.gate, self.tape, self.clone = url, gate, tape, clone
        mark, password = secrets.token_hex(4), secrets.token_hex(12)
        self.names = {role: f"{role}-{mark}" for role in ROLES}
        self._logins = {"admin": admin} | {role: f"{name}:{password}" for role, name in self.names.items()}
        self.repo = self.call("admin", "POST", "/user/repos", {"name": f"trial-{mark}"})["full_name"]
        for role, name in self.names.items():
            account = {"username": name, "email": f"{name}@example.com", "password": password}
            self.call("admin", "POST", "/admin/users", account | {"must_change_password": False})
            self.ask("admin", "PUT", f"/collaborators/{name}", {"permission": ROLES[role]})
        git(Path(), "init", "--bare", str(clone))
        self.root = write_commit(clone, "refs/heads/main", "founder", {"README": "A trial.\n"}, [])
        git(clone, "push", self.git_url("admin"), "main")
        # Gitea takes no pull request until it has noticed the first push.
        eventually(lambda: not self.ask("admin", "GET", "")["empty"])
        rule = {"rule_name": "main", "required_approvals": 1, "block_on_rejected_reviews": True}
        rule |= {"enable_push": True, "enable_push_whitelist": True}
        rule |= {"push_whitelist_usernames": [self.names["gate"]], "dismiss_stale_approvals": True}
        rule |= {"enable_status_check": True, "status_check_contexts": ["tollgate", "lint"]}
        self.ask("admin", "POST", "/branch_protections", rule)
        self.pulls: list[Pull] = []

    def git_url(self, role: str) -> str:
        login = ":".join(quote(part, safe="") for part in self._logins[role].split(":", 1))
        return f"{self.url.replace('://', f'://{login}@')}/{self.repo}.git"

    def call(self, role: str, method: str, path: str, body=None):
        login = base64.b64encode(self._logins[role].encode()).decode()
        headers = {"Authorization": f"Basic {login}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.url}/api/v1{path}", data, headers, method=method)
        with _OPENER.open(request, timeout=PATIENCE_SECONDS) as response:
            return json.loads(response.read() or "null")

    def ask(self, role: str, method: str, path: str, body=None):
        return self.call(role, method, f"/repos/{self.repo}{path}", body)

    def gate_token(self) -> str:
        scopes = ["write:repository", "write:issue", "read:user", "read:organization"]
        path = f"/users/{self.names['gate']}/tokens"
        return self.call("gate", "POST", path, {"name": "gate", "scopes": scopes})["sha1"]

    def read(self, path: str) -> dict | None:
        """From any of the gate's coordinators."""
        manifest = self.gate.manifest
        url = f"{secrets.choice(manifest['api'])}/v1/{path}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {manifest['token']}"})
        try:
            with _OPENER.open(request, timeout=PATIENCE_SECONDS) as response:
                return json.load(response)
        except OSError:
            return None

    def changes(self) -> list[dict]:
        return eventually(lambda: self.read("changes?state=all&limit=1000"))["changes"]

    def on_main(self) -> list[str]:
        git(self.clone, "fetch", self.git_url("admin"), "main:main")
        return git(self.clone, "rev-list", "main").split()


class Pull:
    """A new pull request, on main or on the heads of others. Its required check has passed, if `linted`."""

    # Its check passes only after the faults.
    is_slow = False

    def __init__(self, team: Team, *beneath: "Pull", linted: bool = True, file: str = "") -> None:
        self.team, self.branch, self.number, self.file = team, f"work-{secrets.token_hex(4)}", 0, file
        self._commit([each.head for each in beneath] or [team.root])
        details = {"head": self.branch, "base": "main", "title": self.branch}
        self.number = team.ask("author", "POST", "/pulls", details)["number"]
        team.pulls.append(self)
        self.lint("success" if linted else "pending")
        self._note("broken" if file == "broken" else "head")

    def _commit(self, parents: list[str]) -> None:
        clone, ref = self.team.clone, f"refs/heads/{self.branch}"
        # A commit starts from its first parent's tree, so a merge has to bring the other's files itself.
        others = [git(clone, "ls-tree", "--name-only", each).split() for each in parents[1:]]
        names = [name for each in others for name in each if name != "README"]
        names += [secrets.token_hex(4), *self.file.split()]
        self.head = write_commit(clone, ref, "author", {name: name for name in names}, parents)
        self.holds = git(clone, "rev-list", self.head).split()
        git(clone, "push", "--force", self.team.git_url("author"), ref)

    def _note(self, act: str) -> None:
        self.team.tape.write("act", act=act, pull=self.number, head=self.head, holds=self.holds)
        time.sleep(APART_SECONDS)

    def push(self, *, amend: bool = False) -> None:
        self._commit([self.team.root if amend else self.head])
        eventually(lambda: self._read()["head"]["sha"] == self.head)
        self.lint("success")
        self._note("head")

    def lint(self, state: str) -> None:
        self.team.ask("admin", "POST", f"/statuses/{self.head}", {"context": "lint", "state": state})

    def approve(self, by: str = "reviewer") -> None:
        self._review(by, "APPROVED")
        self._note("request")

    def object(self) -> None:
        self._review("second", "REQUEST_CHANGES")
        self._note("objection")

    def _review(self, by: str, event: str) -> None:
        body = {"event": event, "body": "Read it.", "commit_id": self.head}
        self.team.ask(by, "POST", f"/pulls/{self.number}/reviews", body)

    def say(self, text: str, by: str = "reviewer") -> int:
        return self.team.ask(by, "POST", f"/issues/{self.number}/comments", {"body": text})["id"]

    def cancel(self) -> int:
        """Returns the comment once the gate has shown that it knows."""
        comment = self.say("/cancel")
        if not eventually(lambda: "cancel" in self.status()):
            raise TimeoutError(f"the gate did not answer a /cancel on #{self.number}")
        self._note("cancel")
        return comment

    def withdraw(self) -> None:
        self.team.gate.cli("withdraw", self.queued()["id"], "--dir", self.team.gate.folder)
        self._note("cancel")

    def close(self) -> None:
        self.team.ask("author", "PATCH", f"/pulls/{self.number}", {"state": "closed"})
        self._note("close")

    def merge_by_hand(self) -> None:
        def press() -> bool:
            try:
                body = {"Do": "merge", "force_merge": True}
                return not self.team.ask("admin", "POST", f"/pulls/{self.number}/merge", body)
            except urllib.error.HTTPError:
                return False

        if not eventually(press):
            raise TimeoutError(f"Gitea would not merge #{self.number}")
        self._note("merge")

    def _read(self) -> dict:
        return self.team.ask("admin", "GET", f"/pulls/{self.number}")

    def status(self) -> str:
        statuses = self.team.ask("admin", "GET", f"/commits/{self.head}/status")["statuses"] or ()
        return "".join(each["description"] for each in statuses if each["context"] == "tollgate")

    def queued(self) -> dict:
        found = eventually(lambda: [each for each in self.team.changes() if each["commit"] == self.head])
        if not found:
            raise TimeoutError(f"#{self.number} was not queued: {self.status()}")
        return found[0]
