"""Holds a verdict of conflict back until the forge has been asked whether someone merged that pull request.

One that is squashed by hand conflicts with its own work once main edits its lines. It has not failed.
"""

from tollgate.core.effects import AskForge
from tollgate.core.ledger import Ledger
from tollgate.core.model import Rejection


class HandMerges:
    def __init__(self, ledger: Ledger, *, has_forge: bool) -> None:
        self._ledger, self._has_forge = ledger, has_forge
        # An earlier term may have seen such a push.
        self.main_moved()

    def main_moved(self) -> None:
        """Only a change that was queued at a push from outside can have been merged by hand."""
        self._approved_before = self._ledger.state.next_change
        # By the build that conflicted.
        self._is_answered: dict[int, bool] = {}

    def holds_back(self, rejection: Rejection) -> bool:
        """The first call for a build asks."""
        state, build = self._ledger.state, rejection.build
        is_conflict = state.builds[build].reason == "conflict" and state.changes[rejection.change].pull
        if not (self._has_forge and is_conflict and rejection.change < self._approved_before):
            return False
        if build not in self._is_answered:
            self._ledger.effects.append(AskForge(rejection.change, build))
        return not self._is_answered.setdefault(build, False)

    def answered(self, build: int) -> None:
        self._is_answered[build] = True
