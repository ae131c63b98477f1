"""What a restore can't take as the origin has it: pins that were never acknowledged, and open appeals.

A host may finish a push that got no answer, so a pin does not prove that its approval was acknowledged.
An appeal that is open in the backup may have ended in the records that were lost.
"""

from collections.abc import Iterator, Mapping, Sequence

from tollgate.base.wording import NOT_REBUILT
from tollgate.core import records as r
from tollgate.core.appeals.model import Appeal
from tollgate.core.model import Approval, Change, Ending
from tollgate.core.state import State
from tollgate.git.origin.pins import Pin

MAY_BE_UNWANTED = "the gate was restored, and can't tell whether it is still wanted"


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
    withdrawn = {change.commit: change for change in changes if change.state == "withdrawn"}
    for pin in pins:
        held = (withdrawn[commit] for commit in pin.approval.covers if commit in withdrawn)
        others = (change for change in held if change.id not in pin.approval.needs)
        if pin.approved_at and any(pin.approved_at < change.approved_at for change in others):
            yield pin.approval.id


def appeal_revisions(state: State, endings: Sequence[Ending], now: float) -> Iterator[r.Record]:
    """An ending is written again when its change is withdrawn, confirmed or cleared. Write each in turn."""
    for told in (ending.change for ending in endings):
        if told.id not in state.appeals or told.commit != state.changes[told.id].commit:
            continue
        if told.is_called_off and not state.changes[told.id].is_called_off:
            yield r.CalledOff(now, told.id, told.no_return, told.withdrawn_by)
        if told.upheld_by and state.changes[told.id].confirmation == "pending":
            yield r.Upheld(now, told.id, *told.upheld_by)
        if told.lapsed and not state.changes[told.id].lapsed:
            yield r.Lapsed(now, told.id, told.lapsed)
        if told.confirmation == "overturned":
            yield r.Overturned(now, told.id, told.overturned_by, told.no_return, told.retried_as)
        elif (told.reason == "parent" and told.no_return) or told.no_return in NOT_REBUILT:
            yield r.AppealDropped(now, told.id, told.no_return)


def doubtful_returns(
    state: State, endings: Sequence[Ending], now: float, *, refs_are_current: bool
) -> list[r.Record]:
    """Calls off each return that somebody may have withdrawn, or been told was no longer possible."""
    vouched = {(each.change.id, each.change.commit) for each in endings}

    def is_sure(change: Change, appeal: Appeal) -> bool:
        # Nobody could withdraw a failure that was never shown.
        is_known = (change.id, change.commit) in vouched or change.id in state.unsaved
        may_have_ended = appeal.rounds and appeal.rounds[-1] < now
        return refs_are_current and is_known and not may_have_ended

    return [
        r.CalledOff(now, id, MAY_BE_UNWANTED)
        for id, appeal in state.appeals.items()
        if state.may_return(change := state.changes[id]) and not is_sure(change, appeal)
    ]


def was_stopped(pinned: Approval, known: Mapping[int, Change]) -> bool:
    """Whether it is the pin of a return that was refused while that pin was being pushed."""
    failed = known.get(pinned.retry_of or 0)
    return bool(failed and failed.no_return and failed.retried_as != pinned.id)
