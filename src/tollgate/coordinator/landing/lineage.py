"""Whether the origin's refs continue this store's record. Two records can't be merged: their ids clash."""

from collections import defaultdict
from collections.abc import Sequence

from tollgate.coordinator.landing.identity import Identity
from tollgate.coordinator.storage.archive import Archive
from tollgate.core.state import State
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import Fence, Owner, branches_of
from tollgate.git.origin.origin import Origin
from tollgate.git.origin.pins import Pin

# The last change that both records know is looked for among so many ids.
COMPARED_IDS = 1000
_REMEDY = "Restore a backup of that gate, or start on an empty store and take over from there"


def holder_of(fence: Fence, pins: Sequence[Pin], own: Owner) -> Owner:
    """The gate whose refs these are. With none, the branch is free for `own`."""
    if fence.mark.epoch:
        return fence.owner
    return next((Owner(pin.gate) for pin in pins if pin.gate != own.gate), own)


def next_change_of(fence: Fence, pins: Sequence[Pin]) -> int:
    return max([fence.mark.next_change, *(pin.approval.id + 1 for pin in pins)])


class Lineage:
    """Each check changes nothing, and returns what is in the way and what to do about it, if anything."""

    def __init__(
        self, state: State, archive: Archive, mirror: Mirror, origin: Origin, identity: Identity
    ) -> None:
        self._state, self._archive, self._identity = state, archive, identity
        self._mirror, self._origin, self._branch = mirror, origin, mirror.repo.branch

    @property
    def has_own_ids(self) -> bool:
        return self._state.next_change > 1 or self._state.next_build > 1

    async def other_branch(self, fence: Fence) -> str | None:
        branch, gate = self._identity.branch, self._identity.owner.gate
        if not self.has_own_ids:
            return None
        # Before format 4 a store did not know its branch, but its fence names the gate.
        if not branch and fence.owner.gate != gate:
            branch = next(iter(await branches_of(self._mirror, gate)), "")
        if branch in ("", self._branch):
            return None
        return (
            f"this store belongs to the gate of {branch}, not of {self._branch}."
            f" Correct repo.branch, or restore a backup of the gate of {self._branch}"
        )

    def other_gate(self) -> str | None:
        if not self.has_own_ids:
            return None
        return (
            f"another gate holds {self._branch} on this origin, and this one can't take over, because its"
            f" store has changes of its own. {_REMEDY}"
        )

    async def fork(self, fence: Fence, pins: Sequence[Pin]) -> str | None:
        """For a copy of the gate that holds the branch. A dry run may have given ids that it gave too."""
        end = min(self._state.next_change, next_change_of(fence, pins))
        first = max(1, end - COMPARED_IDS)
        told: dict[int, set[str]] = defaultdict(set)
        endings = await self._origin.read_endings(first)
        for each in (*(pin.approval for pin in pins), *(ending.change for ending in endings)):
            told[each.id].add(each.commit)
        shared = await self._archive.changes([id for id in range(first, end) if id in told])
        if not shared or shared[-1].commit in told[shared[-1].id]:
            return None
        return (
            f"another copy of this gate has held {self._branch}, and this one can't catch up, because each"
            f" has its own change {shared[-1].id}. {_REMEDY}"
        )
