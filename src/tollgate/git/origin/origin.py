"""What a leader asks of the origin: to move the fence, land, pin and unpin, each whole or not at all."""

import asyncio
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from tollgate.core.model import Approval, Change, Ending
from tollgate.git.commits import LandingCommit, LandingStep
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.endings import read_endings, write_endings
from tollgate.git.origin.failed_commits import Keeping
from tollgate.git.origin.fence import AdminCommands, Fence, Home, Mark, Owner
from tollgate.git.origin.fenced_refs import Fenced, FencedRefs, FenceLost
from tollgate.git.origin.host_check import HostCheck
from tollgate.git.origin.landing_commits import write_landing
from tollgate.git.origin.landings import Vouch, landings_since, relink
from tollgate.git.origin.pins import OtherKey, Pin
from tollgate.git.origin.push import PushRefused
from tollgate.git.origin.replicas import Replicas

__all__ = [
    "Fence",
    "FenceLost",
    "Fenced",
    "LandingCommit",
    "LandingStep",
    "MainMoved",
    "Mark",
    "Origin",
    "OriginDown",
    "PushRefused",
]

FENCE_TRIES = 5
_AS_IT_IS = Keeping()


class MainMoved(PushRefused):
    """Main is no longer the landing's base."""


class Origin:
    takes_pushes = True
    _replicas, _host_check = Replicas, HostCheck

    def __init__(
        self,
        mirror: Mirror,
        owner: Callable[[], Owner] = Owner,
        home: Home | None = None,
        named_since: Callable[[], float] = float,
    ) -> None:
        """`owner` says in whose name to write. A takeover may change the answer."""
        self._mirror = mirror
        self._objects = mirror.objects
        self._owner, self.home, self._named_since = owner, home, named_since
        # Reads take it too, so that none returns an older main than a landing has.
        # Whoever needs a turn of the pace too takes that first.
        self._lock = asyncio.Lock()
        self._refs = FencedRefs(mirror, owner, self._replicas)
        self.pins, self.failed = self._refs.pins, self._refs.failed
        self.host = self._host_check(mirror, self.read_main)

    @property
    def newest_endings(self) -> str | None:
        return self._refs.newest_endings

    @property
    def failed_pushes(self) -> int:
        return self._refs.failed_pushes

    @property
    def lags(self) -> bool:
        """Whether the last fetch was older than this leader's last push."""
        return self._refs.lags

    async def read_main(self, holder: Mark | None = None) -> Main:
        """With `holder`, it raises unless the fence is still that leader's."""
        async with self._lock:
            main, seen = await self._refs.read()
            if holder:
                self._refs.require_holding(holder, seen)
        return main

    async def read_fence(self) -> Fence:
        async with self._lock:
            return (await self._refs.read())[1].fence

    async def last_fence(self) -> Fence:
        """The fence at the last read or push."""
        async with self._lock:
            return (await self._refs.recall())[1].fence

    async def has_fence(self) -> bool:
        """Whether the origin had a fence at the last read."""
        async with self._lock:
            return (await self._refs.recall())[1].commit is not None

    async def move_fence(
        self,
        mark: Mark,
        replacing: Owner | None = None,
        *,
        doubts_pins: bool = False,
        vouch: Vouch | None = None,
        lost_main: str = "",
    ) -> Fence:
        """Returns the fence that it replaced. From then on, no fenced push that was sent earlier can happen.

        If an old leader's push gets in first, it tries again from that fence, which then names that landing.

        Of the squashes on main that the fence does not know of, `vouch` picks those that this gate made.
        `lost_main` is where main was, if the host has gone back since.
        """
        async with self._mirror.pace.turn(), self._lock:
            main, seen = await self._refs.recall()
            for _ in range(FENCE_TRIES):
                self._refs.require_leading(mark, seen, replacing)
                # A fence that was deleted, or is an older one, may not know of the last landings.
                is_current = seen.commit and seen.fence.commits[-1:] == (main.commit,)
                kept = (
                    seen.history
                    if is_current
                    else await relink(self._mirror, self._owner().gate, mark, main, seen, vouch)
                )
                way = _way(main.commit, lost_main) if lost_main else seen.fence.putting_back
                doubts = doubts_pins or seen.fence.doubts_pins
                fence = replace(
                    seen.fence,
                    mark=mark,
                    owner=self._owner(),
                    doubts_pins=doubts,
                    home=self.home,
                    named_since=self._named_since(),
                    putting_back=way if seen.commit else None,
                )
                try:
                    await self._refs.push_fenced(seen, fence, kept, {})
                except PushRefused:
                    before, (main, seen) = seen, await self._refs.read()
                    if seen == before:
                        raise
                else:
                    self._refs.main = self._refs.main if seen.commit and kept == seen.history else None
                    return seen.fence
            raise PushRefused("the origin's fence keeps moving: does another gate use this branch?")

    async def put_back(
        self, mark: Mark, tip: str, vouch: Vouch, *, main_from: str | None = None, goal: str = ""
    ) -> None:
        """Puts back the squash history of `tip`, where main was before the host lost pushes.

        With `main_from`, main moves from there to `tip` in the same push, on its way to `goal`.
        """
        async with self._mirror.pace.turn(), self._lock:
            seen = (await self._refs.recall())[1]
            self._refs.require_holding(mark, seen)
            kept = await relink(
                self._mirror,
                self._owner().gate,
                mark,
                await self._mirror.main_at(tip, seen.commit),
                seen,
                vouch,
            )
            move = (main_from, tip) if main_from else None
            fence = replace(seen.fence, mark=mark, putting_back=_way(tip, goal or tip))
            await self._refs.push_fenced(seen, fence, kept, {}, move)
            self._refs.main = None

    async def land(
        self,
        mark: Mark,
        landing_id: str,
        base: str,
        steps: Sequence[LandingStep],
        unpin: Sequence[str] = (),
        endings: Sequence[Ending] = (),
        orders: AdminCommands | None = None,
        own_endings: Callable[[Sequence[str]], Sequence[Ending]] = lambda _: (),
        keeping: Keeping = _AS_IT_IS,
    ) -> tuple[tuple[str, ...], Main]:
        """Moves main from `base` through one commit for each step, or not at all.

        After any error, `move_fence` tells whether it happened. Pins that the host won't delete are left.
        `own_endings` gets the commits, and says how the changes that this push decides will have ended.
        """
        await self._mirror.require(change.commit for step in steps for change in step.changes)
        steps = [replace(step, gate=self._owner().gate) for step in steps]
        async with self._lock:
            main, seen = await self._refs.recall()
            if main.commit != base or not self._mirror.has(main.history):
                main, seen = await self._refs.read()
            # The host may have objected just to the pins, so a refused push is tried once more without them.
            for with_pins in (True, False):
                self._refs.require_holding(mark, seen)
                if seen.fence.landing == landing_id:
                    return seen.fence.commits, main
                if main.commit != base:
                    raise MainMoved(f"someone else has moved {self._mirror.repo.branch} to {main.commit}")
                commits, landed = await write_landing(self._mirror, main, steps)
                kept = landed.history if landed.history != landed.commit else seen.history
                fence = replace(seen.fence, mark=mark, landing=landing_id, commits=commits)
                fence = self._carrying(fence, [*endings, *own_endings(commits)], orders)
                fence = replace(fence, orders=fence.orders and replace(fence.orders, main=""))
                edits = self._refs.dropping(unpin, with_landing=True) if with_pins else {}
                holds = self.failed.edits(keeping) if with_pins else {}
                try:
                    await self._refs.push_fenced(seen, fence, kept, edits, (base, landed.commit), holds)
                except PushRefused as error:
                    refusal, before = error, seen
                    main, seen = await self._refs.read()
                    if seen == before and await self._mirror.ancestry.holds(main.commit, landed.commit):
                        raise OriginDown(f"the origin took only part of an atomic push: {error}") from None
                    if not (edits or holds or error.was_shared) and seen == before and main.commit == base:
                        break
                else:
                    self._refs.main = landed
                    return commits, landed
            # A proxy may send a push twice, and bring back the refusal of the second.
            self._refs.require_holding(mark, seen)
            if seen.fence.landing == landing_id:
                return seen.fence.commits, main
            raise refusal

    async def push_refs(self, refspecs: Sequence[str]) -> None:
        """Pushes refs that need no lease.

        Under a pace they share the next push. No ref may be in two calls.
        """
        await self._refs.pushes.ride(refspecs)

    async def pin(
        self,
        epoch: int,
        index: int,
        approvals: Sequence[Approval],
        other_keys: Sequence[OtherKey] = (),
        now: float | None = None,
    ) -> list[str]:
        """Keeps each commit on the origin whatever becomes of its branch. Returns the pins' names."""
        wanted = [*((approval, None, ()) for approval in approvals), *other_keys]
        await self._mirror.require(approval.commit for approval, *_ in wanted)
        gate = self._owner().gate
        pins = [
            Pin(epoch, index, _facts_of(each), gate, key, _time_of(each, now), by) for each, key, by in wanted
        ]
        if edits := self.pins.adding(pins):
            try:
                await self.push_refs(self.pins.refspecs(edits))
            except OriginDown:
                # It may have happened, and then `unpin` must find them.
                self.pins.apply(edits)
                raise
            self.pins.apply(edits)
        return [pin.name for pin in pins]

    async def require_still_leading(self, mark: Mark) -> None:
        """A pin has no lease. If the fence is unmoved after it, whoever moves that next will find the pin."""
        self._refs.require_leading(mark, await self._refs.peek())

    async def unpin(
        self,
        mark: Mark,
        names: Sequence[str],
        endings: Sequence[Ending] = (),
        orders: AdminCommands | None = None,
        keeping: Keeping = _AS_IT_IS,
    ) -> bool:
        """Drops those pins, and gathers any that have spread over many refs.

        Pushes only if there is something to do. Returns False if the host took the endings alone, as it won't
        delete pins.
        """
        async with self._lock:
            seen, with_pins = (await self._refs.recall())[1], True
            for _ in range(FENCE_TRIES):
                self._refs.require_holding(mark, seen)
                edits = self._refs.dropping(names, with_landing=False) if with_pins else {}
                holds = self.failed.edits(keeping) if with_pins else {}
                if not (edits or holds or endings or orders):
                    return with_pins
                fence = self._carrying(replace(seen.fence, mark=mark), endings, orders)
                try:
                    await self._refs.push_fenced(seen, fence, seen.history, edits, holds=holds)
                except PushRefused as error:
                    before, seen = seen, (await self._refs.read())[1]
                    if error.was_shared:
                        continue
                    if seen == before and not ((edits or holds) and (endings or orders)):
                        raise
                    with_pins &= seen != before
                else:
                    return with_pins
            raise PushRefused("the origin's fence keeps moving: does another gate use this branch?")

    async def read_pins(self) -> list[Pin]:
        """Returns the pins in order of id, then of epoch."""
        async with self._lock:
            await self._refs.read_with_pins()
        # What a change covers only shrinks, so of two with one name the smaller is the later.
        pins = {pin.name: pin for pin in sorted(self.pins, key=lambda pin: -len(pin.approval.covers))}
        return sorted(pins.values(), key=lambda pin: (pin.approval.id, pin.epoch))

    async def read_endings(self, lowest_id: int) -> list[Ending]:
        newest = (await self.read_fence()).endings
        return await read_endings(self._mirror.git, newest, lowest_id) if newest else []

    async def endings_since(self, known: str, lowest_id: int) -> list[Ending]:
        """Returns the endings after `known`, as of the last read or push.

        Its cost does not grow with the endings up to the commit `known`.
        """
        newest = (await self.last_fence()).endings
        return await read_endings(self._mirror.git, newest, lowest_id, known) if newest else []

    async def landed_since(self, base: str | None, main: Main) -> list[LandingCommit]:
        return (await landings_since(self._mirror, self._owner().gate, base, main.commit)).own

    def _carrying(self, fence: Fence, endings: Sequence[Ending], orders: AdminCommands | None) -> Fence:
        newest = write_endings(self._objects, fence.endings, endings) if endings else fence.endings
        return replace(
            fence,
            endings=newest,
            orders=orders or fence.orders,
            doubts_pins=fence.doubts_pins and not orders,
            putting_back=None,
        )


def _way(main: str, goal: str) -> tuple[str, str] | None:
    return None if main == goal else (main, goal)


def _time_of(approval: Approval, now: float | None) -> float:
    return approval.approved_at if isinstance(approval, Change) else now or round(time.time(), 3)


def _facts_of(approval: Approval) -> Approval:
    """A `Change` is an `Approval` too, with fields that a pin has no use for."""
    return Approval(**{name: getattr(approval, name) for name in Approval.__struct_fields__})
