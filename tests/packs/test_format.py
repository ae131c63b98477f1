import random
import stat

import pytest

from tests.git.rig import run_git
from tollgate.git.command import init_bare
from tollgate.git.reader import object_id
from tollgate.git.trees import Entry, join_tree
from tollgate.packs.format import Packed, join, write


def versions(dice: random.Random, width: int, edits: int) -> list[bytes]:
    entries, found = {b"name %d" % n: Entry(stat.S_IFREG, dice.randbytes(20)) for n in range(width)}, []
    for _ in range(10):
        for _ in range(edits):
            entries.pop(b"name %d" % dice.randrange(2 * width), None)
            entries[b"name %d" % dice.randrange(2 * width)] = Entry(stat.S_IFREG, dice.randbytes(20))
        found.append(join_tree(entries))
    return found


def packed(kind: bytes, contents: list[bytes]) -> list[Packed]:
    return [Packed(object_id(kind, each), b"path", kind, each) for each in contents]


@pytest.mark.parametrize(("width", "edits"), [(1, 1), (5, 2), (400, 3), (400, 300), (5000, 1)])
def test_git_makes_the_same_index_of_a_written_pack(tmp_path, width, edits):
    dice = random.Random(width)
    blobs = packed(b"blob", [dice.randbytes(size) for size in (0, 15, 16, 2047, 2048, 20_000, 300_000)])
    dice.shuffle(objects := packed(b"tree", versions(dice, width, edits)) + blobs)
    pack = join([write(objects[:5]), write(objects[5:])])
    init_bare(tmp_path)
    (tmp_path / "p.pack").write_bytes(pack.data)
    run_git(tmp_path, "index-pack", str(tmp_path / "p.pack"))
    assert (tmp_path / "p.idx").read_bytes() == pack.idx


def test_ten_versions_of_a_wide_folder_take_the_room_of_one():
    trees = versions(random.Random(1), 400, 2)
    assert len(write(packed(b"tree", trees)).data) < len(trees[0])
