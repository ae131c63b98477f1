"""What the stand-in for GitHub knows: one repository over real git, and what its people do there.

It follows GitHub's documentation. Where that is silent, it takes the reading that is harder on the gate.
"""

import itertools
import re
import threading
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pygit2

from tests.cluster.harness import run
from tollgate.forge.github.settings import EVENTS, PERMISSIONS

RENAMED = "-renamed"
REPO, APP_ID, APP = "acme/shop", 7, "gate[bot]"
ACTIONS = 15368
# By id. GitHub shows a private App to no other App.
PUBLIC_APPS = {APP_ID: "gate", 15: "actions", 16: "linter", ACTIONS: "github-actions"}
PRIVATE_APPS = {90: "jenkins", 91: "deployer"}
APPS = PUBLIC_APPS | PRIVATE_APPS
NOTHING = "0" * 40


class Clock:
    """It may run fast, so that an hour's limits can be lived through in minutes."""

    def __init__(self, speed: float = 1) -> None:
        self.speed, self._began = speed, time.time()

    def now(self) -> float:
        return self._began + (time.time() - self._began) * self.speed

    def stamp(self, later: float = 0) -> str:
        return datetime.fromtimestamp(self.now() + later, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


@dataclass
class Issue:
    number: int
    state: str = "open"


@dataclass(kw_only=True)
class PullRequest(Issue):
    author: str
    branch: str
    base: str
    head: str
    title: str
    body: str = ""
    fork: str | None = None
    draft: bool = False
    merged_as: str | None = None
    created_at: str = ""
    updated_at: str = ""
    # Newest first.
    commits: list[str] = field(default_factory=list)
    # As GraphQL has them.
    timeline: list[dict] = field(default_factory=list)
    threads: list[dict] = field(default_factory=list)


def actor(login: str) -> dict:
    return {"__typename": "Bot" if login.endswith("[bot]") else "User", "login": login.removesuffix("[bot]")}


def account(login: str) -> dict:
    """As REST has it. Its id comes from the name that it first had."""
    return {"login": login, "id": zlib.crc32(login.removesuffix(RENAMED).encode())}


def as_rest(comment: dict) -> dict:
    writer = comment["author"]["login"] + "[bot]" * (comment["author"]["__typename"] == "Bot")
    facts = {
        "body": comment["body"],
        "created_at": comment["createdAt"],
        "updated_at": comment.get("lastEditedAt") or comment["createdAt"],
        "user": account(writer),
    }
    return {"id": int(comment["fullDatabaseId"]), **facts}


class Repository:
    def __init__(self, path: Path, clock: Clock, announce: Callable[[str, dict], None]) -> None:
        self.path, self.clock, self._announce = path, clock, announce
        self.lock, self.ids = threading.RLock(), itertools.count(1000)
        self.git = pygit2.Repository(str(path))
        self.permissions, self.events = dict(PERMISSIONS), list(EVENTS)
        self.rights = {"owner": "admin", "ann": "write", "rob": "write", "eve": "read"}
        self.teams: dict[str, set[str]] = {}
        self.issues: dict[int, Issue] = {}
        self._numbers = itertools.count(1)
        self.labels: dict[str, str] = {}
        self.label_texts: dict[str, str] = {}
        self.runs: dict[int, dict] = {}
        self.workflow_runs: dict[int, dict] = {}
        # By commit, oldest first.
        self.statuses: dict[str, list[dict]] = {}
        # By branch, oldest first.
        self.activity: dict[str, list[dict]] = {}
        # Main's rules, as REST has them, and when the App may bypass each ruleset.
        self.rules: list[dict] = []
        self.bypass = {1: "always"}
        # The classic rule's flags, as GraphQL has them, with `checks`, `pushers` and `bypassers` as lists.
        self.classic: dict | None = None
        self.lists_pulls = True
        # Of a longer page of pull requests, the rest are null, with an error each.
        self.most_listed = 100
        self.has_merge_queue = self.is_on_free_plan = False
        # GraphQL gives an error of this type for these fields: by pull request, then by path.
        self.faults: dict[int, dict[tuple, str]] = {}
        self.faults_met: set[tuple] = set()
        # One of these must approve, if a rule asks for a code owner.
        self.code_owners: set[str] = set()
        # Things that GitHub is only believed to do.
        self.notices_merges = self.decides_reviews = True
        self._tips = self._branches()

    @property
    def pulls(self) -> list[PullRequest]:
        return [each for each in self.issues.values() if isinstance(each, PullRequest)]

    def new_issue(self) -> Issue:
        number = next(self._numbers)
        return self.issues.setdefault(number, Issue(number))

    def open(self, author: str, branch: str, base: str = "main", **details: Any) -> PullRequest:
        with self.lock:
            number, head = next(self._numbers), details.pop("head", None) or self._tips[branch]
            pull = PullRequest(number=number, author=author, branch=branch, base=base, head=head, **details)
            self.issues[number], pull.created_at = pull, self.clock.stamp()
            self._set_head(pull, head)
            self._changed(pull, author, "opened")
            return pull

    def open_from_fork(self, author: str, clone: Path, branch: str) -> PullRequest:
        """The fork is private: its commit is here only as the pull request's head."""
        head = self._fetch(clone, branch)
        return self.open(author, branch, head=head, title="From outside", fork=f"{author}/shop")

    def push_to_fork(self, pull: PullRequest, clone: Path) -> None:
        with self.lock:
            self._new_head(pull, pull.author, self._fetch(clone, pull.branch))

    def _fetch(self, clone: Path, branch: str) -> str:
        run(["git", "fetch", "--quiet", clone, branch], self.path)
        return run(["git", "rev-parse", "FETCH_HEAD"], self.path).stdout.strip()

    def review(
        self, pull: PullRequest, by: str, state: str, commit: str | None = None, body: str = ""
    ) -> dict:
        with self.lock:
            facts = {
                "state": state,
                "body": body,
                "submittedAt": self.clock.stamp(),
                "commit": {"oid": commit or pull.head},
            }
            review = self._record(pull, "PullRequestReview", by, **facts)
            self._changed(
                pull, by, "submitted", "pull_request_review", review={"state": state.lower(), "body": body}
            )
            return review

    def dismiss(self, pull: PullRequest, review: dict) -> None:
        with self.lock:
            self._record(
                pull,
                "ReviewDismissedEvent",
                "owner",
                review=review,
                previousReviewState=review["state"],
                dismissalMessage="No",
            )
            review["state"] = "DISMISSED"
            self._changed(pull, "owner", "dismissed", "pull_request_review")

    def comment(self, pull: PullRequest, by: str, body: str) -> dict:
        with self.lock:
            comment = self._record(
                pull, "IssueComment", by, body=body, fullDatabaseId=str(2**32 + next(self.ids))
            )
            self._commented(pull, by, "created", comment)
            return comment

    def edit_comment(self, id: str, by: str, body: str) -> None:
        with self.lock:
            for pull in self.pulls:
                for entry in pull.timeline:
                    if entry.get("fullDatabaseId") == id:
                        changes = {"body": {"from": entry["body"]}}
                        entry |= {"body": body, "lastEditedAt": self.clock.stamp(), "editor": actor(by)}
                        self._commented(pull, by, "edited", entry, changes=changes)

    def edit_review(self, pull: PullRequest, review: dict, by: str, body: str) -> None:
        with self.lock:
            changes = {"body": {"from": review["body"]}}
            review |= {"body": body, "lastEditedAt": self.clock.stamp(), "editor": actor(by)}
            shown = {
                "state": review["state"].lower(),
                "body": body,
                "submitted_at": review["submittedAt"],
                "user": account(review["author"]["login"]),
            }
            self._changed(pull, by, "edited", "pull_request_review", review=shown, changes=changes)

    def delete_comment(self, pull: PullRequest, id: str, by: str) -> None:
        with self.lock:
            (entry,) = [each for each in pull.timeline if each.get("fullDatabaseId") == id]
            pull.timeline.remove(entry)
            self._commented(pull, by, "deleted", entry)

    def merge(self, pull: PullRequest, *, squash: bool) -> None:
        """An admin presses its button."""
        with self.lock:
            base = self._tips[pull.base]
            tree = self.git.merge_commits(self.git[base], self.git[pull.head]).write_tree(self.git)
            github = pygit2.Signature("GitHub", "noreply@example.com", int(self.clock.now()))
            parents = [base] if squash else [base, pull.head]
            ref = f"refs/heads/{pull.base}"
            pull.merged_as = str(self.git.create_commit(ref, github, github, pull.title, tree, parents))
            self.edit(pull, "owner", state="merged")
            self.pushed("owner")

    def label(self, pull: PullRequest, by: str, name: str, *, on: bool) -> None:
        with self.lock:
            self._record(pull, "LabeledEvent" if on else "UnlabeledEvent", by, label={"name": name})
            self._changed(pull, by, "labeled" if on else "unlabeled", label={"name": name})

    def edit(
        self, pull: PullRequest, by: str, state: str = "", base: str = "", draft: bool | None = None
    ) -> None:
        with self.lock:
            if state:
                pull.state = state
                self._record(pull, "ReopenedEvent" if state == "open" else "ClosedEvent", by)
                self._changed(pull, by, "reopened" if state == "open" else "closed")
            if base:
                self._record(pull, "BaseRefChangedEvent", by, previousRefName=pull.base, currentRefName=base)
                pull.base = base
                self._changed(pull, by, "edited")
            if draft is not None:
                pull.draft = draft
                self._changed(pull, by, "converted_to_draft" if draft else "ready_for_review")

    def update_branch(self, pull: PullRequest, *, rebase: bool) -> str:
        """Its button. The diff stays the same, so GitHub moves the reviews to the new head."""
        with self.lock:
            old, base = self.git[pull.head], self._tips[pull.base]
            tree = self.git.merge_commits(old, self.git[base]).write_tree(self.git)
            github = pygit2.Signature("GitHub", "noreply@example.com", int(self.clock.now()))
            parents = [base] if rebase else [pull.head, base]
            new = str(self.git.create_commit(None, github, github, "Update", tree, parents))
            for entry in pull.timeline:
                if entry.get("commit") == {"oid": pull.head}:
                    entry["commit"] = {"oid": new}
            if pull.fork:
                self._new_head(pull, pull.author, new)
            else:
                self.git.references.create(f"refs/heads/{pull.branch}", new, force=True)
                self.pushed(pull.author)
            return new

    def set_status(self, commit: str, context: str, state: str, app: int | None = None) -> None:
        with self.lock:
            by = f"{APPS[app]}[bot]" if app else "ci"
            facts = {"id": next(self.ids), "context": context, "state": state, "creator": {"login": by}}
            self.statuses.setdefault(commit, []).append(facts)
            self._tell("status", by, {"sha": commit, "context": context, "state": state})

    def save_run(self, facts: dict, id: int | None = None, app: int = APP_ID, suite: int = 0) -> dict:
        """An App has one suite on a commit, except that Actions has one for each run of a workflow."""
        with self.lock:
            id = id or next(self.ids)
            maker = {"id": app, "slug": APPS[app]}
            new = {"id": id, "app": maker, "check_suite": {"id": suite or app}, "conclusion": None}
            check = self.runs.setdefault(id, new)
            # A conclusion stays, whatever the status is set to afterwards.
            check |= facts
            news = {key: check[key] for key in ("id", "name", "head_sha", "conclusion", "app")}
            self._tell(
                "check_run",
                APP,
                {"action": "completed" if check["conclusion"] else "created", "check_run": news},
            )
            return check

    def start_workflow(self, commit: str, branch: str, event: str = "push") -> dict:
        with self.lock:
            id, suite = next(self.ids), next(self.ids)
            facts = {"head_sha": commit, "head_branch": branch, "event": event, "status": "in_progress"}
            return self.workflow_runs.setdefault(
                id, facts | {"id": id, "check_suite_id": suite, "run_attempt": 1}
            )

    def save_job(self, workflow: dict, name: str, conclusion: str | None, id: int | None = None) -> dict:
        facts = {"name": name, "head_sha": workflow["head_sha"], "conclusion": conclusion}
        return self.save_run(facts, id, ACTIONS, workflow["check_suite_id"])

    def opinions(self, pull: PullRequest) -> dict[str, str]:
        """The latest of each reviewer who may write."""
        reviews = [each for each in pull.timeline if each.get("state") not in (None, "COMMENTED")]
        latest = {each["author"]["login"]: each["state"] for each in reviews}
        return {
            login: state for login, state in latest.items() if self.rights.get(login) in ("write", "admin")
        }

    def fixed_by(self, pull: PullRequest) -> list[Issue]:
        numbers = re.findall(r"(?i)\b(?:close[sd]?|fix(?:e[sd])?|resolve[sd]?):? #(\d+)", pull.body)
        return [self.issues[int(number)] for number in numbers]

    def review_decision(self, pull: PullRequest) -> str | None:
        asked = [rule["parameters"] for rule in self.rules if rule["type"] == "pull_request"]
        counts = [each["required_approving_review_count"] for each in asked]
        needed = max([*counts, (self.classic or {}).get("requiredApprovingReviewCount") or 0])
        owners = any(each["require_code_owner_review"] for each in asked) and self.code_owners
        if not (self.decides_reviews and (needed or owners)):
            return None
        latest = self.opinions(pull)
        approvers = {login for login, state in latest.items() if state == "APPROVED"}
        if "CHANGES_REQUESTED" in latest.values():
            return "CHANGES_REQUESTED"
        return (
            "APPROVED"
            if len(approvers) >= needed and (not owners or approvers & owners)
            else "REVIEW_REQUIRED"
        )

    def refusal_of_push(self, login: str) -> str:
        """To main. Empty if it is taken."""
        guards = {
            rule["ruleset_id"]
            for rule in self.rules
            if rule["type"] in ("pull_request", "required_status_checks")
        }
        ruleset = "GH013: Repository rule violations found for refs/heads/main."
        protected, classic = "GH006: Protected branch update failed for refs/heads/main.", self.classic or {}
        if login != APP:
            return "" if login == "owner" else ruleset if guards else protected * bool(classic)
        if not all(self.bypass[each] in ("always", "exempt") for each in guards):
            return ruleset
        # Nothing lets an App bypass a classic rule's required checks.
        return protected * bool(
            classic.get("checks")
            or (classic.get("requiresApprovingReviews") and APP_ID not in classic.get("bypassers", ()))
            or (classic.get("restrictsPushes") and APP_ID not in classic["pushers"])
        )

    def pushed(self, by: str) -> None:
        """Brings the pull requests up to date with the branches."""
        with self.lock:
            before, self._tips = self._tips, self._branches()
            for branch in before.keys() | self._tips.keys():
                if (old := before.get(branch)) != (new := self._tips.get(branch)):
                    push = {
                        "before": old or NOTHING,
                        "after": new or NOTHING,
                        "timestamp": self.clock.stamp(),
                    }
                    self.activity.setdefault(branch, []).append(push)
                    self._moved(branch, by, old, new)

    def _moved(self, branch: str, by: str, old: str | None, new: str | None) -> None:
        arrived = set(self._between(old, new)) if old and new and self.notices_merges else set()
        for pull in [
            each for each in self.pulls if each.state == "open" and not (each.fork and each.branch == branch)
        ]:
            if not new and branch == pull.base and (base := self._merged_into(branch)):
                self._record(pull, "AutomaticBaseChangeSucceededEvent", by, oldBase=branch, newBase=base)
                pull.base = base
                self._changed(pull, by, "edited")
            elif not new and branch in (pull.branch, pull.base):
                self.edit(pull, by, state="closed")
            elif new and pull.branch == branch:
                self._new_head(pull, by, new)
            elif pull.base == branch and pull.head in arrived:
                self.edit(pull, by, state="merged")

    def _merged_into(self, branch: str) -> str | None:
        return next(
            (each.base for each in self.pulls if (each.branch, each.state) == (branch, "merged")), None
        )

    def _new_head(self, pull: PullRequest, by: str, head: str) -> None:
        if not self.git.descendant_of(head, pull.head):
            self._record(
                pull,
                "HeadRefForcePushedEvent",
                by,
                afterCommit={"oid": head},
                beforeCommit={"oid": pull.head},
            )
        before = pull.head
        self._set_head(pull, head)
        self._changed(pull, by, "synchronize", before=before, after=head)

    def _branches(self) -> dict[str, str]:
        return {name: str(self.git.branches.local[name].target) for name in self.git.branches.local}

    def _between(self, old: str, new: str) -> list[str]:
        walk = self.git.walk(new, pygit2.enums.SortMode.TOPOLOGICAL)
        walk.hide(old)
        return [str(commit.id) for commit in walk]

    def _set_head(self, pull: PullRequest, head: str) -> None:
        pull.head, pull.commits = head, self._between(self._tips[pull.base], head)
        self.git.references.create(f"refs/pull/{pull.number}/head", head, force=True)

    def _record(self, pull: PullRequest, kind: str, by: str, **facts: Any) -> dict:
        entry = {
            "__typename": kind,
            "id": f"{kind}_{next(self.ids)}",
            "createdAt": self.clock.stamp(),
            **facts,
        }
        pull.timeline.append(entry := entry | {"actor": actor(by), "author": actor(by)})
        return entry

    def _changed(
        self, pull: PullRequest, by: str, action: str, event: str = "pull_request", **more: object
    ) -> None:
        pull.updated_at = self.clock.stamp()
        ends = {"head": {"ref": pull.branch, "sha": pull.head}, "base": {"ref": pull.base}}
        state = "open" if pull.state == "open" else "closed"
        facts = {"number": pull.number, "state": state, "updated_at": pull.updated_at, **ends}
        self._tell(event, by, {"action": action, "pull_request": facts, **more})

    def _commented(self, pull: PullRequest, by: str, action: str, entry: dict, **more: dict) -> None:
        pull.updated_at = self.clock.stamp()
        issue = {"number": pull.number, "pull_request": {"url": "https://example.com/"}}
        self._tell("issue_comment", by, {"action": action, "issue": issue, "comment": as_rest(entry), **more})

    def _tell(self, event: str, by: str, payload: dict) -> None:
        if event in self.events:
            self._announce(event, payload | {"repository": {"full_name": REPO}, "sender": account(by)})
