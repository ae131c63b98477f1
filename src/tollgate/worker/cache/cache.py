"""A machine's copy of the trees that its workers test. All its worker processes share one."""

import asyncio
import contextlib
import shutil
from functools import partial
from pathlib import Path

import aiohttp

from tollgate.base.errors import NotFound
from tollgate.packs.format import Damaged
from tollgate.packs.ticket import Ticket
from tollgate.packs.transfer import TreeRequest
from tollgate.runtime.tokens import Tokens
from tollgate.worker.cache.repository import ROOTS, CacheManifest, Downloads, SharedRepository

KEPT_STREAMS = 16
KEPT_STREAM_BYTES = 256 * 2**20
# Parcels are large, so they are kept for only so many of the streams.
STREAMS_WITH_PARCELS = 2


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
