"""Clears a host of side builds when another build goes wrong there, and keeps them off it for a while.

They share its disks, memory and processes, so any of them may be the cause. See journal/crowded-hosts.md.
"""

from collections.abc import Callable

from tollgate.pool.hosts import host_of
from tollgate.pool.placement import Placement, Placements, Stage
from tollgate.pool.roster import Roster

CROWDED = "it was stopped, since it may have left the queue's builds too little disk, memory or processes"
# Within this time a side build that was told to stop has gone, and a lost build has been replaced.
CLEARING_SECONDS = 10.0
# A host that never runs out of work takes side builds again after this time.
LONGEST_CLOSED_SECONDS = 3600.0


class CrowdedHosts:
    def __init__(
        self, roster: Roster, placements: Placements, lose: Callable[[Placement, str], None]
    ) -> None:
        self._roster, self._placements, self._lose = roster, placements, lose
        self._now = 0.0
        # These have, for each closed host, when it was cleared and when it last had a build.
        self._cleared_at: dict[str, float] = {}
        self._busy_at: dict[str, float] = {}

    @property
    def closed(self) -> set[str]:
        """The hosts that take no side build."""
        return self._cleared_at.keys() & self._roster.hosts.workers.keys()

    def clear(self, host: str) -> bool:
        """Stops its side builds. Returns whether any has been there until now."""
        for placement in [each for each in self._placements.side_builds.values() if self._uses(each, host)]:
            self._cleared_at[host] = self._busy_at[host] = self._now
            # This counts as a loss, so one that keeps doing harm comes to an end.
            self._lose(placement, CROWDED)
        return host in self._cleared_at and self._now - self._cleared_at[host] < CLEARING_SECONDS

    def tick(self, now: float) -> None:
        self._now = now
        for host, cleared_at in [*self._cleared_at.items()]:
            if any(name in self._placements.by_worker for name in self._roster.hosts.workers.get(host, ())):
                self._busy_at[host] = now
            if now - self._busy_at[host] >= CLEARING_SECONDS or now - cleared_at >= LONGEST_CLOSED_SECONDS:
                del self._cleared_at[host], self._busy_at[host]

    def _uses(self, placement: Placement, host: str) -> bool:
        names = (seat.worker for shard, seat in placement.seats.items() if shard not in placement.ended)
        workers = filter(None, map(self._roster.workers.get, names))
        return placement.stage is not Stage.LOST and any(host_of(each.report) == host for each in workers)
