"""The forge interface over GitHub's APIs. It reads by GraphQL and writes by REST: each has a quota."""

import time
from collections.abc import AsyncIterator, Mapping
from typing import Literal

import msgspec

from tollgate.api.schemas import ChangeView
from tollgate.base.config import Config, GitHub
from tollgate.forge.github import queries, rules, settings, wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.events import read_events
from tollgate.forge.github.limits import Need
from tollgate.forge.github.news import MOST_REMEMBERED, News
from tollgate.forge.interface import (
    CONTEXT,
    CommitStatus,
    Deferred,
    Event,
    ForgeError,
    ForgeRefused,
    Pull,
    Ruling,
    Setup,
)
from tollgate.forge.webhooks import require_signature
from tollgate.runtime.tokens import Tokens

# How long GitHub is given to notice that a pull request's head is in main.
NOTICE_SECONDS = 120
_STATES: dict[str, Literal["open", "closed", "merged"]] = {
    "OPEN": "open",
    "CLOSED": "closed",
    "MERGED": "merged",
}


class GitHubForge:
    name = "github"
    # Most of them only wait for the next push, which pins them all. Calls are limited apart.
    at_once = 64
    terse = True
    standing: Setup

    def __init__(self, config: Config, github: GitHub, tokens: Tokens, api: GitHubApi) -> None:
        self._api, self._repo, self._settings, self._tokens = api, config.repo, github, tokens
        self._news = News(api, github, config.repo.branch)
        self.heads = self._news.heads
        # By commit, the gate's check run, or None if it is known to have none.
        self._runs: dict[str, wire.Run | None] = {}

    @property
    def has_spare_quota(self) -> bool:
        return self._api.limits.has_room("graphql", Need.MINOR)

    async def require_access(self) -> None:
        await settings.require_access(self._api)

    async def connect(self, gate_url: str, secret: str) -> None:
        await settings.connect(self._api, self._repo.branch, gate_url, secret)

    async def check(self) -> Setup:
        self.standing = await settings.read_standing(self._api, self._repo)
        return self.standing

    def notified(self, headers: Mapping[str, str], body: bytes) -> list[int]:
        signature = headers.get("X-Hub-Signature-256", "").removeprefix("sha256=")
        require_signature(self._tokens, self.name, signature, body)
        return self._news.in_webhook(msgspec.json.decode(body, type=wire.Delivery))

    async def updated(self, since: float | None) -> tuple[list[int], float]:
        return await self._news.since(since)

    async def pull(self, number: int, *, glance: bool = False) -> Pull:
        branch = f"refs/heads/{self._repo.branch}"
        reading = await self._api.query(queries.PULL, wire.Reading, number=number, branch=branch)
        if not (pull := reading.pull_request):
            self.heads.pop(number, None)
            return Pull(number=number, state="closed")
        events = await read_events(self._api, pull, self._settings)
        self._news.note_reading(pull, glance=glance)
        # What the gate itself wrote is newer than any reading.
        run = self._own_run(pull)
        self._runs.setdefault(
            pull.head_ref_oid, wire.Run(run.database_id or 0, run.conclusion) if run else None
        )
        while len(self._runs) > MOST_REMEMBERED:
            del self._runs[next(iter(self._runs))]
        return Pull(
            number=number,
            state=_STATES[pull.state],
            title=pull.title,
            author=pull.author.name if pull.author else "",
            branch=pull.head_ref_name,
            target=pull.base_ref_name,
            head=pull.head_ref_oid,
            events=tuple(events),
            reading=reading,
        )

    async def ruling(self, pull: Pull, people: set[str]) -> Ruling:
        found = await rules.read_rules(self._api, self._repo, pull.reading.ref)
        rights = {login: await rules.may_merge(self._api, login, found) for login in people}
        writers = {login for login, (writes, _) in rights.items() if writes}
        blocker = rules.beyond_judging(found) or rules.blocker(
            pull, pull.reading.pull_request, found, writers
        )
        self._news.required = {name for name, _ in found.checks} - {CONTEXT}
        self._news.blocked[pull.number] = bool(blocker)
        mergers = frozenset(login for login, (_, merges) in rights.items() if merges)
        return Ruling(mergers=mergers, restricted=bool(found.mergers), blocker=blocker)

    async def commits(self, pull: Pull) -> AsyncIterator[str]:
        for each in reversed(pull.reading.pull_request.commits.nodes):
            yield each.commit.oid

    async def status(self, pull: Pull) -> CommitStatus | None:
        if not (run := self._own_run(pull.reading.pull_request)):
            return None
        return CommitStatus((run.conclusion or "pending").lower(), run.title or "", run.details_url or "")

    async def set_status(self, commit: str, status: CommitStatus) -> None:
        pending, runs = status.state == "pending", f"{self._api.repo}/check-runs"
        need = Need.MINOR if status.minor else Need.PROGRESS if pending else Need.VITAL
        body = {
            "name": CONTEXT,
            "details_url": status.link,
            "output": {
                "title": status.text,
                "summary": status.detail or f"[Open the dashboard]({status.link})",
            },
            **({"status": "queued"} if pending else {"status": "completed", "conclusion": status.state}),
        }
        run = self._runs[commit] if commit in self._runs else await self._find_run(commit)
        try:
            # A run that has completed can't be opened again, so a second attempt gets its own.
            if run and not (run.conclusion and pending):
                reply = await self._api.send("PATCH", f"{runs}/{run.id}", body, need)
            else:
                reply = await self._api.send("POST", runs, body | {"head_sha": commit}, need)
        except ForgeError:
            # A write whose reply was lost may have been made.
            self._runs.pop(commit, None)
            raise
        self._runs[commit] = msgspec.convert(reply, wire.Run)

    async def comment(self, number: int, text: str, *, minor: bool = False) -> None:
        path = f"{self._api.repo}/issues/{number}/comments"
        await self._api.send("POST", path, {"body": text}, Need.MINOR if minor else Need.VITAL)

    async def edit_comment(self, comment: Event, text: str) -> None:
        await self._api.send("PATCH", f"{self._api.repo}/issues/comments/{comment.id}", {"body": text})

    async def mark_merged(self, pull: Pull, change: ChangeView) -> None:
        """No call marks one as merged. GitHub does that itself, unless it was squashed: then it is closed."""
        if self._repo.merge_method == "merge" and time.time() - (change.ended_at or 0) < NOTICE_SECONDS:
            raise Deferred("GitHub has yet to notice the merge")
        await self._api.send("PATCH", f"{self._api.repo}/pulls/{pull.number}", {"state": "closed"})

    async def close_issues(self, pull: Pull) -> None:
        fixes = pull.reading.pull_request.fixes
        for issue in fixes.nodes if fixes else ():
            if issue and issue.state == "OPEN":
                path = f"/repos/{issue.repository.name_with_owner}/issues/{issue.number}"
                try:
                    await self._api.send("PATCH", path, {"state": "closed", "state_reason": "completed"})
                except ForgeRefused as error:
                    # It is in a repository that the App is not installed on, or is gone.
                    if error.code not in (403, 404, 410):
                        raise

    def _own_run(self, pull: wire.PullRequest) -> wire.Check | None:
        own = [each for each in pull.checks if (each.name, each.app) == (CONTEXT, self._settings.app_id)]
        return max(own, key=lambda each: each.database_id or 0, default=None)

    async def _find_run(self, commit: str) -> wire.Run | None:
        own = f"check_name={CONTEXT}&app_id={self._settings.app_id}"
        path = f"{self._api.repo}/commits/{commit}/check-runs?{own}"
        found = await self._api.find(path, wire.Runs)
        self._runs[commit] = max(found.check_runs if found else (), key=lambda run: run.id, default=None)
        return self._runs[commit]
