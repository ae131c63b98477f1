"""Gives each recent change a column, in queue order, so that a tree's changes are the bits of a number."""

import math
from collections.abc import Iterable

from tollgate.core.state_view import StateView

from tollgate.base.config import Queue
from tollgate.base.paths import projects_of
from tollgate.core.model import Candidate


class Columns:
    def __init__(self, state: StateView, settings: Queue) -> None:
        self._state, self._settings = state, settings
        self.ids: list[int] = []
        # Never falls from one column to the next, even after a promotion.
        self.approved_at: list[float] = []
        self._columns: dict[int, int] = {}
        self._holds: dict[int, int] = {}
        self._projects: dict[int, frozenset[str]] = {}
        self._by_project: dict[str, list[int]] = {}
        changes = state.changes
        known = {*state.queue, *(each.change for each in state.candidates.values() if each.change)}
        for id in sorted(known, key=lambda id: (changes[id].place if id in changes else -math.inf, id)):
            self.add(id)

    def add(self, id: int) -> None:
        if id not in self._columns:
            change = self._state.changes.get(id)
            self._columns[id] = len(self.ids)
            self.ids.append(id)
            at = change.approved_at if change and change.place == id else 0.0
            self.approved_at.append(max([at, *self.approved_at[-1:]]))
            self._projects[id] = projects_of(change.paths if change else (), self._settings)
            for project in self._projects[id]:
                self._by_project.setdefault(project, []).append(id)

    def of(self, id: int) -> int | None:
        return self._columns.get(id)

    def bits(self, ids: Iterable[int]) -> int:
        columns = self._columns
        return sum(1 << columns[id] for id in set(ids) if id in columns)

    def holds(self, candidate: Candidate) -> int:
        """The changes in its tree, landed or not."""
        path: list[Candidate] = []
        ahead: Candidate | None = candidate
        while ahead and ahead.id not in self._holds:
            path.append(ahead)
            ahead = self._state.candidates.get(ahead.parent or 0)
        holds = self._holds[ahead.id] if ahead else self._landed_before(path[-1])
        for each in reversed(path):
            if (column := self._columns.get(each.change or 0)) is not None:
                holds |= 1 << column
            self._holds[each.id] = holds
        return holds

    def _landed_before(self, root: Candidate) -> int:
        """What landed before main was moved from outside is in no later lineage."""
        state = self._state
        merged = (each for each in map(state.changes.get, self.ids) if each and each.state == "merged")
        ids = [each.id for each in merged if max(each.candidates, default=0) < root.id]
        # An archived change is known only by its candidate.
        earlier = (each for each in state.candidates.values() if each.landed and each.id < root.id)
        return self.bits([*ids, *(each.change or 0 for each in earlier)])

    def same_project(self, id: int) -> list[list[int]]:
        """For each of its projects that has any, the changes to that ahead of it, in queue order."""
        projects = (self._by_project[project] for project in sorted(self._projects.get(id, ())))
        return [ids[: ids.index(id)] for ids in projects if ids[0] != id]

    def drop_first(self, count: int) -> None:
        for id in self.ids[:count]:
            for project in self._projects.pop(id):
                del self._by_project[project][0]
                if not self._by_project[project]:
                    del self._by_project[project]
        del self.ids[:count], self.approved_at[:count]
        self._columns = {id: column for column, id in enumerate(self.ids)}
        candidates = self._state.candidates
        self._holds = {id: holds >> count for id, holds in self._holds.items() if id in candidates}
