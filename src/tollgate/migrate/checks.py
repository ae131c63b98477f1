"""Reads a change that left the queue for a pending check before format 8.

Such a change can't return by itself. Nothing on record says whether a draft mark or a failed check has taken
its request back since, so its author is asked to repeat that.
"""

from msgspec.structs import replace

from tollgate.base.wording import MAY_RETURN
from tollgate.core.model import Change

BEFORE_THE_UPGRADE = "it left for a check before the gate was upgraded: if it has not landed, ask again"


def as_of_format_8(change: Change) -> Change:
    if not change.note.startswith(MAY_RETURN):
        return change
    note = change.note.removeprefix(MAY_RETURN)
    return replace(change, note=note, left_for_check=True, no_return=BEFORE_THE_UPGRADE)
