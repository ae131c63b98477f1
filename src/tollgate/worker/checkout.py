"""Gives a job a clean checkout of its tree, reusing the files of the last one.

The last job could write anything in the checkout, `.git` included. So `.git` is made anew each time,
and the index that says which files are still good is kept outside it.
"""

import asyncio
import contextlib
import fcntl
import os
import pwd
import re
import shutil
import stat
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Mapping
from functools import partial
from pathlib import Path

from tollgate.git.command import GitFailed, Run, environment, git, init_bare, write_loose
from tollgate.packs.cache import ObjectCache
from tollgate.packs.ticket import FetchFailed

_SETTINGS = {"core.fsync": "none", "checkout.workers": "4"}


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
    with workdir.with_name(f"{workdir.name}.lock").open("w") as lock:
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            await asyncio.sleep(0.1)
        yield lock.fileno()


async def _to_the_end(work: Callable[[], None]) -> None:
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
    running.result()


async def _reuse_or_replace(checkout: "_Checkout", cache: ObjectCache, tree: str) -> str:
    if checkout.index.exists():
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
        self.index = workdir.with_name(f"{workdir.name}.state") / "index"

    def erase(self) -> None:
        for folder in (self.index.parent, self._workdir):
            _remove(folder)

    async def update(self, tree: str) -> str:
        if self._workdir.is_symlink():
            self._workdir.unlink()
        for folder in (self._workdir, self.index.parent):
            folder.mkdir(parents=True, exist_ok=True)
            self._hand_over(folder)
        self.index.with_suffix(".lock").unlink(missing_ok=True)
        self._init(tree)
        places = {"GIT_INDEX_FILE": str(self.index), "GIT_WORK_TREE": str(self._workdir)}
        run = partial(
            git,
            self._git_dir,
            env=environment(_SETTINGS) | places,
            account=self._account,
            inherit=[self._lock],
        )
        listing = await run("ls-tree", "-r", "-t", "-z", "--full-tree", tree)
        await _to_the_end(partial(_remove_strays, self._workdir, listing))
        self._follow_attributes(listing)
        if self.index.exists():
            await self._forget_deleted(run, tree)
        # HEAD already has the new tree. Unlike `read-tree`, this looks at the files in parallel.
        await run("checkout", "--force", "--quiet")
        found = (await run("write-tree")).decode().strip()
        if found != tree:
            raise GitFailed(f"the checkout holds tree {found}")
        for path in reversed([self._git_dir, *self._git_dir.rglob("*")]):
            self._hand_over(path)
        # Git replaces an index and never edits one, so the job's git leaves this copy alone.
        os.link(self.index, self._git_dir / "index", follow_symlinks=False)
        self._git_dir.rename(self._workdir / ".git")
        return found

    async def _forget_deleted(self, run: Run, tree: str) -> None:
        """Left to `checkout`, a few hundred deletions take seconds in a large index."""
        # The cache may no longer have the last tree.
        with contextlib.suppress(GitFailed):
            last = (await run("write-tree")).decode().strip()
            if gone := await run("diff-tree", "-r", "-z", "--name-only", "--diff-filter=D", last, tree):
                await run(
                    "-C", str(self._workdir), "update-index", "--force-remove", "-z", "--stdin", stdin=gone
                )

    def _follow_attributes(self, listing: bytes) -> None:
        """Attributes decide line endings, but git doesn't rewrite a file when only they change."""
        ends = (match.end() for match in re.finditer(rb"\.gitattributes\0", listing))
        attributes = b"".join(listing[listing.rfind(b"\0", 0, end - 1) + 1 : end] for end in ends)
        last = self._workdir.with_name(f"{self._workdir.name}.attributes")
        if not last.exists() or last.read_bytes() != attributes:
            self.index.unlink(missing_ok=True)
            last.write_bytes(attributes)

    def _init(self, tree: str) -> None:
        _remove(self._git_dir)
        init_bare(self._git_dir, borrow_from=self._cache_dir)
        (self._git_dir / "config").write_text("[core]\n\tbare = false\n")
        signature = "Tollgate <tollgate@localhost> 0 +0000"
        commit = f"tree {tree}\nauthor {signature}\ncommitter {signature}\n\nThe tree under test\n"
        head = write_loose(self._git_dir, "commit", commit)
        (self._git_dir / "HEAD").write_text(f"{head}\n")

    def _hand_over(self, path: Path) -> None:
        if self._account:
            os.chown(path, self._account.pw_uid, self._account.pw_gid, follow_symlinks=False)


def _remove_strays(workdir: Path, listing: bytes) -> None:
    """Removes all that the tree has no place for.

    `git clean` would leave a nested `.git`, and whatever is in a submodule's directory. And git takes a link
    to a directory for the directory itself, if the files behind it look unchanged.
    """
    # For each directory, its names, and whether each is a directory.
    wanted: defaultdict[str, dict[str, bool]] = defaultdict(dict)
    for entry in os.fsdecode(listing).split("\0")[:-1]:
        folder, _, name = entry.partition("\t")[2].rpartition("/")
        wanted[folder][name] = entry[7] != "b"
    _sweep(str(workdir), None, "", wanted)


def _sweep(name: str, parent: int | None, folder: str, wanted: Mapping[str, Mapping[str, bool]]) -> None:
    # Going by descriptors, a link swapped in by a job can't lead the worker out of the checkout.
    descriptor = os.open(name, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=parent)
    try:
        names = wanted.get(folder, {})
        for entry in list(os.scandir(descriptor)):
            is_folder = entry.is_dir(follow_symlinks=False)
            if names.get(entry.name) != is_folder:
                _remove(Path(entry.name), descriptor)
            elif is_folder:
                _sweep(entry.name, descriptor, f"{folder}/{entry.name}" if folder else entry.name, wanted)
    finally:
        os.close(descriptor)


def _remove(path: Path, parent: int | None = None) -> None:
    with contextlib.suppress(FileNotFoundError):
        if not stat.S_ISDIR(os.lstat(path, dir_fd=parent).st_mode):
            os.unlink(path, dir_fd=parent)
            return
        try:
            shutil.rmtree(path, dir_fd=parent)
        except PermissionError:
            # Some build tools leave read-only directories.
            os.chmod(path, stat.S_IRWXU, dir_fd=parent)
            for _, folders, _, descriptor in os.fwalk(path, dir_fd=parent):
                for name in folders:
                    if stat.S_ISDIR(os.lstat(name, dir_fd=descriptor).st_mode):
                        os.chmod(name, stat.S_IRWXU, dir_fd=descriptor)
            shutil.rmtree(path, dir_fd=parent)
