"""The line: each queued change, on top of those ahead that are expected to land.

It is laid from a cursor, which moves back only as far as an expectation has changed.
"""

import math
from bisect import bisect_left
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field

from tollgate.core import records as r
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.views import StateView

# A conflict voids all that is behind it, so the line takes only so many changes that have never been merged.
MOST_UNMERGED = 128
MOST_ENDED = 3000
# What a merge may find wrong with a candidate.
UNMERGED = ("conflict", "jobs_file")
RECENT_MERGES, LAID_PER_STEP = 8, 1000


@dataclass(slots=True, eq=False)
class Entry:
    """What the policy keeps of one change."""

    change: Change
    # Counts up in queue order.
    column: int
    # On the line, if the cursor has passed it.
    candidate: Candidate | None = None
    # This says whether its last merge had a conflict. It is None before its first merge on the line.
    conflicts: bool | None = None
    # It is expected to fail its tests, or not to merge. Either way the line goes on without it.
    suspect: bool = False
    unmergeable: bool = False
    # These are the chances that it fails where it stands, and that the line ahead of it is what will land.
    chance: float = 0.0
    likely: float = 0.0
    # This is the chance that it is not withdrawn, and has no defect that is yet to show.
    stays: float = 1.0
    # The hidden defects ahead that are expected to stop a given shard.
    masks: float = math.inf
    # It has scouts of early and of placed batches. The times say when any build first tested it at all, and
    # where it stands.
    scouts: tuple[list[Build], list[Build]] = field(default_factory=lambda: ([], []))
    tested_at: float = math.inf
    placed_at: float = math.inf
    # For the column of each change ahead to the same projects, this has the chance that it is the partner, if
    # this change fails only in a pair.
    relatives: dict[int, float] = field(default_factory=dict)
    probes: list[Build] = field(default_factory=list)
    was_alone: bool = False
    # The first build that was planned after it had passed as a suspect.
    cleared_until: int = 0

    @property
    def out(self) -> bool:
        return self.suspect or self.unmergeable

    @property
    def queued(self) -> bool:
        return self.change.state == "queued"

    @property
    def lands(self) -> bool:
        """It has landed, or is expected to."""
        return not self.out if self.queued else self.change.state == "merged"


def _archived(id: int, has_departed: bool) -> Change:
    return Change(
        id=id, commit="", key="", approved_at=0, place=id, state="failed" if has_departed else "merged"
    )


class Line:
    def __init__(self, state: StateView, departed: Collection[int]) -> None:
        """All archived changes are taken to have landed, apart from the `departed`."""
        self._state = state
        # Entries are found by change and by column. Ended ones stay for as long as blame needs them.
        self.entries: dict[int, Entry] = {}
        self.columns: dict[int, Entry] = {}
        # The columns of the first queued change, of the first that is not laid, and of the next approval.
        self.head = self.cursor = self.end = 0
        # The last entry ahead of which hardly any break is left to find.
        self.clean: Entry | None = None
        self._unmerged: list[Entry] = []
        # Builds under way may hold changes that have ended since.
        ids = (
            range(max(1, min(state.queue) - min(len(state.queue), MOST_ENDED) - 64), max(state.queue))
            if state.queue
            else ()
        )
        ended = (
            state.changes.get(id) or _archived(id, id in departed)
            for id in ids[-len(state.queue) - 2 * MOST_ENDED :]
        )
        changes = [
            *(each for each in ended if each.state != "queued"),
            *map(state.changes.__getitem__, state.queue),
        ]
        for change in sorted(changes, key=lambda each: each.place):
            self._add(change)

    def _add(self, change: Change) -> None:
        self.entries[change.id] = self.columns[self.end] = Entry(change, self.end)
        self.end += 1

    def note(self, record: r.Record) -> None:
        state = self._state
        match record:
            case r.Approved() if record.approval.id not in self.entries:
                self._add(state.changes[record.approval.id])
            case r.Assembled() | r.Conflicted() if candidate := state.candidates.get(record.candidate):
                if entry := self.entries.get(candidate.change or 0):
                    self._merged(entry, candidate)
            case r.Withdrawn() | r.Rejected() if (entry := self.entries.get(record.change)) and not entry.out:
                self._lay_again(entry)

    def _merged(self, entry: Entry, candidate: Candidate) -> None:
        conflicts = candidate.broken in UNMERGED
        if candidate is entry.candidate or (conflicts and entry.conflicts is None):
            if bool(entry.conflicts) != conflicts:
                entry.unmergeable = conflicts
                self._lay_again(entry)
            entry.conflicts = conflicts

    def _lay_again(self, entry: Entry) -> None:
        self.cursor = min(self.cursor, entry.column)

    def expect(self, entry: Entry, *, to_fail: bool) -> None:
        if entry.suspect != to_fail:
            entry.suspect = to_fail
            if not entry.unmergeable:
                self._lay_again(entry)

    def pass_ended(self) -> Iterator[Entry]:
        """Moves the head past the changes that have ended, and yields them."""
        while self.head < self.end and not self.columns[self.head].queued:
            entry, self.head = self.columns[self.head], self.head + 1
            if entry.lands and entry.out:
                self._lay_again(entry)
            yield entry

    def forget(self, columns: range) -> None:
        for column in columns:
            del self.entries[self.columns.pop(column).change.id]

    def queued(self, first: int, end: int) -> Iterator[Entry]:
        for column in range(max(first, self.head), min(end, self.end)):
            if (entry := self.columns[column]).change.state == "queued":
                yield entry

    def approved_since(self, time: float) -> int:
        """About how many of the queued changes were."""
        columns = range(self.head, self.end)
        return len(columns) - bisect_left(
            columns, time, key=lambda each: self.columns[each].change.approved_at
        )

    def laid(self, entry: Entry) -> Candidate | None:
        """Its candidate, if that is on the line as it is now."""
        candidate = entry.candidate
        return (
            candidate
            if entry.column < self.cursor and entry.queued and candidate and not candidate.void
            else None
        )

    def lacks_parent(self, entry: Entry) -> bool:
        parents = map(self.entries.get, entry.change.needs)
        return not all(parent and parent.lands for parent in parents)

    def lay(self, planner: Planner, end: int) -> bool:
        """Goes on towards the column `end`. Returns whether the next step could go further."""
        self.cursor = max(self.cursor, self.head)
        if self.cursor >= min(end, self.end):
            return False
        stop = min(end, self.end, self.cursor + LAID_PER_STEP)
        self._unmerged = [each for each in self._unmerged if each.conflicts is None and self.laid(each)]
        tip = first = self._tip()
        for entry in self.queued(self.cursor, stop):
            if planner.spent or len(self._unmerged) >= MOST_UNMERGED or tip.void or tip.broken:
                break
            if not entry.candidate and self._has_conflicted(entry.change):
                entry.conflicts = True
            candidate = entry.candidate = planner.extend(tip, entry.change)
            if candidate.tree or candidate.broken in UNMERGED:
                entry.conflicts = not candidate.tree
            entry.unmergeable = bool(candidate.broken or entry.conflicts)
            if entry.out:
                planner.assemble(candidate)
            else:
                tip = candidate
                if entry.conflicts is None:
                    self._unmerged.append(entry)
            self.cursor = entry.column + 1
        else:
            self.cursor = stop
        if tip is not first:
            planner.assemble(tip)
        return planner.spent or self.cursor == stop < min(end, self.end)

    def _has_conflicted(self, change: Change) -> bool:
        latest = filter(None, map(self._state.candidates.get, change.candidates[-RECENT_MERGES:]))
        return any(each.broken in UNMERGED for each in latest)

    def _tip(self) -> Candidate:
        for column in range(self.cursor - 1, self.head - 1, -1):
            if (entry := self.columns[column]).queued and not entry.out and entry.candidate:
                return entry.candidate
        return self._state.root
