"""Tells this gate's landings from look-alikes: another gate's, and copies that a cherry-pick has made."""

import asyncio
from collections.abc import Sequence

from tollgate.coordinator.storage.archive import Archive
from tollgate.git.commits import LandedChange

READ_AT_ONCE = 200


async def on_record(archive: Archive, named: Sequence[LandedChange]) -> set[LandedChange]:
    """Those that the record has as merged, under the same id and commit."""
    merged = set[tuple[int, str]]()
    for first in range(0, len(named), READ_AT_ONCE):
        changes = await archive.changes([each.id for each in named[first : first + READ_AT_ONCE]])
        merged.update((change.id, change.commit) for change in changes if change.state == "merged")
        await asyncio.sleep(0)
    return {each for each in named if (each.id, each.commit) in merged}
