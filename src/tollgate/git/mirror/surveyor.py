"""Reads what a change's commit says and what it edits, and refuses a tree that no machine could check out.

Each read waits for git, and a burst of approvals needs tens of thousands. So all but a few are made in other
processes. See journal/admission.md.
"""

import asyncio
import stat
from collections.abc import Mapping
from functools import partial
from itertools import chain, islice, zip_longest
from pathlib import Path
from typing import NamedTuple

from tollgate.base.config import Repo
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.core.model import MOST_PATHS
from tollgate.git.command import GitFailed
from tollgate.git.commits import without_fixup
from tollgate.git.mirror.maintenance import Maintenance
from tollgate.git.objects import MOST_TEXT, Objects
from tollgate.git.trees import Difference
from tollgate.runtime.sidecar import Sidecar

# A few trees that name each other many times can stand for billions of files.
MOST_CHANGED = 2_000_000
# So many are compared without a pause for the event loop.
STRIDE = 500
# Linux's limits, in bytes.
LONGEST_NAME = 255
LONGEST_PATH = 4095

# A change to more files and directories would hold up its batch.
QUICKLY_SURVEYED = 5000
# So many changes, each to so many files and directories, take less time than a call of another process.
# A quiet gate then never starts one.
FEW_CHANGES, FEW_FILES = 8, 200
LARGE_AT_ONCE = 2


async def changed_paths(objects: Objects, base: str, commit: str, most: int) -> tuple[str, ...] | None:
    """The changed paths, or a sample of them. None if over `most` files and directories differ."""
    by_folder: dict[bytes, list[bytes]] = {}
    old, new = (bytes.fromhex(objects.tree_of(each)) for each in (base, commit))
    for count, changed in enumerate(objects.differences(old, new), 1):
        if problem := _problem(objects, changed):
            raise TollgateError(f"commit {commit} can't be checked out: {problem}")
        if count > most:
            return None
        if not changed.is_directory:
            paths = by_folder.setdefault(changed.path[: -len(changed.name)], [])
            if len(paths) < MOST_PATHS:
                paths.append(changed.path)
        if count % STRIDE == 0:
            await asyncio.sleep(0)
    return _sample(list(by_folder.values()))


def _problem(objects: Objects, changed: Difference) -> str | None:
    """Git's own check of the objects has found the rest, such as a path through `.git`."""
    path, name, _, new = changed
    if new.id and len(name) > LONGEST_NAME:
        return f"the name of {_shown(path)} has {len(name)} bytes, and file systems take {LONGEST_NAME}"
    if new.id and len(path) > LONGEST_PATH:
        return f"the path {_shown(path)} has {len(path)} bytes, and Linux takes {LONGEST_PATH}"
    if stat.S_ISLNK(new.mode):
        if (size := objects.size_of(new.id)) > LONGEST_PATH:
            return f"the link {_shown(path)} has a target of {size} bytes, and Linux takes {LONGEST_PATH}"
        if not size or b"\0" in objects.read(new.id):
            return f"the target of the symbolic link {_shown(path)} is empty or holds a NUL byte"
    return None


def _shown(path: bytes) -> str:
    text = path.decode(errors="replace")
    return repr(text if len(text) < 120 else f"{text[:80]}...{text[-30:]}")


def _sample(folders: list[list[bytes]]) -> tuple[str, ...]:
    """One path from each directory before a second from any, and directories from all over the tree."""
    if len(folders) > MOST_PATHS:
        folders = [folders[place * len(folders) // MOST_PATHS] for place in range(MOST_PATHS)]
    paths = sorted(islice(filter(None, chain.from_iterable(zip_longest(*folders))), MOST_PATHS))
    return tuple(path[:1000].decode(errors="replace") for path in paths)


class Survey(NamedTuple):
    author: str
    author_address: str
    title: str
    # None if more files and directories differ than were to be looked at.
    paths: tuple[str, ...] | None


# Each commit has a survey, or the reason why it is refused.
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
        most = MOST_CHANGED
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
    """These objects are only read, which needs no setting."""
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
            paths = await changed_paths(objects, base, commit, most)
        except Unavailable:
            raise
        except TollgateError as refusal:
            found[commit] = refusal
        else:
            author, title = objects.author_of(commit)[:MOST_TEXT], without_fixup(objects.title_of(commit))
            found[commit] = Survey(author, objects.author_address_of(commit), title, paths)
    return found
