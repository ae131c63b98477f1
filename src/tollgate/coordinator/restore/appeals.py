"""What became of the backup's open appeals in the records that a restore lost."""

from collections.abc import Iterator, Mapping, Sequence

from tollgate.core import records as r
from tollgate.core.model import Approval, Change, Ending
from tollgate.core.state import State

MAY_HAVE_BEEN_WITHDRAWN = "the gate was restored, and can't tell whether it has been withdrawn"


def revisions(state: State, endings: Sequence[Ending], now: float) -> Iterator[r.Record]:
    """An ending is written again when its change is withdrawn or cleared. Write each before the next."""
    for told in (ending.change for ending in endings if ending.change.id in state.appeals):
        own = state.changes[told.id]
        if told.is_called_off and not own.is_called_off and told.commit == own.commit:
            yield r.CalledOff(now, told.id, told.no_return, told.withdrawn_by)
        if told.confirmation == "overturned" and told.commit == own.commit:
            yield r.Overturned(now, told.id, told.overturned_by, told.no_return, told.retried_as)


def doubts(state: State, endings: Sequence[Ending], now: float, *, refs_are_current: bool) -> list[r.Record]:
    """Only the origin's present ending of a change shows that nobody has withdrawn it."""
    vouched = {(each.change.id, each.change.commit) for each in endings if refs_are_current}
    return [
        r.CalledOff(now, change.id, MAY_HAVE_BEEN_WITHDRAWN)
        for change in map(state.changes.__getitem__, state.appeals)
        # Nothing could be done about a failure that was never shown.
        if state.may_return(change) and (change.id, change.commit) not in vouched
        if not (refs_are_current and change.id in state.unsaved)
    ]


def was_stopped(pinned: Approval, known: Mapping[int, Change]) -> bool:
    """Whether it is the pin of a return that was refused while that pin was being pushed."""
    failed = known.get(pinned.retry_of or 0)
    return bool(failed and failed.no_return and failed.retried_as != pinned.id)
