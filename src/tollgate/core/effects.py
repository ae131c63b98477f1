"""What the gate asks of the world. Act on an effect only after the records before it are stored."""

from msgspec import Struct

from tollgate.base.config import Job
from tollgate.base.jobs_file import JobSet
from tollgate.core.model import Focus, Landing


class Assemble(Struct, frozen=True):
    """Merge this candidate, and any unmerged ones above it. Answer with `assembled` or `conflicted`."""

    candidate: int


class SideBuildRun(Struct, frozen=True):
    """What is particular to the run of a side build. Its shards are numbered through these jobs."""

    jobs: tuple[Job, ...]
    # Nobody has reviewed the code of a try.
    is_try: bool


class Scope(Struct, frozen=True):
    """Find the jobs that the diff from its base to that candidate calls for. Answer with `scoped`."""

    build: int
    candidate: int
    # So many of the candidate's last changes count by themselves too, since one may undo another.
    steps: int
    priority: int
    jobs: tuple[Job, ...]
    jobs_file: str | None


class Dispatch(Struct, frozen=True):
    """Run this build on `shards` workers. A lower `priority` is served first."""

    build: int
    tree: str
    shards: int
    attempt: int
    priority: int
    # An earlier try failed or was lost on these machines.
    avoid: tuple[str, ...] = ()
    # If the build leaves some shards out, it runs those with these numbers.
    only: tuple[int, ...] = ()
    # It gets so many times the learnt limit for hangs.
    patience: int = 1
    # These machines should share its shards, if they are free.
    prefer: tuple[str, ...] = ()
    # It is a scout, so it decides nothing.
    is_hint: bool = False
    # This shard failed the last try, so it should not run on a machine to `avoid`.
    failed_shard: int | None = None
    focus: Focus | None = None
    # Machines keep going down under its tree, so it must share none with another gate.
    may_be_deadly: bool = False
    # Its job may choose tests by its diff, whatever that job declares. See `Build.may_select`.
    may_select: bool = False
    # The jobs are given only if they come from a jobs file.
    jobs: JobSet | None = None
    side_build: SideBuildRun | None = None
    # Its job may excuse these tests. The leader fills them in, since only git knows what the tree edits.
    quarantined: tuple[str, ...] = ()
    # Pytest's plugin tells such a test from its namesakes by these files, if the admin has named any.
    quarantined_files: tuple[tuple[str, tuple[str, ...]], ...] = ()


class Release(Struct, frozen=True):
    """The build has ended: stop what is left of it, and free its workers."""

    build: int


class Push(Struct, frozen=True):
    """Push this landing. Answer with `landed` or `not_landed`, once the outcome is certain."""

    landing: Landing


class ReadMain(Struct, frozen=True):
    """A verdict is due. Read the origin's main, and answer with `main_read` or `origin_failed`."""


class ListLanded(Struct, frozen=True):
    """List what landed between this failed change's fork and its verdict. Answer with `landed_listed`."""

    change: int


class AskForge(Struct, frozen=True):
    """Withdraw this conflicting change if its pull request is merged. Then answer with `forge_asked`."""

    change: int
    build: int


class PrepareSide(Struct, frozen=True):
    """Merge this side build's commit into main. Answer through `Gate.side_builds`."""

    side: int


Effect = Assemble | Scope | Dispatch | Release | Push | ReadMain | ListLanded | AskForge | PrepareSide
