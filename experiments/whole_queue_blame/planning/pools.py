"""Deals a batch of changes into overlapping pools, so that the pools that fail point at one change."""

import itertools
import math
from collections.abc import Sequence
from functools import cache
from hashlib import blake2b
from typing import TypeVar

T = TypeVar("T")


def pools(batch: Sequence[T], deal: int) -> list[list[T]]:
    """The fewest pools in which each change has a pair of its own. Each deal is different."""
    dealt: dict[int, list[T]] = {}
    for member, pair in zip(batch, _pairs(len(batch), deal), strict=True):
        for pool in set(pair):
            dealt.setdefault(pool, []).append(member)
    return list(dealt.values())


@cache
def _pairs(size: int, deal: int) -> list[tuple[int, int]]:
    count = next(n for n in itertools.count(2) if math.comb(n, 2) >= size)
    if count >= size:
        return [(number, number) for number in range(size)]
    pairs = itertools.combinations(range(count), 2)
    return sorted(pairs, key=lambda pair: blake2b(repr((deal, pair)).encode()).digest())[:size]
