"""What became of the backup's open appeals in the records that a restore lost."""

from collections.abc import Iterator, Mapping, Sequence

from tollgate.base.wording import NOT_REBUILT
from tollgate.core import records as r
from tollgate.core.appeals.model import Appeal
from tollgate.core.model import Approval, Change, Ending
from tollgate.core.state import State

MAY_BE_UNWANTED = "the gate was restored, and can't tell whether it is still wanted"


def revisions(state: State, endings: Sequence[Ending], now: float) -> Iterator[r.Record]:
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


def doubts(state: State, endings: Sequence[Ending], now: float, *, refs_are_current: bool) -> list[r.Record]:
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
