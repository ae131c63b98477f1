"""What a restore can't take as the origin has it: pins that were never acknowledged, and open appeals.

A host may finish a push that got no answer, so a pin does not prove that its approval was acknowledged.
A change that may return may have been withdrawn in the records that were lost.
"""

from collections.abc import Iterator, Mapping, Sequence

from tollgate.core.appeals.model import Appeal
from tollgate.core.model import Approval, Change, Ending
from tollgate.core.state import State
from tollgate.git.origin.pins import Pin


class LaterApprovals:
    def __init__(self, pins: Sequence[Pin], endings: Sequence[Ending]) -> None:
        """`pins` has one for each id, in order of epoch and id."""
        # Both are by commit.
        self._last_pins = {pin.approval.commit: pin for pin in pins}
        self._last_ended = dict(sorted((each.change.commit, each.change.id) for each in endings))

    def disprove(self, pinned: Approval) -> bool:
        """Whether a later one became a change, which it could not have while this was queued."""
        own = self._last_pins[pinned.commit]
        if own.approval.id != pinned.id or self._last_ended.get(pinned.commit, 0) > pinned.id:
            return True
        # One that needs others may have been doomed, and the commits inside it were then free.
        inside = () if pinned.needs or pinned.after else {*pinned.covers} - {pinned.commit}
        # A pin that is made again has a later epoch, and an old leader's stray one may have a higher id.
        others = filter(None, map(self._last_pins.get, inside))
        return any(pin.epoch >= own.epoch and pin.approval.id > pinned.id for pin in others) or any(
            self._last_ended.get(commit, 0) > pinned.id for commit in inside
        )


def older_than_a_withdrawal(pins: Sequence[Pin], endings: Sequence[Ending]) -> Iterator[int]:
    """Ids can't order an old leader's pin and a new one's change. Clocks are good enough only for a doubt."""
    changes = sorted((each.change for each in endings), key=lambda change: change.id)
    withdrawn = {change.commit: change for change in changes if change.is_taken_back}
    for pin in pins:
        held = (withdrawn[commit] for commit in pin.approval.covers if commit in withdrawn)
        others = (change for change in held if change.id not in pin.approval.needs)
        if pin.approved_at and any(pin.approved_at < change.approved_at for change in others):
            yield pin.approval.id


def doubtful_returns(
    state: State, endings: Sequence[Ending], now: float, *, refs_are_current: bool
) -> Iterator[int]:
    """The changes that may return, though they may have been withdrawn, or said to be past returning."""
    told = {(each.change.id, each.change.commit): each for each in endings}

    def is_sure(change: Change, appeal: Appeal) -> bool:
        if not (ending := told.get((change.id, change.commit))):
            # Nobody could withdraw a failure that was never shown.
            return change.id in state.unsaved
        # Before format 8, the origin was not told of the end of an appeal's last round.
        return bool(ending.aftermath) or not (appeal.rounds and appeal.rounds[-1] < now)

    for id, appeal in state.appeals.items():
        if state.may_return(change := state.changes[id]) and not (
            refs_are_current and is_sure(change, appeal)
        ):
            yield id


def was_stopped(pinned: Approval, known: Mapping[int, Change]) -> bool:
    """Whether it is the pin of a return that was refused while that pin was being pushed."""
    failed = known.get(pinned.retry_of or 0)
    return bool(failed and failed.no_return and failed.retried_as != pinned.id)
