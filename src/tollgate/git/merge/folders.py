"""Looks into a tree by path, and writes edited copies of it."""

import functools
import posixpath
import stat
from collections import deque
from collections.abc import Iterator, Mapping

from tollgate.git.objects import CACHED_OBJECTS, Objects
from tollgate.git.trees import ABSENT, Entry, by_name, join_tree


class Folders:
    """One tree, by path."""

    def __init__(self, objects: Objects, id: bytes) -> None:
        self._objects, self._id = objects, id
        self._entries = functools.cache(lambda id: by_name(objects.entries_of(id)))

    def listing(self, folder: bytes) -> dict[bytes, Entry]:
        """Empty if there is no such folder."""
        nearest, id = self.folders_to(folder)[0]
        return self._entries(id) if nearest == folder else {}

    def is_blocked(self, path: bytes) -> bool:
        """Whether it is a folder, or a file has the name of a folder above it."""
        nearest, id = self.folders_to(path)[0]
        name, slash, _ = path.removeprefix(nearest).lstrip(b"/").partition(b"/")
        return nearest == path or bool(slash and name in self._entries(id))

    def folders_to(self, folder: bytes) -> list[tuple[bytes, bytes]]:
        """The path and id of each folder on the way to this one that the tree has, deepest first."""
        found = [(b"", self._id)]
        for name in folder.split(b"/"):
            if not is_folder(entry := self._entries(found[-1][1]).get(name, ABSENT)):
                break
            found.append((posixpath.join(found[-1][0], name), entry.id))
        return found[::-1]

    def files_in(self, folder: bytes, id: bytes) -> Iterator[tuple[bytes, Entry]]:
        """The shallowest first."""
        pending = deque([(folder, id)])
        while pending:
            folder, id = pending.popleft()
            prefix = folder and folder + b"/"
            files, folders = _files_and_folders(self._objects.entries_of(id))
            yield from ((prefix + name, entry) for name, entry in files)
            pending += [(prefix + name, id) for name, id in folders]

    def write_edited(self, edits: Mapping[bytes, Entry]) -> str:
        """Returns the new tree's id. An edit may remove a whole folder, whatever is edited inside it."""
        folders = {b"": dict(self.listing(b""))}
        removed = {path for path, entry in edits.items() if not entry.id and self.listing(path)}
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
            if folder and folder not in removed:
                above, _, name = folder.rpartition(b"/")
                folders[above][name] = Entry(stat.S_IFDIR, bytes.fromhex(id)) if kept else ABSENT
        return id


@functools.lru_cache(CACHED_OBJECTS)
def _files_and_folders(
    entries: frozenset[bytes],
) -> tuple[list[tuple[bytes, Entry]], list[tuple[bytes, bytes]]]:
    """Both by name. A search may go through hundreds of folders, and the next one through the same."""
    ordered = sorted(by_name(entries).items())
    files = [(name, entry) for name, entry in ordered if not is_folder(entry)]
    return files, [(name, entry.id) for name, entry in ordered if is_folder(entry)]


def is_folder(entry: Entry) -> bool:
    return stat.S_ISDIR(entry.mode)
