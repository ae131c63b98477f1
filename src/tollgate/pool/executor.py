"""What a leader needs of whatever runs its builds: the gate's own workers, or a team's CI."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

from tollgate.core.effects import Dispatch
from tollgate.core.model import Build
from tollgate.pool.pool import LogChunk
from tollgate.pool.roster import MachineSummary


class ReadyBuild(NamedTuple):
    """A build whose tree and bases are in the leader's mirror."""

    dispatch: Dispatch
    build: Build
    # These are a ticket's bases, for a job that declares `selects_tests`.
    bases: tuple[str, ...]
    every_file: bool = False


class Executor(Protocol):
    """It tells the core of its capacity, and of how each build fares."""

    @property
    def live(self) -> int:
        """How many shards it can run at once."""

    @property
    def busy(self) -> int: ...

    @property
    def notices(self) -> list[str]: ...

    @property
    def no_cell_serves(self) -> bool:
        """Whether it needs a cell and has none, so that another coordinator may be better placed."""

    @property
    def knows_all_machines(self) -> bool: ...

    @property
    def why_no_tries(self) -> str | None:
        """If it could run none, however idle it were."""

    def adopt(self, builds: Iterable[Build]) -> None:
        """Call before `run`, with every waiting and running build. Whatever else runs is stopped."""

    async def start(self, builds: Sequence[ReadyBuild], steps: Sequence[tuple[str, str]]) -> None:
        """May be repeated, which gives a build that is still queued its new priority.

        `steps` are pairs of a parent's tree and a tree, parents first, that lead to those of the builds.
        """

    def release(self, build: int) -> None: ...

    def summary(self) -> list[MachineSummary]: ...

    def set_drained(self, machines: set[str]) -> None: ...

    async def read_log(self, build: int, shard: int, worker: str, offset: int) -> LogChunk: ...

    async def run(self) -> None: ...
