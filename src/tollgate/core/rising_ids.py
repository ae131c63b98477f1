"""Lists of ids that nearly always rise, such as the holders of one commit."""

from bisect import bisect_left
from collections.abc import Sequence


def has(ids: Sequence[int], id: int) -> bool:
    return _likely_place(ids, id) is not None or id in ids


def discard(ids: list[int], id: int) -> None:
    if (place := _likely_place(ids, id)) is not None:
        del ids[place]
    elif id in ids:
        ids.remove(id)


def _likely_place(ids: Sequence[int], id: int) -> int | None:
    """A restore or a promotion can put a few out of order, and halving may then miss."""
    place = bisect_left(ids, id)
    return place if place < len(ids) and ids[place] == id else None
