"""Moves a checkout out of the gate's hidden folders for as long as its job runs.

Inside a hidden folder it would have to be a mount of its own, and no file could be renamed or hard-linked
between it and /tmp or a cache. So it goes to a slot in a shared tree of folders. The tree has a fixed shape,
so a job hides every other slot, even one that is taken later, with a few mounts on each level. Meanwhile
the checkout's usual place holds a link to it.
"""

import contextlib
import fcntl
import hashlib
import os
import pwd
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tollgate.worker.checkout.files import clear

BRANCHES, LEVELS = 4, 6
SLOTS = BRANCHES**LEVELS
# This folder lies beside the checkout's usual place. It holds a sealed job's root, and what any job writes to
# its copies.
SCRATCH = "scratch"


def slot_trees(user: str | None) -> list[Path]:
    """A checkout goes to the first of these that is on its own file system."""
    folders = [Path("/var/tmp"), Path(tempfile.gettempdir()), *([] if user else [Path.home()])]
    return [folder.resolve() / f"tollgate-jobs-{os.getuid()}" for folder in folders]


def close_to_others(folder: Path, user: str | None) -> None:
    """Git writes a checkout as the job's `user`, and so must pass through."""
    if user:
        os.chown(folder, -1, pwd.getpwnam(user).pw_gid)
    folder.chmod(0o710 if user else 0o700)


def empty_abandoned_slot(checkout: Path) -> None:
    """A worker that died during a job has left its checkout there, and only the link in its usual place."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        folder = checkout.readlink().parent
        # A job without isolation could have made the link.
        if folder == folder.resolve() and any(map(folder.is_relative_to, slot_trees(None))):
            stack.callback(os.close, lock := os.open(folder, os.O_RDONLY | os.O_NOFOLLOW))
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            clear(folder, list(folder.iterdir()))


class Slot:
    """The checkout stays where it is if no tree is on its file system."""

    def __init__(self, checkout: Path, user: str | None) -> None:
        self.checkout = self._home = checkout.parent.resolve() / checkout.name
        self.folder = self.checkout
        # What the job must not see.
        self.others = slot_trees(user)
        self._user = user
        self._lock: int | None = None
        self._facts = self._home.lstat()
        # Caches know files by their paths, so each worker keeps to one path, which no other ever has.
        self._digest = hashlib.sha256(bytes(self._home)).hexdigest()[:8]

    def enter(self) -> None:
        for tree in self.others:
            with contextlib.suppress(OSError):
                if tree.parent.stat().st_dev == self._facts.st_dev:
                    self._move_to(tree)
                    return

    def enter_at(self, folder: Path) -> None:
        """`folder` must be on the checkout's file system, and closed to other accounts."""
        os.chown(folder, pwd.getpwnam(self._user).pw_uid if self._user else os.getuid(), -1)
        self.checkout = self._home.rename(folder / f"checkout-{self._digest}")
        self.folder = folder
        self._home.symlink_to(self.checkout)

    def leave(self) -> None:
        """Moves the checkout back, and deletes whatever the job has put beside it."""
        if self.checkout == self._home:
            return
        with contextlib.suppress(OSError):
            self._home.unlink(missing_ok=True)
            # The job may have put something else in its place, such as a link to the gate's own files.
            if os.path.samestat(self.checkout.lstat(), self._facts) and not self.checkout.is_symlink():
                self.checkout.rename(self._home)
        if self._lock is not None:
            with contextlib.suppress(OSError):
                clear(self.folder, list(self.folder.iterdir()))
            os.close(self._lock)

    def _move_to(self, tree: Path) -> None:
        _make_folder(tree)
        if tree.lstat().st_uid != os.getuid():
            raise PermissionError(f"{tree} belongs to another account")
        for number in range(int(self._digest, 16), int(self._digest, 16) + SLOTS):
            others = list(_make_branches(tree, number))
            folder = tree.joinpath(*_digits(number))
            with contextlib.ExitStack() as undo, contextlib.suppress(BlockingIOError):
                undo.callback(os.close, lock := os.open(folder, os.O_RDONLY | os.O_NOFOLLOW))
                # The lock also keeps systemd's cleaner of temporary files away.
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                os.fchmod(lock, 0o700)
                clear(folder, list(folder.iterdir()))
                self.enter_at(folder)
                self._lock = lock
                self.others = [*(other for other in self.others if other != tree), *others]
                undo.pop_all()
                return


def _make_folder(folder: Path) -> None:
    """Whatever the umask, a job that runs as another account can pass through it."""
    with contextlib.suppress(FileExistsError):
        folder.mkdir(mode=0o711)
        folder.chmod(0o711)


def _digits(number: int) -> list[str]:
    return [str(number // BRANCHES**level % BRANCHES) for level in range(LEVELS)]


def _make_branches(tree: Path, number: int) -> Iterator[Path]:
    """Yields those that don't lead to the slot."""
    for digit in _digits(number):
        for name in map(str, range(BRANCHES)):
            _make_folder(tree / name)
            if name != digit:
                yield tree / name
        tree /= digit
