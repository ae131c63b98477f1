"""A job's view of the file system: the machine's own, with some paths hidden or protected.

A file can't be renamed or hard-linked from one mount to another, so only those paths get a mount.
"""

import contextlib
import itertools
import os
import stat
from collections.abc import Iterable, Iterator
from enum import Enum
from pathlib import Path

from tollgate.worker.sandbox.namespaces import Step


class Access(Enum):
    # An empty folder that can't be written, or an empty file of the job's own.
    HIDDEN = "hide"
    # An empty folder or file of the job's own, in memory.
    SCRATCH = "scratch"
    # The job may write it, but what it writes ends with it.
    COPY = "copy"
    READ = "read"
    WRITE = "write"


EMPTIED = (Access.HIDDEN, Access.SCRATCH)
UNMOVABLE = ("/sys/", "/proc/")


class Mounts:
    """The deepest path decides. For one path, the last call does. `stage` is a folder that no job may see."""

    def __init__(self, stage: Path, mount_points: set[str]) -> None:
        self._stage = stage
        self._mount_points = mount_points
        self._access: dict[Path, Access] = {}
        self._files: set[str] = set()
        self._links: dict[Path, Path] = {}
        self._texts: dict[str, str] = {}

    def allow(self, access: Access, paths: Iterable[Path]) -> None:
        for path in paths:
            # A path that the account can't reach counts as a missing one.
            with contextlib.suppress(OSError):
                is_folder = stat.S_ISDIR(path.stat().st_mode)
                self._access[real := Path(os.path.realpath(path))] = access
                if not is_folder:
                    self._files.add(str(real))
                if access in (Access.READ, Access.COPY):
                    below = (Path(each) for each in self._mount_points if each.startswith(f"{real}/"))
                    self._access |= dict.fromkeys(filter(os.path.exists, below), Access.READ)

    def substitute(self, file: Path, text: str) -> None:
        """Shows a file of the job's own in place of `file`. Git can replace it."""
        self.allow(Access.SCRATCH, [file])
        self._texts[str(file.resolve())] = text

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

    def steps(self) -> list[Step]:
        """For `namespaces.furnish`."""
        self._access[self._stage] = Access.HIDDEN
        # As text, since this is done for every job and `Path` is slow.
        access = {str(path): self._access[path] for path in sorted(self._access)}
        around = {path: next((each for each in _parents(path) if each in access), "") for path in access}
        shown = [f"{self._stage}/0", *(path for path in access if access[path] != Access.HIDDEN)]
        roomy = {parent for path in shown for parent in _parents(path)}
        steps: list[Step] = [("stage", str(self._stage), ""), *self._pins(access)]
        for path, own in access.items():
            actions = self._actions(path, own, access.get(around[path], Access.WRITE), path in roomy)
            steps += [(action, path, "") for action in actions]
        steps += [("link", str(link), str(target)) for link, target in self._links.items()]
        for number, (file, text) in enumerate(self._texts.items()):
            if access.get(file) == Access.SCRATCH:
                own_file = f"{self._stage}/{number}/{Path(file).name}"
                action = "link" if access.get(around[file]) == Access.SCRATCH else "redirect"
                steps += [("create", own_file, text), (action, file, own_file)]
        return steps

    def _actions(self, path: str, access: Access, inherited: Access, roomy: bool) -> list[str]:
        if access in EMPTIED and path in self._files:
            return [] if inherited in EMPTIED or path in self._texts else ["blank"]
        if access == inherited == Access.READ:
            return ["seal"] if path in self._mount_points else []
        if access == inherited != Access.SCRATCH:
            return []
        action = "hide_around" if access == Access.HIDDEN and roomy else access.value
        return ["make", action] if inherited in EMPTIED else [action]

    def _pins(self, access: dict[str, Access]) -> Iterator[Step]:
        """Renaming a parent of a protected path would take it out from under the next job's mounts."""
        parents = {parent for path in access if access[path] != Access.WRITE for parent in _parents(path)}
        movable = [
            each.split("/")[1:] for each in parents - self._mount_points if not each.startswith(UNMOVABLE)
        ]
        # Deepest first, since each pin covers what is below it.
        for top, folders in itertools.groupby(sorted(movable, reverse=True), lambda parts: parts[0]):
            yield "expose", f"/{top}", ""
            yield from (
                ("pin", "/".join(["", *parts]), "/".join(parts[1:])) for parts in folders if parts[1:]
            )
            yield "pin", f"/{top}", ""


def _parents(path: str) -> Iterator[str]:
    """Nearest first, and without the root."""
    while path := path.rpartition("/")[0]:
        yield path
