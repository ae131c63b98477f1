"""Takes hold of the branch, and brings the state into line with the origin.

It runs at the start of a term, after a landing with no answer, and when the fence has been deleted.
"""

import asyncio
from collections.abc import Sequence

from msgspec.structs import replace

from tollgate.base.errors import Unavailable
from tollgate.coordinator.landing.identity import FORMAT_1_GATE, Identity
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.recovery import Recovery
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.model import Landing
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import Fence, Owner
from tollgate.git.origin.migration import Migration
from tollgate.git.origin.origin import Fenced, Origin
from tollgate.git.origin.pins import Pin
from tollgate.store.interface import RESTORED_KEY, Store, Term


class EpochTooLow(Fenced):
    """The origin knows of an epoch that the store does not."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"the origin has seen epoch {epoch}, which the store has not")
        self.epoch = epoch


class Takeover:
    _identity: Identity

    def __init__(
        self,
        store: Store,
        term: Term,
        engine: Engine,
        mirror: Mirror,
        origin: Origin,
        pins: QueuePins,
        last_epoch: int,
    ) -> None:
        self._store, self._term, self._origin, self._pins = store, term, origin, pins
        self._engine, self._gate, self._state = engine, engine.gate, engine.state
        self._repo, self._migration = mirror.repo, Migration(mirror)
        self._recovery = Recovery(store, term, engine, Archive(store, engine.state), origin)
        self._last_epoch, self._last_index = last_epoch, engine.stored_index
        self._restored = self._asked_to_take_over = False
        # Each of these is done once a term. Compared again, the fence would show this leader's own marks.
        self._compared = self._adopted = self._fence_was_missing = False
        # Whose fence this leader may replace, besides its own.
        self._replacing: Owner | None = None
        # Why this gate does nothing, while another holds the branch.
        self.refusal: str | None = None
        # Set once the state is known not to be older than the origin, or nothing suggests that it is.
        self.may_answer = asyncio.Event()

    async def load(self) -> None:
        marked = (await self._store.get([RESTORED_KEY]))[0] is not None
        self._restored = marked or self._state.known_below is not None
        self._identity = await Identity.load(self._store, self._term, has_records=self._last_index > 0)
        self._origin.owner = self._identity.owner

    def go_on_without_origin(self) -> None:
        if not (self._restored or self.refusal):
            self.may_answer.set()

    def take_over(self) -> None:
        """An admin says that the gate which holds the branch is gone."""
        self._asked_to_take_over, self.refusal = not self._compared, None

    async def run(self) -> None:
        """Safe to repeat after an error."""
        if not self._repo.dry_run:
            await self._take_fence()
            if not self._adopted or self._fence_was_missing:
                await self._adopt()
                self._adopted, self._fence_was_missing = True, False
        elif self._state.landing and self._restored:
            await self._settle(self._state.landing, await self._origin.read_fence())
        elif self._state.landing:
            # This is all that a dry run ever writes: it stops a push from when the gate was live.
            await self._take_fence()

    async def _take_fence(self) -> None:
        if not self._compared:
            await self._compare()
            self._compared = True
        self._fence_was_missing |= not await self._origin.has_fence()
        # A leader that has lost the store must not move the fence under its successor.
        await self._engine.stored()
        fence = await self._origin.move_fence(self._engine.mark, self._replacing)
        self._replacing = None
        if landing := self._state.landing:
            await self._settle(landing, fence)

    async def _compare(self) -> None:
        origin = self._origin
        pins, fence = await origin.read_pins(), await origin.read_fence()
        if not await origin.has_fence() and await self._migrate():
            pins, fence = await origin.read_pins(), await origin.read_fence()
        await self._check_owner(fence, pins)
        epoch = max([fence.mark.epoch, *(pin.epoch for pin in pins)])
        # Whoever moved the fence has dealt with older pins. After a restore, they count the lost records.
        index = max([fence.mark.index, *(pin.index for pin in pins if pin.epoch >= fence.mark.epoch)])
        if epoch >= self._term.epoch or index > self._last_index:
            await self._note_restored()
        if epoch >= self._term.epoch:
            raise EpochTooLow(epoch)
        if self._restored and self._state.known_below is None:
            await self._become(Identity.of(self._identity.owner.gate, upgrading=self._identity.upgrading))
            # Before the fence moves, which overwrites the ids that it knows of.
            self._recovery.skip_ids(fence, pins, fence_is_missing=not await origin.has_fence())

    async def _check_owner(self, fence: Fence, pins: Sequence[Pin]) -> None:
        own = self._identity.owner
        if fence.mark.epoch:
            holder = fence.owner
        else:
            holder = next((Owner(pin.gate) for pin in pins if pin.gate != own.gate), own)
        if holder != own and not (self._restored and holder.gate == own.gate):
            await self._succeed(holder.gate, upgrading=self._identity.upgrading)
        self._replacing, self.refusal = holder, None

    async def _migrate(self) -> bool:
        """Returns whether the origin had this gate's refs in format 1, which are now moved."""
        if not (old := await self._migration.old_fence()):
            return False
        mark, upgrading = old.fence.mark, self._identity.upgrading
        if upgrading and mark.epoch <= self._last_epoch and mark.index <= self._last_index:
            found = True
        elif upgrading and self._restored:
            found = await self._migration.may_guard_this_branch(old)
        else:
            found = await self._migration.guards_this_branch(old)
        if found:
            if not upgrading:
                await self._succeed(FORMAT_1_GATE, upgrading=True)
            await self._engine.stored()
            await self._migration.move(old, self._identity.owner)
        return found

    async def _succeed(self, gate: str, *, upgrading: bool) -> None:
        """To take over from a gate is to become a restored copy of it."""
        if not self._asked_to_take_over:
            self.refusal = (
                f"another gate holds {self._repo.branch} on this origin. If that gate is gone for good,"
                " `tollgate take-over` adopts its queue. To try this one beside it, set repo.dry_run"
            )
            self.may_answer.clear()
            raise Unavailable(self.refusal)
        await self._note_restored()
        await self._become(Identity.of(gate, upgrading=upgrading))

    async def _note_restored(self) -> None:
        # If this write succeeds, no later leader explains what the origin has: the store lacks records.
        await self._store.put(self._term, {RESTORED_KEY: b"1"})
        self._restored = True
        self.may_answer.clear()

    async def _become(self, identity: Identity) -> None:
        await identity.save(self._store, self._term)
        self._identity, self._origin.owner = identity, identity.owner

    async def _settle(self, landing: Landing, fence: Fence) -> None:
        commits = fence.commits if fence.landing == landing.id else await self._found_on_main(landing)
        if commits:
            self._gate.landed(self._engine.now(), commits)
        else:
            self._gate.not_landed(self._engine.now(), "its push did not happen, and now never can")

    async def _found_on_main(self, landing: Landing) -> list[str]:
        """The fence that told of it may have been deleted."""
        found = await self._origin.landed_since(landing.base, await self._origin.read_main())
        commits = {(each.build, each.tree): each.commit for each in found}
        steps = [(step.build, step.tree) for step in landing.steps]
        return [commits[step] for step in steps] if commits.keys() >= set(steps) else []

    async def _adopt(self) -> None:
        # Read again: an old leader could drop pins until the fence moved.
        pins, upgrading = await self._origin.read_pins(), self._identity.upgrading
        if self._restored:
            await self._recovery.catch_up(pins, unpinned_have_ended=upgrading and not self._fence_was_missing)
            self._restored = False
        elif not self._adopted:
            # Pinned, but not on record: nobody was told that it failed, and a backup would look the same.
            unrecorded = self._last_epoch, self._state.next_change
            await self._recovery.approve([p for p in pins if (p.epoch, p.approval.id) >= unrecorded])
        await self._recovery.add_keys(pins)
        await self._pins.adopt(pins, endings_lost=self._fence_was_missing)
        if upgrading:
            await self._migration.finish()
            await self._engine.stored()
            await self._become(replace(self._identity, upgrading=False))
