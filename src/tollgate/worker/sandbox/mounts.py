"""A job's view of the file system: the machine's own, with some paths hidden, protected or replaced.

A file can't be renamed or hard-linked from one mount to another, so only those paths get a mount.
"""

import contextlib
import itertools
import os
import stat
from collections.abc import Iterable, Iterator, Mapping
from enum import Enum
from pathlib import Path

from tollgate.worker.reaper.mounter import Step
from tollgate.worker.reaper.silent_mounts import silent_mount_of, silent_mounts
from tollgate.worker.sandbox.mount_table import MountTable, is_under


class Access(Enum):
    # An empty folder that can't be written. A file is absent, or else empty.
    HIDDEN = "hide"
    # An empty folder of the job's own, in memory. A file is absent, or else empty.
    SCRATCH = "scratch"
    # An empty folder of the job's own, on disk.
    FRESH = "fresh"
    # A folder of the job's own, on disk, which shows the machine's entries. See `freeze_entries`.
    OWN = "own"
    # Another file or folder takes its place. See `swap`.
    SWAPPED = "swap"
    # The job may write it, but what it writes ends with it.
    COPY = "copy"
    # This is `COPY` for a folder that the job's account can't write. A write is then refused as in a clone,
    # and not as on a read-only disk. The account's own folders in it need a `COPY` each.
    FOREIGN = "foreign"
    READ = "read"
    WRITE = "write"
    # These are `READ` and `HIDDEN` for a mount that does not answer. They take no look at it.
    READ_BLINDLY = "read_blindly"
    HIDDEN_BLINDLY = "hide_blindly"


CONCEALED = (Access.HIDDEN, Access.SCRATCH)
ON_OWN_DISK = (Access.FRESH, Access.OWN)
EMPTIED = (*CONCEALED, *ON_OWN_DISK)
_ACTIONS = {Access.FRESH: "own", Access.FOREIGN: "copy"}
UNMOVABLE = ("/sys/", "/proc/")
# No overlay can stand in for these.
OF_THE_KERNEL = ("/dev", "/proc", "/sys")
_NEEDED_BY_ALL = (*OF_THE_KERNEL, "/dev/pts", "/dev/null", "/etc/hosts", "/etc/resolv.conf", "/usr", "/run")


class Mounts:
    """The deepest path decides. For one path, the last call of `allow` does.

    `stage` is a folder that no job may see. `mount_points` says whether each holds files that can be written.
    `disk` is where the job's own folders go, and what it writes under `keep_on_disk`.
    """

    def __init__(self, stage: Path, mount_points: Mapping[str, bool], disk: Path | None = None) -> None:
        self._stage = str(stage)
        self._mount_points = mount_points
        self._with_mounts = {each for path in mount_points for each in _parents(path)}
        self._disk = disk
        # No rule can be set within these. Those that hold something secret are hidden whole.
        self.silent = silent_mounts()
        self._silent_with_secrets: set[str | None] = set()
        # Paths are kept as text, since this is done for every job and `Path` is slow.
        self._access: dict[str, Access] = {}
        self._files: set[str] = set()
        self._links: dict[str, str] = {}
        self._texts: dict[str, str] = {}
        self._guarded: set[str] = set()
        self._exempt: set[str] = set()
        self._emptied: set[str] = set()
        self._stand_ins: dict[str, Path] = {}
        self._redirected: dict[str, Path] = {}
        self._sockets: set[str] = set()
        self._in_reach: set[str] = set()
        self._cut_off: set[str] = set()
        # If this is set, only these read-only folders pass their sockets on.
        self._with_sockets: tuple[str, ...] = ()
        self._frozen: set[str] = set()
        self._fixed_links: set[str] = set()
        self._fixed_folders: set[str] = set()
        self._on_disk: tuple[str, ...] = ()
        self._root: Path | None = None
        self._at_root = self._elsewhere = Access.WRITE
        self._defaults: dict[str, Access] = {}
        self._temporary: dict[str, Access] = {}

    def allow(self, access: Access, paths: Iterable[Path]) -> None:
        paths = list(paths)
        if access in CONCEALED:
            self._silent_with_secrets.update(silent_mount_of(path, self.silent) for path in paths)
        self._access |= dict.fromkeys(self._existing(paths), access)

    def guard(self, paths: Iterable[Path]) -> None:
        """Gives the job a `COPY` of those paths that it could otherwise write.

        It never shows what is hidden.
        """
        self._guarded.update(self._existing(paths))

    def exempt(self, paths: Iterable[Path]) -> None:
        """Lets the job write these for good, where only a `guard` would keep it from that."""
        self._exempt.update(self._existing(paths))

    def empty(self, folders: Iterable[Path]) -> None:
        """Makes `FRESH` those that are not hidden, and have no rule of their own."""
        self._emptied.update(self._existing(folders))

    def swap(self, stand_ins: Mapping[Path, Path]) -> None:
        """Shows its stand-in at each real path, unless the job may use the machine's own."""
        list(self._existing(stand_ins))
        self._stand_ins |= {str(path): stand_in for path, stand_in in stand_ins.items()}

    def redirect(self, targets: Mapping[Path, Path]) -> None:
        """Shows a link to its target at each real path, unless the job shares the folder or can't see it."""
        self._redirected |= {str(path): target for path, target in targets.items()}

    def connect(self, sockets: Iterable[Path]) -> None:
        """Keeps those that are not hidden in reach. A socket refuses whoever comes through a copy."""
        self._sockets.update(self._existing(sockets))

    def disconnect(self, sockets: Iterable[Path]) -> None:
        """Hides those that the job would otherwise reach."""
        self._cut_off.update(self._existing(sockets))

    def bar_sockets(self, spared: Iterable[Path]) -> None:
        """Keeps the job from every socket in what it may only read, however and whenever that was made.

        A read-only mount does not stop a call, so each folder but the `spared` gets a read-only overlay.
        """
        self._with_sockets = (*OF_THE_KERNEL, *self._existing(spared))

    def fix_links(self, links: Iterable[Path]) -> None:
        """The job finds them, and can't point them elsewhere for good."""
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

    def own_root(self, folder: Path, elsewhere: Access) -> None:
        """Makes `folder` the job's root. What no other call covers gets `elsewhere`."""
        self._root, self._elsewhere = folder, elsewhere

    def by_default(self, access: Access, paths: Iterable[Path]) -> None:
        """Sets the access to paths that no call of `allow` or `guard` covers, in a job with its own root."""
        self._defaults |= dict.fromkeys(self._existing(paths), access)

    def temporary(self, access: Access, folders: Iterable[Path]) -> None:
        """Marks the temporary folders of a job that has its own root.

        Only allowing one of these themselves shares it, and the others in it.
        """
        self._temporary |= dict.fromkeys(self._existing(folders), access)

    def steps(self) -> list[Step]:
        """Returns the steps that `namespaces.set_up_sandbox` carries out."""
        self._settle()
        access = {path: self._access[path] for path in sorted(self._access, key=lambda path: path.split("/"))}
        around = {path: self._access_around(path) for path in access}
        shown = [path for path in access if access[path] != Access.HIDDEN]
        roomy = {parent for path in (*shown, f"{self._stage}/0") for parent in _parents(path)}
        links = {link: self._access_to(link) for link in sorted(self._fixed_links)}
        fixed = [link for link in links if links[link] == Access.WRITE]
        steps: list[Step] = [("own_root", str(self._root), "") if self._root else ("stage", self._stage, "")]
        steps += [("bar_sockets", "/", "\0".join(self._with_sockets))] if self._with_sockets else []
        steps += self._pins(access, fixed)
        steps += [("use_disk", str(self._disk), "")] if self._disk else []
        for path, own in access.items():
            is_large = bool(self._root) or f"{path}/".startswith(self._on_disk)
            steps += [("use_stand_in", str(self._stand_ins[path]), "")] if own == Access.SWAPPED else []
            for action in self._actions(path, own, around[path], path in roomy):
                steps += [("copy_on_disk" if action == "copy" and is_large else action, path, "")]
        steps += [("link", link, target) for link, target in self._links.items()]
        for link in (link for link in links if links[link] in (Access.FRESH, Access.SCRATCH)):
            with contextlib.suppress(OSError):
                steps += [("copy_link", link, str(Path(link).readlink()))]
        steps += [("fix_link", link, "") for link in fixed]
        for number, (file, text) in enumerate(self._texts.items()):
            if access.get(file) != Access.SCRATCH or around[file] == Access.HIDDEN:
                continue
            if around[file] in EMPTIED:
                steps += [("put", file, text)]
            elif self._root or around[file] == Access.COPY:
                steps += [("replace", file, text)]
            else:
                own_file = f"{self._stage}/{number}/{Path(file).name}"
                steps += [("create", own_file, text), ("redirect", file, own_file)]
        return steps

    def is_own(self, folder: Path) -> bool:
        """Whether what the job writes there ends with it. Call it after `steps`."""
        return self._access_to(str(folder)) in (Access.COPY, *ON_OWN_DISK)

    def is_in_machines_folder(self, path: str) -> bool:
        """Whether the job sees at once what the machine puts at that real path. Call it after `steps`."""
        return self._access_around(path) in (Access.WRITE, Access.READ)

    def sockets_in_reach(self) -> set[str]:
        """The real paths of those given to `connect` that are not hidden. It takes the place of `steps`."""
        self._settle()
        return self._in_reach

    def _existing(self, paths: Iterable[Path]) -> Iterator[str]:
        for path in (each for each in paths if not silent_mount_of(each, self.silent)):
            # A path that the account can't reach counts as a missing one.
            with contextlib.suppress(OSError):
                is_folder = stat.S_ISDIR(path.stat().st_mode)
                if (real := os.path.realpath(path)) != "/":
                    if not is_folder:
                        self._files.add(real)
                    yield real

    def _access_to(self, path: str) -> Access:
        ruled = (self._access[each] for each in (path, *_parents(path)) if each in self._access)
        return next(ruled, self._at_root)

    def _access_around(self, path: str) -> Access:
        return self._access_to(path.rpartition("/")[0])

    def _is_ruled(self, path: str) -> bool:
        return any(each in self._access for each in (path, *_parents(path)))

    def _settle(self) -> None:
        """Turns the calls that depend on the others into plain access."""
        access = self._access
        access[self._stage] = Access.HIDDEN
        self._hide_other_paths()
        exempt = {path for path in self._exempt if self._access_to(path) == Access.WRITE}
        guarded = {
            path for path in self._guarded if path not in access and self._access_to(path) == Access.WRITE
        }
        access |= dict.fromkeys(guarded, Access.COPY)
        access |= {path: Access.WRITE for path in exempt if self._access_to(path) == Access.COPY}
        access |= {
            path: Access.FRESH
            for path in self._emptied - access.keys()
            if self._access_to(path) not in CONCEALED
        }
        sockets = [path for path in self._sockets if self._access_to(path) not in CONCEALED]
        if self._root:
            self._settle_own_root()
        for folder in sorted(self._frozen):
            if (inherited := self._access_to(folder)) == Access.COPY or (
                inherited in (Access.WRITE, Access.READ, Access.FOREIGN) and folder not in access
            ):
                self._freeze(folder, inherited)
        # Only root can copy a folder that has a mount in it, such as a container's volume for a cache.
        for folder in sorted(self._with_mounts):
            needs_it = f"{folder}/".startswith(self._on_disk) or self._elsewhere == Access.FOREIGN
            if needs_it and self._access_to(folder) == Access.COPY:
                self._freeze(folder, Access.COPY)
        # A copy does not show what is mounted in it, and a read-only folder leaves that writable.
        for path, is_writable in sorted(self._mount_points.items()):
            if path not in access and (inherited := self._access_to(path)) in (Access.READ, Access.COPY):
                self.allow(inherited if is_writable else Access.READ, [Path(path)])
        if self._with_sockets and self._elsewhere == Access.FOREIGN:
            for folder in sorted(self._with_mounts):
                if self._access_to(folder) == Access.READ and self._needs_overlay(folder):
                    self._freeze(folder, Access.READ)
        for path in sockets:
            if self._access_to(path) in (Access.COPY, Access.FOREIGN, Access.SCRATCH, *ON_OWN_DISK):
                access[path] = Access.WRITE
        reached = [path for path in self._cut_off if self._access_to(path) in (Access.WRITE, Access.READ)]
        access |= dict.fromkeys(reached, Access.HIDDEN)
        self._in_reach = {path for path in sockets if self._access_to(path) in (Access.WRITE, Access.READ)}
        self._settle_stand_ins()
        self._settle_redirections()
        self._drop_what_hides_nothing()
        self._settle_silent_mounts()

    def _settle_silent_mounts(self) -> None:
        """A job that uses one waits, as it would in a clone. With an empty folder it might skip its tests.

        But a try could reach the sockets in it once it answers again.
        """
        for point in (each for each in self.silent if self.silent.isdisjoint(_parents(each))):
            if (inherited := self._access_to(point)) in (*CONCEALED, Access.FRESH):
                continue
            if self._with_sockets or point in self._silent_with_secrets:
                self._access[point] = Access.HIDDEN_BLINDLY
            elif inherited != Access.WRITE:
                self._access[point] = Access.READ_BLINDLY

    def _needs_overlay(self, folder: str) -> bool:
        return not any(is_under(folder, each) for each in self._with_sockets)

    def _hide_other_paths(self) -> None:
        """What is kept from the job at one path is kept from it at each that has no rule of its own."""
        table, access = MountTable(), self._access
        hidden = {path: own for path, own in access.items() if own in (*CONCEALED, Access.FRESH)}
        # A hidden disk or chroot may share the home or the system's folders with the rest of the machine.
        in_use = (*_NEEDED_BY_ALL, *self._guarded, *self._temporary, *(access.keys() - hidden.keys()))
        needed = {each for path in in_use for each in (path, *_parents(path))}
        for path, own in hidden.items():
            parts = (part for part in table.paths_of_parts(path) if part not in needed)
            others = {*table.other_paths(path), *(part for part in parts if not is_under(part, path))}
            for other in others.difference(access, _NEEDED_BY_ALL):
                self.allow(own, [Path(other)])
                if path in self._texts:
                    self._texts[other] = self._texts[path]

    def _settle_stand_ins(self) -> None:
        self._access |= {
            path: Access.SWAPPED
            for path in self._stand_ins
            if self._access_to(path) not in (Access.WRITE, Access.READ)
            if self._access_around(path) != Access.HIDDEN
        }

    def _settle_redirections(self) -> None:
        """The links go in a folder of the job's own, since the real one may refuse the account."""
        for folder in sorted({path.rpartition("/")[0] for path in self._redirected}):
            if (access := self._access_to(folder)) in (Access.COPY, Access.FOREIGN, Access.READ):
                self._freeze(folder, access)
        links = {
            path: str(target)
            for path, target in self._redirected.items()
            if self._access_around(path) in (Access.SCRATCH, *ON_OWN_DISK)
        }

        def is_left(path: str) -> bool:
            return not links or links.keys().isdisjoint((path, *_parents(path)))

        for path in [path for path in self._access if not is_left(path)]:
            del self._access[path]
        self._fixed_links = {*filter(is_left, self._fixed_links)}
        self._links = {link: target for link, target in self._links.items() if is_left(link)} | links

    def _settle_own_root(self) -> None:
        access = self._access
        shared = tuple(f"{folder}/" for folder in self._temporary if access.get(folder) == Access.WRITE)
        for folder, own in self._temporary.items():
            if not folder.startswith(shared):
                access.setdefault(folder, own)
        access |= {path: own for path, own in self._defaults.items() if not self._is_ruled(path)}
        # With the root's own folders around them, the temporary folders and the checkout are one mount.
        if "/var/tmp" in self._temporary and not self._is_ruled("/var"):
            self._freeze("/var", self._elsewhere)
        self._freeze("/", self._elsewhere)
        del access["/"]
        self._at_root = Access.OWN
        for path, own in access.items():
            is_fixed = own in (Access.COPY, Access.FOREIGN) and not self._mount_points.get(path, True)
            if is_fixed or (own == Access.FOREIGN and (path in self._with_mounts or path in self._files)):
                access[path] = Access.READ

    def _drop_what_hides_nothing(self) -> None:
        """A new folder has none of the machine's entries, and should not get their names."""
        shown = (path for path, own in self._access.items() if own not in CONCEALED or path in self._texts)
        needed = {each for path in shown for each in (path, *_parents(path))}
        for path in sorted(self._access.keys() - needed):
            if path not in self._temporary and self._access_around(path) == Access.FRESH:
                del self._access[path]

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
        if access in (Access.SWAPPED, Access.READ_BLINDLY, Access.HIDDEN_BLINDLY):
            return [access.value]
        if access in EMPTIED and is_file:
            return [] if path in self._texts or inherited in EMPTIED else ["conceal"]
        if inherited in ON_OWN_DISK and access in ON_OWN_DISK:
            return ["make_like"]
        if inherited == Access.OWN and (access == Access.SCRATCH or (access == Access.COPY and is_file)):
            return ["duplicate" if is_file else "make_like"]
        if access == inherited == Access.READ:
            # An overlay does not show what is mounted in it.
            return ["read" if self._with_sockets else "seal"] if path in self._mount_points else []
        if access == inherited == Access.COPY:
            return ["copy"] if path in self._mount_points else []
        if access == inherited not in (Access.SCRATCH, *ON_OWN_DISK):
            return []
        action = _ACTIONS.get(access, access.value)
        action = "hide_around" if access == Access.HIDDEN and roomy else action
        if inherited in (Access.FRESH, Access.SCRATCH) and self._root:
            return ["make_parents_like", "make", action]
        return ["make", action] if inherited in EMPTIED else [action]

    def _pins(self, access: dict[str, Access], links: list[str]) -> Iterator[Step]:
        """Renaming a parent of a protected path would take it out from under the next job's mounts."""
        protected = [*links, *(path for path in access if access[path] != Access.WRITE)]
        parents = {parent for path in protected for parent in _parents(path)}
        parents |= {each for path in self._fixed_folders for each in (path, *_parents(path))}
        if self._root:
            parents = {each for each in parents if self._access_around(each) == Access.WRITE}
        movable = [
            each.split("/")[1:]
            for each in parents - self._mount_points.keys()
            if not each.startswith(UNMOVABLE)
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
