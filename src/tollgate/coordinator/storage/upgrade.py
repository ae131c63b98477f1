"""Reads a snapshot of an earlier format. Its records and archive rows need no conversion."""

import msgspec
from msgspec import Struct

from tollgate.coordinator.storage.archive import Archive
from tollgate.core.apply import note_needs
from tollgate.core.diffs import apply_debts
from tollgate.core.diffs.apply_bases import bind, note_base
from tollgate.core.diffs.apply_debts import keep_failed_with
from tollgate.core.diffs.bases import oldest_in_use
from tollgate.core.model import HUNG, Build, Change, Debt, Pause, Span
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


class _OldBases(Struct):
    """What every base of depth 0 showed, before and within format 4. `State.debts` replaced both."""

    base_before_push: str = ""
    landed_before_push: tuple[Span, ...] = ()


class _Companion(Struct):
    spans: tuple[Span, ...]
    # Only the changes behind this place owed its paths. None: all did.
    place: int | None


class _OldDebts(Struct):
    """The field that `State.debts` replaced within format 4. A negative id is for a retry of that change."""

    companions: dict[int, _Companion] = {}


def _adopt_debts(state: State, companions: dict[int, _Companion]) -> None:
    for id in state.queue if companions else ():
        place = state.changes[id].place
        ahead = [other for other, each in companions.items() if each.place is None or each.place < place]
        runs = sorted(
            (other, other) for other in ahead if other >= 0 and other != id and id in state.failed_bases
        )
        state.debts[id] = Debt(runs, companions[-id].spans if -id in companions else ())
    queued = set(state.queue)
    state.departed |= {id: each.spans for id, each in companions.items() if id >= 0 and id not in queued}
    for build in state.builds.values():
        if build.kind == "chain" and not state.candidates[build.candidate].void:
            apply_debts.planned(state, build)


def _adopt_landings(state: State, old: _OldBases) -> None:
    """Any queued change may have failed on such a base, or may yet."""
    pushed = oldest_in_use(state)
    if pushed and not pushed.depth:
        spans = [Span(old.base_before_push, pushed.commit, of_main=True)] * bool(old.base_before_push)
        apply_debts.bases_lost(state, [*spans, *old.landed_before_push], state.queue)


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
        _adopt_debts(state, msgspec.json.decode(first_line, type=_OldDebts).companions)
        for build in state.builds.values():
            _date_signs(build, state.index)
    state.pauses += msgspec.json.decode(first_line, type=_PausesByKind).pauses.values()
    if state.format < 3:
        old = msgspec.json.decode(first_line, type=_OldPauses)
        state.pauses = old.oldest_first()
        for build in state.builds.values():
            note_base(state, build)
    if state.format < 4:
        for build in state.builds.values():
            if build.binds:
                bind(state, build)
        for id in state.queue:
            note_needs(state, state.changes[id])
    _adopt_landings(state, msgspec.json.decode(first_line, type=_OldBases))


async def recall_landings(state: State, archive: Archive) -> None:
    """Before format 4, a queued change went on holding the commits that had merged since its approval."""
    if state.format >= 4 or not state.queue:
        return
    ids = range(max(1, min(state.queue) - RECALLED_IDS), state.next_change)
    for first in range(0, len(ids), IDS_AT_ONCE):
        changes = await archive.changes(ids[first : first + IDS_AT_ONCE])
        for merged in (each for each in changes if each.state == "merged"):
            for commit in merged.covers:
                _release(state, commit, merged.ended_at or 0)


def _release(state: State, commit: str, merged_at: float) -> None:
    """A change that was approved after that merge brings the commit back on purpose."""
    for change in map(state.changes.__getitem__, state.holders.pop(commit, ())):
        if change.approved_at > merged_at:
            state.holders.setdefault(commit, []).append(change.id)
        else:
            change.times_reached += 1


async def recall_failures(state: State, archive: Archive) -> None:
    """Before format 4, only a change's builds say what it failed with, which its retry must show."""
    if state.format >= 4:
        return
    ids, unmerged = range(state.next_change - 1, 0, -1)[:RECALLED_IDS], list[Change]()
    for first in range(0, len(ids), IDS_AT_ONCE):
        changes = await archive.changes(ids[first : first + IDS_AT_ONCE])
        unmerged += (each for each in changes if each.state in ("failed", "withdrawn") and each.builds)
        if sum(each.state == "failed" for each in unmerged) >= state.thresholds.remembered_failures:
            break
    known = dict[int, Change]()
    for change in sorted(unmerged, key=lambda each: each.ended_at or 0):
        rows = await archive.builds(change.builds)
        failed = [row for row in rows if row.build.kind == "chain" and row.build.binds]
        ahead = sorted({id for row in failed for id in row.ahead})
        known |= {each.id: each for each in await archive.changes([id for id in ahead if id not in known])}
        main = change.failed_on or state.main
        spans = [Span(row.build.base, main, of_main=True) for row in failed if row.build.base != main]
        others = (known[id] for id in ahead if id in known)
        spans += (Span(main, each.commit) for each in others if _is_missing(each, change))
        keep_failed_with(state, change.commit, spans)


def _is_missing(ahead: Change, change: Change) -> bool:
    """Whether a retry of `change` would show that change neither as its own work nor as a landing."""
    landed_in_time = not change.failed_on or (ahead.ended_at or 0) <= (change.ended_at or 0)
    return ahead.commit not in change.covers and not (ahead.state == "merged" and landed_in_time)
