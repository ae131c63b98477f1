"""Knows where a change forked from main, so that git need not search for the merge base.

Git's search walks all that has landed since the fork, at every merge. But if a change's own commits hang
from one commit of main, and nothing ahead of it holds any of them, that commit is the base.
"""

import asyncio
import itertools

from tollgate.git.mirror import Mirror

# For a change that forked before so many commits, or has more of its own, git searches.
RECENT_COMMITS = 100_000
MOST_OWN_COMMITS = 50
REMEMBERED = 200_000


class Forks:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._turn = asyncio.Lock()
        self._serials = itertools.count()
        # The values that main has had, each a descendant of the last, with their serials.
        self._mains: dict[str, int] = {}
        # Main's recent commits, with the serial of the first main to hold each. None is here without
        # all its descendants in main.
        self._landed: dict[str, int] = {}
        self._parents: dict[str, list[str]] = {}

    async def follow(self, main: str) -> None:
        """Call with the present `Main.history`."""
        if main == self._tip:
            return
        async with self._turn:
            if main == self._tip:
                return
            moved = await self._list("--left-right", f"{self._tip}...{main}") if self._tip else []
            rewound = any(line.startswith("<") for line in moved)
            if rewound or not 0 < len(moved) < RECENT_COMMITS or len(self._landed) > REMEMBERED:
                moved = await self._list("--topo-order", main)
                self._mains, self._landed = {}, {}
            serial = self._mains[main] = next(self._serials)
            self._landed |= dict.fromkeys((line[-40:] for line in moved), serial)

    def base(self, commit: str, main: str, *, stacked: bool) -> str | None:
        """Of `commit` and a future of `main` that lacks it. None: git has to search.

        `stacked`: that future may hold some commits that are in `commit` and not in `main`.
        """
        serial = self._mains.get(main, -1)
        own, pending, forks = {commit}, [commit], set()
        while pending:
            if not (parents := self._parents_of(pending.pop())):
                return None
            for parent in parents:
                if self._landed.get(parent, serial + 1) <= serial:
                    forks.add(parent)
                elif stacked or len(own) >= MOST_OWN_COMMITS:
                    return None
                elif parent not in own:
                    own.add(parent)
                    pending.append(parent)
        return forks.pop() if len(forks) == 1 and commit not in self._landed else None

    @property
    def _tip(self) -> str | None:
        return next(reversed(self._mains), None)

    async def _list(self, *arguments: str) -> list[str]:
        listing = await self._mirror.git("rev-list", f"--max-count={RECENT_COMMITS}", *arguments)
        return listing.decode().split()

    def _parents_of(self, commit: str) -> list[str]:
        if commit not in self._parents:
            if len(self._parents) > REMEMBERED:
                self._parents.clear()
            self._parents[commit] = self._mirror.objects.parents_of(commit)
        return self._parents[commit]
