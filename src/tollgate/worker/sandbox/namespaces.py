"""Furnishes the namespaces that bubblewrap has made, before the job starts in them.

Bubblewrap can't choose process ids or mount a link, and it reads the whole mount table again for each bind.
So its first process waits, while a child of the caller joins it and makes the mounts. The reaper imports this
module, which therefore needs only the standard library.
"""

import contextlib
import ctypes
import fcntl
import os
import resource
import shutil
import signal
import socket
import stat
import struct
from collections.abc import Callable, Sequence
from pathlib import Path

# An action, the path that it applies to, and a file's text or a link's target.
Step = Sequence[str]

# Process 1 of the sandbox. It is given the job's folder and command, and reaps the job's orphans.
INIT = ("/bin/sh", "-c", 'trap "sleep 60" URG; echo >&0 && read -r _ && cd "$0" && "$@"; exit')
# Has it outlast the job's shell, whose children may still be clearing up. Bubblewrap ignores this signal.
LINGER = signal.SIGURG
MS_RDONLY, MS_NOSUID, MS_NODEV, MS_NOEXEC, MS_REMOUNT = 1, 2, 4, 8, 32
MS_BIND, MS_REC = 1 << 12, 1 << 14
NS_GET_USERNS = 0xB701
# A larger file is read-only, where a smaller one would be copied.
LARGEST_COPY_BYTES = 2**20
NEVER_SKIPPED = ("stage", "use_layer")
GOLDEN_RATIO = 0.618034
_libc = ctypes.CDLL(None, use_errno=True)


def line_to_init() -> tuple[socket.socket, socket.socket]:
    """The caller's end, and the sandbox's standard input."""
    ours, theirs = socket.socketpair()
    ours.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
    return ours, theirs


def greeter(line: socket.socket) -> int:
    """The id of the process that writes the next byte, or 0 if all have gone."""
    with contextlib.suppress(ConnectionError):
        greeting, senders, _, _ = line.recvmsg(1, socket.CMSG_SPACE(12))
        return int(struct.unpack("3i", senders[0][2])[0]) if greeting else 0
    return 0


def furnish(
    line: socket.socket, steps: Sequence[Step], errors: int, ready: Callable[[int], None] | None = None
) -> None:
    """Lets `INIT` go on if all went well, after `ready` has had its id. Otherwise says why on `errors`."""
    init = greeter(line)
    if init and _in_child(lambda: _join(init, steps, errors), errors):
        if ready:
            ready(init)
        line.send(b"\n")
    else:
        line.shutdown(socket.SHUT_WR)


def owner_unless_ours(namespace: int) -> int | None:
    """The user namespace that must be joined first. Root's sandbox has none of its own."""
    owner = fcntl.ioctl(namespace, NS_GET_USERNS)
    return None if os.path.samestat(os.fstat(owner), Path("/proc/self/ns/user").stat()) else owner


def join(namespace: int) -> None:
    _check(_libc.setns(namespace, 0), "setns")


def _in_child(work: Callable[[], bool], errors: int) -> bool:
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    worked = False
    try:
        worked = work()
    except Exception as error:
        os.write(errors, os.fsencode(f"[tollgate: can't set the sandbox up: {error}]\n"))
    finally:
        os._exit(not worked)


def _join(init: int, steps: Sequence[Step], errors: int) -> bool:
    last_pid = os.open("/proc/sys/kernel/ns_last_pid", os.O_WRONLY)
    mounts, processes = (os.open(f"/proc/{init}/ns/{kind}", os.O_RDONLY) for kind in ("mnt", "pid"))
    if (owner := owner_unless_ours(mounts)) is not None:
        join(owner)
    join(mounts)
    join(processes)

    def inside() -> bool:
        _Mounter(steps).run()
        # Jobs share folders, and name files after their process ids. So each counts from a different id: one
        # that follows from the sandbox's id on the machine, and is far from those of its neighbours.
        ids = int(Path("/proc/sys/kernel/pid_max").read_bytes())
        os.write(last_pid, b"%d" % (init * (int(GOLDEN_RATIO * ids) | 1) % ids))
        return True

    # Only a new process is in the process namespace.
    return _in_child(inside, errors)


class _Mounter:
    """Each action is a method. The first must be `stage`. A path that was deleted or moved is skipped."""

    def __init__(self, steps: Sequence[Step]) -> None:
        self._steps = steps
        self._made = 0
        self._sealed: list[str] = []
        self._disk: Path | None = None
        self._layer: Path | None = None
        # A home may have more entries than a process may usually open.
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        # The paths as they are on the machine, before any mount covers them.
        self._originals: dict[str, str] = {}
        for path in {path for _, path, _ in steps}:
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

    def stage(self, folder: str) -> None:
        """Gives the other actions a place in memory to work in. A later step must cover it."""
        _mount("tmpfs", folder, "tmpfs")
        os.chdir(folder)
        for name in ("pins", "empty"):
            Path(name).mkdir()
        _bind("empty", "empty")
        _make_read_only("empty")

    def use_disk(self, folder: str) -> None:
        """For `own` and `copy_on_disk`, which otherwise use memory."""
        self._disk = self._original(folder)

    def expose(self, top: str) -> None:
        """Shows `top` a second time, for `pin`. Pinning `top` itself covers that view again."""
        _bind(top, "pins")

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

    def hide(self, folder: str) -> None:
        _bind("empty", folder)

    def hide_around(self, folder: str) -> None:
        """Like `hide`, with room for later steps to make mount points."""
        _mount("tmpfs", folder, "tmpfs", options="mode=755")
        self._sealed.append(folder)

    def scratch(self, folder: str) -> None:
        _mount("tmpfs", folder, "tmpfs", options="mode=700")

    def own(self, folder: str) -> None:
        (made := self._new_name(self._disk)).mkdir()
        _imitate(self._original(folder), made)
        _bind(str(made), folder)

    def put(self, file: str, text: str = "") -> None:
        """In a folder of the job's own."""
        Path(file).parent.mkdir(parents=True, exist_ok=True)
        Path(file).touch(0o600)
        Path(file).write_bytes(os.fsencode(text))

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

    def read(self, path: str) -> None:
        self.write(path)
        _make_read_only(path)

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
                return
        # An account other than root needs Linux 5.11, and a folder with nothing mounted in it.
        self.read(folder)

    def use_layer(self, folder: str) -> None:
        self._layer = self._original(folder)

    def swap(self, folder: str) -> None:
        """Shows the layer alone, which the job may write."""
        _bind(str(self._layer), folder)

    def _options_in(self, place: Path | None) -> list[str]:
        """An overlay marks folders with attributes, and is mounted even where it can't set them.

        Only the machine's own root may set trusted ones. Before Linux 6.6, tmpfs has no others.
        """
        for kind, options in (("trusted", [",redirect_dir=on", ""]), ("user", [",userxattr"])):
            with contextlib.suppress(OSError):
                os.setxattr(place or ".", f"{kind}.tollgate", b"")
                return options
        return []

    def blank(self, file: str) -> None:
        """Whoever could read it still can. Git refuses to run if it can't read /etc/gitconfig."""
        self._cover(file, b"").chmod(0o600 | self._original(file).stat().st_mode & 0o044)

    def create(self, file: str, text: str = "") -> None:
        """In a new folder of the job's own."""
        Path(file).parent.mkdir(parents=True)
        self.scratch(str(Path(file).parent))
        Path(file).write_bytes(os.fsencode(text))

    def link(self, path: str, target: str) -> None:
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(path).symlink_to(target)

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
        return path in self._originals and str(Path(self._originals[path]).readlink()) == path


def _imitate(original: Path, copy: Path) -> None:
    facts = original.stat()
    # Only root can, and only root runs jobs as another account.
    with contextlib.suppress(OSError):
        os.chown(copy, facts.st_uid, facts.st_gid)
    copy.chmod(facts.st_mode)


def _is_easy_to_copy(file: Path) -> bool:
    facts = file.stat()
    return stat.S_ISREG(facts.st_mode) and facts.st_size <= LARGEST_COPY_BYTES and os.access(file, os.R_OK)


def _bind(source: str, target: str) -> None:
    _mount(source, target, flags=MS_BIND | MS_REC)


def _make_read_only(path: str) -> None:
    kept = os.statvfs(path).f_flag & (MS_NOSUID | MS_NODEV | MS_NOEXEC)
    _mount("", path, flags=MS_REMOUNT | MS_BIND | MS_RDONLY | kept)


def _mount(
    source: str, target: str, kind: str = "", flags: int = MS_NOSUID | MS_NODEV, options: str = ""
) -> None:
    names = map(os.fsencode, (source, target, kind))
    _check(_libc.mount(*names, ctypes.c_ulong(flags), options.encode()), target)


def _check(result: int, subject: str) -> None:
    if result:
        raise OSError(number := ctypes.get_errno(), os.strerror(number), subject)
