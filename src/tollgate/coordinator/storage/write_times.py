"""Says when the store is slow, and when that is what holds merging up."""

import math
import time
from collections import deque

from tollgate.core.state import State

SLOW_SECONDS = 0.5
# So many slow writes in a row make a slow store, until the last of them is this old.
IN_A_ROW, REMEMBERED_SECONDS = 3, 60.0
# From its plan to its landing, a change waits for about so many writes in turn.
WRITES_PER_MERGE = 10


class WriteTimes:
    def __init__(self) -> None:
        self._last, self._noted_at = deque([0.0], maxlen=IN_A_ROW), 0.0

    def note(self, seconds: float) -> None:
        self._last.append(seconds)
        self._noted_at = time.monotonic()

    @property
    def notice(self) -> str | None:
        if (
            seconds := min(self._last)
        ) < SLOW_SECONDS or time.monotonic() - self._noted_at > REMEMBERED_SECONDS:
            return None
        # Rounded, so that a client that prints each new sentence does not print one for each write.
        return (
            f"the store is slow: a write takes over {2 ** math.floor(math.log2(seconds)):g} s, and each "
            "merge waits for several. Check the store's disks, and the links to and between its members"
        )

    def stall(self, state: State) -> str | None:
        """The notice, if the queue waits longer for the store than for its tests."""
        if not state.queue or (run_seconds := state.trend.run_seconds) is None:
            return None
        return self.notice if WRITES_PER_MERGE * min(self._last) > run_seconds else None
