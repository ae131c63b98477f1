"""Reads what the store, the origin and the coordinators' folders say of each other, for `classify`."""

import contextlib
from collections.abc import Sequence

from tollgate.base.errors import Unavailable
from tollgate.base.gates import DEFAULT_GATE, gate_at
from tollgate.coordinator.restore.last_seen import HighWaterMark, LastSeen
from tollgate.coordinator.restore.lineage import Lineage, holder_of, next_change_of
from tollgate.coordinator.restore.recovery import Trace
from tollgate.coordinator.restore.standing import Facts, Refs
from tollgate.coordinator.restore.unfinished import Start, UnfinishedTakeover
from tollgate.coordinator.storage.engine import Engine
from tollgate.coordinator.storage.identity import Identity
from tollgate.git.commits import LandedChange
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.fence import Fence, read_fence
from tollgate.git.origin.landings import Landings, landings_since
from tollgate.git.origin.origin import Origin
from tollgate.git.origin.pins import Pin
from tollgate.store.interface import RESTORED_KEY, RestoreMark, Store, Term, read_mark

# An archive row. Unlike a dry run, the gate has had a fence and pins.
WAS_LIVE_KEY = "was-live"


class Comparison:
    def __init__(
        self,
        store: Store,
        term: Term,
        engine: Engine,
        mirror: Mirror,
        origin: Origin,
        identity: Identity,
        lineage: Lineage,
        last_seen: LastSeen,
        last_epoch: int,
        may_be_first: bool,
        may_be_copy: bool,
    ) -> None:
        """`may_be_first`: this process has seen no leader at work, so the store may have been swapped.

        `may_be_copy`: it has seen none renew a lease in this store.
        """
        self._store, self._term, self._state = store, term, engine.state
        self._mirror, self._origin, self._identity = mirror, origin, identity
        self._lineage, self._last_seen = lineage, last_seen
        self._last_epoch, self.last_index = last_epoch, engine.stored_index
        self._may_be_first, self._may_be_copy = may_be_first, may_be_copy
        self.unfinished = UnfinishedTakeover(store, term, Start(last_epoch, self._began_at))

    async def facts(self, fence: Fence, pins: Sequence[Pin], *, was_refused: bool) -> Facts:
        """It skips the slow readings that could not matter, so a failover reads only the refs."""
        refs, own, mark = self.refs(fence, pins), self._identity.owner, await self.mark()
        is_own_gate, is_ahead = refs.holder.gate == own.gate, refs.are_ahead_of(self.unfinished.start)
        clash = None
        if not is_own_gate and next_change_of(fence, pins) > 1:
            clash = self._lineage.other_gate()
        elif is_own_gate and (refs.holder != own or is_ahead or mark):
            clash = await self._lineage.fork(fence, pins)
        looks_current = is_own_gate and not (clash or is_ahead or await self.is_restored())
        return Facts(
            refs=refs,
            own=own,
            home=self._origin.home,
            start=self.unfinished.start,
            last_epoch=self._last_epoch,
            replaced_epoch=self._identity.replaced_epoch,
            mark=mark,
            was_standby=not (self._may_be_copy or was_refused),
            clash=clash,
            other_repository=await self.other_repository(fence) if is_own_gate and not clash else None,
            lacks_records=looks_current and await self._lacks_records(),
            lacks_refs=looks_current and await self._lacks_refs(pins),
        )

    def refs(self, fence: Fence, pins: Sequence[Pin]) -> Refs:
        # Whoever moved the fence has dealt with older pins. After a restore, they count the lost records.
        later_pins = [pin for pin in pins if pin.epoch >= fence.mark.epoch]
        return Refs(
            holder=holder_of(fence, pins, self._identity.owner),
            fence_epoch=fence.mark.epoch,
            home=fence.home,
            epoch=max([fence.mark.epoch, *(pin.epoch for pin in later_pins)]),
            index=max([fence.mark.index, *(pin.index for pin in later_pins)]),
        )

    def is_ahead(self, fence: Fence, pins: Sequence[Pin]) -> bool:
        return self.refs(fence, pins).are_ahead_of(self.unfinished.start)

    def agrees_with_last_fetch(self) -> bool:
        """Only a fetch by this process counts, since its mirror may have gone back with the store."""
        mirror = self._mirror
        with contextlib.suppress(Unavailable):
            if mirror.has_seen_fence and (commit := mirror.ref(mirror.fence_ref) or mirror.last_fence):
                fence = read_fence(mirror.objects, mirror.fence_ref, commit).fence
                return fence.owner == self._identity.owner and not self.is_ahead(fence, ())
        return False

    async def mark(self) -> RestoreMark | None:
        return read_mark((await self._store.get([RESTORED_KEY]))[0], self.last_index)

    async def is_restored(self) -> bool:
        """Whether the store lacks records that it has yet to get back from the origin."""
        return self._state.known_below is not None or await self.mark() is not None

    @property
    def _began_at(self) -> int:
        """The last event before this term."""
        return self._state.event_index(self.last_index)

    @property
    def high_water(self) -> HighWaterMark:
        return self._last_seen.read(self._identity.owner.gate)

    @property
    def has_seen_more(self) -> bool:
        """Whether this coordinator's folder tells of records that the store lacks."""
        seen = self.high_water
        return seen.index > self._began_at or seen.is_beyond(self._state, self.unfinished.start.index)

    async def _lacks_records(self) -> bool:
        """An old copy may have been put in place by hand, while the origin has lost what would show that."""
        state, gate = self._state, self._identity.owner.gate
        if state.main and not await self._origin.has_fence() and await self.is_main_ahead():
            return True
        if self.has_seen_more:
            return True
        if self._may_be_first and state.main:
            return await self._last_seen.has_a_peer_seen_more(gate, state, self.unfinished.start.index)
        return False

    async def is_main_ahead(self) -> bool:
        return await self._lineage.store_lacks((await self.landings()).own)

    async def _lacks_refs(self, pins: Sequence[Pin]) -> bool:
        # A coordinator that ran while the fence was there has compared the store with that.
        if self._mirror.has_seen_fence or self._identity.upgrading:
            return False
        was_live = self._state.last_endings or (await self._store.get([WAS_LIVE_KEY]))[0]
        return bool(was_live) and not {pin.approval.id for pin in pins}.issuperset(self._state.queue)

    @property
    def is_named(self) -> bool:
        """Whether it is one of `[[gates]]`, whose name may have been given to another repository."""
        return gate_at(self._term.url) != DEFAULT_GATE

    async def other_repository(self, fence: Fence) -> str | None:
        if not self._identity.is_repository_assumed:
            return await self._lineage.other_repository(fence, is_named=self.is_named)
        return await self._lineage.unproven_repository(
            fence, is_named=self.is_named, is_restored=await self.is_restored()
        )

    async def first_trace(self, fence: Fence, pins: Sequence[Pin], mark: RestoreMark) -> Trace:
        """What the origin has of a restored store's lost records, and how far that can be trusted."""
        has_heard_all = mark.took_over or await self._last_seen.learn_from_peers(self._identity.owner.gate)
        landings = (await self.landings()).own
        if not await self._origin.has_fence():
            return Trace(fence, pins, landings, refs="gone")
        went_back = await self._lineage.are_older_than(self.high_water, fence, pins)
        if went_back or not has_heard_all or await self._lineage.is_stale(fence, pins, mark, landings):
            return Trace(fence, pins, landings, refs="stale")
        return Trace(fence, pins)

    async def landings(self) -> Landings:
        """Those that the record lacks. A dry run may have read main long after the other gate began."""
        state, mark = self._state, await self.mark()
        took_over = mark.took_over if mark else state.took_over
        base = None if took_over else state.main or None
        main = await self._origin.read_main()
        approvals = [
            *map(state.changes.__getitem__, state.queue),
            *(pin.approval for pin in self._origin.pins),
        ]
        queued = {LandedChange(each.id, each.commit, each.key) for each in approvals}
        return await landings_since(self._mirror, self._identity.owner.gate, base, main.commit, queued)
