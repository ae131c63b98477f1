"""A policy that blames one good change, and asks for its verdict as `scouted` would.

It stands for blame at its worst: it is sure from the first failure on, until a build of the suspect passes.
Meanwhile it builds the next change without the suspect, so that a pass soon waits for the verdict.
"""

from tollgate.base.config import Config
from tollgate.core.model import Build
from tollgate.core.planner import Planner
from tollgate.core.policy import Idle, Memory
from tollgate.core.views import StateView
from tollgate.policy.scouted.chain import SUSPECT_COPIES


class Accuser(Idle):
    def __init__(
        self, config: Config, state: StateView, memory: Memory, *, first: Build, change: int, copies: int
    ) -> None:
        """`first` is the build whose failure makes `change` a suspect."""
        super().__init__(config, state, memory)
        self._state, self._first, self._change, self._copies = state, first, state.changes[change], copies

    def plan(self, planner: Planner) -> None:
        state, first, change = self._state, self._first, self._change
        if change is not state.head or not (first.has_failed_a_test or first.symptoms):
            return
        exact = planner.extend(state.root, change)
        tries, failed, wanted = state.chain_builds(exact), planner.failures(exact), 1
        is_sure = not first.excused and all(each.state != "passed" for each in state.builds_of(change))
        if is_sure or failed or any(each.symptoms and not each.excused for each in tries):
            self._build_behind(planner)
            planner.suspect(exact, 0, self._copies, is_likely=is_sure)
            wanted = 0 if any(each.reason for each in tries) else min(self._copies, SUSPECT_COPIES)
            if failed and planner.reject(failed[0]):
                return
        for _ in range(wanted - sum(each.live for each in state.chain_builds(exact))):
            planner.start(exact, "chain", 0, "it is suspected")

    def _build_behind(self, planner: Planner) -> None:
        state = self._state
        behind = planner.extend(state.root, state.changes[state.queue[1]])
        if not any(each.live or each.state == "passed" for each in state.chain_builds(behind)):
            planner.start(behind, "chain", 1, "it is next if the suspect fails")
