"""A machine's copy of the trees that its workers test. All its worker processes share one."""

import asyncio
import contextlib
import os
import random
import secrets
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Literal

import aiohttp
import msgspec
from msgspec import Struct, field

from tollgate.errors import NotFound, TollgateError
from tollgate.git.command import GitFailed, git, init_bare
from tollgate.packs.folder import FolderDamaged, PackFolder
from tollgate.packs.format import Damaged
from tollgate.packs.lock import machine_lock
from tollgate.packs.ticket import FetchFailed, Ticket
from tollgate.packs.transfer import download
from tollgate.tokens import Tokens

# Long enough to outlast a failover.
RETRY_SECONDS = 20.0
DEADLINE_SECONDS = 1800.0
# Running jobs may still read the objects of earlier streams, so some are kept.
KEPT_STREAMS = 16
KEPT_STREAM_BYTES = 256 * 2**20
ROOTS = "roots"


class _Holdings(Struct):
    """Written after the packs that it describes."""

    version: Literal[1] = 1
    # Changes when the cache is emptied.
    generation: str = field(default_factory=lambda: secrets.token_hex(8))
    # Both oldest first.
    roots: list[str] = field(default_factory=list)
    streams: dict[str, int] = field(default_factory=dict)
    # Trees that came by themselves, and the stream whose packs they are kept with.
    singles: dict[str, str] = field(default_factory=dict)

    def covers(self, ticket: Ticket) -> bool:
        streamed = self.streams.get(ticket.stream, 0) >= ticket.length
        return ticket.root in self.roots and (streamed or self.singles.get(ticket.tree) == ticket.stream)


class ObjectCache:
    def __init__(self, folder: Path, session: aiohttp.ClientSession, tokens: Tokens) -> None:
        # A bare repository with no refs.
        self.git_dir = folder.absolute()
        self._packs = PackFolder(self.git_dir / "objects" / "pack")
        self._holdings_file = self.git_dir / "holdings.json"
        self._session = session
        self._tokens = tokens
        self._turn = asyncio.Lock()
        self._fetches: dict[asyncio.Task[None], str] = {}
        self._generation: str | None = None

    async def ensure(self, cell_url: str, ticket: Ticket) -> None:
        """Returns once the ticket's tree is complete in `git_dir`. Raises FetchFailed."""
        if self._holds(ticket):
            return
        # A cancelled build must not throw away a download that its neighbours are waiting for.
        fetch = asyncio.create_task(self._fetch_with_retries(cell_url, ticket))
        self._fetches[fetch] = cell_url
        fetch.add_done_callback(self._forget)
        await asyncio.wait([fetch])
        if fetch.cancelled():
            raise FetchFailed(f"can't fetch tree {ticket.tree}: {cell_url} went silent")
        fetch.result()

    def abandon(self, cell_url: str) -> None:
        """Fails this process's fetches from a silent cell, so that they don't hold up those from another."""
        for fetch, source in self._fetches.items():
            if source == cell_url:
                fetch.cancel()

    async def discard(self) -> None:
        """Empties a cache found damaged, unless another worker has done so since the last `ensure`."""
        async with self._exclusive():
            if self._generation in (None, self._read().generation):
                self._empty()

    async def intact(self, tree: str) -> bool:
        """Whether every pack is sound and `tree` is complete. Reads the whole cache."""
        try:
            await git(self.git_dir, "rev-list", "--objects", "--quiet", tree)
            async with self._exclusive():
                return await asyncio.to_thread(self._packs.intact)
        except (GitFailed, OSError):
            return False

    def _empty(self) -> None:
        self._holdings_file.unlink(missing_ok=True)
        init_bare(self.git_dir)
        self._packs.keep_only(())

    def _forget(self, fetch: asyncio.Task[None]) -> None:
        del self._fetches[fetch]
        if not fetch.cancelled():
            fetch.exception()

    def _holds(self, ticket: Ticket) -> bool:
        holdings = self._read()
        self._generation = holdings.generation
        return holdings.covers(ticket)

    @contextlib.asynccontextmanager
    async def _exclusive(self) -> AsyncIterator[None]:
        async with self._turn:
            self.git_dir.mkdir(parents=True, exist_ok=True)
            async with machine_lock(self.git_dir / "fetching"):
                yield

    async def _fetch_with_retries(self, cell_url: str, ticket: Ticket) -> None:
        give_up_at, fresh = time.monotonic() + RETRY_SECONDS, False
        while True:
            try:
                async with asyncio.timeout(DEADLINE_SECONDS), self._exclusive():
                    try:
                        return await self._fetch(f"{cell_url}/packs", ticket, fresh)
                    except FolderDamaged:
                        self._empty()
                        raise
            except (Damaged, TollgateError) as error:
                if time.monotonic() > give_up_at or self._session.closed:
                    raise FetchFailed(f"can't fetch tree {ticket.tree}: {error}") from None
                fresh = isinstance(error, Damaged)
            except OSError as error:
                raise FetchFailed(
                    f"can't fetch tree {ticket.tree}: {str(error) or 'it took too long'}"
                ) from None
            await asyncio.sleep(random.uniform(0.1, 0.5))

    async def _fetch(self, url: str, ticket: Ticket, fresh: bool) -> None:
        holdings = self._read()
        self._generation = holdings.generation
        if ticket.root not in holdings.roots:
            await self._fetch_root(url, ticket.root, holdings, fresh)
        if holdings.covers(ticket):
            return
        start = holdings.streams.get(ticket.stream, 0)
        try:
            address = f"{url}/streams/{ticket.stream}?start={start}&need={ticket.length}"
            holdings.streams[ticket.stream] = start + await self._receive(address, ticket.stream)
        except (NotFound, Damaged):
            # The stream went with its leader, or is damaged. Any leader can serve the tree by itself.
            await self._receive(f"{url}/trees/{ticket.tree}?have={ticket.root}", ticket.stream, fresh)
            holdings.streams[ticket.stream] = start
            holdings.singles[ticket.tree] = ticket.stream
        self._write(holdings)
        if not start:
            self._drop_old_streams(holdings)

    async def _fetch_root(self, url: str, root: str, holdings: _Holdings, fresh: bool) -> None:
        if holdings.roots:
            # The leader lacks the old root if main was rewritten. It then sends the whole tree.
            await self._receive(f"{url}/trees/{root}?have={holdings.roots[-1]}", ROOTS, fresh)
        else:
            self._empty()
            await self._receive(f"{url}/trees/{root}", ROOTS, fresh)
        holdings.roots = [*holdings.roots[-KEPT_STREAMS:], root]
        self._write(holdings)

    async def _receive(self, url: str, group: str, fresh: bool = False) -> int:
        async with download(self._session, url, self._tokens.header("worker"), fresh) as (frames, size):
            await self._packs.receive(group, frames, size)
        return size

    def _drop_old_streams(self, holdings: _Holdings) -> None:
        streams = holdings.streams
        while len(streams) > KEPT_STREAMS or (len(streams) > 2 and sum(streams.values()) > KEPT_STREAM_BYTES):
            del streams[next(iter(streams))]
        holdings.singles = {tree: stream for tree, stream in holdings.singles.items() if stream in streams}
        self._write(holdings)
        self._packs.keep_only((ROOTS, *streams))

    def _read(self) -> _Holdings:
        try:
            return msgspec.json.decode(self._holdings_file.read_bytes(), type=_Holdings)
        except (OSError, msgspec.DecodeError):
            return _Holdings()

    def _write(self, holdings: _Holdings) -> None:
        scratch = self.git_dir / f"holdings-{os.getpid()}"
        scratch.write_bytes(msgspec.json.encode(holdings))
        scratch.replace(self._holdings_file)
