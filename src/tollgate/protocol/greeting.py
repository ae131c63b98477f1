"""How a link to a cell begins: the caller names its protocol, and the cell's first word names its own."""

import aiohttp
import msgspec

from tollgate.protocol.connection import MAX_BATCH_BYTES, hang_up
from tollgate.protocol.messages import Welcome
from tollgate.protocol.version import PROTOCOL_HEADER, UNNAMED, OtherProtocol, protocol_in, require_protocol


async def greet_cell(
    session: aiohttp.ClientSession,
    url: str,
    query: dict[str, str],
    token: dict[str, str],
    *,
    cell: str,
    own: str,
) -> tuple[aiohttp.ClientWebSocketResponse, Welcome]:
    """Raises `OtherProtocol`, in which `cell` and `own` name the two sides, or one of `LINK_ERRORS`."""
    try:
        socket = await session.ws_connect(
            url, params=query, headers=token | PROTOCOL_HEADER, max_msg_size=MAX_BATCH_BYTES
        )
    except aiohttp.WSServerHandshakeError as error:
        if error.status == OtherProtocol.status:
            require_protocol(cell, protocol_in(error.headers or {}), own)
        raise
    try:
        welcome = _read(await socket.receive())
        require_protocol(cell, welcome.protocol, own)
    except BaseException:
        await hang_up(socket)
        raise
    return socket, welcome


def _read(frame: aiohttp.WSMessage) -> Welcome:
    if frame.type == aiohttp.WSMsgType.TEXT:
        raise OtherProtocol(frame.data)
    if frame.type != aiohttp.WSMsgType.BINARY:
        raise ConnectionError("the cell hung up")
    try:
        return msgspec.msgpack.decode(frame.data, type=Welcome)
    except msgspec.ValidationError:
        return Welcome(lease_seconds=0, protocol=UNNAMED)
