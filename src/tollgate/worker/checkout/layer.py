"""One checkout that a machine's workers share. Its users hold its lock together, and its writer alone."""

import contextlib
import fcntl
import hashlib
import pickle
import subprocess
from pathlib import Path
from typing import IO, NamedTuple

from tollgate.base.config import Checkout
from tollgate.packs.faults import MachineFault
from tollgate.packs.ticket import Supply
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.checkout.leftovers import remove
from tollgate.worker.checkout.threads import to_the_end
from tollgate.worker.checkout.upper import Lower
from tollgate.worker.checkout.workspace import Workspace

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


class Record(NamedTuple):
    """A layer has one only while it is complete."""

    settings: Checkout
    user: str | None
    # By their paths in the checkout.
    repositories: dict[Path, Lower]


def _seal(record: bytes) -> bytes:
    """It fits only until the next boot, since after a power loss any file may be empty."""
    return hashlib.sha256(BOOT_ID.read_bytes() + record).hexdigest().encode()


def try_lock(path: Path, *, alone: bool) -> IO[str] | None:
    """Closing the file frees the lock."""
    with contextlib.ExitStack() as undo, contextlib.suppress(BlockingIOError):
        file = undo.enter_context(path.open("a"))
        fcntl.flock(file, (fcntl.LOCK_EX if alone else fcntl.LOCK_SH) | fcntl.LOCK_NB)
        undo.pop_all()
        return file
    return None


class Layer:
    def __init__(self, cache: ObjectCache, folder: Path) -> None:
        self.lock = folder.with_suffix(".lock")
        self.checkout = Workspace(cache, folder).checkout
        self._cache, self._folder, self._record = cache, folder, folder.with_suffix(".record")
        self._completed = folder / "completed"
        # The last record that was read, with its bytes.
        self._known: tuple[bytes, Record] | None = None

    def repositories(self, settings: Checkout, user: str | None) -> dict[Path, Lower] | None:
        """None unless it is complete, and was made in that way. Call it in a thread."""
        try:
            seal, _, content = self._record.read_bytes().partition(b"\n")
        except FileNotFoundError:
            return None
        if seal != _seal(content):
            return None
        if not self._known or self._known[0] != content:
            # Only the worker's account can write it, and no job sees it.
            self._known = content, pickle.loads(content)
        record = self._known[1]
        return record.repositories if (record.settings, record.user) == (settings, user) else None

    async def write(self, supply: Supply, user: str | None) -> dict[Path, Lower]:
        """Brings it to the supply's tree."""
        workspace, settings = Workspace(self._cache, self._folder), supply.ticket.checkout
        if last := await to_the_end(lambda: self.repositories(settings, user)):
            with contextlib.suppress(MachineFault):
                await to_the_end(self.require_untouched)
                workspace.remember(last[Path()].memory, settings)
        self._forget()
        await workspace.check_out(supply, user)
        await to_the_end(lambda: self._complete(Record(settings, user, workspace.repositories)))
        return workspace.repositories

    def require_untouched(self) -> None:
        """No job can write to it, but a cleaner of old files can. Call it in a thread."""
        newer = ["find", str(self.checkout), "-cnewer", str(self._completed), "-print", "-quit"]
        found = subprocess.run(newer, capture_output=True, check=False)
        if found.stdout or found.returncode:
            self._forget()
            raise MachineFault(f"something outside the job has changed the shared checkout {self.checkout}")

    def erase(self) -> None:
        self._forget()
        Workspace(self._cache, self._folder).erase()

    def _forget(self) -> None:
        self._known = None
        self._record.unlink(missing_ok=True)

    def _complete(self, record: Record) -> None:
        for path in record.repositories:
            remove(self.checkout / path / ".git")
        self._completed.touch()
        # Without a record, as for a tree that is too deep to pickle, it still serves its writer.
        with contextlib.suppress(RecursionError, OSError):
            content = pickle.dumps(record)
            (draft := self._folder / "record").write_bytes(_seal(content) + b"\n" + content)
            draft.rename(self._record)
