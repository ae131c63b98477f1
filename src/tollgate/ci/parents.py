"""Makes the parent of a build's commit, so that the diff from it shows what it would on a worker.

    the build's base ── the made parent, if any ── the build's commit

The commit has all of its base's history, which a CI may need, as for `git describe`.
"""

from collections.abc import Awaitable, Callable

from tollgate.base.config import Ci, is_undeclared
from tollgate.core.model import Build
from tollgate.git.every_file import EveryFile
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.trees import Entry
from tollgate.runtime.turns import Turns

# Takes a build and its tree. Returns `Ticket.bases` and `Ticket.every_file`.
DiffOf = Callable[[Build, str], Awaitable[tuple[tuple[str, ...], bool]]]


class Parents:
    def __init__(self, ci: Ci, mirror: Mirror, diff_of: DiffOf) -> None:
        self._ci, self._mirror, self._diff_of = ci, mirror, diff_of
        # For `EveryFile`, and the mirror's generation and sweeps for which that holds.
        self._made: dict[Entry, Entry] = {}
        self._made_in = (-1, -1)

    async def make(self, build: Build, tree: str) -> str:
        objects = self._mirror.objects
        (base, *_), every_file = await self._diff_of(build, tree)
        if every_file or (is_undeclared(self._ci) and not build.may_select):
            shown = await self._showing_every_file(objects.tree_of(base), tree)
            return objects.write_base(shown, build.base, "every test", build.planned_at)
        return base

    async def _showing_every_file(self, base: str, tree: str) -> str:
        if self._made_in != (now := (self._mirror.generation, self._mirror.maintenance.sweeps)):
            self._made_in, self._made = now, {}
        writer, turns = EveryFile(self._mirror.objects, self._made), Turns()
        for _ in writer.write(base, tree):
            await turns.take()
        return writer.tree
