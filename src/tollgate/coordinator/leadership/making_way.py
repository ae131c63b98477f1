"""What the reasons to make way share: a leader resigns only for a peer that has shown it would do better."""

from collections.abc import Awaitable, Callable

import aiohttp

from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.protocol.connection import LINK_ERRORS
from tollgate.protocol.version import PROTOCOL, PROTOCOL_HEADER, protocol_in

PEER_SECONDS = 60.0


class Stranded(Exception):
    """Ends the term, and `Election` resigns."""


def peers_of(context: CoordinatorContext, name: str) -> dict[str, str]:
    return {peer: url for peer, url in context.config.cluster.coordinators.items() if peer != name}


async def make_way_for_better_peer(
    context: CoordinatorContext,
    name: str,
    does_better: Callable[[str], Awaitable[bool]],
    why: Callable[[str], str],
) -> None:
    """Raises `Stranded` for the first peer whose URL passes. `why` words that, given the peer's name."""
    for peer, url in peers_of(context, name).items():
        if await does_better(url):
            raise Stranded(why(peer))


async def peer_passes(
    context: CoordinatorContext, url: str, method: str, body: object = None, waits_seconds: float = 0
) -> bool:
    headers = context.tokens.header("cluster") | PROTOCOL_HEADER
    timeout = aiohttp.ClientTimeout(PEER_SECONDS + waits_seconds)
    try:
        async with context.session.request(method, url, json=body, headers=headers, timeout=timeout) as reply:
            # A peer of an earlier release may pass, and yet could not lead.
            return reply.ok and protocol_in(reply.headers) == PROTOCOL
    except LINK_ERRORS:
        return False


async def works(attempt: Awaitable[object]) -> bool:
    try:
        await attempt
    except Unavailable:
        return False
    return True
