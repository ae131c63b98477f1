"""What was forced off main, kept in the store so that no retry of an earlier approval brings it back."""

import msgspec

from tollgate.git.mirror.lost import lost_from
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.store.interface import Store, Term

# Of one push, the oldest: whatever holds a later commit holds those too.
MOST_OF_A_PUSH = 1000
MOST_KEPT = 5000
_KEY = "lost-commits"


class LostCommits:
    def __init__(self, store: Store, term: Term, mirror: Mirror) -> None:
        self._store, self._term, self._mirror = store, term, mirror

    async def read(self) -> dict[str, int]:
        """By commit: the id of the first change that was approved after its loss."""
        return msgspec.json.decode((await self._store.get([_KEY]))[0] or b"{}", type=dict[str, int])

    async def note(self, before: str, main: Main, next_change: int) -> None:
        """Call before the move is recorded, so that a new leader that lacks this row finds the move again."""
        # Main must be read even if the host no longer gives those commits.
        if lost := await lost_from(self._mirror, [before], main, fetching=False):
            known = await self.read() | dict.fromkeys(lost[-MOST_OF_A_PUSH:], next_change)
            latest = sorted(known.items(), key=lambda each: each[1])[-MOST_KEPT:]
            await self._store.put(self._term, {_KEY: msgspec.json.encode(dict(latest))})
