"""Runs the operator's command in a clean checkout."""

import asyncio
import contextlib
import os
import sys
import time
from asyncio.subprocess import PIPE, STDOUT, Process
from pathlib import Path

import psutil

from tollgate.errors import TollgateError
from tollgate.pool.link import BEATS_PER_LEASE
from tollgate.tasks import race
from tollgate.worker import keeper
from tollgate.worker.checkout import check_out
from tollgate.worker.failures import FailureWatch, first_junit_failure
from tollgate.worker.runner import LogSink, Runner, Verdict

READ_BYTES = 64 * 1024
# How long output is still read once the keeper has gone, and how long the keeper gets to kill the job.
DRAIN_SECONDS = 2.0
KILL_SECONDS = 5.0
# The gate's settings, and the ways in which git finds credentials or another repository.
WITHHELD = ("TOLLGATE_", "GIT_", "SSH_AUTH_SOCK", "SSH_ASKPASS", "CREDENTIALS_DIRECTORY")
# Every process of a job inherits this, so it can be found even if its keeper was killed.
MARK = "TOLLGATE_CHECKOUT"


class ShellRunner(Runner):
    @property
    def _checkout(self) -> Path:
        return self.dir / "checkout"

    @property
    def _running_flag(self) -> Path:
        return self.dir / "job-running"

    async def prepare(self) -> str:
        if self._running_flag.exists():
            await asyncio.to_thread(kill_strays, self._checkout)
        return await check_out(self.cache, self._checkout, self.assignment.tree, self.job_user)

    async def run(self, log: LogSink) -> Verdict:
        self._running_flag.touch()
        # Started and ended in a task of its own, so that no cancellation can land half way through either.
        stop = asyncio.Event()
        job = asyncio.create_task(self._run_kept(log, stop))
        try:
            verdict = await asyncio.shield(job)
        finally:
            stop.set()
            while not job.done():
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait([job])
        if not verdict.passed and not verdict.test and (reports := self.assignment.job.junit):
            return Verdict(False, await asyncio.to_thread(first_junit_failure, self._checkout, reports))
        return verdict

    async def _run_kept(self, log: LogSink, stop: asyncio.Event) -> Verdict:
        given = self.assignment
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-I", "-S", keeper.__file__),
            *(str(given.lease_seconds), self.job_user or "", given.job.command),
            stdin=PIPE,
            stdout=PIPE,
            stderr=STDOUT,
            cwd=self._checkout,
            env=self._environment(),
            start_new_session=True,
        )
        reading = asyncio.create_task(self._read(process, log, stop))
        try:
            await race(self._reassure(process), stop.wait(), _exited(process))
        finally:
            await self._end(process)
            await asyncio.wait([reading], timeout=DRAIN_SECONDS)
            reading.cancel()
        if reading.done() and (early := reading.result()):
            return early
        if process.returncode in (keeper.PASSED, keeper.FAILED) or stop.is_set():
            return Verdict(process.returncode == keeper.PASSED)
        raise TollgateError(f"the job was cut short: its keeper ended with status {process.returncode}")

    async def _read(self, process: Process, log: LogSink, stop: asyncio.Event) -> Verdict | None:
        pattern = self.assignment.job.failure_pattern
        watch, early = FailureWatch(pattern) if pattern else None, None
        while process.stdout:
            data = await process.stdout.read(READ_BYTES)
            log(data)
            if watch and not early and (match := watch.feed(data)):
                early = Verdict(False, match.groupdict().get("test"))
                stop.set()
            if not data:
                break
            # A job that floods its output must not hold up the heartbeats.
            await asyncio.sleep(0)
        return early

    async def _reassure(self, process: Process) -> None:
        while process.stdin and not process.stdin.is_closing():
            process.stdin.write(b".")
            await asyncio.sleep(self.assignment.lease_seconds / BEATS_PER_LEASE)

    async def _end(self, process: Process) -> None:
        if process.stdin:
            process.stdin.close()
        try:
            await asyncio.wait_for(_exited(process), KILL_SECONDS)
        except TimeoutError:
            process.kill()
        if process.returncode not in (keeper.PASSED, keeper.FAILED, keeper.INTERRUPTED):
            await asyncio.to_thread(kill_strays, self._checkout)
        self._running_flag.unlink(missing_ok=True)

    def _environment(self) -> dict[str, str]:
        given = self.assignment
        return {name: value for name, value in os.environ.items() if not name.startswith(WITHHELD)} | {
            "TOLLGATE_BUILD": str(given.build),
            "TOLLGATE_TREE": given.tree,
            "TOLLGATE_JOB": given.job.name,
            "TOLLGATE_SHARD": str(given.shard),
            "TOLLGATE_SHARDS": str(given.job.shards),
            MARK: str(self._checkout),
        }


async def _exited(process: Process) -> None:
    """`Process.wait` may also wait for the pipes, which a stray process can hold open."""
    while process.returncode is None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.5):
                await process.wait()


def kill_strays(checkout: Path) -> None:
    """Kills what is left of a job that ran in `checkout`, and raises if some of it won't die."""
    deadline = time.monotonic() + KILL_SECONDS
    while strays := [process for process in psutil.process_iter() if _marked(process, checkout)]:
        if time.monotonic() > deadline:
            raise TollgateError(f"process {strays[0].pid} of an earlier job outlived SIGKILL")
        for process in strays:
            with contextlib.suppress(psutil.Error):
                process.kill()
        time.sleep(0.02)


def _marked(process: psutil.Process, checkout: Path) -> bool:
    try:
        return process.environ().get(MARK) == str(checkout)
    except (psutil.Error, OSError):
        return False
