"""What follows from the state, kept at hand so that no event has to search it. None of it is stored."""

from collections import Counter
from collections.abc import Hashable
from typing import TypeVar

from tollgate.core import rising_ids
from tollgate.core.appeals.model import Appeal
from tollgate.core.appeals.work import OpenWork
from tollgate.core.model import Build, Candidate, Change

Key = TypeVar("Key", bound=Hashable)


class Indexes:
    def __init__(self) -> None:
        # These count the state's builds by tree, and by the depth of their base.
        self.trees, self.bases = Counter[str | None](), Counter[int]()
        # These trees may have no build left.
        self.unbuilt: set[str | None] = set()
        # It has the builds of the kind `main`, oldest first.
        self.main_builds: dict[int, Build] = {}
        # It has the chain builds of each candidate, oldest first.
        self.chain_builds: dict[int, tuple[Build, ...]] = {}
        # The candidates of these live builds may have become void, or main, since the ledger last looked.
        self.builds_to_review: set[int] = set()
        # These builds were excused since the gate last looked.
        self.excused: list[Build] = []
        # It caches the root's builds that test main, with what the root's list of builds was like then.
        self.tests_of_main: tuple[tuple[int, ...], list[Build]] = ((), [])
        # Each commit maps to its changes that are queued, and to those that have ended.
        self.queued: dict[str, set[int]] = {}
        self.ended: dict[str, set[int]] = {}
        # It caches by candidate what earlier walks towards the root have found. See `State.runs`.
        self.rows: dict[int, tuple[int, Candidate]] = {}
        # Each candidate that has asked maps to the chain builds on top of it that have passed.
        self.passed_on_top: dict[int, list[int]] = {}
        # Some build of each of these changes has failed a test or gone silent. No other has a failure to
        # tally.
        self.with_failures: set[int | None] = set()
        self.open_work = OpenWork()
        # A commit maps to the changes that cover it and have an appeal, oldest appeal first.
        self.appealed_holders: dict[str, list[int]] = {}
        # These changes have won their appeals.
        self.won_appeals: set[int] = set()
        # The verdicts on these are pending, and their appeals are not yet won. They are oldest first.
        self.pending_appeals: dict[int, None] = {}
        # The appeals of these have opened, moved on or closed since the gate last looked.
        self.changed_appeals: set[int] = set()
        # So many changes of each class are queued.
        self.in_class = Counter[str]()

    def add_queued(self, change: Change) -> None:
        self.queued.setdefault(change.commit, set()).add(change.id)
        self.open_work.add(change)
        if change.member:
            self.in_class[change.member.name] += 1

    def remove_queued(self, change: Change) -> None:
        if others := self.queued.pop(change.commit) - {change.id}:
            self.queued[change.commit] = others
        self.open_work.remove(change)
        if change.member:
            self.in_class[change.member.name] -= 1

    def add_appeal(self, change: Change, appeal: Appeal) -> None:
        self.open_work.add(change)
        for commit in change.covers:
            self.appealed_holders.setdefault(commit, []).append(change.id)
        if appeal.tree and change.confirmation == "pending":
            self.pending_appeals[change.id] = None
        self.note_appeal(change.id, appeal)

    def note_appeal(self, change: int, appeal: Appeal) -> None:
        self.changed_appeals.add(change)
        if appeal.is_won:
            self.won_appeals.add(change)
            self.pending_appeals.pop(change, None)

    def remove_appeal(self, change: Change) -> None:
        self.open_work.remove(change)
        for commit in change.covers:
            rising_ids.discard(self.appealed_holders[commit], change.id)
            if not self.appealed_holders[commit]:
                del self.appealed_holders[commit]
        self.won_appeals.discard(change.id)
        self.pending_appeals.pop(change.id, None)
        self.changed_appeals.add(change.id)

    def forget(self, candidate: int) -> None:
        for found in (self.rows, self.passed_on_top):
            found.pop(candidate, None)

    def add_ended(self, change: Change) -> None:
        self.ended.setdefault(change.commit, set()).add(change.id)

    def remove_ended(self, change: Change) -> None:
        self.with_failures.discard(change.id)
        if others := self.ended.pop(change.commit, set()) - {change.id}:
            self.ended[change.commit] = others

    def add(self, build: Build, tree: str | None) -> None:
        self.trees[tree] += 1
        self.bases[build.base_depth] += 1
        if build.failed_index or build.silent_index:
            self.with_failures.add(build.change)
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
