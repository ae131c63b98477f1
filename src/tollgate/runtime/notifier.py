"""Tells waiting tasks that something has changed."""

import asyncio


class Notifier:
    """Wakes those who are waiting just now. Unlike an `Event` it keeps no state, so wait in a loop."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self) -> None:
        await self._event.wait()
