"""A leader that can fetch main but not some commit, as for want of room, makes way for one that can."""

import asyncio
from functools import partial
from typing import NoReturn

from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership.condition import Condition
from tollgate.coordinator.leadership.connectivity import is_fit
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.leadership.making_way import (
    make_way_for_better_peer,
)

# An origin that fails at random seldom fails so many in turn with fetches of main that pass.
FAILED_TRIES = 3
# Each try may fill a disk for a moment.
REST_SECONDS = 60.0


async def make_way_for_commits(context: CoordinatorContext, name: str, leader: Condition) -> NoReturn:
    """Raises `Stranded`. The peer must first fetch them itself, so equally tight ones never take turns."""
    while True:
        commits = await context.mirror.next_unfetched()
        if error := await _lasting_error(context, commits):
            leader.handicap = f"can fetch main but not commit {commits[0][:12]}: {error}"
            await make_way_for_better_peer(
                context,
                name,
                partial(is_fit, context, commits=commits),
                lambda peer: f"this coordinator {leader.handicap}, and {peer} has fetched it",
            )
            await asyncio.sleep(REST_SECONDS)
            leader.handicap = None


async def _lasting_error(context: CoordinatorContext, commits: list[str]) -> Unavailable | None:
    """None if they arrive after all, or if main does not either."""
    failure = None
    for _ in range(FAILED_TRIES):
        try:
            await context.mirror.probe()
        except Unavailable:
            return None
        try:
            await context.mirror.fetch(commits)
        except Unavailable as error:
            failure = error
        else:
            return None
    return failure
