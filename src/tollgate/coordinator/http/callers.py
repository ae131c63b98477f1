"""Tells who sent a request, and signs people in. Each coordinator does this itself, with no leader."""

import asyncio
import re
from collections.abc import AsyncIterator, Callable

import msgspec
from aiohttp import web
from yarl import URL

from tollgate.api.schemas import SIGN_IN_PATH, Me, SessionRequest, SignInRequest, SignInWays
from tollgate.base.config import Config
from tollgate.base.errors import NotFound, Unavailable
from tollgate.coordinator.http.routes import READ
from tollgate.coordinator.signin.people import People, way_back
from tollgate.coordinator.signin.sessions import SignOuts
from tollgate.runtime.net import json_response
from tollgate.runtime.tokens import Caller, Right, Tokens, Unauthorized
from tollgate.store.interface import Store

_JWT = re.compile(r"Bearer ([\w-]+\.[\w-]+\.[\w-]*)", re.ASCII)


class Callers:
    def __init__(self, config: Config, tokens: Tokens, store: Store, has_leader: Callable[[], bool]) -> None:
        self._tokens, self._sign_outs = tokens, SignOuts(store, has_leader)
        self._people = People(config, config.oidc, tokens, store) if config.oidc else None

    def add_routes(self, app: web.Application) -> None:
        app.router.add_get("/v1/me", self._me)
        app.router.add_get("/v1/sign-in", self._ways)
        app.router.add_post("/v1/sign-in", self._begin)
        app.router.add_get(SIGN_IN_PATH, self._come_back)
        app.router.add_post("/v1/sessions", self._finish)
        app.router.add_delete("/v1/sessions", self._sign_out)
        if self._people:
            app.cleanup_ctx.append(self._following_provider)

    async def identify(self, request: web.Request, *allowed: Right, anew: bool = False) -> Caller:
        shown = request.headers.get("Authorization", "")
        try:
            return self._tokens.identify(shown, *allowed)
        except (Unauthorized, Unavailable):
            if not (self._people and (token := _JWT.fullmatch(shown))):
                raise
        facts = await self._people.facts_in(token[1])
        await self._sign_outs.require_absent(token[1], facts.get("era"))
        return await self._people.identify(facts, *allowed, anew=anew)

    def _require_people(self) -> People:
        if not self._people:
            raise NotFound("this gate has no [oidc] table, so nobody can sign in: ask its admin for a token")
        return self._people

    async def _following_provider(self, _: web.Application) -> AsyncIterator[None]:
        task = asyncio.create_task(self._require_people().provider.run())
        yield
        task.cancel()

    async def _me(self, request: web.Request) -> web.Response:
        caller = await self.identify(request, *READ)
        return json_response(Me(name=caller.name, right=caller.right))

    async def _ways(self, _: web.Request) -> web.Response:
        return json_response(SignInWays(oidc=self._people is not None))

    async def _begin(self, request: web.Request) -> web.Response:
        asked = msgspec.json.decode(await request.read(), type=SignInRequest)
        return json_response(await self._require_people().begin(asked))

    async def _come_back(self, request: web.Request) -> web.Response:
        """Hands the provider's answer to the page or the command that began. Only that has the verifier."""
        self._require_people()
        answer = URL.build(query=request.query).raw_query_string
        target = way_back(request.query.get("state", ""))
        return web.Response(status=303, headers={"Location": f"{target}?{answer}"})

    async def _finish(self, request: web.Request) -> web.Response:
        asked = msgspec.json.decode(await request.read(), type=SessionRequest)
        return json_response(await self._require_people().finish(asked))

    async def _sign_out(self, request: web.Request) -> web.Response:
        people, token = self._require_people(), _JWT.fullmatch(request.headers.get("Authorization", ""))
        if not token:
            raise Unauthorized("that token is no sign-in to this gate")
        await self._sign_outs.add(token[1], people.expiry_of(token[1]))
        return json_response({})
