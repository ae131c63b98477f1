"""Sums up what a commit does to its files, so that a later commit that does part of it again is known."""

import asyncio
import heapq
from collections import Counter
from itertools import islice
from zlib import crc32

from tollgate.git.objects import Objects
from tollgate.git.trees import Entry

# Of files, and as many of lines.
MOST_MARKS = 50
# These bound the time of one approval.
MOST_WALKED, MOST_READ_BYTES = 500, 2**19


async def edit_marks(objects: Objects, base: str, commit: str) -> tuple[list[int], list[int]]:
    """Checksums of each changed file's new content, and those of the lines that files gain or lose."""
    trees = (bytes.fromhex(objects.tree_of(each)) for each in (base, commit))
    changed = [each for each in islice(objects.differences(*trees), MOST_WALKED) if not each.is_directory]
    contents, lines, room = list[int](), set[int](), MOST_READ_BYTES
    for path, _, old, new in changed[:MOST_MARKS]:
        contents.append(crc32(b"%s\0%o %s" % (path, new.mode, new.id)))
        if (size := objects.size_of(*(side.id for side in (old, new) if _is_blob(side)))) <= room:
            room -= size
            before, after = _lines(objects, old), _lines(objects, new)
            for sign, edited in ((b"-", before - after), (b"+", after - before)):
                lines.update(crc32(b"%s\0%s%s" % (path, sign, line)) for line in edited if line.strip())
        await asyncio.sleep(0)
    # Two versions that share lines mostly keep the same ones of them, which they would not by position.
    return contents, heapq.nsmallest(MOST_MARKS, lines)


def _is_blob(entry: Entry) -> bool:
    return bool(entry.id) and entry.is_file


def _lines(objects: Objects, entry: Entry) -> Counter[bytes]:
    return Counter(objects.read(entry.id).splitlines() if _is_blob(entry) else ())
