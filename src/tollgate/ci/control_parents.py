"""Makes the parent of a control's commit, so that a CI which selects tests by a diff runs the suspect's.

    an earlier commit of main ── the made parent ── the control

The diff from the parent shows the suspect's paths, as a control's base does on a worker. The diff from the
merge base with main shows those of them that main has edited lately.
"""

from collections.abc import Callable

from tollgate.core.model import Build, Change
from tollgate.core.state import State
from tollgate.core.verdicts import ci_losses
from tollgate.git.merge import selection
from tollgate.git.merge.merger import Merger
from tollgate.git.merge.moves import Moves
from tollgate.git.mirror.mirror import Main, Mirror

# A push sends again all that main has changed since that earlier commit.
MOST_COMMITS_BACK = 200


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
        shown = (await selection.touched_between(objects, base, made)).files
        before = await self._before_last_edits(base, {*shown})
        return objects.write_commit(
            objects.tree_of(made), [before], "A base that selects a suspect's tests\n"
        )

    def _suspects(self, control: Build) -> list[Change]:
        """A build of bare main serves every open ladder, and the first change if that has lost a build."""
        state, ids = self._state, [control.subject]
        if not control.subject and control.is_of_ladder:
            ids = [state.candidates[each].change for each in state.ladders]
        elif not control.subject and state.head and ci_losses.has_lost_a_run(state, state.head):
            # The parent holds its files, so the host would refuse that if it has refused the change's builds.
            ids = [state.head.id]
        return [change for id in ids if (change := state.changes.get(id or 0)) and change.state == "queued"]

    async def _before_last_edits(self, base: str, paths: set[bytes]) -> str:
        listing = await self._mirror.git(
            *("log", "--first-parent", "-m", "--no-renames", "--name-only", "-z", "--format=%x00/%P"),
            *(f"--max-count={MOST_COMMITS_BACK}", base, "--"),
        )
        # No path begins with a slash.
        for commit in listing.split(b"\0/")[1:]:
            parents, _, names = commit.partition(b"\0")
            if parents and (edited := paths.intersection(names.removeprefix(b"\n").split(b"\0"))):
                base, paths = parents.split()[0].decode(), paths - edited
        return base
