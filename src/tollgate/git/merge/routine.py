"""Makes the routine merges, hundreds at a time, in a `Sidecar`: they would take a third of the leader's core.

A merge is routine if it is trivial, or if git has only to merge a few files and does so quickly and cleanly.
Whatever else happens, the step is just not made, and the `Merger` takes it to git by itself.
"""

import asyncio
import contextlib
import time
import traceback
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from tollgate.git.command import GitFailed, read_loose, write_loose, write_stand_in
from tollgate.git.merge.in_memory import ATTRIBUTES, REMEMBERED, Drafts, FileMerge, NeedsGit, TrivialMerges
from tollgate.git.merge.merge_process import MergeProcess
from tollgate.git.reader import TreeReader, WrongContent
from tollgate.git.trees import differences

# It then leaves the other steps, since a more urgent one may be waiting.
RUN_SECONDS = 0.25
GIT_SECONDS = 2.0
READ_AHEAD = 32
# A larger change is assumed to touch the attribute files.
MOST_COMPARED = 1000


class Step(NamedTuple):
    """Merges `commit`, whose merge base is `base`. Both come with their trees."""

    # A tree on disk, or the number of an earlier step.
    onto: str | int
    # A tree on disk has this folder with its attribute files, if there is one yet.
    work_tree: Path | None
    base: str
    base_tree: str
    commit: str
    tree: str
    must_save: bool
    # The names that lead to a file, of which the outcome is to tell.
    watched: tuple[bytes, ...] = ()


class Outcome(NamedTuple):
    # Empty if it was not made.
    tree: str = ""
    is_saved: bool = False
    alters_attributes: bool = False
    # These files had to go to git, if nothing else stood in the way.
    files: tuple[FileMerge, ...] = ()
    # Why one of its trees could not be read. Git checks no hash, so it must not be given that merge.
    damage: str = ""
    # The watched entry, as it stands in the new tree. If that could not be told, the tree is saved.
    watched: bytes | None = None


@dataclass
class _Future:
    tree: bytes
    work_tree: Path | None
    drafts: Drafts = field(default_factory=dict)


class RoutineMerges:
    def __init__(self, git_dir: Path) -> None:
        self._git_dir, self._reader = git_dir, TreeReader(git_dir)
        self._trivial = TrivialMerges(self._reader.read_tree, lambda id, text: self._write("blob", id, text))
        self._git: MergeProcess | None = None
        # Two futures differ in few directories, so most of what a merge gives is on disk already.
        self._written: set[bytes] = set()
        self._sweeps, self._damage = 0, dict[Step, str]()
        self._alters_attributes = lru_cache(REMEMBERED)(self._differ_in_attributes)

    async def run(self, steps: Sequence[Step], sweeps: int) -> list[Outcome]:
        """It also saves what a step that it could not make was to go onto. `sweeps` is the mirror's count."""
        if sweeps != self._sweeps:
            self._sweeps, self._written = sweeps, set()
        self._reader.renew()
        self._damage.clear()
        made, files = dict[int, _Future](), dict[int, list[FileMerge]]()
        stop_at = time.monotonic() + RUN_SECONDS
        for number, step in enumerate(steps):
            start = step.onto
            onto = (
                made.get(start) if isinstance(start, int) else _Future(bytes.fromhex(start), step.work_tree)
            )
            has_time = not made or time.monotonic() < stop_at
            if onto and has_time and number % READ_AHEAD == 0:
                self._compare_ahead(steps[number : number + READ_AHEAD])
            if onto and has_time and (future := await self._try(onto, step, files.setdefault(number, []))):
                made[number] = future
            if onto and (step.must_save or number not in made):
                self._save(made.get(number, onto))
        return [self._outcome(step, made.get(n), files.get(n, [])) for n, step in enumerate(steps)]

    def _compare_ahead(self, steps: Sequence[Step]) -> None:
        pairs = ((bytes.fromhex(each.base_tree), bytes.fromhex(each.tree)) for each in steps)
        # The step whose tree can't be read meets that again, and says so.
        with contextlib.suppress(GitFailed, OSError):
            self._trivial.compare_ahead(pairs, self._reader.read_ahead)

    def _differ_in_attributes(self, base: str, theirs: str) -> bool:
        may_differ = self._trivial.may_alter_attributes(bytes.fromhex(base), bytes.fromhex(theirs))
        return may_differ and differ_in_attributes(self._reader.read_tree, base, theirs)

    def _outcome(self, step: Step, made: _Future | None, files: list[FileMerge]) -> Outcome:
        if not made:
            return Outcome(files=(*files,), damage=self._damage.get(step, ""))
        alters = self._alters_attributes(step.base_tree, step.tree)
        watched = None
        try:
            watched = self._trivial.entry_at(made.tree, made.drafts, step.watched) if step.watched else None
        except (NeedsGit, GitFailed, OSError):
            self._save(made)
        return Outcome(made.tree.hex(), not made.drafts, alters, (*files,), watched=watched)

    async def _try(self, onto: _Future, step: Step, files: list[FileMerge]) -> _Future | None:
        """Fills in `files`, as in an `Outcome`."""
        base, theirs = bytes.fromhex(step.base_tree), bytes.fromhex(step.tree)
        try:
            work_tree = None if self._alters_attributes(step.base_tree, step.tree) else onto.work_tree
            try:
                tree, drafts = self._trivial.merge(base, onto.tree, theirs, onto.drafts)
                return _Future(tree, work_tree, drafts)
            except NeedsGit as obstacle:
                files += obstacle.files
            if files and onto.work_tree and (tree := await self._by_git(onto, step, onto.work_tree)):
                self._trivial.learn(files, tree, lambda id: read_loose(self._git_dir, "blob", id))
                return _Future(tree, work_tree)
        except WrongContent as error:
            self._damage[step] = str(error)
        except (GitFailed, OSError):
            pass
        except Exception:
            traceback.print_exc()
        return None

    async def _by_git(self, onto: _Future, step: Step, work_tree: Path) -> bytes:
        """Empty unless it is clean."""
        self._save(onto)
        stand_in = write_stand_in(self._git_dir, onto.tree.hex(), [step.base])
        git, self._git = self._git, None
        if git and (git.is_spent or git.work_tree != work_tree):
            await git.stop()
            git = None
        git = git or MergeProcess(self._git_dir, work_tree)
        try:
            async with asyncio.timeout(GIT_SECONDS):
                attempt = await git.ask(stand_in, step.commit)
        except BaseException:
            await git.stop()
            raise
        self._git = git
        # Git 2.39 takes a missing root tree for an empty one. Then each of the files would conflict.
        return bytes.fromhex(attempt.tree) if attempt.is_clean else b""

    def _save(self, future: _Future) -> None:
        for draft in future.drafts.values():
            self._write("tree", draft.id, draft.content)
            self._trivial.keep(draft.id, draft.entries)
        future.drafts = {}

    def _write(self, kind: str, id: bytes, content: bytes) -> None:
        if id not in self._written:
            write_loose(self._git_dir, kind, content)
            self._written.add(id)


def differ_in_attributes(read_tree: Callable[[bytes], bytes], *trees: str) -> bool:
    names = [each.name for each in islice(differences(read_tree, *map(bytes.fromhex, trees)), MOST_COMPARED)]
    return ATTRIBUTES in names or len(names) == MOST_COMPARED
