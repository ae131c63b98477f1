"""A file that needs no disk."""

import ctypes
import os

MFD_CLOEXEC = 1


def open_memory_file(name: str) -> int:
    """Conda's Python has no `os.memfd_create`."""
    if (descriptor := int(ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), MFD_CLOEXEC))) < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return descriptor
