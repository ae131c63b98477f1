"""Gives a job a clean, verified checkout of its tree, and mends whatever keeps it from that.

Beside `checkout` are `checkout.lock` and `checkout.state`. The packs that it borrows are in the cache.
"""

import asyncio
import contextlib
import errno
import fcntl
import os
import pwd
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import structlog

from tollgate.base.config import Checkout
from tollgate.base.errors import TollgateError
from tollgate.git.command import GitFailed
from tollgate.packs.disk import folder_for
from tollgate.packs.ticket import DiskFull, FetchFailed, Supply, Unbuildable
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.cache.loan import Loan
from tollgate.worker.checkout.contents import Contents, Places
from tollgate.worker.checkout.leftovers import clear, holds_mount, is_full, remove
from tollgate.worker.checkout.threads import to_the_end
from tollgate.worker.checkout.trees import WrongContent
from tollgate.worker.checkout.worktree import Memory

log = structlog.get_logger()

CHECKOUT = "checkout"
TRIES = 3
# How git names errors that say nothing about a tree.
_MACHINE_FAULTS = (
    *map(os.strerror, (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO, errno.EROFS, errno.EACCES)),
    *map(os.strerror, (errno.EPERM, errno.ENOMEM, errno.EMFILE, errno.ENFILE, errno.EAGAIN, errno.ESTALE)),
    *("Out of memory", "unable to write", "failed to write", "died of signal", "external filter"),
)
_BAD_PATHS = (os.strerror(errno.ENAMETOOLONG), "error: invalid path")


@dataclass(slots=True)
class _Kept:
    settings: Checkout
    memory: Memory = field(default_factory=Memory)
    # Of the last checkout.
    loans: list[Loan] = field(default_factory=list)


_kept: dict[Path, _Kept] = {}


async def check_out(cache: ObjectCache, workdir: Path, supply: Supply, user: str | None = None) -> str:
    """Returns the hash of the tree now in `workdir`. Raises Unbuildable, or else FetchFailed.

    With `user`, git runs as that account, which then owns the checkout.
    """
    workdir, ticket = workdir.absolute(), supply.ticket
    account = pwd.getpwnam(user) if user else None
    try:
        async with _alone_in(workdir) as lock:
            places = Places(workdir, _state(workdir), _loans(cache.git_dir, workdir), account, lock)
            for tries_left in reversed(range(TRIES)):
                if await _try(cache, places, supply, last=not tries_left):
                    break
    except (GitFailed, OSError) as error:
        raise FetchFailed(f"can't check out tree {ticket.tree}: {error}") from None
    return ticket.tree


async def after_job(cache_dir: Path, workdir: Path, *, failed: bool) -> None:
    """Call it however the job ended. Raises if the machine may be why it `failed`."""
    workdir = workdir.absolute()
    kept = _kept.get(workdir)
    if failed and kept and any([await loan.heal() for loan in kept.loans]):
        raise FetchFailed("the job failed, but the git objects that it was given were damaged")
    if await make_room(cache_dir, workdir) and failed:
        # If there is room now, this job may be what took it. That shows if it repeats on other machines.
        raise (DiskFull if is_full(workdir.parent) else TollgateError)("the job failed, with its disk full")


async def make_room(cache_dir: Path, workdir: Path, *, anyway: bool = False) -> bool:
    """Deletes an idle checkout if the disk is full. Returns whether it was."""
    if not workdir.parent.exists() or not (anyway or is_full(workdir.parent)):
        return False
    log.warning("the disk is full: deleting a checkout", checkout=str(workdir))
    await to_the_end(partial(_erase, cache_dir.absolute(), workdir.absolute()))
    return True


async def _try(cache: ObjectCache, places: Places, supply: Supply, *, last: bool) -> bool:
    """Returns False once it has mended something, so that another try may succeed."""
    workdir, ticket = places.workdir, supply.ticket
    kept = _kept.get(workdir)
    reused = bool(kept and kept.memory.root and kept.settings == ticket.checkout and not holds_mount(workdir))
    if not kept or not reused:
        await to_the_end(partial(_erase, cache.git_dir, workdir))
        kept = _kept[workdir] = _Kept(ticket.checkout)
    contents = Contents(cache, supply, places)
    kept.loans = contents.loans
    try:
        await contents.write(kept.memory)
    except (GitFailed, OSError, DiskFull) as error:
        # Sound packs are doubted only if nothing that a job left can explain it.
        wrong_content = isinstance(error, WrongContent) and not reused and not last
        damaged = any([await loan.heal(wrong_content=wrong_content) for loan in contents.loans[-1:]])
        # By the last try, the leader has checked the packs too.
        never_right = isinstance(error, WrongContent) and not reused and last
        at_fault = not damaged and (never_right or _blames_tree(error, reused))
        if not (at_fault and reused):
            # Half a checkout is of no use, and the disk may be full.
            await to_the_end(partial(_erase, cache.git_dir, workdir))
        if at_fault:
            raise Unbuildable(f"git can't check the tree out: {error}") from None
        if last:
            raise
        log.warning("starting a checkout again", error=str(error)[:300], cache_was_damaged=damaged)
        await supply.through_cell(lambda cell: cache.ensure(cell, ticket))
        return False
    return True


def _blames_tree(error: Exception, reused: bool) -> bool:
    """Whether git itself gave up, for a reason that any machine would have."""
    if isinstance(error, OSError):
        return error.errno == errno.ENAMETOOLONG
    if not isinstance(error, GitFailed) or (error.exit_status or 0) <= 0:
        return False
    if any(fault in str(error) for fault in _MACHINE_FAULTS):
        return False
    return not reused or any(fault in str(error) for fault in _BAD_PATHS)


def _erase(cache_dir: Path, workdir: Path) -> None:
    _kept.pop(workdir, None)
    clear(workdir.parent, [workdir, _state(workdir)])
    remove(_loans(cache_dir, workdir))


def _state(workdir: Path) -> Path:
    return workdir.with_name(f"{workdir.name}.state")


def _loans(cache_dir: Path, workdir: Path) -> Path:
    """Hard links must be on the cache's own file system, and a job may read there but not write."""
    return folder_for(cache_dir / "loans", str(workdir))


@contextlib.asynccontextmanager
async def _alone_in(workdir: Path) -> AsyncIterator[int]:
    """Git inherits the lock. So the git of a worker that was killed can't write into the next checkout."""
    workdir.parent.mkdir(parents=True, exist_ok=True)
    with workdir.with_name(f"{workdir.name}.lock").open("a") as lock:
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            await asyncio.sleep(0.1)
        yield lock.fileno()
