"""The one interface behind which every kind of job runs.

A worker fetches the build's objects, calls `prepare`, then calls `run` under the job's timeout. It
stops either by cancelling the task. Any exception makes the build lost. It blames nobody, unless it is a
`TreeFault` that repeats on several machines.
"""

import contextlib
import functools
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Mapping
from importlib.metadata import entry_points

from msgspec import Struct

from tollgate.base.config import Job
from tollgate.core.model import Focus
from tollgate.packs.faults import MachineFault
from tollgate.packs.ticket import Supply
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.secrets.job_files import JobFiles

LogSink = Callable[[bytes], None]
# So many builds of a tree take some minutes at least. Until then, a short disk is not held against it.
PATIENT_ATTEMPTS = 20


class Assignment(Struct, frozen=True, kw_only=True):
    build: int
    # Which try at this tree it is, from 1.
    attempt: int
    tree: str
    supply: Supply
    job: Job
    # It counts from 0, among the `job.shards` of this job.
    shard: int
    # A job outlives a frozen worker by no more than this.
    lease_seconds: float = 10.0
    machine: str = ""
    # This names the build too, but no other gate or installation has the same name.
    run: str = ""
    focus: Focus | None = None
    # The tests whose failures the job may excuse.
    quarantined: tuple[str, ...] = ()
    # The named files of those that have any, by which pytest's plugin tells a test from its namesakes.
    quarantined_files: tuple[tuple[str, tuple[str, ...]], ...] = ()
    # What `Disturbed.lacked` has named in earlier builds.
    precautions: tuple[str, ...] = ()


class JobResult(Struct, frozen=True):
    passed: bool
    # The test that failed, if the job says.
    test: str | None = None
    # These tests of `Assignment.focus` are known to have run and passed.
    confirmed: tuple[str, ...] = ()
    # The places in `Assignment.quarantined` of the tests that are known to have passed, and to have failed.
    quarantined_passes: tuple[int, ...] = ()
    quarantined_failures: tuple[int, ...] = ()


class Disturbed(Exception):
    """Another job, or its cached result, got in the way. Later builds have what this lost one `lacked`."""

    def __init__(self, why: str, lacked: str, *more: str) -> None:
        super().__init__(why)
        self.lacked = (lacked, *more)


class Runner(ABC):
    """Made anew for each shard. `workspace` is its worker's own, and is kept from one shard to the next."""

    # Whether it runs nothing of the tree outside `sandbox`, which is what confines a try.
    confines_tries = False

    def __init__(self, assignment: Assignment, workspace: Workspace, sandbox: Sandbox) -> None:
        self.assignment = assignment
        self.workspace = workspace
        self.sandbox = sandbox
        # Call it during `run` with the name of each test as it fails. It is cheap, and only a hint.
        self.report_failure: Callable[[str], None] = lambda test: None
        # Call it with the seconds for which some test has been running, while others keep the job talking.
        self.report_long_test: Callable[[float], None] = lambda seconds: None
        # Call it with the job's files and variables before it starts, so that its secrets are masked.
        self.report_start: Callable[[JobFiles, Mapping[str, str]], None] = lambda files, variables: None
        # Call it during `run` once the job has ended. No timeout counts the clearing up that follows.
        self.report_end: Callable[[], None] = lambda: None

    @abstractmethod
    async def prepare(self) -> str:
        """Gets ready to run, and returns the hash of the tree that it really has."""

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """Waits until the job can run undisturbed, and is held while it runs. No timeout counts the wait."""
        yield

    def others_progress(self) -> object:
        """Anything that changes while the jobs that it waits for take their turns."""
        return None

    @abstractmethod
    async def run(self, log: LogSink) -> JobResult:
        """Runs the job. However this ends, cancellation included, nothing of the job may be left running."""

    def was_signalled(self) -> bool:
        """After `run`: whether a signal seems to have reached the job, as in a shutdown of the machine."""
        return False

    def has_read_made_base(self) -> bool:
        """After `run`: whether a job that declares no kind has read `Workspace.made_root`."""
        return False

    def catches_sigterm(self) -> bool:
        """Whether the job could have answered SIGTERM with a pass. Call it after `run`."""
        return False


def load_runners() -> None:
    """Before the first shard: by then, another release may have been installed over this one."""
    for entry in entry_points(group="tollgate.runners"):
        # It fails again, and is reported, if a job names it.
        with contextlib.suppress(Exception):
            runner_named(entry.name)


@functools.cache
def runner_named(name: str) -> type[Runner]:
    for entry in entry_points(group="tollgate.runners", name=name):
        runner: type[Runner] = entry.load()
        return runner
    raise MachineFault(f"no runner named {name!r} is installed on this worker")
