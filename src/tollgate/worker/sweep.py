"""Removes from a checkout all that its next tree has no place for, looking only where something changed.

`git clean` would leave a nested `.git`, and whatever is in a submodule's directory. And git takes a link to a
directory for the directory itself, if the files behind it look unchanged.

Adding, removing or renaming an entry changes its directory's ctime, which no job can set back. So a
directory is listed only if its ctime or its tree differs from the last checkout's.
"""

import contextlib
import functools
import os
import re
import shutil
import stat
from dataclasses import dataclass, field
from pathlib import Path

import pygit2

from tollgate.git.command import GitFailed

_ENTRY = re.compile(rb"(\d+) ([^\0]+)\0(.{20})", re.DOTALL)
_TREE, _SUBMODULE = b"40000", b"160000"
_SECOND = 10**9


@dataclass(slots=True)
class Folder:
    """A directory of the tree. A submodule's has no id, and no entries."""

    id: bytes | None = None
    # The id of its `.gitattributes`.
    attributes: bytes | None = None
    folders: dict[str, "Folder"] = field(default_factory=dict)
    # Its inode and ctime on the disk, at a time when it held exactly the entries of `id`.
    stamp: tuple[int, int] | None = None

    def settle(self, path: str, handed_over_ns: int) -> None:
        """Stamps what git has just filled. Git counts in whole seconds, so the last stays in doubt."""
        if self.stamp is None:
            found = os.lstat(path)
            if found.st_ctime_ns // _SECOND < handed_over_ns // _SECOND:
                self.stamp = found.st_ino, found.st_ctime_ns
        for name, folder in self.folders.items():
            if folder.folders or folder.stamp is None:
                folder.settle(f"{path}/{name}", handed_over_ns)


class Sweep:
    """`handed_over_ns` is when the last job got the checkout, and `mode` is that of a new directory."""

    def __init__(self, cache_dir: Path, handed_over_ns: int, mode: int) -> None:
        self.attributes_changed = False
        self.removed_any = False
        self._objects_dir = str(cache_dir / "objects")
        self._handed_over_ns = handed_over_ns
        self._mode = mode

    def run(self, workdir: Path, last: Folder | None, tree: str) -> Folder:
        remove(workdir / ".git")
        root = self._plan(last, bytes.fromhex(tree))
        self._sweep(str(workdir), None, root)
        return root

    @functools.cached_property
    def _objects(self) -> pygit2.Odb:
        return pygit2.Odb(self._objects_dir)

    def _entries(self, tree: bytes | None, retry: bool = True) -> list[tuple[bytes, bytes, bytes]]:
        try:
            return _ENTRY.findall(self._objects.read(pygit2.Oid(tree))[1]) if tree else []
        except (KeyError, ValueError, OSError, pygit2.GitError) as error:
            if not retry:
                raise GitFailed(f"can't read a tree: {error}") from None
        # Another worker may have been joining the packs.
        self.__dict__.pop("_objects", None)
        return self._entries(tree, retry=False)

    def _plan(self, last: Folder | None, tree: bytes | None) -> Folder:
        if last and last.id == tree:
            return last
        folder, before = Folder(tree), last.folders if last else {}
        for mode, raw_name, id in self._entries(tree):
            if raw_name == b".gitattributes":
                folder.attributes = id
            if (kind := mode.lstrip(b"0")) in (_TREE, _SUBMODULE):
                name = os.fsdecode(raw_name)
                folder.folders[name] = self._plan(before.get(name), id if kind == _TREE else None)
        if last and last.attributes != folder.attributes:
            self.attributes_changed = True
        return folder

    def _sweep(self, name: str, parent: int | None, folder: Folder) -> None:
        found = os.lstat(name, dir_fd=parent)
        if folder.stamp != (found.st_ino, found.st_ctime_ns):
            folder.stamp = None
        elif not folder.folders:
            return
        # Going by descriptors, a link swapped in by a job can't lead the worker out of the checkout.
        descriptor = os.open(name, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=parent)
        try:
            if found.st_mode != self._mode:
                os.fchmod(descriptor, stat.S_IMODE(self._mode))
            for below in folder.folders if folder.stamp else self._clear(descriptor, folder):
                self._sweep(below, descriptor, folder.folders[below])
        finally:
            os.close(descriptor)

    def _clear(self, descriptor: int, folder: Folder) -> list[str]:
        """Returns the directories that stay."""
        files = {os.fsdecode(name) for _, name, _ in self._entries(folder.id)} - folder.folders.keys()
        kept = []
        for entry in list(os.scandir(descriptor)):
            is_folder = entry.is_dir(follow_symlinks=False)
            if is_folder and entry.name in folder.folders:
                kept.append(entry.name)
            elif is_folder or entry.name not in files or self._touched(entry):
                remove(Path(entry.name), descriptor)
                self.removed_any = True
        return kept

    def _touched(self, entry: os.DirEntry[str]) -> bool:
        """Within the second of its writing, git compares only a file's content, and that through filters."""
        return entry.stat(follow_symlinks=False).st_ctime_ns >= self._handed_over_ns


def remove(path: Path, parent: int | None = None) -> None:
    with contextlib.suppress(FileNotFoundError):
        if not stat.S_ISDIR(os.lstat(path, dir_fd=parent).st_mode):
            os.unlink(path, dir_fd=parent)
            return
        try:
            shutil.rmtree(path, dir_fd=parent)
        except PermissionError:
            # Some build tools leave read-only directories.
            os.chmod(path, stat.S_IRWXU, dir_fd=parent)
            for _, folders, _, descriptor in os.fwalk(path, dir_fd=parent):
                for name in folders:
                    if stat.S_ISDIR(os.lstat(name, dir_fd=descriptor).st_mode):
                        os.chmod(name, stat.S_IRWXU, dir_fd=descriptor)
            shutil.rmtree(path, dir_fd=parent)
