"""What follows from the state, kept at hand so that no event has to search it. None of it is stored."""

from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Hashable
from typing import TypeVar

from tollgate.core.id_sets import IdSet
from tollgate.core.model import Base, Build, Candidate

Key = TypeVar("Key", bound=Hashable)


class Indexes:
    def __init__(self) -> None:
        # How many of the state's builds have each tree, and each depth of base.
        self.trees, self.bases = Counter[str | None](), Counter[int]()
        # The trees that may have no build left.
        self.unbuilt: set[str | None] = set()
        # Those of the kind `main`, oldest first.
        self.main_builds: dict[int, Build] = {}
        # Those of the kind `chain`, by candidate, oldest first.
        self.chain_builds: dict[int, tuple[Build, ...]] = {}
        # The live builds whose candidates may have become void, or main, since the ledger last looked.
        self.upset_builds: set[int] = set()
        # The builds that were excused since the gate last looked.
        self.excused: list[Build] = []
        # The root's builds that test main, with what its list of builds was like then.
        self.tests_of_main: tuple[tuple[int, ...], list[Build]] = ((), [])
        self.ladders_dropped = 0
        self.queued = IdSet()
        # For each of `State.failed_bases`: the places of its changes, in order.
        self.failed_places: dict[Base, list[int]] = {}
        # By candidate, what earlier walks towards the root have found. See `State.held`, `State.runs` and
        # `apply_bases.bind`.
        self.held: dict[int, IdSet] = {}
        self.rows: dict[int, tuple[int, Candidate]] = {}
        self.bound: dict[int, tuple[Base, Candidate]] = {}
        # By candidate: the chain builds on top of it that had passed. Each new pass empties this.
        self.passed_on_top: dict[int, list[int]] = {}

    def forget(self, candidate: int) -> None:
        for found in (self.held, self.rows, self.bound, self.passed_on_top):
            found.pop(candidate, None)

    def rebase(self, place: int, old: Base | None, new: Base | None) -> None:
        if old:
            places = self.failed_places[old]
            del places[bisect_left(places, place)]
            if not places:
                del self.failed_places[old]
        if new:
            insort(self.failed_places.setdefault(new, []), place)

    def add(self, build: Build, tree: str | None) -> None:
        self.trees[tree] += 1
        self.bases[build.base_depth] += 1
        if build.kind == "main":
            self.main_builds[build.id] = build
        elif build.kind == "chain":
            self.chain_builds[build.candidate] = (*self.chain_builds.get(build.candidate, ()), build)

    def remove(self, build: Build, tree: str | None) -> None:
        self._leave(tree)
        _count_down(self.bases, build.base_depth)
        self.main_builds.pop(build.id, None)
        if others := tuple(each for each in self.chain_builds.pop(build.candidate, ()) if each is not build):
            self.chain_builds[build.candidate] = others

    def move(self, old_tree: str | None, new_tree: str | None) -> None:
        """For one build."""
        self._leave(old_tree)
        self.trees[new_tree] += 1

    def _leave(self, tree: str | None) -> None:
        _count_down(self.trees, tree)
        self.unbuilt.add(tree)


def _count_down(counts: Counter[Key], key: Key) -> None:
    counts[key] -= 1
    if not counts[key]:
        del counts[key]
