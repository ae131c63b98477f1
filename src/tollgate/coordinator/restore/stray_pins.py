"""Finds the pins of approvals that were never acknowledged. A host may finish a push that got no answer."""

from collections.abc import Iterator, Sequence

from tollgate.core.model import Approval, Ending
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
    withdrawn = {change.commit: change for change in changes if change.state == "withdrawn"}
    for pin in pins:
        held = (withdrawn[commit] for commit in pin.approval.covers if commit in withdrawn)
        others = (change for change in held if change.id not in pin.approval.needs)
        if pin.approved_at and any(pin.approved_at < change.approved_at for change in others):
            yield pin.approval.id
