"""Keeps the mirror's two repositories sound and small. Nothing in them is precious.

`fetched` holds only what came from the origin. `work` borrows those objects, and adds the gate's own merges.
"""

import asyncio
import contextlib
import os
import secrets
import shutil
import sys
import time
from collections.abc import Callable, Coroutine, Iterable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import structlog

from tollgate.base.config import Repo
from tollgate.git.command import (
    GitFailed,
    gave_no_verdict,
    git,
    init_bare,
    is_shortage,
    lock_files,
    matches_its_checksum,
)
from tollgate.git.objects import Objects
from tollgate.runtime.folders import remove_folder
from tollgate.runtime.idleness import rest
from tollgate.runtime.sidecar import Sidecar
from tollgate.runtime.tasks import Background
from tollgate.runtime.turns import Turns

log = structlog.get_logger()
T = TypeVar("T")

TIDY_SECONDS = 20.0
MOST_PACKS = 30
# This counts the loose objects in just one of their 256 directories.
MOST_LOOSE = 20
# Past this, and twice what the last sweep kept, the merges that are no longer in use are deleted. So they
# are once they take more than the disk has left.
MOST_WORK_BYTES = 2**28
# The times of files lag behind the clock by less than this.
TICK_SECONDS = 0.02


class Maintenance:
    def __init__(self, folder: Path, repo: Repo) -> None:
        self.fetched = folder.absolute() / "fetched.git"
        self.git_dir = folder.absolute() / "work.git"
        self.scratch = self.git_dir / "scratch"
        self.objects = Objects(self.git_dir, repo)
        self.from_origin = Objects(self.fetched, repo)
        # Rises whenever `work` is emptied.
        self.generation = 0
        # Rises when a sweep is announced. From then on, only `in_use` keeps an object written before.
        self.sweeps = 0
        self.in_use: dict[str, Callable[[], Iterable[str]]] = {}
        self._sweep_before: float | None = None
        self._kept_bytes = 0
        self.branch = f"refs/heads/{repo.branch}"
        self._tidy_lock = asyncio.Lock()
        self._graph_lock = asyncio.Lock()
        self._graph_chain = self.fetched / "objects/info/commit-graphs/commit-graph-chain"
        self._background = Background()
        self._sound_at = 0.0
        self._sidecars: dict[object, Sidecar[Any]] = {}

    async def open(self) -> None:
        """Needs no origin. Drops the speculative merges of the last run."""
        await self._start_over(self.git_dir)
        # Git trusts a pack's index. The packs themselves would take too long to read at every start.
        if damaged := await asyncio.to_thread(self._damaged_file, "*.idx"):
            await self._discard(damaged)
        # Git would do without a damaged commit graph, and go by dates.
        if await self._has_damaged_graph():
            await asyncio.to_thread(self._graph_chain.unlink, missing_ok=True)
        self.remove_partial_packs()
        for lock in lock_files(self.fetched):
            lock.unlink(missing_ok=True)
        self.start(self._keep_tidy())

    async def close(self) -> None:
        await self._background.close()
        for sidecar in self._sidecars.values():
            await sidecar.close()
        self._let_go()

    def sidecar(self, kind: Callable[[Path], T]) -> Sidecar[T]:
        """The one of its kind, which works in `git_dir`. It starts anew whenever that is emptied."""
        return self._sidecars.setdefault(kind, Sidecar(partial(kind, self.git_dir)))

    def start(self, work: Coroutine[Any, Any, None]) -> None:
        """`work` ends when the mirror closes."""
        self._background.start(work)

    def remove_partial_packs(self) -> None:
        """Git leaves one at each failed fetch, which would keep a full disk full."""
        for pack in self.fetched.glob("objects/pack/tmp_*"):
            pack.unlink(missing_ok=True)

    async def require_graph(self) -> None:
        """Makes sure of the commit graph that `Ancestry` needs.

        A graph that lacks the newest commits will do.
        """
        if not self._graph_chain.exists():
            await self._write_graph()
        if not self._graph_chain.exists():
            raise GitFailed("the mirror is being rebuilt")

    async def _write_graph(self) -> None:
        async with self._graph_lock:
            for lock in self._graph_chain.parent.glob("*.lock"):
                lock.unlink(missing_ok=True)
            source = ["--reachable"] if self.from_origin.ref(self.branch) else []
            await git(self.fetched, "commit-graph", "write", "--split", *source)

    async def _has_damaged_graph(self) -> bool:
        async with self._graph_lock:
            return self._graph_chain.exists() and not await asyncio.to_thread(self._is_graph_whole)

    def _is_graph_whole(self) -> bool:
        try:
            names = self._graph_chain.read_text().split()
            files = [self._graph_chain.with_name(f"graph-{name}.graph") for name in names]
            return bool(files) and all(map(matches_its_checksum, files))
        except (OSError, ValueError) as error:
            if is_shortage(error):
                raise GitFailed(f"can't check the mirror: {error}") from None
            return False

    def _lay_out(self) -> None:
        self._let_go()
        init_bare(self.fetched)
        init_bare(self.git_dir, borrow_from=self.fetched)
        self.scratch.mkdir(exist_ok=True)

    def _let_go(self) -> None:
        """Lets go of files that may have been deleted."""
        self.objects.close()
        self.from_origin.close()

    async def repair(self) -> None:
        """Starts again from nothing if git finds damage. The next `refresh` fills the mirror."""
        asked_at = time.monotonic()
        async with self._tidy_lock:
            if self._sound_at > asked_at:
                return
            why = sys.exception() or self.objects.suspect or self.from_origin.suspect
            log.warning("checking the mirror for damage", why=str(why)[:300])
            if damage := await self._find_damage():
                await self._discard(damage)
            self._sound_at = time.monotonic()
            self.objects.suspect = self.from_origin.suspect = ""

    async def _find_damage(self) -> Exception | str | None:
        """`fsck` would have to unpack all of history to find what a checksum finds."""
        if damaged := await asyncio.to_thread(self._damaged_file, "*.idx", "*.pack"):
            return damaged
        try:
            await git(self.fetched, "fsck", "--no-dangling", "--no-progress", "--connectivity-only")
            await git(self.git_dir, "fsck", "--no-dangling", "--no-progress")
        except GitFailed as error:
            # A damaged commit graph can crash git, or make it ask for any amount of memory.
            if gave_no_verdict(error) and not await self._has_damaged_graph():
                raise
            return error
        # `fsck` misses a broken link from an empty `work` to `fetched`.
        with contextlib.suppress(OSError):
            self._lay_out()
        return None

    def _damaged_file(self, *patterns: str) -> str | None:
        paths = [path for pattern in patterns for path in self.fetched.glob(f"objects/pack/{pattern}")]
        try:
            damaged = next((path for path in paths if not matches_its_checksum(path)), None)
        except OSError as error:
            raise GitFailed(f"can't check the mirror: {error}") from None
        return f"{damaged.name} does not match its checksum" if damaged else None

    async def rebuild(self, why: Exception) -> None:
        """Empties the mirror, for a fault that git's own check does not find."""
        async with self._tidy_lock:
            await self._discard(why)

    async def _discard(self, why: Exception | str) -> None:
        log.warning("rebuilding a damaged mirror", found=str(why)[:300])
        with contextlib.suppress(OSError):
            await self._start_over(self.git_dir, self.fetched)

    async def _start_over(self, *git_dirs: Path) -> None:
        """Empties them in one step, so that nothing reads a repository that is half deleted."""
        self.generation += 1
        for sidecar in self._sidecars.values():
            sidecar.drop()
        try:
            for git_dir in filter(Path.exists, git_dirs):
                git_dir.rename(git_dir.with_name(f"discarded-{secrets.token_hex(4)}"))
            self._lay_out()
        finally:
            for discarded in list(self.git_dir.parent.glob("discarded-*")):
                await asyncio.to_thread(remove_folder, discarded)

    async def _keep_tidy(self) -> None:
        while True:
            await rest(TIDY_SECONDS, if_idle=10 * TIDY_SECONDS)
            try:
                await self.tidy()
            except (GitFailed, OSError) as error:
                log.warning("can't tidy the mirror", error=str(error))
            except Exception:
                log.exception("an unexpected error while tidying the mirror")

    async def tidy(self) -> None:
        async with self._tidy_lock:
            room = shutil.disk_usage(self.git_dir).free
            if self._sweep_before is not None:
                await self._sweep(self._sweep_before)
                self._sweep_before, self._kept_bytes = None, self._work_bytes()
            elif self._work_bytes() > min(max(MOST_WORK_BYTES, 2 * self._kept_bytes), room):
                # It comes in the next round, by when whatever was under way has ended or is in use.
                self._sweep_before = time.time()
                await asyncio.sleep(TICK_SECONDS)
                self.sweeps += 1
            # Last, since it needs room.
            await self._repack_fetched()

    async def _repack_fetched(self) -> None:
        """Nothing is dropped: a queued commit may have no ref."""
        packs, loose = (list(self.fetched.glob(f"objects/{each}")) for each in ("pack/*.pack", "17/*"))
        if len(packs) > MOST_PACKS or len(loose) > MOST_LOOSE:
            # A fetch that was stopped early leaves its pack marked as in use.
            for mark in self.fetched.glob("objects/pack/*.keep"):
                mark.unlink(missing_ok=True)
            await git(self.fetched, "repack", "-d", "-n", "--quiet", "--geometric=2", "--threads=1")
            self._let_go()
            await self._write_graph()

    def _work_bytes(self) -> int:
        """Estimated from one of the 256 directories. Most merges die young, so they are never packed."""
        return 256 * sum(path.stat().st_blocks * 512 for path in self.git_dir.glob("objects/17/[0-9a-f]*"))

    async def _sweep(self, before: float) -> None:
        """Deletes the older objects of `work` that nothing uses. `git prune` would walk all of history."""
        main = self.from_origin.ref(self.branch)
        tips = {tip for holder in self.in_use.values() for tip in holder()}
        asked = "".join(
            f"{tip}\n" for tip in (*tips, *([f"^{main}", f"^{main}^{{tree}}"] if main else []))
        ).encode()
        options = ("--objects", "--no-object-names", "--ignore-missing", "--stdin")
        used = set((await git(self.git_dir, "rev-list", *options, stdin=asked)).decode().split())
        turns = Turns()
        for folder in self.git_dir.glob("objects/[0-9a-f][0-9a-f]"):
            for path in list(os.scandir(folder)):
                with contextlib.suppress(FileNotFoundError):
                    if folder.name + path.name not in used and path.stat().st_mtime < before:
                        os.unlink(path)  # noqa: PTH108
                await turns.take()
        self._let_go()
