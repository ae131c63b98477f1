"""Answers the API's reads, however many there are. journal/readers.md has the reasons for the shares."""

from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from tollgate.api.schemas import Status, Workers
from tollgate.base.config import Config
from tollgate.base.errors import Unavailable
from tollgate.coordinator.http.forwarding import Forwarder, OnLeader
from tollgate.coordinator.http.limits import Budget, lane_for_reads
from tollgate.coordinator.http.reply import Reply
from tollgate.coordinator.http.routes import (
    Page,
    Parameters,
    Route,
    get_log,
    get_overview,
    get_status,
    get_story,
    list_events,
)
from tollgate.coordinator.leadership.election import Election
from tollgate.coordinator.leadership.leader import Leader
from tollgate.coordinator.service.overview import Overview
from tollgate.dashboard.routes import CROWDED
from tollgate.runtime.tasks import SharedReads

# A standby's copy may come from the leader's, so an overview is at most twice as old.
OVERVIEW_SECONDS = 0.5
# How long the leader has for these, which are answered without it too.
PATIENCE_SECONDS = {get_status: 6.0, get_overview: 12.0}
# With more reads under way than this, the leader rations its time.
FEW = 16
# What it costs to take a request and send a reply that is ready.
HTTP_SECONDS = 0.0002
# How many reads of each kind a coordinator has under way: the larger its answers can be, the fewer.
# No kind waits behind another. See journal/bounded-reads.md.
PLACES = {"events": 2, "long lists": 2, "lists": 8, "stories": 16, "logs": 32, "summaries": 64, "items": 128}
SHORT_LIST = 100


class Readers:
    def __init__(self, config: Config, election: Election, forwarder: Forwarder) -> None:
        self._config, self._election, self._forwarder = config, election, forwarder
        self._shared, self._count = SharedReads[Reply](), 0
        # Searches have their own line, since one costs as much as a hundred reads of a change.
        self._http, self._summaries, self._items, self._lists = (
            Budget(share, self._is_crowded) for share in (0.2, 0.1, 0.15, 0.15)
        )
        self._lanes = {kind: lane_for_reads(places) for kind, places in PLACES.items()}

    def _is_crowded(self) -> bool:
        return self._count > FEW and self._election.leader is not None

    async def read(
        self, route: Route, parameters: Parameters, request: web.Request, answer: OnLeader[Reply]
    ) -> web.Response:
        async def fetch() -> Reply:
            try:
                async with self._lanes[_kind_of(route, parameters)].place():
                    reply = await self._fetch(route, request, answer)
                    await reply.prepare_for(request)
                    return reply
            except Unavailable as error:
                return self.without_leader(route, error)

        self._count += 1
        try:
            await self._http.wait_turn()
            self._http.charge(HTTP_SECONDS)
            reply = await self._share(route, request, fetch)
            response = reply.to(request)
            if self._is_crowded():
                response.headers[CROWDED] = "1"
            return response
        finally:
            self._count -= 1

    async def _share(
        self, route: Route, request: web.Request, fetch: Callable[[], Awaitable[Reply]]
    ) -> Reply:
        if route.takes_caller:
            return await fetch()
        if route.answer is get_overview:
            reply = await self._shared.recent(route.path, fetch, OVERVIEW_SECONDS)
        else:
            reply = await self._shared.fresh(request.raw_path, fetch)
        # It may have been another reader's token that the leader refused.
        return await fetch() if reply.status in (401, 403) else reply

    async def _fetch(self, route: Route, request: web.Request, answer: OnLeader[Reply]) -> Reply:
        patience = PATIENCE_SECONDS.get(route.answer)
        budget = self._summaries if patience else self._items if "{id}" in route.path else self._lists

        async def in_its_turn(leader: Leader) -> Reply:
            await budget.wait_turn()
            return await budget.metered(answer(leader))

        if not patience:
            return await self._forwarder.via_leader(request, in_its_turn)
        return await self._forwarder.dispatch(request, in_its_turn, patience)

    def without_leader(self, route: Route, error: Unavailable) -> Reply:
        """Raises `error`, unless the route is one that is always answered."""
        if route.answer not in PATIENCE_SECONDS:
            raise error
        status = self._leaderless(why := str(error))
        overview = Overview(status=status, queue=why, ended=why, machines=why, trends=why)
        return Reply(200, msgspec.json.encode(status if route.answer is get_status else overview))

    def _leaderless(self, why: str) -> Status:
        config = self._config
        return Status(
            leader=None,
            paused=why,
            window=None,
            queued=None,
            workers=Workers(),
            policy=config.queue.policy,
            branch=config.repo.branch,
            gate=config.gate if config.tenant else None,
            api=config.cluster.coordinators,
        )


def _kind_of(route: Route, parameters: Parameters) -> str:
    if route.answer in PATIENCE_SECONDS:
        return "summaries"
    if isinstance(parameters, Page) and parameters.limit > SHORT_LIST:
        return "long lists"
    kinds = {list_events: "events", get_story: "stories", get_log: "logs"}
    return kinds.get(route.answer, "items" if "{id}" in route.path else "lists")
