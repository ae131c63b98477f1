"""Git's pack and index files, and the frame in which a pair of them travels.

The index travels too, so that a machine starts no process to take a pack in.
"""

import hashlib
import struct
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

# The format's version, the index's size and the pack's size. The index and the pack follow.
FRAME = struct.Struct("!4sQQ")
VERSION = b"TGP1"
DIGEST_BYTES = 20

_PACK_HEADER = struct.Struct("!4sII")
_INDEX_HEADER = struct.Struct("!4sI256I")


class Damaged(Exception):
    """The bytes are not the ones that git wrote."""


class Pack(NamedTuple):
    idx: bytes
    data: bytes


def check(content: bytes) -> bytes:
    """Both kinds of file end with the digest of the rest."""
    if hashlib.sha1(memoryview(content)[:-DIGEST_BYTES]).digest() != content[-DIGEST_BYTES:]:
        raise Damaged("a pack's checksum is wrong")
    return content


def object_ids(idx: bytes) -> tuple[bytes, ...]:
    # The last entry of the fan-out table counts the objects.
    count = _INDEX_HEADER.unpack_from(idx)[-1]
    return struct.unpack_from("20s" * count, idx, _INDEX_HEADER.size)


def join(packs: Sequence[Pack]) -> Pack:
    """One pack with the objects of all, which must total under 2 GiB.

    A delta names its base by distance, so entries can be moved together without being decoded.
    """
    if len(packs) == 1:
        return packs[0]
    entries: list[tuple[bytes, bytes, int]] = []
    bodies, shift = [], 0
    for idx, data in packs:
        count = _PACK_HEADER.unpack_from(data)[2]
        fields = struct.unpack_from(f"!{'20s' * count}{'4s' * count}{count}I", idx, _INDEX_HEADER.size)
        offsets = (offset + shift for offset in fields[2 * count :])
        entries += zip(fields[:count], fields[count : 2 * count], offsets, strict=True)
        bodies.append(data[_PACK_HEADER.size : -DIGEST_BYTES])
        shift += len(bodies[-1])
    data = _seal(_PACK_HEADER.pack(b"PACK", 2, len(entries)), *bodies)
    return Pack(_index(sorted(entries), data[-DIGEST_BYTES:]), data)


def _index(entries: list[tuple[bytes, bytes, int]], pack_digest: bytes) -> bytes:
    ids, checksums, offsets = zip(*entries, strict=True)
    by_first_byte = [0] * 256
    for object_id in ids:
        by_first_byte[object_id[0]] += 1
    header = _INDEX_HEADER.pack(b"\xfftOc", 2, *accumulate(by_first_byte))
    return _seal(header, *ids, *checksums, struct.pack(f"!{len(offsets)}I", *offsets), pack_digest)


def _seal(*parts: bytes) -> bytes:
    content = b"".join(parts)
    return content + hashlib.sha1(content).digest()
