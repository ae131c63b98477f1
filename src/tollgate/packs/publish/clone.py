"""The leader's clone of a submodule's repository, or of the origin's tags. Nothing in it is precious."""

import asyncio
import contextlib
import os
import re
import shutil
import tempfile
import time
from pathlib import Path

from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed, git, init_bare, is_disk_full, is_local_fault, lock_files
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.addresses import REMOTE, Address
from tollgate.packs.publish.blame import Denied, Down, NoRepository, Refused
from tollgate.packs.publish.packer import Packer
from tollgate.packs.room import fault_for_no_room
from tollgate.runtime.logins import CREDENTIALS_FILE

_TAGS = "+refs/tags/*:refs/tags/*"
_EVERY_REF = ("--prune", "+refs/heads/*:refs/heads/*", _TAGS)
_FETCH = ("fetch", "--progress", "--no-tags", "--no-write-fetch-head", REMOTE)
_NO_COMMIT = re.compile(
    r"not our ref|unadvertised object|couldn't find remote ref|no such remote ref|mismatched algorithms|"
    r"not a commit",
    re.IGNORECASE,
)
_NO_REPOSITORY = re.compile(
    r"repository.* not found|does not appear to be a git repository|is this a git repository|"
    r"project you were looking for could not be found|cannot find repository|repository not exported|"
    r"returned error: 410",
    re.IGNORECASE,
)
_DENIED = re.compile(
    r"could not read (Username|Password)|Authentication failed|returned error: 40[13]|Permission denied \("
)
_REFUSED = re.compile(r"remote error:|returned error: 4(?!08|29)|certificate|redirect", re.IGNORECASE)


def denied(address: object) -> Denied:
    return Denied(f"{address} refuses access: check the URL, and its login in the gate's {CREDENTIALS_FILE}")


class Clone:
    """What asks the server raises Down or Refused, and Unbuildable if the server lacks the commit."""

    def __init__(self, git_dir: Path, timeout_seconds: float, borrow_from: Path | None) -> None:
        self.git_dir = git_dir
        self.packer = Packer(self.git, git_dir)
        self._borrow_from = borrow_from
        self._tags_fetched_at = 0.0
        self._timeout_seconds = timeout_seconds
        self._lock = asyncio.Lock()

    async def git(self, *arguments: str, stdin: bytes = b"") -> bytes:
        try:
            return await git(self.git_dir, *arguments, stdin=stdin)
        except GitFailed:
            self._discard()
            raise

    async def require(self, address: Address, commit: str) -> None:
        """Brings the commit in, unless it is here already."""
        async with self._lock:
            self._lay_out()
            # Like `git submodule update`, it asks for the commit itself only if no branch has it.
            for refspecs in (_EVERY_REF, [f"{commit}:refs/id/{commit}"]):
                if await self._has(commit):
                    return
                await self._fetch(address, *refspecs)
            if not await self._has(commit):
                raise Unbuildable(f"{address} has no commit {commit}")

    async def confirm(self, address: Address, commit: str) -> None:
        """Checks that a new clone would get the commit now, whatever this one has."""
        async with self._lock:
            self._lay_out()
            await self._fetch(address, *_EVERY_REF)
            holders = ("for-each-ref", "--count=1", f"--contains={commit}", "refs/heads", "refs/tags")
            if await self._has(commit) and await self.git(*holders):
                return
            # Git asks no server for a commit that it has.
            with tempfile.TemporaryDirectory(dir=self.git_dir, ignore_cleanup_errors=True) as folder:
                init_bare(empty := Path(folder))
                await self._ask(address, empty, *_FETCH, "--depth=1", "--filter=tree:0", commit)

    async def probe(self, address: Address) -> None:
        self._lay_out()
        await self._ask(address, self.git_dir, "ls-remote", "--heads", REMOTE)

    async def tags(self, address: Address, commit: str, at: float) -> bytes:
        """Returns the tags as they were at `at` or later, in the form of git's `packed-refs`."""
        await self.require(address, commit)
        async with self._lock:
            if self._tags_fetched_at < at:
                began = max(time.time(), at)
                await self._fetch(address, "--prune", _TAGS)
                self._tags_fetched_at = began
            return await self.git("for-each-ref", "--format=%(objectname) %(refname)", "refs/tags")

    def _lay_out(self) -> None:
        init_bare(self.git_dir, self._borrow_from)
        os.utime(self.git_dir)

    def _discard(self) -> None:
        shutil.rmtree(self.git_dir, ignore_errors=True)
        self._tags_fetched_at = 0.0

    async def _has(self, commit: str) -> bool:
        return await self.packer.present([f"{commit}^{{commit}}"]) == [commit]

    async def _fetch(self, address: Address, *refspecs: str) -> None:
        for litter in (*lock_files(self.git_dir), *self.git_dir.glob("objects/pack/tmp_*")):
            litter.unlink(missing_ok=True)
        try:
            await self._ask(address, self.git_dir, *_FETCH, *refspecs)
        except Down:
            # Damage here may be the real cause. A failed check discards the clone.
            with contextlib.suppress(GitFailed):
                await self.git("fsck", "--connectivity-only", "--no-dangling", "--no-progress")
            raise
        if not self._borrow_from:
            await self.git("repack", "-d", "-n", "--quiet", "--geometric=2", "--threads=1")

    async def _ask(self, address: Address, git_dir: Path, *command: str) -> None:
        env = await address.environment(git_dir)
        try:
            await git(git_dir, *command, env=env, timeout=self._timeout_seconds)
        except GitFailed as error:
            # The part that was written would keep the disk full.
            if is_local_fault(error, self.git_dir) or is_disk_full(error):
                self._discard()
            raise _cause(error, address, self.git_dir) from None


def _cause(error: GitFailed, address: Address, git_dir: Path) -> Exception:
    said = str(error)
    if _DENIED.search(said):
        return denied(address)
    if _NO_COMMIT.search(said):
        return Unbuildable(f"{address} does not have the commit: {said}")
    kind: type[Unavailable] = Down
    if is_disk_full(error):
        kind = fault_for_no_room(git_dir.parent)
    elif error.exit_status is None or is_local_fault(error, git_dir):
        kind = Unavailable
    elif _NO_REPOSITORY.search(said):
        kind = NoRepository
    elif _REFUSED.search(said):
        kind = Refused
    return kind(f"can't fetch from {address}: {said}")
