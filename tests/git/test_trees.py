import gc
import random
import re
import stat
import tracemalloc

import pytest

from tollgate.git import trees
from tollgate.git.merge.folders import Folders
from tollgate.git.trees import ABSENT, Entry, Listing, differences, join_tree


@pytest.mark.parametrize("seed", range(50))
def test_a_comparison_and_an_edit_in_slices_are_exact(seed, monkeypatch):
    dice = random.Random(seed)
    size = dice.randint(1, 9)
    monkeypatch.setattr(
        trees, "_SLICE", re.compile(rb"(?>(?:%s){1,%d})" % (trees._ENTRY.pattern, size), re.S)
    )
    # Git sorts a folder as if its name ended in a slash, which lies between "." and "0".
    names = [bytes([letter]) + ending for letter in b"abcdefgh" for ending in (b"", b".c", b"0")]
    kinds = [Entry(mode, bytes([id]) * 20) for mode in (stat.S_IFREG, stat.S_IFDIR) for id in (1, 2)]
    old = {name: dice.choice(kinds) for name in names if dice.random() < 0.7}
    new = {name: entry for name, entry in old.items() if dice.random() < 0.8}
    new |= {name: dice.choice(kinds) for name in names if dice.random() < 0.2}
    contents = {b"old": join_tree(old), b"new": join_tree(new)}

    found = list(differences(lambda id: contents.get(id, b""), b"old", b"new"))

    compared = trees.Compared()
    for _ in range(2):
        assert list(differences(lambda id: contents.get(id, b""), b"old", b"new", compared=compared)) == found
    for side, own, other in (("old", old, new), ("new", new, old)):
        seen = [(each.name, getattr(each, side).id) for each in found if getattr(each, side).id]
        assert sorted(seen) == sorted((name, entry.id) for name, entry in own.items() - other.items())
    listing = Listing(contents[b"old"])
    assert [listing.get(name) for name in names] == [old.get(name, ABSENT) for name in names]
    for name in {each.name for each in found}:
        listing.put(name, new.get(name, ABSENT))
    assert b"".join(listing.pieces()) == contents[b"new"]


async def test_comparing_many_versions_of_a_wide_folder_keeps_no_listing(leader):
    objects = leader.mirror.objects
    content = join_tree({b"%06d" % number: Entry(stat.S_IFREG, bytes(20)) for number in range(20_000)})
    versions = [bytes.fromhex(objects.write_tree(content[34 * count :])) for count in range(10)]
    for version in versions:
        objects.read_tree(version)
    tracemalloc.start()
    try:
        for version in versions[1:]:
            assert list(differences(objects.read_tree, versions[0], version))
            assert Folders(objects, version).entry(b"019999").mode == stat.S_IFREG
        gc.collect()
        assert tracemalloc.get_traced_memory()[0] < len(content)
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("seed", range(50))
def test_names_and_ids_that_look_like_entries_mislead_no_search_or_comparison(seed):
    dice = random.Random(seed)
    names = [b"a", b"b", b"a b", b"x a", b"100644 a", b"x 100644 b", b"4 a"]
    ids = [each.rjust(20, b"0") for each in (b"100644 a\0", b"100644 b\0", b" a\0 b\0", b"")]
    kinds = [Entry(mode, id) for mode in (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK) for id in ids]
    old = {name: dice.choice(kinds) for name in names if dice.random() < 0.7}
    new = {name: entry for name, entry in old.items() if dice.random() < 0.8}
    new |= {name: dice.choice(kinds) for name in names if dice.random() < 0.2}

    assert [Listing(join_tree(old)).get(name) for name in names] == [old.get(name, ABSENT) for name in names]
    removed, added = map(trees.by_name, trees.unlike_entries(join_tree(old), join_tree(new)))
    assert (removed.items(), added.items()) == (old.items() - new.items(), new.items() - old.items())
