"""Takes a request to the leader, which is this coordinator or another."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, NoReturn, TypeVar

import aiohttp
from aiohttp import hdrs, web

from tollgate.base.errors import Overloaded, Unavailable
from tollgate.coordinator.http.bundles import Asked, Bundles
from tollgate.coordinator.http.limits import Lane
from tollgate.coordinator.http.reply import Reply
from tollgate.coordinator.leadership.election import Election
from tollgate.coordinator.leadership.leader import Leader
from tollgate.runtime.net import has_hung_up
from tollgate.runtime.tasks import race
from tollgate.runtime.turns import thin_out
from tollgate.store.interface import Term

FORWARDED = "Tollgate-Forwarded"
APPROVAL = ("POST", "/v1/changes")
# A request that arrives during a failover waits this long for the new leader.
ELECTION_SECONDS = 3.0
ANSWER_SECONDS = 80.0
# Passed on at once: so many approvals, and so many other writes, since an order must not wait behind a burst.
# Reads have their own limits, in `readers.py`, and wait behind none of these.
# With fewer approvals, the end of a long burst leaves the leader's batches half empty.
MOST_PASSED_ON, MOST_WRITES = 2000, 1000
# So many approvals are passed on at once and by themselves. Any more are gathered into bundles.
MOST_ALONE = 16
# The leader takes so many at once, which is a batch for each step of admission.
MOST_APPROVALS = 3000
# A request that has waited this long in both lines still has time to be served, so no work is wasted.
LONGEST_WAIT_SECONDS = 30.0
TOO_MANY = "the gate has more requests in hand than it can take now: send this one again shortly"
_NOT_FORWARDED = {
    *("host", "connection", "expect", "content-length"),
    *("accept-encoding", "content-encoding", "transfer-encoding"),
    # The first coordinator has checked it against the host that was asked for.
    "origin",
}

T = TypeVar("T")
OnLeader = Callable[[Leader], Coroutine[Any, Any, T]]


def require_caller(request: web.Request) -> None:
    """The sender of a write who has given up may have asked for the opposite since."""
    if request.method != "GET" and has_hung_up(request):
        raise Unavailable("the caller has hung up")


def _is_approval(request: web.Request) -> bool:
    return (request.method, request.path) == APPROVAL


def _headers(request: web.Request) -> dict[str, str]:
    own = {str(name): value for name, value in request.headers.items() if name.lower() not in _NOT_FORWARDED}
    return own | {FORWARDED: "1", "Accept-Encoding": "identity"}


def _lane(places: int) -> Lane:
    return Lane(places, LONGEST_WAIT_SECONDS, partial(Overloaded, TOO_MANY))


class Forwarder:
    def __init__(
        self, session: aiohttp.ClientSession, election: Election, bundles: Bundles | None = None
    ) -> None:
        self._session, self._election, self._bundles = session, election, bundles
        self._approvals_out, self._other_writes_out = _lane(MOST_PASSED_ON), _lane(MOST_WRITES)
        self._approvals = _lane(MOST_APPROVALS)

    async def via_leader(self, request: web.Request, answer: OnLeader[T]) -> T | Reply:
        election = self._election
        if not (election.leader or election.other):
            if request.method != "GET":
                election.hurry()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(election.changed.wait(), ELECTION_SECONDS)
        return await self.dispatch(request, answer, ANSWER_SECONDS)

    async def dispatch(self, request: web.Request, answer: OnLeader[T], seconds: float) -> T | Reply:
        await thin_out()
        election = self._election
        require_caller(request)
        if election.leader:
            work: Coroutine[Any, Any, T | Reply] = self._answer(request, answer, election.leader)
        elif election.other and FORWARDED not in request.headers:
            work = self._forward(request, election.other)
        else:
            raise Unavailable(election.why_leaderless)
        return await race(work, self._give_up(election.leader, election.other, seconds))

    async def _answer(self, request: web.Request, answer: OnLeader[T], leader: Leader) -> T:
        if not _is_approval(request):
            return await answer(leader)
        async with self._approvals.place():
            require_caller(request)
            return await answer(leader)

    async def _give_up(self, leader: Leader | None, other: Term | None, seconds: float) -> NoReturn:
        election = self._election
        try:
            async with asyncio.timeout(seconds):
                while (leader, other) == (election.leader, election.other):
                    await election.changed.wait()
        except TimeoutError:
            raise Unavailable(f"the leader gave no answer in {seconds:.0f} s") from None
        raise Unavailable(election.why_leaderless)

    async def _forward(self, request: web.Request, term: Term) -> Reply:
        if request.method == "GET":
            return await self._send(request, term, None)
        # A slow sender must not hold a place.
        body = await request.read()
        async with (self._approvals_out if _is_approval(request) else self._other_writes_out).place():
            require_caller(request)
            if self._bundles and _is_approval(request) and self._approvals_out.under_way > MOST_ALONE:
                return await self._bundles.send(
                    request, term, Asked(request.raw_path, _headers(request), body)
                )
            return await self._send(request, term, body)

    async def _send(self, request: web.Request, term: Term, body: bytes | None) -> Reply:
        try:
            async with self._session.request(
                request.method,
                term.url + request.raw_path,
                data=body,
                headers=_headers(request),
                allow_redirects=False,
            ) as reply:
                return Reply(
                    reply.status, await reply.read(), reply.content_type, reply.headers.get(hdrs.RETRY_AFTER)
                )
        except aiohttp.ClientSSLError as error:
            raise Unavailable(f"TLS with the leader, {term.name}, failed: {error.os_error}") from None
        except (aiohttp.ClientError, TimeoutError):
            raise Unavailable(f"the leader, {term.name}, does not answer at {term.url}") from None
