"""The HTTP side of a coordinator. The leader answers, and a standby forwards to it."""

import contextlib
import functools

import msgspec
from aiohttp import web
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_LATEST

from tollgate.api.client import FIRST_SEEN_HEADER
from tollgate.api.schemas import CheckReport
from tollgate.base.errors import ClassFull, NotFound, TollgateError, Unavailable, explain
from tollgate.coordinator.http.bundles import BUNDLE_PATH, Bundles, serve_bundle
from tollgate.coordinator.http.callers import Callers
from tollgate.coordinator.http.forwarding import APPROVAL, FORWARDED, Forwarder
from tollgate.coordinator.http.limits import RefusalPace
from tollgate.coordinator.http.openapi import openapi
from tollgate.coordinator.http.readers import Readers
from tollgate.coordinator.http.reply import Reply
from tollgate.coordinator.http.routes import ROUTES, Created, Index, Route
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.leadership.election import Election
from tollgate.coordinator.leadership.leader import Leader
from tollgate.coordinator.leadership.standbys import ask_health
from tollgate.coordinator.leadership.stepping_down import (
    MERGE_TRIAL_PATH,
    PUSH_TRIAL_PATH,
    REACH_PATH,
    try_as_standby,
    try_merge,
    why_unfit,
)
from tollgate.coordinator.restore.last_seen import HIGH_WATER_PATH, LastSeen
from tollgate.coordinator.service.late_requests import seen_in
from tollgate.dashboard.routes import add_routes
from tollgate.forge.interface import WEBHOOKS
from tollgate.protocol.connection import padding_for
from tollgate.protocol.version import PROTOCOL, PROTOCOL_HEADER, protocol_in, require_protocol
from tollgate.runtime.net import error_response, has_hung_up, json_errors, json_response
from tollgate.store.interface import StoreUnavailable

MOST_BODY_BYTES = 2**16
MOST_WEBHOOK_BYTES = 2**20
# A failure must not be refused for naming every test of a suite.
MOST_REPORT_BYTES = 2**24


def _passed() -> web.Response:
    return web.json_response({}, headers=PROTOCOL_HEADER)


class Api:
    def __init__(self, context: CoordinatorContext, election: Election) -> None:
        self._context, self._election = context, election
        self._forwarder = Forwarder(context.session, election, Bundles(context.session, context.tokens))
        self._refusal_pace = RefusalPace()
        self._readers = Readers(context.config, election, self._forwarder)
        self.app = web.Application(middlewares=[json_errors], client_max_size=MOST_BODY_BYTES)
        self._callers = Callers(
            context.config, context.tokens, context.store, lambda: bool(election.leader or election.other)
        )
        self._callers.add_routes(self.app)
        for route in ROUTES:
            self.app.router.add_route(
                route.method, route.path, handle := functools.partial(self._handle, route)
            )
            if (route.method, route.path) == APPROVAL:
                self.app.router.add_post(BUNDLE_PATH, functools.partial(serve_bundle, handle, context.tokens))
        self.app.router.add_get(REACH_PATH, self._reach)
        self.app.router.add_post(REACH_PATH, self._reach)
        self.app.router.add_get(HIGH_WATER_PATH, self._high_water)
        self.app.router.add_post(PUSH_TRIAL_PATH, self._push_trial)
        self.app.router.add_post(MERGE_TRIAL_PATH, self._merge_trial)
        self.app.router.add_get("/healthz", self._health)
        self.app.router.add_get("/metrics", self._metrics)
        self.app.router.add_get("/openapi.json", self._openapi)
        self.app.router.add_get("/internal/packs/{tail:.*}", self._packs)
        self.app.router.add_post(WEBHOOKS + "/{forge}", self._webhook)
        add_routes(self.app, context.config.cluster.coordinators.values())

    async def _handle(
        self, route: Route, request: web.Request, sent: bytes | None = None
    ) -> web.StreamResponse:
        """`sent` is the body of a request that came in a bundle."""
        # A standby leaves it to the leader to ask the sign-in provider.
        may_write_here = route.method != "GET" and not self._election.other
        try:
            caller = await self._callers.identify(request, *route.rights, anew=may_write_here)
        except StoreUnavailable as error:
            # The session is genuine, but may have been ended. It learns only that the store is down.
            return self._readers.without_leader(route, error).to(request)
        if route.body is CheckReport:
            request = request.clone(client_max_size=MOST_REPORT_BYTES)
        try:
            msgspec.convert(request.match_info.get("id", 0), Index, strict=False)
        except msgspec.ValidationError:
            raise NotFound("there is nothing with that id: an id is a whole number") from None
        try:
            parameters = msgspec.convert(
                {**request.query, **request.match_info}, route.parameters, strict=False
            )
        except msgspec.ValidationError as error:
            raise TollgateError(f"bad parameter: {explain(error)}") from None
        try:
            if route.body and sent is None:
                sent = await request.read()
            body = route.body and msgspec.json.decode(sent or b"{}", type=route.body)
        except (UnicodeDecodeError, RecursionError):
            raise TollgateError("the body is not plain JSON in UTF-8") from None

        is_read = route.method == "GET"
        seen = None if is_read else seen_in(request.headers)
        first_seen = None if is_read else seen_in(request.headers, FIRST_SEEN_HEADER)
        caller = caller._replace(is_undated=seen is None, first_seen=first_seen)

        async def answer(leader: Leader) -> Reply:
            if caller.known_as and not (is_read or may_write_here):
                raise Unavailable("this coordinator has only just begun to lead: try again")
            with contextlib.nullcontext() if is_read else leader.late_requests.serving(route.path, seen):
                arguments = (parameters, body, caller) if route.takes_caller else (parameters, body)
                reply = await route.answer(leader.service, *arguments)
            status, reply = (201, reply.body) if isinstance(reply, Created) else (200, reply)
            return Reply(status, msgspec.json.encode(reply))

        with self._context.metrics.requests.labels(f"{route.method} {route.path}").time():
            if is_read:
                return await self._readers.read(route, parameters, request, answer)
            try:
                response = (await self._forwarder.via_leader(request, answer)).to(request)
            except ClassFull as full:
                response = error_response(full)
        if response.status == ClassFull.status and FORWARDED not in request.headers:
            await self._refusal_pace.hold(caller.name)
        return response

    async def _webhook(self, request: web.Request) -> web.StreamResponse:
        """It has a signature, which the bridge checks, in place of a token."""
        request = request.clone(client_max_size=MOST_WEBHOOK_BYTES)

        async def answer(leader: Leader) -> web.Response:
            if not leader.bridge:
                raise NotFound("this gate's configuration has no [gitea] or [github] table")
            return await leader.bridge.handle(request)

        reply = await self._forwarder.via_leader(request, answer)
        return reply.to(request) if isinstance(reply, Reply) else reply

    async def _packs(self, request: web.Request) -> web.StreamResponse:
        if not self._election.leader:
            raise Unavailable("this coordinator does not lead")
        return await self._election.leader.publisher.handle(request)

    async def _reach(self, request: web.Request) -> web.Response:
        await self._require_fit(request)
        await self._context.mirror.fetch(msgspec.json.decode(await request.read() or b"[]", type=list[str]))
        return _passed()

    async def _high_water(self, request: web.Request) -> web.Response:
        self._context.tokens.require(request.headers.get("Authorization"), "cluster")
        seen = LastSeen(self._context.folder).read(request.query.get("gate", ""))
        return json_response(seen)

    async def _push_trial(self, request: web.Request) -> web.Response:
        term = self._election.other

        async def leader_answers() -> bool:
            health = await ask_health(self._context.session, term.url) if term else None
            return health is not None and health.role == "leader"

        await self._require_fit(request)
        await try_as_standby(
            self._context.mirror,
            lambda: term == self._election.other and not has_hung_up(request),
            leader_answers,
        )
        return _passed()

    async def _merge_trial(self, request: web.Request) -> web.Response:
        await self._require_fit(request)
        await try_merge(self._context, msgspec.json.decode(await request.read(), type=str))
        return _passed()

    async def _require_fit(self, request: web.Request) -> None:
        self._context.tokens.require(request.headers.get("Authorization"), "cluster")
        require_protocol("the leader", protocol_in(request.headers), f"coordinator {self._election.name}")
        if problem := await why_unfit(self._context, self._election.name):
            raise Unavailable(f"this coordinator {problem}")

    async def _health(self, request: web.Request) -> web.Response:
        """200 while this coordinator can serve requests, itself or through the leader."""
        health = replace(self._election.health(), protocol=PROTOCOL)
        response = json_response(health, 503 if health.error else 200)
        response.headers.update(padding_for(request))
        return response

    async def _metrics(self, _: web.Request) -> web.Response:
        leader = self._election.leader
        readings = leader.readings(self._election.store_trouble) if leader else {}
        by_class = self._context.metrics.by_class
        by_class.views, by_class.refusals = (
            (leader.class_views(), leader.places.refusals) if leader else ((), {})
        )
        config = leader.engine.view.job_sets.main if leader else self._context.config
        body = self._context.metrics.render(readings, config.voting_jobs)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _openapi(self, _: web.Request) -> web.Response:
        return json_response(openapi())
