"""A repository that the worker processes of one machine fill together, and that any of them may empty.

One process fetches under `machine_lock`, while the others wait for the result. A checkout borrows the packs
as hard links (`Loan`), so a job keeps its objects however long it runs, whatever the cache joins or drops.
"""

import asyncio
import contextlib
import fcntl
import os
import random
import secrets
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from pathlib import Path
from typing import Literal

import aiohttp
import msgspec
from msgspec import Struct, field

from tollgate.base.errors import NotFound, TollgateError
from tollgate.git.command import GitFailed, environment, git, init_bare
from tollgate.packs.faults import DiskFull, FetchFailed, ServerFault, TooLarge, Unbuildable
from tollgate.packs.format import Damaged
from tollgate.packs.room import NO_ROOM
from tollgate.packs.transfer import download
from tollgate.runtime.folders import make_folder
from tollgate.runtime.tokens import Tokens
from tollgate.worker.cache.folder import FolderDamaged, PackFolder

POLL_SECONDS = 0.02
FROZEN_SECONDS = 5.0

# This is long enough to outlast a failover.
RETRY_SECONDS = 20.0
DEADLINE_SECONDS = 1800.0
# The group of packs that hold `CacheManifest.roots`. Each builds on the last, so none can go by itself.
ROOTS = "roots"
# The repository starts anew once those take twice what the first did, and this much more.
SPARE_ROOT_BYTES = 64 * 2**20
# A file or folder of the repository is not what it was left as.
_MISSHAPEN = (FolderDamaged, FileNotFoundError, FileExistsError, NotADirectoryError, IsADirectoryError)


@contextlib.asynccontextmanager
async def machine_lock(path: Path) -> AsyncIterator[None]:
    """The holder shows signs of life. One that is frozen loses the lock, so it can't stall its neighbours."""
    descriptor = await _acquire(path)
    heartbeat = asyncio.create_task(_heartbeat(descriptor))
    try:
        yield
    finally:
        heartbeat.cancel()
        os.close(descriptor)


async def _acquire(path: Path) -> int:
    last_sign, since = None, time.monotonic()
    while True:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            sign = os.fstat(descriptor).st_mtime_ns
            os.close(descriptor)
        else:
            os.utime(descriptor)
            return descriptor
        if sign != last_sign:
            last_sign, since = sign, time.monotonic()
        elif time.monotonic() - since > FROZEN_SECONDS:
            path.unlink(missing_ok=True)
        await asyncio.sleep(POLL_SECONDS)


async def _heartbeat(descriptor: int) -> None:
    while True:
        await asyncio.sleep(FROZEN_SECONDS / 10)
        os.utime(descriptor)


class CacheManifest(Struct, forbid_unknown_fields=True):
    """Written after the packs that it describes. An unknown field is a damaged name of a known one."""

    version: Literal[1] = 1
    # Changes when the repository is emptied.
    generation: str = field(default_factory=lambda: secrets.token_hex(8))
    # Trees or commits that are complete for good. Both this and `streams` are oldest first.
    roots: list[str] = field(default_factory=list)
    streams: dict[str, int] = field(default_factory=dict)
    first_root_bytes: int = 0
    # Trees and commits that came by themselves, and the stream whose packs they are kept with.
    singles: dict[str, str] = field(default_factory=dict)
    # The streams that each parcel is kept for.
    parcels: dict[str, set[str]] = field(default_factory=dict)
    # In the form of git's `packed-refs`, and the latest time for which they were asked.
    tags: bytes = b""
    tags_at: float = 0.0
    # The last packs were as the leader made them, and yet wrong. It must check what it sends next.
    doubt_leader: bool = False

    @property
    def last_root(self) -> str | None:
        return self.roots[-1] if self.roots else None


# Takes the address of a cell's packs, the holdings, and whether to pass over the cell's copies.
Filler = Callable[[str, CacheManifest, bool], Awaitable[None]]


class Downloads:
    """One process's fetches from cells."""

    def __init__(self, session: aiohttp.ClientSession, tokens: Tokens) -> None:
        self.session = session
        self._tokens = tokens
        self._running: dict[asyncio.Task[None], str] = {}

    def get(
        self, url: str, fresh: bool
    ) -> contextlib.AbstractAsyncContextManager[tuple[aiohttp.StreamReader, int]]:
        return download(self.session, url, self._tokens.header("worker"), fresh)

    async def run(self, cell_url: str, work: Coroutine[None, None, None]) -> None:
        """A cancelled build must not throw away a download that its neighbours are waiting for."""
        fetch = asyncio.create_task(work)
        self._running[fetch] = cell_url
        fetch.add_done_callback(self._forget)
        await asyncio.wait([fetch])
        if fetch.cancelled():
            raise ServerFault(f"can't fetch: {cell_url} went silent")
        fetch.result()

    def abandon(self, cell_url: str) -> None:
        """Fails the fetches from a silent cell, so that they don't hold up those from another."""
        for fetch, source in self._running.items():
            if source == cell_url:
                fetch.cancel()

    def _forget(self, fetch: asyncio.Task[None]) -> None:
        del self._running[fetch]
        if not fetch.cancelled():
            fetch.exception()


class SharedRepository:
    def __init__(self, folder: Path, downloads: Downloads) -> None:
        # A bare repository with no refs. Jobs read it, and a link on the way may be hidden from them.
        self.git_dir = folder.resolve()
        self.packs = PackFolder(self.git_dir / "objects" / "pack")
        self.downloads = downloads
        # This is the generation that this process last saw.
        self.generation: str | None = None
        self._holdings_file = self.git_dir / "holdings.json"
        self._lock = asyncio.Lock()

    async def discard(self, generation: str | None = None, *, doubt_leader: bool = False) -> None:
        """Empties a repository found damaged, unless another worker has done so since that `generation`."""
        generation = generation or self.generation
        async with self._exclusive():
            if generation in (None, self._read().generation):
                self._empty()
                self._write(CacheManifest(doubt_leader=doubt_leader))

    async def fill(self, cell_url: str, what: str, fetch: Filler) -> None:
        """Calls `fetch` alone on the machine, and then writes the holdings as it left them."""
        await self.downloads.run(cell_url, self._fill_with_retries(cell_url, what, fetch))

    async def _fill_with_retries(self, cell_url: str, what: str, fetch: Filler) -> None:
        give_up_at, fresh = time.monotonic() + RETRY_SECONDS, False
        while True:
            try:
                async with asyncio.timeout(DEADLINE_SECONDS), self._exclusive():
                    try:
                        holdings = self._read()
                        if self._has_outgrown(holdings):
                            self._empty()
                            holdings = CacheManifest()
                        elif not holdings.roots and not (self.git_dir / "lfs").is_dir():
                            self._empty()
                        await fetch(f"{cell_url}/packs", holdings, fresh or holdings.doubt_leader)
                        holdings.doubt_leader = False
                        return self._write(holdings)
                    except _MISSHAPEN as error:
                        self._empty()
                        raise FolderDamaged(str(error)) from None
            except (Unbuildable, TooLarge):
                raise
            except (Damaged, TollgateError) as error:
                if time.monotonic() > give_up_at or self.downloads.session.closed:
                    fault = ServerFault if isinstance(error, ServerFault | NotFound) else FetchFailed
                    raise fault(f"can't fetch {what}: {error}") from None
                fresh = isinstance(error, Damaged)
            except OSError as error:
                kind = DiskFull if error.errno in NO_ROOM else FetchFailed
                raise kind(f"can't fetch {what}: {str(error) or 'it took too long'}") from None
            await asyncio.sleep(random.uniform(0.1, 0.5))

    @contextlib.asynccontextmanager
    async def _exclusive(self) -> AsyncIterator[None]:
        async with self._lock:
            make_folder(self.git_dir)
            async with machine_lock(self.git_dir / "fetching"):
                yield

    async def receive(self, url: str, group: str, fresh: bool = False) -> int:
        async with self.downloads.get(url, fresh) as (frames, size):
            await self.packs.receive(group, frames, size)
        return size

    def _has_outgrown(self, holdings: CacheManifest) -> bool:
        return (
            bool(holdings.roots) and self.packs.size(ROOTS) > 2 * holdings.first_root_bytes + SPARE_ROOT_BYTES
        )

    def _empty(self) -> None:
        for path in (self._holdings_file, *(self.git_dir / name for name in ("objects", "refs", "lfs"))):
            shutil.rmtree(path, ignore_errors=True)
            path.unlink(missing_ok=True)
        init_bare(self.git_dir)

    def _read(self) -> CacheManifest:
        try:
            holdings = msgspec.json.decode(self._holdings_file.read_bytes(), type=CacheManifest)
        except (OSError, ValueError, msgspec.DecodeError):
            holdings = CacheManifest()
        self.generation = holdings.generation
        return holdings

    def _write(self, holdings: CacheManifest) -> None:
        holdings.first_root_bytes = holdings.first_root_bytes or self.packs.size(ROOTS)
        scratch = self.git_dir / f"holdings-{os.getpid()}"
        scratch.write_bytes(msgspec.json.encode(holdings))
        scratch.replace(self._holdings_file)
        self.generation = holdings.generation


class Loan:
    """The packs that one checkout borrows from its machine's cache.

    `folder` is a git object directory. `needed` are the trees and commits that must be complete in it.
    """

    def __init__(self, folder: Path, lenders: Sequence[SharedRepository], needed: Sequence[str]) -> None:
        self.folder = folder
        self.git_dir = lenders[0].git_dir
        self._packs = PackFolder(folder / "pack")
        self._lenders = {lender: lender.generation for lender in lenders}
        self.needed = list(needed)

    def environment(self) -> dict[str, str]:
        """The environment for a git in `git_dir` that sees only the borrowed objects."""
        return environment() | {"GIT_OBJECT_DIRECTORY": str(self.folder)}

    def take(self) -> None:
        self._packs.mirror([lender.packs for lender in self._lenders])

    async def heal(self, *, wrong_content: bool = False) -> bool:
        """Reads every byte. If there is damage, or `wrong_content`, empties the lenders and returns True."""
        sealed = await asyncio.to_thread(self._packs.intact)
        if sealed and not wrong_content and await self._complete():
            return False
        for lender, generation in self._lenders.items():
            await lender.discard(generation, doubt_leader=sealed)
        return True

    async def _complete(self) -> bool:
        trees = [f"{oid}^{{tree}}" for oid in self.needed]
        try:
            await git(self.git_dir, "rev-list", "--objects", "--quiet", *trees, env=self.environment())
        except GitFailed:
            return False
        return True
