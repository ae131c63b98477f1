"""Group testing: which new changes share which scouts."""

import math
from collections import Counter
from functools import cache

# Three results tell a break from a flake, even when one of them is hidden by another failure.
POOLS_PER_CHANGE = 3


def pools_needed(changes: int) -> int:
    """About the fewest pools in which no two changes meet twice, and never more than one a change."""
    return min(changes, math.ceil((1 + math.sqrt(1 + 24 * changes)) / 2))


@cache
def design(changes: int, pools: int) -> tuple[tuple[int, ...], ...]:
    """The members of each pool, as indexes. Changes meet as seldom as a greedy choice can manage."""
    if changes <= POOLS_PER_CHANGE:
        return tuple((index,) for index in range(changes))
    members: list[list[int]] = [[] for _ in range(pools)]
    together: Counter[tuple[int, int]] = Counter()
    for index in range(changes):
        chosen: list[int] = []
        for _ in range(min(POOLS_PER_CHANGE, pools // 2)):
            _, _, pool = min(
                (sum(together[pool, other] ** 2 for other in chosen), len(members[pool]), pool)
                for pool in range(pools)
                if pool not in chosen
            )
            chosen.append(pool)
        for pool in chosen:
            members[pool].append(index)
            together.update((pool, other) for other in chosen)
    return tuple(tuple(pool) for pool in members if pool)
