"""The upgrade from stored format 1, which had one fence and one set of pins for the whole repository.

The old fence is replaced by a commit that the old release can't read, so its leaders push no landing. A ref
then takes the name of the old pins' folder, so they push no pin either. Records need no conversion.
"""

import contextlib
from collections.abc import Awaitable, Callable
from typing import Protocol

import msgspec

from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import FenceCommit, Owner, UnreadableFence, read_fence, write_fence
from tollgate.git.origin.pins import Pins
from tollgate.git.origin.push import PushRefused, push

OLD_FENCE, OLD_PINS = "refs/tollgate/fence", "refs/tollgate/pins"
# A store of format 1 had no identity. All get this one, so that a backup from then still finds its refs.
OLD_GATE = "format-1"


class Engine(Protocol):
    """What the upgrade needs of the coordinator's engine."""

    @property
    def stored_index(self) -> int: ...

    async def stored(self) -> None: ...


class Identity(Protocol):
    """What the upgrade needs of the store's identity."""

    @property
    def owner(self) -> Owner: ...

    @property
    def upgrading(self) -> bool: ...

    async def become_copy_of(self, gate: str, *, upgrading: bool = False) -> None: ...

    async def end_upgrade(self) -> None: ...


class Format1Upgrade:
    def __init__(self, engine: Engine, mirror: Mirror, identity: Identity, last_epoch: int) -> None:
        self._engine, self._mirror, self._identity = engine, mirror, identity
        self._last_epoch, self._last_index = last_epoch, engine.stored_index
        self._notice = f'Tollgate has moved its refs\n\n{{"version": 2, "to": "{mirror.fence_ref}"}}\n'

    async def begin(self) -> None:
        """For a store that has records and no identity, or that takes over from such a gate."""
        await self._identity.become_copy_of(OLD_GATE, upgrading=True)

    @property
    def origin_lacks_endings(self) -> bool:
        """Format 1 kept none, so a missing pin is the only sign that a change has ended."""
        return self._identity.upgrading

    async def move_refs(
        self,
        *,
        restored: bool,
        take_over: Callable[[], Awaitable[None]],
        confirm: Callable[[], Awaitable[None]],
    ) -> bool:
        """Returns whether the origin had this branch's refs in format 1, which are now moved.

        If they are another gate's, `take_over` is called first, and if the store is an older copy,
        `confirm` is. Either may refuse by raising.
        """
        old = await self._old_fence()
        if not (old and await self._is_for_this_branch(old, restored=restored)):
            return False
        if not self._identity.upgrading:
            await take_over()
            await self.begin()
        elif restored or self._is_ahead(old):
            await confirm()
        await self._engine.stored()
        await self._move(old)
        return True

    async def finish(self) -> None:
        """Call once the new fence is held. Safe to repeat."""
        if self._identity.upgrading:
            await self._block_old_pins()
            await self._engine.stored()
            await self._identity.end_upgrade()

    async def _old_fence(self) -> FenceCommit | None:
        """None unless the origin has one that is still in use."""
        await self._mirror.refresh(pins=False, also=[f"{OLD_FENCE}*"])
        with contextlib.suppress(UnreadableFence):
            if commit := self._mirror.ref(OLD_FENCE):
                return read_fence(self._mirror.objects, OLD_FENCE, commit)
        return None

    def _is_ahead(self, old: FenceCommit) -> bool:
        return old.fence.mark.epoch > self._last_epoch or old.fence.mark.index > self._last_index

    async def _is_for_this_branch(self, old: FenceCommit, *, restored: bool) -> bool:
        upgrading = self._identity.upgrading
        if upgrading and not self._is_ahead(old):
            return True
        if upgrading and restored:
            return await self._may_guard_this_branch(old)
        return await self._guards_this_branch(old)

    async def _may_guard_this_branch(self, old: FenceCommit) -> bool:
        return await self._holds((await self._mirror.refresh(pins=False)).commit, old)

    async def _guards_this_branch(self, old: FenceCommit) -> bool:
        """It names no branch. Of those that hold its last landing, the origin's default is the likeliest."""
        if not await self._may_guard_this_branch(old):
            return False
        default, tip = await self._mirror.default_branch()
        return default == self._mirror.branch or not tip or not await self._holds(tip, old)

    async def _holds(self, tip: str, old: FenceCommit) -> bool:
        await self._mirror.require([tip])
        landed = old.fence.commits[-1:]
        if not all(map(self._mirror.has, landed)):
            return False
        return not landed or await self._mirror.ancestry.holds(tip, landed[0])

    async def _move(self, old: FenceCommit) -> None:
        """In one push, on the condition that `old` is still the fence, and that the branch has none."""
        mirror, pins, owner = self._mirror, Pins(self._mirror), self._identity.owner
        await mirror.refresh(pins=False, also=[f"{OLD_PINS}/*"])
        groups = await pins.read(f"{OLD_PINS}/")
        found = {name: pin for group in groups.values() for name, pin in group.pins.items()}
        edits = pins.adding([msgspec.structs.replace(pin, gate=owner.gate) for pin in found.values()])
        new = write_fence(mirror.objects, msgspec.structs.replace(old.fence, owner=owner), old.history)
        notice = mirror.objects.write_commit(None, [], self._notice)
        refspecs = [f"{new.commit}:{mirror.fence_ref}", f"{notice}:{OLD_FENCE}", *pins.refspecs(edits)]
        await push(mirror, refspecs, {mirror.fence_ref: "", OLD_FENCE: old.commit or ""})

    async def _block_old_pins(self) -> None:
        """Git can't empty a folder of refs and take its name in the same push."""
        mirror = self._mirror
        await mirror.refresh(pins=False, also=[f"{OLD_FENCE}*", f"{OLD_PINS}/*"])
        if not (notice := mirror.ref(OLD_FENCE)) or mirror.objects.message_of(notice) != self._notice:
            return
        # An old pin that stays behind is read by nobody.
        with contextlib.suppress(PushRefused):
            if old_pins := await Pins(mirror).read(f"{OLD_PINS}/"):
                await push(mirror, [f":{ref}" for ref in old_pins])
            await push(mirror, [f"+{notice}:{OLD_PINS}"])
