"""What a store is to the origin's refs. Pure: `Comparison` reads the facts, and `Takeover` acts."""

from msgspec import Struct

from tollgate.coordinator.restore.homes import is_elsewhere
from tollgate.coordinator.restore.unfinished import Start
from tollgate.git.origin.fence import Home, Owner
from tollgate.store.interface import RestoreMark


class Refs(Struct, frozen=True, kw_only=True):
    """What the origin's fence and pins say."""

    # With no refs, the branch is free, and this is the store's own name.
    holder: Owner
    # Without a fence, that of the last one that this coordinator saw, or else empty and 0.
    fence_owner: Owner
    fence_epoch: int
    home: Home | None
    # How far the holder's record had got.
    epoch: int
    index: int

    def are_ahead_of(self, start: Start) -> bool:
        return self.epoch > start.epoch or self.index > start.index


class Facts(Struct, frozen=True, kw_only=True):
    refs: Refs
    own: Owner
    home: Home | None
    # Where the record stood before the terms that never compared it.
    start: Start
    last_epoch: int
    # As `Identity.replaced_epoch`.
    replaced_epoch: int = 0
    mark: RestoreMark | None = None
    # This process saw the last leader renew its lease in this very store, which was not refused.
    was_standby: bool = False
    # Why the store's record and the holder's can't become one.
    clash: str | None = None
    # Why the store may be another repository's.
    other_repository: str | None = None
    # Main or a coordinator's folder shows something that the store lacks.
    lacks_records: bool = False
    # The gate has been live and has a queue, but the refs are gone. They might have shown that it is old.
    lacks_refs: bool = False


class Current(Struct, frozen=True):
    """The store continues the origin's refs, as after any failover or restart."""


class Behind(Struct, frozen=True):
    """It is an older copy, and must catch up from the origin."""


class Foreign(Struct, frozen=True):
    """It may act only once an admin has said that the holder is gone. It then catches up."""

    # None if the refs name nobody.
    holder: Owner | None
    # It must also take on the name of the holder's gate.
    adopts_name: bool = False
    other_repository: str | None = None


class Refused(Struct, frozen=True):
    """Not even an admin can let it act."""

    obstacle: str


Standing = Current | Behind | Foreign | Refused


def classify(facts: Facts) -> Standing:
    refs = facts.refs
    if facts.clash:
        return Refused(facts.clash)
    if refs.holder != facts.own and not _continues_holder(facts):
        return Foreign(refs.holder, adopts_name=True)
    if _is_unasked_copy(facts):
        return Foreign(refs.holder)
    if facts.other_repository:
        holder = refs.fence_owner if refs.fence_epoch else None
        return Foreign(holder, other_repository=facts.other_repository)
    if facts.mark or refs.are_ahead_of(facts.start) or facts.lacks_records or facts.lacks_refs:
        return Behind()
    return Current()


def _continues_holder(facts: Facts) -> bool:
    """It is restored, or has yet to move the fence that it was compared with, or that one was put back."""
    is_replaced = 0 < facts.refs.fence_epoch <= facts.replaced_epoch
    return facts.refs.holder.gate == facts.own.gate and (is_replaced or facts.mark is not None)


def _is_unasked_copy(facts: Facts) -> bool:
    refs, mark = facts.refs, facts.mark
    if mark and mark.may_replace == refs.fence_owner.copy:
        return False
    if not mark and refs.fence_owner != facts.own:
        return False
    is_older = mark is not None or refs.are_ahead_of(facts.start)
    # A standby of the leader that moved the fence is no copy, whatever has become of the addresses.
    if refs.fence_epoch == facts.last_epoch and facts.was_standby and not is_older:
        return False
    return is_elsewhere(facts.home, refs.home, is_older=is_older)
