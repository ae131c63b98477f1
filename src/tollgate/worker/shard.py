"""One shard, from the command to start until its outcome: fetch, check the tree, run, and send the log."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from tollgate.base.errors import TollgateError, redact
from tollgate.base.gates import DEFAULT_GATE, Tenant, gate_path
from tollgate.base.wording import duration
from tollgate.core.outcomes import Failed, Passed, TimedOut
from tollgate.packs.faults import CheckoutFailed, FetchFailed, MachineFault, ServerFault, TooLarge, TreeFault
from tollgate.packs.room import free_bytes
from tollgate.packs.ticket import Fetch, Supply
from tollgate.protocol.connection import jittered
from tollgate.protocol.messages import LOG_PATH, PREPARING_SECONDS, Start, StartTry
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.link.machine_link import MachineLink
from tollgate.worker.logs import JobLog, RunLog
from tollgate.worker.runner import PATIENT_ATTEMPTS, Assignment, Disturbed, Runner, runner_named
from tollgate.worker.sandbox.planning import unless_stuck
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.secrets.masking import Mask
from tollgate.worker.watchdog import Symptoms, Watchdog, short_name

Ended = Passed | Failed | TimedOut

FETCH_RETRY_SECONDS = 0.3
UPLOAD_SECONDS = 30.0
# A timer may fire this much early.
CLOCK_SLACK_SECONDS = 0.01
# A shard that runs again on another worker gets its build's id plus a multiple of this.
BEYOND_ANY_BUILD = 10**12
# From this build of a tree on, the wait for its content has a limit of its own. A slow server would otherwise
# lose every build, and never be slow enough for the leader to blame it.
WAITING_ATTEMPTS, LONGEST_WAIT_SECONDS = 3, 3600.0
# While no other job ends, a job waits for its turn this long, or for as long as it may run if that is longer.
TURN_SECONDS = 3600.0
# This ends the id of a job's second run.
SECOND_RUN = "-true-base"
WHY_AGAIN = (
    b"\n[tollgate: the job has passed, but it read a diff that shows every file. So it runs again, on the"
    b" true diff. To spare that, declare its kind: runs_all_tests, selects_tests or sees_every_file]\n"
)
HUNG = (
    "as hung after {seconds:.0f} s, with no output for the last {silence:.0f} s. That is past both recent "
    "passes and the job's hang_after_seconds. If the job is only slow, have it print its progress, or "
    "approve the same commit again to give it longer"
)


@dataclass(frozen=True, slots=True)
class Host:
    """What the nodes of one process share."""

    machine: str
    dir: Path
    cache: ObjectCache
    session: aiohttp.ClientSession
    tokens: Tokens
    sandbox: Sandbox
    # `GateFolders` keeps these for each gate, so that the nodes share them.
    sandboxes: dict[tuple[str, Tenant], Sandbox] = field(default_factory=dict)
    other_caches: dict[Path, ObjectCache] = field(default_factory=dict)


class Shard:
    """One run of one shard. It prepares the checkout, waits for its turn, and runs the job under a watchdog.

    It ends with `Passed`, `Failed` or `TimedOut`. Anything else is an exception, whose class says who is to
    blame.
    """

    def __init__(
        self,
        start: Start,
        host: Host,
        workspace: Workspace,
        worker: str,
        machine_link: MachineLink,
        report: Callable[..., None],
    ) -> None:
        """`report` takes the fields of `Held` that have changed."""
        self._named = named = start.secrets.with_those_of(start.job)
        self._mask = Mask(host.sandbox.secrets(" ".join(named.commands)), workspace.checkout)
        self.log = JobLog(start.log_bytes, self._mask)
        self.watchdog = Watchdog(start)
        self._start = start
        self._host = host
        self._workspace = workspace
        self._worker = worker
        self._machine_link = machine_link
        self._report = report
        self._symptoms = Symptoms(start.held.shard)
        self._runner: Runner | None = None
        self.has_ended = self._preparing = False
        # This is how long the present checkout has waited for the cell.
        self._fetch_seconds = 0.0
        # The checkout's deadline, if that time does not count towards it.
        self._own_time: asyncio.Timeout | None = None
        self._slow: asyncio.TimerHandle | None = None
        self._history = RunLog(host.dir / worker, worker)

    async def run(self) -> Ended:
        """An exception means that the shard has no result. `packs/faults.py` says whose fault each is."""
        try:
            await unless_stuck(lambda: self._mask.cover(self._named, os.environ))
            self._runner = self._make_runner(self._assignment())
            if isinstance(self._start, StartTry):
                self._require_seal(self._runner)
            return await self._run(self._runner)
        finally:
            self._stop_waiting()

    def _require_seal(self, runner: Runner) -> None:
        """The leader sends a try only where it can be sealed, but nothing rests on that."""
        job, sandbox = self._start.job, self._host.sandbox
        if not (runner.confines_tries and job.asks_for_seal and sandbox.confined):
            raise MachineFault(f"the runner {job.runner} can't seal job {job.name} for a try")
        if sandbox.why_unsealed:
            raise MachineFault(f"a try must be sealed, and here it can't be: {sandbox.why_unsealed}")
        if why := sandbox.confined.refusal:
            raise MachineFault(why)
        for note in sandbox.confined.notes(sandbox.others_environment()):
            self.log.write(f"[tollgate: {note}]\n".encode(errors="replace"))

    @property
    def was_signalled(self) -> bool:
        return self._runner is not None and self._runner.was_signalled()

    @property
    def catches_sigterm(self) -> bool:
        return self._runner is not None and self._runner.catches_sigterm()

    async def _run(self, runner: Runner) -> Ended:
        await self._prepare_or_blame(runner)
        held = self._start.held
        facts = {"build": held.build, "shard": held.shard, "tree": held.tree, "attempt": self._start.attempt}
        if held.gate != DEFAULT_GATE:
            facts["gate"] = held.gate
        if self._host.sandbox.confined:
            facts["is_try"] = True
        self._history.note("start", **facts)
        logged, earlier_seconds = "error", 0.0
        self.watchdog.begin()
        try:
            outcome = await self._run_in_turn(runner)
            if isinstance(outcome, Passed) and self._needs_true_base(runner):
                earlier_seconds = outcome.seconds
                outcome = await self._run_on_true_base(runner.assignment, outcome)
            logged = outcome.name
        except asyncio.CancelledError:
            logged = "cancelled"
            raise
        finally:
            seconds = earlier_seconds + self.watchdog.seconds
            self.has_ended = True
            self.log.close()
            self._history.note("end", **facts, outcome=logged, seconds=seconds)
        if isinstance(outcome, Passed):
            await self._confirm_sources(runner.assignment.supply)
            return outcome
        # The log's last line is complete only now.
        return replace(outcome, excerpt=redact(self.log.excerpt()))

    def _needs_true_base(self, runner: Runner) -> bool:
        """A rule such as "add a news file" passes on the made base. But main alone has no diff to judge.

        A control's end must be the end of its tests, since a proof asks whether they outlasted a failure.
        """
        ticket = self._start.ticket
        is_main_alone = ticket.kind == "main" and self._workspace.base_is_tree
        return runner.has_read_made_base() and not (is_main_alone or ticket.is_control)

    async def _run_on_true_base(self, first: Assignment, passed: Passed) -> Ended:
        """It gets a clean checkout, the whole time limit, and a queue of tests of its own."""
        self.log.write(WHY_AGAIN)
        supply = first.supply._replace(ticket=replace(first.supply.ticket, every_file=False))
        self._runner = self._make_runner(replace(first, supply=supply, run=first.run + SECOND_RUN))
        await self._prepare(self._runner)
        outcome = await self._run_in_turn(self._runner)
        if isinstance(outcome, Passed):
            # The first run had all the tests.
            silence = max(passed.silence or 0, outcome.silence or 0)
            outcome = replace(passed, seconds=outcome.seconds, silence=silence)
        return replace(outcome, seconds=passed.seconds + outcome.seconds)

    def _stop_waiting(self) -> None:
        if self._slow:
            self._slow.cancel()

    def _report_preparing(self, preparing: bool) -> None:
        """The policy would otherwise take a slow checkout for tests that have not failed."""
        if preparing != self._preparing:
            self._preparing = preparing
            self._report(preparing=preparing)

    def _note_symptom(self, test: str | None) -> None:
        if not self.has_ended and self._symptoms.add(self.watchdog.seconds, self._mask.name(test)):
            self._report(symptoms=self._symptoms.seen)

    def _note_long_test(self, seconds: float) -> None:
        if self.watchdog.is_stuck(seconds):
            self._note_symptom(None)

    async def ship_log(self) -> None:
        """Each cell that the worker attaches to gets the log from its start."""
        while True:
            cell, link = await self._machine_link.attached()
            if await race(self._ship_to(cell), link.ended()):
                return
            await asyncio.sleep(FETCH_RETRY_SECONDS)

    async def _ship_to(self, cell: str) -> bool:
        held = self._start.held
        url = (
            cell
            + gate_path(held.gate)
            + LOG_PATH.format(build=held.build, shard=held.shard, worker=self._worker)
        )

        async def upload(offset: int, data: bytes) -> int:
            async with self._host.session.post(
                url,
                params={"offset": offset},
                data=data,
                headers=self._host.tokens.header("worker"),
                timeout=aiohttp.ClientTimeout(UPLOAD_SECONDS),
                raise_for_status=True,
            ) as response:
                return msgspec.json.decode(await response.read(), type=int)

        await self.log.ship(upload)
        return True

    def _assignment(self) -> Assignment:
        start, host = self._start, self._host
        assignment = Assignment(
            build=start.held.build,
            run=start.run,
            attempt=start.attempt,
            tree=start.held.tree,
            supply=Supply(start.ticket, self._through_cell),
            job=start.job,
            shard=start.job_shard,
            lease_seconds=self._machine_link.lease_seconds,
            machine=host.machine,
            focus=start.focus,
            quarantined=start.quarantined,
            quarantined_files=start.quarantined_files,
            precautions=start.precautions,
        )
        return _under_new_ids(assignment) if start.is_rerun else assignment

    def _make_runner(self, assignment: Assignment) -> Runner:
        runner = runner_named(assignment.job.runner)(assignment, self._workspace, self._host.sandbox)
        runner.report_failure, runner.report_long_test = self._note_symptom, self._note_long_test
        runner.report_start = self._mask.follow
        return runner

    async def _prepare_or_blame(self, runner: Runner) -> None:
        """A tree that no machine can hold must not be retried for ever."""
        try:
            return await self._prepare(runner)
        except (CheckoutFailed, TooLarge) as fault:
            if self._start.attempt < PATIENT_ATTEMPTS:
                raise
            if isinstance(fault, TooLarge):
                raise TreeFault(f"its content is too large: {fault}") from None
            if not await self._holds_base_with_ease(runner.assignment.supply):
                raise
        spare = free_bytes(self._workspace.folder) // 2**20
        try:
            self._stop_waiting()
            await self._prepare(runner)
        except CheckoutFailed as fault:
            raise TreeFault(
                f"its base leaves {spare:,} MiB free on this disk, but the worker {fault}"
            ) from None

    async def _holds_base_with_ease(self, supply: Supply) -> bool:
        with contextlib.suppress(TollgateError, OSError):
            async with asyncio.timeout(self._start.prepare_seconds):
                return await self._workspace.holds_base_with_ease(supply)
        return False

    async def _prepare(self, runner: Runner) -> None:
        start, assignment = self._start, runner.assignment
        self._slow = asyncio.get_running_loop().call_later(PREPARING_SECONDS, self._report_preparing, True)
        self._fetch_seconds, is_patient = 0.0, start.attempt >= WAITING_ATTEMPTS
        try:
            async with asyncio.timeout(start.prepare_seconds) as deadline:
                self._own_time = deadline if is_patient else None
                await self._workspace.fetch(assignment.supply)
                tree = await runner.prepare()
        except TimeoutError:
            if not deadline.expired():
                raise
            late = f"no checkout after {start.prepare_seconds:g} s"
            if not is_patient and self._fetch_seconds > start.prepare_seconds / 2:
                raise FetchFailed(late) from None
            if is_patient and self._fetch_seconds > (seconds := self._longest_wait) - CLOCK_SLACK_SECONDS:
                raise TreeFault(f"its content was still being fetched after {duration(seconds)}") from None
            raise TreeFault(f"{late}: writing its files takes longer than cluster.prepare_seconds") from None
        finally:
            self._own_time = None
        if tree != assignment.tree:
            raise MachineFault(f"the checkout holds tree {tree}, not {assignment.tree}")

    async def _confirm_sources(self, supply: Supply) -> None:
        """It waits for a server that is down, since running the job again would cost more."""
        give_up_at = time.monotonic() + self._start.prepare_seconds
        while True:
            try:
                return await self._workspace.confirm_sources(supply)
            except (FetchFailed, ServerFault):
                if time.monotonic() >= give_up_at:
                    raise

    @property
    def _longest_wait(self) -> float:
        return max(LONGEST_WAIT_SECONDS, self._start.prepare_seconds)

    async def _through_cell(self, fetch: Fetch) -> None:
        clock, deadline = asyncio.get_running_loop().time, self._own_time
        began, due = clock(), deadline and deadline.when()
        if deadline and not deadline.expired():
            deadline.reschedule(began + self._longest_wait - self._fetch_seconds)
        try:
            await self._fetch_from_any_cell(fetch)
        finally:
            self._fetch_seconds += clock() - began
            if deadline and due and not deadline.expired():
                deadline.reschedule(due + clock() - began)

    async def _fetch_from_any_cell(self, fetch: Fetch) -> None:
        async def fetch_from(cell: str) -> bool:
            await fetch(cell + gate_path(self._start.held.gate))
            return True

        give_up_at = None
        while True:
            cell, link = await self._machine_link.attached()
            try:
                if await race(fetch_from(cell), link.ended()):
                    return
            except TooLarge:
                raise
            except (FetchFailed, ServerFault):
                # The cache has retried already, but perhaps with a cell that is about to be given up.
                give_up_at = give_up_at or time.monotonic() + self._machine_link.lease_seconds
                if time.monotonic() >= give_up_at:
                    raise
            await asyncio.sleep(jittered(FETCH_RETRY_SECONDS))

    async def _run_in_turn(self, runner: Runner) -> Ended:
        try:
            async with contextlib.AsyncExitStack() as turn:
                await self._wait_for_turn(runner, turn)
                self._stop_waiting()
                self._report_preparing(False)
                self.watchdog.begin()
                return await self._run_job(runner)
        except Disturbed as error:
            self.log.write(f"\n[tollgate: {error}, so it starts again in a new build]\n".encode())
            raise

    async def _wait_for_turn(self, runner: Runner, turn: contextlib.AsyncExitStack) -> None:
        seconds = max(TURN_SECONDS, self.watchdog.fixed_limit)

        async def give_up_once_nothing_moves() -> None:
            last = object()
            while last != (progress := runner.others_progress()):
                last = progress
                await asyncio.sleep(seconds)
            deadline.reschedule(asyncio.get_running_loop().time())

        try:
            async with asyncio.timeout(None) as deadline:
                watching = asyncio.create_task(give_up_once_nothing_moves())
                try:
                    await turn.enter_async_context(runner.turn())
                finally:
                    watching.cancel()
        except TimeoutError:
            raise MachineFault(f"other jobs on this machine kept the job waiting for {seconds:g} s") from None

    async def _run_job(self, runner: Runner) -> Ended:
        watchdog, hung_after, tree = self.watchdog, None, self._start.held.tree

        def print_output(data: bytes) -> None:
            if data:
                watchdog.printed()
            self.log.write(data)

        async def stop_when_hung() -> None:
            nonlocal hung_after
            await watchdog.until_hung(lambda: self._note_symptom(None))
            if not deadline.expired():
                hung_after = watchdog.silence
                deadline.reschedule(asyncio.get_running_loop().time())

        def stop_timing() -> None:
            watching.cancel()
            if not deadline.expired():
                deadline.reschedule(None)

        try:
            async with asyncio.timeout(watchdog.fixed_limit) as deadline:
                watching, runner.report_end = asyncio.create_task(stop_when_hung()), stop_timing
                try:
                    result = await runner.run(print_output)
                finally:
                    watching.cancel()
        except TimeoutError:
            if not deadline.expired():
                raise
            why = f"at the job's timeout of {watchdog.fixed_limit:g} s"
            if hung_after is not None:
                why = HUNG.format(seconds=watchdog.seconds, silence=hung_after)
            self.log.write(f"\n[tollgate: stopped {why}]\n".encode())
            return TimedOut(tree=tree, seconds=watchdog.seconds, silence=hung_after)
        ended: Passed | Failed
        if result.passed:
            ended = Passed(tree=tree, seconds=watchdog.seconds, silence=round(watchdog.longest_silence, 3))
        else:
            ended = Failed(tree=tree, seconds=watchdog.seconds, test=short_name(self._mask.name(result.test)))
        return replace(
            ended,
            confirmed=result.confirmed,
            quarantined_passes=result.quarantined_passes,
            quarantined_failures=result.quarantined_failures,
        )


def _under_new_ids(first: Assignment) -> Assignment:
    """The tests that the first start took from a shared queue are gone, so it needs a queue of its own."""
    multiple = first.shard + first.job.shards
    return replace(first, build=first.build + multiple * BEYOND_ANY_BUILD, run=f"{first.run}-{multiple}")
