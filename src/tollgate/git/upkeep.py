"""Keeps the mirror's two repositories sound and small. Nothing in them is precious.

`fetched` holds only what came from the origin. `work` borrows those objects, and adds the gate's own merges.
"""

import asyncio
import contextlib
import secrets
import shutil
import time
from pathlib import Path

import structlog

from tollgate.config import Repo
from tollgate.git.command import GitFailed, git, init_bare, lock_files
from tollgate.git.objects import Objects

log = structlog.get_logger()

TIDY_SECONDS = 20.0
MOST_PACKS = 30
# Of the 256 directories of loose objects, in one.
MOST_LOOSE = 20
# Past this, all speculative merges are dropped, and the leader makes the live ones again.
MOST_WORK_BYTES = 2**28


class Upkeep:
    def __init__(self, folder: Path, repo: Repo) -> None:
        self.fetched = folder.absolute() / "fetched.git"
        self.git_dir = folder.absolute() / "work.git"
        self.scratch = self.git_dir / "scratch"
        self.objects = Objects(self.git_dir, repo)
        self.from_origin = Objects(self.fetched, repo)
        # Rises whenever the speculative commits are dropped.
        self.generation = 0
        self._tidy_turn = asyncio.Lock()
        self._tidier: asyncio.Task[None] | None = None
        self._sound_at = 0.0

    async def open(self) -> None:
        """Needs no origin. Drops the speculative merges of the last run."""
        await self._start_over(self.git_dir)
        self.remove_partial_packs()
        for lock in lock_files(self.fetched):
            lock.unlink(missing_ok=True)
        self._tidier = asyncio.create_task(self._keep_tidy())

    async def close(self) -> None:
        if self._tidier:
            self._tidier.cancel()
            await asyncio.wait([self._tidier])

    def remove_partial_packs(self) -> None:
        """Git leaves one at each failed fetch, which would keep a full disk full."""
        for partial in self.fetched.glob("objects/pack/tmp_*"):
            partial.unlink(missing_ok=True)

    def _lay_out(self) -> None:
        self._reopen()
        init_bare(self.fetched)
        init_bare(self.git_dir, borrow_from=self.fetched)
        self.scratch.mkdir(exist_ok=True)

    def _reopen(self) -> None:
        self.objects.reopen()
        self.from_origin.reopen()

    async def repair(self) -> None:
        """Starts again from nothing if git finds damage. The next `refresh` fills the mirror."""
        asked_at = time.monotonic()
        async with self._tidy_turn:
            if self._sound_at > asked_at:
                return
            try:
                await git(self.fetched, "fsck", "--no-dangling", "--no-progress", "--connectivity-only")
                await git(self.git_dir, "fsck", "--no-dangling", "--no-progress")
            except GitFailed as error:
                if error.exit_status is None:
                    raise
                log.warning("rebuilding a damaged mirror", found=str(error)[:300])
                with contextlib.suppress(OSError):
                    await self._start_over(self.git_dir, self.fetched)
            self._sound_at = time.monotonic()
            self.objects.suspect = self.from_origin.suspect = False

    async def _start_over(self, *git_dirs: Path) -> None:
        """Empties them in one step, so that nothing reads a repository that is half deleted."""
        self.generation += 1
        try:
            for git_dir in filter(Path.exists, git_dirs):
                git_dir.rename(git_dir.with_name(f"discarded-{secrets.token_hex(4)}"))
            self._lay_out()
        finally:
            for discarded in list(self.git_dir.parent.glob("discarded-*")):
                await asyncio.to_thread(shutil.rmtree, discarded, ignore_errors=True)

    async def _keep_tidy(self) -> None:
        while True:
            await asyncio.sleep(TIDY_SECONDS)
            try:
                await self.tidy()
            except (GitFailed, OSError) as error:
                log.warning("can't repack the mirror", error=str(error))

    async def tidy(self) -> None:
        """Gathers small packs and loose objects. Nothing fetched is dropped: queued commits have no ref."""
        async with self._tidy_turn:
            if (
                sum(pack.stat().st_size for pack in self.git_dir.glob("objects/pack/*.pack"))
                > MOST_WORK_BYTES
            ):
                await self._start_over(self.git_dir)
            for git_dir in (self.fetched, self.git_dir):
                packs, loose = (list(git_dir.glob(f"objects/{each}")) for each in ("pack/*.pack", "17/*"))
                if len(packs) > MOST_PACKS or len(loose) > MOST_LOOSE:
                    # A fetch that was stopped early leaves its pack marked as in use.
                    for mark in git_dir.glob("objects/pack/*.keep"):
                        mark.unlink(missing_ok=True)
                    await git(git_dir, "repack", "-d", "-n", "--quiet", "--geometric=2", "--threads=1")
                    self._reopen()
                    if git_dir == self.fetched:
                        await git(git_dir, "commit-graph", "write", "--reachable", "--split")
