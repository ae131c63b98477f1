"""Names the other side of each conflict. That only explains a verdict, so the chain hardly waits for it.

A search takes up to two seconds, and a lock file can bring a thousand conflicts. So merges wait for searches
only while a small allowance lasts. The other conflicts are explained after their verdicts, one at a time.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import NoReturn

from tollgate.base.errors import Unavailable
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.gate import Gate
from tollgate.core.model import Candidate, Change
from tollgate.core.state import State
from tollgate.git.merge.conflicts import ConflictFinder, OnRecord
from tollgate.git.merge.in_memory import FileMerge
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import REMEMBERED_CONFLICTS, Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror

# Merges wait for this long in a row, and then for this share of the time.
ALLOWED_SECONDS, ALLOWED_SHARE = 10.0, 0.02
LOOK_SECONDS = 1.0


def added_by(state: State, candidate: Candidate, changes: set[int]) -> set[int]:
    """Those of `changes` that the candidate adds to main."""
    found, lineage = set[int](), state.lineage(candidate, state.root.depth)
    while len(found) < len(changes) and (above := next(lineage, None)):
        if above.change in changes:
            found.add(above.change)
    return found


class Rivals:
    def __init__(
        self, engine: Engine, mirror: Mirror, merger: Merger, on_record: OnRecord, main: Callable[[], Main]
    ) -> None:
        self._engine, self._state = engine, engine.state
        self._mirror, self._merger, self._main = mirror, merger, main
        self._finder = ConflictFinder(mirror, merger, on_record)
        # They are by change, and by the versions of the files in which it conflicts.
        self._found: dict[tuple[int | None, tuple[FileMerge, ...]], tuple[int, ...]] = {}
        # The allowance is whole again at this time.
        self._whole_at = 0.0
        # The searches of these changes wait for their verdicts.
        self._put_off: dict[int, None] = {}
        self._has_put_off = asyncio.Event()

    def known(self, candidate: Candidate, conflict: Conflicted) -> tuple[int, ...] | None:
        """Returns None if it is worth a search now. Each rebuild of the chain meets the same conflicts."""
        state, rivals = self._state, self._found.get((candidate.change, conflict.files))
        unlanded = {id for id in rivals or () if id in state.changes and state.changes[id].state != "merged"}
        if rivals is not None and added_by(state, candidate, unlanded) == unlanded:
            return rivals
        if candidate.void:
            return ()
        if (self._whole_at - time.monotonic()) * ALLOWED_SHARE < ALLOWED_SECONDS:
            return None
        self._put_off[id := candidate.change or 0] = None
        self._has_put_off.set()
        self._engine.submit(Gate.seek_rivals, id)
        return ()

    async def of(
        self, onto: Merged, candidate: Candidate, change: Change, conflict: Conflicted
    ) -> tuple[int, ...]:
        if (rivals := self.known(candidate, conflict)) is not None:
            return rivals
        state, began = self._state, time.monotonic()
        _, *above = state.lineage(candidate, state.root.depth)
        ahead = [state.changes[each.change or 0] for each in reversed(above)]
        rivals = await self._finder.find(change, conflict.paths, onto, self._main(), ahead)
        self._whole_at = max(self._whole_at, began) + (time.monotonic() - began) / ALLOWED_SHARE
        if len(self._found) > REMEMBERED_CONFLICTS:
            self._found.clear()
        if conflict.files:
            self._found[change.id, conflict.files] = rivals
        return rivals

    async def keep_explaining(self) -> NoReturn:
        while True:
            await self._has_put_off.wait()
            await asyncio.sleep(LOOK_SECONDS)
            for id in [each for each in self._put_off if not self._state.is_queued(each)]:
                rivals, began = tuple[int, ...](), time.monotonic()
                with contextlib.suppress(Unavailable), self._engine.faults.contained("naming a rival"):
                    rivals = await self._after_verdict(id)
                del self._put_off[id]
                self._engine.submit(Gate.rivals_found, id, rivals)
                # The chain's merges use the same processes of git.
                await asyncio.sleep(time.monotonic() - began)
            if not self._put_off:
                self._has_put_off.clear()

    async def _after_verdict(self, id: int) -> tuple[int, ...]:
        """By then all that was ahead of it has landed."""
        state, change = self._state, self._state.changes.get(id)
        if not (change and change.reason == "conflict" and (build := state.builds.get(change.build or 0))):
            return ()
        candidate = state.candidates[build.candidate]
        if candidate.rivals or not candidate.conflicts:
            return ()
        history = await self._mirror.squashes.history_of(change.failed_on, self._main().history)
        onto = self._merger.start_from(history)
        return await self._finder.find_first(change.commit, candidate.conflicts, onto, change.failed_on)
