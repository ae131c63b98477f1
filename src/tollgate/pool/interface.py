"""What the pool tells its owner. The core decides what each report is worth."""

from collections.abc import Mapping, Sequence, Set
from typing import Protocol

from tollgate.base.config import Job
from tollgate.core.health.hangs import HangLimit
from tollgate.core.model import LabelLimit, Seat, Symptom
from tollgate.core.outcomes import ShardOutcome


class PoolListener(Protocol):
    def pool_changed(self, live_workers: int, machines: int, limit: LabelLimit | None = None) -> None:
        """The workers in service, busy or not, and the machines that they are on."""

    def pool_lacks(self, shortages: Mapping[int, str]) -> None:
        """Says why each of these builds could not run even in an idle pool. It replaces the last report."""

    def build_started(self, build: int, seats: Sequence[Seat]) -> bool:
        """May be repeated. False: this placement is not the build's, so stop it on those seats."""

    def shard_prepares(self, build: int, shard: int, preparing: bool) -> None:
        """Its job is slow to begin, or has now begun. It comes after `build_started`."""

    def symptom_seen(self, build: int, symptom: Symptom) -> None:
        """May be late or repeated. It comes after `build_started`, and before its shard's result."""

    def shard_reported(
        self, build: int, shard: int, seat: Seat, outcome: ShardOutcome, greeted_by: int
    ) -> None:
        """May be late or repeated. Report `build_started` first."""

    def move_shard(self, build: int, shard: int, seat: Seat, why: str, died: bool) -> bool:
        """Its worker went away, and `died` if with no notice. Whether it is to run again on `seat`."""

    def build_lost(self, build: int, why: str, machine: str | None) -> None:
        """A shard will never be reported. `machine` is set only if a worker went away with no notice."""

    def give_way(self, workers: int, among: set[int] | None = None) -> None:
        """Another gate is owed so many of this one's workers. Builds should be cancelled to free them."""

    def hang_limit(self, job: Job) -> HangLimit:
        """Returns the limit that follows from the passes of that job so far."""

    def changes_in(self, build: int) -> Set[int] | None:
        """Returns the build's changes that have not merged, or None if it is forgotten.

        It is seldom asked.
        """

    async def stored(self) -> None:
        """Returns once all that was reported so far is in the store: results may then be acknowledged."""
