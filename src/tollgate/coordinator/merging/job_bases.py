"""Works out each build's diff for a job that declares `selects_tests`. `core.diffs` has the rule.

Every other job compares with the build's real base, or with what its worker makes of that.
"""

from collections.abc import AsyncIterator, Callable, Set
from itertools import islice
from typing import NamedTuple

from tollgate.core.losses import ci_losses
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.state import State
from tollgate.git.every_file import near_copy
from tollgate.git.merge.folders import Folders, as_file
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.trees import Difference, Entry
from tollgate.packs.declarations import parse_pointer
from tollgate.runtime.turns import Turns

# The control of a suspect that edits more shows every file.
MOST_FILES = 1000
KEPT_DIFFS = 2000


class Diff(NamedTuple):
    # These become `Ticket.bases` and `Ticket.every_file`.
    bases: tuple[str, ...]
    every_file: bool = False


class Work(NamedTuple):
    """What a commit has done since its fork."""

    fork: str
    commit: str


class JobBases:
    def __init__(
        self,
        state: State,
        mirror: Mirror,
        merger: Merger,
        main: Callable[[], Main],
        shared: Callable[[Candidate, Change], Set[str]],
        max_carry: int,
    ) -> None:
        """`shared` gives those of a change's commits that the changes ahead of it have brought already."""
        self._state, self._mirror, self._merger, self._main = state, mirror, merger, main
        self._shared, self._max_carry = shared, max_carry
        # By base, tree, carried work and suspect, the last used last. A proof has dozens of like builds.
        self._made: dict[tuple[str, str, tuple[Work, ...], str | None], Diff] = {}
        self._generation = mirror.generation
        mirror.maintenance.in_use["bases"] = lambda: [each.bases[0] for each in self._made.values()]

    def forget(self) -> None:
        """Drops all that assumes an object to be on disk."""
        self._generation, self._made = self._mirror.generation, {}

    async def diff_of(self, build: Build, tree: str) -> Diff:
        if not self._state.selects_tests or build.may_select or build.is_side_build:
            return Diff((build.base,))
        if self._generation != self._mirror.generation:
            self.forget()
        carried, suspect = await self._carried(build), self._suspect(build)
        key = build.base, tree, carried, suspect
        diff = self._made.pop(key, None) or await self._showing(build, tree, carried, suspect)
        self._made[key] = diff
        if len(self._made) > KEPT_DIFFS:
            del self._made[next(iter(self._made))]
        return Diff(diff.bases, diff.every_file or self._state.has_lost_base(build.subject or build.change))

    async def _carried(self, build: Build) -> tuple[Work, ...]:
        """The work of each change that a pass of this tree could land. After a verdict, it is its own."""
        state, candidate = self._state, self._state.candidates[build.candidate]
        if build.purpose in ("rebuild", "proof", "partner"):
            return (await self._work_of(state.changes[build.change or 0].commit, build),)
        if candidate.void:
            return ()
        steps = [*islice(state.lineage(candidate, state.root.depth), self._max_carry)]
        changes = [state.changes[each.change or 0] for each in steps]
        shared = [*map(self._shared, steps, changes)]
        return tuple([await self._work_of(c.commit, build, s) for c, s in zip(changes, shared, strict=True)])

    async def _work_of(self, commit: str, build: Build, shared: Set[str] = frozenset()) -> Work:
        return Work(await self._merger.fork_of(commit, await self._history_for(build), shared), commit)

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

    async def _showing(self, build: Build, tree: str, carried: tuple[Work, ...], suspect: str | None) -> Diff:
        """The base gets near copies of hidden files, so a selector that hashes contents sees them."""
        objects, turns = self._mirror.objects, Turns()
        base, tested = (Folders(objects, bytes.fromhex(each)) for each in (objects.tree_of(build.base), tree))
        files, every_file = [e for work in carried async for e in self._files_in(work, base, tested)], False
        if suspect:
            suspects = [e async for e in self._files_in(await self._work_of(suspect, build), base, tested)]
            every_file = len(suspects) > MOST_FILES or not all(_is_modified(e, tested) for e in suspects)
            files += suspects[: MOST_FILES + 1]
        edits = dict[bytes, Entry]()
        for edit in files:
            if (present := as_file(tested.entry(edit.path))) == as_file(base.entry(edit.path)):
                if present.id:
                    edits[edit.path] = near_copy(objects, present, _is_no_pointer)
                else:
                    every_file = True
            await turns.take()
        if not edits:
            return Diff((build.base,), every_file)
        made = objects.write_base(await base.write_edited(edits), build.base, "tests", build.planned_at)
        return Diff((made, build.base), every_file)

    async def _files_in(self, work: Work, base: Folders, tested: Folders) -> AsyncIterator[Difference]:
        """The edit of a file that main has moved is given at its new path, where the merge has put it."""
        objects, turns, moves = self._mirror.objects, Turns(), None
        old, new = (bytes.fromhex(objects.tree_of(each)) for each in work)
        for edit in (each for each in objects.differences(old, new) if not each.is_directory):
            paths = [edit.path]
            is_gone = not any(as_file(each.entry(edit.path)).id for each in (base, tested))
            if is_gone and as_file(edit.old).id and as_file(edit.new).id:
                moves = await self._moves(old, base.id) if moves is None else moves
                paths = moves.get(edit.path, paths)
            for path in paths:
                yield edit._replace(path=path)
            await turns.take()

    async def _moves(self, old: bytes, new: bytes) -> dict[bytes, list[bytes]]:
        """Copies count too, since a merge may take any of several like files for the moved one."""
        options = "-r", "-z", "--name-status", "--find-copies", "--diff-filter=RC"
        words = (await self._mirror.git("diff-tree", *options, old.hex(), new.hex())).split(b"\0")
        moves = dict[bytes, list[bytes]]()
        for source, target in zip(words[1::3], words[2::3], strict=True):
            moves.setdefault(source, []).append(target)
        return moves

    async def _history_for(self, build: Build) -> str:
        """A probe is on an earlier main. Its partner has landed since, and so has no fork from today's."""
        history, candidate = self._main().history, self._state.candidates.get(build.candidate)
        if candidate and candidate.probe:
            return await self._mirror.squashes.history_of(candidate.probe.onto, history)
        return history


def _is_modified(edit: Difference, tested: Folders) -> bool:
    """No path of a control's tree leads a selector to what a new or deleted file affects."""
    return all(as_file(each).id for each in (edit.old, edit.new, tested.entry(edit.path)))


def _is_no_pointer(content: bytes) -> bool:
    """Git finds an LFS file modified if its pointer is spelled another way, and won't leave that commit."""
    return parse_pointer(content) is None
