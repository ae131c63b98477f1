"""Finds out whether a file system's times show every edit. If not, each checkout hashes all files."""

import mmap
import os
import tempfile
import time
from pathlib import Path

# Longer than a tick of the kernel's clock.
TICK_SECONDS = 0.025
_by_device: dict[int, bool] = {}


def times_show_edits(folder: Path) -> bool:
    """On tmpfs, a write to a mapped page that was read first changes neither mtime nor ctime."""
    try:
        if (device := folder.stat().st_dev) not in _by_device:
            _by_device[device] = _mapped_write_shows(folder)
    except OSError:
        return False
    return _by_device[device]


def _mapped_write_shows(folder: Path) -> bool:
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        file.write(b"a")
        with mmap.mmap(file.fileno(), 1) as page:
            letter, before = page[0], os.fstat(file.fileno()).st_ctime_ns
            time.sleep(TICK_SECONDS)
            page[0] = letter + 1
            return os.fstat(file.fileno()).st_ctime_ns != before
