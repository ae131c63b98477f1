"""Stops the CI's runs of builds that are no longer wanted. That only saves its time: no result counts now."""

import asyncio
import contextlib
import os
import signal
import subprocess
from collections.abc import Awaitable, Callable

import structlog

from tollgate.base.errors import TollgateError
from tollgate.ci.branches import Branch
from tollgate.runtime.tasks import Background

log = structlog.get_logger()

AT_ONCE = 4
TRIES, RETRY_SECONDS = 3, 20.0
COMMAND_SECONDS = 30.0
# While the CI is down, more would only pile up.
MOST_WAITING = 10_000

Way = Callable[[Branch], Awaitable[None]]


class Cancels:
    def __init__(self) -> None:
        self.ways: list[Way] = []
        self._troubles: dict[Way, str] = {}
        self._tasks, self._turns, self._waiting = Background(), asyncio.Semaphore(AT_ONCE), 0

    @property
    def notices(self) -> list[str]:
        return [f"can't cancel builds in the CI: {trouble}" for trouble in self._troubles.values()]

    def add(self, branch: Branch, *, has_begun: bool) -> None:
        for way in self.ways if self._waiting < MOST_WAITING else ():
            self._waiting += 1
            self._tasks.start(self._cancel(way, branch, has_begun))

    async def run(self) -> None:
        await self._tasks.run()

    async def _cancel(self, way: Way, branch: Branch, has_begun: bool) -> None:
        for tried in range(TRIES):
            # A CI that had said nothing may make its run only after the first try.
            if await self._try(way, branch) and (has_begun or tried):
                break
            await asyncio.sleep(RETRY_SECONDS)
        self._waiting -= 1

    async def _try(self, way: Way, branch: Branch) -> bool:
        try:
            async with self._turns:
                await way(branch)
        except (TollgateError, OSError) as error:
            log.warning("can't cancel a build in the CI", branch=branch.name, error=str(error))
            self._troubles[way] = str(error)
            return False
        self._troubles.pop(way, None)
        return True


async def run_command(command: str, branch: Branch) -> None:
    """Its complaints go to the leader's log, and not to `status`, since they may quote the CI's password."""
    facts = {"TOLLGATE_BUILD": branch.build, "TOLLGATE_BRANCH": branch.name, "TOLLGATE_COMMIT": branch.commit}
    process = await asyncio.create_subprocess_shell(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        env=os.environ | facts,
        start_new_session=True,
    )
    try:
        status = await asyncio.wait_for(process.wait(), COMMAND_SECONDS)
    except TimeoutError:
        raise TollgateError(f"ci.cancel_command did not end in {COMMAND_SECONDS:.0f} s") from None
    finally:
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            await process.wait()
    if status:
        raise TollgateError(f"ci.cancel_command exited with status {status}: see the leader's log")
