"""Listens at a coordinator's address, and takes each request to the process of its gate."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web
from yarl import URL

from tollgate.api.schemas import SIGN_IN_PATH, Gates, GateState, GateSummary
from tollgate.base.config import Config
from tollgate.base.errors import NotFound, Unavailable
from tollgate.base.gates import FOR_WORKERS, GATE_ROUTE, repository_of
from tollgate.coordinator.http.forwarding import ANSWER_SECONDS, require_caller
from tollgate.coordinator.http.reply import Reply
from tollgate.coordinator.http.server import MOST_REPORT_BYTES, MOST_WEBHOOK_BYTES
from tollgate.coordinator.leadership.standbys import CoordinatorHealth
from tollgate.dashboard.routes import errors_as_pages
from tollgate.forge.interface import WEBHOOKS
from tollgate.protocol.version import PROTOCOL
from tollgate.runtime.net import gate_in, json_errors, json_response
from tollgate.runtime.tokens import Tokens

_OF_ONE_HOP = ("connection", "keep-alive", "transfer-encoding", "expect")
# The server has unpacked the body already.
_OF_THE_BODY = ("content-length", "content-encoding")

# A gate that is frozen must not hold up the answer about the others. Gitea waits 5 s for a webhook's.
STATUS_SECONDS, WEBHOOK_SECONDS = 2.0, 4.0
SIGN_IN_PATHS = (SIGN_IN_PATH, "/v1/sign-in", "/v1/sessions")


def passed_on(headers: Mapping[str, str], *dropped: str) -> list[tuple[str, str]]:
    return [each for each in headers.items() if each[0].lower() not in (*_OF_ONE_HOP, *dropped)]


class GateConnections:
    """The front's connections to the processes of its gates."""

    def __init__(self, socket_of: Callable[[str], str]) -> None:
        self._socket_of = socket_of
        self._sessions: dict[str, aiohttp.ClientSession] = {}

    @contextlib.asynccontextmanager
    async def send(
        self, gate: str, request: web.Request, path: str, body: object = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Sends a request to the gate, with the method and headers of `request`.

        The gate checks its token.
        """
        try:
            reply = await self._session(gate).request(
                request.method,
                URL(f"http://gate{path}", encoded=True),
                headers=passed_on(request.headers, *_OF_THE_BODY),
                data=body,
                allow_redirects=False,
            )
        except aiohttp.ClientError:
            if isinstance(damage := request.content.exception(), web.RequestPayloadError):
                raise damage from None
            raise Unavailable(
                f"gate {gate} is starting on this coordinator: if that lasts, see its log"
            ) from None
        async with reply:
            yield reply

    async def shut(self, gate: str) -> None:
        """No later request reaches its present process."""
        Path(self._socket_of(gate)).unlink(missing_ok=True)
        if session := self._sessions.pop(gate, None):
            await session.close()

    async def aclose(self) -> None:
        for session in self._sessions.values():
            await session.close()

    def _session(self, gate: str) -> aiohttp.ClientSession:
        if gate not in self._sessions:
            self._sessions[gate] = aiohttp.ClientSession(
                connector=aiohttp.UnixConnector(self._socket_of(gate), limit=0),
                timeout=aiohttp.ClientTimeout(total=None),
                cookie_jar=aiohttp.DummyCookieJar(),
                auto_decompress=False,
                skip_auto_headers=("Accept", "Accept-Encoding", "Content-Type", "User-Agent"),
            )
        return self._sessions[gate]


class _Repository(msgspec.Struct):
    full_name: str


class _Delivery(msgspec.Struct):
    repository: _Repository


class Front:
    def __init__(self, connections: GateConnections, tokens: Tokens, gates: Mapping[str, Config]) -> None:
        self._connections, self._tokens, self.gates = connections, tokens, gates
        self.app = web.Application(
            middlewares=[json_errors, errors_as_pages], client_max_size=MOST_WEBHOOK_BYTES
        )
        self.app.router.add_post(WEBHOOKS + "/{forge}", self._webhook)
        self.app.router.add_post("/v1/checks", self._report_check)
        self.app.router.add_get(GATE_ROUTE, self._to_dashboard)
        for gate in (GATE_ROUTE, ""):
            self.app.router.add_get(gate + "/v1/gates", self._list)
            self.app.router.add_get(gate + "/{tail:healthz}", self._health)
            self.app.router.add_route("*", gate + "/{tail:.*}", self._pass_on)

    async def _to_dashboard(self, request: web.Request) -> web.Response:
        raise web.HTTPFound(f"{gate_in(request)}/")

    async def _health(self, request: web.Request) -> web.StreamResponse:
        """Without the protocol, a gate that is only starting would be taken for an earlier release."""
        try:
            return await self._pass_on(request)
        except Unavailable as error:
            return json_response(CoordinatorHealth(error=str(error), protocol=PROTOCOL), error.status)

    async def _pass_on(self, request: web.Request) -> web.StreamResponse:
        gate, path = gate_in(request), request.rel_url.raw_path_qs
        if FOR_WORKERS in request.query and gate in self.gates and self.gates[gate].ci:
            raise NotFound(f"gate {gate} uses no workers")
        running = [name for name, each in self.gates.items() if not each.repo.stopped]
        tail = "/" + request.match_info.get("tail", "")
        # Any gate signs people in and out for all, and tells a load balancer that this coordinator serves.
        is_for_any = (
            tail in SIGN_IN_PATHS or request.path == "/healthz" or request.path.startswith("/static/")
        )
        if is_for_any and running and gate not in running:
            gate = running[0]
        if request.path == "/" and gate not in running:
            raise web.HTTPFound(f"gates/{running[0]}/")
        self._require_running(gate)
        require_caller(request)
        if "gate" in request.match_info:
            path = "/" + path.split("/", 3)[3]
        async with self._connections.send(
            gate, request, path, request.content if request.body_exists else None
        ) as reply:
            response = web.StreamResponse(status=reply.status, headers=passed_on(reply.headers))
            try:
                await response.prepare(request)
                async for chunk in reply.content.iter_any():
                    await response.write(chunk)
            except (aiohttp.ClientError, ConnectionError):
                if request.transport:
                    request.transport.abort()
            return response

    def _require_running(self, gate: str) -> None:
        if gate not in self.gates:
            raise NotFound(f"there is no gate named {gate}: `tollgate status --gate default` lists them")
        if self.gates[gate].repo.stopped:
            raise Unavailable(f"gate {gate} has `stopped = true` in the configuration")

    async def _ask(
        self, gate: str, request: web.Request, path: str, seconds: float, body: bytes | None
    ) -> Reply:
        try:
            self._require_running(gate)
            async with asyncio.timeout(seconds), self._connections.send(gate, request, path, body) as reply:
                return Reply(reply.status, await reply.read())
        except (TimeoutError, aiohttp.ClientError):
            why = f"gate {gate} does not answer on this coordinator"
        except Unavailable as error:
            why = str(error)
        return Reply(Unavailable.status, msgspec.json.encode({"error": why}))

    async def _list(self, request: web.Request) -> web.Response:
        gates, plain = (
            self.gates,
            request.clone(headers=passed_on(request.headers, "accept-encoding"), method="GET"),
        )
        replies = await asyncio.gather(
            *(self._ask(gate, plain, "/v1/status", STATUS_SECONDS, None) for gate in gates)
        )
        # Only a gate can tell whether the caller may read this.
        if (best := min(replies, key=lambda reply: reply.status)).status != 200:
            response = best.to(request)
        else:
            response = json_response(Gates(list(map(_summary, gates.values(), replies))))
        # As for every read, a page that has lost its coordinator may ask another.
        response.headers["Access-Control-Allow-Origin"] = "*"
        return response

    async def _report_check(self, request: web.Request) -> web.StreamResponse:
        """A CI need not know the gates. Only the one that made the commit takes the report."""
        if not (gates := [name for name, each in self.gates.items() if each.ci]):
            return await self._pass_on(request)
        self._tokens.require(request.headers.get("Authorization"), "ci")
        body = await request.clone(client_max_size=MOST_REPORT_BYTES).read()
        asked = [
            asyncio.create_task(self._ask(gate, request, request.path, ANSWER_SECONDS, body))
            for gate in gates
        ]
        try:
            for answer in asyncio.as_completed(asked):
                if (reply := await answer).status == 200:
                    return reply.to(request)
        finally:
            for task in asked:
                task.cancel()
        replies = (task.result() for task in asked)
        return max(replies, key=lambda reply: (reply.status != NotFound.status, reply.status)).to(request)

    async def _webhook(self, request: web.Request) -> web.Response:
        """It goes to all its repository's gates. Each checks the signature, and heeds only its branch."""
        body, forge = await request.read(), request.match_info["forge"]
        repos = {name: each.forge.repo for name, each in self.gates.items() if each.forge}
        with contextlib.suppress(msgspec.DecodeError):
            repo = msgspec.json.decode(body, type=_Delivery).repository.full_name.casefold()
            # After a renaming, no gate knows the new name.
            repos = {name: each for name, each in repos.items() if each.casefold() == repo} or repos
        if not repos:
            raise NotFound(f"no gate here takes webhooks from {forge}")
        if not (running := [name for name in repos if not self.gates[name].repo.stopped]):
            raise Unavailable("the gate of that repository is stopped")
        path = request.rel_url.raw_path_qs
        replies = await asyncio.gather(
            *(self._ask(gate, request, path, WEBHOOK_SECONDS, body) for gate in running)
        )
        # A delivery that any gate missed must count as failed, since gates look those up.
        return max(replies, key=lambda reply: reply.status).to(request)


def _summary(config: Config, status: Reply) -> GateSummary:
    if status.status == 200:
        state = msgspec.json.decode(status.body, type=GateState)
    else:
        state = GateState(paused=msgspec.json.decode(status.body)["error"])
    repo = config.repo
    return GateSummary(
        name=config.gate,
        repository=repository_of(repo.url),
        branch=repo.branch,
        share=repo.share,
        **msgspec.structs.asdict(state),
    )
