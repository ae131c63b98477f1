import random
import re
import stat

import pytest

from tollgate.git import trees
from tollgate.git.trees import Entry, differences, join_tree


@pytest.mark.parametrize("seed", range(50))
def test_a_comparison_in_slices_finds_exactly_what_differs(seed, monkeypatch):
    dice = random.Random(seed)
    size = dice.randint(1, 9)
    monkeypatch.setattr(trees, "_SLICE", re.compile(rb"(?:%s){1,%d}+" % (trees._ENTRY.pattern, size), re.S))
    # Git sorts a folder as if its name ended in a slash, which lies between "." and "0".
    names = [bytes([letter]) + ending for letter in b"abcdefgh" for ending in (b"", b".c", b"0")]
    kinds = [Entry(mode, bytes([id]) * 20) for mode in (stat.S_IFREG | 0o644, stat.S_IFDIR) for id in (1, 2)]
    old = {name: dice.choice(kinds) for name in names if dice.random() < 0.7}
    new = {name: entry for name, entry in old.items() if dice.random() < 0.8}
    new |= {name: dice.choice(kinds) for name in names if dice.random() < 0.2}
    contents = {b"old": join_tree(old), b"new": join_tree(new)}

    found = list(differences(lambda id: contents.get(id, b""), b"old", b"new"))

    for side, own, other in (("old", old, new), ("new", new, old)):
        seen = [(each.name, getattr(each, side).id) for each in found if getattr(each, side).id]
        assert sorted(seen) == sorted((name, entry.id) for name, entry in own.items() - other.items())
