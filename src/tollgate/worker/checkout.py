"""Gives a job a clean checkout of its tree, reusing the files of the last one.

The last job could write anything in the checkout, `.git` included. So `.git` is made anew each time, the
index that says which files are still good is kept outside it, and the rest is known only from memory.
"""

import asyncio
import contextlib
import fcntl
import os
import pwd
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeVar

from tollgate.git.command import GitFailed, Run, environment, git, init_bare, write_loose
from tollgate.packs.cache import ObjectCache
from tollgate.packs.ticket import FetchFailed
from tollgate.worker.sweep import Folder, Sweep, remove

T = TypeVar("T")
_SETTINGS = {"core.fsync": "none", "checkout.workers": "4", "checkout.thresholdForParallelism": "1000"}


@dataclass(slots=True)
class _Memory:
    """Of a checkout. It ends with this process, as it must: after a power loss, any file may be hollow."""

    root: Folder | None = None
    # The index as git left it, and the last tree that it held.
    index: tuple[int, int, int] | None = None
    tree: str | None = None
    # By the file system's clock: later than all that git did, and no later than anything that the job did.
    handed_over_ns: int = 0


_memories: defaultdict[Path, _Memory] = defaultdict(_Memory)


async def check_out(cache: ObjectCache, workdir: Path, tree: str, user: str | None = None) -> str:
    """Returns the hash of the tree now in `workdir`. Raises FetchFailed, and empties a damaged cache.

    With `user`, git runs as that account, which then owns the checkout.
    """
    try:
        async with _alone_in(workdir) as lock:
            account = pwd.getpwnam(user) if user else None
            return await _reuse_or_replace(
                _Checkout(workdir.absolute(), cache.git_dir, account, lock), cache, tree
            )
    except (GitFailed, OSError) as error:
        raise FetchFailed(f"can't check out tree {tree}: {error}") from None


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


async def _to_the_end(work: Callable[[], T]) -> T:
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


async def _reuse_or_replace(checkout: "_Checkout", cache: ObjectCache, tree: str) -> str:
    if checkout.memory.root:
        with contextlib.suppress(GitFailed, OSError):
            return await checkout.update(tree)
    try:
        await _to_the_end(checkout.erase)
        return await checkout.update(tree)
    except (GitFailed, OSError):
        with contextlib.suppress(OSError):
            # Half a checkout is of no use, and the disk may be full.
            await _to_the_end(checkout.erase)
            if not await cache.intact(tree):
                await cache.discard()
        raise


class _Checkout:
    def __init__(self, workdir: Path, cache_dir: Path, account: pwd.struct_passwd | None, lock: int) -> None:
        self._workdir = workdir
        self._cache_dir = cache_dir
        self._account = account
        self._lock = lock
        # Filled out of the reach of jobs, and moved into the checkout last.
        self._git_dir = workdir.with_name(f"{workdir.name}.git")
        self._index = workdir.with_name(f"{workdir.name}.state") / "index"
        self.memory = _memories[workdir]

    def erase(self) -> None:
        self.memory = _memories[self._workdir] = _Memory()
        for folder in (self._index.parent, self._workdir):
            remove(folder)

    async def update(self, tree: str) -> str:
        sweep = await _to_the_end(partial(self._make_room, tree))
        places = {"GIT_INDEX_FILE": str(self._index), "GIT_WORK_TREE": str(self._workdir)}
        env = environment(_SETTINGS) | places
        run = partial(git, self._git_dir, env=env, account=self._account, inherit=[self._lock])
        try:
            if sweep.removed_any and self.memory.tree:
                await self._forget_deleted(run, self.memory.tree, tree)
            # HEAD already has the new tree. Unlike `read-tree`, this looks at the files in parallel.
            await run("checkout", "--force", "--quiet")
            found = (await run("write-tree")).decode().strip()
        finally:
            # A checkout that was cancelled is still of use to the next.
            self.memory.index = self._index_stamp()
        if found != tree:
            raise GitFailed(f"the checkout holds tree {found}")
        await _to_the_end(partial(self._finish, tree))
        return found

    def _make_room(self, tree: str) -> Sweep:
        memory = self.memory
        if self._workdir.is_symlink():
            self._workdir.unlink()
        for folder in (self._workdir, self._index.parent):
            folder.mkdir(parents=True, exist_ok=True)
            self._hand_over(folder)
        self._index.with_suffix(".lock").unlink(missing_ok=True)
        self._init(tree)
        sweep = Sweep(self._cache_dir, memory.handed_over_ns, self._git_dir.stat().st_mode)
        # Half a sweep leaves nothing to go by.
        last, memory.root = memory.root, None
        root = sweep.run(self._workdir, last, tree)
        # Attributes decide line endings, but git doesn't rewrite a file when only they change.
        if sweep.attributes_changed or memory.index != self._index_stamp():
            self._index.unlink(missing_ok=True)
            memory.tree = None
        memory.root = root
        return sweep

    def _index_stamp(self) -> tuple[int, int, int] | None:
        with contextlib.suppress(FileNotFoundError):
            found = self._index.lstat()
            return found.st_ino, found.st_size, found.st_mtime_ns
        return None

    async def _forget_deleted(self, run: Run, last: str, tree: str) -> None:
        """Left to `checkout`, a few hundred deletions take seconds in a large index."""
        # The cache may no longer have the last tree.
        with contextlib.suppress(GitFailed):
            if gone := await run("diff-tree", "-r", "-z", "--name-only", "--diff-filter=D", last, tree):
                await run(
                    "-C", str(self._workdir), "update-index", "--force-remove", "-z", "--stdin", stdin=gone
                )

    def _finish(self, tree: str) -> None:
        git_ended_ns = self._disk_time()
        if self._account:
            for path in reversed([self._git_dir, *self._git_dir.rglob("*")]):
                self._hand_over(path)
        # Git replaces an index and never edits one. If anything else does, the stamp shows it.
        os.link(self._index, self._git_dir / "index", follow_symlinks=False)
        self._git_dir.rename(self._workdir / ".git")
        # On many kernels that clock moves in ticks of some milliseconds.
        while (now := self._disk_time()) == git_ended_ns:
            time.sleep(0.001)
        self.memory.tree, self.memory.handed_over_ns = tree, now
        if self.memory.root:
            self.memory.root.settle(str(self._workdir), now)

    def _disk_time(self) -> int:
        os.utime(self._lock)
        return os.fstat(self._lock).st_ctime_ns

    def _init(self, tree: str) -> None:
        remove(self._git_dir)
        init_bare(self._git_dir, borrow_from=self._cache_dir)
        signature = "Tollgate <tollgate@localhost> 0 +0000"
        commit = f"tree {tree}\nauthor {signature}\ncommitter {signature}\n\nThe tree under test\n"
        head = write_loose(self._git_dir, "commit", commit)
        for name, text in (("config", "[core]\n\tbare = false\n"), ("HEAD", f"{head}\n")):
            # Writing over a file would make ext4 send it to the disk at once.
            (self._git_dir / name).unlink()
            (self._git_dir / name).write_text(text)

    def _hand_over(self, path: Path) -> None:
        if self._account:
            os.chown(path, self._account.pw_uid, self._account.pw_gid, follow_symlinks=False)
