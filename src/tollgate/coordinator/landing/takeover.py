"""Takes hold of the branch, and brings the state into line with the origin.

It runs at the start of a term, after a landing with no answer, and when the fence has been deleted.
"""

from collections.abc import Awaitable, Callable, Sequence

from tollgate.base.errors import Unavailable
from tollgate.coordinator.landing.branch_state import NEXT, NOT_IN_DOUBT, UNCOMPARED, UP_TO_DATE, BranchState
from tollgate.coordinator.landing.format_1 import Format1Upgrade
from tollgate.coordinator.landing.identity import Identity
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.recovery import Recovery
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.gate import Gate
from tollgate.core.model import Landing
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import Fence, Owner
from tollgate.git.origin.origin import Fenced, FenceLost, Origin
from tollgate.git.origin.pins import Pin
from tollgate.runtime.notifier import Notifier
from tollgate.store.interface import RESTORED_KEY, Store, Term


class EpochTooLow(Fenced):
    """The origin knows of an epoch that the store does not."""

    def __init__(self, epoch: int) -> None:
        super().__init__(f"the origin has seen epoch {epoch}, which the store has not")
        self.epoch = epoch


class Takeover:
    def __init__(
        self,
        store: Store,
        term: Term,
        engine: Engine,
        mirror: Mirror,
        origin: Origin,
        identity: Identity,
        pins: QueuePins,
        last_epoch: int,
    ) -> None:
        self._store, self._term, self._origin, self._pins = store, term, origin, pins
        self._engine, self._state, self._repo, self._identity = engine, engine.state, mirror.repo, identity
        self._format_1 = Format1Upgrade(engine, mirror, identity, last_epoch)
        self._recovery = Recovery(store, term, engine, Archive(store, engine.state), origin)
        self._last_epoch, self._last_index = last_epoch, engine.stored_index
        self._branch = BranchState.COMPARING
        self._changed = Notifier()
        self._asked_to_take_over = self._fence_was_missing = False
        # Whose fence this leader may replace, besides its own.
        self._replacing: Owner | None = None

    @property
    def branch(self) -> BranchState:
        return self._branch

    @property
    def refusal(self) -> str:
        """What to tell people while the branch is `REFUSED`."""
        return (
            f"another gate holds {self._repo.branch} on this origin. If that gate is gone for good,"
            " `tollgate take-over` adopts its queue. To try this one beside it, set repo.dry_run"
        )

    @property
    def may_answer(self) -> bool:
        if self._branch in NOT_IN_DOUBT:
            return bool(self._engine.view.pauses.find("origin"))
        return self._branch in UP_TO_DATE

    async def until_may_answer(self) -> None:
        while not self.may_answer:
            await self._changed.wait()

    def _move_to(self, branch: BranchState) -> None:
        if branch is not self._branch and branch not in NEXT[self._branch]:
            raise RuntimeError(f"the branch can't go from {self._branch.name} to {branch.name}")
        self._branch = branch
        self._changed.notify()

    async def load(self) -> None:
        """Call before the term stores any record."""
        if await self._is_restored():
            self._move_to(BranchState.BEHIND)
        if not await self._identity.load():
            await (self._format_1.begin() if self._last_index else self._identity.become_new_gate())

    def origin_failed(self, error: Unavailable) -> None:
        self._engine.submit(lambda gate, _: gate.origin_failed(str(error)))
        if isinstance(error, FenceLost):
            self.retake()
        self._changed.notify()

    def retake(self) -> None:
        if self._branch is BranchState.HOLDING:
            self._move_to(BranchState.RETAKING)

    def take_over(self) -> None:
        """An admin says that the gate which holds the branch is gone."""
        self._asked_to_take_over = self._branch in UNCOMPARED
        if self._branch is BranchState.REFUSED:
            self._move_to(BranchState.BEHIND)

    async def run(self, read_main: Callable[[], Awaitable[None]]) -> None:
        """Ends in `HOLDING`, unless it raises. Safe to repeat after an error."""
        if not self._repo.dry_run:
            await self._take_fence()
            if self._branch is not BranchState.RETAKING or self._fence_was_missing:
                await self._adopt()
                self._fence_was_missing = False
        elif self._state.landing and await self._is_restored():
            await self._settle(self._state.landing, await self._origin.read_fence())
        elif self._state.landing:
            # This is all that a dry run ever writes: it stops a push from when the gate was live.
            await self._take_fence()
        await read_main()
        self._move_to(BranchState.HOLDING)

    async def _take_fence(self) -> None:
        # Compared again, the fence would show this leader's own marks.
        if self._branch in UNCOMPARED:
            await self._compare()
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
        if not await origin.has_fence() and await self._format_1.move_refs(
            restored=await self._is_restored(), take_over=self._succeed
        ):
            pins, fence = await origin.read_pins(), await origin.read_fence()
        await self._check_owner(fence, pins)
        epoch = max([fence.mark.epoch, *(pin.epoch for pin in pins)])
        # Whoever moved the fence has dealt with older pins. After a restore, they count the lost records.
        index = max([fence.mark.index, *(pin.index for pin in pins if pin.epoch >= fence.mark.epoch)])
        if epoch >= self._term.epoch or index > self._last_index:
            await self._note_restored()
        if epoch >= self._term.epoch:
            raise EpochTooLow(epoch)
        restored = await self._is_restored()
        if restored and self._state.known_below is None:
            await self._identity.become_copy_of(self._identity.owner.gate)
            # Before the fence moves, which overwrites the ids that it knows of.
            self._recovery.skip_ids(fence, pins, fence_is_missing=not await origin.has_fence())
        self._move_to(BranchState.CATCHING_UP if restored else BranchState.TAKING)

    async def _check_owner(self, fence: Fence, pins: Sequence[Pin]) -> None:
        own = self._identity.owner
        if fence.mark.epoch:
            holder = fence.owner
        else:
            holder = next((Owner(pin.gate) for pin in pins if pin.gate != own.gate), own)
        if holder != own and not (await self._is_restored() and holder.gate == own.gate):
            await self._succeed()
            await self._identity.become_copy_of(holder.gate)
        self._replacing = holder

    async def _succeed(self) -> None:
        """To take over from a gate is to become a restored copy of it."""
        if not self._asked_to_take_over:
            self._move_to(BranchState.REFUSED)
            raise Unavailable(self.refusal)
        await self._note_restored()

    async def _is_restored(self) -> bool:
        """Whether the store lacks records that it has yet to get back from the origin."""
        return self._state.known_below is not None or (await self._store.get([RESTORED_KEY]))[0] is not None

    async def _note_restored(self) -> None:
        # If this write succeeds, no later leader explains what the origin has: the store lacks records.
        await self._store.put(self._term, {RESTORED_KEY: b"1"})
        self._move_to(BranchState.BEHIND)

    async def _settle(self, landing: Landing, fence: Fence) -> None:
        commits = fence.commits if fence.landing == landing.id else await self._found_on_main(landing)
        if commits:
            self._engine.submit(Gate.landed, commits)
        else:
            self._engine.submit(Gate.not_landed, "its push did not happen, and now never can")

    async def _found_on_main(self, landing: Landing) -> list[str]:
        """The fence that told of it may have been deleted."""
        found = await self._origin.landed_since(landing.base, await self._origin.read_main())
        commits = {(each.build, each.tree): each.commit for each in found}
        steps = [(step.build, step.tree) for step in landing.steps]
        return [commits[step] for step in steps] if commits.keys() >= set(steps) else []

    async def _adopt(self) -> None:
        # Read again: an old leader could drop pins until the fence moved.
        pins = await self._origin.read_pins()
        if await self._is_restored():
            pins_tell_all = self._format_1.origin_lacks_endings and not self._fence_was_missing
            await self._recovery.catch_up(pins, unpinned_have_ended=pins_tell_all)
        elif self._branch is BranchState.TAKING:
            # Pinned, but not on record: nobody was told that it failed, and a backup would look the same.
            unrecorded = self._last_epoch, self._state.next_change
            await self._recovery.approve([p for p in pins if (p.epoch, p.approval.id) >= unrecorded])
        await self._recovery.add_keys(pins)
        await self._pins.adopt(pins, endings_lost=self._fence_was_missing)
        await self._format_1.finish()
