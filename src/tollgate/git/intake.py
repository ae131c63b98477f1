"""Brings commits from the origin into the mirror by their ids, if git finds nothing wrong with them."""

import asyncio
import re
import tempfile
from collections.abc import Iterable
from pathlib import Path

from tollgate.errors import TollgateError
from tollgate.git.command import GitFailed, git, init_bare
from tollgate.git.remote import OriginDown, Remote
from tollgate.git.upkeep import Upkeep
from tollgate.tasks import race

ARRIVAL_POLL_SECONDS = 0.005
MOST_FETCHED_AT_ONCE = 500
_REFUSED_COMMIT = re.compile(r"not our ref|unadvertised object|couldn't find remote ref|no such remote ref")
_MALFORMED = re.compile(r"fsck error|bad revision")


class Intake:
    def __init__(self, remote: Remote, upkeep: Upkeep) -> None:
        self._remote, self._upkeep, self._from_origin = remote, upkeep, upkeep.from_origin

    async def fetch(self, commits: Iterable[str]) -> dict[str, TollgateError]:
        """Brings in those that never came from the origin. Returns what is wrong with any others."""
        problems: dict[str, TollgateError] = {}
        wanted = []
        for commit in dict.fromkeys(commits):
            if re.fullmatch(r"[0-9a-f]{40}", commit) and commit.strip("0"):
                wanted.append(commit)
            else:
                problems[commit] = TollgateError("commit must be a full id: 40 lower-case hex digits")
        for first in range(0, len(wanted), MOST_FETCHED_AT_ONCE):
            problems |= await self._fetch_missing(wanted[first : first + MOST_FETCHED_AT_ONCE])
            await asyncio.sleep(0)
        return problems

    async def _fetch_missing(self, commits: list[str]) -> dict[str, TollgateError]:
        kinds = {commit: self._from_origin.kind(commit) for commit in commits}
        missing = [commit for commit, kind in kinds.items() if not kind]
        problems = await self._fetch_commits(missing) if missing else {}
        for commit, known in kinds.items():
            if commit not in problems and (kind := known or self._from_origin.kind(commit)) != "commit":
                if not kind:
                    await self._upkeep.repair()
                    raise GitFailed(f"the mirror can't read {commit}, which it has just fetched")
                problems[commit] = TollgateError(f"{commit} is a {kind}, not a commit")
        return problems

    async def _fetch_commits(self, commits: list[str]) -> dict[str, TollgateError]:
        try:
            await self._fetch_checked(commits)
        except OriginDown as error:
            absent = _REFUSED_COMMIT.search(str(error))
            if not (absent or _MALFORMED.search(str(error))):
                raise
            if len(commits) > 1:
                half = len(commits) // 2
                return await self._fetch_commits(commits[:half]) | await self._fetch_commits(commits[half:])
            detail = str(error).partition(": ")[2]
            why = "is not on the origin: push it first" if absent else f"is refused by git: {detail}"
            return {commits[0]: TollgateError(f"commit {commits[0]} {why}")}
        return {}

    async def _fetch_checked(self, commits: list[str]) -> None:
        """Git checks each object, and that all it names are here, before the pack joins the mirror.

        That keeps out what no worker could check out, such as a path through `.git`. It also makes needless
        the walk of the whole tree with which git ends a fetch, and which is most of its cost.
        `fetch.fsckObjects` would not do: it makes some of its checks only once the pack is in place.
        """
        fetched = self._upkeep.fetched
        try:
            with tempfile.TemporaryDirectory(dir=self._upkeep.scratch, ignore_cleanup_errors=True) as folder:
                init_bare(quarantine := Path(folder), borrow_from=fetched)
                await race(self._remote.fetch(quarantine, *commits), _pack_arrives(quarantine))
                for index in _indexes(quarantine):
                    pack = index.with_suffix(".pack")
                    await git(quarantine, "index-pack", "--verify", "--strict", "--threads=1", str(pack))
                    for file in (pack, index):
                        file.replace(fetched / "objects/pack" / file.name)
        except (GitFailed, OSError) as error:
            raise OriginDown(f"can't take the origin's objects: {error}") from None


def _indexes(git_dir: Path) -> list[Path]:
    """A pack is whole once its index is there."""
    return list(git_dir.glob("objects/pack/pack-*.idx"))


async def _pack_arrives(git_dir: Path) -> None:
    while not _indexes(git_dir):
        await asyncio.sleep(ARRIVAL_POLL_SECONDS)
