"""Works out each build's diff for a job that declares `selects_tests`. `core.diffs` has the rule.

Every other job compares with the build's real base, or with what its worker makes of that.
"""

from collections.abc import Callable
from typing import NamedTuple

from tollgate.core.model import Build
from tollgate.core.state import State
from tollgate.core.verdicts import ci_losses
from tollgate.git.every_file import near_copy
from tollgate.git.merge.folders import Folders, as_file
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.trees import Entry
from tollgate.runtime.turns import Turns

# The control of a suspect that edits more shows every file.
MOST_FILES = 1000
KEPT_DIFFS = 2000


class Diff(NamedTuple):
    # As `Ticket.bases` and `Ticket.every_file`.
    bases: tuple[str, ...]
    every_file: bool = False


class JobBases:
    def __init__(self, state: State, mirror: Mirror, merger: Merger, main: Callable[[], Main]) -> None:
        self._state, self._mirror, self._merger, self._main = state, mirror, merger, main
        # By base, tree and suspect, the last used last. A proof has dozens of controls that are alike.
        self._made: dict[tuple[str, str, str], Diff] = {}
        self._generation = mirror.generation
        mirror.maintenance.in_use["bases"] = lambda: [each.bases[0] for each in self._made.values()]

    def forget(self) -> None:
        """Drops all that assumes an object to be on disk."""
        self._generation, self._made = self._mirror.generation, {}

    async def diff_of(self, build: Build, tree: str) -> Diff:
        if not (self._state.selects_tests and (suspect := self._suspect(build))):
            return Diff((build.base,))
        if self._generation != self._mirror.generation:
            self.forget()
        key = build.base, tree, suspect
        diff = self._made.pop(key, None) or await self._showing(build, tree, suspect)
        self._made[key] = diff
        if len(self._made) > KEPT_DIFFS:
            del self._made[next(iter(self._made))]
        return diff

    def _suspect(self, build: Build) -> str | None:
        """The commit whose tests the build runs without it."""
        state = self._state
        if (candidate := state.candidates.get(build.candidate)) and candidate.probe:
            return candidate.probe.also_selects
        if subject := state.changes.get(build.subject or 0):
            return subject.commit
        # On a CI, a build of bare main is the control for a run that the first change has lost.
        if build.kind == "main" and state.awaited and ci_losses.has_lost_a_run(state, state.awaited):
            return state.awaited.commit
        return None

    async def _showing(self, build: Build, tree: str, suspect: str) -> Diff:
        """The base gets near copies of the suspect's files, so a selector that hashes contents sees them."""
        objects, turns = self._mirror.objects, Turns()
        fork = await self._merger.fork_of(suspect, await self._history_for(build))
        base, tested, old, new = (
            Folders(objects, bytes.fromhex(each))
            for each in (objects.tree_of(build.base), tree, objects.tree_of(fork), objects.tree_of(suspect))
        )
        edits, every_file = dict[bytes, Entry](), False
        files = (each for each in objects.differences(old.id, new.id) if not each.is_directory)
        for count, edit in enumerate(files):
            if count == MOST_FILES:
                every_file = True
                break
            present = as_file(tested.entry(edit.path))
            # No path of this tree leads a selector to what a new, deleted or since moved file affects.
            every_file |= not (present.id and as_file(edit.old).id and as_file(edit.new).id)
            if present.id and present == base.entry(edit.path):
                edits[edit.path] = near_copy(objects, present)
            await turns.take()
        if not edits:
            return Diff((build.base,), every_file)
        made = objects.write_base(await base.write_edited(edits), build.base, "tests", build.planned_at)
        return Diff((made, build.base), every_file)

    async def _history_for(self, build: Build) -> str:
        """A probe is on an earlier main. Its partner has landed since, and so has no fork from today's."""
        history, candidate = self._main().history, self._state.candidates.get(build.candidate)
        if candidate and candidate.probe:
            return await self._mirror.squashes.history_of(candidate.probe.onto, history)
        return history
