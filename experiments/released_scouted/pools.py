"""Group testing: which new changes share which scouts."""

import math
from collections import Counter
from functools import cache
from itertools import combinations


def pools_needed(changes: int, each_in: int) -> int:
    """About the fewest pools in which no two changes meet twice."""
    return math.ceil((1 + math.sqrt(1 + 4 * changes * each_in * (each_in - 1))) / 2)


Layout = tuple[tuple[int, ...], ...]


@cache
def design(changes: int, each_in: int, other: Layout = ()) -> Layout:
    """The members of each pool, as indexes. Changes meet as seldom as a greedy choice can manage.

    It also keeps apart those that meet in the `other` layout, so that one can't hide another in both.
    """
    members: list[list[int]] = [[] for _ in range(pools_needed(changes, each_in))]
    shared: Counter[tuple[int, ...]] = Counter()
    for index in range(changes):
        met = {member for pool in other if index in pool for member in pool}
        crowding = [len(pool) + 2 * len(met.intersection(pool)) for pool in members]
        _, _, chosen = min(
            (
                sum(shared[pair] ** 2 for pair in combinations(some, 2)),
                sum(crowding[pool] for pool in some),
                some,
            )
            for some in combinations(range(len(members)), each_in)
        )
        shared.update(combinations(chosen, 2))
        for pool in chosen:
            members[pool].append(index)
    return tuple(tuple(pool) for pool in members if pool)
