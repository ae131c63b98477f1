"""Makes a job's mounts, from inside its namespaces."""

import contextlib
import ctypes
import os
import resource
import shutil
import stat
import struct
from collections.abc import Sequence
from pathlib import Path

# An action, the path that it applies to, and a file's text or a link's target.
Step = Sequence[str]

MS_RDONLY, MS_NOSUID, MS_NODEV, MS_NOEXEC, MS_REMOUNT = 1, 2, 4, 8, 32
MS_BIND, MS_REC = 1 << 12, 1 << 14
# A larger file is read-only, where a smaller one would be copied.
LARGEST_COPY_BYTES = 2**20
NEVER_SKIPPED = ("stage", "own_root", "bar_sockets", "use_stand_in")
# These never follow their link, which may lead into a mount that does not answer.
ON_LINKS = ("link", "copy_link", "fix_link")
MNT_DETACH = 2
# This call came with Linux 5.12, and has the same number on every processor.
MOUNT_SETATTR, AT_FDCWD, AT_RECURSIVE = 442, -100, 0x8000
# Where the machine's root is, until the job's own has been set up.
OLD_ROOT = "/.tollgate-machine"
libc = ctypes.CDLL(None, use_errno=True)


class Mounter:
    """Each action is a method. The first must be `stage` or `own_root`.

    A path that was deleted or moved is skipped.
    """

    def __init__(self, steps: Sequence[Step]) -> None:
        self._steps = steps
        self._made = 0
        self._sealed: list[str] = []
        self._disk: Path | None = None
        self._stand_in = Path()
        self._old_root = ""
        self._with_sockets: tuple[str, ...] = ()
        # The devices of the overlays whose changes end with the job.
        self._copies: set[int] = set()
        # A home may have more entries than a process may usually open.
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        # The paths as they are on the machine, before any mount covers them.
        self._originals: dict[str, str] = {}
        for path in {path for action, path, _ in steps if action not in ON_LINKS}:
            with contextlib.suppress(OSError):
                self._originals[path] = f"/proc/self/fd/{os.open(path, os.O_PATH)}"

    def run(self) -> None:
        os.umask(0o022)
        for action, path, text in self._steps:
            try:
                getattr(self, action)(path, *filter(None, [text]))
            except FileNotFoundError:
                # The kernel refuses mounts on what is being deleted a moment before it marks the path.
                if action in NEVER_SKIPPED or (
                    self._still_exists(path) and self._original(path).stat().st_nlink
                ):
                    raise
        for path in self._sealed:
            with contextlib.suppress(FileNotFoundError):
                _make_read_only(path)
        if self._old_root:
            # Tools such as lsof warn of a mount that they can't reach.
            check(libc.umount2(b"empty", MNT_DETACH), "empty")
            check(libc.umount2(OLD_ROOT.encode(), MNT_DETACH), OLD_ROOT)
            Path(OLD_ROOT).rmdir()

    def own_root(self, folder: str) -> None:
        """Every process of the sandbox gets it for its root. The stage lies under its /proc."""
        root = Path(folder)
        _bind(folder, folder)
        for name in ("proc", OLD_ROOT[1:]):
            (root / name).mkdir()
        _imitate(Path("/"), root)
        self.stage(f"{folder}/proc")
        _bind("/proc", f"{folder}/proc")
        check(libc.pivot_root(bytes(root), os.fsencode(folder + OLD_ROOT)), "pivot_root")
        self._old_root = OLD_ROOT

    def stage(self, folder: str) -> None:
        """Gives the other actions a place in memory to work in. A later step must cover it."""
        _mount("tmpfs", folder, "tmpfs")
        os.chdir(folder)
        for name in ("pins", "empty"):
            Path(name).mkdir()
        _bind("empty", "empty")
        _make_read_only("empty")

    def show_own_network(self, top: str) -> None:
        """The machine's /sys lists the machine's interfaces. A container may not mount another."""
        with contextlib.suppress(OSError):
            (made := self._new_name()).mkdir()
            _mount("sysfs", str(made), "sysfs", MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOEXEC)
            for folder in ("class/net", "devices/virtual/net"):
                _bind(f"{made}/{folder}", f"{top}/{folder}")
            libc.umount2(bytes(made), MNT_DETACH)

    def use_disk(self, folder: str) -> None:
        """Gives `own` and `copy_on_disk` a place on disk. They otherwise use memory."""
        self._disk = self._original(folder)

    def expose(self, top: str) -> None:
        """Shows `top` a second time, for `pin`. Pinning `top` itself covers that view again."""
        _bind(str(self._original(top)), "pins")

    def pin(self, _: str, below_top: str = "") -> None:
        """A folder can't be renamed while it is a mount point, even in a view that the job never sees."""
        _bind("empty", f"pins/{below_top}")

    def make(self, path: str) -> None:
        """A mount point inside a folder that has been emptied."""
        if not self._still_exists(path):
            return
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        if stat.S_ISDIR(mode := self._original(path).stat().st_mode):
            Path(path).mkdir(stat.S_IMODE(mode) | stat.S_IRWXU, exist_ok=True)
        else:
            Path(path).touch()

    def make_like(self, folder: str) -> None:
        """A plain folder inside one of the job's own."""
        self.make_parents_like(folder)
        Path(folder).mkdir(exist_ok=True)
        _imitate(self._original(folder), Path(folder))

    def make_parents_like(self, path: str) -> None:
        """Whoever can't pass through them on the machine can't in the job either."""
        for parent in reversed(Path(path).parents):
            if not parent.exists():
                parent.mkdir()
                _imitate(Path(self._old_root + str(parent)), parent)

    def hide(self, folder: str) -> None:
        _bind("empty", folder)

    def hide_around(self, folder: str) -> None:
        """Does what `hide` does, but leaves room for later steps to make mount points."""
        _mount("tmpfs", folder, "tmpfs", options="mode=755")
        self._sealed.append(folder)

    def scratch(self, folder: str) -> None:
        _mount("tmpfs", folder, "tmpfs", options="mode=700")
        _imitate(self._original(folder), Path(folder))

    def own(self, folder: str) -> None:
        (made := self._new_name(self._disk)).mkdir()
        _imitate(self._original(folder), made)
        _bind(str(made), folder)

    def put(self, file: str, text: str = "") -> None:
        """Writes a file into a folder of the job's own."""
        Path(file).parent.mkdir(parents=True, exist_ok=True)
        Path(file).touch(0o600)
        Path(file).write_bytes(os.fsencode(text))

    def replace(self, file: str, text: str = "") -> None:
        if self._delete_from_copy(file):
            self.put(file, text)
        else:
            self._cover(file, os.fsencode(text))
        _imitate(self._original(file), Path(file))

    def conceal(self, file: str) -> None:
        """Where it can't be absent, whoever could read it still can: git needs that of /etc/gitconfig."""
        if not self._delete_from_copy(file):
            cover = self._cover(file, b"{}" if file.endswith(".json") else b"")
            cover.chmod(0o600 | self._original(file).stat().st_mode & 0o044)

    def _delete_from_copy(self, file: str) -> bool:
        if Path(file).parent.stat().st_dev in self._copies:
            with contextlib.suppress(OSError):
                Path(file).unlink()
                return True
        return False

    def duplicate(self, file: str) -> None:
        """Into a folder of the job's own, where it can be deleted or replaced like any file."""
        if _is_easy_to_copy(original := self._original(file)):
            shutil.copy2(original, file)
            _imitate(original, Path(file))
        else:
            self.make(file)
            self.read(file)

    def write(self, path: str) -> None:
        _bind(str(self._original(path)), path)

    def bar_sockets(self, _: str, spared: str) -> None:
        """From now on, `read` passes on no socket, except in the `spared` folders."""
        self._with_sockets = tuple(f"{folder}/" for folder in spared.split("\0"))

    def read(self, path: str) -> None:
        original, bars = self._original(path), self._with_sockets
        if bars and (original.is_socket() or original.is_fifo()):
            self.conceal(path)
        elif bars and original.is_dir() and not f"{path}/".startswith(bars):
            self._read_through_overlay(path)
        else:
            self.write(path)
            _make_read_only(path)

    def _read_through_overlay(self, folder: str) -> None:
        """A socket refuses whoever comes through one. A folder that can't have one is shown empty."""
        try:
            options = f"lowerdir={self._original(folder)}:empty"
            _mount("overlay", folder, "overlay", MS_RDONLY | MS_NOSUID | MS_NODEV, options)
        except OSError:
            self.hide_around(folder)
            for path in self._originals:
                if path.startswith(f"{folder}/"):
                    self.make(path)

    def read_blindly(self, mount_point: str) -> None:
        """It asks nothing of the file system there, which does not answer."""
        _bind_blindly(str(self._original(mount_point)), mount_point)
        wanted = struct.pack("4Q", MS_RDONLY, 0, 0, 0)
        where = AT_FDCWD, os.fsencode(mount_point), AT_RECURSIVE
        check(libc.syscall(MOUNT_SETATTR, *where, wanted, ctypes.c_size_t(len(wanted))), mount_point)

    def hide_blindly(self, mount_point: str) -> None:
        try:
            _bind_blindly("empty", mount_point)
        except NotADirectoryError:
            self._cover(mount_point, b"")

    def seal(self, mount_point: str) -> None:
        _make_read_only(mount_point)

    def open_up(self, folder: str) -> None:
        """A folder of the job's own, to all its accounts."""
        Path(folder).chmod(0o755)

    def copy(self, path: str) -> None:
        if _is_easy_to_copy(original := self._original(path)):
            _imitate(original, self._cover(path, original.read_bytes()))
        else:
            self._overlay(path, [None, self._disk])

    def copy_on_disk(self, path: str) -> None:
        if _is_easy_to_copy(self._original(path)):
            self.copy(path)
        else:
            self._overlay(path, [self._disk, None])

    def _overlay(self, folder: str, places: list[Path | None]) -> None:
        """Keeps the changes in the first of `places` that can hold them. None is memory."""
        original = self._original(folder)
        ways = [(place, option) for place in places for option in self._options_in(place)]
        # Such an overlay can't delete a folder that was there before, but it beats a read-only one.
        for place, option in [*ways, (None, ",userxattr"), (None, "")]:
            upper, work = self._new_name(place), self._new_name(place)
            # Without `volatile`, the end of each job would wait for the whole disk to be flushed.
            options = f"lowerdir={original},upperdir={upper},workdir={work}{option}"
            with contextlib.suppress(OSError):
                upper.mkdir()
                work.mkdir()
                _imitate(original, upper)
                _mount("overlay", folder, "overlay", options=options + (",volatile" if place else ""))
                self._copies.add(Path(folder).stat().st_dev)
                return
        # An account other than root needs Linux 5.11, and a folder with nothing mounted in it.
        self.read(folder)

    def use_stand_in(self, path: str) -> None:
        self._stand_in = self._original(path)

    def swap(self, path: str) -> None:
        if not Path(path).exists():
            self.make_parents_like(path)
            (Path.mkdir if self._stand_in.is_dir() else Path.touch)(Path(path))
        _bind(str(self._stand_in), path)

    def _options_in(self, place: Path | None) -> list[str]:
        """An overlay marks folders with attributes, and is mounted even where it can't set them.

        Only the machine's own root may set trusted ones. Before Linux 6.6, tmpfs has no others.
        """
        for kind, options in (("trusted", [",redirect_dir=on", ""]), ("user", [",userxattr"])):
            with contextlib.suppress(OSError):
                os.setxattr(place or ".", f"{kind}.tollgate", b"")
                return options
        return []

    def create(self, file: str, text: str = "") -> None:
        """Writes a file into a new folder of the job's own."""
        Path(file).parent.mkdir(parents=True)
        _mount("tmpfs", str(Path(file).parent), "tmpfs", options="mode=700")
        Path(file).write_bytes(os.fsencode(text))

    def link(self, path: str, target: str) -> None:
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(path).symlink_to(target)

    def copy_link(self, link: str, target: str) -> None:
        self.make_parents_like(link)
        self.link(link, target)

    def fix_link(self, link: str) -> None:
        """A mount point can't be deleted or replaced."""
        itself = f"/proc/self/fd/{os.open(link, os.O_PATH | os.O_NOFOLLOW)}"
        _bind(itself, itself)

    def redirect(self, file: str, target: str) -> None:
        """A mount point can't be replaced, but a program that follows links can replace their target."""
        (name := self._new_name()).symlink_to(target)
        _bind(f"/proc/self/fd/{os.open(name, os.O_PATH | os.O_NOFOLLOW)}", file)

    def _cover(self, file: str, content: bytes) -> Path:
        (name := self._new_name()).write_bytes(content)
        _bind(str(name), file)
        return name

    def _new_name(self, folder: Path | None = None) -> Path:
        self._made += 1
        return Path(folder or "", str(self._made))

    def _original(self, path: str) -> Path:
        if path not in self._originals:
            raise FileNotFoundError(path)
        return Path(self._originals[path])

    def _still_exists(self, path: str) -> bool:
        """The kernel gives a descriptor's present path, and marks a deleted one."""
        return (
            path in self._originals and str(Path(self._originals[path]).readlink()) == self._old_root + path
        )


def _imitate(original: Path, copy: Path) -> None:
    facts = original.stat()
    mode = facts.st_mode
    # Only root can, and only root runs jobs as another account.
    with contextlib.suppress(OSError):
        os.chown(copy, facts.st_uid, facts.st_gid)
    if os.getuid() and not os.access(original, os.W_OK):
        # The copy is the job's, which must not gain the right to write by that.
        mode &= ~stat.S_IWUSR
    copy.chmod(mode)


def _is_easy_to_copy(file: Path) -> bool:
    facts = file.stat()
    return stat.S_ISREG(facts.st_mode) and facts.st_size <= LARGEST_COPY_BYTES and os.access(file, os.R_OK)


def _bind(source: str, target: str) -> None:
    _mount(source, target, flags=MS_BIND | MS_REC)


def _bind_blindly(source: str, target: str) -> None:
    """Makes the target if it is missing. Only the refusal of a folder tells that the source is a file."""
    try:
        _bind(source, target)
    except FileNotFoundError:
        Path(target).mkdir(parents=True)
        try:
            _bind(source, target)
        except NotADirectoryError:
            Path(target).rmdir()
            Path(target).touch()
            _bind(source, target)


def _make_read_only(path: str) -> None:
    kept = os.statvfs(path).f_flag & (MS_NOSUID | MS_NODEV | MS_NOEXEC)
    _mount("", path, flags=MS_REMOUNT | MS_BIND | MS_RDONLY | kept)


def _mount(
    source: str, target: str, kind: str = "", flags: int = MS_NOSUID | MS_NODEV, options: str = ""
) -> None:
    names = map(os.fsencode, (source, target, kind))
    check(libc.mount(*names, ctypes.c_ulong(flags), options.encode()), target)


def check(result: int, subject: str) -> None:
    if result:
        raise OSError(number := ctypes.get_errno(), os.strerror(number), subject)
