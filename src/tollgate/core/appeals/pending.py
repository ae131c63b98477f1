"""Which verdicts await their proof, and which have just had it."""

import heapq
from collections.abc import Iterator
from itertools import takewhile

from tollgate.core.appeals.model import RUN_REASONS
from tollgate.core.model import Change
from tollgate.core.state import State
from tollgate.core.walks import reachable

# A new leader tells the origin and the forge again of so many confirmations.
RETOLD = 100
OVERDUE_RUNS = 8


def count_pending(state: State) -> int:
    won = (state.changes[id] for id in state.indexes.won_appeals)
    return len(state.indexes.pending_appeals) + sum(
        each.confirmation == "pending" and each.reason in RUN_REASONS for each in won
    )


def overdue_seconds(state: State) -> float:
    """So long after a pending verdict, its proof ceases to wait for spare workers."""
    return OVERDUE_RUNS * state.usual_run_seconds


def overdue_at(state: State, id: int) -> float:
    return (state.changes[id].ended_at or 0) + overdue_seconds(state)


def lapses_at(state: State, id: int) -> float:
    """When a pending verdict's day for its proof is over. Each failed control begins that day anew.

    So does a restore, which loses the proof's builds.
    """
    since = max(state.changes[id].ended_at or 0, state.appeals[id].control_failed_at, state.restored_at)
    return since + state.thresholds.pending_seconds


def overdue_verdicts(state: State, now: float) -> Iterator[int]:
    """The changes whose proofs are overdue, oldest first."""
    return takewhile(lambda id: overdue_at(state, id) <= now, state.indexes.pending_appeals)


def lately_upheld(state: State) -> list[Change]:
    """The changes that were upheld last. The last leader may have gone before it told of them."""
    upheld = (change for id in state.appeals if (change := state.changes[id]).upheld_by)
    return heapq.nlargest(RETOLD, upheld, key=lambda change: max(change.upheld_by))


def with_dependents(state: State, id: int) -> set[int]:
    """It, and the changes that failed for it and waited for its appeal."""
    return reachable([id], lambda each: appeal.children if (appeal := state.appeals.get(each)) else ())
