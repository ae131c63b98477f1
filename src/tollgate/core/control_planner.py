"""Starts the controls. A policy only says whom it suspects, and `controls` says what a control shows."""

from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from tollgate.core import bases, controls
from tollgate.core.ledger import Ledger
from tollgate.core.model import FIRST, Base, Build, Candidate, Change, Span
from tollgate.core.pauses import Pauses
from tollgate.core.state import State

# A control that flakes or straggles holds up every change behind its suspect. Past each of these numbers of
# changes, it gets one more copy.
COPY_AT = (16, 128)
# Controls may fail because of a change ahead, so until a suspect is the head they get only so many rounds.
EARLY_ROUNDS = 2
# After a control has failed on main, a short outage gets this long to end.
RETRY_SECONDS = 5.0
# When a control fails on main, main also runs the tests of some other changes from the front of the queue.
MOST_OTHERS, OTHERS_AMONG = 3, 32


class _Selection(NamedTuple):
    """`Build` says what these mean."""

    with_landed: bool = False
    stand_in: int = 0
    failed_stand_ins: int = 0


class ControlPlanner:
    def __init__(self, ledger: Ledger, pauses: Pauses, shards: int) -> None:
        self._ledger, self._state, self._pauses, self._shards = ledger, ledger.state, pauses, shards

    def next_round_at(self, suspect: Candidate) -> float | None:
        """When more controls may start for it. None: not before some build has ended."""
        state, now = self._state, self._ledger.now
        failed = [each for each in controls.of(state, suspect) if each.state == "failed"]
        if suspect.change != state.queue[0]:
            return now if len({each.planned_at for each in failed}) < EARLY_ROUNDS else None
        if not (failures := state.doubt.failing.get(state.queue[0])):
            return now
        if state.health == "red" or (failures > 1 and any(each.live for each in controls.of_main(state))):
            return None
        due = (failed[-1].ended_at or 0) + RETRY_SECONDS if failed else now
        # A clock that went back must not put it off.
        return due if now < due <= now + RETRY_SECONDS else now

    def start_round(self, suspect: Candidate, priority: int, base: Base, copies: int | None) -> None:
        state = self._state
        ahead, change = state.candidates[suspect.parent or 0], state.changes[suspect.change or 0]
        is_in_doubt = change is state.head and change.id in state.doubt.failing
        holds_up = min(len(state.queue) - state.position(change), self._pauses.workers // self._shards)
        selection = _next(state, [each for each in state.builds_of(ahead) if each.subject == change.id])
        why = f"runs the tests of change {change.id} without it"
        for _ in range(1 if is_in_doubt else copies or 1 + bisect_left(COPY_AT, holds_up)):
            self._start(ahead, change, priority, why, base, selection, bases.also_shown(state, suspect, base))
        for other in (self.others_than(change) or [None]) if is_in_doubt else ():
            self.test_main(other, f"tells whether main fails only the tests of change {change.id}")

    def others_than(self, change: Change | None) -> Sequence[Change | None]:
        """Those whose tests tell best whether main fails for more than this change."""
        state = self._state
        front = [state.changes[id] for id in state.queue[:OTHERS_AMONG] if not change or id != change.id]
        failing = (each for each in front[1:] if _failed_last(state.builds_of(each)))
        return [*front[:1], *failing][:MOST_OTHERS]

    def test_main(self, change: Change | None, why: str, *, varied: bool = True) -> None:
        """Has main run the tests of this change, or with None those of what has just landed."""
        state = self._state
        if change is None:
            selection = _Selection(with_landed=state.root.depth > 0)
        else:
            selection = _varied(state, state.doubt.failing.get(change.id, 0) if varied else 0)
        self._start(state.root, change, FIRST, why, bases.of_main(state), selection)

    def _start(
        self,
        tested: Candidate,
        change: Change | None,
        priority: int,
        why: str,
        base: Base,
        selection: _Selection,
        also: tuple[Span, ...] = (),
    ) -> None:
        planned = self._ledger.planned(tested, "main", self._shards, priority, why, base)
        subject = change.id if change else None
        self._ledger.begin(
            replace(planned, also=also, purpose="control", subject=subject, **selection._asdict())
        )


def _next(state: State, earlier: Sequence[Build]) -> _Selection:
    """What has passed for this suspect. If a round is still running, its stand-in may be a slow package."""
    if passed := next((each for each in reversed(earlier) if each.state == "passed"), None):
        return _Selection(passed.with_landed, passed.stand_in, passed.failed_stand_ins)
    return _Selection(stand_in=state.stand_in + len({each.planned_at for each in earlier if each.live}))


def _varied(state: State, failures: int) -> _Selection:
    """Controls may fail for several changes only because of their diffs. So retests try other diffs.

    A job may demand something of a diff, such as a news file, which the landed changes had. And a package
    that stands in for a new one may be broken itself.
    """
    failed_stand_ins = failures // 2 if state.doubt.others_pass else 0
    return _Selection(failures % 2 == 1, state.stand_in + failed_stand_ins, failed_stand_ins)


def _failed_last(builds: Sequence[Build]) -> bool:
    return [build.state for build in builds if build.state in ("passed", "failed")][-1:] == ["failed"]
