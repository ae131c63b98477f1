"""Finds out whether a refusal is a change's own, and clears away what trials of the host leave behind."""

import asyncio
import contextlib
from typing import NoReturn

from tollgate.base.errors import Unavailable
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.gate import Gate
from tollgate.git.origin.host_check import HostCheck

LOOK_SECONDS = 1.0
# A trial uses up turns of `pushes_per_minute`.
REST_SECONDS = 60.0
# Far longer than a trial needs its ref.
LEFTOVER_SECONDS = 60.0


async def try_after_refusals(engine: Engine, host: HostCheck) -> NoReturn:
    while True:
        await asyncio.sleep(LOOK_SECONDS)
        # A trial is made to fail as its refs are locked, so it would pass whatever else fails there.
        if (pause := engine.view.pauses.find("push_refused")) and "cannot lock ref" in pause.detail:
            continue
        if refused := engine.view.pauses.untried_refusal:
            try:
                with engine.faults.contained("the trial of the host"):
                    await host.check_key()
            except Unavailable:
                await asyncio.sleep(REST_SECONDS)
            else:
                engine.submit(Gate.host_passed_trial, refused)


async def drop_leftovers(engine: Engine, host: HostCheck) -> NoReturn:
    while True:
        await asyncio.sleep(LEFTOVER_SECONDS)
        with contextlib.suppress(Unavailable), engine.faults.contained(None):
            await host.drop_leftovers()
