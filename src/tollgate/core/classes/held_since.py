"""Dates a request that waits its turn, so that it brings back no commit that leaves the queue meanwhile.

The gate forgets the line at a failover, so the sender carries this mark. It goes by the ids of approvals,
which no clock can upset. The time only tells apart two moments with no approval between them.
"""

from tollgate.core.model import REPLACED_BY_RETRY, Change

PATTERN = r"^\d{1,16}:\d{1,12}\.\d{6}$"


def mark(next_change: int, now: float) -> str:
    return f"{next_change}:{now:.6f}"


def time_of(held_since: str) -> float:
    return float(held_since.partition(":")[2])


def left_after(held_since: str, change: Change) -> bool:
    """Whether it has failed, or was withdrawn, since then. One that a retry has replaced is wanted back."""
    next_change, at = held_since.split(":")
    ended_later = (change.next_change, change.ended_at or 0) >= (int(next_change), float(at))
    return ended_later and change.state != "merged" and change.note != REPLACED_BY_RETRY
