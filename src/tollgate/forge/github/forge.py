"""The forge interface over GitHub's APIs. It reads by GraphQL and writes by REST: each has a quota."""

import contextlib
import time
from collections.abc import AsyncIterator, Mapping, Sequence, Set
from functools import partial
from typing import Literal
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.base.config import Config, GitHub
from tollgate.forge.batches import SharedReads, gather_callers
from tollgate.forge.ci_reports import CheckSource
from tollgate.forge.github import checks, rules, settings, wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.ci_source import GitHubSource
from tollgate.forge.github.client import for_landing
from tollgate.forge.github.deliveries import Deliveries
from tollgate.forge.github.events import last_pushes, listed_events, pushes_to, read_events
from tollgate.forge.github.limits import Need
from tollgate.forge.github.news import MOST_REMEMBERED, News, list_pulls
from tollgate.forge.github.pulls import read_pulls
from tollgate.forge.github.queries import PULLS_FOR_A_POINT
from tollgate.forge.github.ruling import permission_of, rule_on
from tollgate.forge.interface import (
    CONTEXT,
    LOG_LAG_SECONDS,
    CommitStatus,
    Deferred,
    Event,
    ForgeError,
    ForgeRefused,
    Hint,
    History,
    Judged,
    Listing,
    Pull,
    Push,
    Ruling,
    Setup,
    context_of,
)
from tollgate.forge.timeline import Timeline
from tollgate.forge.webhooks import Comment, require_signature
from tollgate.runtime.tasks import all_of, both
from tollgate.runtime.tokens import Tokens

# How long GitHub is given to notice that a pull request's head is in main.
NOTICE_SECONDS = 120
# How long a landing waits to learn whether an unexplained change was a `/cancel` that has been deleted.
LOG_WAIT_SECONDS = 300
# The checks of this many recent pull requests show at the start whether their Apps can be told.
SAMPLED_PULLS = 5
# Of one branch, since the gate last looked.
MOST_PUSHES = 100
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
        self._news, self._deliveries = News(api, github, config.repo.branch), Deliveries(api)
        self.heads, self.clock = self._news.heads, api.clock
        self._ci = GitHubSource(api, config.ci) if config.ci and config.ci.account else None
        self.ci_source: CheckSource | None = self._ci
        self._context = CONTEXT
        read = partial(read_pulls, api, config.repo.branch)
        self._looks = SharedReads(read, self._turn_for_looks, PULLS_FOR_A_POINT)
        # The gates' labels at the last reading of a pull request, and when the gates were last counted.
        self._last_labels = self._counted_labels = None
        # By commit, the gate's check run, or None if it is known to have none.
        self._runs: dict[str, wire.Run | None] = {}
        # The required checks that are tied to an App which the gate can't tell. None until it has looked.
        self._unprovable: set[str] | None = None

    @property
    def has_spare_quota(self) -> bool:
        return self._api.limits.has_room("graphql", Need.MINOR)

    async def require_access(self) -> None:
        await settings.require_access(self._api)

    async def connect(self, gate_url: str, secret: str, branches: Set[str]) -> None:
        await settings.connect(self._api, self._repo.branch, gate_url, secret, branches)

    async def check(self) -> Setup:
        standing, found = await settings.read_standing(self._api, self._settings, self._repo)
        tied = {each.name for each in found.checks if each.app}
        if self._unprovable is None:
            self._unprovable = await self._sample_unprovable(found) if tied else set()
        self._unprovable &= tied
        standing.problems.extend(
            f"Pull requests wait, as {checks.unprovable(name)}." for name in sorted(self._unprovable)
        )
        standing.problems.extend(await self._ci.problems() if self._ci else ())
        self._stand(standing)
        return standing

    async def recount_gates(self) -> None:
        if (labels := self._last_labels) is None or labels != self._counted_labels:
            gated = (await settings.read_branch(self._api, self._repo.branch, self._settings.label)).gated
            self._stand(replace(self.standing, gated=gated))
            self._counted_labels = labels

    def _stand(self, standing: Setup) -> None:
        if (context := context_of(self._repo.branch, standing.gated)) != self._context:
            self._context, self._runs = context, {}
        self.standing = standing

    async def _sample_unprovable(self, found: rules.Rules) -> set[str]:
        names: set[str] = set()
        for recent in (await list_pulls(self._api, size=SAMPLED_PULLS)).shown:
            # One that can't be read has its own notice, once it is approved.
            with contextlib.suppress(ForgeError):
                for pull in filter(None, await read_pulls(self._api, self._repo.branch, [recent.number])):
                    names.update((await checks.unmet_checks(self._api, pull, found.checks)).unprovable)
        return names

    def notified(self, headers: Mapping[str, str], body: bytes) -> Hint:
        signature = headers.get("X-Hub-Signature-256", "").removeprefix("sha256=")
        require_signature(self._tokens, self.name, signature, body)
        delivery = msgspec.json.decode(body, type=wire.Delivery)
        return self._news.in_webhook(delivery)._replace(subject=self._deliveries.note_arrival(delivery))

    async def missed(self, since: float) -> list[Hint]:
        return [*map(self._news.in_webhook, await self._deliveries.failed(since))]

    async def updated(self, since: float | None, most: int | None = None) -> Listing:
        return await self._news.since(since, most)

    async def pull(self, number: int) -> Pull:
        return await self._describe(number, await self._looks.read(number), glance=False)

    @contextlib.asynccontextmanager
    async def _turn_for_looks(self) -> AsyncIterator[None]:
        await gather_callers(self, self._settings.sync_seconds)
        async with self._api.limits.turn_for_a_look():
            yield

    async def _describe(self, number: int, pull: wire.PullRequest | None, *, glance: bool) -> Pull:
        if not pull:
            self.heads.pop(number, None)
            return Pull(number=number, state="closed")
        self._last_labels = pull.gate_labels
        events = await read_events(self._api, pull)
        self._news.note_reading(pull, glance=glance)
        # What the gate itself wrote is newer than any reading.
        run = self._own_run(pull, self._context)
        self._runs.setdefault(
            pull.head_ref_oid, wire.Run(run.database_id or 0, run.conclusion) if run else None
        )
        while len(self._runs) > MOST_REMEMBERED:
            del self._runs[next(iter(self._runs))]
        return self._pull(pull, events)

    def _pull(self, pull: wire.PullRequest, events: list[Event]) -> Pull:
        source = pull.head_repository.name_with_owner if pull.head_repository else ""
        last_of_label = {each.text: each.kind for each in events if each.kind in ("label", "unlabel")}
        return Pull(
            number=pull.number,
            state=_STATES[pull.state],
            title=pull.title,
            author=pull.author.name if pull.author else "",
            labels=tuple(name for name, kind in last_of_label.items() if kind == "label"),
            branch=pull.head_ref_name,
            target=pull.base_ref_name,
            head=pull.head_ref_oid,
            opened_at=pull.created_at.timestamp(),
            merged_as=pull.merge_commit.oid if pull.merge_commit else "",
            fork="" if self._api.is_own(source) else source,
            events=tuple(events),
            touched_at=tuple(
                each.last_edited_at.timestamp()
                for each in pull.events.shown
                if each.last_edited_at and each.editor and each.editor.name == self.standing.account
            ),
            reading=pull,
        )

    async def ruling(self, pull: Pull, people: set[str]) -> Ruling:
        found = await rules.read_rules(self._api, self._repo, pull.reading.protection)
        return await self._ruling(pull, people, found)

    async def judge(self, numbers: Sequence[int]) -> list[Judged]:
        with for_landing():
            if not hasattr(self, "standing"):
                await self.check()
            read = await read_pulls(self._api, self._repo.branch, numbers)
            protection = next((each.protection for each in read if each), None)
            describing = (self._describe(*each, glance=True) for each in zip(numbers, read, strict=True))
            found, pulls = await both(rules.read_rules(self._api, self._repo, protection), all_of(describing))

            async def judge_one(pull: Pull) -> Judged:
                if (pull.state, pull.target) != ("open", self._repo.branch):
                    return Judged(pull, Ruling())
                return Judged(pull, await self._ruling(pull, Timeline(pull, self._settings).speakers, found))

            return await all_of(map(judge_one, pulls))

    async def _ruling(self, pull: Pull, people: set[str], found: rules.Rules) -> Ruling:
        unmet = await checks.unmet_checks(self._api, pull.reading, found.checks)
        if self._unprovable is not None:
            self._unprovable.update(unmet.unprovable)
        self._news.required = {each.name.casefold() for each in found.checks}
        ruling = await rule_on(self._api, pull, people, found, unmet)
        self._news.note_ruling(pull.reading, ruling)
        if self._deliveries.is_awaited(pull, min(LOG_WAIT_SECONDS, self._settings.hold_seconds / 2)):
            return replace(ruling, unsettled="it has just changed, and GitHub has yet to say how")
        return ruling

    async def histories(self, numbers: Sequence[int]) -> list[History]:
        found = []
        for number, pull in zip(
            numbers, await read_pulls(self._api, self._repo.branch, numbers), strict=True
        ):
            if pull:
                self._news.note_head(pull)
                if None in pull.commits.nodes:
                    raise ForgeError(f"GitHub does not show every commit of pull request #{number}")
                commits = [each.commit.oid for each in pull.commits.shown]
                found.append(History(self._pull(pull, listed_events(pull)), commits))
            else:
                found.append(History(Pull(number=number, state="closed"), []))
        return found

    async def pushes(self, pulls: Sequence[Pull], since: float) -> list[list[Push]]:
        logs = await all_of(last_pushes(self._api, each.reading, MOST_PUSHES) for each in pulls)
        # One in the second of the opening may have come first. If it did not, a webhook tells of it.
        return [
            [each for each in log if each.at > pull.opened_at] for pull, log in zip(pulls, logs, strict=True)
        ]

    async def pushes_to_main(self, since: float) -> list[Push]:
        found = await pushes_to(self._api, self._settings.repo, self._repo.branch, MOST_PUSHES)
        return [each for each in found if each.at >= since - LOG_LAG_SECONDS]

    async def may_write(self, login: str) -> bool:
        return bool(await permission_of(self._api, login))

    async def login_of(self, account: int) -> str:
        found = await self._api.find(f"/user/{account}", wire.Account, or_forbidden=True)
        return found.login if found else ""

    async def status(self, pull: Pull) -> CommitStatus | None:
        # What the gate wrote before it had a neighbour is not written again.
        if not (run := self._own_run(pull.reading, self._context) or self._own_run(pull.reading, CONTEXT)):
            return None
        return CommitStatus((run.conclusion or "pending").lower(), run.title or "", run.details_url or "")

    async def set_status(self, commit: str, status: CommitStatus) -> None:
        pending, runs = status.state == "pending", f"{self._api.repo}/check-runs"
        need = Need.MINOR if status.minor else Need.PROGRESS if pending else Need.VITAL
        body = {
            "name": self._context,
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
        reply = await self._api.send("POST", path, {"body": text}, Need.MINOR if minor else Need.VITAL)
        # Once renamed, the gate would not know its own comments, and would repeat them.
        if writer := msgspec.convert(reply, Comment).user:
            self.standing = replace(self.standing, account=writer.login)

    async def edit_comment(self, comment: Event, text: str) -> None:
        await self._api.send("PATCH", f"{self._api.repo}/issues/comments/{comment.id}", {"body": text})

    async def mark_merged(self, pull: Pull, change: ChangeView) -> None:
        """No call marks one as merged. GitHub does that itself, unless it was squashed: then it is closed."""
        if self._repo.merge_method == "merge" and time.time() - (change.ended_at or 0) < NOTICE_SECONDS:
            raise Deferred("GitHub has yet to notice the merge")
        await self._api.send("PATCH", f"{self._api.repo}/pulls/{pull.number}", {"state": "closed"})

    async def close_issues(self, pull: Pull) -> None:
        fixes = pull.reading.fixes
        for issue in fixes.shown if fixes else ():
            if issue.state == "OPEN":
                path = f"/repos/{issue.repository.name_with_owner}/issues/{issue.number}"
                try:
                    await self._api.send("PATCH", path, {"state": "closed", "state_reason": "completed"})
                except ForgeRefused as error:
                    # It is in a repository that the App is not installed on, or is gone.
                    if error.code not in (403, 404, 410):
                        raise

    def _own_run(self, pull: wire.PullRequest, name: str) -> wire.Check | None:
        own = [each for each in pull.checks if (each.name, each.app) == (name, self._settings.app_id)]
        return max(own, key=lambda each: each.database_id or 0, default=None)

    async def _find_run(self, commit: str) -> wire.Run | None:
        own = f"check_name={quote(self._context, safe='')}&app_id={self._settings.app_id}"
        path = f"{self._api.repo}/commits/{commit}/check-runs?{own}"
        found = await self._api.find(path, wire.Runs)
        self._runs[commit] = max(found.check_runs if found else (), key=lambda run: run.id, default=None)
        return self._runs[commit]
