"""Finds each change's relatives: the queued changes ahead of it to the same projects."""

from collections import Counter
from itertools import islice

from tollgate.base.config import Queue
from tollgate.base.paths import projects_of
from tollgate.policy.scouted.line import Entry

MOST_RELATIVES = 24
# Of the changes that fail with another, or without one: the share for which that is a relative.
RELATED = 0.7


class Relatives:
    def __init__(self, settings: Queue) -> None:
        self._settings = settings
        self._projects: dict[Entry, list[str]] = {}
        self._columns: dict[str, dict[int, None]] = {}

    def add(self, entry: Entry) -> None:
        """Call it in the queue's order. A partner is likeliest in a quiet project."""
        projects = self._projects[entry] = sorted(projects_of(entry.change.paths, self._settings))
        shared, chances = list(filter(None, map(self._columns.get, projects))), dict[int, float]()
        for columns in shared:
            for column in islice(reversed(columns), MOST_RELATIVES):
                chances[column] = chances.get(column, 0) + RELATED / len(shared) / len(columns)
        entry.relatives = dict(Counter(chances).most_common(MOST_RELATIVES))
        for project in projects:
            self._columns.setdefault(project, {})[entry.column] = None

    def remove(self, entry: Entry) -> None:
        for project in self._projects.pop(entry, ()):
            del self._columns[project][entry.column]
            if not self._columns[project]:
                del self._columns[project]
