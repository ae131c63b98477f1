"""Tools for work on a checkout's files: deleting what a job left, running in a thread, and deep recursion."""

import asyncio
import contextlib
import os
import re
import secrets
import shutil
import stat
import subprocess
from collections.abc import Callable, Generator, Iterable
from pathlib import Path
from typing import Any, TypeVar

import structlog

log = structlog.get_logger()

_SET_ASIDE = "set-aside-"
# Unlike `shutil`, these go on past an error and take any depth.
_DELETE = 'for each; do find "$each" -type d ! -perm -700 -exec chmod u+rwx {} \\; ; done;rm -rf "$@"'

T = TypeVar("T")

# A recursive function that writes `yield f(...)` where it would call itself.
Recursive = Generator[Any, Any, T]


def remove(path: Path, parent: int | None = None) -> None:
    with contextlib.suppress(FileNotFoundError):
        if not stat.S_ISDIR(os.lstat(path, dir_fd=parent).st_mode):
            os.unlink(path, dir_fd=parent)
            return
        try:
            shutil.rmtree(path, dir_fd=parent)
        except RecursionError:
            raise OSError(f"{path} is too deep to remove") from None
        except PermissionError:
            # Some build tools leave read-only directories.
            _unlock_folders(path, parent)
            shutil.rmtree(path, dir_fd=parent)


def _unlock_folders(top: Path | str, parent: int | None) -> None:
    """`os.fwalk` looks at what each link leads to, which may be a mount that does not answer."""
    os.chmod(top, stat.S_IRWXU, dir_fd=parent)
    descriptor = os.open(top, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=parent)
    try:
        for name in [each.name for each in os.scandir(descriptor) if each.is_dir(follow_symlinks=False)]:
            _unlock_folders(name, descriptor)
    finally:
        os.close(descriptor)


def clear(folder: Path, paths: Iterable[Path]) -> None:
    """Frees these names in `folder`. What won't go is set aside there, and tried again the next time."""
    for path in filter(os.path.lexists, paths):
        # A move to another directory would need the right to write `path` itself.
        path.rename(folder / f"{_SET_ASIDE}{secrets.token_hex(4)}")
    if aside := [path for path in folder.glob(f"{_SET_ASIDE}*") if not holds_mount(path)]:
        done = subprocess.run(["sh", "-c", _DELETE, "sh", *aside], capture_output=True, check=False)
        if done.returncode:
            why = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
            log.warning("a job's leftovers are set aside, for an operator to delete", why=why[:500])


def holds_mount(folder: Path) -> bool:
    """What is mounted in a checkout belongs to someone else, and must not be deleted with it."""
    name = re.sub(rb"[ \t\n\\]", lambda found: b"\\%03o" % ord(found[0]), bytes(folder.resolve()))
    return b" %s/" % name in Path("/proc/self/mounts").read_bytes()


async def to_the_end(work: Callable[[], T]) -> T:
    """A thread can't be cancelled, and must not go on deleting files during the next checkout."""
    running = asyncio.get_running_loop().run_in_executor(None, work)
    cancelled = None
    while not running.done():
        try:
            await asyncio.wait([running])
        except asyncio.CancelledError as error:
            cancelled = error
    if cancelled:
        raise cancelled
    return running.result()


def run_recursive(call: Recursive[T]) -> T:
    """Runs a recursion of any depth.

    A path may have 2,048 parts, and Python's own stack ends at 1,000 calls.
    """
    stack: list[Recursive[Any]] = [call]
    result: Any = None
    try:
        while stack:
            try:
                stack.append(stack[-1].send(result))
                result = None
            except StopIteration as returned:
                stack.pop()
                result = returned.value
    finally:
        for unfinished in reversed(stack):
            unfinished.close()
    return result  # type: ignore[no-any-return]
