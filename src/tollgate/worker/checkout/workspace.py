"""Gives a job a clean, verified checkout of its tree, and mends whatever keeps it from that.

Beside `checkout` are `checkout.lock`, `checkout.state` and a job's `scratch`.
The packs that it borrows are in the cache.
"""

import asyncio
import contextlib
import errno
import fcntl
import os
import pwd
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from pathlib import Path

import structlog
from msgspec.structs import replace

from tollgate.base.config import Checkout
from tollgate.git.command import GitFailed, git
from tollgate.git.reader import WrongContent
from tollgate.packs.disk import folder_for
from tollgate.packs.faults import CheckoutFailed, DiskFull, MachineFault, TreeFault, Unbuildable
from tollgate.packs.room import TIGHT_BYTES, free_bytes, is_full, is_nearly_full
from tollgate.packs.ticket import Supply
from tollgate.runtime.folders import make_folder
from tollgate.worker.cache.cache import ObjectCache, confirm
from tollgate.worker.cache.repository import Loan
from tollgate.worker.checkout.contents import CheckoutPaths, Contents
from tollgate.worker.checkout.files import clear, holds_mount, remove, to_the_end
from tollgate.worker.checkout.git_dir import MadeObjects
from tollgate.worker.checkout.slots import SCRATCH, empty_abandoned_slot
from tollgate.worker.checkout.worktree import Memory

log = structlog.get_logger()

TRIES = 3
# No leader has this stream, so a ticket that names it has its tree fetched by itself.
NO_STREAM = "0"
# How git names errors that say nothing about a tree.
_MACHINE_FAULTS = (
    *map(os.strerror, (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO, errno.EROFS, errno.EACCES)),
    *map(os.strerror, (errno.EPERM, errno.ENOMEM, errno.EMFILE, errno.ENFILE, errno.EAGAIN, errno.ESTALE)),
    *("Out of memory", "unable to write", "failed to write", "died of signal", "external filter"),
    "not a git repository",
)
_BAD_PATHS = (os.strerror(errno.ENAMETOOLONG), "error: invalid path")


async def _no_others() -> bool:
    return False


class Workspace:
    """One node's checkout in `folder`, and what is known of it. Its shards use it one after another."""

    def __init__(
        self, cache: ObjectCache, folder: Path, evict_others: Callable[[], Awaitable[bool]] = _no_others
    ) -> None:
        """`evict_others` deletes the node's files of other gates, and returns whether it had any."""
        self.cache, self._evict_others = cache, evict_others
        self.folder = folder.absolute()
        self.checkout = self.folder / "checkout"
        self._state = self.folder / "checkout.state"
        self._memory = Memory()
        # The next three describe the last checkout.
        self._settings: Checkout | None = None
        self._loans: list[Loan] = []
        self._contents: Contents | None = None

    @property
    def base(self) -> str:
        """The commit that the last checkout knows as the origin's branch."""
        assert self._contents, "it was checked out first"
        return self._contents.base

    @property
    def made_root(self) -> Path | None:
        """See `MadeBase.root`."""
        return self._contents.made_root if self._contents else None

    @property
    def base_is_tree(self) -> bool:
        """Whether the last checkout's true diff is empty."""
        return self._contents is not None and self._contents.base_is_tree

    @property
    def _loans_folder(self) -> Path:
        """Hard links must be on the cache's own file system, and a job may read there but not write."""
        return folder_for(self.cache.git_dir / "loans", str(self.checkout))

    async def fetch(self, supply: Supply) -> None:
        """Brings the ticket's tree and base into the machine's cache."""
        self._contents = None
        await self.make_room()
        try:
            await self._fetch(supply)
        except DiskFull:
            await self.give_up_all_room()
            await self._fetch(supply)

    async def check_out(self, supply: Supply, user: str | None = None) -> str:
        """Returns the hash of the tree now in `checkout`. With `user`, git runs as that account."""
        account = pwd.getpwnam(user) if user else None
        try:
            async with self._locked() as lock:
                places = CheckoutPaths(self.checkout, self._state, self._loans_folder, account, lock)
                for tries_left in reversed(range(TRIES)):
                    if await self._try(places, supply, last=not tries_left):
                        break
        except (GitFailed, OSError) as error:
            raise CheckoutFailed(f"can't check out tree {supply.ticket.tree}: {error}") from None
        except (ValueError, LookupError, RecursionError) as error:
            # No machine would do better, and the tree must not hold the queue for ever.
            log.exception("an unexpected error ended a checkout", tree=supply.ticket.tree)
            raise TreeFault(f"its checkout met an unexpected {type(error).__name__}: {error}") from None
        return supply.ticket.tree

    async def holds_base_with_ease(self, supply: Supply) -> bool:
        """Checks out the build's base in place of its tree. Returns whether that left room on the disk."""
        await self.give_up_all_room()
        alone = replace(supply.ticket, tree=supply.ticket.base, stream=NO_STREAM, length=1, parcels=())
        await self._fetch(supply._replace(ticket=alone))
        tree = await git(self.cache.git_dir, "rev-parse", f"{alone.base}^{{tree}}")
        await self.check_out(supply._replace(ticket=replace(alone, tree=tree.decode().strip())))
        return not is_nearly_full(self.folder)

    async def after_job(
        self, *, failed: bool, ran_out: bool = False, left_much: bool = False, may_blame: bool = True
    ) -> None:
        """Call it however the job ended. Raises if the machine may be why it `failed`.

        `ran_out`: a disk was full while it ran. `left_much`: its leftovers should not wait for the next job.
        `may_blame`: a disk that it has filled counts against its tree.
        """
        if failed and any([await loan.heal() for loan in self._loans]):
            self.doubt_made_base()
            raise MachineFault("the job failed, but the git objects that it was given were damaged")
        if (await self.make_room() or ran_out) and failed:
            await to_the_end(self.erase)
            if await self._evict_others():
                raise DiskFull("the job failed, with its disk full and another gate's files on it")
            # If there is room now, this job may be what took it. That shows if it repeats on other machines.
            raise (TreeFault if may_blame and not is_nearly_full(self.folder) else DiskFull)(
                "the job failed, with its disk full"
            )
        if left_much:
            await to_the_end(self.erase)

    def doubt_made_base(self) -> None:
        """The next base that shows every file then reuses nothing of the earlier ones."""
        self._memory.made = MadeObjects()

    async def confirm_sources(self, supply: Supply) -> None:
        """Raises Unbuildable if a server has dropped, since the checkout, content that the tree adds."""
        for question in self._contents.confirmations if self._contents else ():
            tree = supply.ticket.tree if supply.ticket.kind == "chain" else ""
            await supply.through_cell(partial(confirm, self.cache, replace(question, passed_tree=tree)))

    async def make_room(self) -> bool:
        """Returns whether the disk was full. Then the idle checkout goes, and if need be the cache."""
        if not self.folder.exists() or not is_full(self.folder):
            return False
        await to_the_end(self.erase)
        if is_full(self.folder):
            await self.cache.give_up_room()
        # The warning comes last, since the log may be on that disk.
        log.warning("the disk was full, so a checkout was deleted", checkout=str(self.checkout))
        return True

    async def give_up_all_room(self) -> None:
        """Deletes the idle checkout and the machine's cache, which may hold much that no build needs now."""
        await self._evict_others()
        await to_the_end(self.erase)
        await self.cache.give_up_room()

    async def _fetch(self, supply: Supply) -> None:
        await supply.through_cell(lambda cell: self.cache.ensure(cell, supply.ticket))

    async def _try(self, places: CheckoutPaths, supply: Supply, *, last: bool) -> bool:
        """Returns False once it has mended something, so that another try may succeed."""
        settings = supply.ticket.checkout
        reused = bool(self._memory.root) and self._settings == settings and not holds_mount(self.checkout)
        if not reused:
            await to_the_end(self.erase)
        contents = Contents(self.cache, supply, places)
        self._settings, self._loans, self._contents = settings, contents.loans, contents
        try:
            await contents.write(self._memory)
        except (GitFailed, OSError, DiskFull) as error:
            await self._mend(error, reused=reused, last=last)
            await self._fetch(supply)
            return False
        return True

    async def _mend(self, error: Exception, *, reused: bool, last: bool) -> None:
        """Clears what may have caused `error`. Raises if another try is of no use."""
        # Sound packs are doubted only if nothing that a job left can explain it.
        wrong_content = isinstance(error, WrongContent) and not reused
        damaged = any(
            [await loan.heal(wrong_content=wrong_content and not last) for loan in self._loans[-1:]]
        )
        # By the last try, the leader has checked the packs too.
        tree_at_fault = not damaged and ((wrong_content and last) or _blames_tree(error, reused))
        if not (tree_at_fault or reused) and free_bytes(self.folder) < TIGHT_BYTES:
            await self.give_up_all_room()
        elif not (tree_at_fault and reused):
            # Half a checkout is of no use, and the disk may be full.
            await to_the_end(self.erase)
        if tree_at_fault:
            raise Unbuildable(f"git can't check the tree out: {error}") from None
        if last:
            raise error
        log.warning("starting a checkout again", error=str(error)[:300], cache_was_damaged=damaged)

    def erase(self) -> None:
        self._memory, self._loans = Memory(), []
        empty_abandoned_slot(self.checkout)
        clear(self.folder, [self.checkout, self._state, self.folder / SCRATCH])
        remove(self._loans_folder)

    @contextlib.asynccontextmanager
    async def _locked(self) -> AsyncIterator[int]:
        """Git inherits the lock, so the git of a killed worker can't write into the next checkout."""
        make_folder(self.folder)
        with (self.folder / "checkout.lock").open("a") as lock:
            while True:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                await asyncio.sleep(0.1)
            yield lock.fileno()


def _blames_tree(error: Exception, reused: bool) -> bool:
    """Whether git itself gave up, for a reason that any machine would have."""
    if isinstance(error, OSError):
        return error.errno == errno.ENAMETOOLONG
    if not isinstance(error, GitFailed) or (error.exit_status or 0) <= 0:
        return False
    if any(fault in str(error) for fault in _MACHINE_FAULTS):
        return False
    return not reused or any(fault in str(error) for fault in _BAD_PATHS)
