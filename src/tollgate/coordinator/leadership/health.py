"""What a coordinator says of itself at /healthz."""

from typing import Literal

import aiohttp
import msgspec

from tollgate.protocol.connection import LINK_ERRORS
from tollgate.protocol.version import UNNAMED

CHECK_SECONDS, IDLE_CHECK_SECONDS = 2.0, 6.0
# One missed answer may be a restart or a busy moment.
MISSES_TO_REPORT = 2


class CoordinatorHealth(msgspec.Struct, omit_defaults=True):
    role: Literal["leader", "standby"] | None = None
    # The digest of its job definitions.
    job: str | None = None
    merge_method: str | None = None
    # Why it can't serve requests, itself or through the leader. The answer is then a 503.
    error: str | None = None
    # The leader that a standby can't connect to.
    out_of_reach: str | None = None
    # What is wrong with its disk. A standby serves all the same, but could not lead.
    disk: str | None = None
    protocol: int = UNNAMED


async def ask_health(session: aiohttp.ClientSession, url: str) -> CoordinatorHealth | None:
    """None if it does not answer."""
    try:
        async with session.get(f"{url}/healthz", timeout=aiohttp.ClientTimeout(CHECK_SECONDS)) as response:
            return msgspec.json.decode(await response.read(), type=CoordinatorHealth)
    except LINK_ERRORS:
        return None
