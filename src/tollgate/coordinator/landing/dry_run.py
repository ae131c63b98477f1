"""What a dry run does in place of giving the origin endings, orders, pins, a fence and LFS files."""

from collections.abc import Awaitable, Callable, Iterable, Sequence, Set

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.gates import repository_of
from tollgate.coordinator.landing.branch_state import UNCOMPARED, BranchState
from tollgate.coordinator.landing.held_orders import HeldOrder
from tollgate.coordinator.landing.outbox import Outbox
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.restore.lineage import holder_of
from tollgate.coordinator.restore.recovery import Trace
from tollgate.coordinator.restore.standing import Foreign
from tollgate.coordinator.storage.kept_commits import DryRunCommits
from tollgate.core.model import Approval, Pause
from tollgate.core.pausing.pauses import MAIN_MAY_HAVE_MOVED
from tollgate.core.records import Record
from tollgate.git.origin.pins import OtherKey
from tollgate.packs.publish.fork_lfs import ForkLfs


class DryRunOutbox(Outbox):
    """It makes nobody wait, and hides only the endings that a pin on the origin belies."""

    # The changes still pinned from when the gate was live. None until that is known.
    _pinned: Set[int] | None = None

    def begin(self, pinned: Set[int]) -> None:
        self._pinned = pinned
        self.observe(())

    @property
    def is_empty(self) -> bool:
        return True

    @property
    def notice(self) -> str | None:
        if not (self._pinned and self._state.unsaved):
            return None
        return f"the endings of {len(self._state.unsaved)} change(s) are hidden until the gate is live again"

    def observe(self, records: Iterable[Record]) -> None:
        if shown := [id for id in self._state.unsaved if self._needs_no_origin(id)]:
            self._record_saved(shown)

    def _needs_no_origin(self, id: int) -> bool:
        """A restore trusts a pin, and can't tell that a dry run came after it. Main tells of a merge."""
        change = self._state.changes.get(id)
        return self._pinned is not None and (id not in self._pinned or bool(change and change.merged_as))

    async def until_saved(self, ids: Iterable[int]) -> None:
        self.observe(())

    async def require_withdrawal(self, id: int) -> None:
        self.observe(())
        if self._may_return_after_a_restore(id):
            raise Unavailable(
                f"the withdrawal of change {id} is in force, but a dry run can't tell the origin, so it could"
                " return after an older backup is restored: repeat this request once the gate is live"
            )
        if id in self._state.unsaved:
            raise Unavailable(
                f"the withdrawal of change {id} is in force, but a dry run can't drop a pin from when the"
                " gate was live, so restoring an older backup could queue the change again: repeat this"
                " request once the gate is live"
                if self._pinned is not None
                else f"the withdrawal of change {id} is in force, but the origin is yet to be read: try again"
            )

    def _may_return_after_a_restore(self, id: int) -> bool:
        """Whether it has an appeal from when the gate was live, or a change with one has its commit."""
        changes, saved = self._state.changes, self._state.saved_aftermaths
        if not (change := changes.get(id)):
            return id in saved
        holders = (each.id for each in map(changes.get, saved) if each and change.commit in each.covers)
        earlier = (id, change.retry_of, change.first_change, *holders)
        return bool(change.reason) or not saved.keys().isdisjoint(earlier)

    async def until_orders_saved(self) -> bool:
        return True


class DryRunPins(QueuePins):
    """The store keeps the queued commits, in the place of pins."""

    outbox: DryRunOutbox
    _kept: DryRunCommits

    async def begin(self, gate: str) -> None:
        """Call once the origin's pins are read."""
        await self._kept.load()
        self.outbox.begin({pin.approval.id for pin in self._origin.pins if pin.gate == gate})

    async def _keep(self, approvals: Sequence[Approval], other_keys: Sequence[OtherKey], now: float) -> None:
        await self._kept.add(approvals)

    async def sweep(self) -> None:
        await self._kept.drop_ended()
        await self._kept.add_missing()

    @property
    def needs_push(self) -> bool:
        return False


class DryRunTakeover(Takeover):
    """It takes no fence. A live gate's backup is only looked at."""

    _pins: DryRunPins

    async def load(self) -> None:
        await super().load()
        # The origin knows nothing of a dry run, so the store need not agree with its fence.
        self._looks_current = not self._comparison.has_seen_more

    async def hold(self, order: HeldOrder) -> bool:
        """Nothing can land, and the store may be a backup that is only looked at."""
        return False

    async def until_known_to_be_no_backup(self) -> None:
        while self._branch is not BranchState.HOLDING:
            await self._changed.wait()

    async def run(self, read_main: Callable[[str | None], Awaitable[None]]) -> None:
        if self._branch is BranchState.LOOKING:
            return
        await self._release_orders()
        if await self._is_copy_of_live_gate():
            self._engine.submit(lambda gate, _: gate.pauses.end(*MAIN_MAY_HAVE_MOVED))
            self._engine.submit(lambda gate, _: gate.pauses.begin(Pause("backup")))
            self._move_to(BranchState.LOOKING)
            return
        if self._branch in UNCOMPARED and not self._state.landing:
            await self._require_own_repository()
        if await self._comparison.is_restored():
            # It has never been live, so the origin knows nothing of it.
            await self._skip_ids(Trace(refs="gone"))
            await self._recovery.catch_up(Trace())
        if self._state.landing:
            # This is all that a dry run ever writes: it stops a push from when the gate was live.
            await self._take_fence()
        await self._pins.begin(self._identity.owner.gate)
        await read_main(None)
        self._move_to(BranchState.HOLDING)

    async def _require_own_repository(self) -> None:
        """Or it would show the queue to another's jobs, and vouch for that one when the gate goes live."""
        # Data of an earlier release that was never live has neither a repository's name nor a fence.
        is_unprovable = self._identity.is_repository_assumed and not self._state.newest_endings
        if is_unprovable and self._state.queue and not self._comparison.is_named:
            # An admin is asked when it goes live.
            return
        if self._state.queue or not is_unprovable:
            doubt = await self._comparison.other_repository(await self._origin.last_fence())
            if doubt and not self._asked_to_take_over:
                self._refuse(Foreign(self._identity.owner, other_repository=doubt))
        await self._identity.move_to(repository_of(self._repo.url))

    async def _is_copy_of_live_gate(self) -> bool:
        """It would take what the live gate has done since for outside pushes, and give the same ids."""
        if self._branch not in UNCOMPARED:
            return False
        was_live = self._identity.upgrading or self._state.landing or self._state.newest_endings
        if was_live and await self._comparison.is_restored():
            return True
        pins, fence = await self._origin.read_pins(), await self._origin.read_fence()
        own = self._identity.owner
        if not (fence.mark.epoch or pins):
            return await self._comparison.is_restored() and await self._comparison.is_main_ahead()
        if (holder := holder_of(fence, pins, own)) == own and self._comparison.is_ahead(fence, pins):
            await self._note_restored()
        return holder.gate == own.gate and (holder != own or await self._comparison.is_restored())


class DryRunLfs(ForkLfs):
    async def _move(self, fork: str, *_: object, **__: object) -> None:
        raise TollgateError(f"its LFS files are only in {fork}, and a dry run copies nothing to the origin")
