"""Gives each appeal the state that the origin has for it. Only `apply` calls these.

Nothing is worked out anew, since a restore meets the lost events in another order.
"""

from msgspec.structs import asdict, replace

from tollgate.core import records as r
from tollgate.core.appeals import apply_appeals
from tollgate.core.appeals.aftermath import FACTS
from tollgate.core.appeals.model import Appeal, successor
from tollgate.core.model import Change, OpenAppeal
from tollgate.core.state import State

# A restore repeats the records that set these, since webhooks and the audit go by those.
_HAVE_OWN_RECORDS = ("confirmation", "upheld_by", "lapsed", "overturned_by", "is_called_off")


def saved(state: State, record: r.AftermathsSaved) -> None:
    for id, aftermath in record.aftermaths.items():
        if aftermath.appeal:
            state.saved_aftermaths[id] = aftermath
        else:
            state.saved_aftermaths.pop(id, None)


def reopen(state: State, change: Change, record: r.Recovered) -> None:
    """For a change whose ending the backup lacked."""
    ending = record.ending
    if not ending.aftermath:
        # Before format 8, an ending did not say whether its appeal was open.
        apply_appeals.open_for(state, change, ending.build, ending.tree, record.at)
    elif told := ending.aftermath.appeal:
        if told.parents:
            _wait_for_parents(state, change, told)
        else:
            apply_appeals.open_for(state, change, ending.build, ending.tree, change.ended_at or record.at)
        if appeal := state.appeals.get(change.id):
            _take_terms(state, change.id, appeal, told)


def _wait_for_parents(state: State, change: Change, told: OpenAppeal) -> None:
    returned = {id: successor(state.changes[id]) for id in told.parents if id in state.changes}
    parents = {id: followed or returned.get(id) for id, followed in told.parents.items()}
    awaited = [id for id, followed in parents.items() if not followed]
    apply_appeals.begin(state, change, Appeal(parents=parents))
    for id in filter(state.appeals.__contains__, awaited):
        state.appeals[id].children.append(change.id)
    if not all(map(state.appeals.__contains__, awaited)):
        # The origin has the end of a parent's appeal, and had yet to be told what that means for this one.
        apply_appeals.close(state, change.id)


def caught_up(state: State, record: r.AftermathRecovered) -> None:
    """For a change that is queued or has an appeal. Each fact is only ever added, so the newer side wins."""
    change, told = state.changes[record.change], record.aftermath
    for name in (each for each in FACTS if each not in (*_HAVE_OWN_RECORDS, "failed_early")):
        setattr(change, name, getattr(told, name) or getattr(change, name))
    if not (appeal := state.appeals.get(change.id)):
        return
    if not appeal.tree and told.confirmation == "confirmed":
        change.confirmation, change.failed_early = "confirmed", change.failed_early and told.failed_early
    if told.appeal:
        _take_terms(state, change.id, appeal, told.appeal)
    # What is known of it must not be overwritten when a parent's appeal ends.
    for id, followed in appeal.parents.items():
        if (followed or not told.appeal) and (parent := state.appeals.get(id)):
            parent.children = [each for each in parent.children if each != change.id]


def _take_terms(state: State, id: int, appeal: Appeal, told: OpenAppeal) -> None:
    parents = {id: told.parents.get(id) or followed for id, followed in appeal.parents.items()}
    for name, value in asdict(replace(told, parents=parents)).items():
        if value != getattr(OpenAppeal(), name):
            setattr(appeal, name, value)
    if parents:
        appeal.is_won = all(parents.values())
    state.indexes.note_appeal(id, appeal)
