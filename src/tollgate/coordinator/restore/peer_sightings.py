"""Asks the other coordinators how far they saw the record get. This one may have been down for long."""

import asyncio
import contextlib
from collections.abc import Iterable

import aiohttp
import msgspec

from tollgate.coordinator.restore.last_seen import Sighting
from tollgate.protocol.connection import LINK_ERRORS
from tollgate.runtime.tokens import Tokens

SIGHTING_PATH = "/internal/last-seen"
# For coordinators that were started together.
START_SECONDS, RETRY_SECONDS = 10.0, 0.1
# For a start that nothing marks as a restore.
BRIEF_SECONDS = 1.0


async def sightings_at(
    session: aiohttp.ClientSession, tokens: Tokens, urls: Iterable[str], is_brief: bool, gate: str
) -> list[Sighting | None]:
    """None for each that gives no answer."""

    async def ask(url: str) -> Sighting:
        while True:
            with contextlib.suppress(*LINK_ERRORS, msgspec.DecodeError):
                async with session.get(url, params={"gate": gate}, headers=tokens.header("cluster")) as reply:
                    if reply.ok:
                        return msgspec.json.decode(await reply.read(), type=Sighting)
            await asyncio.sleep(RETRY_SECONDS)

    async def in_time(url: str) -> Sighting | None:
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(
                ask(url + SIGHTING_PATH), BRIEF_SECONDS if is_brief else START_SECONDS
            )
        return None

    return await asyncio.gather(*map(in_time, urls))
