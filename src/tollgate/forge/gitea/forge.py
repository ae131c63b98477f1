"""The forge interface over Gitea's API."""

import hmac
from collections.abc import Mapping
from typing import Literal

import aiohttp
import msgspec

from tollgate.config import Config, Gitea
from tollgate.forge.gitea import rules, wire
from tollgate.forge.gitea.api import PAGE, GiteaApi, Refused, segment
from tollgate.forge.gitea.settings import SECRET_FILE, Standing, read_standing
from tollgate.forge.interface import CommitStatus, ForgeError, Pull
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
        # Asked for in pages, the timeline is filtered after it is cut, so an empty page is not its end.
        events = await self._api.all(f"{self._repo}/issues/{number}/timeline", list[wire.Event])
        reviews = []
        if any(event.type.startswith("review") for event in events):
            reviews = await self._api.all(f"{self._repo}/pulls/{number}/reviews", list[wire.Review])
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
            rule = await self._protection()
            mergers = {login for login in timeline.speakers if await self._may_merge(login, rule)}
            blocker = rules.blocker(pull, rule, reviews, checks) or await self._open_dependency(number)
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

    async def _protection(self) -> wire.Protection:
        branch = await self._api.get(f"{self._repo}/branches/{segment(self._branch)}", wire.Branch)
        rules_there = await self._api.all(f"{self._repo}/branch_protections", list[wire.Protection])
        if not branch.protected:
            return wire.Protection()
        for rule in rules_there:
            if rule.rule_name == branch.effective_branch_protection_name:
                return rule
        raise ForgeError(f"Gitea does not say which rule protects {self._branch}")

    async def _checks(self, commit: str) -> list[wire.Check]:
        pages = self._api.paged(
            f"{self._repo}/commits/{commit}/status", wire.Checks, lambda page: page.statuses
        )
        return [check async for check in pages] if commit else []

    async def _may_merge(self, login: str, rule: wire.Protection) -> bool:
        path = f"{self._repo}/collaborators/{segment(login)}/permission"
        access = await self._api.find(path, wire.Access) if login else None
        if access is None or access.permission not in ("write", "admin", "owner"):
            return False
        if not rule.enable_merge_whitelist or login in (rule.merge_whitelist_usernames or ()):
            return True
        for name in rule.merge_whitelist_teams or ():
            team = await self._api.get(f"{self._repo}/teams/{segment(name)}", wire.Team)
            if await self._api.find(f"/teams/{team.id}/members/{segment(login)}", wire.User):
                return True
        return False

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
