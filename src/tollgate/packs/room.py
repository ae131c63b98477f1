"""How much room a disk has, and whether a want of it is the disk's doing or that of what would not fit."""

import errno
import os
import shutil
from pathlib import Path

from tollgate.base.errors import Unavailable
from tollgate.packs.faults import TooLarge

# A disk counts as full below the lesser of these and one part in `_SHARE`.
LEAST_FREE_BYTES = 16 * 2**20
LEAST_FREE_FILES = 1000
_SHARE = 50
# With less, a disk can fill and be freed again unseen.
TIGHT_BYTES = 256 * 2**20
NO_ROOM = (errno.ENOSPC, errno.EDQUOT)


def free_bytes(folder: Path) -> int:
    return shutil.disk_usage(folder).free


def is_nearly_full(folder: Path) -> bool:
    disk = shutil.disk_usage(folder)
    return is_full(folder) or disk.free < min(TIGHT_BYTES, disk.total // 10)


def is_full(folder: Path) -> bool:
    disk = os.statvfs(folder)
    least_blocks = min(LEAST_FREE_BYTES // disk.f_frsize, disk.f_blocks // _SHARE)
    return disk.f_bavail < least_blocks or disk.f_favail < min(LEAST_FREE_FILES, disk.f_files // _SHARE)


def fault_for_no_room(folder: Path) -> type[Unavailable]:
    """The error for the leader or a cell to raise, once it has deleted the part that did fit."""
    return TooLarge if folder.exists() and not is_nearly_full(folder) else Unavailable


def fault_for(error: OSError, folder: Path) -> type[Unavailable]:
    return fault_for_no_room(folder) if error.errno in NO_ROOM else Unavailable
