"""A bare repository over git's smart HTTP, as the origin of trials and benchmarks.

It has no accounts, but may have one password. On loopback it takes no push from an isolated job.
"""

import asyncio
import base64
import contextlib
import hmac
import os
import socket
import sys
from collections.abc import AsyncIterator
from pathlib import Path

import psutil
import structlog
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware
from yarl import URL

from tollgate.base.config import Security
from tollgate.base.errors import TollgateError
from tollgate.git.command import environment, lock_files, summarize
from tollgate.runtime.descriptors import open_memory_file
from tollgate.runtime.git_auth import sign_in
from tollgate.runtime.net import is_loopback, serve

MOST_AT_ONCE = 64
SILENCE_SECONDS = 600.0
_SERVICES = ("git-upload-pack", "git-receive-pack")
# A push that was answered must survive a power loss.
_SETTINGS = {"core.fsync": "committed,reference", "core.fsyncMethod": "batch"}

# Both ends of a push pay for each ref that is listed. As on a forge, proposed changes are left out.
# Only from the list: hidden from the push itself, they would make git walk the tree for every pin.
_UNLISTED = {"receive.hideRefs": "refs/changes"}

Address = tuple[str, int]


def password_at(url: str, origin: str) -> str | None:
    """The password of a gate's `origin`, if that has the port of `url`. The host may have other names."""
    login = sign_in(origin)
    return login.password if login.password and URL(login.url).port == URL(url).port else None


async def serve_origin(bare_repo: Path, url: str, security: Security, password: str | None = None) -> None:
    """Runs until cancelled. The repository answers at `url`, and at any path under it."""
    if not (bare_repo / "objects").is_dir():
        raise TollgateError(f"{bare_repo} is not a bare git repository")
    if not is_loopback(URL(url).host or "") and not security.allow_plain:
        raise TollgateError(f"anyone who reaches {url} could push: use loopback, or set security.allow_plain")
    await _clear_dead_locks(bare_repo)
    server = _Server(bare_repo.absolute())
    app = web.Application(middlewares=[_refuse_jobs] if is_loopback(URL(url).host or "") else [])
    if password:
        app.middlewares.insert(0, _requiring(password))
    app.router.add_get("/{prefix:(.*/)?}info/refs", server.advertise)
    app.router.add_post("/{prefix:(.*/)?}{service:git-(upload|receive)-pack}", server.exchange)
    async with serve(app, url, security):
        await asyncio.Event().wait()


def _requiring(password: str) -> Middleware:
    @web.middleware
    async def require(request: web.Request, handler: Handler) -> web.StreamResponse:
        shown = b""
        with contextlib.suppress(ValueError):
            shown = base64.b64decode(request.headers.get("Authorization", "").partition(" ")[2])
        if not hmac.compare_digest(shown.partition(b":")[2], os.fsencode(password)):
            raise web.HTTPUnauthorized(
                headers={"WWW-Authenticate": 'Basic realm="Tollgate"'},
                text="use the origin's address with its password, as `tollgate up` prints it",
            )
        return await handler(request)

    return require


@web.middleware
async def _refuse_jobs(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.match_info.get("service") == "git-receive-pack":
        ends = [request.get_extra_info(end) for end in ("peername", "sockname")]
        if not (all(ends) and await asyncio.to_thread(is_outside_sandboxes, *ends)):
            raise web.HTTPForbidden(text="a job or a container may not push here")
    return await handler(request)


async def _clear_dead_locks(bare_repo: Path) -> None:
    """A power loss leaves locks that would refuse every later push. A live git holds one for moments."""
    if locks := lock_files(bare_repo):
        await asyncio.sleep(2)
        for lock in locks:
            lock.unlink(missing_ok=True)


class _Server:
    def __init__(self, bare_repo: Path) -> None:
        self._repo = bare_repo
        self._slots = asyncio.Semaphore(MOST_AT_ONCE)

    async def advertise(self, request: web.Request) -> web.StreamResponse:
        service = request.query.get("service", "")
        if service not in _SERVICES:
            raise web.HTTPForbidden(text="only git's smart protocol is served")
        banner = f"# service={service}\n".encode()
        preface = b"%04x%s0000" % (len(banner) + 4, banner)
        if service == "git-upload-pack" and "version=2" in request.headers.get("Git-Protocol", ""):
            preface = b""
        return await self._run(request, service, "advertisement", ["--advertise-refs"], preface)

    async def exchange(self, request: web.Request) -> web.StreamResponse:
        service = request.match_info["service"]
        # A web page can't send this type, so it can't push through a visitor's browser.
        if request.content_type != f"application/x-{service}-request":
            raise web.HTTPUnsupportedMediaType
        return await self._run(request, service, "result", [], b"")

    async def _run(
        self, request: web.Request, service: str, kind: str, options: list[str], preface: bytes
    ) -> web.StreamResponse:
        headers = {"Content-Type": f"application/x-{service}-{kind}", "Cache-Control": "no-cache"}
        response = web.StreamResponse(headers=headers)
        settings = {**_SETTINGS, "core.hooksPath": str(self._repo / "hooks")}
        if kind == "advertisement":
            settings |= _UNLISTED
        env = environment(settings) | {"GIT_PROTOCOL": request.headers.get("Git-Protocol", "")}
        async with self._slots, _logged(service) as stderr:
            # In its own session, so that killing the server never stops git between two refs of one push.
            process = await asyncio.create_subprocess_exec(
                *("git", service.removeprefix("git-"), "--stateless-rpc", *options, str(self._repo)),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                stderr=stderr,
                env=env,
                start_new_session=True,
            )
            assert process.stdin and process.stdout
            feeding = asyncio.create_task(_feed(request, process.stdin))
            try:
                with contextlib.suppress(ConnectionError, TimeoutError):
                    await response.prepare(request)
                    await response.write(preface)
                    while chunk := await asyncio.wait_for(process.stdout.read(2**16), SILENCE_SECONDS):
                        await asyncio.wait_for(response.write(chunk), SILENCE_SECONDS)
            finally:
                feeding.cancel()
                process.stdin.close()
                if service == "git-upload-pack" and not process.stdout.at_eof():
                    with contextlib.suppress(ProcessLookupError):
                        process.terminate()
                await process.stdout.read()
                await process.wait()
        return response


@contextlib.asynccontextmanager
async def _logged(service: str) -> AsyncIterator[int]:
    """Keeps git's words from the log's JSON lines. A pipe would be held open by whatever a hook leaves."""
    file = open_memory_file("stderr")
    try:
        yield file
        if words := summarize(os.pread(file, 2**16, 0)):
            structlog.get_logger().warning("git complained", service=service, error=words)
    finally:
        os.close(file)


async def _feed(request: web.Request, stdin: asyncio.StreamWriter) -> None:
    with (
        contextlib.suppress(ConnectionError, RuntimeError, web.RequestPayloadError),
        contextlib.closing(stdin),
    ):
        async for chunk in request.content.iter_any():
            stdin.write(chunk)
            await stdin.drain()


def is_outside_sandboxes(client: Address, server: Address) -> bool:
    """Tells a person's or a coordinator's connection to a loopback port from a job's, with no password.

    A job has the same account as they do, but a process namespace of its own. The processes that carry a
    sealed job's traffic have an IPC namespace of their own. It returns False if it can't tell, as for a
    client that has already closed its end.
    """
    if not (found := _find_socket(client, server)):
        return False
    uid, inode = found
    # Only a gate that root runs has jobs under another account, and only root can look into one.
    if os.geteuid() not in (0, uid):
        return True
    ours = _namespaces("self")
    # The client is most likely among the newest. Ids wrap round, so those are not always the highest.
    latest = int(Path("/proc/loadavg").read_text().split()[-1])
    newest_first = sorted(psutil.pids(), key=lambda pid: (pid > latest, -pid))
    return any(_holds(pid, inode, ours) for pid in newest_first)


def _find_socket(client: Address, server: Address) -> tuple[int, str] | None:
    """The account and inode of the client's end. An IPv6 socket may speak IPv4."""
    for table, family in (("tcp", socket.AF_INET), ("tcp6", socket.AF_INET6)):
        with contextlib.suppress(OSError), Path("/proc/net", table).open() as rows:
            ends = f" {_as_listed(client, family)} {_as_listed(server, family)} "
            for row in rows:
                # A closed socket stays listed, with no inode.
                if ends in row and (fields := row.split())[9] != "0":
                    return int(fields[7]), fields[9]
    return None


def _as_listed(address: Address, family: int) -> str:
    host, port = address[:2]
    packed = socket.inet_pton(family, f"::ffff:{host}" if family == socket.AF_INET6 and "." in host else host)
    words = (int.from_bytes(packed[at : at + 4], sys.byteorder) for at in range(0, len(packed), 4))
    return "".join(f"{word:08X}" for word in words) + f":{port:04X}"


def _namespaces(process: int | str) -> list[Path]:
    return [Path(f"/proc/{process}/ns/{kind}").readlink() for kind in ("pid", "ipc")]


def _holds(pid: int, inode: str, ours: list[Path]) -> bool:
    with contextlib.suppress(OSError):
        if _namespaces(pid) == ours:
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if descriptor.readlink().name == f"socket:[{inode}]":
                        return True
    return False
