"""What a store is to the origin's refs. Pure: `Comparison` reads the facts, and `Takeover` acts."""

import hashlib
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct
from yarl import URL

from tollgate.base.config import Config
from tollgate.coordinator.restore.unfinished import Start
from tollgate.git.origin.fence import Home, Owner
from tollgate.store.interface import RestoreMark


class Refs(Struct, frozen=True, kw_only=True):
    """What the origin's fence and pins say."""

    # With no refs, the branch is free, and this is the store's own name.
    holder: Owner
    # Without a fence, that of the last one that this coordinator saw, or else 0.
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
    # This store has replaced another copy, whose last fence had this epoch.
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
    """It is an older copy that may catch up from the origin. It then pauses."""


class Foreign(Struct, frozen=True):
    """It may act only once an admin has said that the holder is gone. It then catches up."""

    holder: Owner
    # It must also take on the name of the holder's gate.
    adopts_name: bool = False
    other_repository: str | None = None
    # It is the holder's own store, restored or copied.
    is_copy: bool = False
    is_older: bool = False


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
    is_older = facts.mark is not None or refs.are_ahead_of(facts.start) or facts.lacks_records
    if facts.other_repository:
        return Foreign(refs.holder, other_repository=facts.other_repository, is_older=is_older)
    if is_older and not _is_confirmed(facts):
        return Foreign(refs.holder, is_copy=True, is_older=True)
    if not is_older and _has_moved(facts):
        return Foreign(refs.holder, is_copy=True)
    return Behind() if is_older or facts.lacks_refs else Current()


def refusal_in_words(standing: Foreign | Refused, branch: str) -> str:
    if isinstance(standing, Refused):
        return standing.obstacle
    if standing.other_repository:
        return standing.other_repository
    if standing.is_copy:
        return (
            f"this store was restored or copied, and waits in case another gate holds {branch}. If that gate"
            " is gone for good, `tollgate take-over` lets this one act. To only look at it, set repo.dry_run"
        )
    return (
        f"another gate holds {branch} on this origin. If that gate is gone for good,"
        " `tollgate take-over` adopts its queue. To try this one beside it, set repo.dry_run"
    )


def _continues_holder(facts: Facts) -> bool:
    """It is restored, or has yet to move the fence that it was compared with, or that one was put back."""
    is_replaced = 0 < facts.refs.fence_epoch <= facts.replaced_epoch
    return facts.refs.holder.gate == facts.own.gate and (is_replaced or facts.mark is not None)


def _is_confirmed(facts: Facts) -> bool:
    """Whether an admin has said that this very holder is gone, or has restored over the holder's store."""
    refs, mark = facts.refs, facts.mark
    if mark is None:
        return False
    if mark.may_replace is not None and (refs.holder.copy == mark.may_replace or refs.holder == facts.own):
        return True
    if (lost := mark.overwrote) is None or lost.gate != facts.own.gate:
        return False
    # It inherits only the right that the overwritten store had. That may itself have been a copy.
    was_holder = not refs.fence_epoch or refs.holder.copy == lost.copy
    was_current = not refs.are_ahead_of(Start(lost.epoch, lost.index))
    return was_holder and was_current and not is_elsewhere(facts.home, refs.home)


def _has_moved(facts: Facts) -> bool:
    """A copy of an idle gate's files has all that the gate has. Only its addresses tell it from a restart."""
    refs = facts.refs
    # A standby of the leader that moved the fence is no copy, whatever has become of the addresses.
    if facts.was_standby and refs.fence_epoch == facts.last_epoch:
        return False
    return refs.holder == facts.own and is_elsewhere(facts.home, refs.home)


def home_of(config: Config) -> Home:
    """Where a gate runs. Nothing else tells a restart from a copy of a store that lacks no record."""
    cluster = config.cluster
    members = cluster.stores.values()
    places = _addresses(members) or [str(Path(cluster.sqlite_file).resolve())]
    return Home(
        store=" ".join(_digest(config.gate, each) for each in places),
        coordinators=" ".join(map(_digest, _addresses(cluster.coordinators.values()))),
    )


def is_elsewhere(own: Home | None, holders: Home | None) -> bool:
    """Two gates can't share a member, or all coordinators. Before 0.6.0 a fence named no home."""
    if not (own and holders):
        return False
    has_another_store = set(own.store.split()).isdisjoint(holders.store.split())
    return has_another_store and own.coordinators != holders.coordinators


def _addresses(urls: Iterable[str]) -> list[str]:
    return sorted(f"{url.host}:{url.port}{url.path}" for url in map(URL, urls))


def _digest(*words: str) -> str:
    return hashlib.sha256(repr(words).encode()).hexdigest()[:16]
