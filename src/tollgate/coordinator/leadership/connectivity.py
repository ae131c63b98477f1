"""A leader that is cut off from the origin or from every cell makes way for a coordinator that is not."""

import asyncio
from collections.abc import Callable

import aiohttp

from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership.leader import CoordinatorContext
from tollgate.protocol.connection import LINK_ERRORS

REACH_PATH = "/internal/reach"
PROBE_SECONDS = 2.0
CHECK_SECONDS = 1.0
# A new leader has yet to connect to anything.
STRANDED_CHECKS = 3


class Stranded(Exception):
    pass


async def reaches_everything(context: CoordinatorContext) -> bool:
    cells = (
        _answers(context, f"{url}/healthz", PROBE_SECONDS) for url in context.config.cluster.cells.values()
    )
    origin, *answers = await asyncio.gather(_reads_origin(context), *cells)
    return origin and any(answers)


async def _reads_origin(context: CoordinatorContext) -> bool:
    """A fetch and not a peek, so that a leader whose disk is full makes way too."""
    try:
        await asyncio.wait_for(context.mirror.probe(), PROBE_SECONDS)
    except (Unavailable, TimeoutError):
        return False
    return True


async def _answers(context: CoordinatorContext, url: str, seconds: float) -> bool:
    headers, timeout = context.tokens.header("cluster"), aiohttp.ClientTimeout(seconds)
    try:
        async with context.session.get(url, headers=headers, timeout=timeout) as response:
            return response.ok
    except LINK_ERRORS:
        return False


async def make_way(context: CoordinatorContext, name: str, in_trouble: Callable[[], bool]) -> None:
    """Raises `Stranded`. If the origin or the cells are down for everyone, the leader stays."""
    peers = {peer: url for peer, url in context.config.cluster.coordinators.items() if peer != name}
    checks = 0
    while True:
        await asyncio.sleep(CHECK_SECONDS)
        checks = checks + 1 if in_trouble() else 0
        for peer, url in peers.items() if checks >= STRANDED_CHECKS else ():
            # The peer is asked first, so that an outage that has just ended is not taken for a cut.
            if await _answers(context, url + REACH_PATH, 2 * PROBE_SECONDS) and not await reaches_everything(
                context
            ):
                raise Stranded(f"{peer} reaches the origin and the cells, and this coordinator does not")
