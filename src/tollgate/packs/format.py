"""Git's pack and index files, and the frame in which a pair of them travels.

The index travels too, so that a machine starts no process to take a pack in.
"""

import hashlib
import struct
import zlib
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

from tollgate.git.trees import common_bytes

# The format's version, the index's size and the pack's size. The index and the pack follow.
FRAME = struct.Struct("!4sQQ")
VERSION = b"TGP1"
DIGEST_BYTES = 20
# Object ids with their paths, by which git finds good deltas.
Objects = dict[bytes, bytes]

_PACK_HEADER = struct.Struct("!4sII")
_INDEX_HEADER = struct.Struct("!4sI256I")
_KINDS, _DELTA = {b"commit": 1, b"tree": 2, b"blob": 3}, 6
# A delta spells out so many bytes wherever the two differ, which is more than an id. It gives up after many.
_GAP_BYTES, _MOST_GAPS = 24, 100


class Damaged(Exception):
    """The bytes are not the ones that git wrote."""


class Pack(NamedTuple):
    idx: bytes
    data: bytes


class Added(NamedTuple):
    trees: Objects
    files: Objects


class Packed(NamedTuple):
    id: bytes
    path: bytes
    kind: bytes
    content: bytes


def write(objects: Sequence[Packed]) -> Pack:
    """Packs a few small objects. A tree is stored as its difference from the last one at its path."""
    entries, bodies, offset = list[tuple[bytes, bytes, int]](), list[bytes](), _PACK_HEADER.size
    last_at: dict[bytes, tuple[int, bytes]] = {}
    for id, path, kind, content in objects:
        like = last_at.get(path) if kind == b"tree" else None
        if like and (delta := _delta(like[1], content)):
            body = _entry_header(_DELTA, len(delta)) + _distance(offset - like[0]) + zlib.compress(delta, 1)
        else:
            body = _entry_header(_KINDS[kind], len(content)) + zlib.compress(content, 1)
        if kind == b"tree":
            last_at[path] = offset, content
        entries.append((id, zlib.crc32(body).to_bytes(4), offset))
        bodies.append(body)
        offset += len(body)
    return _pack(entries, bodies)


def _delta(base: bytes, target: bytes) -> bytes | None:
    """Copies what the two have in common, and after each gap searches for where the base goes on."""
    parts, left, right = [_number(len(base)), _number(len(target))], 0, 0
    for _ in range(_MOST_GAPS):
        if (size := common_bytes(base, left, target, right)) > _GAP_BYTES:
            parts.append(b"\xff" + left.to_bytes(4, "little") + size.to_bytes(3, "little"))
            right += size
        if not (gap := target[right : right + _GAP_BYTES]):
            return b"".join(parts)
        parts.append(bytes([len(gap)]) + gap)
        right += len(gap)
        left = max(base.find(target[right : right + _GAP_BYTES]), 0)
    return None


def _number(value: int) -> bytes:
    """Seven bits to a byte, the lowest first."""
    return bytes([value]) if value < 128 else bytes([128 | value & 127]) + _number(value >> 7)


def _entry_header(kind: int, size: int) -> bytes:
    return _number(size >> 4 << 7 | kind << 4 | size & 15)


def _distance(value: int, flag: int = 0) -> bytes:
    """Seven bits to a byte, the highest first, and each but the last less one."""
    return (_distance((value >> 7) - 1, 128) if value > 127 else b"") + bytes([flag | value & 127])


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
    return _pack(entries, bodies)


def _pack(entries: list[tuple[bytes, bytes, int]], bodies: Sequence[bytes]) -> Pack:
    """Each entry is an object's id, its checksum and its offset."""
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
