"""Group testing: which new changes share which scouts."""

import math
from collections import Counter
from functools import cache
from itertools import combinations


def pools_needed(changes: int, each_in: int) -> int:
    """About the fewest pools in which no two changes meet twice."""
    return math.ceil((1 + math.sqrt(1 + 4 * changes * each_in * (each_in - 1))) / 2)


@cache
def design(changes: int, pools: int, each_in: int) -> tuple[tuple[int, ...], ...]:
    """The members of each pool, as indexes. Changes meet as seldom as a greedy choice can manage."""
    members: list[list[int]] = [[] for _ in range(pools)]
    together: Counter[tuple[int, ...]] = Counter()
    for index in range(changes):
        chosen = min(
            combinations(range(pools), each_in),
            key=lambda some: (
                sum(together[pair] ** 2 for pair in combinations(some, 2)),
                sum(len(members[pool]) for pool in some),
            ),
        )
        together.update(combinations(chosen, 2))
        for pool in chosen:
            members[pool].append(index)
    return tuple(tuple(pool) for pool in members if pool)
