"""Takes hold of the branch, and brings the state into line with the origin.

A new leader has loaded the state from the store, and made a `Gate`, which adopts the running builds.
Nothing lands or fails until `Takeover.run` has taken these steps:

1. `_compare` reads the origin's fence and pins, and `classify` says how the store stands beside them. It
   is mostly current. For an old backup, a restore begins. If another gate holds the branch, an admin decides.
2. `_take_fence` moves the fence. Each landing moves it too, so no push of an earlier leader can succeed now.
3. `_settle_landing` finds out whether the last leader's push happened, which the old fence tells.
4. `_adopt` queues what that leader pinned and did not record. After a restore, it reads back what was lost.
5. Main is read, so that the gate may build and decide, and the branch is `HOLDING`.

Steps 2 to 5 run again after a landing with no answer, and when the fence was deleted or set back.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn

import msgspec

from tollgate.base.errors import Conflict, Unavailable
from tollgate.base.gates import repository_of
from tollgate.coordinator.landing.branch_state import ANSWERING, NEXT, NOT_IN_DOUBT, UNCOMPARED, BranchState
from tollgate.coordinator.landing.held_orders import NO_ROOM, HeldOrder, HeldOrders
from tollgate.coordinator.landing.lost_merges import LostMerges
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.restore.comparison import WAS_LIVE_KEY, Comparison
from tollgate.coordinator.restore.lineage import Lineage
from tollgate.coordinator.restore.recovery import Recovery, Trace
from tollgate.coordinator.restore.restore_notes import RestoreNotes
from tollgate.coordinator.restore.standing import Behind, Foreign, Refused, classify, refusal_in_words
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.coordinator.storage.identity import Identity
from tollgate.core.gate import Gate
from tollgate.core.model import Landing
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import Fence, Owner
from tollgate.git.origin.origin import Fenced, FenceLost, Origin
from tollgate.git.origin.pins import Pin
from tollgate.git.origin.replicas import Lagging
from tollgate.migrate.format_1 import Format1Upgrade
from tollgate.runtime.tasks import Notifier
from tollgate.store.interface import RESTORED_KEY, RestoreMark, Store, Term

# The store has this row if the last comparison with the origin ended in a refusal.
REFUSED_KEY = "refused"
TOLD_BY_ORIGIN = "after a restore, the origin tells how its changes ended"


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
        merger: Merger,
        origin: Origin,
        identity: Identity,
        pins: QueuePins,
        notes: RestoreNotes,
        last_epoch: int,
        may_be_first: bool,
        may_be_copy: bool,
    ) -> None:
        """`Comparison` explains `may_be_first` and `may_be_copy`."""
        self._store, self._term, self._origin, self._pins = store, term, origin, pins
        self._engine, self._state, self._repo, self._identity = engine, engine.state, mirror.repo, identity
        self._format_1 = Format1Upgrade(engine, mirror, identity, last_epoch)
        archive = Archive(store, engine.state)
        self._lineage = Lineage(engine.state, archive, mirror, merger, origin, identity)
        self.lost_merges = LostMerges(engine, archive, mirror, origin)
        self._recovery = Recovery(store, term, engine, archive, mirror, merger, identity, notes)
        self._held = HeldOrders(store, term, engine)
        self._comparison = Comparison(
            store,
            term,
            engine,
            mirror,
            origin,
            identity,
            self._lineage,
            notes.last_seen,
            last_epoch,
            may_be_first,
            may_be_copy,
        )
        self._unfinished = self._comparison.unfinished
        self._branch = BranchState.COMPARING
        self._changed, self.loaded = Notifier(), asyncio.Event()
        self._asked_to_take_over = self._fence_was_missing = self._fence_was_lost = False
        self._must_move_fence, self._was_refused = True, False
        # The last push of this leader that got no answer is here, by its landing, with its error.
        self._push_troubles: dict[str, str] = {}
        # This leader may replace that owner's fence, besides its own.
        self._replacing: Owner | None = None
        # This leader was last refused because of this holder. A take-over replaces no other.
        self._refused_for: Owner | None = None
        self._is_unconfirmed = self._looks_current = self._has_adopted = self._lacked_pins = False
        self._refusal: Foreign | Refused | None = None

    @property
    def branch(self) -> BranchState:
        return self._branch

    @property
    def refusal(self) -> str | None:
        """What to tell people while the branch is `REFUSED`."""
        if self._branch is not BranchState.REFUSED or self._refusal is None:
            return None
        return refusal_in_words(self._refusal, self._repo.branch)

    @property
    def trusts_store(self) -> bool:
        """Whether the store has been compared with the origin, as this process last fetched that."""
        if self._branch is BranchState.COMPARING:
            return self._looks_current
        if self._lacked_pins and not self._has_adopted:
            return False
        return self._branch in NOT_IN_DOUBT or self._branch in ANSWERING

    @property
    def may_answer(self) -> bool:
        if self._branch in ANSWERING:
            return True
        return self.trusts_store and bool(self._engine.view.pauses.find("origin"))

    @property
    def awaits_admin(self) -> bool:
        """Whether it is known, even without the origin, that the store may not act until an admin says so."""
        return self._is_unconfirmed or self._was_refused or self._branch is BranchState.REFUSED

    @property
    def is_refused_newcomer(self) -> bool:
        """It has no past, so it is no copy of the gate that it was refused for, or of any other."""
        holder = self._refused_for if self._branch is BranchState.REFUSED else None
        return bool(holder and holder.gate != self._identity.owner.gate and not self._lineage.has_own_ids)

    async def hold(self, order: HeldOrder) -> bool:
        """Keeps an order that came before this leader may answer. Returns whether it stops landings.

        If there is no room for it, it stops them all the same, and this raises.
        """
        if self._branch is BranchState.REFUSED or not self._held.takes_more:
            return False
        has_room = self._held.add(order)
        await self._release_orders()
        if not has_room:
            raise Unavailable(NO_ROOM)
        return True

    async def _release_orders(self) -> None:
        has_caught_up = self._branch is BranchState.CATCHING_UP and self._state.known_below is None
        if self.trusts_store or has_caught_up:
            self._held.carry_out()
        if self._has_adopted:
            self._held.show_the_rest()
        await self._held.save()

    async def until_may_answer(self) -> None:
        while not self.may_answer:
            await self._changed.wait()

    async def until_store_is_trusted(self) -> None:
        while not self.trusts_store:
            await self._changed.wait()

    async def until_compared(self) -> None:
        """Waits until the store has been compared with the origin, or that has failed."""
        while not (self.trusts_store or self.refusal or self._engine.view.pauses.find("origin")):
            await self._changed.wait()

    async def until_known_to_be_no_backup(self) -> None:
        """A backup that is only looked at must not dial the live gate's cells, so the pool waits for this."""
        while self._branch in (BranchState.BEHIND, BranchState.REFUSED):
            await self._changed.wait()

    def _move_to(self, branch: BranchState) -> None:
        if branch is not self._branch and branch not in NEXT[self._branch]:
            raise RuntimeError(f"the branch can't go from {self._branch.name} to {branch.name}")
        self._branch = branch
        self._changed.notify()

    async def load(self) -> None:
        """Reads what the store alone can tell. Call it before the term stores any record."""
        await self._unfinished.begin()
        self._was_refused = bool((await self._store.get([REFUSED_KEY]))[0])
        if self._was_refused or await self._comparison.is_restored():
            self._move_to(BranchState.BEHIND)
        if not await self._identity.load():
            new_gate = self._identity.become_new_gate
            await (self._format_1.begin() if self._comparison.last_index else new_gate(self._repo.branch))
        if not self._identity.repository:
            await self._identity.move_to(repository_of(self._repo.url), is_assumed=self._lineage.has_own_ids)
        self._looks_current = self._comparison.agrees_with_last_fetch() and not self._comparison.has_seen_more
        if mark := await self._comparison.mark():
            self._is_unconfirmed = mark.may_replace is None and mark.overwrote is None
        await self._held.load()
        self.loaded.set()
        self._changed.notify()

    def origin_failed(self, error: Unavailable) -> None:
        self._engine.submit(lambda gate, _: gate.origin_failed(str(error)))
        # By the time that the origin is back, a gate that the admin did not mean may hold the branch.
        if self._refused_for is None:
            self._asked_to_take_over = False
        if not isinstance(error, Lagging):
            self._must_move_fence = True
        if isinstance(error, FenceLost):
            self._fence_was_lost = True
            self.retake()
        self._changed.notify()

    def retake(self) -> None:
        self._must_move_fence = True
        if self._branch is BranchState.HOLDING:
            self._move_to(BranchState.RETAKING)

    def push_got_no_answer(self, landing: Landing, error: Unavailable) -> None:
        self._push_troubles = {landing.id: str(error)}
        self.retake()

    def take_over(self) -> None:
        """This is `tollgate take-over`, and no failover: an admin says that the branch's holder is gone."""
        if self._branch is BranchState.REFUSED and isinstance(self._refusal, Refused):
            raise Conflict(self._refusal.obstacle)
        self._asked_to_take_over = self._branch in UNCOMPARED
        if self._branch is BranchState.REFUSED:
            self._move_to(BranchState.BEHIND)

    async def run(self, read_main: Callable[[str | None], Awaitable[None]]) -> None:
        """Ends in `HOLDING` or `LOOKING`, unless it raises. Safe to repeat after an error."""
        await self._release_orders()
        if self._must_move_fence:
            await self._take_fence()
            self._must_move_fence = False
        compared = await self._adopt()
        if not self._has_adopted:
            await self._engine.stored()
            await self._unfinished.finish()
        self._has_adopted = True
        self._fence_was_missing = self._fence_was_lost = False
        await self._release_orders()
        await read_main(compared)
        self._move_to(BranchState.HOLDING)

    async def _take_fence(self) -> None:
        # The store is compared only once, since this leader's own fence would hide what the origin had.
        if self._branch in UNCOMPARED:
            try:
                await self._compare()
            except Unavailable:
                await self._note_refusal()
                raise
            await self._release_orders()
        await self._note_refusal()
        if not await self._origin.has_fence():
            self._fence_was_missing = True
        # A leader that has lost the store must not move the fence under its successor.
        await self._engine.stored()
        is_stale = self._state.stale_refs and self._state.known_below is not None
        mark, vouch = self._engine.mark, self._lineage
        lost = self._state.main if self._fence_was_lost and not self._fence_was_missing else ""
        fence = await self._origin.move_fence(
            mark, self._replacing, doubts_pins=is_stale, vouch=vouch, lost_main=lost
        )
        self._replacing = None
        if not self._state.last_endings:
            await self._store.put(self._term, {WAS_LIVE_KEY: b"1"})
        await self._pins.outbox.note_taken()
        if landing := self._state.landing:
            await self._settle_landing(landing, fence)

    async def _note_refusal(self) -> None:
        """Stores a refusal, so that a gate which was replaced gives no answers while the origin is down."""
        if self._branch is BranchState.REFUSED and not self._was_refused:
            await self._store.put(self._term, {REFUSED_KEY: b"1"})
            self._was_refused = True
        elif self._branch not in UNCOMPARED and self._was_refused:
            await self._store.delete(self._term, REFUSED_KEY, REFUSED_KEY + "\0")
            self._was_refused = False

    async def _compare(self) -> None:
        """Finds out whether the store is current, a backup or another gate's, and may refuse to go on."""
        origin = self._origin
        pins, fence = await origin.read_pins(), await origin.last_fence()
        self._refuse_for(await self._lineage.other_branch(fence))
        if not await origin.has_fence() and await self._format_1.move_refs(
            restored=await self._comparison.is_restored(),
            take_over=self._succeed_format_1,
            confirm=self._confirm_format_1,
        ):
            pins, fence = await origin.read_pins(), await origin.read_fence()
        facts = await self._comparison.facts(fence, pins, was_refused=self._was_refused)
        standing = classify(facts)
        match standing:
            case Refused():
                self._refuse(standing)
            case Foreign():
                await self._succeed(standing)
        self._replacing = facts.refs.holder
        await self._identity.move_to(repository_of(self._repo.url))
        await self._identity.name_as(fence)
        if isinstance(standing, Behind):
            await self._note_restored(replacing=facts.refs.holder)
        await self._unfinished.note_compared()
        if facts.refs.epoch >= self._term.epoch:
            raise EpochTooLow(facts.refs.epoch)
        await self._identity.belong_to(self._repo.branch)
        if mark := await self._comparison.mark():
            # This must come before the fence moves, since that overwrites the ids which the fence tells of.
            await self._skip_ids(await self._comparison.first_trace(fence, pins, mark))
        self._lacked_pins = bool(self._unrecorded(pins))
        self._move_to(BranchState.CATCHING_UP if await self._comparison.is_restored() else BranchState.TAKING)

    def _unrecorded(self, pins: Sequence[Pin]) -> list[Pin]:
        unrecorded = self._unfinished.pins_from, self._state.next_change
        return [p for p in pins if (p.epoch, p.approval.id) >= unrecorded]

    def _refuse_for(self, obstacle: str | None) -> None:
        if obstacle:
            self._refuse(Refused(obstacle))

    def _refuse(self, refusal: Foreign | Refused) -> NoReturn:
        self._refusal, self._asked_to_take_over = refusal, False
        self._move_to(BranchState.REFUSED)
        raise Unavailable(refusal_in_words(refusal, self._repo.branch))

    async def _succeed_format_1(self) -> None:
        """Takes over from a gate of format 1, whose refs name no holder."""
        self._refuse_for(self._lineage.other_gate())
        await self._succeed(Foreign(self._identity.owner))

    async def _confirm_format_1(self) -> None:
        mark = await self._comparison.mark()
        if not mark or mark.may_replace is None:
            await self._succeed(Foreign(self._identity.owner, is_copy=True, is_older=True))

    async def _succeed(self, foreign: Foreign) -> None:
        """Takes over from another gate if an admin has asked for that, by becoming a restored copy of it."""
        if foreign.is_older and not await self._comparison.mark():
            await self._note_restored()
        if self._refused_for not in (None, foreign.holder):
            self._asked_to_take_over = False
        self._refused_for = foreign.holder
        if not self._asked_to_take_over:
            self._refuse(foreign)
        await self._engine.stored()
        mark = RestoreMark(self._engine.stored_index, took_over=not self._lineage.has_own_ids)
        await self._note_restored(mark, replacing=foreign.holder)
        if foreign.adopts_name:
            await self._identity.become_copy_of(foreign.holder.gate)

    async def _note_restored(
        self, mark: RestoreMark | None = None, *, replacing: Owner | None = None
    ) -> None:
        mark = await self._comparison.mark() or mark or RestoreMark(self._comparison.last_index)
        if replacing:
            mark = msgspec.structs.replace(mark, may_replace=replacing.copy)
        # An old copy of the store lacks the sign-outs that came after it.
        await self._store.end_sign_ins()
        # If this write succeeds, no later leader explains what the origin has: the store lacks records.
        await self._store.put(self._term, {RESTORED_KEY: msgspec.json.encode(mark)})
        self._move_to(BranchState.BEHIND)

    async def _skip_ids(self, trace: Trace) -> None:
        """Puts a restore on record, once for each, even if the backup was itself catching up."""
        if mark := await self._comparison.mark():
            await self._identity.become_copy_of(
                self._identity.owner.gate, replaced_epoch=trace.fence.mark.epoch
            )
            await self._held.note_restore()
            self._recovery.skip_ids(trace, mark)
            await self._engine.stored()
            await self._store.delete(self._term, RESTORED_KEY, RESTORED_KEY + "\0")

    async def _settle_landing(self, landing: Landing, fence: Fence) -> None:
        """Tells the gate whether the last push happened. Now that the fence has moved, that is final."""
        is_named = fence.landing == landing.id
        commits = fence.commits if is_named else await self._found_on_main(landing)
        if self._state.selects_tests and self._state.known_below is not None:
            # Trees may have failed while it was pushed, so it counts as a lost landing. See `core.diffs`.
            self._engine.submit(Gate.not_landed, TOLD_BY_ORIGIN)
        elif commits:
            pushed_at = await self._told_time(landing)
            self._engine.submit(lambda gate, now: gate.landed(pushed_at or now, commits))
            if is_named:
                self._pins.outbox.were_in_landing(landing.changes)
            self._pins.outbox.write_again(landing.changes)
        elif self._may_be_outdated(landing):
            self._engine.submit(Gate.not_landed, TOLD_BY_ORIGIN)
        else:
            self._engine.submit(Gate.push_lost, self._push_troubles.get(landing.id))

    async def _told_time(self, landing: Landing) -> float | None:
        """After a restore, its changes keep the time that clients were told of, which may be days ago."""
        first = landing.changes[0]
        endings = await self._origin.read_endings(first) if self._state.known_below is not None else ()
        return next((each.change.ended_at for each in endings if each.change.id == first), None)

    def _may_be_outdated(self, landing: Landing) -> bool:
        """Whether lost records may have called it off, and landed the same builds without its rejections."""
        return bool(landing.sequels) and self._state.known_below is not None

    async def _found_on_main(self, landing: Landing) -> list[str]:
        """The landing's commits, if main has them all. The fence that told of them may have been deleted."""
        if self._may_be_outdated(landing):
            return []
        found = await self._origin.landed_since(landing.base, await self._origin.read_main())
        commits = {(each.build, each.tree): each.commit for each in found}
        steps = [(step.build, step.tree) for step in landing.all_steps]
        return [commits[step] for step in steps] if commits.keys() >= set(steps) else []

    async def _mend(self) -> None:
        await self.lost_merges.mend(
            self._lineage,
            fence_was_set_back=self._fence_was_lost,
            fence_was_missing=self._fence_was_missing,
        )

    async def _adopt(self) -> str | None:
        """Matches the queue to the origin's pins and endings. Returns what `Recovery.catch_up` does."""
        state, origin, compared = self._state, self._origin, None
        if state.known_below is None:
            await self._mend()
        # The pins are read again, since an old leader could drop some until the fence moved.
        pins, fence = await origin.read_pins(), await origin.last_fence()
        if state.known_below is not None:
            pins_tell_all = self._format_1.origin_lacks_endings and not (
                self._fence_was_missing or fence.endings
            )
            # Another copy may have given ids that an earlier restore of this one took for lost.
            lost = (first for first, end in state.lost_ids if first < end)
            pinned = (pin.approval.id for pin in pins)
            endings = await origin.read_endings(
                min([state.known_below, *state.queue, *state.appeals, *lost, *pinned])
            )
            landings = await self._comparison.landings()
            told = {each.change.id for each in endings}
            untold = [c for c in landings.own if c.changes[-1].id not in told and self._recovery.may_use(c)]
            altered = await self._lineage.altered(untold)
            trace = Trace(fence, pins, landings.own, endings, unnamed=landings.unnamed, altered=altered)
            compared = await self._recovery.catch_up(trace, unpinned_have_ended=pins_tell_all)
            # The host may have been restored too, and to an earlier time.
            await self._mend()
        elif self._branch is BranchState.TAKING:
            # The last leader pinned these and did not record them. Nobody was told that they failed, and a
            # backup would look the same, so they are queued.
            await self._recovery.approve(self._unrecorded(pins))
        if self._branch is BranchState.CATCHING_UP:
            await self.lost_merges.follow(await origin.read_main(), may_have_lost=True)
        await self._recovery.add_keys(pins)
        self._pins.outbox.fence_taken(fence)
        await self._pins.adopt(pins)
        await self._format_1.finish()
        return compared
