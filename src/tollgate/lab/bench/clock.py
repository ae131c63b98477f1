"""A workload's time, played faster than real time."""

import asyncio
import time


class Clock:
    """Starts at 0 when it is made."""

    def __init__(self, speed: float) -> None:
        self.speed = speed
        self.began_at = time.time()
        self._began = time.monotonic()

    def now(self) -> float:
        return (time.monotonic() - self._began) * self.speed

    async def until(self, at: float) -> None:
        await asyncio.sleep(max(0.0, at - self.now()) / self.speed)
