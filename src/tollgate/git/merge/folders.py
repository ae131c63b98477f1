"""Looks into a tree by path, and writes edited copies of it."""

import functools
import posixpath
import stat
from collections import deque
from collections.abc import Iterator, Mapping

from tollgate.git.objects import Objects
from tollgate.git.reader import object_id
from tollgate.git.trees import ABSENT, Entry, Listing
from tollgate.runtime.turns import Turns

# The trees of neighbouring builds have nearly all their folders in common.
SHARED_LISTINGS, MOST_SHARED_BYTES = 2048, 2**13
_shared_listing = functools.lru_cache(SHARED_LISTINGS)(Listing)
_EMPTY_TREE = object_id(b"tree", b"")

# Folders that are on disk, by the folder and the edits that each was made of.
EditedFolders = dict[tuple[Entry, tuple[tuple[bytes, Entry], ...]], Entry]


class Folders:
    """One tree, by path."""

    def __init__(self, objects: Objects, id: bytes) -> None:
        self._objects, self.id = objects, id
        self._listings: dict[bytes, Listing] = {}
        self._entries: dict[bytes, Entry] = {}

    def entry(self, path: bytes) -> Entry:
        if not (entry := self._entries.get(path)):
            entry = Entry(stat.S_IFDIR, self.id)
            for name in path.split(b"/"):
                entry = self._listing(entry.id).get(name) if entry.mode == stat.S_IFDIR else ABSENT
            self._entries[path] = entry
        return entry

    def blocker(self, path: bytes) -> bytes | None:
        """A file in it if it is a folder, or the file that has the name of a folder above it."""
        if as_file(self.entry(path)).id:
            return None
        nearest, id = self.folders_to(path)[0]
        if nearest == path:
            return next((file for file, _ in self.files_in(path, id)), path)
        name, slash, _ = path.removeprefix(nearest).lstrip(b"/").partition(b"/")
        return posixpath.join(nearest, name) if slash and self._listing(id).get(name).id else None

    def folders_to(self, folder: bytes) -> list[tuple[bytes, bytes]]:
        """The path and id of each folder on the way to this one that the tree has, deepest first."""
        found, prefix = [(b"", self.id)], b""
        for name in folder.split(b"/"):
            if not is_folder(entry := self._listing(found[-1][1]).get(name)):
                break
            found.append((prefix + name, entry.id))
            prefix += name + b"/"
        return found[::-1]

    def files_in(self, folder: bytes, id: bytes) -> Iterator[tuple[bytes, Entry]]:
        """The shallowest first."""
        pending = deque([(folder, id)])
        while pending:
            folder, id = pending.popleft()
            prefix = folder and folder + b"/"
            for name, entry in self._listing(id).items():
                if is_folder(entry):
                    pending.append((prefix + name, entry.id))
                else:
                    yield prefix + name, entry

    async def write_edited(self, edits: Mapping[bytes, Entry], written: EditedFolders | None = None) -> str:
        """Returns the new tree's id. An edit may remove a whole folder, whatever is edited inside it."""
        folders: dict[bytes, dict[bytes, Entry]] = {b"": {}}
        written, removed, turns = {} if written is None else written, set[bytes](), Turns()
        for path, entry in edits.items():
            if not entry.id and is_folder(self.entry(path)):
                removed.add(path)
            folder, _, name = path.rpartition(b"/")
            above = folder
            while above not in folders:
                folders[above], above = {}, above.rpartition(b"/")[0]
            folders[folder][name] = entry
            await turns.take()
        # Longest path first, so that each folder is written before the one that holds it.
        for folder in sorted(folders, key=len, reverse=True):
            old = self.entry(folder) if folder else Entry(stat.S_IFDIR, self.id)
            if (key := (old, tuple(folders[folder].items()))) not in written:
                written[key] = await self._write(old, folders[folder], turns)
            if folder and folder not in removed:
                above, _, name = folder.rpartition(b"/")
                folders[above][name] = ABSENT if written[key].id == _EMPTY_TREE else written[key]
        return written[key].id.hex()

    async def _write(self, folder: Entry, edits: Mapping[bytes, Entry], turns: Turns) -> Entry:
        listing, pieces = Listing(self._objects.read_tree(folder.id) if is_folder(folder) else b""), []
        for name, entry in edits.items():
            listing.put(name, entry)
            await turns.take()
        for piece in listing.pieces():
            pieces.append(piece)
            await turns.take()
        return Entry(stat.S_IFDIR, bytes.fromhex(self._objects.write_tree(b"".join(pieces))))

    def _listing(self, id: bytes) -> Listing:
        """Not to be edited."""
        if id not in self._listings:
            content = self._objects.read_tree(id)
            self._listings[id] = (_shared_listing if len(content) <= MOST_SHARED_BYTES else Listing)(content)
        return self._listings[id]


def is_folder(entry: Entry) -> bool:
    return stat.S_ISDIR(entry.mode)


def as_file(entry: Entry) -> Entry:
    return ABSENT if is_folder(entry) else entry
