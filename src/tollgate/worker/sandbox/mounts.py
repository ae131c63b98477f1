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
    # A new folder of the job's own, on disk. See `freeze_entries`.
    OWN = "own"
    # Another folder takes its place. See `swap`.
    SWAPPED = "swap"
    # The job may write it, but what it writes ends with it.
    COPY = "copy"
    READ = "read"
    WRITE = "write"


EMPTIED = (Access.HIDDEN, Access.SCRATCH, Access.OWN, Access.SWAPPED)
UNMOVABLE = ("/sys/", "/proc/")


class Mounts:
    """The deepest path decides. For one path, the last call of `allow` does.

    `stage` is a folder that no job may see. `disk` is where `keep_on_disk` puts what the job writes.
    """

    def __init__(self, stage: Path, mount_points: set[str], disk: Path | None = None) -> None:
        self._stage = str(stage)
        self._mount_points = mount_points
        self._disk = disk
        # As text, since this is done for every job and `Path` is slow.
        self._access: dict[str, Access] = {}
        self._files: set[str] = set()
        self._links: dict[str, str] = {}
        self._texts: dict[str, str] = {}
        self._guarded: set[str] = set()
        self._exempt: set[str] = set()
        self._stand_ins: dict[str, str] = {}
        self._frozen: set[str] = set()
        self._fixed_links: set[str] = set()
        self._fixed_folders: set[str] = set()
        self._on_disk: tuple[str, ...] = ()

    def allow(self, access: Access, paths: Iterable[Path]) -> None:
        self._access |= dict.fromkeys(self._existing(paths), access)

    def guard(self, paths: Iterable[Path]) -> None:
        """Like `COPY`, for those that the job could otherwise write. It never shows what is hidden."""
        self._guarded.update(self._existing(paths))

    def exempt(self, paths: Iterable[Path]) -> None:
        """Lets the job write these for good, where only a `guard` would keep it from that."""
        self._exempt.update(self._existing(paths))

    def swap(self, folder: Path, stand_in: Path) -> None:
        """If the job could write `folder` for good, it finds `stand_in` there instead."""
        self._stand_ins |= dict.fromkeys(self._existing([folder]), str(stand_in))

    def fix_links(self, links: Iterable[Path]) -> None:
        """The job can't point them elsewhere."""
        self._fixed_links.update(map(str, links))

    def fix_folders(self, paths: Iterable[Path]) -> None:
        """The job can't put anything else in their place."""
        self._fixed_folders.update(path for path in self._existing(paths) if path not in self._files)

    def keep_on_disk(self, folder: Path) -> None:
        """What the job writes to its copy of `folder` may be too much for memory."""
        self._on_disk += (f"{folder}/",)

    def substitute(self, file: Path, text: str) -> None:
        """Shows a file of the job's own in place of `file`. Git can replace it."""
        self.allow(Access.SCRATCH, [file])
        self._texts[str(file.resolve())] = text

    def freeze_entries(self, folder: Path) -> None:
        """Shows the folder's present entries, and none that the machine adds or replaces later.

        A mount that hides a file goes away when the file is replaced. This keeps the new file hidden too.
        """
        self._frozen.update(self._existing([folder]))

    def steps(self) -> list[Step]:
        """For `namespaces.furnish`."""
        self._settle()
        access = {path: self._access[path] for path in sorted(self._access, key=lambda path: path.split("/"))}
        around = {path: self._access_to(path.rpartition("/")[0]) for path in access}
        shown = [f"{self._stage}/0", *(path for path in access if access[path] != Access.HIDDEN)]
        roomy = {parent for path in shown for parent in _parents(path)}
        links = [link for link in sorted(self._fixed_links) if self._access_to(link) == Access.WRITE]
        steps: list[Step] = [("stage", self._stage, ""), *self._pins(access, links)]
        steps += [("use_disk", str(self._disk), "")] if self._disk else []
        for path, own in access.items():
            is_large = f"{path}/".startswith(self._on_disk)
            steps += [("use_layer", self._stand_ins[path], "")] if own == Access.SWAPPED else []
            for action in self._actions(path, own, around[path], path in roomy):
                steps += [("copy_on_disk" if action == "copy" and is_large else action, path, "")]
        steps += [("link", link, target) for link, target in self._links.items()]
        steps += [("fix_link", link, "") for link in links]
        for number, (file, text) in enumerate(self._texts.items()):
            if access.get(file) == Access.SCRATCH and around[file] in (Access.SCRATCH, Access.OWN):
                steps += [("put", file, text)]
            elif access.get(file) == Access.SCRATCH and around[file] != Access.HIDDEN:
                own_file = f"{self._stage}/{number}/{Path(file).name}"
                steps += [("create", own_file, text), ("redirect", file, own_file)]
        return steps

    def is_own(self, folder: Path) -> bool:
        """Whether what the job writes there ends with it. Call it after `steps`."""
        return self._access_to(str(folder)) in (Access.COPY, Access.OWN)

    def not_copied(self) -> list[str]:
        """Where the job has a folder or file of the machine's, and no copy. Call it after `steps`."""
        return [
            path for path, its in self._access.items() if its in (Access.WRITE, Access.SWAPPED, Access.READ)
        ]

    def _existing(self, paths: Iterable[Path]) -> Iterator[str]:
        for path in paths:
            # A path that the account can't reach counts as a missing one.
            with contextlib.suppress(OSError):
                is_folder = stat.S_ISDIR(path.stat().st_mode)
                if (real := os.path.realpath(path)) != "/":
                    self._files.update([] if is_folder else [real])
                    yield real

    def _access_to(self, path: str) -> Access:
        ruled = (self._access[each] for each in (path, *_parents(path)) if each in self._access)
        return next(ruled, Access.WRITE)

    def _settle(self) -> None:
        """Turns the calls that depend on the others into plain access."""
        access = self._access
        access[self._stage] = Access.HIDDEN
        exempt = {path for path in self._exempt if self._access_to(path) == Access.WRITE}
        guarded = {
            path for path in self._guarded if path not in access and self._access_to(path) == Access.WRITE
        }
        access |= dict.fromkeys(guarded, Access.COPY)
        access |= {path: Access.WRITE for path in exempt if self._access_to(path) == Access.COPY}
        access |= {path: Access.SWAPPED for path in self._stand_ins if self._access_to(path) == Access.WRITE}
        for folder in sorted(self._frozen):
            if (inherited := self._access_to(folder)) == Access.COPY or (
                inherited == Access.WRITE and folder not in access
            ):
                self._freeze(folder, inherited)
        # Only root can copy a folder that has a mount in it, such as a container's volume for a cache.
        for folder in sorted({each for path in self._mount_points for each in _parents(path)}):
            if f"{folder}/".startswith(self._on_disk) and self._access_to(folder) == Access.COPY:
                self._freeze(folder, Access.COPY)
        # A copy does not show what is mounted in it, and a read-only folder leaves that writable.
        for path in self._mount_points - access.keys():
            if (inherited := self._access_to(path)) in (Access.READ, Access.COPY):
                self.allow(inherited, [Path(path)])

    def _freeze(self, folder: str, inherited: Access) -> None:
        with contextlib.suppress(PermissionError):
            for entry in list(os.scandir(folder)):
                with contextlib.suppress(FileNotFoundError):
                    if entry.is_symlink():
                        self._links[entry.path] = str(Path(entry).readlink())
                    elif entry.path not in self._access and not self._is_draft_of_hidden(entry.path):
                        self.allow(inherited, [Path(entry)])
            self._access[folder] = Access.OWN

    def _is_draft_of_hidden(self, path: str) -> bool:
        """Git writes a file anew under that name."""
        return self._access.get(path.removesuffix(".lock")) in EMPTIED

    def _actions(self, path: str, access: Access, inherited: Access, roomy: bool) -> list[str]:
        is_file = path in self._files
        if access in EMPTIED and is_file:
            if path in self._texts or inherited in (Access.HIDDEN, Access.SCRATCH, Access.SWAPPED):
                return []
            return ["put" if inherited == Access.OWN else "blank"]
        if inherited == Access.OWN and (access == Access.SCRATCH or (access == Access.COPY and is_file)):
            return ["duplicate" if is_file else "make"]
        if access == inherited == Access.READ:
            return ["seal"] if path in self._mount_points else []
        if access == inherited == Access.COPY:
            return ["copy"] if path in self._mount_points else []
        if access == inherited not in (Access.SCRATCH, Access.OWN):
            return []
        action = "hide_around" if access == Access.HIDDEN and roomy else access.value
        return ["make", action] if inherited in EMPTIED else [action]

    def _pins(self, access: dict[str, Access], links: list[str]) -> Iterator[Step]:
        """Renaming a parent of a protected path would take it out from under the next job's mounts."""
        protected = [*links, *(path for path in access if access[path] != Access.WRITE)]
        parents = {parent for path in protected for parent in _parents(path)}
        parents |= {each for path in self._fixed_folders for each in (path, *_parents(path))}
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
