"""The forge interface over Gitea's API."""

import asyncio
import time
from collections.abc import Mapping, Sequence, Set
from typing import Literal, NamedTuple

import aiohttp
import msgspec
from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.base.config import Config, Gitea
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.forge.ci_reports import CheckSource
from tollgate.forge.gitea import code_owners, issues, news, rights, rules, settings, timeline, wire
from tollgate.forge.gitea.api import PAGE, GiteaApi, Unwritable, segment
from tollgate.forge.gitea.ci_source import GiteaSource
from tollgate.forge.interface import (
    CONTEXT,
    Commits,
    CommitStatus,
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
    unverified,
)
from tollgate.forge.ownership import covers_if_known
from tollgate.forge.timeline import Timeline
from tollgate.forge.webhooks import Comment, require_signature
from tollgate.runtime.tasks import all_of
from tollgate.runtime.tokens import Tokens

# Gitea's times are whole seconds, and one is taken before its transaction commits.
OVERLAP_SECONDS = 3
# Each pull request in a list costs Gitea some git calls, and few change between two syncs.
RECENT_PAGE = 10
JUDGED_AT_ONCE = 8
# GitHub lists no more either.
MOST_COMMITS = 250


class _Reading(NamedTuple):
    pull: wire.PullRequest
    reviews: list[wire.Review]


class GiteaForge:
    name = "gitea"
    # Approvals within a few seconds may change places.
    at_once = 4
    terse = False
    has_spare_quota = True
    standing: Setup

    def __init__(
        self,
        config: Config,
        gitea: Gitea,
        tokens: Tokens,
        session: aiohttp.ClientSession,
        commits: Commits | None,
    ) -> None:
        self._api, self._settings = GiteaApi(gitea, config.security, tokens, session), gitea
        self._repo, self._branch, self._tokens = self._api.repo, config.repo.branch, tokens
        self._is_shared = config.tenant is not None
        self._landing, ci = config.repo, config.ci
        self.ci_source: CheckSource | None = GiteaSource(self._api, gitea, ci) if ci and ci.account else None
        self._commits, self.clock = commits, self._api.clock
        self.heads: dict[int, str] = {}
        self._judging, self._reading = asyncio.Semaphore(JUDGED_AT_ONCE), asyncio.Semaphore(self.at_once)

    @property
    def _context(self) -> str:
        return context_of(self._branch, self.standing.gated)

    async def require_access(self) -> None:
        await settings.require_admin(self._api)
        await settings.require_scopes(self._api)

    async def connect(self, gate_url: str, secret: str, branches: Set[str]) -> None:
        await settings.drop_removed_gates(self._api, gate_url, branches)
        await settings.connect(
            self._api, self._branch, gate_url, secret, has_ci=bool(self.ci_source), is_shared=self._is_shared
        )

    async def check(self) -> Setup:
        self.standing = await settings.read_standing(
            self._api, self._settings, self._landing, has_ci=bool(self.ci_source), is_shared=self._is_shared
        )
        return self.standing

    async def recount_gates(self) -> None:
        gated = await settings.read_gated(self._api, self._branch)
        self.standing = replace(self.standing, gated=gated)

    def notified(self, headers: Mapping[str, str], body: bytes) -> Hint | None:
        require_signature(self._tokens, self.name, headers.get("X-Gitea-Signature", ""), body)
        delivery = msgspec.json.decode(body, type=wire.Delivery)
        # All the gates of an installation share one secret.
        if not (delivery.repository and self._api.is_own(delivery.repository)):
            return None
        return news.in_webhook(delivery, self.clock.earliest(time.time()))

    async def missed(self, since: float) -> list[Hint]:
        """Only its web pages list lost webhooks."""
        return await news.cancels(self._api, since - OVERLAP_SECONDS)

    async def updated(self, since: float | None, most: int | None = None) -> Listing:
        began, found = time.time(), await self._list(since, most)
        # Pages are cut by offset, so one that leaves the list of open pull requests hides another.
        while since is None and (again := await self._list(since, most)).keys() - found.keys():
            found |= again
        since = self.clock.earliest(began) - OVERLAP_SECONDS
        dates = {number: pull.updated_at.timestamp() for number, pull in found.items()}
        return Listing(
            news=sorted(found, key=lambda number: (found[number].updated_at, number)),
            # For one that is closed, the list gives its branch's present head.
            heads={number: pull.head.sha if pull.state == "open" else "" for number, pull in found.items()},
            since=since,
            # Any change may be one. More can come under the same date, so its last listing counts too.
            detours={number: (at, at < since) for number, at in dates.items()},
            dates=dates,
        )

    async def _list(self, since: float | None, most: int | None) -> dict[int, wire.PullRequest]:
        # With the latest first, an update during the listing repeats an entry, and never hides one.
        path = f"{self._repo}/pulls?sort=recentupdate&state={'open' if since is None else 'all'}"
        found = dict[int, wire.PullRequest]()
        async for pull in self._api.paged(path, list[wire.PullRequest], list, RECENT_PAGE if since else PAGE):
            if pull.updated_at.timestamp() < (since or 0) or len(found) == most:
                break
            self._note_head(pull.number, pull)
            found[pull.number] = pull
        return found

    async def pull(self, number: int) -> Pull:
        # The head is read first. A push after that shows in the timeline, or at the next look.
        pull = await self._read(number)
        while pull:
            entries, reviews = await timeline.read(self._api, pull)
            events = timeline.events(pull, entries, reviews)
            heads = [each.commit for each in events if each.kind == "push"]
            is_in_play = (pull.state, pull.base.label) == ("open", self._branch)
            if is_in_play and heads[-1:] == [pull.head.sha] and events[-1].at <= pull.updated_at.timestamp():
                break
            # A request that came meanwhile must not be judged by an older state, since a refusal lasts.
            before, pull = pull, await self._read(number)
            if pull and (pull.state, pull.head.sha, pull.base.label) == (
                before.state,
                before.head.sha,
                before.base.label,
            ):
                break
        if pull is None:
            return Pull(number=number, state="closed")
        comments = {
            each.id: each.updated_at.timestamp()
            for each in entries
            if each and each.type in ("comment", "review") and each.by != self.standing.account
        }
        last_at = max((each.created_at for each in entries if each), default=pull.created_at).timestamp()
        own = (each for each in entries if each and each.by == self.standing.account)
        return replace(
            _outline(pull),
            events=events,
            comments=comments,
            last_entry_at=last_at,
            touched_at=tuple(each.created_at.timestamp() for each in own if each.type == "comment_ref"),
            reading=_Reading(pull, reviews),
        )

    async def ruling(self, pull: Pull, people: set[str]) -> Ruling:
        return await self._ruling(pull, people, await rights.read_protection(self._api, self._branch))

    async def judge(self, numbers: Sequence[int]) -> list[Judged]:
        if not hasattr(self, "standing"):
            await self.check()
        rule = await rights.read_protection(self._api, self._branch)

        async def judge_one(number: int) -> Judged:
            async with self._judging:
                pull = await self.pull(number)
                if (pull.state, pull.target) != ("open", self._branch):
                    return Judged(pull, Ruling())
                return Judged(pull, await self._ruling(pull, Timeline(pull, self._settings).speakers, rule))

        return await all_of(map(judge_one, numbers))

    async def _ruling(self, pull: Pull, people: set[str], rule: wire.Protection) -> Ruling:
        reading: _Reading = pull.reading
        workflows = self._settings.required_workflows or ()
        failed, pending = rules.unmet_checks(
            rule, await self._checks(pull.head), self.standing.gated, workflows
        )
        refusal = (
            rules.refusal(reading.pull, rule, reading.reviews)
            or failed
            or await self._open_dependency(pull.number)
            or await self._guarded_file(pull, rule)
            or await self._unverified_commit(pull, rule)
        )
        return Ruling(
            mergers=frozenset([each for each in people if await rights.may_merge(self._api, each, rule)]),
            restricted=rule.enable_merge_whitelist,
            refusal=refusal,
            is_draft=reading.pull.draft,
            pending=pending,
            unjudged=rules.beyond_judging(self._api.version, rule, self._settings),
        )

    async def histories(self, numbers: Sequence[int]) -> list[History]:
        async def read(number: int) -> History:
            async with self._reading:
                pull = await self.pull(number)
                try:
                    return await self._history(pull) if pull.head else History(pull, [])
                except Unwritable:
                    return History(pull, await self._commits_by_git(pull))
                except ForgeRefused:
                    # Gitea may fail for good, once the branch that it was aimed at is gone.
                    if pull.state == "open":
                        raise
                    return History(pull, [])

        return await all_of(map(read, numbers))

    async def _commits_by_git(self, pull: Pull) -> list[str]:
        assert self._commits
        try:
            return list(await covers_if_known(self._commits, pull.head) or ())
        except Unavailable as error:
            # Only this pull request is unread for that.
            raise ForgeError(f"Gitea can't list the commits of #{pull.number}, and {error}") from None

    async def _history(self, pull: Pull) -> History:
        listed = await self._list_commits(f"pulls/{pull.number}/commits?")
        closed_at = max((each.at for each in pull.events if each.kind == "close"), default=0)
        if pull.state != "open" or not closed_at or pull.head in listed:
            return History(pull, listed)
        # That list misses what was pushed while it was closed, if it was reopened through the API.
        query = f"commits?sha={pull.head}&not={segment(pull.target)}&stat=false&"
        if (found := await self._api.unless_refused(lambda: self._list_commits(query), 404)) is None:
            # The head is only in a fork.
            return History(pull, listed, unlisted_since=closed_at)
        return History(pull, found)

    async def _list_commits(self, query: str) -> list[str]:
        path, commits = f"{self._repo}/{query}verification=false&files=false", []
        async for commit in self._api.paged(path, list[wire.Commit], list):
            commits.append(commit.sha)
            if len(commits) == MOST_COMMITS:
                break
        return commits

    async def pushes(self, pulls: Sequence[Pull], since: float) -> list[list[Push]]:
        logs = {
            fork: await news.pushes_by_ref(self._api, fork, since) for fork in {each.fork for each in pulls}
        }
        return [logs[each.fork].get(f"refs/heads/{each.branch}", []) for each in pulls]

    async def pushes_to_main(self, since: float) -> list[Push]:
        log = await news.pushes_by_ref(self._api, "", since - OVERLAP_SECONDS)
        return log.get(f"refs/heads/{self._branch}", [])

    async def may_write(self, login: str) -> bool:
        return await rights.may_merge(self._api, login, wire.Protection())

    async def login_of(self, account: int) -> str:
        path = f"/users/search?uid={account}"
        found = await self._api.unless_refused(lambda: self._api.get(path, wire.FoundUsers), 403, 404)
        return next((each.login for each in found.data or () if each.id == account), "") if found else ""

    async def status(self, pull: Pull) -> CommitStatus | None:
        shown = {check.context: check for check in await self._checks(pull.head)}
        # What the gate wrote before it had a neighbour is not written again.
        if not (check := shown.get(self._context) or shown.get(CONTEXT)):
            return None
        return CommitStatus(check.state, check.description, check.target_url)

    async def set_status(self, commit: str, status: CommitStatus) -> None:
        body = {"state": status.state, "description": status.text, "target_url": status.link}
        await self._api.send("POST", f"{self._repo}/statuses/{commit}", body | {"context": self._context})

    async def comment(self, number: int, text: str, *, minor: bool = False) -> None:
        reply = await self._api.send("POST", f"{self._repo}/issues/{number}/comments", {"body": text})
        # Once renamed, the gate would not know its own comments, and each would set off another.
        if writer := msgspec.json.decode(reply, type=Comment).user:
            self.standing = replace(self.standing, account=writer.login)

    async def edit_comment(self, comment: Event, text: str) -> None:
        await self._api.send("PATCH", f"{self._repo}/issues/comments/{comment.id}", {"body": text})

    async def close_issues(self, pull: Pull) -> None:
        said = [pull.title, pull.reading.pull.body, *(each.text for each in pull.events)]
        await issues.close_fixed(self._api, pull.reading.pull, "\n".join(said))

    async def mark_merged(self, pull: Pull, change: ChangeView) -> None:
        path, commit = f"{self._repo}/pulls/{pull.number}", change.merged_as or change.commit
        try:
            await self._api.send("POST", f"{path}/merge", {"Do": "manually-merged", "MergeCommitID": commit})
        except ForgeRefused:
            # Gitea may have noticed the merge by itself.
            if not (await self._api.get(path, wire.PullRequest)).merged:
                raise

    async def _read(self, number: int) -> wire.PullRequest | None:
        # With pull requests switched off, every one of them answers 404, and so does their list.
        pulls = f"{self._repo}/pulls"
        pull = await self._api.find(f"{pulls}/{number}", wire.PullRequest, within=f"{pulls}?limit=1")
        # For a closed one Gitea gives the branch's present head, which may have gone on to other work.
        if pull and pull.state != "open":
            for ref in (
                await self._api.find(f"{self._repo}/git/refs/pull/{number}/head", list[wire.Ref]) or ()
            ):
                pull.head.sha = ref.object.sha
        self._note_head(number, pull)
        return pull

    def _note_head(self, number: int, pull: wire.PullRequest | None) -> None:
        if pull and pull.state == "open" and pull.base.label == self._branch:
            self.heads[number] = pull.head.sha
        else:
            self.heads.pop(number, None)

    async def _checks(self, commit: str) -> list[wire.Check]:
        pages = self._api.paged(
            f"{self._repo}/commits/{commit}/status", wire.Checks, lambda page: page.statuses
        )
        return [check async for check in pages] if commit else []

    async def _guarded_file(self, pull: Pull, rule: wire.Protection) -> str:
        if not (rule.protected_file_patterns or rule.block_on_codeowner_reviews):
            return ""
        # Gitea's own list costs a whole diff for each page, and leaves some files out.
        assert self._commits
        try:
            paths = await self._commits.changed_paths(pull.head)
        except Unavailable:
            raise
        except TollgateError as refusal:
            return str(refusal)
        # Gitea would refuse the gate's push, and that would hold up the whole queue.
        if path := await asyncio.to_thread(rules.first_protected, rule, paths):
            return f"it changes {path}, which is a protected file"
        return await code_owners.blocker(self._api, pull, rule, pull.reading.reviews, paths)

    async def _unverified_commit(self, pull: Pull, rule: wire.Protection) -> str:
        """Gitea would refuse the gate's push. A squash lands none of the author's commits."""
        if not rule.require_signed_commits or self._landing.merge_method != "merge":
            return ""
        path = f"{self._repo}/commits?sha={pull.head}&not={segment(f'refs/heads/{self._branch}')}"
        commits = self._api.paged(f"{path}&stat=false&files=false", list[wire.VerifiedCommit], list)
        try:
            async for each in commits:
                if not each.commit.verification.verified:
                    return unverified(each.sha)
        except Unwritable:
            return "Gitea can't show whether its commits are signed: correct any impossible date in them"
        return ""

    async def _open_dependency(self, number: int) -> str:
        path = f"{self._repo}/issues/{number}/dependencies"

        async def read() -> str:
            async for issue in self._api.paged(path, list[wire.Issue], list):
                if issue.state == "open":
                    return f"it depends on #{issue.number}, which is open"
                if issue.state != "closed":
                    return "it depends on an issue that the gate can't see: let its account read that issue"
            return ""

        # A repository with dependencies switched off answers 404.
        return await self._api.unless_refused(read, 404) or ""


def _outline(pull: wire.PullRequest) -> Pull:
    state: Literal["open", "closed"] = "open" if pull.state == "open" else "closed"
    return Pull(
        number=pull.number,
        state="merged" if pull.merged else state,
        title=pull.title,
        author=pull.user.login if pull.user else "",
        labels=tuple(each.name for each in pull.labels or ()),
        branch=pull.head.label,
        target=pull.base.label,
        head=pull.head.sha,
        opened_at=pull.created_at.timestamp(),
        merged_as=pull.merge_commit_sha or "",
        merged_by=pull.merged_by.login if pull.merged_by else "",
        fork=pull.head.repo.full_name if pull.head.repo and pull.head.repo != pull.base.repo else "",
    )
