"""A worker node. It holds one shard at most, from the command to start until the command to stop."""

import asyncio
import contextlib
import secrets

import structlog
from msgspec.structs import replace

from tollgate.core.health.hangs import HangLimit
from tollgate.core.outcomes import Fault, Lost, Passed
from tollgate.packs.faults import MachineFault, ServerFault, TreeFault
from tollgate.protocol.connection import describe
from tollgate.protocol.messages import Greet, Held, Limit, Report, Start, StartTry, WorkerCommand
from tollgate.worker.gate_folders import GateFolders
from tollgate.worker.link.machine_link import MachineLink
from tollgate.worker.logs import RunLog
from tollgate.worker.runner import Disturbed
from tollgate.worker.shard import Ended, Host, Shard

log = structlog.get_logger()

# A result waits this long for the end of its log to reach the cell. The log is then tried for a while more.
LOG_WAIT_SECONDS = 1.0
LOG_LINGER_SECONDS = 30.0
# An error is reported ever more slowly while errors repeat, so that a broken worker can't spin the queue.
FIRST_REST_SECONDS = 0.1
LONGEST_REST_SECONDS = 10.0
ERROR_CHARACTERS = 500
FAULTS: dict[type[Exception], Fault] = {TreeFault: "tree", ServerFault: "server", MachineFault: "machine"}
# A draining node waits this long for its last result to be stored.
LAST_RESULT_SECONDS = 60.0
# A result waits this long for a shutdown's signal to reach this process. Unless its job seems to have been
# signalled, it waits no more than a share of the job's run, so that short jobs stay quick.
NOTICE_SECONDS = 2.0
PASS_SHARE, FAILURE_SHARE, FAILURE_SECONDS = 0.001, 0.02, 0.1
# A pass waits at least this long for a sign that its job was signalled, if the job catches SIGTERM or the
# node is leaving.
CAUGHT_SECONDS = 0.5


class Node:
    """One worker. It answers every command with a report of its whole state.

    It holds a shard from `Start` until `Stop`. The leader sends that only once it has stored the result, so a
    result outlasts any failover.
    """

    def __init__(
        self, name: str, host: Host, machine_link: MachineLink, labels: tuple[str, ...] = ()
    ) -> None:
        self._name, self._labels = name, labels
        self._host = host
        self._machine_link = machine_link
        self._boot = secrets.token_hex(8)
        self._serial = 0
        self._held: Held | None = None
        self._shard: Shard | None = None
        self._work: asyncio.Task[None] | None = None
        self._stopped = self._runs_alone = False
        self._leaving = asyncio.Event()
        self._released = asyncio.Event()
        self._shipments: set[asyncio.Task[None]] = set()
        self._rest_seconds = FIRST_REST_SECONDS
        self._last_fault: Fault | None = None
        self._folders = GateFolders(name, host)

    async def run(self, drain: asyncio.Event) -> None:
        """Once `drain` is set, it says that it is leaving, and returns when it is done with its shard."""
        RunLog(self._host.dir / self._name, self._name).note("boot")
        self._machine_link.join(self._name, self)
        try:
            await self._drain_after(drain)
        finally:
            self._machine_link.leave(self._name)
            self.interrupt()
            for shipment in self._shipments:
                shipment.cancel()
            await asyncio.gather(*filter(None, [self._work]), *self._shipments, return_exceptions=True)

    async def _drain_after(self, drain: asyncio.Event) -> None:
        await drain.wait()
        self._leaving.set()
        if self._held:
            self._machine_link.send(self.report())
        if self._work:
            log.info("finishing a shard before stopping; SIGINT stops at once", worker=self._name)
            await asyncio.wait([self._work])
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LAST_RESULT_SECONDS):
                if self._held:
                    await self._released.wait()

    def report(self) -> Report:
        self._serial += 1
        return Report(
            worker=self._name,
            machine=self._host.machine,
            boot=self._boot,
            serial=self._serial,
            held=self._held,
            leaving=self._leaving.is_set(),
            may_be_jobs_doing=self._leaving.is_set() and self._host.sandbox.lets_jobs_signal_worker,
            labels=self._labels,
            host=self._host.sandbox.host_id,
            why_unsealed=self._host.sandbox.why_unsealed or "",
            has_host=self._runs_alone and self._held is not None,
        )

    def obey(self, command: WorkerCommand) -> None:
        if isinstance(command, Start):
            if self._held is None and not self._leaving.is_set():
                self._held, self._stopped = command.held, False
                self._runs_alone = command.runs_alone(can_seal=self._host.sandbox.why_unsealed is None)
                host, workspace = self._folders.enter(command.held.gate, command.tenant)
                if isinstance(command, StartTry):
                    host, workspace = self._folders.enter_for_try(host, command)
                self._shard = Shard(
                    command, host, workspace, self._name, self._machine_link, self._report_news
                )
                self._work = asyncio.create_task(self._serve(self._shard, command.held.build))
                self._work.add_done_callback(self._work_ended)
            self._machine_link.send(self.report())
        elif self._held and (self._held.gate, self._held.build) == (command.gate, command.build):
            if isinstance(command, Limit):
                self._set_limit(command.limit)
                return
            if isinstance(command, Greet):
                if self._shard and not self._shard.has_ended:
                    self._report_news(greeted_by=max(command.epoch, self._held.greeted_by))
                return
            self._stopped = True
            if self._work:
                self.interrupt()
            else:
                self._hold(None)

    def left(self, cell: str) -> None:
        # A download from a frozen cell would keep this machine's other fetches waiting.
        self._folders.abandon(cell)

    def interrupt(self) -> None:
        """Kills the job, if one is running. Only once: a second cancellation would cut its clean-up short."""
        if self._work and not self._work.cancelling():
            self._work.cancel()

    def _work_ended(self, _: asyncio.Task[None]) -> None:
        self._work = self._shard = None
        settled = self._held and self._held.outcome
        self._hold(self._held if settled and not self._stopped else None)

    def _hold(self, held: Held | None) -> None:
        self._held = held
        if self._leaving.is_set() and held is None:
            # A report would have the leader offer it another shard.
            self._released.set()
        else:
            self._machine_link.send(self.report())

    def _amend(self, **facts: object) -> None:
        self._held = self._held and replace(self._held, **facts)

    def _report_news(self, **facts: object) -> None:
        if "symptoms" in facts and self._leaving.is_set():
            return
        self._amend(**facts)
        self._machine_link.send(self.report())

    def _set_limit(self, limit: HangLimit) -> None:
        if self._shard:
            self._shard.watchdog.set_limit(limit)
        self._amend(limit=limit)
        self._machine_link.send(self.report())

    async def _serve(self, shard: Shard, build: int) -> None:
        shipment = asyncio.create_task(shard.ship_log())
        self._shipments.add(shipment)
        shipment.add_done_callback(self._shipments.discard)
        try:
            await self._folders.make_room()
            self._amend(outcome=await self._run(shard))
            self._rest_seconds = FIRST_REST_SECONDS
            await asyncio.wait([shipment], timeout=LOG_WAIT_SECONDS)
        except Disturbed as error:
            self._amend(outcome=Lost(fault="nobody", why=str(error)[:ERROR_CHARACTERS], needs=error.lacked))
            await asyncio.wait([shipment], timeout=LOG_WAIT_SECONDS)
        except (TreeFault, MachineFault, ServerFault) as fault:
            log.warning("can't run a shard", worker=self._name, build=build, error=describe(fault))
            await self._give_up(fault)
        except Exception as error:
            log.exception("an unexpected error ended a shard", worker=self._name, build=build)
            await self._give_up(MachineFault(f"unexpected {type(error).__name__}: {error}"))
        finally:
            shard.log.close()
            if not shipment.done():
                limit = asyncio.get_running_loop().call_later(LOG_LINGER_SECONDS, shipment.cancel)
                shipment.add_done_callback(lambda _: limit.cancel())

    async def _run(self, shard: Shard) -> Ended:
        try:
            outcome = await shard.run()
        except (TreeFault, MachineFault) as fault:
            if isinstance(fault, TreeFault) or shard.was_signalled:
                await self._rule_out_shutdown(shard, has_passed=False, seconds_run=0)
            raise
        await self._rule_out_shutdown(
            shard, has_passed=isinstance(outcome, Passed), seconds_run=outcome.seconds
        )
        return outcome

    async def _rule_out_shutdown(self, shard: Shard, *, has_passed: bool, seconds_run: float) -> None:
        """A shutdown stops the job and what it needs, perhaps just before this process hears of it.

        So a leaving worker's job never fails. And no signalled job passes, since a handler may exit with 0.
        """
        if not has_passed:
            wait = max(FAILURE_SHARE * seconds_run, FAILURE_SECONDS)
        elif shard.catches_sigterm:
            wait = max(FAILURE_SHARE * seconds_run, CAUGHT_SECONDS)
        else:
            wait = PASS_SHARE * seconds_run
        await self._wait_for_notice(min(wait, NOTICE_SECONDS))
        if shard.was_signalled:
            await self._wait_for_notice(NOTICE_SECONDS - wait)
        elif has_passed and self._leaving.is_set():
            await asyncio.sleep(CAUGHT_SECONDS)
        was_shut_down = shard.was_signalled if has_passed else self._leaving.is_set()
        if was_shut_down:
            raise MachineFault("it was shut down")

    async def _wait_for_notice(self, seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._leaving.wait()

    async def _give_up(self, error: TreeFault | MachineFault | ServerFault) -> None:
        fault = next(name for kind, name in FAULTS.items() if isinstance(error, kind))
        if (self._last_fault, fault) == ("server", "tree"):
            # The leader has waited for that server long enough.
            self._rest_seconds = FIRST_REST_SECONDS
        self._last_fault = fault
        if not (self._stopped or self._leaving.is_set()):
            await asyncio.sleep(self._rest_seconds)
        self._rest_seconds = min(2 * self._rest_seconds, LONGEST_REST_SECONDS)
        self._amend(outcome=Lost(fault=fault, why=describe(error)[:ERROR_CHARACTERS]))
