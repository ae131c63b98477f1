"""A leader whose pushes fail makes way for a coordinator whose pushes the host would take.

The test of fitness sends nothing, so it can't see a branch rule or a link that breaks off. A trial makes real
pushes, which change no branch. They use up turns of `pushes_per_minute`, so it is made seldom.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn

from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership.condition import Condition
from tollgate.coordinator.leadership.connectivity import CHECK_SECONDS
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.leadership.health import ask_health
from tollgate.coordinator.leadership.making_way import (
    make_way_for_better_peer,
    peer_passes,
    works,
)
from tollgate.coordinator.leadership.modes import mode_of
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.rate_limit import borrowed_turns
from tollgate.runtime.idleness import rest
from tollgate.runtime.tasks import race

TRIAL_PATH = "/internal/push-trial"
# An origin that fails at random seldom fails only the leader's tries, when they alternate with so many.
PEERS_PASSES = 3
PUSHES_A_TRIAL = 4
REST_SECONDS = 60.0
TURN_SECONDS = 0.1
_TAKEN_BACK = "the leader no longer waits for this trial"


async def make_way_for_pushes(context: CoordinatorContext, name: str, leader: Condition) -> NoReturn:
    """Raises `Stranded`. It stays if the host refuses what it pushes, or treats the others alike."""
    while True:
        await rest(CHECK_SECONDS)
        if leader.pushes_fail:
            await make_way_for_better_peer(
                context,
                name,
                lambda url: _does_better(context, url, leader),
                lambda peer: f"the origin takes no landing from this coordinator, but would from {peer}",
            )
            await asyncio.sleep(REST_SECONDS)


async def _does_better(context: CoordinatorContext, url: str, leader: Condition) -> bool:
    for _ in range(PEERS_PASSES):
        if await works(leader.host_check.check_key()):
            return False
        if not await _peer_may_push(context, url):
            return False
    return not await works(leader.host_check.check_key())


async def _peer_may_push(context: CoordinatorContext, url: str) -> bool:
    """The host counts the pushes of both together, so the leader makes none meanwhile."""
    if not await ask_health(context.session, url):
        return False
    pace = context.mirror.pace
    async with pace.turn():
        waits_seconds = PUSHES_A_TRIAL * pace.turn_seconds
        passed = await race(
            peer_passes(context, url + TRIAL_PATH, "POST", waits_seconds=waits_seconds),
            _fail_once_silent(context, url),
        )
        pace.note_other_pusher()
    return passed


async def _fail_once_silent(context: CoordinatorContext, url: str) -> bool:
    while True:
        await asyncio.sleep(CHECK_SECONDS)
        if not await ask_health(context.session, url):
            return False


async def try_as_standby(
    mirror: Mirror, has_turn: Callable[[], bool], leader_answers: Callable[[], Awaitable[bool]]
) -> None:
    """It stops once the leader that lent it the turn has taken that back, or has been replaced."""

    async def while_it_has_the_turn() -> None:
        while has_turn():
            await asyncio.sleep(TURN_SECONDS)
        raise Unavailable(_TAKEN_BACK)

    async def confirm_turn() -> None:
        # Behind a cut, or just after a freeze, it has not seen the leader hang up.
        if not (await leader_answers() and has_turn()):
            raise Unavailable(_TAKEN_BACK)

    mirror.pace.note_other_pusher()
    with borrowed_turns(confirm_turn):
        await race(while_it_has_the_turn(), mode_of(mirror.repo).origin(mirror).host.check_key())
