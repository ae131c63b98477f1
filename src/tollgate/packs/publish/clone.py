"""The leader's clone of a submodule's repository, or of the origin's tags. Nothing in it is precious."""

import asyncio
import contextlib
import os
import re
import shutil
import time
from pathlib import Path

from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed, git, init_bare, is_local_fault, lock_files
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.addresses import CREDENTIALS_FILE, REMOTE, Address
from tollgate.packs.publish.packer import Packer

_TAGS = "+refs/tags/*:refs/tags/*"
# The server answered, and said that there is no such thing.
_ABSENT = re.compile(
    r"repository.* not found|does not appear to be a git repository|is this a git repository|"
    r"project you were looking for could not be found|cannot find repository|repository not exported|"
    r"returned error: 410|not our ref|unadvertised object|couldn't find remote ref|no such remote ref|"
    r"mismatched algorithms|not a commit",
    re.IGNORECASE,
)
_DENIED = re.compile(r"could not read (Username|Password)|Authentication failed|returned error: 40[13]")


def denied(address: Address) -> Exception:
    """A trusted host's refusal is the operator's to mend. Another host is one that the change chose."""
    kind = Unavailable if address.trusted else Unbuildable
    return kind(f"{address} refuses access: check the URL, or put a token in the gate's {CREDENTIALS_FILE}")


class Clone:
    def __init__(self, git_dir: Path, timeout_seconds: float, borrow_from: Path | None) -> None:
        self._borrow_from = borrow_from
        self._tags_fetched_at = 0.0
        self._git_dir = git_dir
        self._timeout_seconds = timeout_seconds
        self._turn = asyncio.Lock()
        self.packer = Packer(self.git, git_dir)

    async def git(self, *arguments: str, stdin: bytes = b"") -> bytes:
        try:
            return await git(self._git_dir, *arguments, stdin=stdin)
        except GitFailed:
            self._discard()
            raise

    def _discard(self) -> None:
        shutil.rmtree(self._git_dir, ignore_errors=True)
        self._tags_fetched_at = 0.0

    async def require(self, address: Address, commit: str) -> None:
        """Raises Unbuildable if the server says that it lacks the commit, and Unavailable if it is down."""
        async with self._turn, address.blaming_unknown_host():
            init_bare(self._git_dir, self._borrow_from)
            os.utime(self._git_dir)
            # Like `git submodule update`, it asks for the commit itself only if no branch has it.
            for refspecs in (
                ["--prune", "+refs/heads/*:refs/heads/*", _TAGS],
                [f"{commit}:refs/id/{commit}"],
            ):
                if await self._has(commit):
                    return
                try:
                    await self._fetch(address, refspecs)
                except Unavailable as error:
                    if _ABSENT.search(str(error)):
                        raise Unbuildable(f"commit {commit} does not exist: {error}") from None
                    raise
            if not await self._has(commit):
                raise Unbuildable(f"{address} has no commit {commit}")

    async def tags(self, address: Address, commit: str, at: float) -> bytes:
        """As they were at `at` or later, in the form of git's `packed-refs`."""
        await self.require(address, commit)
        async with self._turn:
            if self._tags_fetched_at < at:
                began = max(time.time(), at)
                await self._fetch(address, ["--prune", _TAGS])
                self._tags_fetched_at = began
            return await self.git("for-each-ref", "--format=%(objectname) %(refname)", "refs/tags")

    async def _has(self, commit: str) -> bool:
        return await self.packer.present([f"{commit}^{{commit}}"]) == [commit]

    async def _fetch(self, address: Address, refspecs: list[str]) -> None:
        for litter in (*lock_files(self._git_dir), *self._git_dir.glob("objects/pack/tmp_*")):
            litter.unlink(missing_ok=True)
        command = ("fetch", "--progress", "--no-tags", "--no-write-fetch-head", REMOTE, *refspecs)
        try:
            await git(self._git_dir, *command, env=address.environment(), timeout=self._timeout_seconds)
        except GitFailed as error:
            if _DENIED.search(str(error)):
                raise denied(address) from None
            if is_local_fault(error, self._git_dir):
                self._discard()
            with contextlib.suppress(GitFailed):
                await self.git("fsck", "--connectivity-only", "--no-dangling", "--no-progress")
            raise Unavailable(f"can't fetch from {address}: {error}") from None
        if not self._borrow_from:
            await self.git("repack", "-d", "-n", "--quiet", "--geometric=2", "--threads=1")
