"""Makes the parent of a build's commit, so that the diff from it shows what it would on a worker.

    the build's base ── the made parent, if any ── the build's commit

The commit has all of its base's history, which a CI may need, as for `git describe`.
"""

from collections import deque
from collections.abc import Awaitable, Callable

from tollgate.base.config import Ci, is_undeclared
from tollgate.core.model import Build
from tollgate.git.every_file import EveryFile, Made
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.turns import Turns

# Takes a build and its tree. Returns `Ticket.bases` and `Ticket.every_file`.
DiffOf = Callable[[Build, str], Awaitable[tuple[tuple[str, ...], bool]]]


class Parents:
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
