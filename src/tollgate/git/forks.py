"""Knows the merge base of a one-commit change, so that git need not search for it.

Git's search walks all that has landed since the change forked, at every merge. But if the commit's only
parent is in main, that parent is the base.
"""

from collections import Counter, deque

from tollgate.git.mirror import Mirror

# Asking git whether a parent is in main costs as much as several searches.
SEARCHES_BEFORE_ASKING = 4
MOST_STEPS = 300
REMEMBERED = 50_000


class Forks:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._main = ""
        # Ancestors of `_main`.
        self._in_main: set[str] = set()
        self._searches: Counter[str] = Counter()

    async def is_base(self, parent: str, main: str) -> bool:
        """True only if `parent` is in `main`. False may also mean that it is not yet worth finding out."""
        if main != self._main:
            if len(self._searches) > REMEMBERED or (self._in_main and not self._follows(main, self._main)):
                self._in_main, self._searches = set(), Counter()
            self._main = main
        if parent in self._in_main:
            return True
        self._searches[parent] += 1
        if self._searches[parent] != SEARCHES_BEFORE_ASKING:
            return False
        found = await self._mirror.is_ancestor(parent, main)
        if found and main == self._main:
            self._in_main.add(parent)
        return found

    def _follows(self, new: str, old: str) -> bool:
        """Whether `old` is a near ancestor of `new`, as it is after a landing and is not after a rewind."""
        pending, seen = deque([new]), {new}
        while pending and old not in seen and len(seen) < MOST_STEPS:
            parents = set(self._mirror.objects.parents_of(pending.popleft())) - seen
            pending += parents
            seen |= parents
        return old in seen
