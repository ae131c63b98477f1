"""Looks into a tree by path, and writes edited copies of it."""

import functools
import stat
from collections.abc import Mapping

from tollgate.git.objects import Objects
from tollgate.git.trees import ABSENT, EMPTY_TREE, Entry, Listing
from tollgate.runtime.turns import Turns

# The trees of neighbouring builds have nearly all their folders in common.
SHARED_LISTINGS, MOST_SHARED_BYTES = 2048, 2**13
_shared_listing = functools.lru_cache(SHARED_LISTINGS)(Listing)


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

    async def write_edited(self, edits: Mapping[bytes, Entry]) -> str:
        """Returns the new tree's id. Each edit is of a file that the tree has."""
        folders: dict[bytes, dict[bytes, Entry]] = {b"": {}}
        for path, entry in edits.items():
            folder, _, name = path.rpartition(b"/")
            above = folder
            while above not in folders:
                folders[above], above = {}, above.rpartition(b"/")[0]
            folders[folder][name] = entry
        turns = Turns()
        # Longest path first, so that each folder is written before the one that holds it.
        for folder in sorted(folders.keys() - {b""}, key=len, reverse=True):
            written = await self._write(self.entry(folder).id, folders[folder], turns)
            above, _, name = folder.rpartition(b"/")
            folders[above][name] = ABSENT if written.id.hex() == EMPTY_TREE else written
        return (await self._write(self.id, folders[b""], turns)).id.hex()

    async def _write(self, folder: bytes, edits: Mapping[bytes, Entry], turns: Turns) -> Entry:
        listing, pieces = Listing(self._objects.read_tree(folder)), []
        for name, entry in edits.items():
            listing.put(name, entry)
            await turns.take()
        for piece in listing.pieces():
            pieces.append(piece)
            await turns.take()
        return Entry(stat.S_IFDIR, bytes.fromhex(self._objects.write_tree(b"".join(pieces))))

    def _listing(self, id: bytes) -> Listing:
        """The result may be shared, so it must not be edited."""
        if id not in self._listings:
            content = self._objects.read_tree(id)
            self._listings[id] = (_shared_listing if len(content) <= MOST_SHARED_BYTES else Listing)(content)
        return self._listings[id]


def is_folder(entry: Entry) -> bool:
    return stat.S_ISDIR(entry.mode)


def as_file(entry: Entry) -> Entry:
    return ABSENT if is_folder(entry) else entry
