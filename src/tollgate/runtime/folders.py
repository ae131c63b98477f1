"""Closes and deletes the folders that hold a user's source."""

import contextlib
import os
import pwd
import stat
import subprocess
import tempfile
from pathlib import Path

from tollgate.base.errors import TollgateError

SYSTEM_FOLDERS = ("/tmp", "/var/tmp", "/dev/shm", "/run/lock")


def close_folder(folder: Path, job_user: str | None = None) -> None:
    """Makes it if it is missing, and keeps other accounts out. `job_user` may pass through, by its group."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    facts = folder.stat()
    if os.geteuid() in (0, facts.st_uid) and not _is_shared(folder.resolve()):
        if job_user:
            os.chown(folder, -1, pwd.getpwnam(job_user).pw_gid)
        folder.chmod(0o710 if job_user else 0o700)
    elif facts.st_mode & stat.S_IRWXO:
        raise TollgateError(f"other accounts share {folder}, and could read the source: use a folder in it")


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
