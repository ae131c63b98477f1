"""Removes from a checkout all that its next tree has no place for, looking only where something changed.

`git clean` would leave a nested `.git`, and whatever is in a submodule's directory. And git takes a link to a
directory for the directory itself, if the files behind it look unchanged.

Adding, removing or renaming an entry changes its directory's ctime, which no job can set back. So a
directory is listed only if its ctime or its tree differs from the last checkout's.
"""

import contextlib
import fcntl
import os
import stat
import struct
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from tollgate.git.trees import SUBMODULE
from tollgate.worker.checkout.files import Recursive, remove, run_recursive
from tollgate.worker.checkout.trees import Trees

_GET_FLAGS, _SET_FLAGS = 0x80086601, 0x40086602
# In the letters of `chattr`: s, u, c, S, d, A, D, T and C.
_USERS_FLAGS = 0x8300CF
# Files that decide what git writes for the others.
_RULES = (".gitattributes", ".lfsconfig")


@dataclass(slots=True)
class Folder:
    """A directory of the tree. A submodule's has no id, and what is in it is not this checkout's."""

    id: bytes | None = None
    # The ids of its `_RULES`.
    rules: bytes = b""
    folders: dict[str, "Folder"] = field(default_factory=dict)
    # The commit of each submodule at any depth below it, by path.
    submodules: dict[str, str] = field(default_factory=dict)
    # Git makes no directory for a tree with no file at any depth.
    empty: bool = True
    # Its inode and ctime on the disk, at a time when it held exactly the entries of `id`.
    stamp: tuple[int, int] | None = None
    # Which entries its files were last verified to be. See `verify.py`.
    verified: bytes = b""

    def doubt(self, path: str) -> None:
        """Has the next sweep list that file's directory."""
        folder: Folder | None = self
        for name in path.split("/")[:-1]:
            folder = folder and folder.folders.get(name)
        if folder:
            folder.stamp = None

    def settle(self, root: int, times: Mapping[str, int]) -> None:
        """Gives each directory its time, by its path, and stamps it."""
        pending = [("", self)]
        while pending:
            path, folder = pending.pop()
            os.utime(path or ".", ns=(times[path], times[path]), dir_fd=root, follow_symlinks=False)
            found = os.lstat(path or ".", dir_fd=root)
            folder.stamp = found.st_ino, found.st_ctime_ns
            prefix = path and f"{path}/"
            pending += [(prefix + name, below) for name, below in folder.folders.items() if below.id]


class Permissions(NamedTuple):
    """All that a job can change of a directory, but for its entries."""

    mode: int
    owner: tuple[int, int]
    # Access control lists are among them.
    attributes: dict[str, bytes]
    # These are the flags that `chattr` sets. New files inherit them.
    flags: int

    @classmethod
    def of(cls, folder: int) -> "Permissions":
        found, attributes = os.fstat(folder), {}
        # Some file systems have none.
        with contextlib.suppress(OSError):
            names = (name for name in os.listxattr(folder) if not name.startswith("security."))
            attributes = {name: os.getxattr(folder, name) for name in names}
        return cls(
            stat.S_IMODE(found.st_mode),
            (found.st_uid, found.st_gid),
            attributes,
            _flags(folder) & _USERS_FLAGS,
        )

    def restore(self, descriptor: int) -> None:
        if (found := self.of(descriptor)) == self:
            return
        os.fchown(descriptor, *self.owner)
        os.fchmod(descriptor, self.mode)
        for name in found.attributes.keys() - self.attributes.keys():
            os.removexattr(descriptor, name)
        for name, value in self.attributes.items():
            os.setxattr(descriptor, name, value)
        if found.flags != self.flags:
            flags = _flags(descriptor) & ~_USERS_FLAGS | self.flags
            fcntl.ioctl(descriptor, _SET_FLAGS, struct.pack("I", flags))


def _flags(descriptor: int) -> int:
    # Some file systems have none.
    with contextlib.suppress(OSError):
        return int(struct.unpack("I", fcntl.ioctl(descriptor, _GET_FLAGS, bytes(4)))[0])
    return 0


class Plan:
    """Works out the folders of a tree. Those that the last tree had too are the same objects."""

    def __init__(self, trees: Trees) -> None:
        self.attributes_changed = False
        self._trees = trees

    def of(self, last: Folder | None, tree: bytes) -> Folder:
        return run_recursive(self._plan(last, tree))

    def _plan(self, last: Folder | None, tree: bytes) -> Recursive[Folder]:
        if last and last.id == tree:
            return last
        folder, before = Folder(tree, verified=last.verified if last else b""), last.folders if last else {}
        entries, known = self._trees.entries(tree), {each.id for each in before.values()}
        self._trees.read_ahead({id for kind, id in entries.values() if kind == stat.S_IFDIR} - known)
        for name, (kind, id) in entries.items():
            if kind == stat.S_IFDIR:
                if (below := (yield self._plan(before.get(name), id))).empty:
                    continue
                folder.folders[name] = below
                folder.submodules |= {f"{name}/{path}": commit for path, commit in below.submodules.items()}
            elif kind == SUBMODULE:
                folder.folders[name], folder.submodules[name] = Folder(), id.hex()
            elif name in _RULES:
                folder.rules += id
            folder.empty = False
        if last and last.rules != folder.rules:
            self.attributes_changed = True
        return folder


class Sweep:
    """`handed_over_ns` is when the last job got the checkout. `permissions` are those of a new directory.

    The files in `touched` go whatever their times say.
    """

    def __init__(
        self, trees: Trees, handed_over_ns: int, permissions: Permissions, touched: set[str]
    ) -> None:
        self.removed_any = False
        self._trees = trees
        self._handed_over_ns = handed_over_ns
        self._permissions = permissions
        self._touched = touched

    def run(self, workdir: Path, root: Folder) -> None:
        remove(workdir / ".git")
        for path in self._touched:
            root.doubt(path)
        run_recursive(self._sweep(str(workdir), None, root, ""))

    def _sweep(self, name: str, parent: int | None, folder: Folder, path: str) -> Recursive[None]:
        found = os.lstat(name, dir_fd=parent)
        if folder.stamp != (found.st_ino, found.st_ctime_ns):
            folder.stamp = None
        elif not folder.folders:
            return
        # Going by descriptors, a link swapped in by a job can't lead the worker out of the checkout.
        descriptor = os.open(name, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=parent)
        try:
            if not folder.stamp:
                self._permissions.restore(descriptor)
            for below in folder.folders if folder.stamp else self._clear(descriptor, folder, path):
                yield self._sweep(below, descriptor, folder.folders[below], f"{path}{below}/")
        finally:
            os.close(descriptor)

    def _clear(self, descriptor: int, folder: Folder, path: str) -> list[str]:
        """Returns the directories that stay."""
        if not folder.id:
            # The superproject's git would read it.
            remove(Path(".git"), descriptor)
            return []
        files = {name for name, entry in self._trees.entries(folder.id).items() if entry.is_file}
        kept = []
        for entry in list(os.scandir(descriptor)):
            is_folder = entry.is_dir(follow_symlinks=False)
            if is_folder and entry.name in folder.folders:
                kept.append(entry.name)
            elif is_folder or entry.name not in files or self._was_touched(entry, path):
                remove(Path(entry.name), descriptor)
                self.removed_any = True
        return kept

    def _was_touched(self, entry: os.DirEntry[str], folder: str) -> bool:
        return (
            folder + entry.name in self._touched
            or entry.stat(follow_symlinks=False).st_ctime_ns >= self._handed_over_ns
        )
