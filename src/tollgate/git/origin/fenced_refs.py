"""What a leader knows of main, the fence and the pins, and the pushes that keep that knowledge true.

The fence is a ref that every landing, and every deletion of pins, replaces in the same atomic push, on the
condition that it is still what this leader last wrote. Git skips that condition for a ref that does not
change, so each fence is a new commit. Once a later leader has moved it, nothing sent earlier can succeed.
"""

import contextlib
from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.failed_commits import FailedCommits, Holds
from tollgate.git.origin.fence import Fence, FenceCommit, Mark, Owner, read_fence, write_fence
from tollgate.git.origin.pins import Edits, Pins
from tollgate.git.origin.push import SharedPushes, push
from tollgate.git.origin.replicas import Replicas


class Fenced(Unavailable):
    """A later leader, or another gate, has moved the fence."""


class FenceLost(Unavailable):
    """Someone has deleted the fence, or put an older one back. Only `move_fence` may push now."""


class FencedRefs:
    """The caller lets one read or fenced push run at a time."""

    def __init__(self, mirror: Mirror, owner: Callable[[], Owner], replicas: type[Replicas]) -> None:
        self._mirror, self._objects, self._owner = mirror, mirror.objects, owner
        # This is the fence as last read or written, or None whenever a push may have changed it unseen.
        self._seen: FenceCommit | None = None
        self.main: Main | None = None
        # These are the last fence that the origin took from this leader, and any that it may have since.
        self._own_fences: set[str | None] = set()
        # This is the epoch in those fences. It is 0 until the origin has taken one.
        self._own_epoch = 0
        self._replicas = replicas(mirror, self._is_set_back)
        # This is the commit of endings in the last of those fences that the origin was seen to have.
        self.newest_endings: str | None = None
        # These are as they were under the fence in `_seen`, with their commits in this generation of the
        # mirror.
        self.pins, self.failed = Pins(mirror), FailedCommits(mirror)
        self._generation = mirror.generation
        # This counts the failures in a row, among the pushes that were meant to succeed.
        self.failed_pushes = 0
        self.pushes = SharedPushes(mirror.pace, self._push)

    @property
    def lags(self) -> bool:
        return self._replicas.lag

    async def recall(self) -> tuple[Main, FenceCommit]:
        """What was last read or written, if that can still be relied on."""
        if self.main and self._seen and self._generation == self._mirror.generation:
            return self.main, self._seen
        return await self.read()

    async def read(self) -> tuple[Main, FenceCommit]:
        """Pins are dropped and gathered only with a move of the fence, so only that has them read again."""
        if self._seen:
            tips = await self._replicas.refresh(pins=False)
            if (tips.fence, self._mirror.generation) == (self._seen.commit, self._generation):
                self.main = await self._mirror.main_at(*tips)
                return self.main, self._seen
            self._seen = None
        # A pin that is pushed during the read stays known.
        outdated = dict.fromkeys(self.pins.groups)
        tips = await self._replicas.refresh(pins=True)
        self._generation, seen = self._mirror.generation, self._parse_fence(tips.fence)
        main = await self._mirror.main_at(*tips)
        self.pins.apply({**outdated, **await self.pins.read()})
        await self.failed.read()
        self.main, self._seen = main, seen
        return main, seen

    async def read_with_pins(self) -> None:
        self._seen = None
        await self.read()

    async def peek(self) -> FenceCommit:
        """The fence alone. It leaves what was last read as it is."""
        return self._parse_fence(await self._replicas.peek_fence())

    def _is_set_back(self, fence: str | None) -> bool:
        if not self._own_epoch or fence in self._own_fences:
            return False
        return not fence or self._parse_fence(fence).fence.mark.epoch <= self._own_epoch

    def _parse_fence(self, commit: str | None) -> FenceCommit:
        mirror = self._mirror
        if commit:
            return read_fence(self._objects, mirror.fence_ref, commit)
        with contextlib.suppress(OriginDown):
            if mirror.last_fence and mirror.has(mirror.last_fence):
                return replace(read_fence(self._objects, mirror.fence_ref, mirror.last_fence), commit=None)
        return FenceCommit()

    def dropping(self, names: Sequence[str], *, with_landing: bool) -> Edits:
        try:
            return self.pins.dropping(set(names), with_landing=with_landing)
        except GitFailed:
            # Reading the pins again brings back a commit that the mirror has lost.
            self._seen = None
            raise

    def require_leading(self, mark: Mark, seen: FenceCommit, replacing: Owner | None = None) -> None:
        if seen.fence.mark.epoch > mark.epoch:
            raise Fenced(f"the origin's fence has epoch {seen.fence.mark.epoch}, above {mark.epoch}")
        if seen.commit and seen.fence.owner not in (self._owner(), replacing):
            raise Fenced("the origin's fence is another gate's")

    def require_holding(self, mark: Mark, seen: FenceCommit) -> None:
        """An old leader may not push on a missing fence: its successor's may be the one that was deleted."""
        self.require_leading(mark, seen)
        if seen.commit not in self._own_fences or seen.fence.mark.epoch != mark.epoch:
            raise FenceLost(f"someone has deleted or replaced {self._mirror.fence_ref}: it is being put back")
        self.newest_endings = seen.fence.endings

    async def push_fenced(
        self,
        seen: FenceCommit,
        fence: Fence,
        kept: str | None,
        edits: Edits,
        move: tuple[str, str] | None = None,
        holds: Holds | None = None,
    ) -> None:
        new, ref = write_fence(self._objects, fence, kept), self._mirror.fence_ref
        refspecs, leases = [f"{new.commit}:{ref}"], {ref: seen.commit or ""}
        if move:
            leases[self._mirror.branch] = move[0]
            refspecs.insert(0, f"{move[1]}:{self._mirror.branch}")
        self._seen = None
        self._own_fences.add(new.commit)
        self._replicas.push_begins()
        refspecs += [*self.pins.refspecs(edits), *self.failed.refspecs(holds or {})]
        await self.pushes.lead(refspecs, leases)
        self.pins.apply(edits)
        self.failed.apply(holds or {})
        self._seen, self._own_fences, self.newest_endings = new, {new.commit}, fence.endings
        self._own_epoch = fence.mark.epoch
        self._replicas.pushed(new.commit, move and move[1])

    async def _push(self, refspecs: Sequence[str], leases: Mapping[str, str]) -> None:
        try:
            await push(self._mirror, refspecs, leases)
        except Unavailable:
            self.failed_pushes += 1
            raise
        self.failed_pushes = 0
