"""Dates a request that waits its turn, so that it can't bring back a commit that is withdrawn meanwhile.

The gate forgets the line at a failover, so the sender carries this mark. It goes by the ids of approvals,
which no clock can upset. The time only tells apart two moments with no approval between them.
"""

from tollgate.core.model import Change, fell_with_parent

PATTERN = r"^\d{1,16}:\d{1,12}\.\d{6}$"


def mark(next_change: int, now: float) -> str:
    return f"{next_change}:{now:.6f}"


def was_withdrawn_after(held_since: str, change: Change) -> bool:
    next_change, at = held_since.split(":")
    ended_later = (change.next_change, change.ended_at or 0) >= (int(next_change), float(at))
    return ended_later and not fell_with_parent(change)
