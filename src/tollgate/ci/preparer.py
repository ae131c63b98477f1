"""Does for each build what must precede its push, apart from the others, since a server may be slow."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from tollgate.base.errors import TollgateError
from tollgate.ci.parents import Parents
from tollgate.core.model import Build
from tollgate.core.state import State
from tollgate.git.mirror.mirror import Mirror

# Takes a base and a tree. Says why no clone could check the tree out, and raises if it can't tell yet.
FindDefect = Callable[[str, str], Awaitable[str | None]]


class Prepared(NamedTuple):
    build: Build
    tree: str
    # Of its commit.
    parent: str
    # Either keeps it from the CI. Only the first is the tree's fault.
    defect: str | None = None
    trouble: str | None = None


class Preparer:
    def __init__(self, state: State, mirror: Mirror, parents: Parents, find_defect: FindDefect) -> None:
        self._state, self._mirror = state, mirror
        self._parents, self._find_defect = parents, find_defect
        # The first parent that shows every file takes long, and spares the others most of that.
        self._turn = asyncio.Lock()

    async def prepare(self, build: Build, tree: str) -> Prepared:
        try:
            if build.is_spare:
                await self._require_not_purged(build)
            # A CI fetches no LFS content or submodules unless it is told to.
            is_of_a_change = build.kind == "chain" or build.purpose == "rebuild"
            defect = await self._find_defect(build.base, tree) if is_of_a_change else None
            async with self._turn:
                return Prepared(build, tree, await self._parents.make(build, tree), defect)
        except (TollgateError, OSError) as error:
            return Prepared(build, tree, build.base, trouble=str(error))

    async def _require_not_purged(self, build: Build) -> None:
        """A failed commit may hold a secret. Once it is purged, no branch may take it back to the origin."""
        change = self._state.changes.get(build.change or 0)
        if change and await self._mirror.purged([change.commit]):
            raise TollgateError("the origin no longer has its commit")
