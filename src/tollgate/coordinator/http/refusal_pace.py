"""Slows a client that ignores `Retry-After`, by holding its refusals back. See journal/classes.md.

The coordinator that the client is connected to does this, after the request has left every lane. So a
held refusal costs only its connection, and nobody else waits behind it.
"""

import asyncio
import random
import time

from tollgate.core.classes.turns import GRACE_SECONDS

# For each caller. So many at once are not held at all.
REFUSALS_A_SECOND, BURST = 100, 100
# A client that then rests as it was told must still be in time to keep its turn.
LONGEST_SECONDS = GRACE_SECONDS - 1


class RefusalPace:
    def __init__(self) -> None:
        # By caller, when the last refusal may leave.
        self._last_at: dict[str, float] = {}

    def seconds_to_hold(self, caller: str, now: float) -> float:
        at = max(self._last_at.get(caller, 0), now - BURST / REFUSALS_A_SECOND) + 1 / REFUSALS_A_SECOND
        if at > now + LONGEST_SECONDS:
            # Those that came together must not come back together.
            return LONGEST_SECONDS * random.uniform(0.5, 1)
        self._last_at[caller] = at
        return max(0, at - now)

    async def hold(self, caller: str) -> None:
        await asyncio.sleep(self.seconds_to_hold(caller, time.monotonic()))
