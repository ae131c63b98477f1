"""Brings the files of one repository, the build's or a submodule's, from their last tree to the next.

The last job could write anything in the checkout, `.git` included. So `.git` is made anew each time, the
index that says which files are still good is kept outside it, and the rest is known only from memory.
"""

import contextlib
import json
import os
import pwd
import stat
import time
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import NamedTuple

from tollgate.git.command import GitFailed, Run, environment, git
from tollgate.git.trees import SUBMODULE, Entry
from tollgate.packs.declarations import LIST_CONFIG, parse_config, submodule_names, submodule_urls
from tollgate.packs.faults import Unbuildable
from tollgate.packs.requests import Pointer, Via
from tollgate.runtime.folders import make_folder
from tollgate.worker.checkout.clean import Folder, Permissions, Plan, Sweep
from tollgate.worker.checkout.file_times import IndexedFiles, times_show_edits
from tollgate.worker.checkout.files import remove, run_recursive, to_the_end
from tollgate.worker.checkout.git_dir import MadeObjects
from tollgate.worker.checkout.index_slices import SECOND
from tollgate.worker.checkout.lfs_files import CLEAN
from tollgate.worker.checkout.trees import Trees
from tollgate.worker.checkout.verify import Verification, opened

# An index of this size names about 10,000 files.
LARGE_INDEX_BYTES = 2**20
_SETTINGS = {
    "core.fsync": "none",
    "index.version": "2",
    "checkout.workers": "4",
    "checkout.thresholdForParallelism": "1000",
    "filter.lfs.clean": CLEAN,
}

# This limits the total length of the URLs on the way to a submodule or an LFS server. They must fit in a
# request's address.
MOST_URL_BYTES = 1500


@dataclass(slots=True)
class Memory:
    """What is known of a work tree. It is never stored, since after a power loss any file may be empty."""

    root: Folder | None = None
    # The index as git left it, and the last tree that it held.
    index: tuple[int, int, int] | None = None
    tree: bytes | None = None
    # By the file system's clock: later than all that git did, and no later than anything that the job did.
    handed_over_ns: int = 0
    # The second of the hand-over, if files got their times in it.
    doubted_second: int | None = None
    # The files that were filled with LFS content, by path: the id of the pointer's blob, and its object.
    lfs_pointers: dict[str, tuple[bytes, Pointer]] = field(default_factory=dict)
    made: MadeObjects = field(default_factory=MadeObjects)
    # Each submodule is known by its path and URL.
    submodules: dict[tuple[str, str], "Memory"] = field(default_factory=dict)


class WorkTree:
    """`state` is a folder out of the reach of jobs. `lock` is the checkout's, and serves as a clock."""

    def __init__(
        self, path: Path, state: Path, memory: Memory, account: pwd.struct_passwd | None, lock: int
    ) -> None:
        self.path = path
        self.memory = memory
        # Filled here, and moved into the work tree last.
        self.git_dir = state / "git"
        self._index = state / "index" / "index"
        self._account = account
        self._lock = lock
        self._began_ns = 0

    async def git(self, *arguments: str, stdin: bytes = b"") -> bytes:
        try:
            return await self._git(self._index, *arguments, stdin=stdin)
        finally:
            # A checkout that was cancelled is still of use to the next.
            self.memory.index = self._index_stamp()

    async def git_with(self, files: Mapping[str, Entry]) -> Run:
        """Git with another index, which has only these."""
        (index := self._index.with_name("other")).unlink(missing_ok=True)
        index.with_suffix(".lock").unlink(missing_ok=True)
        rows = (f"{mode:o} {id.hex()}\t{path}\0" for path, (mode, id) in files.items())
        await self._git(index, "update-index", "-z", "--index-info", stdin=os.fsencode("".join(rows)))
        return partial(self._git, index)

    async def _git(self, index: Path, *arguments: str, stdin: bytes = b"") -> bytes:
        places = {"GIT_INDEX_FILE": str(index), "GIT_WORK_TREE": str(self.path)}
        run = partial(git, self.git_dir, env=environment(_SETTINGS) | places, inherit=[self._lock])
        return await run("-C", str(self.path), *arguments, stdin=stdin, account=self._account)

    async def write(self, trees: Trees, tree: bytes, root: int) -> tuple[Folder, dict[str, bytes]]:
        """Writes and verifies the files of HEAD, which has `tree`. Returns the LFS pointers written too."""
        self._began_ns = self._disk_time()
        # The clock may have been set back.
        since_ns = min(self.memory.handed_over_ns, self._began_ns)
        folder, removed_any = await to_the_end(partial(self._sweep, trees, tree, root))
        if removed_any and self.memory.tree and self._index.stat().st_size > LARGE_INDEX_BYTES:
            await self._forget_deleted(self.memory.tree, tree)
        # Unlike `read-tree`, this looks at the files in parallel.
        await self.git("checkout", "--force", "--quiet")
        verification = Verification(trees.entries, root, since_ns)
        await to_the_end(partial(run_recursive, verification.walk(folder)))
        await verification.check_conversions(self.git)
        self.memory.tree = tree
        return folder, verification.pointers

    def open(self) -> contextlib.AbstractContextManager[int]:
        if self.path.is_symlink():
            self.path.unlink()
        if not self.memory.root:
            remove(self.path)
        for folder in (self.path, self._index.parent):
            make_folder(folder)
            self.give_away(folder)
        return opened(str(self.path))

    def hand_over(self, root: int) -> None:
        """Call it in a thread."""
        memory, written_ns = self.memory, self._disk_time()
        assert memory.root, "it was written first"
        # Git-lfs fills its files last.
        files, late = IndexedFiles(self._index, root, self._lock), set(memory.lfs_pointers)
        dated = files.set_times(self._began_ns, written_ns, late)
        self._move_git_dir_in()
        memory.root.settle(root, dated.folders)
        # Git counts in whole seconds. It hashes each file whose mtime is in the index's second, and misses
        # what a job does to one within the second of its ctime. Waiting may cost less than either.
        ended_ns = self._disk_time()
        cost_ns = dated.hashing_ns if written_ns // SECOND == ended_ns // SECOND else dated.stat_ns
        unit_ns = SECOND if -ended_ns % SECOND < cost_ns else 1
        # On many kernels that clock moves in ticks of some milliseconds.
        while (now := self._disk_time()) // unit_ns == ended_ns // unit_ns:
            time.sleep(0.001)
        self._renew_index()
        memory.handed_over_ns = now
        memory.doubted_second = now // SECOND if now // SECOND == ended_ns // SECOND else None

    def _move_git_dir_in(self) -> None:
        if self._account:
            for path in reversed([self.git_dir, *self.git_dir.rglob("*")]):
                self.give_away(path)
        # Git replaces an index and never edits one. If anything else does, the stamp shows it.
        os.link(self._index, self.git_dir / "index", follow_symlinks=False)
        self.git_dir.rename(self.path / ".git")

    def _sweep(self, trees: Trees, tree: bytes, root: int) -> tuple[Folder, bool]:
        memory = self.memory
        self._index.with_suffix(".lock").unlink(missing_ok=True)
        self.give_away(self.git_dir)
        with opened(str(self.git_dir)) as new_folder:
            permissions = Permissions.of(new_folder)
        folder = (plan := Plan(trees)).of(memory.root, tree)
        # Half a sweep leaves nothing to go by.
        memory.root = None
        # Attributes decide line endings, but git doesn't rewrite a file when only they change.
        if plan.attributes_changed or memory.index != self._index_stamp():
            self._index.unlink(missing_ok=True)
            memory.tree = None
        sweep = Sweep(trees, memory.handed_over_ns, permissions, self._missed_by_git(root))
        sweep.run(self.path, folder)
        memory.root = folder
        return folder, sweep.removed_any

    def _missed_by_git(self, root: int) -> set[str]:
        """The files that a job has changed, of those where git could not tell."""
        if not self._index.exists():
            return set()
        files, second = IndexedFiles(self._index, root, self._lock), self.memory.doubted_second
        if not times_show_edits(self._index.parent):
            touched = files.touched(None)
        elif second:
            touched = files.touched(second)
        else:
            return set()
        # The sweep removes these, so git need not hash the rest.
        self._renew_index()
        return touched

    def _renew_index(self) -> None:
        os.utime(self._index, follow_symlinks=False)
        self.memory.index = self._index_stamp()

    def _index_stamp(self) -> tuple[int, int, int] | None:
        with contextlib.suppress(FileNotFoundError):
            found = self._index.lstat()
            return found.st_ino, found.st_size, found.st_mtime_ns
        return None

    async def _forget_deleted(self, last: bytes, tree: bytes) -> None:
        """Left to `checkout`, a few hundred deletions take seconds in a large index."""
        # The cache may no longer have the last tree.
        with contextlib.suppress(GitFailed):
            deleted = ("diff-tree", "-r", "-z", "--name-only", "--diff-filter=D", last.hex(), tree.hex())
            if gone := await self.git(*deleted):
                await self.git("update-index", "--force-remove", "-z", "--stdin", stdin=gone)

    def _disk_time(self) -> int:
        os.utime(self._lock)
        return os.fstat(self._lock).st_ctime_ns

    def give_away(self, path: Path) -> None:
        if self._account:
            os.chown(path, self._account.pw_uid, self._account.pw_gid, follow_symlinks=False)


class Declared(NamedTuple):
    """What one tree says of a submodule."""

    name: str
    url: str
    commit: str


def declared_in(trees: Trees, tree: bytes, gitmodules: Mapping[str, str]) -> dict[str, Declared]:
    """Returns the tree's submodules, by path.

    One that `.gitmodules` does not name, or says not to update, stays empty, as in a clone.
    """
    urls = submodule_urls(gitmodules)
    return {
        path: Declared(name, urls[path], entry.id.hex())
        for path, name in sorted(submodule_names(gitmodules).items())
        if (entry := trees.entry_at(tree, path)) and entry.mode == SUBMODULE
    }


async def read_config(work: WorkTree, trees: Trees, tree: bytes, name: str) -> dict[str, str]:
    """Git too ignores a link in its place."""
    if not (entry := trees.entries(tree).get(name)) or not stat.S_ISREG(entry.mode):
        return {}
    try:
        listing = await work.git(*LIST_CONFIG, "--file", "-", stdin=trees.blob(entry.id))
    except GitFailed as error:
        if "bad config" in str(error):
            raise Unbuildable(f"{name}: {error}") from None
        raise
    return parse_config(listing)


def limit_urls(urls: Via) -> None:
    if len(json.dumps(urls)) > MOST_URL_BYTES or not "".join(urls).isprintable():
        raise Unbuildable(f"its URLs must be printable, and take at most {MOST_URL_BYTES} bytes together")
