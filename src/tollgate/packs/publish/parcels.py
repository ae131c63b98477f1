"""Keeps a large change's files out of the stream, which every machine downloads, and in order.

They go in a parcel instead. It is packed when a machine first asks for it, and only the tickets of trees that
may hold its files name it. So no other build waits for it, and a new stream does not repeat it.
"""

import hashlib
from collections.abc import Callable, Iterable

from tollgate.packs.format import Objects

# A tree that adds more than this to its parent has a parcel.
MOST_STREAMED_BYTES = 4 * 2**20
MOST_STREAMED_FILES = 2000


class Parcel:
    def __init__(self, files: Objects) -> None:
        self.files = files
        # It has the form of an object's id, and is asked for as a tree is.
        self.name = hashlib.sha1(b"parcel " + b"".join(files)).hexdigest()


def divide(
    files: Objects, known: Iterable[Parcel], size_of: Callable[..., int]
) -> tuple[Objects, set[Parcel]]:
    """Returns the files that go in the stream, and the parcels that hold the others.

    A few small files are streamed even if a parcel has them, as they may only have shared a scout with it.
    """
    if is_light(files, size_of):
        return files, set()
    parcels = set()
    for parcel in known:
        if not parcel.files.keys().isdisjoint(files):
            parcels.add(parcel)
            files = {oid: path for oid, path in files.items() if oid not in parcel.files}
    return (files, parcels) if is_light(files, size_of) else ({}, {*parcels, Parcel(files)})


def is_light(files: Objects, size_of: Callable[..., int]) -> bool:
    if len(files) > MOST_STREAMED_FILES:
        return False
    return size_of(*(bytes.fromhex(oid.decode()) for oid in files)) <= MOST_STREAMED_BYTES
