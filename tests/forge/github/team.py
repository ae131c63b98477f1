"""A team whose repository is on the stand-in for GitHub."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tests.cluster.harness import Project, until
from tests.forge.github import model
from tests.forge.github.lfs import FORK
from tests.forge.github.server import GitHubServer
from tests.forge.team import PullRequest, Team

REVIEWS = {"APPROVED": "APPROVED", "REQUEST_CHANGES": "CHANGES_REQUESTED", "COMMENT": "COMMENTED"}
# So that a story need not wait for the pace of pushes, and may sync twice a second.
PUSHES_A_MINUTE, QUOTA = 600, 200_000


def rule(kind: str, ruleset: int = 1, **parameters: Any) -> dict:
    return {"type": kind, "ruleset_id": ruleset} | ({"parameters": parameters} if parameters else {})


def reviews_rule(approvals: int, **more: Any) -> dict:
    names = ("dismiss_stale_reviews_on_push", "require_code_owner_review", "require_last_push_approval")
    unset = dict.fromkeys((*names, "required_review_thread_resolution"), False)
    defaults = unset | {"require_extra_approval_for_unattributed_changes": True}
    return rule("pull_request", required_approving_review_count=approvals, **defaults | more)


def checks_rule(*checks: dict) -> dict:
    required = [{"context": "tollgate"}, *checks]
    return rule(
        "required_status_checks", required_status_checks=required, strict_required_status_checks_policy=True
    )


def next_second(repo: model.Repository) -> None:
    """GitHub's times are whole seconds."""
    stamp = repo.clock.stamp()
    until(lambda: repo.clock.stamp() != stamp)


class GitHubPullRequest(PullRequest):
    def __init__(self, team: "GitHubTeam", pull: model.PullRequest) -> None:
        super().__init__(team, pull.branch, pull.head)
        self.model, self.number, self._repo = pull, pull.number, team.repo

    def review(
        self, by: str | None = None, event: str = "APPROVED", commit_id: str | None = None, body: str = ""
    ) -> dict:
        return self._repo.review(self.model, by or "rob", REVIEWS[event], commit_id, body)

    def dismiss(self, review: dict) -> None:
        self._repo.dismiss(self.model, review)

    def say(self, text: str, by: str | None = None) -> str:
        self._read_the_push()
        return self._repo.comment(self.model, by or "rob", text)["fullDatabaseId"]

    def reword(self, comment: str, text: str) -> None:
        self._repo.edit_comment(comment, "ann", text)

    def delete(self, comment: str) -> None:
        self._repo.delete_comment(self.model, comment, "ann")

    def merge_by_hand(self, *, squash: bool = False) -> None:
        self._repo.merge(self.model, squash=squash)

    def label(self, name: str, *, on: bool = True) -> None:
        self._read_the_push()
        self._repo.label(self.model, "rob", name, on=on)

    def edit(self, **details: Any) -> None:
        self._repo.edit(self.model, "ann", **details)

    def push(self, files: dict[str, str], on: str | None = None) -> str:
        return self._team.project.branch(self.branch, files, on)

    def state(self) -> str:
        return self.model.state

    def runs(self, commit: str | None = None) -> list[dict]:
        wanted = (commit or self.commit, self.context)
        return [run for run in [*self._repo.runs.values()] if (run["head_sha"], run["name"]) == wanted]

    def status(self, commit: str | None = None) -> dict:
        for run in self.runs(commit)[-1:]:
            title, link = run["output"]["title"], run["details_url"]
            return {"status": run["conclusion"] or "pending", "description": title, "target_url": link}
        return {"description": ""}

    def comments(self) -> list[str]:
        return [
            each["body"]
            for each in self.model.timeline
            if "body" in each and each["author"] == model.actor(model.APP)
        ]

    def texts(self) -> list[str]:
        """A check run that will get a comment too is left out, so that a story waits for the comment."""
        runs = [run for run in self.runs() if run["conclusion"] != "failure"]
        return [*self.comments(), *(run["output"]["summary"] for run in runs)]

    def _read_the_push(self) -> None:
        """Nobody asks to merge a commit within the second of its push."""
        if any(
            each["timestamp"] == self._repo.clock.stamp() for each in self._repo.activity.get(self.branch, ())
        ):
            next_second(self._repo)


class GitHubTeam(Team):
    forge = "github"
    owner, author, reviewer, reader = "owner", "ann", "rob", "eve"

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, Project(folder))
        self.project.git("push", "origin", "HEAD:refs/heads/release")
        self.server = GitHubServer(self.project.origin)
        self.server.limits.pushes_a_minute, self.server.limits.quota = PUSHES_A_MINUTE, QUOTA
        self.repo = self.server.repo
        self.project.git("remote", "set-url", "origin", self.server.git_url("ann"))
        self.require()

    def propose(self, branch: str, commit: str, **details: str) -> GitHubPullRequest:
        return GitHubPullRequest(
            self, self.repo.open(details.pop("by", "ann"), branch, **{"title": f"Add {branch}"} | details)
        )

    def open_from_fork(
        self, branch: str, files: dict[str, str] | None = None, on: str | None = None
    ) -> GitHubPullRequest:
        self.project.branch(branch, files, on, push=False)
        if (self.project.clone / ".git" / "lfs").exists():
            self.project.git(
                "lfs", "push", "--all", self.server.git_url("eve").replace(model.REPO, FORK), branch
            )
        return GitHubPullRequest(self, self.repo.open_from_fork("eve", self.project.clone, branch))

    def share_fork(self) -> None:
        self.server.lfs.readable.add(FORK)

    def require(
        self, approvals: int = 0, checks: tuple[str, ...] = (), mergers: tuple[str, ...] = ()
    ) -> None:
        self.repo.rules = [reviews_rule(approvals), checks_rule(*({"context": each} for each in checks))]
        self.repo.classic = (
            {"restrictsPushes": True, "pushers": [model.APP_ID, *mergers]} if mergers else None
        )

    def grant(self, who: str, right: str) -> None:
        self.repo.rights[who] = right

    def force_main(self, commit: str) -> None:
        self.project.git("push", "--force", self.server.git_url("owner"), f"{commit}:refs/heads/main")

    def report(self, commit: str, check: str, state: str) -> None:
        self.repo.set_status(commit, check, state)

    def close_pulls(self) -> None:
        for pull in self.repo.pulls:
            if pull.state == "open":
                self.repo.edit(pull, "owner", state="closed")

    def new_issue(self) -> int:
        return self.repo.new_issue().number

    def is_open(self, issue: int) -> bool:
        return self.repo.issues[issue].state == "open"

    def reopen(self, issue: int) -> None:
        self.repo.issues[issue].state = "open"

    @contextlib.contextmanager
    def api_refusing(self) -> Iterator[None]:
        self.server.api_is_down = True
        try:
            yield
        finally:
            self.server.api_is_down = False

    @contextlib.contextmanager
    def renamed(self, who: str) -> Iterator[None]:
        def rename(old: str, new: str) -> None:
            with self.repo.lock:
                self.repo.rights[new] = self.repo.rights.pop(old)
                for pull in self.repo.pulls:
                    pull.author = new if pull.author == old else pull.author

        rename(who, who + model.RENAMED)
        try:
            yield
        finally:
            rename(who + model.RENAMED, who)

    def lose_webhooks(self) -> None:
        self.server.loses_webhooks = True

    def close(self) -> None:
        super().close()
        self.server.close()
        self.require_good_conduct()

    def require_good_conduct(self) -> None:
        assert not self.server.violations, self.server.violations[0]
        assert not self.server.limits.breaches, self.server.limits.breaches[0]

    def start(self, *options: object, **settings: Any) -> None:
        self.landed_state = "closed" if settings.get("method") == "squash" else "merged"
        super().start(*options, **settings)

    def _prepare(self, tokens: Path) -> tuple[str, str]:
        (tokens / "github.pem").write_bytes(self.server.private_key)
        return (
            f'url = "{self.server.git_url()}"\npushes_per_minute = {PUSHES_A_MINUTE}',
            f'url = "{self.server.url}"\nrepo = "{model.REPO}"\napp_id = {model.APP_ID}',
        )
