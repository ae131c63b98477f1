"""Reads the endings that earlier releases left on the origin, where they stay for good."""

import math
from collections.abc import Iterable, Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tollgate.core.model import Approval, Ending, Purpose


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


def first_id_since_upgrade(endings: Sequence[Ending], queued: Iterable[Approval]) -> float:
    """Endings from before format 4 don't say who was queued, but they came before all that is of format 4."""
    last_old = max((each.change.id for each in endings if not each.change.next_change), default=0)
    later = [each.change.next_change for each in endings]
    # No approval had that field before.
    later += (
        each.id for each in (*queued, *(each.change for each in endings)) if each.title_given is not None
    )
    return min((id for id in later if id > last_old), default=math.inf)
