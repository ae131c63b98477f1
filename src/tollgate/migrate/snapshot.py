"""Reads a snapshot of an earlier format. Its records and archive rows need no conversion."""

from collections.abc import Awaitable, Callable, Sequence

import msgspec
from msgspec import Struct

from tollgate.core.apply import note_needs
from tollgate.core.model import HUNG, Build, Change, Pause
from tollgate.core.state import State

# So many of the latest ids are searched for ended changes, and so many at a time.
RECALLED_IDS, IDS_AT_ONCE = 20_000, 1000


class _OldPauses(Struct):
    """The fields that `State.pauses` replaced in format 3."""

    paused: str | None = None
    paused_by: str = ""
    # The change whose builds took machines down, if `paused` was for that.
    paused_over: int | None = None
    # The reason and the author of an admin's pause that held meanwhile.
    paused_anyway: tuple[str, str] | None = None
    restore_pause: str | None = None
    paused_since_restore: bool = False

    def oldest_first(self) -> list[Pause]:
        pauses = []
        if self.paused_anyway:
            pauses.append(Pause("admin", self.paused_anyway[0], by=self.paused_anyway[1]))
        if self.paused is not None and self.paused_over is None:
            pauses.append(Pause("admin", self.paused, by=self.paused_by))
        elif self.paused is not None:
            pauses.append(Pause("deadly_builds", self.paused, change=self.paused_over))
        if self.restore_pause:
            place = 0 if self.paused_since_restore else len(pauses)
            pauses.insert(place, Pause("restored", self.restore_pause))
        return pauses


class _PausesByKind(Struct):
    """Formats 3 and 4 held one of each kind, oldest first."""

    pauses: dict[str, Pause] = {}


def _date_signs(build: Build, last_index: int) -> None:
    """Only a named test's record is known. Any other gets the latest that it can have, which proves least."""
    latest = build.ended_index or last_index
    causes = {each.test or HUNG for each in build.symptoms}
    causes |= {each.cause for each in build.results if each.outcome != "passed"}
    if HUNG in causes:
        build.silent_index = latest
    # A timeout names its test too, but is no such failure.
    timed_out = {each.test for each in build.results if each.outcome == "timeout"}
    dates = (latest if each in timed_out else build.named_at.get(each, latest) for each in causes - {HUNG})
    build.failed_index = min(dates, default=0)


def upgrade_snapshot(state: State, first_line: bytes) -> None:
    """Fills in what `state`, decoded from that line, could not take from an older format."""
    if state.format < 5:
        for build in state.builds.values():
            _date_signs(build, state.index)
    state.pauses += msgspec.json.decode(first_line, type=_PausesByKind).pauses.values()
    if state.format < 3:
        old = msgspec.json.decode(first_line, type=_OldPauses)
        state.pauses = old.oldest_first()
    if state.format < 4:
        for id in state.queue:
            note_needs(state, state.changes[id])


async def recall_landings(
    state: State, read_changes: Callable[[Sequence[int]], Awaitable[list[Change]]]
) -> None:
    """Before format 4, a queued change went on holding the commits that had merged since its approval."""
    if state.format >= 4 or not state.queue:
        return
    ids = range(max(1, min(state.queue) - RECALLED_IDS), state.next_change)
    for first in range(0, len(ids), IDS_AT_ONCE):
        changes = await read_changes(ids[first : first + IDS_AT_ONCE])
        for merged in (each for each in changes if each.state == "merged"):
            for commit in merged.covers:
                _release(state, commit, merged.ended_at or 0)


def _release(state: State, commit: str, merged_at: float) -> None:
    """A change that was approved after that merge brings the commit back on purpose."""
    for change in map(state.changes.__getitem__, state.holders.pop(commit, ())):
        if change.approved_at > merged_at:
            state.holders.setdefault(commit, []).append(change.id)
