"""Finds the quarantined tests that a build must not excuse, since it holds an unlanded edit of their files.

It compares the trees that were really merged, so neither the size of a change nor a rename on main hides an
edit. Each stretch of the chain is compared once, however many builds stand on it.
"""

import stat
from collections.abc import Iterable, Sequence
from itertools import chain

from msgspec.structs import replace

from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.effects import Dispatch
from tollgate.core.gate import Gate
from tollgate.core.model import Build, Candidate
from tollgate.core.quarantine.lists import still_holds
from tollgate.core.quarantine.model import Withheld
from tollgate.core.quarantine.own_files import Owners, OwnFiles
from tollgate.git.merge.folders import Folders
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.path_check import MOST_PATHS
from tollgate.git.objects import Objects
from tollgate.git.trees import SUBMODULE, Entry
from tollgate.runtime.turns import Turns

# Other builds wait meanwhile, so these keep a comparison to about a second. An edit of more files counts for
# every test, and one of more bytes for every test that is known by a word. Each word is a search of its own.
MOST_FILES, MOST_READ_BYTES, MOST_SEARCHED_BYTES = 20_000, 32 * 2**20, 2**30
KEPT_LISTS, KEPT_ANSWERS = 4, 50_000

# By test, the last change that edits its file.
Editors = dict[str, int]


def missing_from(objects: Objects, tree: str, paths: Iterable[str]) -> list[str]:
    folders = Folders(objects, bytes.fromhex(tree))
    return [path for path in paths if not folders.entry(path.encode()).id]


class Edits:
    """For one version of the list."""

    def __init__(self, owners: Owners, mirror: Mirror) -> None:
        self._owners, self._mirror, self._turns = owners, mirror, Turns()
        # By candidate. Some of these changes may have landed since.
        self.editors: dict[int, Editors] = {}
        self._of_blob: dict[bytes, set[str]] = {}
        self._lost: tuple[str, set[str]] = ("", set())

    def lost_on(self, main: str) -> set[str]:
        """The tests with a named file that this tree lacks. It has moved, and nobody has said where."""
        if self._lost[0] != main:
            gone = missing_from(self._mirror.objects, main, self._owners.named)
            self._lost = main, {test for path in gone for test in self._owners.named[path]}
        return self._lost[1]

    async def between(self, old: str, new: str, also: Iterable[str] = ()) -> set[str]:
        """The tests whose own files differ, or are among the paths in `also`."""
        objects, found, trees = self._mirror.objects, set[str](), [bytes.fromhex(old), bytes.fromhex(new)]
        edits = (each for each in objects.differences(*trees) if not each.is_directory)
        differing = ((each.path.decode(errors="replace"), [each.old, each.new]) for each in edits)
        tested = Folders(objects, trees[1])
        others = ((path, [tested.entry(path.encode())]) for path in also)
        bytes_left = min(MOST_READ_BYTES, MOST_SEARCHED_BYTES // max(1, self._owners.word_count))
        for count, (path, entries) in enumerate(chain(differing, others)):
            # The leader does not look inside a submodule.
            if count >= MOST_FILES or any(each.mode == SUBMODULE for each in entries):
                return set(self._owners.tests)
            found |= self._owners.of_path(path)
            for entry in entries if not found >= self._owners.found_by_content else ():
                if stat.S_ISREG(entry.mode):
                    bytes_left -= objects.size_of(entry.id)
                    found |= self._in(entry) if bytes_left >= 0 else self._owners.found_by_content
            await self._turns.take()
        return found

    def _in(self, entry: Entry) -> set[str]:
        if (tests := self._of_blob.get(entry.id)) is None:
            if len(self._of_blob) > KEPT_ANSWERS:
                self._of_blob.clear()
            tests = self._of_blob[entry.id] = self._owners.of_content(self._mirror.objects.read(entry.id))
        return tests


class QuarantinedTests:
    def __init__(self, engine: Engine, mirror: Mirror, assembler: Assembler) -> None:
        self._engine, self._state, self._mirror, self._assembler = engine, engine.state, mirror, assembler
        # By version, the last used last.
        self._edits: dict[str, Edits] = {}

    async def given_to(self, build: Build, dispatch: Dispatch) -> Dispatch:
        """Puts what is withheld on record. That stands, even if the build is dispatched again."""
        quarantine = self._state.quarantine
        if not (build.quarantine and quarantine.knows(build.quarantine)):
            return dispatch
        # A spare build was planned with its verdict's.
        if not build.is_spare and (withheld := await self._withheld(build, dispatch.tree)):
            self._engine.submit(Gate.tests_withheld, build.id, withheld)
        return replace(dispatch, quarantined=quarantine.names(build.quarantine, build.withheld))

    async def given_to_side(self, base: str, dispatch: Dispatch) -> Dispatch:
        """A side build decides nothing, so it gets today's list, and the record says nothing of that."""
        quarantine, onto = self._state.quarantine, self._mirror.objects.tree_of(base)
        if not quarantine.version:
            return dispatch
        edits, names = self._edits_for(quarantine.version), quarantine.names(quarantine.version, ())
        withheld = await edits.between(onto, dispatch.tree) | edits.lost_on(onto)
        return replace(dispatch, quarantined=tuple(test for test in names if test not in withheld))

    def missing_on_main(self, paths: Sequence[str]) -> list[str] | None:
        if paths and not self._assembler.main:
            return None
        return missing_from(self._mirror.objects, self._main_tree(), paths) if paths else []

    def defining_file(self, test: str) -> tuple[str, ...]:
        """The one that its name gives, if main shows that it is defined there. Namesakes then don't count."""
        own, objects = OwnFiles.of(test, ()), self._mirror.objects
        if not (own.anywhere and own.anywhere.endswith(".py") and own.words and self._assembler.main):
            return ()
        entry = Folders(objects, bytes.fromhex(self._main_tree())).entry(own.anywhere.encode())
        is_readable = stat.S_ISREG(entry.mode) and objects.size_of(entry.id) <= MOST_READ_BYTES
        return (own.anywhere,) if is_readable and own.words[0].encode() in objects.read(entry.id) else ()

    def _edits_for(self, version: str) -> Edits:
        edits = self._edits.pop(version, None)
        self._edits[version] = edits = edits or Edits(
            Owners(self._state.quarantine.listings[version]), self._mirror
        )
        if len(self._edits) > KEPT_LISTS:
            del self._edits[next(iter(self._edits))]
        if len(edits.editors) > KEPT_ANSWERS:
            edits.editors = {}
        return edits

    async def _withheld(self, build: Build, tree: str) -> tuple[Withheld, ...]:
        state, edits = self._state, self._edits_for(build.quarantine)
        candidate, main = state.candidates[build.candidate], self._main_tree()
        editors = await self._editors(edits, candidate, tree, main)
        found = (Withheld(*each) for each in editors.items())
        # A void scout may hold a change that has failed since.
        unlanded = {each.test: each for each in found if candidate.void or still_holds(state, each)}
        return tuple(sorted((unlanded | {test: Withheld(test, 0) for test in edits.lost_on(main)}).values()))

    def _main_tree(self) -> str:
        return self._mirror.objects.tree_of(self._assembler.require_main().commit)

    async def _editors(self, edits: Edits, candidate: Candidate, tree: str, main: str) -> Editors:
        """Goes up to the nearest answer, or to main, and comes back by the trees that are saved."""
        way, editors, last = list[tuple[Candidate, str | None]](), Editors(), main
        for step in self._state.lineage(candidate, self._state.root.depth):
            saved = tree if step is candidate else self._assembler.saved_tree(step.id)
            if saved and step.id in edits.editors:
                editors, last = edits.editors[step.id], saved
                break
            way.append((step, saved))
        if not way and candidate.void and last != tree:
            # Main has moved past it on another branch.
            way.append((candidate, tree))
        stretch = list[Candidate]()
        for step, saved in reversed(way):
            stretch.append(step)
            if saved:
                more = await self._editors_in(edits, stretch, last, saved)
                editors = edits.editors[step.id] = editors | more if more else editors
                stretch, last = [], saved
        return editors

    async def _editors_in(self, edits: Edits, stretch: Sequence[Candidate], old: str, new: str) -> Editors:
        """Each change's own paths count too, since a later one may undo its edit. They may be a sample."""
        changes = [*filter(None, (self._state.changes.get(each.change or 0) for each in stretch))]
        paths = (path for each in changes for path in each.paths) if len(stretch) > 1 else ()
        tests = await edits.between(old, new, paths)
        half = len(stretch) // 2
        may_hide_one = any(len(each.paths) >= MOST_PATHS for each in changes)
        if (tests or may_hide_one) and half and not stretch[-1].void:
            middle = stretch[half - 1]
            if not middle.void and (tree := await self._assembler.tree_of(middle.id)):
                earlier = await self._editors_in(edits, stretch[:half], old, tree)
                return earlier | await self._editors_in(edits, stretch[half:], tree, new)
        return dict.fromkeys(tests, stretch[-1].change or 0)
