"""Whether the origin's refs continue this store's record. Two records can't be merged: their ids clash."""

from collections import defaultdict
from collections.abc import Sequence

from tollgate.base.gates import repository_of
from tollgate.coordinator.restore.last_seen import HighWaterMark
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.identity import Identity
from tollgate.core.state import State
from tollgate.git.commits import LandingCommit
from tollgate.git.merge.merger import Merger
from tollgate.git.merge.undone import is_faithful
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import Fence, Owner, fences_by_branch
from tollgate.git.origin.landings import MOST_RELINKED
from tollgate.git.origin.origin import Origin
from tollgate.git.origin.pins import Pin
from tollgate.store.interface import RestoreMark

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


def is_cherry_picked(mirror: Mirror, landed: LandingCommit) -> bool:
    """A copy keeps the trailers, but not the gate as its committer, nor the change as a parent."""
    is_merge = landed.changes[-1].commit in mirror.objects.parents_of(landed.commit)
    return not (is_merge or mirror.objects.is_own(landed.commit))


class Lineage:
    """It changes nothing. A check that returns words says what is in the way, and what to do about it."""

    def __init__(
        self,
        state: State,
        archive: Archive,
        mirror: Mirror,
        merger: Merger,
        origin: Origin,
        identity: Identity,
    ) -> None:
        self._merger = merger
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
            fences = await fences_by_branch(self._mirror)
            branch = next((name for name, each in fences.items() if each.owner.gate == gate), "")
        if branch in ("", self._branch):
            return None
        return (
            f"this store belongs to the gate of {branch}, not of {self._branch}."
            f" Correct repo.branch, or restore a backup of the gate of {self._branch}"
        )

    async def _has_own_fence(self, fence: Fence) -> bool:
        """Where the origin has none, `fence` is the last that the mirror saw, maybe in another repository."""
        return fence.owner.gate == self._identity.owner.gate and await self._origin.has_fence()

    async def unproven_repository(self, fence: Fence, *, is_named: bool, is_restored: bool) -> str | None:
        """Old data does not name its repository, and a mirror of that has the gate's refs too."""
        # After a restore, nothing lands until an admin has checked the queue anyway.
        may_land_unasked = bool(self._state.queue) and not is_restored
        has_fence = await self._has_own_fence(fence)
        if has_fence and not may_land_unasked:
            return None
        if not is_named and (has_fence or not may_land_unasked):
            return None
        return (
            "this gate has data of an earlier release, and nothing shows that it is the data of"
            f" {repository_of(self._mirror.repo.url)}. If it is another repository's, choose a new name or"
            " store. Otherwise `tollgate take-over` brings its queue along"
        )

    async def other_repository(self, fence: Fence, *, is_named: bool) -> str | None:
        """The gate's fence vouches for a new address. But a name may be used again, even for a mirror."""
        was, now = self._identity.repository, repository_of(self._mirror.repo.url)
        if was == now or not self.has_own_ids:
            return None
        has_same_path = was.partition("/")[2] == now.partition("/")[2]
        if await self._has_own_fence(fence) and (has_same_path or not is_named):
            return None
        return (
            f"this gate has the data of {was}, not of {now}. Correct its url, or give it a new name or store."
            " If that repository has moved here, `tollgate take-over` brings its queue along"
        )

    def other_gate(self) -> str | None:
        if not self.has_own_ids:
            return None
        return (
            f"another gate holds {self._branch} on this origin, and this one can't take over, because its"
            f" store has changes of its own. {_REMEDY}"
        )

    async def fork(self, fence: Fence, pins: Sequence[Pin]) -> str | None:
        """A copy of the gate that holds the branch may have done what the origin never heard of."""
        state = self._state
        end = min(state.next_change, next_change_of(fence, pins))
        first = max(1, end - COMPARED_IDS)
        endings = {
            each.change.id: each.change
            for each in await self._origin.read_endings(min([first, *state.unsaved]))
        }
        commits: dict[int, set[str]] = defaultdict(set)
        for each in (*(pin.approval for pin in pins), *endings.values()):
            commits[each.id].add(each.commit)
        shared = await self._archive.changes(sorted({*range(first, end), *state.unsaved} & commits.keys()))
        difference = None
        if shared and shared[-1].commit not in commits[shared[-1].id]:
            difference = f"each has its own change {shared[-1].id}"
        for own in shared:
            if (told := endings.get(own.id)) and own.commit == told.commit and own.state != "queued":
                other_build = own.id in state.unsaved and own.build != told.build
                if own.state != told.state or other_build:
                    difference = f"each has its own ending of change {own.id}"
        return difference and (
            f"another copy of this gate has held {self._branch}, and this one can't catch up, because"
            f" {difference}. {_REMEDY}"
        )

    async def is_stale(
        self, fence: Fence, pins: Sequence[Pin], backup: RestoreMark, landings: Sequence[LandingCommit]
    ) -> bool:
        """Whether the gate went on after these refs: they were set back, or the gate was in a dry run."""
        state = self._state
        if fence.doubts_pins or fence.mark.epoch < backup.last_epoch:
            return True
        # An approval is pinned before it is recorded, and the push that drops its pin moves the fence.
        if next_change_of(fence, pins) < state.next_change:
            return True
        # An upgrade counts as an order, but one made since the restore says nothing of the refs.
        saved_order = fence.orders.index if fence.orders else 0
        if not backup.took_over and saved_order < state.orders_index <= state.event_index(backup.last_index):
            return True
        known = state.last_endings or state.newest_endings
        if known and not await self._holds(fence.endings, known):
            return True
        return await self._lacks_landing(fence, pins, landings)

    async def are_older_than(self, seen: HighWaterMark, fence: Fence, pins: Sequence[Pin]) -> bool:
        """The refs may have gone back to the very time of the backup, which then can't tell."""
        if next_change_of(fence, pins) < seen.next_change:
            return True
        return bool(seen.last_endings) and not await self._holds(fence.endings, seen.last_endings)

    async def _lacks_landing(
        self, fence: Fence, pins: Sequence[Pin], landings: Sequence[LandingCommit]
    ) -> bool:
        pinned = {(pin.approval.id, pin.approval.commit) for pin in pins}
        # A landing of a pinned change is the gate's own, even if main has been rewritten since.
        own = (
            each
            for each in reversed(landings)
            if not is_cherry_picked(self._mirror, each)
            or any((c.id, c.commit) in pinned for c in each.changes)
        )
        if not (last := next(own, None)) or last.commit in fence.commits:
            return False
        # Main may have been forced back to an earlier landing.
        change = last.changes[-1]
        for told in (each.change for each in await self._origin.read_endings(change.id)):
            if (told.id, told.commit, told.state) == (change.id, change.commit, "merged"):
                return False
        return not await self._is_of_another_gate(last, fence.owner.gate)

    async def made_here(self, landings: list[LandingCommit]) -> list[LandingCommit]:
        """Those that the record has or is landing, or that it may have lost in a restore."""
        state, ids = self._state, [each.changes[-1].id for each in landings]
        changes = {change.id: change for change in await self._archive.changes(ids)}
        under_way = {(step.build, step.tree) for step in state.landing.all_steps} if state.landing else set()

        def is_own(landed: LandingCommit) -> bool:
            change = changes.get(landed.changes[-1].id)
            if change and change.state != "queued":
                return change.merged_as == landed.commit
            may_be_lost = state.known_below is not None and landed.gate in ("", self._identity.owner.gate)
            return (landed.build, landed.tree) in under_way or may_be_lost

        return list(filter(is_own, landings))

    async def has_its_work(self, squash: LandingCommit, history: str | None) -> bool:
        """A bot may copy a squash under the gate's address. Only a restore must do without the record."""
        if self._state.known_below is None:
            return True
        if any(
            each.merged_as == squash.commit for each in await self._archive.changes([squash.changes[-1].id])
        ):
            return True
        return await is_faithful(self._mirror, self._merger, squash, history)

    async def altered(self, landings: Sequence[LandingCommit]) -> set[str]:
        """The squashes among these whose changes give another tree when they are merged again."""
        mirror, history = self._mirror, (await self._origin.read_main()).history
        squashes = {
            each: each.changes[-1].commit
            for each in landings[-MOST_RELINKED:]
            if len(mirror.objects.parents_of(each.commit)) == 1
        }
        gone = await mirror.fetch(squashes.values())
        known = [commit for commit in squashes.values() if commit not in gone]
        unlinked = await mirror.ancestry.between(known, [history]) if known else {}
        return {
            each.commit
            for each, commit in squashes.items()
            if commit in unlinked and not await self.has_its_work(each, history)
        }

    async def store_lacks(self, landings: Sequence[LandingCommit]) -> bool:
        """Whether the last that this gate made is neither on record nor under way."""
        own = (each for each in reversed(landings) if not is_cherry_picked(self._mirror, each))
        under_way = self._state.landing.all_steps if self._state.landing else ()
        if not (last := next(own, None)) or any(step.build == last.build for step in under_way):
            return False
        change = last.changes[-1]
        if any(
            each.merged_as and each.commit == change.commit
            for each in await self._archive.changes([change.id])
        ):
            return False
        return not await self._is_of_another_gate(last, self._identity.owner.gate)

    async def _is_of_another_gate(self, landed: LandingCommit, own: str) -> bool:
        """Someone may have brought main up to the branch of another gate."""
        others = (await fences_by_branch(self._mirror)).values()
        tips = [each.commits[-1] for each in others if each.commits and each.owner.gate != own]
        await self._mirror.fetch(tips)
        return any([await self._holds(tip, landed.commit) for tip in tips])

    async def _holds(self, tip: str | None, commit: str) -> bool:
        has = self._mirror.has
        return bool(tip and has(tip) and has(commit) and await self._mirror.ancestry.holds(tip, commit))
