"""What a cell says of itself at /healthz."""

import aiohttp
import msgspec

from tollgate.protocol.connection import LINK_ERRORS


class CellStatus(msgspec.Struct):
    name: str
    # Whether a leader is connected, and the epoch of the last one that was.
    led: bool
    epoch: int
    workers: int


async def is_led(session: aiohttp.ClientSession, url: str, seconds: float) -> bool:
    try:
        async with session.get(f"{url}/healthz", timeout=aiohttp.ClientTimeout(seconds)) as response:
            return msgspec.json.decode(await response.read(), type=CellStatus).led
    except LINK_ERRORS:
        return False
