"""A stand-in for GitHub on loopback: its REST and GraphQL APIs, its webhooks, and real git.

Every request and reply is held to GitHub's published schemas, and the App to its published limits.
"""

import asyncio
import functools
import hashlib
import hmac
import json
import secrets
import threading
import time
import traceback
from collections import Counter
from email.utils import formatdate
from pathlib import Path
from typing import Any

import aiohttp
import jwt
from aiohttp import web
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa
from yarl import URL

from tests.cluster.harness import ENVIRONMENT
from tests.forge.github import schemas
from tests.forge.github.graph import Query
from tests.forge.github.lfs import Lfs
from tests.forge.github.limits import Limits
from tests.forge.github.model import APP, APP_ID, REPO, Clock, Repository
from tests.forge.github.rest import ENDPOINTS, Endpoint, Refusal
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import is_loopback

RESOURCE = web.RequestKey("resource", str)
PROTECTION = """#!/bin/sh
if [ -n "$REFUSAL" ] && grep -q ' refs/heads/main$'; then
    echo "error: $REFUSAL" >&2
    exit 1
fi
"""


class GitHubServer:
    def __init__(self, bare_repo: Path, speed: float = 1, page_size: int = 5) -> None:
        """By default pages are small, so that every list is paged."""
        self.url, self.clock, self._page_size = reserve_url(), Clock(speed), page_size
        self.repo, self.limits = Repository(bare_repo, self.clock, self._announce), Limits(self.clock)
        self._key = rsa.generate_private_key(65537, 2048)
        self.private_key = self._key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.TraditionalOpenSSL,
            serialization.NoEncryption(),
        )
        # When each token ends. Their life is in real seconds, like that of the App's own proof.
        self.tokens: dict[str, float] = {}
        self.token_seconds, self.api_is_down = 3600, False
        self.lfs = Lfs(self._git_login)
        self.hook: dict[str, str] = {}
        # Until the webhook is next set, each delivery fails.
        self.loses_webhooks, self.failure_code = False, 502
        # Those that failed, oldest first.
        self._failed: list[dict] = []
        # Meanwhile none of them is listed.
        self.log_is_late = False
        self.calls: Counter[str] = Counter()
        # The numbers of the pull requests that were asked for.
        self.read: set[int] = set()
        # The most of them in one query.
        self.largest_batch = 0
        # How long a REST call and a query take.
        self.rest_seconds = self.query_seconds = 0.0
        # Meanwhile a query for pull requests gets no answer.
        self.holds_readings = False
        self.violations: list[str] = []
        (bare_repo / "hooks").mkdir(exist_ok=True)
        (bare_repo / "hooks" / "pre-receive").write_text(PROTECTION)
        (bare_repo / "hooks" / "pre-receive").chmod(0o755)
        self._loop = asyncio.new_event_loop()
        self._deliveries: asyncio.Queue[tuple[dict, str, dict]] = asyncio.Queue()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        self.start()

    def start(self) -> None:
        asyncio.run_coroutine_threadsafe(self._start(), self._loop).result()

    def stop(self) -> None:
        self._loop.call_soon_threadsafe(self._courier.cancel)
        asyncio.run_coroutine_threadsafe(self._runner.cleanup(), self._loop).result()

    def close(self) -> None:
        self.stop()
        self._loop.call_soon_threadsafe(self._loop.stop)

    def git_url(self, login: str = "") -> str:
        """A person's password is their name."""
        return f"{self.url.replace('://', f'://{login}:{login}@' if login else '://')}/{REPO}.git"

    async def _start(self) -> None:
        app = web.Application(client_max_size=2**30, middlewares=[self._refusals])
        own = [
            Endpoint("POST", "/app/installations/{installation_id}/access_tokens", "app", self._new_token),
            Endpoint("PATCH", "/app/hook/config", "app", self._set_hook),
            Endpoint("GET", "/app/hook/deliveries", "app", self._list_failed),
            Endpoint("GET", "/app/hook/deliveries/{delivery_id}", "app", self._show_failed),
        ]
        for each in (*own, *ENDPOINTS):
            app.router.add_route(each.method, f"/api/v3{each.template}", functools.partial(self._rest, each))
        app.router.add_post("/api/graphql", self._graphql)
        app.router.add_routes(self.lfs.routes())
        app.router.add_route("*", f"/{REPO}.git/{{tail:.*}}", self._git)
        self._runner = web.AppRunner(app, access_log=None, shutdown_timeout=1)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", URL(self.url).port).start()
        self._courier = asyncio.create_task(self._deliver())

    @web.middleware
    async def _refusals(self, request: web.Request, handler: Any) -> web.StreamResponse:
        try:
            response = await handler(request)
        except Refusal as refusal:
            body = schemas.error().check({"message": refusal.message})
            response = web.json_response(body, status=refusal.status, headers=refusal.headers)
        except ConnectionError:
            raise
        except Exception:
            self.violations.append(f"{request.method} {request.path}: {traceback.format_exc(-2)}")
            raise
        if resource := request.get(RESOURCE):
            response.headers.update(self.limits.headers(resource))
        response.headers["Date"] = formatdate(self.clock.now(), usegmt=True)
        return response

    def _new_token(self, repo: Repository, _: dict, installation_id: str) -> dict:
        self.tokens[token := f"ghs_{secrets.token_urlsafe(200)}"] = time.time() + self.token_seconds
        return {
            "token": token,
            "expires_at": self.clock.stamp(self.token_seconds),
            "permissions": repo.permissions,
        }

    def _set_hook(self, _: Repository, body: dict) -> dict:
        assert is_loopback(URL(body["url"]).host), "a test's webhook stays on this machine"
        self.hook, self.loses_webhooks = body, False
        return body | {"secret": "********"}

    def _list_failed(self, _: Repository, body: None, status: str = "") -> list:
        """It logs no success. Its filter leaves out a failed connection, which has no code."""
        if not self.hook:
            raise Refusal(404, "Not Found")
        listed = [each for each in reversed(self._failed) if not status or each["status_code"] >= 400]
        return [
            {key: each[key] for key in each if key != "request"} for each in listed if not self.log_is_late
        ]

    def _show_failed(self, _: Repository, body: None, delivery_id: str) -> dict:
        return self._failed[int(delivery_id)]

    def _note_failure(self, event: str, payload: dict, code: int) -> None:
        with self.repo.lock:
            facts = {"event": event, "action": payload.get("action"), "delivered_at": self.clock.stamp()}
            facts |= {"id": len(self._failed), "status_code": code, "request": {"payload": payload}}
            self._failed.append(facts)

    def _admit(self, request: web.Request, resource: str, endpoint: str, needs: str = "") -> None:
        shown = request.headers.get("Authorization", "").partition(" ")[2]
        assert request.headers["User-Agent"] == "tollgate"
        if self.api_is_down:
            raise Refusal(502, "Server Error")
        if needs == "app":
            try:
                claims = jwt.decode(
                    shown, jwt.Key.load(self._key.public_key(), "RS256"), ["RS256"], issuer=str(APP_ID)
                )
            except jwt.PyJWTError:
                raise Refusal(401, "A JSON web token could not be decoded") from None
            assert claims["exp"] <= time.time() + 600
            return
        if self.tokens.get(shown, 0) < time.time():
            raise Refusal(401, "Bad credentials")
        request[RESOURCE] = resource
        self.limits.admit(resource, request.method, endpoint)
        name, _, right = needs.partition(":")
        if needs and self.repo.permissions.get(name) not in (right, "write"):
            raise Refusal(403, "Resource not accessible by integration")

    async def _rest(self, endpoint: Endpoint, request: web.Request) -> web.Response:
        method, template, needs, answer = endpoint
        body, asked = json.loads(await request.read() or "null"), {**request.match_info, **request.query}
        for document in (schemas.CLOUD, schemas.SERVER):
            schemas.operation(document, method, template).check_request(asked, body)
        self.calls[f"{method} {template}"] += 1
        await asyncio.sleep(self.rest_seconds)
        self._admit(request, "core", template, needs)
        paging = "cursor" if template == "/app/hook/deliveries" else "page"
        page, size = int(asked.pop(paging, 1)), min(int(asked.pop("per_page", 30)), self._page_size)
        status, headers = 202 if template.endswith("/cancel") else 201 if method == "POST" else 200, {}
        try:
            if "repo" in asked and f"{asked.pop('owner')}/{asked.pop('repo')}" != REPO:
                raise Refusal(404, "Not Found")
            with self.repo.lock:
                reply = answer(self.repo, body, **asked)
                if reply is None:
                    return web.Response(status=204)
                under = "workflow_runs" if "workflow_runs" in reply else "check_runs"
                if isinstance(items := reply if isinstance(reply, list) else reply.get(under), list):
                    if len(items) > page * size:
                        headers["Link"] = f'<{request.url.update_query({paging: page + 1})}>; rel="next"'
                    items = items[(page - 1) * size : page * size]
                    reply = items if isinstance(reply, list) else reply | {under: items}
                text = json.dumps(
                    schemas.operation(schemas.CLOUD, method, template).reply(status, reply), sort_keys=True
                )
            if method == "GET":
                # A new token makes every tag new.
                seen = f"{request.headers['Authorization']}{headers}{text}"
                headers["ETag"] = f'"{hashlib.sha256(seen.encode()).hexdigest()}"'
                if request.headers.get("If-None-Match") == headers["ETag"]:
                    self.calls["of which unchanged"] += 1
                    return web.Response(status=(status := 304), headers=headers)
            return web.json_response(text=text, status=status, headers=headers)
        finally:
            self.limits.spend("core", needs != "app" and status != 304)

    async def _graphql(self, request: web.Request) -> web.Response:
        body = await request.json()
        self.calls["GraphQL"] += 1
        numbers = [value for name, value in body["variables"].items() if name.startswith("pull")]
        self.read.update(numbers)
        self.largest_batch = max(self.largest_batch, len(numbers))
        await asyncio.sleep(self.query_seconds)
        while numbers and self.holds_readings:
            await asyncio.sleep(0.02)
        self._admit(request, "graphql", "/graphql")
        with self.repo.lock:
            reply, points = Query(self.repo, self._page_size).answer(body["query"], body["variables"])
        self.limits.spend("graphql", points)
        return web.json_response(reply)

    def _git_login(self, request: web.Request) -> str:
        given = request.headers.get("Authorization")
        shown = aiohttp.BasicAuth.decode(given) if given else None
        if shown and shown.login == "x-access-token" and self.tokens.get(shown.password, 0) > time.time():
            return APP
        if shown and shown.login == shown.password and shown.login in self.repo.rights:
            return shown.login
        raise Refusal(401, "Invalid username or token", WWW_Authenticate='Basic realm="GitHub"')

    async def _git(self, request: web.Request) -> web.Response:
        login = self._git_login(request)
        body, tail = await request.read(), request.match_info["tail"]
        # Before a large push, git tries the way with an empty one.
        pushes = tail == "git-receive-pack" and body != b"0000"
        if login == APP:
            self.calls["git push"] += pushes
            self.calls["git read"] += request.query.get("service") == "git-upload-pack"
            if pushes:
                self.limits.push()
        process = await asyncio.create_subprocess_exec(
            *("git", "-c", "receive.hideRefs=refs/pull", "http-backend"),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.DEVNULL,
            env=ENVIRONMENT
            | {
                "GIT_PROJECT_ROOT": str(self.repo.path),
                "GIT_HTTP_EXPORT_ALL": "1",
                "GIT_PROTOCOL": request.headers.get("Git-Protocol", ""),
                "PATH_INFO": f"/{tail}",
                "QUERY_STRING": request.query_string,
                "REQUEST_METHOD": request.method,
                "CONTENT_TYPE": request.content_type,
                "REMOTE_USER": login,
                "REFUSAL": self.repo.refusal_of_push(login),
            },
        )
        head, _, reply = (await process.communicate(body))[0].partition(b"\r\n\r\n")
        if pushes:
            self.repo.pushed(login)
        return web.Response(
            body=reply, headers=dict(line.split(": ", 1) for line in head.decode().splitlines())
        )

    def _announce(self, event: str, payload: dict) -> None:
        whole = schemas.webhook(event, payload.get("action", "")).complete(payload)
        if self.loses_webhooks:
            self._note_failure(event, whole, self.failure_code)
        elif self.hook:
            self._loop.call_soon_threadsafe(self._deliveries.put_nowait, (self.hook, event, whole))

    async def _deliver(self) -> None:
        """Like GitHub, it never tries one again."""
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=10)) as session:
            while True:
                hook, event, payload = await self._deliveries.get()
                body = json.dumps(payload).encode()
                signature = hmac.new(hook["secret"].encode(), body, "sha256").hexdigest()
                headers = {
                    "Content-Type": "application/json",
                    "X-GitHub-Event": event,
                    "X-GitHub-Delivery": secrets.token_hex(16),
                    "X-Hub-Signature-256": f"sha256={signature}",
                }
                try:
                    async with session.post(hook["url"], data=body, headers=headers) as reply:
                        self.violations += [f"{event} got {reply.status}"] * (reply.status not in (202, 503))
                        if not reply.ok:
                            self._note_failure(event, payload, reply.status)
                except (aiohttp.ClientError, TimeoutError):
                    self.calls["webhooks lost"] += 1
                    self._note_failure(event, payload, 0)
