"""Runs the searches of the machine's files that come before a job, so that none can freeze the worker."""

import asyncio
import concurrent.futures
import threading
from collections.abc import Callable
from typing import TypeVar

from tollgate.packs.faults import MachineFault
from tollgate.worker.reaper.silent_mounts import silent_mounts
from tollgate.worker.sandbox.own_folders import mount_points

# A search is given up after this time, but only while some mount does not answer.
STUCK_SECONDS = 20.0
T = TypeVar("T")


async def unless_stuck(search: Callable[[], T]) -> T:
    """`search` must write nothing, since its thread may be left behind."""
    outcome = concurrent.futures.Future[T]()

    def run() -> None:
        try:
            outcome.set_result(search())
        except Exception as error:
            outcome.set_exception(error)

    outcome.set_running_or_notify_cancel()
    # A pool's thread would be lost to it, and would keep the process from ending.
    threading.Thread(target=run, daemon=True).start()
    done = asyncio.wrap_future(outcome)
    try:
        while not (await asyncio.wait([done], timeout=STUCK_SECONDS))[0]:
            await asyncio.to_thread(mount_points)
            if (silent := silent_mounts()) and not done.done():
                raise MachineFault(
                    f"the job can't be set up while the mount at {min(silent)} does not answer:"
                    " mend it, or unmount it"
                )
        return done.result()
    finally:
        done.cancel()
