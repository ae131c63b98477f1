"""What a cell says of itself at /healthz."""

import aiohttp
import msgspec
from aiohttp import web

from tollgate.protocol.connection import LINK_ERRORS
from tollgate.protocol.version import PROTOCOL, PROTOCOL_HEADER, UNNAMED

# A node's /healthz sends it back. It takes several packets, as a pack does.
PADDING = {"Tollgate-Padding": "x" * 4000}


class CellStatus(msgspec.Struct, omit_defaults=True):
    name: str
    # Whether a leader is connected, and the epoch of the last one that was.
    led: bool
    epoch: int
    workers: int
    # Why it can't pass trees on to its workers. The answer is then a 503.
    error: str | None = None
    # While it can't connect to the leader: the addresses of all the coordinators that it can't connect to.
    out_of_reach: tuple[str, ...] = ()
    # The fields above concern the gate that was asked about. This is whether it can serve any other.
    serves_others: bool = False
    protocol: int = UNNAMED

    @property
    def can_serve(self) -> bool:
        return self.protocol == PROTOCOL and ((self.led and not self.error) or self.serves_others)


def padding_for(request: web.Request) -> dict[str, str]:
    return {name: text for name, text in PADDING.items() if name in request.headers}


async def cell_status(session: aiohttp.ClientSession, url: str, seconds: float) -> CellStatus | None:
    """None if it does not answer."""
    try:
        async with session.get(
            f"{url}/healthz", headers=PADDING | PROTOCOL_HEADER, timeout=aiohttp.ClientTimeout(seconds)
        ) as response:
            return msgspec.json.decode(await response.read(), type=CellStatus)
    except LINK_ERRORS:
        return None
