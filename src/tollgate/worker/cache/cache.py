"""A machine's copies of what its workers test. All its worker processes share them.

`ObjectCache` holds the builds' trees. Each `Source` holds what was fetched of one other repository or LFS
server, or of the origin's history.
"""

import asyncio
import contextlib
import functools
import shutil
from collections.abc import AsyncIterator, Sequence
from functools import partial
from pathlib import Path

import aiohttp

from tollgate.base.errors import NotFound
from tollgate.packs.declarations import EMPTY, batches
from tollgate.packs.disk import LfsStore, folder_for, tidy
from tollgate.packs.format import Damaged
from tollgate.packs.requests import (
    ConfirmCommit,
    ConfirmLfs,
    History,
    LfsObjects,
    Pointer,
    Question,
    Snapshot,
    Tags,
    Via,
    digest,
)
from tollgate.packs.ticket import Ticket
from tollgate.packs.transfer import CHUNK_BYTES, SourceRequest, TreeRequest
from tollgate.runtime.folders import make_folder
from tollgate.runtime.tokens import Tokens
from tollgate.worker.cache.repository import ROOTS, CacheManifest, Downloads, SharedRepository

KEPT_STREAMS = 16
KEPT_STREAM_BYTES = 256 * 2**20
# Parcels are large, so they are kept for only so many of the streams.
STREAMS_WITH_PARCELS = 2

KEPT_COMMITS = 256


class ObjectCache(SharedRepository):
    def __init__(self, folder: Path, session: aiohttp.ClientSession, tokens: Tokens) -> None:
        super().__init__(folder, Downloads(session, tokens))
        # Parcels arrive here, under another lock, so that the machine's other builds don't wait for them.
        self._incoming = SharedRepository(self.git_dir / "incoming", self.downloads)

    @property
    def sources(self) -> Path:
        return self.git_dir / "sources"

    def covers(self, ticket: Ticket) -> bool:
        return _covers(self._read(), ticket)

    async def give_up_room(self) -> None:
        """Running jobs keep their packs, which they hold by hard links."""
        await asyncio.to_thread(shutil.rmtree, self.sources, ignore_errors=True)
        # Even an empty cache takes some room.
        with contextlib.suppress(OSError):
            await self.discard()

    async def ensure(self, cell_url: str, ticket: Ticket) -> None:
        """Returns once the ticket's tree and bases are complete in `git_dir`."""
        what = f"tree {ticket.tree}"
        while not _covers(holdings := self._read(), ticket):
            if _has_stream(holdings, ticket):
                await self._incoming.fill(cell_url, what, partial(self._fetch_parcels, ticket))
            else:
                await self.fill(cell_url, what, partial(self._fetch, ticket))

    async def _fetch(self, ticket: Ticket, url: str, holdings: CacheManifest, fresh: bool) -> None:
        if ticket.root not in holdings.roots:
            await self._fetch_root(url, ticket.root, holdings, fresh)
        for name in holdings.parcels.keys() & ticket.parcels:
            holdings.parcels[name].add(ticket.stream)
        if _has_stream(holdings, ticket) or _covers(holdings, ticket):
            return
        start = holdings.streams.setdefault(ticket.stream, 0)
        try:
            if holdings.doubt_leader or ticket.is_alone:
                raise Damaged
            address = f"{url}/streams/{ticket.stream}?start={start}&need={ticket.length}"
            holdings.streams[ticket.stream] += await self.receive(address, ticket.stream)
        except (NotFound, Damaged):
            await self._fetch_alone(ticket, url, holdings, fresh)
        if not start:
            self._drop_old_streams(holdings)

    async def _fetch_alone(self, ticket: Ticket, url: str, holdings: CacheManifest, fresh: bool) -> None:
        """The stream is gone or damaged, or there never was one. Any leader can serve the tree by itself."""
        for oid in (*ticket.bases, ticket.tree):
            if holdings.singles.get(oid) != ticket.stream:
                await self.receive(f"{url}/trees/{oid}?have={ticket.root}", ticket.stream, fresh)
                holdings.singles[oid] = ticket.stream

    async def _fetch_parcels(self, ticket: Ticket, url: str, _: CacheManifest, fresh: bool) -> None:
        for name in ticket.parcels:
            arrived = gone = False
            if name not in self._read().parcels and not _covers(self._read(), ticket):
                try:
                    arrived = await self._incoming.receive(f"{url}/trees/{name}", name, fresh) > 0
                except NotFound:
                    gone = True
            async with self._exclusive():
                if not _has_stream(holdings := self._read(), ticket):
                    return
                if gone:
                    await self._fetch_alone(ticket, url, holdings, fresh)
                elif arrived or name in holdings.parcels:
                    self.packs.take(self._incoming.packs)
                    holdings.parcels.setdefault(name, set()).add(ticket.stream)
                self._write(holdings)

    async def _fetch_root(self, url: str, root: str, holdings: CacheManifest, fresh: bool) -> None:
        # The leader lacks the old root if main was rewritten. It then sends the whole tree.
        await self.receive(f"{url}/{TreeRequest(root, holdings.last_root).path}", ROOTS, fresh)
        holdings.roots = [*holdings.roots[-KEPT_STREAMS:], root]
        self._write(holdings)

    def _drop_old_streams(self, holdings: CacheManifest) -> None:
        streams = holdings.streams
        while len(streams) > KEPT_STREAMS or (len(streams) > 2 and sum(streams.values()) > KEPT_STREAM_BYTES):
            del streams[next(iter(streams))]
        holdings.singles = {tree: stream for tree, stream in holdings.singles.items() if stream in streams}
        latest = list(streams)[-STREAMS_WITH_PARCELS:]
        holdings.parcels = {
            name: kept for name, users in holdings.parcels.items() if (kept := users & {*latest})
        }
        self._write(holdings)
        self.packs.keep_only((ROOTS, *streams, *holdings.parcels))


def _has_stream(holdings: CacheManifest, ticket: Ticket) -> bool:
    return ticket.root in holdings.roots and holdings.streams.get(ticket.stream, 0) >= ticket.length


def _covers(holdings: CacheManifest, ticket: Ticket) -> bool:
    has_parcels = all(ticket.stream in holdings.parcels.get(name, ()) for name in ticket.parcels)
    alone = all(holdings.singles.get(oid) == ticket.stream for oid in (ticket.tree, *ticket.bases))
    return (_has_stream(holdings, ticket) and has_parcels) or (ticket.root in holdings.roots and alone)


class Source(SharedRepository):
    def __init__(self, folder: Path, downloads: Downloads, via: Via) -> None:
        super().__init__(folder, downloads)
        self.lfs = LfsStore(self.git_dir)
        self._via = via

    @property
    def tags(self) -> bytes:
        return self._read().tags

    async def ensure_commit(self, commit: str, cell_url: str) -> None:
        async def fetch(url: str, holdings: CacheManifest, fresh: bool) -> None:
            if commit not in holdings.roots:
                question = Snapshot(via=self._via, commit=commit, have=holdings.last_root)
                await self.receive(_address(url, question), ROOTS, fresh)
                holdings.roots = [*holdings.roots[-KEPT_COMMITS:], commit]

        if commit not in self._read().roots:
            await self.fill(cell_url, f"commit {commit}", fetch)

    async def ensure_history(self, commit: str, tags_at: float, cell_url: str) -> None:
        def held(holdings: CacheManifest) -> bool:
            return commit in holdings.roots and holdings.tags_at >= tags_at

        async def fetch(url: str, holdings: CacheManifest, fresh: bool) -> None:
            if held(holdings):
                return
            had = digest(holdings.tags)
            asked = Tags(via=self._via, commit=commit, at=tags_at, had=had)
            async with self.downloads.get(_address(url, asked), fresh) as (body, _):
                name, listing = (await body.readexactly(len(had))).decode("latin-1"), await body.read()
            if name != had and name != digest(listing):
                raise Damaged("a list of tags is damaged")
            if name != had or commit not in holdings.roots:
                question = History(via=self._via, commit=commit, tags=name, have=holdings.last_root, had=had)
                try:
                    await self.receive(_address(url, question), ROOTS, fresh)
                except NotFound as error:
                    # The cell kept a list that the present leader has not seen.
                    raise Damaged(str(error)) from None
                holdings.roots = [*holdings.roots[-KEPT_COMMITS:], commit]
            holdings.tags = holdings.tags if name == had else listing
            holdings.tags_at = max(holdings.tags_at, tags_at)

        if not held(self._read()):
            await self.fill(cell_url, f"the history of {commit}", fetch)

    async def ensure_lfs(self, lfs_url: str | None, pointers: Sequence[Pointer], cell_url: str) -> None:
        async def fetch(batch: Sequence[Pointer], url: str, _: CacheManifest, fresh: bool) -> None:
            if missing := tuple(pointer for pointer in batch if not self.lfs.has(pointer)):
                question = LfsObjects(via=self._via, url=lfs_url, pointers=missing)
                async with self.downloads.get(_address(url, question), fresh) as (body, _size):
                    for pointer in missing:
                        await self.lfs.put(pointer, _next_bytes(body, pointer.size))

        absent = await asyncio.to_thread(lambda: [each for each in pointers if not self.lfs.has(each)])
        for batch in batches(absent):
            await self.fill(cell_url, "LFS content", functools.partial(fetch, batch))
        if EMPTY in pointers:
            await self.lfs.put(EMPTY, _nothing())


async def confirm(cache: ObjectCache, question: ConfirmCommit | ConfirmLfs, cell_url: str) -> None:
    """Has the leader ask the server itself, past every cache."""
    async with cache.downloads.get(_address(f"{cell_url}/packs", question), fresh=True):
        pass


async def source_in(cache: ObjectCache, via: Via, *kind: object) -> Source:
    parent = cache.sources
    source = _source(folder_for(parent, via, kind), cache.downloads, via)
    make_folder(source.git_dir)
    source.git_dir.touch()
    await tidy(parent)
    return source


# One for each folder, so that a process's nodes wait for each other without polling.
_source = functools.lru_cache(maxsize=1024)(Source)


def _address(url: str, question: Question) -> str:
    return f"{url}/{SourceRequest.of(question).path}"


async def _nothing() -> AsyncIterator[bytes]:
    yield b""


async def _next_bytes(body: aiohttp.StreamReader, size: int) -> AsyncIterator[bytes]:
    for left in range(size, 0, -CHUNK_BYTES):
        yield await body.readexactly(min(left, CHUNK_BYTES))
        # A fast sender never makes the read wait, and heartbeats share this loop.
        await asyncio.sleep(0)
