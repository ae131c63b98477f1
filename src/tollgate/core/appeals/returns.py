"""What follows from an appeal that is won: the change returns as a new one, or its author is told why not."""

from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.core import records as r
from tollgate.core.appeals.model import CHECK_KEY_PREFIX, RETURN_KEY_PREFIX, has_used_its_return
from tollgate.core.classes.membership import never_held
from tollgate.core.model import Approval, Change
from tollgate.core.state import State

ONLY_ONCE = "the gate has queued this commit again before, and does so only once"
NO_PULL_REQUEST = "it has no pull request to show that it is still wanted"


def return_key(change: Approval) -> str:
    return RETURN_KEY_PREFIX + change.commit


def key_in_place_of(ended: Change) -> str:
    return f"{CHECK_KEY_PREFIX}{ended.id}" if ended.left_for_check else return_key(ended)


def in_its_place(state: State, change: Change) -> Change:
    """The last change that the gate has queued in its place, as far as the state has them. Else itself."""
    while later := state.changes.get(change.retried_as or 0):
        change = later
    return change


def require_returnable(state: State, failed: Change) -> None:
    """Call it last thing before the return is recorded, since a withdrawal may come at any moment."""
    if not state.may_return(failed):
        raise Conflict(failed.no_return or f"change {failed.id} can no longer return")


def resting_on(earlier: Change, approval: Approval) -> Approval:
    """An approval that nobody asked for anew. Taking back the earlier change's request stops it too."""
    first_change = earlier.first_change or earlier.retry_of or earlier.id
    return replace(approval, first_key=earlier.first_key or earlier.key, first_change=first_change)


def in_place_of(ended: Change, approval: Approval) -> Approval:
    """The approval of a return.

    It owes passes for the commit's earlier failures, though not for those that are overturned.
    """
    return replace(
        resting_on(ended, approval),
        retry_of=ended.id,
        work=ended.work,
        inherited=ended.inherited,
        has_returned_before=has_used_its_return(ended),
        member=approval.member or (ended.member and never_held(ended.member)),
    )


def without_return(state: State, id: int, now: float, why: str = "") -> r.Overturned | r.AppealDropped:
    """The record that ends a won appeal, if the change stays out of the queue."""
    change, appeal = state.changes[id], state.appeals[id]
    why = change.no_return or why or (ONLY_ONCE if has_used_its_return(change) else NO_PULL_REQUEST)
    return r.Overturned(now, id, tuple(appeal.passes), why) if appeal.tree else r.AppealDropped(now, id, why)
