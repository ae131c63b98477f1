"""The index of open work finds all that an approval replaces, and looks at little else."""

import random

import pytest

from tollgate.core.appeals.work import OpenWork, replaced_by
from tollgate.core.model import Change


def change(id, paths, title=None, **fields):
    terms = {"commit": f"c{id}", "key": f"k{id}", "author": "Bot", "title": title or f"Part {id}", "work": ""}
    return Change(id=id, approved_at=0, place=id, paths=tuple(paths), **terms, **fields)


@pytest.mark.parametrize(("common", "own"), [(1, 1), (1, 2), (3, 3), (5, 3), (40, 60)])
def test_an_authors_queued_changes_to_a_common_file_are_not_compared_with_each_other(common, own):
    index = OpenWork()
    for id in range(1, 30):
        new = change(id, [*(f"common{n}" for n in range(common)), *(f"own{id}-{n}" for n in range(own))])
        index.add(new)
        assert not index.akin_to(new)


def test_it_misses_none_that_is_replaced():
    draw, index, earlier = random.Random(0), OpenWork(), []
    for id in range(1, 300):
        paths = draw.sample("abcdefghijklmn", draw.randint(0, 9))
        index.add(new := change(id, paths, f"Part {draw.randrange(20)}"))
        assert [*replaced_by(new, index.akin_to(new), {})] == [*replaced_by(new, earlier[::-1], {})]
        if draw.random() < 0.2:
            index.remove(new)
            new.state = "failed"
            index.add(new)
        earlier.append(new)
    for each in earlier:
        index.remove(each)
    assert not index
