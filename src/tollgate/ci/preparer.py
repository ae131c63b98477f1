"""Does for each build what must precede its push, apart from the others, since a server may be slow."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from tollgate.base.errors import TollgateError
from tollgate.ci.control_parents import ControlParents
from tollgate.core.model import Build

CONTROLS_AT_ONCE = 2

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
    def __init__(self, parents: ControlParents, find_defect: FindDefect) -> None:
        self._parents, self._find_defect = parents, find_defect
        self._turns = asyncio.Semaphore(CONTROLS_AT_ONCE)

    async def prepare(self, build: Build, tree: str, base: str) -> Prepared:
        try:
            if build.kind == "main":
                async with self._turns:
                    return Prepared(build, tree, await self._parents.make(build, tree, base))
            # A CI fetches no LFS content or submodules unless it is told to.
            return Prepared(
                build, tree, base, await self._find_defect(base, tree) if build.kind == "chain" else None
            )
        except (TollgateError, OSError) as error:
            return Prepared(build, tree, base, trouble=str(error))
