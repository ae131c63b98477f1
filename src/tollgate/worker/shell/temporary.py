"""Gives each job a temporary folder that goes with it, so that no later job finds what it left."""

import contextlib
import hashlib
import os
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from tollgate.packs.faults import DiskFull, MachineFault
from tollgate.packs.room import NO_ROOM
from tollgate.worker.checkout.leftovers import clear, remove
from tollgate.worker.checkout.threads import to_the_end


@contextlib.asynccontextmanager
async def temporary_folder(worker: Path) -> AsyncIterator[Path]:
    """A worker's always has one path, since caches go by it. That path is short, since a socket's must be."""
    name = hashlib.sha256(b"%d %s" % (os.getuid(), bytes(worker))).hexdigest()[:10]
    outer = Path(tempfile.gettempdir()).resolve() / f"job-{name}"
    inner = outer / "t"

    def delete() -> None:
        try:
            remove(inner)
        except OSError:
            clear(outer, [inner])

    def enter() -> None:
        try:
            outer.mkdir(exist_ok=True)
            if outer.lstat().st_uid != os.getuid() or outer.is_symlink():
                raise MachineFault(f"{outer} is not this worker's: remove it, or set TMPDIR")
            # A worker that died has left its job's.
            delete()
            inner.mkdir()
        except OSError as error:
            if error.errno in NO_ROOM:
                raise DiskFull(f"the disk at {outer.parent} is full") from None
            raise
        # As /tmp is, since a job may use several accounts.
        outer.chmod(0o755)
        inner.chmod(0o1777)

    def leave() -> None:
        with contextlib.suppress(OSError):
            if outer.lstat().st_uid == os.getuid() and not outer.is_symlink():
                delete()
                outer.rmdir()

    try:
        await to_the_end(enter)
        yield inner
    finally:
        await to_the_end(leave)


def variables(folder: Path) -> dict[str, str]:
    return {name: str(folder) for name in ("TMPDIR", *os.environ.keys() & {"TMP", "TEMP"})}
