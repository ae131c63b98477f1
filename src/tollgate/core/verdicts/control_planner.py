"""Starts the controls. A policy only says whom it suspects, and `controls` says what a control shows."""

import math
from bisect import bisect_left

from msgspec.structs import replace

from tollgate.core import rules
from tollgate.core.diffs import bases, debts
from tollgate.core.ledger import Ledger
from tollgate.core.model import EVERYTHING, FIRST, Base, Build, Candidate, Change, Purpose, Span
from tollgate.core.pauses import Pauses
from tollgate.core.records import Planned
from tollgate.core.state import State
from tollgate.core.verdicts import controls, lost_builds
from tollgate.core.verdicts.controls import Width

# A control that flakes or straggles holds up every change behind its suspect. Past each of these numbers of
# changes, it gets one more copy.
COPY_AT = (16, 128)
# Controls may fail because of a change ahead, so until a suspect is the head only so many rounds may fail.
EARLY_ROUNDS = 2
# A large pool goes on after that, but each failed round puts the next off by this share of a run.
REST_PER_ROUND = 0.04
# After a control has failed on main, a short outage gets this long to end, or a run if that is less.
RETRY_SECONDS = 5.0


class ControlPlanner:
    def __init__(self, ledger: Ledger, pauses: Pauses, shards: int) -> None:
        self._ledger, self._state, self._pauses, self._shards = ledger, ledger.state, pauses, shards
        self.fixes_checked_at = -math.inf

    def next_round_at(self, suspect: Candidate) -> float | None:
        """When more controls may start for it. None: not before some build has ended."""
        state, now = self._state, self._ledger.now
        own = controls.of(state, suspect)
        failed = [each for each in own if each.state == "failed"]
        if suspect.change != state.queue[0]:
            # A pass shows that the prefix is sound, so what failed until then had only flaked.
            passed_at = max((each.planned_at for each in own if each.state == "passed"), default=-math.inf)
            rounds = {each.planned_at for each in failed if each.planned_at > passed_at}
            if len(rounds) < EARLY_ROUNDS:
                return now
            # After an outage every suspect would otherwise wait a run of its own once it is the head.
            rest = min(REST_PER_ROUND * len(rounds), 1) * state.trend.median_run_seconds
            is_affordable = rest and self._pauses.workers // self._shards >= rules.LADDERS_FROM
            return min(max(each.ended_at or 0 for each in failed), now) + rest if is_affordable else None
        if not (failures := state.doubt.failing.get(state.queue[0])):
            return now
        awaited = (each for each in own if not controls.is_long_shot(state, each))
        if state.health == "red" or (failures > 1 and any(each.live for each in awaited)):
            return None
        wait = min(RETRY_SECONDS, state.trend.run_seconds or RETRY_SECONDS)
        due = (failed[-1].ended_at or 0) + wait if failed else now
        # A clock that went back must not put it off.
        return due if now < due <= now + RETRY_SECONDS else now

    def holds_up(self, suspect: Candidate) -> int:
        """How many changes wait for its verdict, of those that the pool could build."""
        state = self._state
        behind = len(state.queue) - state.position(state.changes[suspect.change or 0])
        return min(behind, self._pauses.workers // self._shards)

    def start_round(self, suspect: Candidate, priority: int, base: Base, copies: int | None) -> None:
        state = self._state
        ahead, change = state.candidates[suspect.parent or 0], state.changes[suspect.change or 0]
        ended = [each for each in controls.of(state, suspect) if each.state in ("passed", "failed")]
        own = (
            each for each in state.builds_of(ahead) if each.subject == change.id and each.purpose == "control"
        )
        width = min((controls.width(each) for each in own if each.state == "passed"), default=Width.NOTHING)
        widths = [width] * (copies or 1 + bisect_left(COPY_AT, self.holds_up(suspect)))
        is_in_doubt = change is state.head and change.id in state.doubt.failing
        if is_in_doubt or (ended and all(each.state == "failed" for each in ended)):
            widths = _widths(state, ahead, change)
        also = debts.to_blame(state, suspect, base.depth)
        for width in widths:
            self._start(
                ahead, change, priority, f"runs the tests of change {change.id} without it", base, also, width
            )

    def test_main(self, change: Change | None, why: str) -> None:
        """Has main run the tests of this change, or with None those of what has just landed.

        Once main is red, the widths take turns.
        """
        state, base = self._state, bases.of_main(self._state)
        if change is None:
            self._start(state.root, None, FIRST, why, base, (), Width(state.root.depth > 0))
            return
        also = tuple[Span, ...]()
        if suspect := state.child(state.root, change.id):
            base = bases.required(state, suspect, max_carry=1)
            also = debts.to_blame(state, suspect, base.depth)
            if aborted := lost_builds.last_abort(state, suspect):
                base, also = min(base, Base.of(aborted)), aborted.also
        failures = state.doubt.failing.get(change.id, 0)
        widths = _widths(state, state.root, change) if failures else [Width.NOTHING]
        if state.health == "red":
            widths = [Width(failures % 2), *widths[2:] * (failures % 3 == 2)]
        for width in widths:
            self._start(state.root, change, FIRST, why, base, also, width)

    def check_fix(self, change: Change, passed: Build) -> None:
        """Has the red main run the tests that this change has passed."""
        why = f"tells whether change {change.id} is what mends main"
        self._start(self._state.root, change, FIRST, why, Base.of(passed), passed.also, purpose="fix_search")

    def _start(
        self,
        tested: Candidate,
        change: Change | None,
        priority: int,
        why: str,
        base: Base,
        also: tuple[Span, ...],
        width: Width = Width.NOTHING,
        purpose: Purpose = "control",
    ) -> None:
        planned = self._ledger.planned(tested, "main", self._shards, priority, why, base)
        self._ledger.begin(
            replace(as_control(planned, change.id if change else None, also, width), purpose=purpose)
        )


def as_control(planned: Planned, subject: int | None, also: tuple[Span, ...], width: Width) -> Planned:
    also = (*also, EVERYTHING) if width == Width.EVERYTHING else also
    return replace(planned, subject=subject, also=also, with_landed=width == Width.LAST_LANDINGS)


def _widths(state: State, tested: Candidate, change: Change) -> list[Width]:
    """All of them, but for the widest while one such is still running."""
    live = (each for each in state.builds_of(tested) if each.live and each.subject == change.id)
    return list(Width)[: -1 if any(controls.width(each) == Width.EVERYTHING for each in live) else None]
