"""Makes the commits that jobs compare their trees with.

A job may test only what `git diff $TOLLGATE_BASE HEAD` shows, and a diff compares content. So where a path
must show though base and tree agree on it, as after an undo, the base gets another version of it.

A control's base differs from its tree in each path of the suspect. A file that the suspect adds is not in the
tree, and a job may choke on a path that is missing. Its nearest neighbours in the tree stand in for it.
"""

import asyncio
import functools
import posixpath
import stat
from collections import deque
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from itertools import islice
from typing import NamedTuple

from tollgate.git.commits import parse_landed
from tollgate.git.objects import CACHED_OBJECTS, Objects
from tollgate.git.trees import ABSENT, Difference, Entry, by_name, differences, join_tree

RECENT_LANDINGS = 8
# A stand-in is looked for among this many files.
NEAREST_FILES = 2000
PATHS_PER_TURN = 200

# By path, the files that some work touched.
Touched = Mapping[bytes, Difference]


class StandIn(NamedTuple):
    """Where the neighbours of an added file are a guess, each number takes them from another folder."""

    number: int = 0
    # If as many have failed as there are such folders, it takes none.
    failed: int = 0


NEAREST = StandIn()


def before_recent_landings(objects: Objects, commit: str) -> str:
    """The commit of main from which the gate's last few landings led to this one.

    If someone else made this one, as for a new gate, then anybody's commits count.
    """
    only_landings = _is_landing(objects, commit)
    for _ in range(RECENT_LANDINGS):
        parents = objects.parents_of(commit)
        if not parents or (only_landings and not _is_landing(objects, commit)):
            break
        commit = parents[0]
    return commit


async def touched_between(objects: Objects, old: str, new: str) -> Touched:
    return {changed.path: changed async for changed in _changed_files(objects, old, new)}


async def write_showing(
    objects: Objects, base: str, tree: str, held: Sequence[Touched], also: Sequence[Touched], at: float
) -> str:
    """`base`, or a child of it, that differs from `tree` in all these paths.

    `held` is what the build's changes and the landings since `base` touch. `also` is other work, which the
    tree may lack.
    """
    sides = bytes.fromhex(objects.tree_of(base)), bytes.fromhex(tree)
    shown = {changed.path async for changed in _differing_files(objects, *sides)}
    start, tested, edits = _Tree(objects, sides[0]), _Tree(objects, sides[1]), dict[bytes, Entry]()
    hidden = (
        (touched[path], is_held)
        for is_held, group in ((True, held), (False, also))
        for touched in group
        for path in touched.keys() - shown
    )
    for count, (changed, is_held) in enumerate(hidden, start=1):
        for path, entry in _revealing(tested, changed, is_held=is_held).items():
            if path not in shown and not edits.get(path, ABSENT).id and not start.is_blocked(path):
                edits[path] = entry
        if count % PATHS_PER_TURN == 0:
            await asyncio.sleep(0)
    return _write_child(objects, base, edits, "all that its changes touch", at) if edits else base


def write_empty(objects: Objects, base: str, at: float) -> str:
    """A child of `base` against which every file shows."""
    return objects.write_commit(None, [base], "A base that selects every test\n", at=int(at))


def _revealing(tested: "_Tree", changed: Difference, *, is_held: bool) -> dict[bytes, Entry]:
    """What the base must hold, by path, to show a path on which it agrees with the tree."""
    folder, _, name = changed.path.rpartition(b"/")
    present = tested.listing(folder).get(name, ABSENT)
    old, new = (ABSENT if _is_folder(side) else side for side in (changed.old, changed.new))
    if present.id and not _is_folder(present):
        return {changed.path: old if new == present else new}
    if tested.is_blocked(changed.path):
        return {}
    # A file that was only edited and is now gone has been renamed, and a job may choke on its old name.
    if not new.id or (is_held and not old.id):
        return {changed.path: new if new.id else old}
    # Beyond its own folder, a neighbour is some other package.
    is_near = not is_held and folder and tested.listing(folder)
    return dict.fromkeys(tested.nearest_files(folder, _suffix(changed.path))[:1] if is_near else (), ABSENT)


async def write_base(
    objects: Objects, base: str, tree: str, change: str, fork: str, at: float, stand_in: StandIn = NEAREST
) -> str:
    """A child of `base` that differs from `tree` where `base` does, and where the commit `change` edits.

    `fork` is from `Merger.fork_of`.
    """
    tested, edits = _Tree(objects, bytes.fromhex(tree), stand_in), dict[bytes, Entry]()
    async for changed in _changed_files(objects, fork, change):
        edits |= _selecting(tested, changed.path, ABSENT if _is_folder(changed.new) else changed.new)
    return _write_child(objects, base, edits, change, at)


def _is_landing(objects: Objects, commit: str) -> bool:
    return parse_landed(commit, "", objects.message_of(commit)) is not None


def _changed_files(objects: Objects, *commits: str) -> AsyncIterator[Difference]:
    return _differing_files(objects, *(bytes.fromhex(objects.tree_of(commit)) for commit in commits))


async def _differing_files(objects: Objects, *trees: bytes) -> AsyncIterator[Difference]:
    for count, changed in enumerate(differences(objects.read_tree, *trees), start=1):
        if not changed.is_directory:
            yield changed
        if count % PATHS_PER_TURN == 0:
            await asyncio.sleep(0)


def _write_child(objects: Objects, base: str, edits: Mapping[bytes, Entry], whose: str, at: float) -> str:
    edited = _Tree(objects, bytes.fromhex(objects.tree_of(base))).write_edited(edits)
    return objects.write_commit(edited, [base], f"A base that selects the tests of {whose}\n", at=int(at))


def _selecting(tested: "_Tree", path: bytes, changed: Entry) -> dict[bytes, Entry]:
    """What the base must hold, by path, for a job to select the tests of this path."""
    folder, _, name = path.rpartition(b"/")
    present = tested.listing(folder).get(name)
    if present and not _is_folder(present):
        return {path: ABSENT if changed == present else changed}
    # The base lacks the stand-ins, so they show as added, like the file that they stand in for.
    edits = dict.fromkeys(tested.nearest_files(folder, _suffix(path)), ABSENT)
    if not present and all(_suffix(each) != _suffix(path) for each in edits):
        edits[path] = changed
    return edits


class _Tree:
    def __init__(self, objects: Objects, id: bytes, stand_in: StandIn = NEAREST) -> None:
        self._objects, self._id, self._stand_in = objects, id, stand_in
        self._entries = functools.cache(lambda id: by_name(objects.entries_of(id)))
        self.nearest_files = functools.cache(self._nearest_files)

    def listing(self, folder: bytes) -> dict[bytes, Entry]:
        """Empty if there is no such folder."""
        nearest, id = self._folders_to(folder)[0]
        return self._entries(id) if nearest == folder else {}

    def is_blocked(self, path: bytes) -> bool:
        """Whether it is a folder, or a file has the name of a folder above it."""
        nearest, id = self._folders_to(path)[0]
        name, slash, _ = path.removeprefix(nearest).lstrip(b"/").partition(b"/")
        return nearest == path or bool(slash and name in self._entries(id))

    def _nearest_files(self, folder: bytes, suffix: bytes) -> list[bytes]:
        """Jobs select by folder or by type of file: so one of that folder, and the nearest of that type."""
        found: list[bytes] = []
        for above, id in self._folders_to(folder):
            files = list(islice(self._files_in(above, id), NEAREST_FILES))
            if alike := [path for path in files if _suffix(path) == suffix]:
                return found + (alike[:1] if above == folder else self._choose(above, alike))
            found = found or files[:1]
        return found

    def _choose(self, folder: bytes, files: list[bytes]) -> list[bytes]:
        """The first of these files in one of that folder's entries."""
        firsts: dict[bytes, list[bytes]] = {}
        for path in files:
            firsts.setdefault(path.removeprefix(folder).lstrip(b"/").partition(b"/")[0], [path])
        number, failed = self._stand_in
        return list(firsts.values())[number % len(firsts)] if failed < len(firsts) else []

    def _folders_to(self, folder: bytes) -> list[tuple[bytes, bytes]]:
        """The path and id of each folder on the way to this one that the tree has, deepest first."""
        found = [(b"", self._id)]
        for name in folder.split(b"/"):
            if not _is_folder(entry := self._entries(found[-1][1]).get(name, ABSENT)):
                break
            found.append((posixpath.join(found[-1][0], name), entry.id))
        return found[::-1]

    def _files_in(self, folder: bytes, id: bytes) -> Iterator[bytes]:
        """The shallowest first."""
        pending = deque([(folder, id)])
        while pending:
            folder, id = pending.popleft()
            prefix = folder and folder + b"/"
            files, folders = _files_and_folders(self._objects.entries_of(id))
            yield from (prefix + name for name in files)
            pending += [(prefix + name, id) for name, id in folders]

    def write_edited(self, edits: Mapping[bytes, Entry]) -> str:
        """Returns the new tree's id."""
        folders = {b"": dict(self.listing(b""))}
        for path, entry in edits.items():
            folder, _, name = path.rpartition(b"/")
            above = folder
            while above not in folders:
                folders[above], above = dict(self.listing(above)), above.rpartition(b"/")[0]
            folders[folder][name] = entry
        # Longest path first, so that each folder is written before the one that holds it.
        for folder in sorted(folders, key=len, reverse=True):
            kept = {name: entry for name, entry in folders[folder].items() if entry.id}
            id = self._objects.write_tree(join_tree(kept))
            if folder:
                above, _, name = folder.rpartition(b"/")
                folders[above][name] = Entry(stat.S_IFDIR, bytes.fromhex(id)) if kept else ABSENT
        return id


@functools.lru_cache(CACHED_OBJECTS)
def _files_and_folders(entries: frozenset[bytes]) -> tuple[list[bytes], list[tuple[bytes, bytes]]]:
    """Both by name. A search may go through hundreds of folders, and the next one through the same."""
    ordered = sorted(by_name(entries).items())
    files = [name for name, entry in ordered if not _is_folder(entry)]
    return files, [(name, entry.id) for name, entry in ordered if _is_folder(entry)]


def _is_folder(entry: Entry) -> bool:
    return stat.S_ISDIR(entry.mode)


def _suffix(path: bytes) -> bytes:
    return posixpath.splitext(path)[1]
