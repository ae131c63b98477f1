"""Moves the refs of stored format 1, which had one fence and one set of pins for the whole repository.

The old fence is replaced by a commit that the old release can't read, so its leaders push no landing. A ref
then takes the name of the old pins' folder, so they push no pin either.
"""

import contextlib

import msgspec

from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import FenceCommit, Owner, UnreadableFence, read_fence, write_fence
from tollgate.git.origin.pins import Pins
from tollgate.git.origin.push import PushRefused, push

OLD_FENCE, OLD_PINS = "refs/tollgate/fence", "refs/tollgate/pins"


class Migration:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._notice = f'Tollgate has moved its refs\n\n{{"version": 2, "to": "{mirror.fence_ref}"}}\n'

    async def old_fence(self) -> FenceCommit | None:
        """None unless the origin has one that is still in use."""
        await self._mirror.refresh(pins=False, also=[f"{OLD_FENCE}*"])
        with contextlib.suppress(UnreadableFence):
            if commit := self._mirror.ref(OLD_FENCE):
                return read_fence(self._mirror.objects, OLD_FENCE, commit)
        return None

    async def may_guard_this_branch(self, old: FenceCommit) -> bool:
        return await self._holds((await self._mirror.refresh(pins=False)).commit, old)

    async def guards_this_branch(self, old: FenceCommit) -> bool:
        """It names no branch. Of those that hold its last landing, the origin's default is the likeliest."""
        if not await self.may_guard_this_branch(old):
            return False
        default, tip = await self._mirror.default_branch()
        return default == self._mirror.branch or not tip or not await self._holds(tip, old)

    async def _holds(self, tip: str, old: FenceCommit) -> bool:
        await self._mirror.require([tip])
        landed = old.fence.commits[-1:]
        if not all(map(self._mirror.has, landed)):
            return False
        return not landed or not await self._mirror.git("rev-list", "-1", *landed, f"^{tip}")

    async def move(self, old: FenceCommit, owner: Owner) -> None:
        """In one push, on the condition that `old` is still the fence, and that the branch has none."""
        mirror, pins = self._mirror, Pins(self._mirror)
        await mirror.refresh(pins=False, also=[f"{OLD_PINS}/*"])
        groups = await pins.read(f"{OLD_PINS}/")
        found = {name: pin for group in groups.values() for name, pin in group.pins.items()}
        edits = pins.adding([msgspec.structs.replace(pin, gate=owner.gate) for pin in found.values()])
        new = write_fence(mirror.objects, msgspec.structs.replace(old.fence, owner=owner), old.history)
        notice = mirror.objects.write_commit(None, [], self._notice)
        refspecs = [f"{new.commit}:{mirror.fence_ref}", f"{notice}:{OLD_FENCE}", *pins.refspecs(edits)]
        await push(mirror, refspecs, {mirror.fence_ref: "", OLD_FENCE: old.commit or ""})

    async def finish(self) -> None:
        """Safe to repeat. Git can't empty a folder of refs and take its name in the same push."""
        mirror = self._mirror
        await mirror.refresh(pins=False, also=[f"{OLD_FENCE}*", f"{OLD_PINS}/*"])
        if not (notice := mirror.ref(OLD_FENCE)) or mirror.objects.message_of(notice) != self._notice:
            return
        # An old pin that stays behind is read by nobody.
        with contextlib.suppress(PushRefused):
            if old_pins := await Pins(mirror).read(f"{OLD_PINS}/"):
                await push(mirror, [f":{ref}" for ref in old_pins])
            await push(mirror, [f"+{notice}:{OLD_PINS}"])
