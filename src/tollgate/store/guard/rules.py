"""When a member may take part. Pure, and argued for three members of which one disk may be bad.

An acknowledged write was on two disks, so it is still on one. A member that has just started may be the
one that forgot, and must not form a quorum with a member that never had the write. There are two ways in:

- Rejoin. The other two commit something without it. Both then hold all that it may have forgotten.
- Restart. All three wait. The best log holds every acknowledged write, and it starts with the second
  best, which Raft can elect only if its log is as good. The third then rejoins.
"""

from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec

PROTOCOL = 1


class Log(msgspec.Struct, frozen=True):
    """The end of a member's Raft log."""

    cluster: int
    term: int
    index: int

    @property
    def blank(self) -> bool:
        # Term 1 holds the list of members, and no leader ever has it.
        return self.term <= 1


class Invitation(msgspec.Struct, frozen=True):
    nonces: tuple[str, ...] = ()
    # Set when the guests are to found a new cluster, which this names.
    founding: str | None = None


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """What a guard tells the others, and `tollgate store status`."""

    protocol: int = PROTOCOL
    name: str
    # New each time that the member has to be let in again.
    nonce: str
    state: Literal["loading", "waiting", "running"]
    reason: str = ""
    init: bool = False
    # This is the log as it was at the start, or None if the disk is empty or damaged.
    log: Log | None = None
    damaged: bool = False
    invitation: Invitation = Invitation()
    # The nonces of the other two, as last read. It carries traffic for no others.
    knows: tuple[str, ...] = ()
    # The rest is known only with a quorum.
    quorum: bool = False
    cluster: int = 0
    leads: bool = False
    size_bytes: int = 0

    @property
    def summary(self) -> str:
        return f"{self.state}: {self.reason or 'in the quorum'}"

    @property
    def holds_writes(self) -> bool:
        return self.log is not None and not self.log.blank


class Wait(msgspec.Struct, frozen=True):
    reason: str


class Rejoin(msgspec.Struct, frozen=True):
    """Take part, once the other two have committed a barrier."""


class Start(msgspec.Struct, frozen=True):
    invitation: Invitation


# By name: the other guard's report, or why there is none.
Survey = Mapping[str, Report | str]


def decide(me: Report, now: Survey, before: Survey) -> Wait | Rejoin | Start:
    """What a waiting member does. `before` was complete before `now` was asked for."""
    others = _reports(now)
    for other in others:
        # Founders all start at once, so each must have seen both others by then. See `may_learn`.
        may_start = len(others) == len(now) or not other.invitation.founding
        if other.state == "running" and me.nonce in other.invitation.nonces and may_start:
            return Start(Invitation(founding=other.invitation.founding))
    if len(others) < len(now):
        silent = ", ".join(f"{name}: {why}" for name, why in now.items() if isinstance(why, str))
        return Wait(f"it can't check its disk without both other members [{silent}]")
    if all(other.quorum for other in others):
        if me.holds_writes and me.log and any(other.cluster != me.log.cluster for other in others):
            return Wait("its directory is from another cluster than the other two: empty it to join them")
        # Or else an earlier start of this member, or its old machine, could be part of that quorum.
        if unaware := [other.name for other in others if me.nonce not in other.knows]:
            return Wait(f"it has not been reached at its address by {' and '.join(unaware)}")
        return Rejoin()
    if any(other.state != "waiting" for other in others):
        return Wait("the other two members have no quorum yet")
    outcome = _restart(me, [me, *others])
    # Equal nonces on two reads prove a moment at which all three waited, with just these logs.
    if isinstance(outcome, Start) and _waiting_nonces(others) != _waiting_nonces(_reports(before)):
        return Wait("comparing logs")
    return outcome


def should_step_back(me: Report, now: Survey, out_of_patience: bool) -> bool:
    """Whether a running member should wait again, so that all three can compare logs. Always safe."""
    others = _reports(now)
    if me.quorum or len(others) < len(now):
        return False
    waiting = _waiting_nonces(others) - set(me.invitation.nonces)
    return len(waiting) == len(others) or (out_of_patience and bool(waiting))


def may_learn(me: Report, other: Report) -> bool:
    """Whether this member may carry traffic for that start of another, in place of the one that it knows.

    A start runs only once both others have seen it. So if it runs, and a running member knows another
    start under its name, that one came later and has replaced it.
    """
    return me.state != "running" or other.state != "running"


def can_be_spared(now: Survey) -> bool:
    return sum(other.quorum for other in _reports(now)) == 2


def may_pause(me: Report, now: Survey, full_bytes: float) -> bool:
    """Whether it is this member's turn to stop serving while it rewrites a file that has grown too large."""
    ready = [other for other in _reports(now) if other.quorum]
    return len(ready) == 2 and all(other.size_bytes < full_bytes or other.name > me.name for other in ready)


def _restart(me: Report, everyone: Sequence[Report]) -> Wait | Start:
    if not any(report.holds_writes or report.damaged for report in everyone):
        return _found(me, everyone)
    clusters = {report.log.cluster for report in everyone if report.log and report.holds_writes}
    if len(clusters) > 1:
        return Wait(
            "the members' directories are from different clusters: empty the one that is not this gate's"
        )
    ranked = sorted(
        (-log.term, -log.index, report.name, report.nonce)
        for report in everyone
        if (log := report.log) and log.cluster in clusters
    )
    if len(ranked) < 2:
        holder = f"only {ranked[0][2]}" if ranked else "no member"
        return Wait(
            f"{holder} has readable data, so writes may be missing: bring a disk back, or restore a backup"
        )
    (*_, best, _), (*_, guest) = ranked[:2]
    return (
        Start(Invitation((guest,))) if best == me.name else Wait(f"{best} has the best log, and starts first")
    )


def _found(me: Report, everyone: Sequence[Report]) -> Wait | Start:
    if not all(report.init for report in everyone):
        return Wait("no member has data: for a new store, start all three with --init")
    if me.name != (first := min(report.name for report in everyone)):
        return Wait(f"{first} founds the cluster")
    return Start(
        Invitation(tuple(report.nonce for report in everyone if report is not me), founding=me.nonce)
    )


def _reports(survey: Survey) -> list[Report]:
    return [report for report in survey.values() if isinstance(report, Report)]


def _waiting_nonces(reports: Sequence[Report]) -> set[str]:
    return {report.nonce for report in reports if report.state == "waiting"}
