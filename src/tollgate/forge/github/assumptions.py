"""Tries what the gate assumes of GitHub and its documentation does not promise. Main is not touched.

It works on scratch branches with no files, so no workflow runs, and leaves two closed pull requests behind.
"""

import asyncio
import contextlib
import secrets
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

from tollgate.base.config import Config, GitHub
from tollgate.base.errors import TollgateError
from tollgate.forge.github import events, rules, settings, wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.forge import GitHubForge
from tollgate.forge.github.news import list_pulls
from tollgate.forge.interface import CommitStatus
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.pins import FEW, MOST_EDITED
from tollgate.runtime.tokens import Tokens

# The most that a landing holds: the pins that it drops, those that it gathers, and a few more.
REFS = 2 * MOST_EDITED + FEW
POLL_SECONDS = 2
TITLE = "Tollgate's check of this repository"


class Trial:
    def __init__(self, config: Config, github: GitHub, api: GitHubApi) -> None:
        self._config, self._api, self._timeout_seconds = config, api, 4 * github.sync_seconds
        self._forge = GitHubForge(config, github, Tokens(config.security.tokens_dir), api)
        self._name = f"tollgate-check/{secrets.token_hex(4)}"
        self._commits: dict[str, str] = {}
        self._pushed: list[str] = []
        self._numbers: list[int] = []

    @contextlib.asynccontextmanager
    async def steps(self) -> AsyncIterator[dict[str, Callable[[], Awaitable[str]]]]:
        """To be run in order. Each says what held, or raises with what did not and what follows from that."""
        async with self._empty_mirror() as self._mirror:
            try:
                yield {
                    "review decision": self._review_decision,
                    "unchanged replies": self._unchanged_replies,
                    "custom refs": self._custom_refs,
                    "pull requests": self._pull_requests,
                    "push times": self._push_times,
                    "check runs": self._check_runs,
                    "carried merges": self._carried_merges,
                    "forks": self._forks,
                }
            finally:
                with contextlib.suppress(TollgateError):
                    await self._delete_refs()

    async def _review_decision(self) -> str:
        repo = self._config.repo
        protection = (await settings.read_branch(self._api, repo.branch)).protection
        if not (await rules.read_rules(self._api, repo, protection)).reviewed:
            return f"not needed, as {repo.branch} requires no review"
        listing = await list_pulls(self._api, states=["OPEN"], size=100)
        pulls = [each for each in listing.shown if each.base_ref_name == repo.branch]
        if silent := [each.number for each in pulls if not (each.review_decision or each.is_draft)]:
            raise TollgateError(
                f"GitHub does not say whether #{silent[0]} has its required reviews, so it can't be queued:"
                " require at least one approval, in a classic protection rule if a ruleset does not do"
            )
        return (
            f"given for {len(pulls)} open pull requests" if pulls else "not tried: open a pull request first"
        )

    async def _unchanged_replies(self) -> str:
        # A running gate shares the quota, so one free call in three is proof enough.
        for _ in range(4):
            before = self._api.limits.used("core")
            await self._api.all(
                f"{self._api.repo}/rules/branches/{self._name.replace('/', '-')}", list[wire.Rule]
            )
            if before and before == self._api.limits.used("core"):
                return "they cost no quota"
        if not self._api.limits.used("core"):
            return "this server has no quota"
        raise TollgateError("they count against the quota, so progress is shown less often under load")

    async def _custom_refs(self) -> str:
        objects, commits = self._mirror.objects, self._commits
        commits["base"] = objects.write_commit(None, [], f"{TITLE}: {self._name}\n")
        commits |= {
            name: objects.write_commit(None, [commits["base"]], f"{TITLE}: {name}\n") for name in "ab"
        }
        refs = {f"refs/heads/{self._name}/{name}": commit for name, commit in commits.items()}
        custom = f"refs/{self._name.replace('-', '/')}"
        refs |= {f"{custom}/{number}": commits["base"] for number in range(REFS)}
        refs[f"{custom}/tag"] = objects.write_tag("tag", commits["base"], TITLE)
        await self._mirror.push("--atomic", *(f"{target}:{name}" for name, target in refs.items()))
        self._pushed = list(refs)
        return f"one atomic push takes {len(refs)} refs, a tag object among them"

    async def _pull_requests(self) -> str:
        if not self._pushed:
            raise TollgateError("not tried, as the scratch branches could not be pushed")
        for name in "ab":
            ends = {"head": f"{self._name}/{name}", "base": f"{self._name}/base"}
            text = {"title": TITLE, "body": "Made by `tollgate check`, which also closes it."}
            self._numbers.append(
                (await self._api.send("POST", f"{self._api.repo}/pulls", ends | text))["number"]
            )
        if (await self._forge.pull(self._first)).head != self._commits["a"]:
            raise TollgateError("a pull request does not show the head that was pushed")
        return "the App may read all that the gate asks of one"

    async def _push_times(self) -> str:
        pull = (await self._forge.pull(self._first)).reading
        if not await self._comes_true(lambda: events.pushed_at(self._api, pull)):
            raise TollgateError(
                "GitHub does not say when a commit was pushed: /merge needs a review or its id"
            )
        return "GitHub says when a head was pushed, which ties /merge to one commit"

    async def _check_runs(self) -> str:
        number, link = self._first, self._config.dashboard_url or self._api.client.base_url
        for status in (CommitStatus("pending", "Trying", link), CommitStatus("success", "Tried", link)):
            await self._forge.set_status(self._commits["a"], status)

        async def shows() -> bool:
            return await self._forge.status(await self._forge.pull(number)) == status

        if not await self._comes_true(shows):
            raise TollgateError("the gate can't read its own check run back, so it would keep writing it")
        return "one is made, updated and read back"

    async def _carried_merges(self) -> str:
        numbers = [self._first, *self._numbers[1:]]
        merge = self._mirror.objects.write_commit(None, list(self._commits.values()), f"{TITLE}: merge\n")
        await self._mirror.push(f"{merge}:refs/heads/{self._name}/base")

        async def merged() -> bool:
            return all([(await self._forge.pull(number)).state == "merged" for number in numbers])

        if not await self._comes_true(merged):
            raise TollgateError(
                "two pull requests that landed in one commit, on a scratch branch, did not turn merged:"
                " those that GitHub misses will end as closed. queue.max_carry = 1 may avoid that"
            )
        return "two pull requests that land in one commit both turn merged, on any branch"

    async def _forks(self) -> str:
        """Once its branch is gone, a head is held only by refs/pull/N/head, as a fork's is."""
        number = self._first
        await self._delete_refs()
        async with self._empty_mirror() as mirror:
            if await mirror.fetch([self._commits["a"]]):
                raise TollgateError(f"#{number}'s head can't be fetched by its id: forks can't be queued")
        return "a head that no branch holds can be fetched by its id"

    @property
    def _first(self) -> int:
        if not self._numbers:
            raise TollgateError("not tried, as no pull request could be opened")
        return self._numbers[0]

    async def _delete_refs(self) -> None:
        if self._pushed:
            await self._mirror.push(*(f":{name}" for name in self._pushed))
            self._pushed = []

    async def _comes_true(self, condition: Callable[[], Awaitable[object]]) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._timeout_seconds):
                while not await condition():
                    await asyncio.sleep(POLL_SECONDS)
                return True
        return False

    @contextlib.asynccontextmanager
    async def _empty_mirror(self) -> AsyncIterator[Mirror]:
        with tempfile.TemporaryDirectory(prefix="tollgate-check-") as scratch:
            mirror = Mirror(Path(scratch), self._config.repo, self._api.app.for_git)
            await mirror.open()
            try:
                yield mirror
            finally:
                await mirror.close()
