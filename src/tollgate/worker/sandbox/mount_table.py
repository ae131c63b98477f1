"""Finds the other paths at which the machine shows a file, since a disk or a folder may be mounted twice.

It reads only the kernel's table, so a mount that does not answer can't hold it up.
"""

import os
import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_ESCAPE = re.compile(r"\\([0-7]{3})")


class _Mount(NamedTuple):
    device: str
    # The path, within its file system, of what it shows. Here and in `point`, a root is the empty text.
    root: str
    point: str


def is_under(path: str, folder: str) -> bool:
    """A folder is under itself."""
    return f"{path}/".startswith(f"{folder}/")


class MountTable:
    """All its paths are real ones."""

    def __init__(self) -> None:
        children = defaultdict[str, list[tuple[str, _Mount]]](list)
        for line in os.fsdecode(Path("/proc/self/mountinfo").read_bytes()).split("\n")[:-1]:
            id, parent, device, *paths = line.split(" ")[:5]
            root, point = (_ESCAPE.sub(lambda code: chr(int(code[1], 8)), each).rstrip("/") for each in paths)
            children[parent if parent != id else ""].append((id, _Mount(device, root, point)))
        ids = {id for mounts in children.values() for id, _ in mounts}
        pending = [[each for parent in children.keys() - ids for each in children[parent]]]
        # By mount point, the mounts that no other covers.
        self._in_sight: dict[str, _Mount] = {}
        for siblings in pending:
            points = {mount.point for _, mount in siblings}
            for id, mount in siblings:
                if points.isdisjoint(_above(mount.point)):
                    self._in_sight[mount.point] = mount
                    pending.append(children[id])
        # By device and root, and by device and each folder above the root. A machine may have thousands.
        self._with_root, self._below = (defaultdict[tuple[str, str], list[_Mount]](list) for _ in range(2))
        self._mounted_in = defaultdict[str, list[str]](list)
        for mount in self._in_sight.values():
            self._with_root[mount.device, mount.root].append(mount)
            for folder in _above(mount.root):
                self._below[mount.device, folder].append(mount)
            for folder in _above(mount.point):
                self._mounted_in[folder].append(mount.point)

    def other_paths(self, path: str) -> Iterator[str]:
        """Yields each other path of that very file or folder."""
        if not (own := self._mount_of(path)):
            return
        inner = own.root + path.removeprefix(own.point)
        for root in (inner, *_above(inner)):
            for mount in self._with_root[own.device, root]:
                other = mount.point + inner.removeprefix(root)
                if mount != own and self._mount_of(other) == mount:
                    yield other

    def paths_of_parts(self, folder: str) -> Iterator[str]:
        """Yields the other paths of what is in the folder, or is mounted in it."""
        for path in (folder, *self._mounted_in[folder]):
            if own := self._mount_of(path):
                inner = own.root + path.removeprefix(own.point)
                yield from (each.point for each in self._below[own.device, inner])
        for point in self._mounted_in[folder]:
            yield from self.other_paths(point)

    def _mount_of(self, path: str) -> _Mount | None:
        """In a chroot, the table may lack the mount of the root."""
        return next(filter(None, map(self._in_sight.get, (path, *_above(path)))), None)


def _above(path: str) -> Iterator[str]:
    while path:
        yield (path := path.rpartition("/")[0])
