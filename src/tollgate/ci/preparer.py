"""Does for each build what must precede its push, apart from the others, since a server may be slow."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from tollgate.base.config import Ci, is_undeclared
from tollgate.base.errors import TollgateError
from tollgate.core.model import Build
from tollgate.core.state import State
from tollgate.git.every_file import EveryFile, Made
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.turns import Turns

# Takes a build and its tree. Returns `Ticket.bases` and `Ticket.every_file`.
DiffOf = Callable[[Build, str], Awaitable[tuple[tuple[str, ...], bool]]]

# Takes a base and a tree. Says why no clone could check the tree out, and raises if it can't tell yet.
FindDefect = Callable[[str, str], Awaitable[str | None]]


class Parents:
    """Makes the parent of a build's commit, so that the diff from it shows what it would on a worker.

        the build's base ── the made parent, if any ── the build's commit

    The commit has all of its base's history, which a CI may need, as for `git describe`.
    """

    def __init__(self, ci: Ci, mirror: Mirror, diff_of: DiffOf) -> None:
        self._ci, self._mirror, self._diff_of = ci, mirror, diff_of
        # For `EveryFile`, and the mirror's generation and sweeps for which that holds.
        self._made: Made = {}
        self._made_in = (-1, -1)
        # A parent may wait long for its push. These also keep a sweep from finding the mirror mostly unused.
        self._recent = deque[str](maxlen=2 * ci.max_builds)
        mirror.maintenance.in_use["parents"] = lambda: self._recent

    async def make(self, build: Build, tree: str) -> str:
        objects = self._mirror.objects
        (base, *_), every_file = await self._diff_of(build, tree)
        if every_file or (is_undeclared(self._ci) and not build.may_select):
            shown = await self._showing_every_file(objects.tree_of(base), tree)
            base = objects.write_base(shown, build.base, "every test", build.planned_at)
            self._recent.append(base)
        return base

    async def _showing_every_file(self, base: str, tree: str) -> str:
        """A sweep that is announced meanwhile may take what has been written, so it then starts again."""
        while True:
            if self._made_in != self._mirror_now():
                self._made_in, self._made = self._mirror_now(), {}
            writer, turns = EveryFile(self._mirror.objects, self._made), Turns()
            for _ in writer.write(base, tree):
                await turns.take()
            if self._made_in == self._mirror_now():
                return writer.tree

    def _mirror_now(self) -> tuple[int, int]:
        return self._mirror.generation, self._mirror.maintenance.sweeps


class Prepared(NamedTuple):
    build: Build
    tree: str
    # The build's commit gets this parent.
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
