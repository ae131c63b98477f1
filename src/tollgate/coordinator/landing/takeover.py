"""Takes hold of the branch, and brings the state into line with the origin.

It runs at the start of a term, after a landing with no answer, and when the fence was deleted or set back.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn

import msgspec

from tollgate.base.errors import Conflict, Unavailable
from tollgate.base.gates import DEFAULT_GATE, gate_at, repository_of
from tollgate.coordinator.landing.branch_state import ANSWERING, NEXT, NOT_IN_DOUBT, UNCOMPARED, BranchState
from tollgate.coordinator.landing.held_orders import HeldOrder, HeldOrders
from tollgate.coordinator.landing.lost_merges import LostMerges
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.restore.homes import is_elsewhere
from tollgate.coordinator.restore.last_seen import Sighting
from tollgate.coordinator.restore.lineage import Lineage, holder_of, next_change_of
from tollgate.coordinator.restore.recovery import Recovery, Trace
from tollgate.coordinator.restore.restore_notes import RestoreNotes
from tollgate.coordinator.restore.unfinished import Start, UnfinishedTakeover
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.coordinator.storage.identity import Identity
from tollgate.core.gate import Gate
from tollgate.core.model import Landing
from tollgate.git.commits import LandedChange
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import Fence, Owner, read_fence
from tollgate.git.origin.landings import Landings, landings_since
from tollgate.git.origin.origin import Fenced, FenceLost, LandingCommit, Origin
from tollgate.git.origin.pins import Pin
from tollgate.git.origin.replicas import Lagging
from tollgate.migrate.format_1 import Format1Upgrade
from tollgate.runtime.notifier import Notifier
from tollgate.store.interface import RESTORED_KEY, RestoreMark, Store, Term

# An archive row. Unlike a dry run, the gate has had a fence and pins.
WAS_LIVE_KEY = "was-live"
# Another. The last comparison with the origin ended in a refusal.
REFUSED_KEY = "refused"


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
        """`may_be_first`: this process has seen no leader at work, so the store may have been swapped.

        `may_be_copy`: it has seen none renew a lease in this store.
        """
        self._store, self._term, self._origin, self._pins = store, term, origin, pins
        self._engine, self._state, self._repo, self._identity = engine, engine.state, mirror.repo, identity
        self._mirror, self._notes = mirror, notes
        self._format_1 = Format1Upgrade(engine, mirror, identity, last_epoch)
        archive = Archive(store, engine.state)
        self._lineage = Lineage(engine.state, archive, mirror, merger, origin, identity)
        self.lost_merges = LostMerges(engine, archive, mirror, origin)
        self._recovery = Recovery(store, term, engine, archive, mirror, identity, notes)
        self._held = HeldOrders(store, term, engine)
        self.barred_ids = self._held.barred_ids
        self._last_epoch, self._last_index = last_epoch, engine.stored_index
        self._unfinished = UnfinishedTakeover(store, term, Start(last_epoch, self._began_at))
        self._branch, self._may_be_first, self._may_be_copy = BranchState.COMPARING, may_be_first, may_be_copy
        self._changed, self.loaded = Notifier(), asyncio.Event()
        self._asked_to_take_over = self._fence_was_missing = self._fence_was_lost = False
        self._must_move_fence, self._was_refused = True, False
        # By landing, for the last push of this leader that got no answer.
        self._push_troubles: dict[str, str] = {}
        # Whose fence this leader may replace, besides its own.
        self._replacing: Owner | None = None
        # The holder that this leader was last refused for. A take-over replaces no other.
        self._refused_for: Owner | None = None
        self._looks_current = self._has_adopted = self._lacked_pins = False
        # Why even a take-over is refused.
        self._obstacle: str | None = None
        self._other_repository: str | None = None

    @property
    def branch(self) -> BranchState:
        return self._branch

    @property
    def refusal(self) -> str:
        """What to tell people while the branch is `REFUSED`."""
        return (self._obstacle or self._other_repository) or (
            f"another gate holds {self._repo.branch} on this origin. If that gate is gone for good,"
            " `tollgate take-over` adopts its queue. To try this one beside it, set repo.dry_run"
        )

    @property
    def _trusts_store(self) -> bool:
        if self._branch is BranchState.COMPARING:
            return self._looks_current
        if self._lacked_pins and not self._has_adopted:
            return False
        return self._branch in NOT_IN_DOUBT or self._branch in ANSWERING

    @property
    def may_answer(self) -> bool:
        if self._branch in ANSWERING:
            return True
        return self._trusts_store and bool(self._engine.view.pauses.find("origin"))

    @property
    def is_known_to_be_behind(self) -> bool:
        if self._branch is BranchState.COMPARING:
            return not self._looks_current and self._has_seen_more
        return self._branch not in NOT_IN_DOUBT | ANSWERING

    @property
    def is_refused_newcomer(self) -> bool:
        """It has no past, so it is no copy of the gate that it was refused for, or of any other."""
        holder = self._refused_for if self._branch is BranchState.REFUSED else None
        return bool(holder and holder.gate != self._identity.owner.gate and not self._lineage.has_own_ids)

    async def hold(self, order: HeldOrder) -> bool:
        """For a leader that may not answer yet. Returns whether the order will precede any new landing."""
        if self._branch is BranchState.REFUSED or not self._held.takes_more:
            return False
        self._held.add(order)
        await self._release_orders()
        return True

    async def _release_orders(self) -> None:
        has_caught_up = self._branch is BranchState.CATCHING_UP and self._state.known_below is None
        if self._trusts_store or has_caught_up:
            self._held.carry_out(knows_all_pins=self._has_adopted)
        await self._held.save()

    async def until_may_answer(self) -> None:
        while not self.may_answer:
            await self._changed.wait()

    async def until_known_to_be_no_backup(self) -> None:
        """One that is only looked at must not dial the live gate's cells."""
        while self._branch in (BranchState.BEHIND, BranchState.REFUSED):
            await self._changed.wait()

    def _move_to(self, branch: BranchState) -> None:
        if branch is not self._branch and branch not in NEXT[self._branch]:
            raise RuntimeError(f"the branch can't go from {self._branch.name} to {branch.name}")
        self._branch = branch
        self._changed.notify()

    async def load(self) -> None:
        """Call before the term stores any record."""
        await self._unfinished.begin()
        self._was_refused = bool((await self._store.get([REFUSED_KEY]))[0])
        if self._was_refused or await self._is_restored():
            self._move_to(BranchState.BEHIND)
        if not await self._identity.load():
            new_gate = self._identity.become_new_gate
            await (self._format_1.begin() if self._last_index else new_gate(self._repo.branch))
        if not self._identity.repository:
            await self._identity.move_to(repository_of(self._repo.url), is_assumed=self._lineage.has_own_ids)
        self._looks_current = self._agrees_with_last_fetch() and not self._has_seen_more
        await self._held.load()
        self.loaded.set()

    def _agrees_with_last_fetch(self) -> bool:
        """Only a fetch by this process counts, since its mirror may have gone back with the store."""
        mirror = self._mirror
        with contextlib.suppress(Unavailable):
            if mirror.has_seen_fence and (commit := mirror.ref(mirror.fence_ref) or mirror.last_fence):
                fence = read_fence(mirror.objects, mirror.fence_ref, commit).fence
                return fence.owner == self._identity.owner and not self._is_ahead(fence, ())
        return False

    def origin_failed(self, error: Unavailable) -> None:
        self._engine.submit(lambda gate, _: gate.origin_failed(str(error)))
        # By the time that the origin is back, a gate that the admin did not mean may hold the branch.
        self._asked_to_take_over &= self._refused_for is not None
        self._must_move_fence |= not isinstance(error, Lagging)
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
        """An admin says that the gate which holds the branch is gone."""
        if self._branch is BranchState.REFUSED and self._obstacle:
            raise Conflict(self._obstacle)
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
        # Compared again, the fence would show this leader's own marks.
        if self._branch in UNCOMPARED:
            try:
                await self._compare()
            except Unavailable:
                await self._note_refusal()
                raise
            await self._release_orders()
        await self._note_refusal()
        self._fence_was_missing |= not await self._origin.has_fence()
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
            await self._settle(landing, fence)

    async def _note_refusal(self) -> None:
        """So that a gate which was replaced gives no answers in a term that can't reach the origin."""
        if self._branch is BranchState.REFUSED and not self._was_refused:
            await self._store.put(self._term, {REFUSED_KEY: b"1"})
            self._was_refused = True
        elif self._branch not in UNCOMPARED and self._was_refused:
            await self._store.delete(self._term, REFUSED_KEY, REFUSED_KEY + "\0")
            self._was_refused = False

    async def _compare(self) -> None:
        origin = self._origin
        pins, fence = await origin.read_pins(), await origin.read_fence()
        self._refuse_for(await self._lineage.other_branch(fence))
        if not await origin.has_fence() and await self._format_1.move_refs(
            restored=await self._is_restored(), take_over=self._succeed_format_1
        ):
            pins, fence = await origin.read_pins(), await origin.read_fence()
        await self._check_owner(fence, pins)
        await self._check_repository(fence)
        await self._identity.name_as(fence)
        if self._is_ahead(fence, pins) or await self._is_main_ahead() or await self._may_be_old(pins):
            await self._note_restored()
        await self._unfinished.note_compared()
        if (epoch := _epoch_of(fence, pins)) >= self._term.epoch:
            raise EpochTooLow(epoch)
        await self._identity.belong_to(self._repo.branch)
        if mark := await self._read_mark():
            # Before the fence moves, which overwrites the ids that it knows of.
            await self._skip_ids(await self._first_trace(fence, pins, mark))
        self._lacked_pins = bool(self._unrecorded(pins))
        self._move_to(BranchState.CATCHING_UP if await self._is_restored() else BranchState.TAKING)

    def _unrecorded(self, pins: Sequence[Pin]) -> list[Pin]:
        unrecorded = self._unfinished.pins_from, self._state.next_change
        return [p for p in pins if (p.epoch, p.approval.id) >= unrecorded]

    async def _first_trace(self, fence: Fence, pins: Sequence[Pin], mark: RestoreMark) -> Trace:
        has_heard_all = mark.took_over or await self._notes.last_seen.learn_from_peers(
            self._identity.owner.gate
        )
        landings = await self._landings()
        if not await self._origin.has_fence():
            return Trace(fence, pins, landings, refs="gone")
        went_back = await self._lineage.are_older_than(self._sighting, fence, pins)
        if went_back or not has_heard_all or await self._lineage.is_stale(fence, pins, mark, landings):
            return Trace(fence, pins, landings, refs="stale")
        return Trace(fence, pins)

    async def _is_main_ahead(self) -> bool:
        """With the fence gone, only main can show that this store is an old copy."""
        if not self._state.main or await self._origin.has_fence() or await self._is_restored():
            return False
        return await self._lineage.store_lacks(await self._landings())

    @property
    def _began_at(self) -> int:
        """The last event before this term."""
        return self._state.event_index(self._last_index)

    @property
    def _sighting(self) -> Sighting:
        return self._notes.last_seen.read(self._identity.owner.gate)

    @property
    def _has_seen_more(self) -> bool:
        seen = self._sighting
        return seen.index > self._began_at or seen.is_beyond(self._state, self._unfinished.start.index)

    async def _may_be_old(self, pins: Sequence[Pin]) -> bool:
        """An old copy may have been put in place by hand, while the origin has lost what would show that."""
        state = self._state
        if await self._is_restored():
            return False
        if self._has_seen_more:
            return True
        gate, last_seen = self._identity.owner.gate, self._notes.last_seen
        if (
            self._may_be_first
            and state.main
            and await last_seen.has_a_peer_seen_more(gate, state, self._unfinished.start.index)
        ):
            return True
        # A coordinator that ran while the fence was there has compared the store with that.
        if self._mirror.has_seen_fence or self._identity.upgrading:
            return False
        was_live = state.last_endings or (await self._store.get([WAS_LIVE_KEY]))[0]
        return bool(was_live) and not {pin.approval.id for pin in pins}.issuperset(state.queue)

    def _is_ahead(self, fence: Fence, pins: Sequence[Pin]) -> bool:
        # Whoever moved the fence has dealt with older pins. After a restore, they count the lost records.
        index = max([fence.mark.index, *(pin.index for pin in pins if pin.epoch >= fence.mark.epoch)])
        start = self._unfinished.start
        return _epoch_of(fence, pins) > start.epoch or index > start.index

    async def _check_owner(self, fence: Fence, pins: Sequence[Pin]) -> None:
        holder = holder_of(fence, pins, own := self._identity.owner)
        if holder.gate != own.gate:
            self._refuse_for(self._lineage.other_gate() if next_change_of(fence, pins) > 1 else None)
        elif holder != own or self._is_ahead(fence, pins) or await self._read_mark():
            self._refuse_for(await self._lineage.fork(fence, pins))
        # This copy has yet to move the fence that it was compared with, or someone has put that one back.
        is_replaced = 0 < fence.mark.epoch <= self._identity.replaced_epoch
        if holder != own and not ((is_replaced or await self._read_mark()) and holder.gate == own.gate):
            await self._succeed(holder)
            await self._identity.become_copy_of(holder.gate)
        elif await self._is_unasked_copy(fence, pins):
            await self._succeed(holder)
        self._replacing = holder

    async def _first_origins(self) -> frozenset[str]:
        told = {self._mirror.first_origin, *await self._notes.last_seen.peers_first_origins()}
        return await self._identity.with_first_origins(told - {""})

    async def _doubt_of_repository(self, fence: Fence) -> str | None:
        is_named = gate_at(self._term.url) != DEFAULT_GATE
        if not self._identity.is_repository_assumed:
            return await self._lineage.other_repository(fence, is_named=is_named)
        return await self._lineage.unproven_repository(
            fence, await self._first_origins(), is_named=is_named, is_restored=await self._is_restored()
        )

    async def _check_repository(self, fence: Fence) -> None:
        self._other_repository = await self._doubt_of_repository(fence)
        if self._other_repository:
            await self._succeed(fence.owner if fence.mark.epoch else None)
        await self._identity.move_to(repository_of(self._repo.url))

    async def _is_unasked_copy(self, fence: Fence, pins: Sequence[Pin]) -> bool:
        mark = await self._read_mark()
        if mark.may_replace == fence.owner.copy if mark else fence.owner != self._identity.owner:
            return False
        is_older = bool(mark) or self._is_ahead(fence, pins)
        # A standby of the leader that moved the fence is no copy, whatever has become of the addresses.
        if fence.mark.epoch == self._last_epoch and not (is_older or self._may_be_copy or self._was_refused):
            return False
        return is_elsewhere(self._origin.home, fence.home, is_older=is_older)

    def _refuse_for(self, obstacle: str | None) -> None:
        if obstacle:
            self._refuse(obstacle)

    def _refuse(self, obstacle: str | None) -> NoReturn:
        self._obstacle, self._asked_to_take_over = obstacle, False
        self._move_to(BranchState.REFUSED)
        raise Unavailable(self.refusal)

    async def _succeed_format_1(self) -> None:
        self._refuse_for(self._lineage.other_gate())
        await self._succeed(None)

    async def _succeed(self, holder: Owner | None) -> None:
        """To take over from a gate is to become a restored copy of it. Its refs may name no holder."""
        if holder:
            self._asked_to_take_over &= self._refused_for in (None, holder)
            self._refused_for = holder
        if not self._asked_to_take_over:
            self._refuse(None)
        await self._engine.stored()
        mark = RestoreMark(self._engine.stored_index, took_over=not self._lineage.has_own_ids)
        await self._note_restored(mark, replacing=holder)

    async def _is_restored(self) -> bool:
        """Whether the store lacks records that it has yet to get back from the origin."""
        return self._state.known_below is not None or await self._read_mark() is not None

    async def _read_mark(self) -> RestoreMark | None:
        if (row := (await self._store.get([RESTORED_KEY]))[0]) is None:
            return None
        return RestoreMark(self._last_index) if row == b"1" else msgspec.json.decode(row, type=RestoreMark)

    async def _note_restored(
        self, mark: RestoreMark | None = None, *, replacing: Owner | None = None
    ) -> None:
        mark = await self._read_mark() or mark or RestoreMark(self._last_index)
        if replacing:
            mark = msgspec.structs.replace(mark, may_replace=replacing.copy)
        # If this write succeeds, no later leader explains what the origin has: the store lacks records.
        await self._store.put(self._term, {RESTORED_KEY: msgspec.json.encode(mark)})
        self._move_to(BranchState.BEHIND)

    async def _skip_ids(self, trace: Trace) -> None:
        """Once for each restore, even if the backup was itself catching up."""
        if mark := await self._read_mark():
            await self._identity.become_copy_of(
                self._identity.owner.gate, replaced_epoch=trace.fence.mark.epoch
            )
            if trace.fence.orders and trace.fence.orders.index > self._state.orders_index:
                # The backup's held pauses are among those orders, unless they have been ended.
                await self._held.drop_pauses(min(mark.last_epoch, trace.fence.mark.epoch))
            await self._held.drop_premature(trace.pins, mark.last_epoch)
            await self._held.keep_through_restore()
            self._recovery.skip_ids(trace, mark)
            await self._engine.stored()
            await self._store.delete(self._term, RESTORED_KEY, RESTORED_KEY + "\0")

    async def _landings(self) -> list[LandingCommit]:
        return (await self._all_landings()).own

    async def _all_landings(self) -> Landings:
        """Those that the record lacks. A dry run may have read main long after the other gate began."""
        state, mark = self._state, await self._read_mark()
        took_over = mark.took_over if mark else state.took_over
        base = None if took_over else state.main or None
        main = await self._origin.read_main()
        approvals = [
            *map(state.changes.__getitem__, state.queue),
            *(pin.approval for pin in self._origin.pins),
        ]
        queued = {LandedChange(each.id, each.commit, each.key) for each in approvals}
        return await landings_since(self._mirror, self._identity.owner.gate, base, main.commit, queued)

    async def _settle(self, landing: Landing, fence: Fence) -> None:
        is_named = fence.landing == landing.id
        commits = fence.commits if is_named else await self._found_on_main(landing)
        if commits:
            pushed_at = await self._told_time(landing)
            self._engine.submit(lambda gate, now: gate.landed(pushed_at or now, commits))
            if is_named:
                self._pins.outbox.were_in_push(landing.changes)
            self._pins.outbox.write_again(landing.changes)
        elif self._may_be_outdated(landing):
            self._engine.submit(Gate.not_landed, "after a restore, the origin tells how its changes ended")
        else:
            self._engine.submit(Gate.push_lost, self._push_troubles.get(landing.id))

    async def _told_time(self, landing: Landing) -> float | None:
        """After a restore, its changes keep the time that clients were told of, which may be days ago."""
        first = landing.changes[0]
        endings = await self._origin.read_endings(first) if self._state.known_below is not None else ()
        return next((each.change.ended_at for each in endings if each.change.id == first), None)

    def _may_be_outdated(self, landing: Landing) -> bool:
        """Lost records may have called it off, and landed the same builds without its rejections."""
        return bool(landing.sequels) and self._state.known_below is not None

    async def _found_on_main(self, landing: Landing) -> list[str]:
        """The fence that told of it may have been deleted."""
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
        """Returns what `Recovery.catch_up` does."""
        state, origin, compared = self._state, self._origin, None
        if state.known_below is None:
            await self._mend()
        # Read again: an old leader could drop pins until the fence moved.
        pins, fence = await origin.read_pins(), await origin.last_fence()
        if state.known_below is not None:
            pins_tell_all = self._format_1.origin_lacks_endings and not (
                self._fence_was_missing or fence.endings
            )
            # Another copy may have given ids that an earlier restore of this one took for lost.
            lost = (first for first, end in state.lost_ids if first < end)
            pinned = (pin.approval.id for pin in pins)
            endings = await origin.read_endings(min([state.known_below, *state.queue, *lost, *pinned]))
            landings = await self._all_landings()
            told = {each.change.id for each in endings}
            untold = [c for c in landings.own if c.changes[-1].id not in told and self._recovery.may_use(c)]
            altered = await self._lineage.altered(untold)
            trace = Trace(fence, pins, landings.own, endings, unnamed=landings.unnamed, altered=altered)
            compared = await self._recovery.catch_up(trace, unpinned_have_ended=pins_tell_all)
            # The host may have been restored too, and to an earlier time.
            await self._mend()
        elif self._branch is BranchState.TAKING:
            # Pinned, but not on record: nobody was told that it failed, and a backup would look the same.
            await self._recovery.approve(self._unrecorded(pins))
            await self._held.drop_premature(origin.pins, self._term.epoch)
        if self._branch is BranchState.CATCHING_UP:
            await self.lost_merges.follow(await origin.read_main(), may_have_lost=True)
        await self._recovery.add_keys(pins)
        self._pins.outbox.fence_taken(fence)
        await self._pins.adopt(pins)
        await self._format_1.finish()
        return compared


def _epoch_of(fence: Fence, pins: Sequence[Pin]) -> int:
    return max([fence.mark.epoch, *(pin.epoch for pin in pins)])
