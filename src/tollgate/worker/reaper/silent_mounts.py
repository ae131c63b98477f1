"""Knows which of the machine's mounts do not answer, as when a file server has died.

A look at such a mount can't be interrupted. So each is asked in a thread that nobody need wait for, and
whatever searches the machine's files first asks `silent_mount_of`. See journal/silent-mounts.md.
"""

import contextlib
import os
import threading
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import TypeVar

ANSWER_SECONDS = 5.0
# The kernel answers for these from its memory. A look into the first would mount something.
_ALWAYS_ANSWER = frozenset(
    (
        *("autofs", "binfmt_misc", "bpf", "cgroup", "cgroup2", "devpts", "devtmpfs", "hugetlbfs", "mqueue"),
        *("nsfs", "proc", "sysfs", "tmpfs", "ramfs", "squashfs", "ext4", "xfs", "btrfs", "zfs", "vfat"),
        *("overlay", "debugfs", "tracefs", "securityfs", "configfs", "fusectl", "pstore", "efivarfs"),
    )
)
# Linux follows no more in one path.
MOST_LINKS = 40
AnyPath = TypeVar("AnyPath", bound=str | os.PathLike[str])


class _Question(threading.Thread):
    def __init__(self, point: str) -> None:
        super().__init__(daemon=True)
        self._point, self.due_at = point, time.monotonic() + ANSWER_SECONDS
        self.start()

    def run(self) -> None:
        # An error is an answer too. No cache answers the second call.
        with contextlib.suppress(OSError):
            Path(self._point).stat()
            os.statvfs(self._point)


_lock = threading.Lock()
# By mount point, the last question. A mount gets no other until it has answered that.
_questions: dict[str, _Question] = {}


def ask_mounts(kinds: Mapping[str, str]) -> None:
    """Takes each mount point's kind of file system. Only a mount that has just died keeps it waiting."""
    with _lock:
        for point in [point for point, each in _questions.items() if point not in kinds]:
            del _questions[point]
        for point, kind in kinds.items():
            is_open = point in _questions and _questions[point].is_alive()
            if not (is_open or kind in _ALWAYS_ANSWER or point == "/"):
                _questions[point] = _Question(point)
        asked = [*_questions.values()]
    for question in asked:
        question.join(max(question.due_at - time.monotonic(), 0))


def silent_mounts() -> set[str]:
    """Returns the mount points whose answer is overdue."""
    with _lock:
        now = time.monotonic()
        return {point for point, each in _questions.items() if now >= each.due_at and each.is_alive()}


def silent_mount_of(path: str | os.PathLike[str], silent: set[str]) -> str | None:
    """Returns the first of the `silent` mounts that a look at the path would enter, even through a link."""
    if not silent:
        return None
    here, left, links = Path("/"), [*reversed(Path(path).absolute().parts)], 0
    while left and links <= MOST_LINKS:
        name = left.pop()
        if str(step := here.parent if name == ".." else here / name) in silent:
            return str(step)
        try:
            left += reversed(step.readlink().parts)
            links += 1
        except OSError:
            here = step
    return None


def answering(paths: Iterable[AnyPath]) -> Iterator[AnyPath]:
    """Leaves out those that lead into a silent mount."""
    silent = silent_mounts()
    return (path for path in paths if not silent_mount_of(path, silent))
