"""Reads the endings that earlier releases left on the origin, where they stay for good."""

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tollgate.core.model import Ending, Purpose


class _MovedFields(Struct):
    # Format 6 kept a build's purpose here if release 0.4.0 did not know it, and gave the build "queue".
    purpose: Purpose | None = None


_endings, _moved = msgspec.json.Decoder(list[Ending]), msgspec.json.Decoder(list[_MovedFields])


def decode_endings(body: bytes) -> list[Ending]:
    return list(map(_upgraded, _endings.decode(body), _moved.decode(body)))


def _upgraded(ending: Ending, moved: _MovedFields) -> Ending:
    if ending.build and moved.purpose:
        return replace(ending, build=replace(ending.build, purpose=moved.purpose))
    return ending
