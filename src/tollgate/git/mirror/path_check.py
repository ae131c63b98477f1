"""Walks what a commit changes: to name its paths, and to refuse a tree that no machine could check out."""

import asyncio
import stat
from itertools import chain, islice, zip_longest

from tollgate.base.errors import TollgateError
from tollgate.git.objects import Objects
from tollgate.git.trees import Difference

MOST_PATHS = 100
# A few trees that name each other many times can stand for billions of files.
MOST_CHANGED = 2_000_000
# So many are compared without a pause for the event loop.
STRIDE = 500
# Linux's limits, in bytes.
LONGEST_NAME = 255
LONGEST_PATH = 4095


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
