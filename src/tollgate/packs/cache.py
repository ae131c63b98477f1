"""A machine's copy of the trees that its workers test. All its worker processes share one."""

from functools import partial
from pathlib import Path

import aiohttp

from tollgate.errors import NotFound
from tollgate.packs.format import Damaged
from tollgate.packs.shared import Downloads, Holdings, SharedRepository
from tollgate.packs.ticket import Ticket
from tollgate.packs.transfer import TreeRequest
from tollgate.tokens import Tokens

KEPT_STREAMS = 16
KEPT_STREAM_BYTES = 256 * 2**20
ROOTS = "roots"


class ObjectCache(SharedRepository):
    def __init__(self, folder: Path, session: aiohttp.ClientSession, tokens: Tokens) -> None:
        super().__init__(folder, Downloads(session, tokens))
        self.abandon = self.downloads.abandon

    async def ensure(self, cell_url: str, ticket: Ticket) -> None:
        """Returns once the ticket's tree and base are complete in `git_dir`. Raises FetchFailed."""
        if not _covers(self._read(), ticket):
            await self._fill(cell_url, f"tree {ticket.tree}", partial(self._fetch, ticket))

    async def _fetch(self, ticket: Ticket, url: str, holdings: Holdings, fresh: bool) -> None:
        if ticket.root not in holdings.roots:
            await self._fetch_root(url, ticket.root, holdings, fresh)
        if _covers(holdings, ticket):
            return
        start = holdings.streams.setdefault(ticket.stream, 0)
        try:
            if holdings.doubt_leader:
                raise Damaged
            address = f"{url}/streams/{ticket.stream}?start={start}&need={ticket.length}"
            holdings.streams[ticket.stream] += await self._receive(address, ticket.stream)
        except (NotFound, Damaged):
            # The stream went with its leader, or is damaged. Any leader can serve the tree by itself.
            for oid in (ticket.base, ticket.tree):
                if holdings.singles.get(oid) != ticket.stream:
                    await self._receive(f"{url}/trees/{oid}?have={ticket.root}", ticket.stream, fresh)
                    holdings.singles[oid] = ticket.stream
        if not start:
            self._drop_old_streams(holdings)

    async def _fetch_root(self, url: str, root: str, holdings: Holdings, fresh: bool) -> None:
        # The leader lacks the old root if main was rewritten. It then sends the whole tree.
        await self._receive(f"{url}/{TreeRequest(root, holdings.last_root).path}", ROOTS, fresh)
        holdings.roots = [*holdings.roots[-KEPT_STREAMS:], root]
        self._write(holdings)

    def _drop_old_streams(self, holdings: Holdings) -> None:
        streams = holdings.streams
        while len(streams) > KEPT_STREAMS or (len(streams) > 2 and sum(streams.values()) > KEPT_STREAM_BYTES):
            del streams[next(iter(streams))]
        holdings.singles = {tree: stream for tree, stream in holdings.singles.items() if stream in streams}
        self._write(holdings)
        self.packs.keep_only((ROOTS, *streams))


def _covers(holdings: Holdings, ticket: Ticket) -> bool:
    streamed = holdings.streams.get(ticket.stream, 0) >= ticket.length
    alone = all(holdings.singles.get(oid) == ticket.stream for oid in (ticket.tree, ticket.base))
    return ticket.root in holdings.roots and (streamed or alone)
