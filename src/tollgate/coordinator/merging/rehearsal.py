"""A standby merges the queue too, and throws the results away.

A change's first merge costs many times what a later one does: its trees must be read, and git must merge
the files that a change ahead has edited. The merger remembers both by content, so a rehearsal can't alter
a result. It only spares a new leader that work, for the whole queue at once.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable
from itertools import islice, takewhile
from typing import NamedTuple, NoReturn, Self

import structlog

from tollgate.base.errors import Unavailable
from tollgate.core.state import State
from tollgate.git.merge.merger import Merged, Merger, Planned
from tollgate.git.mirror.mirror import Mirror

log = structlog.get_logger()

# The mirror has had time to fetch the line by then.
LEAST_REST_SECONDS = 12.0
REST_FACTOR = 10
LONGEST_REST_SECONDS = 60.0
AT_ONCE = 128


class _Link(NamedTuple):
    commit: str
    # The changes ahead of it have brought these of its commits already.
    shared: set[str]


class Line(NamedTuple):
    main: str
    changes: list[_Link]

    @classmethod
    def of(cls, state: State) -> Self:
        """What the deepest live build of the chain holds, and all that is queued behind that."""
        built = (state.candidates[each.candidate] for each in state.live() if each.kind == "chain")
        tip = max((each for each in built if not each.void), key=lambda each: each.depth, default=None)
        links, brought = list[_Link](), set[str]()
        held = (
            [state.changes[each.change or 0] for each in state.lineage(tip, state.root.depth)] if tip else []
        )
        queued = map(state.changes.__getitem__, state.queue)
        for change in (*held[::-1], *(each for each in queued if not held or each.place > held[0].place)):
            links.append(_Link(change.commit, brought.intersection(change.covers)))
            brought.update(change.covers)
        return cls(state.main, links)

    async def rehearse(self, mirror: Mirror, merger: Merger) -> None:
        if not (self.changes and mirror.has_fetched(self.main)):
            return
        history = await mirror.squashes.history_of(self.main, (await mirror.last_main()).history)
        onto, left = (
            merger.start_from(history),
            deque(takewhile(lambda each: mirror.has_fetched(each.commit), self.changes)),
        )
        while left:
            plans, tip = list[Planned](), onto
            for change in islice(left, AT_ONCE):
                if not (plan := await merger.plan(tip, change.commit, history, shared=change.shared)):
                    break
                plans.append(plan)
                tip = plan.future
            await merger.make(plans, plans[-1:])
            for plan in takewhile(lambda each: each.future.tree, plans):
                onto = plan.future
                left.popleft()
            if not (plans and plans[0].future.tree):
                change = left.popleft()
                merged = await merger.merge(onto, change.commit, history, shared=change.shared)
                onto = merged if isinstance(merged, Merged) else onto


async def keep_rehearsing(followed: Callable[[], State | None], mirror: Mirror, merger: Merger) -> NoReturn:
    worked = 0.0
    while True:
        line = Line.of(state) if (state := followed()) else Line("", [])
        await asyncio.sleep(min(max(LEAST_REST_SECONDS, REST_FACTOR * worked), LONGEST_REST_SECONDS))
        began = time.monotonic()
        try:
            with contextlib.suppress(Unavailable):
                await line.rehearse(mirror, merger)
        except Exception:
            log.exception("an unexpected error while rehearsing the queue's merges")
        worked = time.monotonic() - began
