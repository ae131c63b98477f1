"""Finds the quarantined tests that a build must not excuse, since it holds an unlanded edit of their files.

It compares the trees that were really merged, so neither the size of a change nor a rename on main hides an
edit. Each stretch of the chain is compared once, however many builds stand on it.
"""

import asyncio
import re
import stat
from collections.abc import Container, Iterable, Iterator, Sequence
from itertools import chain

from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.base.wording import listed
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.effects import Dispatch
from tollgate.core.gate import Gate
from tollgate.core.model import MOST_PATHS, Build, Candidate
from tollgate.core.quarantine.lists import still_holds
from tollgate.core.quarantine.model import Listing, Withheld
from tollgate.core.quarantine.own_files import PROSE, Owners, OwnFiles
from tollgate.git.command import GitFailed
from tollgate.git.merge.folders import Folders
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.objects import Objects
from tollgate.git.trees import SUBMODULE, Entry
from tollgate.runtime.turns import Turns

# Other builds wait meanwhile, so these keep a comparison to about a second. An edit of more files counts for
# every test, and one of more bytes for every test that is known by a word. Each word is a search of its own.
MOST_FILES, MOST_READ_BYTES, MOST_SEARCHED_BYTES = 20_000, 32 * 2**20, 2**30
KEPT_LISTS, KEPT_ANSWERS = 4, 50_000
# An admin waits for it.
SEARCH_SECONDS = 10.0

# By test, the last change that edits its file.
Editors = dict[str, int]


def missing_from(objects: Objects, tree: str, paths: Iterable[str]) -> list[str]:
    folders = Folders(objects, bytes.fromhex(tree))
    return [path for path in paths if not folders.entry(path.encode()).id]


def _ending_with(ending: bytes, paths: bytes) -> Iterator[bytes]:
    """Each of the `paths` ends with a NUL. To split half a million would hold the event loop up."""
    for found in re.finditer(re.escape(ending + b"\0"), paths):
        path = paths[paths.rfind(b"\0", 0, found.start()) + 1 : found.end() - 1]
        if (b"/" + path).endswith(b"/" + ending):
            yield path


class Edits:
    """Knows which changes edit the quarantined tests' files, for one version of the list."""

    def __init__(self, owners: Owners, mirror: Mirror) -> None:
        self._owners, self._mirror, self._turns = owners, mirror, Turns()
        # Each key is a candidate. Some of its changes may have landed since.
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
                    spelled = self._in(entry) if bytes_left >= 0 else self._owners.found_by_content
                    found |= self._owners.defined_by(path, spelled)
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
        if not (listing := quarantine.listings.get(build.quarantine)):
            return dispatch
        # A spare build was planned with its verdict's.
        if not build.is_spare and (withheld := await self._withheld(build, dispatch.tree)):
            self._engine.submit(Gate.tests_withheld, build.id, withheld)
        return self._with(dispatch, listing, {each.test for each in build.withheld})

    async def given_to_side(self, base: str, dispatch: Dispatch) -> Dispatch:
        """A side build decides nothing, so it gets today's list, and the record says nothing of that."""
        quarantine, onto = self._state.quarantine, self._mirror.objects.tree_of(base)
        if not quarantine.version:
            return dispatch
        edits, listing = self._edits_for(quarantine.version), quarantine.listings[quarantine.version]
        withheld = await edits.between(onto, dispatch.tree) | edits.lost_on(onto)
        return self._with(dispatch, listing, withheld)

    def missing_on_main(self, paths: Sequence[str]) -> list[str] | None:
        if paths and not self._assembler.main:
            return None
        return missing_from(self._mirror.objects, self._main_tree(), paths) if paths else []

    async def files_for(self, test: str, named: tuple[str, ...]) -> tuple[str, ...]:
        """Those of a new order. A Python test gets the one file of main that its name can mean."""
        own, objects = OwnFiles.of(test, ()), self._mirror.objects
        module = own.anywhere if own.anywhere and own.anywhere.endswith(".py") else None
        if not (module or named):
            if own.ignores_case:
                await self._require_spelled(own.words)
            return ()
        main = self._main_tree()
        if missing := missing_from(objects, main, named):
            raise Conflict(f"main has no file or folder {listed(missing)}: give paths from its root")
        paths = (await self._mirror.git("ls-tree", "-r", "-z", "--name-only", main)) if module else b""
        found = [*_ending_with((module or "").encode(), paths)]
        modules = [each.decode(errors="replace") for each in found]
        if not modules or any(f"{path}/".startswith(f"{each}/") for path in modules for each in named):
            return named
        if len(modules) > 1:
            raise Conflict(f"that name may mean a test in {listed(modules)}: say which with --file")
        entry = Folders(objects, bytes.fromhex(main)).entry(found[0])
        is_readable = stat.S_ISREG(entry.mode) and objects.size_of(entry.id) <= MOST_READ_BYTES
        is_elsewhere = own.words and not (is_readable and own.words[0].encode() in objects.read(entry.id))
        # With no files, each that defines a function of that name counts.
        return () if is_elsewhere and not named else tuple(sorted({*named, *modules}))

    async def _require_spelled(self, words: Sequence[str]) -> None:
        """In a name of no known form, only its words lead to the test's file."""
        search = ("grep", "--quiet", "-iFI", "--all-match", *(f"-e{word}" for word in words))
        try:
            async with asyncio.timeout(SEARCH_SECONDS):
                await self._mirror.git(*search, self._main_tree(), "--", *(f":!*{each}" for each in PROSE))
        except (GitFailed, TimeoutError):
            raise Conflict(
                "found no file of main that has every word of that name: say which defines it with --file"
            ) from None

    def _with(self, dispatch: Dispatch, listing: Listing, withheld: Container[str]) -> Dispatch:
        given = {test: files for test, files in listing.items() if test not in withheld}
        pinned = ((test, files) for test, files in given.items() if files and ".py" in test)
        return replace(dispatch, quarantined=tuple(given), quarantined_files=tuple(pinned))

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
