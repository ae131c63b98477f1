"""The withdrawals of one term, so that no request undoes one that came while it waited for git or the forge.

`since` is always `State.index` as it was when the request came.
"""

from typing import NamedTuple

from tollgate.core.model import Approval, Change
from tollgate.core.state import State

# No request is under way for as long as half of so many withdrawals take.
MOST_KEPT = 200_000


class _Withdrawal(NamedTuple):
    at_index: int
    change: int
    # If the forge withdrew it, this is its pull request.
    pull: int | None


class Withdrawals:
    def __init__(self, state: State) -> None:
        self._state = state
        # Each commit maps to its last withdrawal, oldest first.
        self._last: dict[str, _Withdrawal] = {}

    def note(self, change: Change, by: str) -> None:
        self._last.pop(change.commit, None)
        self._last[change.commit] = _Withdrawal(self._state.index, change.id, None if by else change.pull)
        if len(self._last) > MOST_KEPT:
            self._last = dict([*self._last.items()][MOST_KEPT // 2 :])

    def of(self, commit: str, since: int) -> int | None:
        """The change as which it has been withdrawn since then."""
        last = self._last.get(commit)
        return last.change if last and last.at_index > since else None

    def beneath(self, approval: Approval, since: int) -> list[int]:
        """Its parents that have been withdrawn since then. It must fail, and not bring them back.

        A pull request may leave its own earlier head behind, and one that is queued anew is needed as that.
        """
        return [
            parent
            for commit in approval.covers[1:]
            if (parent := self.of(commit, since)) and not self._state.change_of(commit)
            if not approval.pull or self._last[commit].pull != approval.pull
        ]
