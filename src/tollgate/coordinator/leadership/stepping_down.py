"""A leader that can't do its work steps down, but only for a standby that has shown that it would do better.

An outage of the origin or the store hits every coordinator alike, and a new leader starts cold. So a leader
that is only slow stays, and two coordinators with the same trouble never take turns.

| The leader can't ...                                      | It steps down for a standby that ...      |
| --------------------------------------------------------- | ----------------------------------------- |
| use its disk, or reach the store, the origin or any cell  | keeps passing the checks of `why_unfit`   |
| read its copy of the archive                              | keeps passing them too                    |
| fetch some commit, as for want of room                    | has fetched that commit                   |
| merge or pack the first change, as for want of memory     | has made that merge                       |
| push a landing                                            | has made real pushes that the host took   |

`Election` runs the watches, and resigns when one raises `SteppingDown`. The standby's side of each
check is here too, and `http/server.py` serves it.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NoReturn

import aiohttp

from tollgate.base.errors import Unavailable
from tollgate.coordinator.leadership.condition import Condition
from tollgate.coordinator.leadership.context import CoordinatorContext, mode_of
from tollgate.coordinator.leadership.standbys import ask_health
from tollgate.git.merge.merger import Merged
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import borrowed_turns
from tollgate.packs.publish.packer import Packer
from tollgate.protocol.connection import LINK_ERRORS, cell_status
from tollgate.protocol.version import PROTOCOL, PROTOCOL_HEADER, protocol_in
from tollgate.runtime.idleness import rest
from tollgate.runtime.tasks import race

PEER_SECONDS = 60.0

REACH_PATH = "/internal/reach"
CELL_SECONDS = 2.0
CHECK_SECONDS = 1.0
RETRY_SECONDS = 0.2
# Trouble must last for so many checks, since a new leader has yet to connect to anything.
TROUBLED_CHECKS = 3
# The leader steps down if it fails to pass one test of its fitness while a peer passes so many in a row, over
# at least this long. A slow or unsteady origin is so for both, and gives no such lead.
PEERS_LEAD, LEAD_SECONDS = 8, 2.0
# If its own test has only had no answer yet, one slow request may explain that.
SILENT_LEAD_SECONDS = 20.0
# If its loop is swamped, that may explain any test that failed by a timeout.
SWAMPED_LEAD_SECONDS = 300.0
CANT_FETCH, CANT_PUSH = "can't fetch from the origin", "can't push to the origin"

# An origin that fails at random seldom fails so many in turn with fetches of main that pass.
FAILED_TRIES = 3
# Each try may fill a disk for a moment.
FETCH_REST_SECONDS = 60.0

MERGE_TRIAL_PATH = "/internal/merge-trial"
# Each trial may use up a peer's memory for a moment.
MERGE_REST_SECONDS = 15.0

PUSH_TRIAL_PATH = "/internal/push-trial"
# An origin that fails at random seldom fails only the leader's tries, when they alternate with so many.
PEERS_PASSES = 3
PUSHES_A_TRIAL = 4
PUSH_REST_SECONDS = 60.0
TURN_SECONDS = 0.1
_TAKEN_BACK = "the leader no longer waits for this trial"


class SteppingDown(Exception):
    """Ends the term, and `Election` resigns."""


def peers_of(context: CoordinatorContext, name: str) -> dict[str, str]:
    return {peer: url for peer, url in context.config.cluster.coordinators.items() if peer != name}


async def step_down_for_better_peer(
    context: CoordinatorContext,
    name: str,
    does_better: Callable[[str], Awaitable[bool]],
    why: Callable[[str], str],
) -> None:
    """Raises `SteppingDown` for the first peer whose URL passes. `why` words that, given the peer's name."""
    for peer, url in peers_of(context, name).items():
        if await does_better(url):
            raise SteppingDown(why(peer))


async def peer_passes(
    context: CoordinatorContext, url: str, method: str, body: object = None, waits_seconds: float = 0
) -> bool:
    headers = context.tokens.header("cluster") | PROTOCOL_HEADER
    timeout = aiohttp.ClientTimeout(PEER_SECONDS + waits_seconds)
    try:
        async with context.session.request(method, url, json=body, headers=headers, timeout=timeout) as reply:
            # A peer of an earlier release may pass, and yet could not lead.
            return reply.ok and protocol_in(reply.headers) == PROTOCOL
    except LINK_ERRORS:
        return False


async def works(attempt: Callable[[], Awaitable[object]]) -> bool:
    """It makes the call itself. So if it is cancelled before its start, no coroutine is left unawaited."""
    try:
        await attempt()
    except Unavailable:
        return False
    return True


async def why_unfit(context: CoordinatorContext, name: str) -> str | None:
    """Says what would keep this coordinator from leading. It waits for as long as the origin takes."""
    if context.disk.problem:
        return context.disk.problem
    if context.moved.is_damaged:
        return "can't read its copy of the archive"
    cells = (_reaches_cell(context, name, url) for url in context.config.cluster.cells.values())
    reads_store, fetches, pushes, *reached = await asyncio.gather(
        # This request takes several packets, since a link that loses large ones still renews a lease.
        works(partial(context.store.get, [f"probe/{number:0100}" for number in range(50)])),
        # This is a real fetch, so that a leader with a broken mirror steps down too.
        works(context.mirror.probe),
        works(context.mirror.require_push_access),
        *cells,
    )
    if not reads_store:
        return "can't use the store"
    if not (fetches and pushes):
        return CANT_PUSH if fetches else CANT_FETCH
    return None if context.config.ci or any(reached) else "has no cell that it reaches and that reaches it"


async def _reaches_cell(context: CoordinatorContext, name: str, url: str) -> bool:
    """The cell must also reach this coordinator, as far as it knows."""
    status = await cell_status(context.session, url, CELL_SECONDS)
    if status is None or status.protocol != PROTOCOL:
        return False
    return context.config.cluster.coordinators[name] not in status.out_of_reach


async def step_down_if_unfit(context: CoordinatorContext, name: str, leader: Condition) -> None:
    """Raises `SteppingDown`. If the other coordinators are no better off, the leader stays."""
    peers, checks = peers_of(context, name), 0
    while True:
        await rest(CHECK_SECONDS, if_idle=CHECK_SECONDS * (1 if checks else TROUBLED_CHECKS))
        is_troubled = leader.own_problem or leader.is_cut_off() or context.moved.is_damaged
        checks = checks + 1 if is_troubled else 0
        if peers and checks >= TROUBLED_CHECKS:
            contest = _Contest(context, leader)
            await race(contest.prove_fit(name), *(contest.follow(*peer) for peer in peers.items()))
        elif not peers and context.mirror.push_trouble:
            # No other push may come to show that the trouble is over.
            await works(context.mirror.require_push_access)


class _Contest:
    """It ends when the leader passes one test, or a peer has a clear lead."""

    def __init__(self, context: CoordinatorContext, leader: Condition) -> None:
        self._context, self._leader = context, leader
        # These say why the leader's last failed check failed, and when that began.
        self._why, self._failed_from = "", -math.inf
        # Each of these peers has passed every check since that time.
        self._passing_since: dict[str, float] = {}

    async def prove_fit(self, name: str) -> None:
        while True:
            began = time.monotonic()
            if not (problem := self._leader.own_problem or await why_unfit(self._context, name)):
                return
            self._why, self._failed_from = problem, began
            await asyncio.sleep(RETRY_SECONDS if self._passing_since else CHECK_SECONDS)

    async def follow(self, peer: str, url: str) -> NoReturn:
        passes = 0
        while True:
            if not await is_fit(self._context, url):
                passes = 0
                self._passing_since.pop(peer, None)
                await asyncio.sleep(CHECK_SECONDS)
                continue
            passes, since = passes + 1, self._passing_since.setdefault(peer, time.monotonic())
            # A test that began earlier may have met an outage that is over.
            has_failed = self._failed_from > since
            lead_seconds = LEAD_SECONDS if has_failed else SILENT_LEAD_SECONDS
            is_sure = has_failed and self._why in (self._context.disk.problem, CANT_FETCH, CANT_PUSH)
            if self._leader.load.is_swamped and not is_sure:
                lead_seconds = SWAMPED_LEAD_SECONDS
            if passes >= PEERS_LEAD and time.monotonic() - since >= lead_seconds:
                why = self._why or "gets no answer from the origin or the store"
                raise SteppingDown(f"this coordinator {why}, and {peer} is fit to lead")
            await asyncio.sleep(RETRY_SECONDS)


async def is_fit(context: CoordinatorContext, url: str, commits: Sequence[str] = ()) -> bool:
    """With `commits`, that coordinator must fetch them too."""
    return await peer_passes(context, url + REACH_PATH, "POST" if commits else "GET", list(commits) or None)


async def step_down_if_fetches_fail(context: CoordinatorContext, name: str, leader: Condition) -> NoReturn:
    """Raises `SteppingDown`. The peer must first fetch them, so equally tight ones never take turns."""
    while True:
        commits = await context.mirror.next_unfetched()
        if error := await _lasting_error(context, commits):
            leader.fetch_failure = f"can fetch main but not commit {commits[0][:12]}: {error}"
            await step_down_for_better_peer(
                context,
                name,
                partial(is_fit, context, commits=commits),
                lambda peer: f"this coordinator {leader.fetch_failure}, and {peer} has fetched it",
            )
            await asyncio.sleep(FETCH_REST_SECONDS)
            leader.fetch_failure = None


async def _lasting_error(context: CoordinatorContext, commits: list[str]) -> Unavailable | None:
    """Returns None if the commits arrive after all, or if main can't be fetched either."""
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


async def step_down_if_merges_fail(context: CoordinatorContext, name: str, leader: Condition) -> NoReturn:
    """Raises `SteppingDown`. The peer must first make that merge, so equally tight ones never take turns."""
    while True:
        await rest(CHECK_SECONDS)
        if commit := leader.stuck_commit:
            await step_down_for_better_peer(
                context,
                name,
                partial(_only_peer_merges, context, commit),
                lambda peer: f"this coordinator can't merge and pack the first change, and {peer} has",
            )
            await asyncio.sleep(MERGE_REST_SECONDS)


async def _only_peer_merges(context: CoordinatorContext, commit: str, url: str) -> bool:
    """The leader tries last, since trouble that both had may just have ended."""
    has_merged = await peer_passes(context, url + MERGE_TRIAL_PATH, "POST", commit)
    return has_merged and not await works(partial(try_merge, context, commit))


async def try_merge(context: CoordinatorContext, commit: str) -> None:
    """Merges it into main, packs the result and throws that away. A conflict counts as a success."""
    mirror, merger = context.mirror, context.merger
    main = await mirror.last_main()
    try:
        merged = await merger.merge(merger.start_from(main.history), commit, main.history, shared=set())
        # Only workers are sent packs.
        if isinstance(merged, Merged) and not context.config.ci:
            async for _ in Packer(mirror.git, mirror.scratch).snapshot(merged.tree, main.tree, verify=False):
                pass
    except (MemoryError, OSError) as error:
        raise Unavailable(f"can't merge {commit}: {error!r}") from None


async def step_down_if_pushes_fail(context: CoordinatorContext, name: str, leader: Condition) -> NoReturn:
    """Raises `SteppingDown`. It stays if the host refuses what it pushes, or treats the others alike."""
    while True:
        await rest(CHECK_SECONDS)
        if leader.pushes_fail:
            await step_down_for_better_peer(
                context,
                name,
                lambda url: _does_better(context, url, leader),
                lambda peer: f"the origin takes no landing from this coordinator, but would from {peer}",
            )
            await asyncio.sleep(PUSH_REST_SECONDS)


async def _does_better(context: CoordinatorContext, url: str, leader: Condition) -> bool:
    """`why_unfit` sends nothing, so it can't see a branch rule or a link that breaks off.

    This makes real pushes, which change no branch. They use up turns of `pushes_per_minute`, so it is rare.
    """
    for _ in range(PEERS_PASSES):
        if await works(leader.host_check.check_key):
            return False
        if not await _peer_may_push(context, url):
            return False
    return not await works(leader.host_check.check_key)


async def _peer_may_push(context: CoordinatorContext, url: str) -> bool:
    """The host counts the pushes of both together, so the leader makes none meanwhile."""
    if not await ask_health(context.session, url):
        return False
    pace = context.mirror.pace
    async with pace.turn():
        waits_seconds = PUSHES_A_TRIAL * pace.turn_seconds
        passed = await race(
            peer_passes(context, url + PUSH_TRIAL_PATH, "POST", waits_seconds=waits_seconds),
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
