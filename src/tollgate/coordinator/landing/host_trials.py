"""Finds out whether a refusal is a change's own, and clears away what trials of the host leave behind."""

import asyncio
import contextlib
import math
import time
from typing import NoReturn

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.gate import Gate
from tollgate.core.landing.refusals import HostTrial
from tollgate.core.model import Step
from tollgate.git.commits import LandingStep
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.host_check import HostCheck, with_remedy
from tollgate.runtime.idleness import rest, stretched

LOOK_SECONDS = 0.5
# Before a trial that decided nothing is repeated. It also uses up turns of `pushes_per_minute`.
REST_SECONDS, REST_TURNS = 15.0, 8
# Before a change fails, the host takes the later one so often, each time between two refusals. With one turn,
# a host that refuses pushes at random failed up to 3.5% of good changes. See journal/refused-changes.md.
TURNS_TO_FAIL = 4
# Far longer than a trial needs its ref.
LEFTOVER_SECONDS = 60.0


async def try_refusals(engine: Engine, mirror: Mirror, host: HostCheck, assembler: Assembler) -> NoReturn:
    last, rests_until = None, -math.inf
    while True:
        await rest(LOOK_SECONDS)
        trial = engine.view.planner.refusals.trial
        if not trial or (trial == last and time.monotonic() < rests_until):
            continue
        last = trial
        with contextlib.suppress(TollgateError), engine.faults.contained("the trial of the host"):
            await _try(trial, engine, mirror, host, assembler)
            # The core says when a landing is tried again.
            last = None if trial.landing else trial
        rests_until = time.monotonic() + max(REST_SECONDS, REST_TURNS * mirror.pace.gap_seconds)


async def _try(
    trial: HostTrial, engine: Engine, mirror: Mirror, host: HostCheck, assembler: Assembler
) -> None:
    state = engine.state
    steps: dict[Step, LandingStep] = {}
    for step in filter(None, (*trial.refused, trial.control)):
        build = state.builds.get(step.build)
        if not build or await assembler.tree_of(build.candidate) != step.tree:
            # The host would be asked about another tree than the one that passed.
            engine.submit(Gate.host_tried, trial, taken=step)
            return
        if not set(step.changes) <= state.changes.keys():
            return
        steps[step] = LandingStep(step.build, step.tree, [state.changes[id] for id in step.changes])
    await mirror.require(change.commit for step in steps.values() for change in step.changes)
    refusal_of = await host.landing_trial(trial.base)

    async def refuses_each() -> bool:
        for step in trial.refused:
            if not await refusal_of(steps[step]):
                engine.submit(Gate.host_tried, trial, taken=step)
                return False
        return True

    if not await refuses_each():
        return
    for _ in range(TURNS_TO_FAIL if trial.control else 1):
        if not trial.control:
            await host.check_key()
        elif refusal := await refusal_of(steps[trial.control]):
            engine.submit(Gate.host_tried, trial, refusal=with_remedy(refusal))
            return
        if not await refuses_each():
            return
    engine.submit(Gate.host_tried, trial)


async def drop_leftovers(engine: Engine, host: HostCheck) -> NoReturn:
    while True:
        await asyncio.sleep(stretched(LEFTOVER_SECONDS, if_idle=10 * LEFTOVER_SECONDS))
        with contextlib.suppress(Unavailable), engine.faults.contained(None):
            await host.drop_leftovers()
