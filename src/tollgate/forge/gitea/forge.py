"""The forge interface over Gitea's API."""

import hmac
from collections.abc import Mapping
from typing import Literal

import aiohttp
import msgspec

from tollgate.config import Config, Gitea
from tollgate.forge.gitea import rights, rules, wire
from tollgate.forge.gitea.api import PAGE, GiteaApi, Refused
from tollgate.forge.gitea.settings import SECRET_FILE, Standing, read_standing
from tollgate.forge.interface import CommitStatus, Pull
from tollgate.tokens import Tokens, Unauthorized

# Gitea's times are whole seconds, and one is taken before its transaction commits.
OVERLAP_SECONDS = 3
# Each pull request in a list costs Gitea some git calls, and few change between two syncs.
RECENT_PAGE = 10


class GiteaForge:
    name = "gitea"
    _standing: Standing

    def __init__(
        self, config: Config, settings: Gitea, tokens: Tokens, session: aiohttp.ClientSession
    ) -> None:
        self._api = GiteaApi(settings, config.security, tokens, session)
        self._repo, self._branch, self._tokens = self._api.repo, config.repo.branch, tokens
        # Of the open pull requests for the branch, as last seen. Gitea can't look one up by its commit.
        self._heads: dict[int, str] = {}

    async def check(self) -> list[str]:
        self._standing = await read_standing(self._api, self._branch)
        return self._standing.problems

    def notified(self, headers: Mapping[str, str], body: bytes) -> int | None:
        shown = headers.get("X-Gitea-Signature", "").encode(errors="replace")
        expected = (hmac.new(secret.encode(), body, "sha256") for secret in self._tokens.lines(SECRET_FILE))
        if not any(hmac.compare_digest(shown, each.hexdigest().encode()) for each in expected):
            raise Unauthorized(f"missing or wrong signature: the webhook's secret must be in {SECRET_FILE}")
        delivery = msgspec.json.decode(body, type=wire.Delivery)
        subject = delivery.pull_request or (delivery.issue if delivery.is_pull else None)
        return subject.number if subject else None

    async def updated(self, since: float | None) -> tuple[list[int], float]:
        # With the latest first, an update during the listing repeats an entry, and never hides one.
        path = f"{self._repo}/pulls?sort=recentupdate&state={'open' if since is None else 'all'}"
        found, began, size = {}, None, PAGE if since is None else RECENT_PAGE
        async for pull in self._api.paged(path, list[wire.PullRequest], list, size):
            began = began or self._api.clock
            if since is not None and pull.updated_at.timestamp() < since:
                break
            self._note_head(pull.number, pull)
            found[pull.number] = (pull.updated_at, pull.number)
        return sorted(found, key=found.__getitem__), (began or self._api.clock) - OVERLAP_SECONDS

    async def pull(self, number: int) -> Pull:
        # The head is read first. A push after that shows in the timeline, or at the next look.
        pull = await self._read(number)
        if pull is None:
            return Pull(number=number, state="closed")
        events = await self._api.filtered(f"{self._repo}/issues/{number}/timeline", list[wire.Event])
        reviews = []
        if any(event.type.startswith("review") for event in events):
            reviews = await self._api.filtered(f"{self._repo}/pulls/{number}/reviews", list[wire.Review])
        state: Literal["open", "closed"] = "open" if pull.state == "open" else "closed"
        found = Pull(
            number=number,
            state="merged" if pull.merged else state,
            title=pull.title,
            author=pull.user.login if pull.user else "",
            branch=pull.head.label,
            target=pull.base.label,
            head=pull.head.sha,
            comments=tuple(e.body for e in events if e.type == "comment" and e.by == self._standing.account),
        )
        timeline = rules.Timeline(pull, events, reviews)
        if not timeline.speakers:
            return found
        checks = await self._checks(pull.head.sha)
        own = next((check for check in checks if check.context == rules.CONTEXT), None)
        mergers, blocker = set[str](), ""
        if state == "open":
            rule = await rights.read_protection(self._api, self._branch)
            mergers = {each for each in timeline.speakers if await rights.may_merge(self._api, each, rule)}
            blocker = (
                rules.blocker(pull, rule, reviews, checks)
                or await self._open_dependency(number)
                or await self._protected_file(number, rule)
            )
        return msgspec.structs.replace(
            found,
            signals=timeline.signals(mergers, self._standing.connected_at),
            blocker=blocker,
            status=own and CommitStatus(own.state, own.description, own.target_url),
        )

    async def parent(self, pull: Pull) -> int | None:
        numbers = {head: number for number, head in self._heads.items() if head != pull.head}
        path = f"{self._repo}/pulls/{pull.number}/commits?verification=false&files=false"
        async for commit in self._api.paged(path, list[wire.Commit], list):
            if number := numbers.get(commit.sha):
                await self._read(number)
                if self._heads.get(number) == commit.sha:
                    return number
        return None

    async def set_status(self, commit: str, status: CommitStatus) -> None:
        body = {"state": status.state, "description": status.text, "target_url": status.link}
        await self._api.send("POST", f"{self._repo}/statuses/{commit}", body | {"context": rules.CONTEXT})

    async def comment(self, number: int, text: str) -> None:
        await self._api.send("POST", f"{self._repo}/issues/{number}/comments", {"body": text})

    async def mark_merged(self, number: int, commit: str) -> None:
        path = f"{self._repo}/pulls/{number}"
        try:
            await self._api.send("POST", f"{path}/merge", {"Do": "manually-merged", "MergeCommitID": commit})
        except Refused:
            # Gitea may have noticed the merge by itself.
            if not (await self._api.get(path, wire.PullRequest)).merged:
                raise

    async def _read(self, number: int) -> wire.PullRequest | None:
        pull = await self._api.find(f"{self._repo}/pulls/{number}", wire.PullRequest)
        self._note_head(number, pull)
        return pull

    def _note_head(self, number: int, pull: wire.PullRequest | None) -> None:
        if pull and pull.state == "open" and pull.base.label == self._branch:
            self._heads[number] = pull.head.sha
        else:
            self._heads.pop(number, None)

    async def _checks(self, commit: str) -> list[wire.Check]:
        pages = self._api.paged(
            f"{self._repo}/commits/{commit}/status", wire.Checks, lambda page: page.statuses
        )
        return [check async for check in pages] if commit else []

    async def _protected_file(self, number: int, rule: wire.Protection) -> str:
        """Gitea would refuse the gate's push, and that would hold up the whole queue."""
        if rule.protected_file_patterns:
            async for file in self._api.paged(f"{self._repo}/pulls/{number}/files", list[wire.File], list):
                for path in (file.filename, file.previous_filename):
                    if path and rules.protects(rule, path):
                        return f"it changes {path}, which is a protected file"
        return ""

    async def _open_dependency(self, number: int) -> str:
        path = f"{self._repo}/issues/{number}/dependencies"
        try:
            async for issue in self._api.paged(path, list[wire.Issue], list):
                if issue.state == "open":
                    return f"it depends on #{issue.number}, which is open"
        except Refused as error:
            # The repository has dependencies switched off.
            if error.code != 404:
                raise
        return ""
