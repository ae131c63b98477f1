import bisect
import random

import pytest

from tollgate.store.backend import EVERY_KEY, pages


async def walk(keys, start, end, rows):
    """The keys found, and how many keys the scans spanned."""
    spanned = 0

    async def scan(start, stop, limit):
        nonlocal spanned
        found = keys[bisect.bisect_left(keys, start) : bisect.bisect_left(keys, stop)]
        spanned += len(found)
        return [(key, b"") for key in found[:limit]]

    return [key async for page in pages(scan, start, end, rows) for key, _ in page], spanned


@pytest.mark.parametrize("rows", [1, 2, 7, 100])
async def test_pages_hold_each_key_of_the_range_once(rows):
    dice = random.Random(rows)
    for _ in range(100):
        keys = sorted({"".join(dice.choices("\0ab/é", k=dice.randint(1, 5))).encode() for _ in range(200)})
        start, end = sorted(dice.choices(keys, k=2))
        assert (await walk(keys, start, end, rows))[0] == [key for key in keys if start <= key < end]


async def test_the_scans_of_a_walk_span_few_keys_twice():
    dice = random.Random(1)
    numbered = [b"a/change/%012d" % number for number in range(100_000)]
    keys = sorted(numbered + [b"a/key/%032x" % dice.getrandbits(128) for _ in range(100_000)])
    found, spanned = await walk(keys, *EVERY_KEY, 200)
    assert found == keys
    # Open-ended scans would span each key 500 times.
    assert spanned < 50 * len(keys)
