"""Makes the parent of a control's commit, so that a CI which selects tests by a diff runs the suspect's.

    the control's base ── the made parent ── the control

The diff from the parent shows the suspect's paths, as a control's base does on a worker. The control
has all of its base's history, which a CI may need, as for `git describe`.
"""

from collections.abc import Callable

from tollgate.core.model import Build, Change
from tollgate.core.state import State
from tollgate.core.verdicts import ci_losses
from tollgate.git.merge import selection
from tollgate.git.merge.merger import Merger
from tollgate.git.merge.moves import Moves
from tollgate.git.mirror.mirror import Main, Mirror


class ControlParents:
    def __init__(
        self, state: State, mirror: Mirror, merger: Merger, require_main: Callable[[], Main]
    ) -> None:
        self._state, self._mirror, self._merger, self._require_main = state, mirror, merger, require_main
        self._moves = Moves(mirror)

    async def make(self, control: Build, tree: str, base: str) -> str:
        objects, made = self._mirror.objects, base
        for suspect in self._suspects(control):
            fork = await self._merger.fork_of(suspect.commit, self._require_main().history)
            made = await selection.write_base(
                objects, self._moves, made, tree, suspect.commit, fork, control.planned_at
            )
        if made == base:
            return base
        return objects.write_commit(objects.tree_of(made), [base], "A base that selects a suspect's tests\n")

    def _suspects(self, control: Build) -> list[Change]:
        """A build of bare main serves every open ladder, and the first change if that has lost a build."""
        state, ids = self._state, [control.subject]
        if not control.subject and control.is_of_ladder:
            ids = [state.candidates[each].change for each in state.ladders]
        elif not control.subject and state.head and ci_losses.has_lost_a_run(state, state.head):
            # The parent holds its files, so the host would refuse that if it has refused the change's builds.
            ids = [state.head.id]
        return [change for id in ids if (change := state.changes.get(id or 0)) and change.state == "queued"]
