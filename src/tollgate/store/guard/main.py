"""The `store` role: one member's port, in front of its guard."""

import asyncio
import contextlib
import os
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from tollgate.base.config import Config
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.runtime import net
from tollgate.runtime.tokens import Tokens
from tollgate.store.backend import MAX_VALUE_BYTES
from tollgate.store.etcd import OUTVOTED_PATH, MemberError, Members
from tollgate.store.guard import peers, tunnel
from tollgate.store.guard.member import Member
from tollgate.store.guard.process import check_members, find_etcd, lock_folder

# The only parts of etcd's API that can be reached from outside the member's directory.
FORWARDED = ("kv/range", "kv/txn", "kv/deleterange", "maintenance/status", "maintenance/transfer-leadership")
# Each gate has few under way, but there may be hundreds of gates. Writes and leases are no scans.
MOST_SCANS = 8


async def run_store(config: Config, name: str, folder: Path, init: bool) -> None:
    program = find_etcd()
    urls = config.cluster.stores
    check_members(urls)
    async with contextlib.AsyncExitStack() as stack:
        members = Members(urls, config.security)
        stack.push_async_callback(members.close)
        _move_into(folder, name)
        member = Member(name, members, program, config.cluster.store_quota_mib * 2**20, init)
        stack.push_async_callback(member.gateway.close)
        await stack.enter_async_context(net.serve(_app(member, members.tokens), urls[name], config.security))
        await member.run()


def _move_into(folder: Path, name: str) -> None:
    """Takes the directory for the life of the process. etcd's sockets are in it, so it is private."""
    folder.mkdir(0o700, parents=True, exist_ok=True)
    os.umask(0o077)
    lock_folder(folder)
    # A copy of another member's disk would vote under that member's id.
    marker = folder / f"member-{name}"
    if others := {*folder.glob("member-*")} - {marker}:
        owner = others.pop().name.removeprefix("member-")
        raise TollgateError(f"{folder} is the directory of {owner}: give {name} its own, or an empty one")
    folder.chmod(0o700)
    marker.touch()
    os.chdir(folder)


def _app(member: Member, tokens: Tokens) -> web.Application:
    scans = asyncio.Semaphore(MOST_SCANS)

    @web.middleware
    async def authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path != "/healthz":
            tokens.require(request.headers.get("Authorization"), "cluster")
        return await handler(request)

    async def health(request: web.Request) -> web.Response:
        if not member.report.quorum:
            raise Unavailable("not in the quorum: `tollgate store status` says why")
        return net.json_response({"ok": True})

    async def report(request: web.Request) -> web.Response:
        return net.json_response(member.report)

    async def outvoted(request: web.Request) -> web.Response:
        member.note_outvoted()
        return net.json_response({})

    async def scan(request: web.Request) -> web.Response:
        async with scans:
            # Another member has answered meanwhile, or the coordinator has given up.
            if net.has_hung_up(request):
                raise Unavailable("the caller has hung up")
            return await forward(request)

    async def forward(request: web.Request) -> web.Response:
        if member.report.state != "running" or not member.report.cluster:
            raise Unavailable(member.report.summary)
        try:
            return await member.gateway.forward(request.path, await request.read())
        except MemberError as error:
            raise Unavailable(member.report.summary if member.report.reason else str(error)) from None

    app = web.Application(middlewares=[net.json_errors, authenticate], client_max_size=3 * MAX_VALUE_BYTES)
    app.router.add_get("/healthz", health)
    app.router.add_post(peers.REPORT_PATH, report)
    app.router.add_post(OUTVOTED_PATH, outvoted)
    app.router.add_get(tunnel.PATH, member.tunnels.accept)
    for path in FORWARDED:
        app.router.add_post(f"/v3/{path}", scan if path == "kv/range" else forward)
    return app
