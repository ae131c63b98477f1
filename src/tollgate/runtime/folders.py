"""Closes and deletes the folders that hold a user's source."""

import contextlib
import os
import pwd
import stat
import subprocess
import tempfile
from pathlib import Path

from tollgate.base.errors import TollgateError
from tollgate.runtime.private_paths import private_paths

SYSTEM_FOLDERS = ("/tmp", "/var/tmp", "/dev/shm", "/run/lock")
CLOSED, PASSABLE = 0o700, 0o710
# What this process has closed, or the one that it was forked from, and the group that may pass through each.
_closed: dict[Path, int | None] = {}


def close_folder(folder: Path, job_user: str | None = None, *, is_workers: bool = False) -> None:
    """Makes it if it is missing, and keeps other accounts out. `job_user` may pass through, by its group.

    Nodes may share a folder, or have one inside another's. Only a worker takes that way through away again.
    """
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    facts = folder.stat()
    if os.geteuid() in (0, facts.st_uid) and not _is_shared(folder.resolve()):
        if job_user:
            around = private_paths().intersection(folder.resolve().parents)
            for each in (folder, *(path for path in around if _mode(path) in (CLOSED, PASSABLE))):
                _let_through(each, pwd.getpwnam(job_user).pw_gid)
        elif not is_workers and (workers := _passable_in(folder.resolve())):
            _let_through(folder, workers.stat().st_gid)
        else:
            folder.chmod(CLOSED)
        _closed[folder.resolve()] = folder.stat().st_gid if _mode(folder) == PASSABLE else None
    elif facts.st_mode & stat.S_IRWXO:
        raise TollgateError(f"other accounts share {folder}, and could read the source: use a folder in it")


def make_folder(folder: Path) -> None:
    """Makes the folder with its parents.

    Someone may have deleted the node's own folder, which must come back closed.
    """
    if folder.is_dir():
        return
    upwards = [real := folder.resolve(), *real.parents]
    if not (own := next(filter(_closed.__contains__, upwards), None)):
        folder.mkdir(parents=True, exist_ok=True)
        return
    with contextlib.suppress(FileExistsError):
        own.mkdir(CLOSED, parents=True)
        if (group := _closed[own]) is not None:
            _let_through(own, group)
    # One at a time, since it may be deleted again meanwhile.
    for each in reversed(upwards[: upwards.index(own)]):
        each.mkdir(exist_ok=True)


def _passable_in(folder: Path) -> Path | None:
    inside = (path for path in (folder, *private_paths()) if path.is_relative_to(folder))
    return next((path for path in inside if _mode(path) == PASSABLE), None)


def _let_through(folder: Path, group: int) -> None:
    os.chown(folder, -1, group)
    folder.chmod(PASSABLE)


def _mode(path: Path) -> int | None:
    with contextlib.suppress(OSError):
        return stat.S_IMODE(path.stat().st_mode)
    return None


def _is_shared(folder: Path) -> bool:
    """The sticky bit says so, except that every new tmpfs has it, even one that is mounted for a node."""
    if not folder.stat().st_mode & stat.S_ISVTX:
        return False
    return (
        not folder.is_mount()
        or folder in {Path(each).resolve() for each in (*SYSTEM_FOLDERS, tempfile.gettempdir())}
        or any(entry.lstat().st_uid != os.geteuid() for entry in folder.iterdir())
    )


def remove_folder(folder: Path) -> None:
    """What can't be deleted stays. `shutil.rmtree` raises on 1,000 levels, and a path may have 2,048."""
    with contextlib.suppress(OSError):
        subprocess.run(["rm", "-rf", "--", folder], stderr=subprocess.DEVNULL, check=False)
