"""Runs the operator's command in a clean checkout."""

import asyncio
import contextlib
import hashlib
import os
import pwd
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import psutil

from tollgate.base.config import declared_kinds
from tollgate.core.model import Focus
from tollgate.packs.faults import DiskFull, MachineFault, TreeFault
from tollgate.protocol.messages import ALL_THE_ROOM
from tollgate.runtime.descriptors import for_transport
from tollgate.runtime.tasks import race
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.reaper import reaper
from tollgate.worker.reaper.host_lock import HostLock
from tollgate.worker.reaper.silent_mounts import silent_mounts
from tollgate.worker.runner import PATIENT_ATTEMPTS, Assignment, Disturbed, JobResult, LogSink, Runner
from tollgate.worker.sandbox.own_folders import home_of
from tollgate.worker.sandbox.sandbox import Launch, Sandbox
from tollgate.worker.secrets.job_files import JobFiles
from tollgate.worker.shell import quarantine, switches
from tollgate.worker.shell.failures import FailureWatch, broken_test_in_reports
from tollgate.worker.shell.presets import Pytest
from tollgate.worker.shell.process import JobProcess
from tollgate.worker.shell.room import RoomWatch
from tollgate.worker.shell.shortages import ShortageWatch
from tollgate.worker.shell.switches import (
    SHORT_RUN,
    ShortRunSigns,
    ToolFiles,
    expire_go_results,
    no_replay_switches,
)

READ_BYTES = 64 * 1024
# Patterns get this much output between turns of the event loop.
MATCH_BYTES = 4096
# How long output is read in any case once the reaper has gone, and how long it gets to kill the job.
DRAIN_SECONDS = 2.0
KILL_SECONDS = 5.0
# More than a pipe and the reader's buffers hold.
MOST_UNREAD_BYTES = 4 * 2**20
# Every process of a job inherits this, so it can be found even if its reaper was killed.
MARK = "TOLLGATE_WORKER_DIR"
# The job's own git, as its user and in its sandbox. One whose diff failed might select no test, and pass.
# Nothing in a tree may fail this check, and a bad `.gitmodules` would.
SEES_ITS_TREE = """test "$(git rev-parse HEAD^{tree})" = "$TOLLGATE_TREE" &&
git diff-tree -r --name-only --ignore-submodules "$TOLLGATE_BASE" HEAD -- >/dev/null ||
! echo '[tollgate: git does not find the tree under test where the job would run]'"""
SLOW_PATTERN = (
    b"\n[tollgate: test_pattern or failure_pattern took too long over some lines, and skipped them]\n"
)
# A job can freeze its worker or kill its reaper, but it has no say in its own start.
CUT_SHORT = {
    reaper.NOT_STARTED: (MachineFault, "the job could not be started: its log says why"),
    reaper.INTERRUPTED: (TreeFault, "the job was cut short: its worker froze"),
    reaper.ENDED_EARLY: (TreeFault, "the job was cut short: a process outside it told it to end"),
    reaper.CUT_OFF: (MachineFault, "the job was cut short: the process that carries its network died"),
    b"": (TreeFault, "the job was cut short: the process that watches over it died or froze"),
}


class ShellRunner(Runner):
    """Runs a job's command in a verified checkout, inside the sandbox.

    A failure that a want of disk, memory or processes may explain is no result. It raises instead, so
    that the build runs again.
    """

    confines_tries = True

    def __init__(self, assignment: Assignment, workspace: Workspace, sandbox: Sandbox) -> None:
        super().__init__(assignment, workspace, sandbox)
        # Each is `SHORT_RUN` or `ALL_THE_ROOM`.
        self._precautions = set(assignment.precautions)
        self._job: JobProcess | None = None
        self._check = ""
        self._base = assignment.supply.ticket.base
        self._made_root: Path | None = None
        self._bytes_read = 0
        self._silent_mounts: set[str] = set()

    @property
    def _checkout(self) -> Path:
        return self.workspace.checkout

    @property
    def _is_sealed(self) -> bool:
        return self.assignment.job.asks_for_seal and self.sandbox.why_unsealed is None

    @property
    def _is_alone(self) -> bool:
        return not self._is_sealed or ALL_THE_ROOM in self._precautions

    def _disturbed(self, why: str, lacked: str) -> Disturbed:
        self._precautions.add(lacked)
        return Disturbed(why, lacked)

    @property
    def _running_flag(self) -> Path:
        return self.workspace.folder / "job-running"

    @property
    def _focus(self) -> Focus | None:
        """A script that could leave a short run's pass on this machine runs whole instead."""
        job = self.assignment.job
        if (
            job.runs_named_tests
            and job.may_keep_results
            and self.sandbox.keeps_files(sealed=job.asks_for_seal)
        ):
            return None
        return self.assignment.focus

    @property
    def _is_short(self) -> bool:
        return self._focus is not None and not self._focus.then_rest

    @property
    def _kind(self) -> str:
        """Jobs turn their caches of results off for `main`, as a short run needs too."""
        is_anew = self._is_short or SHORT_RUN in self._precautions
        return "main" if is_anew else self.assignment.supply.ticket.kind

    async def prepare(self) -> str:
        if self._running_flag.exists():
            await asyncio.to_thread(kill_strays, self.workspace.folder)
        self._check = SEES_ITS_TREE
        tree = await self.workspace.check_out(self.assignment.supply, self.sandbox.user)
        self._base, self._made_root = self.workspace.base, self.workspace.made_root
        return tree

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        self._job = job = JobProcess(
            self.sandbox.host_lock, self.assignment.lease_seconds, alone=self._is_alone
        )
        try:
            if not await job.turn():
                raise MachineFault(
                    "the job lost its turn: its worker or the process that waits froze or died"
                )
            yield
        finally:
            await job.close(KILL_SECONDS)

    def others_progress(self) -> object:
        with contextlib.closing(HostLock(self.sandbox.host_lock)) as lock:
            return lock.first_in_line()

    async def run(self, log: LogSink) -> JobResult:
        cache = home_of(self.sandbox.user) / ".cache"
        has_own_root = self.sandbox.gives_own_root(sealed=self.assignment.job.asks_for_seal)
        temporary = self.workspace.folder if has_own_root else Path(tempfile.gettempdir())
        room = RoomWatch(self.workspace.folder, temporary, cache)
        user = self.sandbox.user
        shortages = ShortageWatch(pwd.getpwnam(user).pw_uid if user else os.getuid())
        watching, failed = asyncio.create_task(room.run()), False
        signs = ShortRunSigns()

        def print_output(data: bytes) -> None:
            room.printed(data)
            shortages.printed(data)
            signs.feed(data)
            log(data)

        try:
            result = await self._run_to_result(print_output)
            room.poll()
            if not result.passed and (disk := await room.other_full_disk(self.assignment.attempt)):
                raise DiskFull(f"the job failed for want of room, and the disk at {disk} is full")
            if not result.passed and room.may_have_run_out and not self._is_alone:
                if room.ran_out:
                    await self.workspace.give_up_all_room()
                raise self._disturbed(
                    "the job failed, and others may have left it too little room on the disk", ALL_THE_ROOM
                )
            if not result.passed:
                await self._rule_out_the_machine(shortages)
            if result.passed and signs.has_short_run and not self._is_short:
                raise self._replayed_a_short_run()
            if not result.passed and self._is_short and signs.insists_on_cache:
                result = JobResult(True)
            failed = not result.passed
            return result
        finally:
            watching.cancel()
            may_blame = room.had_ample_room or self.assignment.attempt >= PATIENT_ATTEMPTS
            await self.workspace.after_job(
                failed=failed, ran_out=room.ran_out, left_much=room.left_much, may_blame=may_blame
            )

    async def _rule_out_the_machine(self, shortages: ShortageWatch) -> None:
        """Raises if the job's failure may be the doing of other jobs, or of a mount that has come back."""
        if not self._is_alone:
            if shortages.ran_out_of_memory():
                raise self._disturbed(
                    "the job failed, and the machine ran out of memory meanwhile", ALL_THE_ROOM
                )
            # A try never gets the machine to itself, so it would end with no result.
            if not self.sandbox.confined and await asyncio.to_thread(shortages.may_have_been_refused):
                raise self._disturbed(
                    "the job failed, and others may have left it too few processes or too little memory",
                    ALL_THE_ROOM,
                )
        if (back := self._silent_mounts - silent_mounts()) and self.assignment.attempt < PATIENT_ATTEMPTS:
            raise MachineFault(f"the job failed, and the mount at {min(back)} did not answer when it began")

    def _replayed_a_short_run(self) -> Exception:
        if SHORT_RUN not in self._precautions:
            return self._disturbed("the job replayed the result of a short run", SHORT_RUN)
        return MachineFault(
            "the job keeps replaying a short run: empty its cache, and unset runs_named_tests"
        )

    def was_signalled(self) -> bool:
        return self._job is not None and self._job.was_signalled()

    def has_read_made_base(self) -> bool:
        return self._job is not None and self._job.has_opened

    def catches_sigterm(self) -> bool:
        return self._job is not None and self._job.catches_sigterm

    async def _run_to_result(self, log: LogSink) -> JobResult:
        self._running_flag.touch()
        began = self._running_flag.stat().st_mtime
        # Started and ended in a task of its own, so that no cancellation can land half way through either.
        stop = asyncio.Event()
        watch = FailureWatch(
            self.assignment.job, self.report_failure, self._focus, self.assignment.quarantined
        )
        watch.report_long_test = self.report_long_test
        job = asyncio.create_task(self._launch_job(log, watch, stop))
        try:
            passed = await asyncio.shield(job)
        finally:
            stop.set()
            while not job.done():
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait([job])
            # How a cancelled job ended is of no interest, and must not be logged as an error.
            if not job.cancelled():
                job.exception()
        if watch.gave_up:
            log(SLOW_PATTERN)
        fared = watch.quarantined.places(has_passed=True), watch.quarantined.places(has_passed=False)
        if passed:
            return JobResult(True, None, watch.confirmed, *fared)
        if watch.broken_test or not (reports := self.assignment.job.junit):
            return JobResult(False, watch.broken_test, watch.confirmed, *fared)
        return JobResult(
            False,
            await asyncio.to_thread(broken_test_in_reports, self._checkout, reports, watch.preset, began),
            (),
            *fared,
        )

    async def _launch_job(self, log: LogSink, watch: FailureWatch, stop: asyncio.Event) -> bool:
        shared, job = [self.workspace.cache.git_dir], self.assignment.job
        async with self.sandbox.launch(
            self._checkout, shared, sealed=job.asks_for_seal, command=job.command
        ) as launch:
            for copy in launch.working_copies:
                log(os.fsencode(f"[tollgate: in the working copy {copy}, the job finds its own tree]\n"))
            self._silent_mounts = {*launch.silent_mounts}
            for point in launch.silent_mounts:
                log(os.fsencode(f"[tollgate: the mount at {point} does not answer]\n"))
            job_files = JobFiles(launch.checkout, has_sandbox=bool(launch.steps))
            async with contextlib.aclosing(job_files):
                return await self._run_job(launch, job_files, log, watch, stop)

    async def _run_job(
        self, launch: Launch, job_files: JobFiles, log: LogSink, watch: FailureWatch, stop: asyncio.Event
    ) -> bool:
        job = self._job
        assert job, "a job runs in its turn"
        # Test runners go by CI to refuse a stray `test.only` or a missing snapshot.
        environment = {"CI": "true"} | self.sandbox.environment() | self._variables(launch.checkout)
        environment |= switches.compilers_settings(environment)
        environment |= quarantine.write_list(self.assignment, self._checkout, launch.checkout)
        preset = Pytest() if quarantine.names_a_python_test(self.assignment.quarantined) else watch.preset
        if preset:
            environment = preset.adapt(environment, self._checkout, launch.checkout)
        files = ToolFiles(launch, environment, self.sandbox.user, self._checkout)
        first = switches.short_run_switches(self._focus, self.assignment.job.test_output, files) + self._check
        # The sandbox may hide the worker's temporary folder.
        first = f'test -d "${{TMPDIR:-/}}" || mkdir -p "$TMPDIR"\n{first}'
        command = self.assignment.job.command
        if self._kind == "main":
            first = (
                await asyncio.to_thread(no_replay_switches, files, command, is_short=self._is_short) + first
            )
        if not self.assignment.job.selects_tests:
            first = await asyncio.to_thread(expire_go_results, files, command) + first
        self.report_start(job_files, environment)
        given, output = self.assignment, asyncio.StreamReader(READ_BYTES)
        read_end, write_end = os.pipe()
        if self.sandbox.user:
            # Without this, the job could not open /dev/stdout and /dev/stderr.
            os.fchown(write_end, pwd.getpwnam(self.sandbox.user).pw_uid, -1)
        with contextlib.ExitStack() as pipe:
            with os.fdopen(write_end, "wb"):
                transport, _ = await asyncio.get_running_loop().connect_read_pipe(
                    lambda: asyncio.StreamReaderProtocol(output), for_transport(read_end, "r")
                )
                pipe.callback(transport.close)
                mark = _number_of(self.workspace.folder)
                watched = None if declared_kinds(given.job) else self._made_root
                await job.start(
                    launch,
                    first,
                    given.job,
                    environment,
                    write_end,
                    job_files.reapers_end,
                    mark=mark,
                    watched=watched,
                )
            reading = asyncio.create_task(self._read(output, log, watch, stop))
            pipe.callback(reading.cancel)
            if launch.late_sockets:
                pipe.callback(
                    asyncio.create_task(launch.late_sockets.keep_passing_on(job.mount_socket)).cancel
                )
            try:
                await race(
                    job.ended(), stop.wait(), *([launch.decoys.until_called()] if launch.decoys else [])
                )
                self.report_end()
            finally:
                if not (outcome := await job.end(KILL_SECONDS)):
                    await asyncio.to_thread(kill_strays, self.workspace.folder)
                self._running_flag.unlink(missing_ok=True)
                await asyncio.wait([reading], timeout=DRAIN_SECONDS)
            await race(self._read_the_rest(reading), stop.wait())
            if reading.done():
                reading.result()
        if complaint := launch.decoys and launch.decoys.complaint():
            log(os.fsencode(f"\n[tollgate: {complaint}]\n"))
            return False
        was_stopped = stop.is_set() and outcome != reaper.CUT_OFF
        if outcome in (reaper.PASSED, reaper.FAILED, reaper.SIGNALLED) or was_stopped:
            return outcome == reaper.PASSED and not watch.failed
        if outcome == reaper.NOT_STARTED:
            self.workspace.doubt_made_base()
        fault, why = CUT_SHORT[outcome]
        raise fault(why)

    async def _read_the_rest(self, reading: asyncio.Task[None]) -> None:
        """Its last line may fail the job. But a process outside the job may hold the pipe open for ever."""
        enough, idle_rounds = self._bytes_read + MOST_UNREAD_BYTES, 0
        # A stall of this process looks like one idle round.
        while not reading.done() and self._bytes_read < enough and idle_rounds < 2:
            before = self._bytes_read
            await asyncio.wait([reading], timeout=DRAIN_SECONDS / 4)
            idle_rounds = idle_rounds + 1 if self._bytes_read == before else 0

    async def _read(
        self, output: asyncio.StreamReader, log: LogSink, watch: FailureWatch, stop: asyncio.Event
    ) -> None:
        while True:
            data = await output.read(READ_BYTES)
            log(data)
            for start in range(0, len(data) or 1, MATCH_BYTES):
                # A test that fails because the job is being stopped says nothing of the tree.
                if not stop.is_set():
                    watch.feed(data[start : start + MATCH_BYTES])
                self._bytes_read += min(MATCH_BYTES, len(data) - start)
                if watch.failed:
                    stop.set()
                # A job that floods its output must not hold up the heartbeats.
                await asyncio.sleep(0)
            if not data:
                break

    def _variables(self, checkout: Path) -> dict[str, str]:
        given = self.assignment
        return {
            "TOLLGATE_BUILD": str(given.build),
            "TOLLGATE_RUN": given.run,
            "TOLLGATE_TREE": given.tree,
            "TOLLGATE_BASE": self._base,
            "TOLLGATE_TRUE_BASE": given.supply.ticket.bases[-1],
            "TOLLGATE_KIND": self._kind,
            "TOLLGATE_JOB": given.job.name,
            "TOLLGATE_SHARD": str(given.shard),
            "TOLLGATE_SHARDS": str(given.job.shards),
            "TOLLGATE_CHECKOUT": str(checkout),
            MARK: str(self.workspace.folder),
            **switches.short_run_variables(self._focus),
        }


def kill_strays(folder: Path) -> None:
    """Kills what is left of a job of the worker in `folder`, and raises if some of it won't die."""
    deadline = time.monotonic() + KILL_SECONDS
    # A process shows no variables in the middle of an `exec`, so it takes two scans.
    while strays := list(_marked(folder)) or list(_marked(folder)):
        if time.monotonic() > deadline:
            raise MachineFault(f"process {strays[0].pid} of an earlier job outlived SIGKILL")
        for process in strays:
            with contextlib.suppress(psutil.Error, FileNotFoundError):
                process.kill()
        time.sleep(0.02)


def _number_of(folder: Path) -> int:
    """A second mark, far above any limit that a person would set."""
    return 2**62 + int.from_bytes(hashlib.sha256(bytes(folder)).digest()[:5])


def _marked(folder: Path) -> Iterator[psutil.Process]:
    # `process_iter` remembers processes, and skips one that has the id of one that it remembers.
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error, OSError):
            process, limits = psutil.Process(pid), Path(f"/proc/{pid}/limits").read_text()
            has_number = f" {_number_of(folder)} " in limits and process.status() != psutil.STATUS_ZOMBIE
            if has_number or process.environ().get(MARK) == str(folder):
                yield process
