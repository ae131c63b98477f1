"""What follows from the state, kept at hand so that no event has to search it. None of it is stored."""

from collections import Counter
from collections.abc import Hashable
from typing import TypeVar

from tollgate.core.model import Build

Key = TypeVar("Key", bound=Hashable)


class Indexes:
    def __init__(self) -> None:
        # How many of the state's builds have each tree, and each depth of base.
        self.trees, self.bases = Counter[str | None](), Counter[int]()
        # The trees that may have no build left.
        self.unbuilt: set[str | None] = set()
        # Those of the kind `main`, oldest first.
        self.main_builds: dict[int, Build] = {}
        # The live builds whose candidates may have become void, or main, since the ledger last looked.
        self.upset_builds: set[int] = set()
        # The builds that were excused since the gate last looked.
        self.excused: list[Build] = []
        self.ladders_dropped = 0

    def add(self, build: Build, tree: str | None) -> None:
        self.trees[tree] += 1
        self.bases[build.base_depth] += 1
        if build.kind == "main":
            self.main_builds[build.id] = build

    def remove(self, build: Build, tree: str | None) -> None:
        self._leave(tree)
        _count_down(self.bases, build.base_depth)
        self.main_builds.pop(build.id, None)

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
