"""Spares a suspect's trial from being worked out again while nothing has happened to it."""

from collections.abc import Hashable
from typing import NamedTuple

from tollgate.core import records as r
from tollgate.core.model import Candidate
from tollgate.core.state import State

# Time alone changes a trial too, as when a build straggles. So a look lasts at most this share of a run.
LASTS = 0.03

_OF_A_BUILD = (r.Planned, r.Prioritized, r.Started, r.SymptomSeen, r.ShardEnded, r.BuildEnded)
_OF_A_LADDER = (r.LadderOpened, r.Proved, r.LadderClosed)


class Look(NamedTuple):
    """One that found nothing to start."""

    at: float
    until: float
    circumstances: Hashable


class Looks:
    def __init__(self, state: State) -> None:
        self._state = state
        # By change, and then by candidate.
        self._looks: dict[int | None, dict[int, Look]] = {}

    def observe(self, record: r.Record) -> None:
        if not self._looks:
            return
        if isinstance(record, _OF_A_BUILD):
            build = self._state.builds[record.build]
            self._looks.pop(build.subject or build.change, None)
        elif isinstance(record, _OF_A_LADDER):
            self._looks.pop(self._state.candidates[record.candidate].change, None)
        elif isinstance(record, r.Archived):
            for change in record.changes:
                self._looks.pop(change, None)

    def note(self, suspect: Candidate, copies: int | None, now: float, due: float | None) -> None:
        until = now + LASTS * self._state.trend.median_run_seconds
        look = Look(now, min(until, due or until), self._circumstances(suspect, copies))
        self._looks.setdefault(suspect.change, {})[suspect.id] = look

    def lasts_until(self, suspect: Candidate, copies: int | None, now: float) -> float | None:
        """None if the suspect needs another look now."""
        look = self._looks.get(suspect.change, {}).get(suspect.id)
        if look is None or self._state.doubt.failing or not look.at <= now < look.until:
            return None
        return look.until if look.circumstances == self._circumstances(suspect, copies) else None

    def _circumstances(self, suspect: Candidate, copies: int | None) -> Hashable:
        state = self._state
        is_first = (suspect.parent == state.root_id, state.is_awaited(suspect.change))
        return copies, is_first, state.excused, state.blame_from
