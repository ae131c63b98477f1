"""Knows where a change forked from main, so that git need not search for the merge base.

Git's search walks all that has landed since the fork, at every merge. But the commits that a change adds
to a future hang from only a few that the future has: in main, or in a change ahead. If one of those contains
the others, it is the base.
"""

import asyncio
import itertools
from collections.abc import Mapping, Sequence, Set

from tollgate.git.mirror.mirror import Mirror

# For a change that forked before so many commits, or has more of its own, git searches.
RECENT_COMMITS = 100_000
MOST_OWN_COMMITS = 50
MOST_STEPS = 10_000
REMEMBERED = 200_000


class MergeBases:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._turn = asyncio.Lock()
        self._serials = itertools.count()
        # The values that main has had, each a descendant of the last, with their serials.
        self._mains: dict[str, int] = {}
        # Main's recent commits, with the serial of the first main to hold each. None is here without
        # all its descendants in main.
        self._landed: dict[str, int] = {}
        self._latest: dict[frozenset[str], list[str]] = {}

    async def follow(self, main: str) -> None:
        """Call with the present `Main.history`. A merge that a landing has overtaken has an older one."""
        if main in self._mains:
            return
        async with self._turn:
            if main in self._mains:
                return
            between, tip = self._mirror.ancestry.between, self._tip
            moved = await between([main], [tip], limit=RECENT_COMMITS) if tip else {}
            rewound = not any(tip in parents for parents in moved.values())
            if rewound or not len(moved) < RECENT_COMMITS or len(self._landed) > REMEMBERED:
                moved = await between([main], [], limit=RECENT_COMMITS)
                self._mains, self._landed = {}, {}
            self._add(main, moved)

    def _add(self, main: str, moved: Mapping[str, Sequence[str]]) -> None:
        """One push makes many commits, and a base that selects tests asks about the main before each."""
        line = [main]
        while len(line) < MOST_STEPS and (parents := moved.get(line[-1])) and parents[0] in moved:
            line.append(parents[0])
        if self._tip and self._tip not in moved[line[-1]]:
            line = [main]
        for value in reversed(line):
            serial, pending = self._mains.setdefault(value, next(self._serials)), [value]
            while pending:
                if (commit := pending.pop()) in moved and commit not in self._landed:
                    self._landed[commit] = serial
                    pending += moved[commit]

    def is_recent(self, commit: str, main: str) -> bool:
        """Whether `main` is known to hold it."""
        serial = self._mains.get(main, -1)
        return self._landed.get(commit, serial + 1) <= serial

    async def base(self, commit: str, main: str, shared: Set[str] | None) -> str | None:
        """The merge base of `commit` and a future of main that lacks it. None: git has to search.

        `shared`: the commits of `commit` that this future holds besides `main`'s. None if that is unknown.
        """
        held = shared or ()
        may_hold = self.is_recent(commit, main) if main in self._mains else commit in self._landed
        if may_hold or commit in held:
            return None
        own, pending, forks = {commit}, [commit], set()
        while pending:
            if not (parents := self._mirror.objects.parents_of(pending.pop())):
                return None
            for parent in parents:
                if parent in held or self.is_recent(parent, main):
                    forks.add(parent)
                elif shared is None or len(own) >= MOST_OWN_COMMITS:
                    return None
                elif parent not in own:
                    own.add(parent)
                    pending.append(parent)
        bases = await self._latest_of(frozenset(forks)) if len(forks) > 1 else [*forks]
        return bases[0] if len(bases) == 1 else None

    async def _latest_of(self, forks: frozenset[str]) -> list[str]:
        """Returns the forks that no other contains.

        A change that merged main into itself has several forks.
        """
        if forks not in self._latest:
            if len(self._latest) > REMEMBERED:
                self._latest.clear()
            self._latest[forks] = await self._mirror.ancestry.independent(forks)
        return self._latest[forks]

    @property
    def _tip(self) -> str | None:
        return next(reversed(self._mains), None)
