"""A job's view of the file system: the machine's own, with some paths hidden or read-only."""

import os
from collections.abc import Iterable, Iterator
from enum import Enum, auto
from pathlib import Path

UNMOVABLE = set(map(Path, ["/", "/dev", "/sys", "/sys/fs"]))


class Access(Enum):
    # An empty folder that can't be written, or an empty file.
    HIDDEN = auto()
    # An empty folder of the job's own, in memory.
    SCRATCH = auto()
    READ = auto()
    WRITE = auto()


class Mounts:
    """The deepest path decides. For one path, the last call does."""

    def __init__(self) -> None:
        self._access: dict[Path, Access] = {}
        self._links: dict[Path, Path] = {}

    def allow(self, access: Access, paths: Iterable[Path]) -> None:
        for path in paths:
            # Unlike Path.exists, this takes a path that the account can't reach for a missing one.
            if os.path.exists(path):  # noqa: PTH110
                self._access[path.resolve()] = access

    def freeze_entries(self, folder: Path) -> None:
        """Shows the folder's present entries, and none that the machine adds or replaces later.

        A mount that hides a file goes away when the file is replaced. This keeps the new file hidden too.
        """
        folder = folder.resolve()
        self._access[folder] = Access.SCRATCH
        for entry in folder.iterdir():
            if entry.is_symlink():
                self._links[entry] = entry.readlink()
            elif entry.suffix != ".lock":
                self._access[entry] = Access.WRITE

    def options(self) -> Iterator[str]:
        """For bubblewrap."""
        mounted = {path: access for path, access in self._access.items() if not self._redundant(path)}
        # A mount point can't be renamed, which would take a path out from under the next job's mounts. Each
        # of these covers the deeper ones, so that files can still be moved and linked between them.
        parents = {
            parent for path, access in mounted.items() if access != Access.WRITE for parent in path.parents
        }
        yield from ("--dev-bind", "/", "/")
        for parent in sorted(parents - UNMOVABLE, reverse=True):
            if not self._emptied(parent):
                yield from ("--dev-bind", str(parent), str(parent))
        sealed = []
        for path, access in sorted(mounted.items()):
            name = str(path)
            # Bubblewrap would make these for their owner alone, and the job may run as another account.
            for parent in reversed(path.parents):
                if self._inherited(parent) == Access.HIDDEN and parent not in mounted:
                    yield from ("--dir", str(parent))
            if access in (Access.READ, Access.WRITE):
                yield from ("--ro-bind" if access == Access.READ else "--dev-bind", name, name)
            elif not path.is_dir():
                # Bubblewrap would leave a file in the place of a folder that has just been deleted.
                yield from ("--dev-bind", os.devnull, name) if path.exists() else ()
            elif access == Access.SCRATCH:
                yield from ("--perms", "0700", "--tmpfs", name)
            else:
                yield from ("--tmpfs", name)
                sealed.append(name)
        for link, target in self._links.items():
            yield from ("--symlink", str(target), str(link))
        for name in sealed:
            yield from ("--remount-ro", name)

    def _inherited(self, path: Path) -> Access | None:
        return next((self._access[parent] for parent in path.parents if parent in self._access), None)

    def _redundant(self, path: Path) -> bool:
        return self._access[path] == self._inherited(path) != Access.SCRATCH

    def _emptied(self, path: Path) -> bool:
        return Access.HIDDEN in (self._access.get(path), self._inherited(path))
