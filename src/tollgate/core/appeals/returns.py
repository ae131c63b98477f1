"""What follows from an appeal that is won: the change returns as a new one, or its author is told why not."""

from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.core import records as r
from tollgate.core.appeals.model import RETURN_KEY_PREFIX, has_used_its_return
from tollgate.core.classes.membership import never_held
from tollgate.core.model import Approval, Change
from tollgate.core.state import State

ONLY_ONCE = "the gate has queued this commit again before, and does so only once"
NO_PULL_REQUEST = "it has no pull request to show that it is still wanted"


def return_key(change: Approval) -> str:
    return RETURN_KEY_PREFIX + change.commit


def require_returnable(state: State, failed: Change) -> None:
    """Call it last thing before the return is recorded, since a withdrawal may come at any moment."""
    if not state.may_return(failed):
        raise Conflict(failed.no_return or f"change {failed.id} can no longer return")


def in_place_of(failed: Change, approval: Approval) -> Approval:
    """The approval of a return. It rests on the failed change's request, so taking that back stops it too.

    It owes passes for the commit's earlier failures, though not for those that are overturned.
    """
    member = failed.member and never_held(failed.member)
    return replace(
        approval, retry_of=failed.id, first_key=failed.key, inherited=failed.inherited, member=member
    )


def without_return(state: State, id: int, now: float, why: str = "") -> r.Overturned | r.AppealDropped:
    """The record that ends a won appeal, if the change stays out of the queue."""
    change, appeal = state.changes[id], state.appeals[id]
    why = change.no_return or why or (ONLY_ONCE if has_used_its_return(change) else NO_PULL_REQUEST)
    return r.Overturned(now, id, tuple(appeal.passes), why) if appeal.tree else r.AppealDropped(now, id, why)
