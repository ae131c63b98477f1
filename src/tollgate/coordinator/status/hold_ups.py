"""Which suspect holds the queue up, and what has held it up as time passed."""

from bisect import bisect
from typing import NamedTuple

import structlog

from tollgate.core.gate_view import GateView
from tollgate.core.model import Build, Change

log = structlog.get_logger()

# Only so many changes at the front are looked at.
MOST_CHANGES = 200
MOST_SPELLS = 10_000


class HoldUp(NamedTuple):
    suspect: Change
    ahead: int
    # The live builds that decide it: its own, and then its controls.
    builds: list[Build]


class _Spell(NamedTuple):
    began: float
    cause: str
    # The seconds of each cause until it began.
    before: dict[str, float]


def suspicion(gate: GateView, change: Change) -> tuple[str, ...]:
    # To a policy, such a tree is only one that can't be built on.
    latest = gate.state.candidates.get(change.candidates[-1]) if change.candidates else None
    if latest and latest.broken == "refused" and not latest.void:
        return ("The git host refuses its tree.",)
    # While main is red, a failure says nothing about a change.
    if gate.state.health == "red":
        return ()
    try:
        return tuple(gate.policy.suspicion(change))
    except Exception:
        # A policy may raise. That must not cost the caller the facts, or the rest of a page of changes.
        log.exception("the policy raised while it explained a change", change=change.id)
        return ()


class HoldUps:
    """Lasts for one term."""

    def __init__(self, gate: GateView) -> None:
        self._gate = gate
        self._first: tuple[int, HoldUp | None] = -1, None
        self._spells: list[_Spell] = []

    @property
    def first(self) -> HoldUp | None:
        if self._first[0] != self._gate.state.index:
            self._first = self._gate.state.index, self._find_first()
        return self._first[1]

    def _find_first(self) -> HoldUp | None:
        state = self._gate.state
        in_turn = [each for each in state.live() if each.subject]
        for ahead, id in enumerate(state.queue[:MOST_CHANGES]):
            change = state.changes[id]
            own = [each for each in state.builds_of(change) if each.live and each.kind == "chain"]
            controls = [each for each in in_turn if each.subject == id]
            if (own or controls) and change.builds and suspicion(self._gate, change):
                return HoldUp(change, ahead, own + controls)
        return None

    def note(self, now: float) -> None:
        gate, spells, cause = self._gate, self._spells, ""
        if self.first and not self.first.ahead:
            cause = "suspects"
        elif gate.planner.room <= 0:
            cause = "workers"
        elif len(gate.state.queue) > gate.policy.window:
            cause = "window"
        if not spells or (cause != spells[-1].cause and now >= spells[-1].began):
            spells.append(_Spell(now, cause, self._until(now)))
            del spells[:-MOST_SPELLS]

    def between(self, start: float, end: float) -> dict[str, float]:
        """Seconds by cause. They leave out the time in which none was noted."""
        before = self._until(start)
        return {cause: total - before.get(cause, 0) for cause, total in self._until(end).items() if cause}

    def _until(self, at: float) -> dict[str, float]:
        if not (count := bisect(self._spells, at, key=lambda spell: spell.began)):
            return {}
        began, cause, before = self._spells[count - 1]
        return before | {cause: before.get(cause, 0) + at - began}
