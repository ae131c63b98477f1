"""Reads what a change's commit says and what it edits. All but a few reads are made in other processes.

Each read waits for git, and a burst of approvals needs tens of thousands. See journal/admission.md.
"""

import asyncio
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

from tollgate.base.config import Repo
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.git.command import GitFailed
from tollgate.git.commits import without_fixup
from tollgate.git.mirror import path_check
from tollgate.git.mirror.maintenance import Maintenance
from tollgate.git.objects import MOST_TEXT, Objects
from tollgate.runtime.sidecar import Sidecar

# A change to more files and directories would hold up its batch.
QUICKLY_SURVEYED = 5000
# So many changes, each to so many files and directories, take less time than a call of another process.
# A quiet gate then never starts one.
FEW_CHANGES, FEW_FILES = 8, 200
LARGE_AT_ONCE = 2


class Survey(NamedTuple):
    author: str
    author_address: str
    title: str
    # None if more files and directories differ than were to be looked at.
    paths: tuple[str, ...] | None


# By commit.
Surveys = dict[str, Survey | TollgateError]


class Surveyor:
    def __init__(self, maintenance: Maintenance) -> None:
        self._objects, self._git_dir = maintenance.objects, maintenance.git_dir
        self._sidecar = maintenance.sidecar(_objects_in)
        self._large = asyncio.Semaphore(LARGE_AT_ONCE)

    async def quickly(self, bases: Mapping[str, str]) -> Surveys:
        """Compares each commit with its base. A large change gets no paths, and is left to `whole`."""
        found: Surveys = {}
        if len(bases) <= FEW_CHANGES:
            found = await _survey(self._objects, bases, min(FEW_FILES, QUICKLY_SURVEYED))
        if left := {commit: base for commit, base in bases.items() if _is_unfinished(found.get(commit))}:
            found |= await self._call(self._sidecar, left, QUICKLY_SURVEYED)
        return found

    async def whole(self, base: str, commit: str) -> tuple[str, ...]:
        """It may take many seconds, so it has a process to itself."""
        most = path_check.MOST_CHANGED
        async with self._large:
            sidecar = Sidecar(partial(_objects_in, self._git_dir))
            try:
                found = (await self._call(sidecar, {commit: base}, most))[commit]
            finally:
                await sidecar.close()
        if isinstance(found, TollgateError):
            raise found
        if found.paths is None:
            raise TollgateError(
                f"commit {commit} changes over {most:,} files and directories: approve it in parts"
            )
        return found.paths

    async def _call(self, sidecar: Sidecar[Objects], bases: Mapping[str, str], most: int) -> Surveys:
        try:
            return await sidecar.call(_survey_and_close, bases, most)
        except GitFailed as error:
            self._objects.suspect = repr(error)
            raise


def _is_unfinished(found: Survey | TollgateError | None) -> bool:
    return found is None or (isinstance(found, Survey) and found.paths is None)


def _objects_in(git_dir: Path) -> Objects:
    """Only for reading, which needs no setting."""
    return Objects(git_dir, Repo(url=str(git_dir)))


async def _survey_and_close(objects: Objects, bases: Mapping[str, str], most: int) -> Surveys:
    """Another process is not told when packs are deleted."""
    try:
        return await _survey(objects, bases, most)
    finally:
        objects.close()


async def _survey(objects: Objects, bases: Mapping[str, str], most: int) -> Surveys:
    found: Surveys = {}
    for commit, base in bases.items():
        try:
            paths = await path_check.changed_paths(objects, base, commit, most)
        except Unavailable:
            raise
        except TollgateError as refusal:
            found[commit] = refusal
        else:
            author, title = objects.author_of(commit)[:MOST_TEXT], without_fixup(objects.title_of(commit))
            found[commit] = Survey(author, objects.author_address_of(commit), title, paths)
    return found
