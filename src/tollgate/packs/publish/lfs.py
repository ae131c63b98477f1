"""Downloads LFS objects, by the batch API. The `git lfs` command would not say whose fault a failure is."""

import asyncio
import base64
import contextlib
import os
import re
import shlex
import urllib.request
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import aiohttp
import msgspec
from msgspec import Struct, field
from yarl import URL

from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed, git, redact
from tollgate.packs.disk import LfsStore, WrongSize
from tollgate.packs.faults import Unbuildable
from tollgate.packs.format import Damaged
from tollgate.packs.publish.addresses import Address, Addresses, site_of
from tollgate.packs.publish.clone import denied
from tollgate.packs.requests import Pointer
from tollgate.packs.transfer import CHUNK_BYTES, chunks_of
from tollgate.runtime.net import client_session

AT_ONCE = 8
MOST_ANSWER_BYTES = 2**22
_MEDIA = "application/vnd.git-lfs+json"
_ABSENT = (404, 410, 422)


class _Link(Struct):
    href: str = ""
    header: dict[str, str] | None = None


class _Error(Struct):
    code: int = 0
    message: str = ""


class _Object(Struct):
    oid: str
    # Whether its link needs no further login.
    authenticated: bool | None = None
    actions: dict[str, _Link] | None = None
    error: _Error | None = None


class _Batch(Struct):
    objects: list[_Object] = field(default_factory=list)


class LfsServer:
    """`address` is a repository's, or with `is_endpoint` the one that `.lfsconfig` gives."""

    def __init__(
        self, addresses: Addresses, address: Address, is_endpoint: bool, git_dir: Path, timeout_seconds: float
    ) -> None:
        self._addresses = addresses
        self._address = address
        self._is_endpoint = is_endpoint
        self._git_dir = git_dir
        self._timeout_seconds = timeout_seconds

    async def download(self, pointers: Sequence[Pointer], store: LfsStore) -> None:
        """Raises Unbuildable if the server says that it lacks one, and Unavailable if it is at fault."""
        try:
            if url := self._address.url:
                await self._download(await self._endpoint(url), pointers, store)
            else:
                await self._copy(Path(self._address.text), pointers, store)
        except WrongSize as error:
            raise Unbuildable(str(error)) from None
        except (aiohttp.ClientError, OSError, ValueError, msgspec.DecodeError, Damaged, GitFailed) as error:
            why = redact(str(error)) or "no answer"
            raise Unavailable(f"can't get LFS content from {self._address}: {why}") from None

    def _absent(self, pointer: Pointer) -> Unbuildable:
        return Unbuildable(f"{self._address} has no LFS object {pointer.oid}")

    async def _copy(self, repository: Path, pointers: Sequence[Pointer], store: LfsStore) -> None:
        held = LfsStore(repository)
        for pointer in pointers:
            path = held.path(pointer)
            if not path.is_file() or not path.resolve().is_relative_to(repository):
                raise self._absent(pointer)
            await store.put(pointer, chunks_of(path))

    async def _endpoint(self, url: URL) -> _Link:
        if url.scheme == "ssh":
            if (told := await self._ask_over_ssh(url)).href:
                return told
            address = self._addresses.over_the_web(url)
            web = LfsServer(self._addresses, address, self._is_endpoint, self._git_dir, self._timeout_seconds)
            guessed = await web._endpoint(URL(address.text))
            return _Link(guessed.href, told.header or guessed.header)
        if url.scheme == "git":
            url = url.with_scheme("https")
        href = str(url.with_user(None)).rstrip("/")
        if not self._is_endpoint:
            href = href.removesuffix(".git") + ".git/info/lfs"
        # Git knows the account's credential helpers, and the password in the URL.
        with contextlib.suppress(GitFailed):
            known = await self._git("credential", "fill", stdin=f"url={url.with_user(None)}\n".encode())
            fields = dict(line.split("=", 1) for line in known.decode().splitlines())
            basic = base64.b64encode(f"{fields['username']}:{fields['password']}".encode()).decode()
            return _Link(href, {"Authorization": f"Basic {basic}"})
        return _Link(href)

    async def _ask_over_ssh(self, url: URL) -> _Link:
        """The link has no address if the host names none, or lacks the command."""
        path = url.path if "://" in self._address.text else self._address.text.rpartition(":")[2]
        port = ["-p", str(url.explicit_port)] if url.explicit_port else []
        host = f"{url.user}@{url.host}" if url.user else str(url.host)
        # As an alias, ssh runs with git's deadline, and as git would choose it.
        ssh = 'alias.ssh=!eval "${GIT_SSH_COMMAND:-$(git config core.sshCommand || echo "${GIT_SSH:-ssh}")}"'
        words = [*port, "--", host, shlex.join(["git-lfs-authenticate", path, "download"])]
        try:
            return msgspec.json.decode(await self._git("-c", ssh, "ssh", shlex.join(words)), type=_Link)
        except GitFailed as error:
            if error.exit_status == 127 or re.search(r"git-lfs-authenticate: .*not found", str(error)):
                return _Link()
            raise

    async def _git(self, *arguments: str, stdin: bytes = b"") -> bytes:
        env = self._address.environment()
        return await git(self._git_dir, *arguments, stdin=stdin, env=env, timeout=self._timeout_seconds)

    async def _download(self, endpoint: _Link, pointers: Sequence[Pointer], store: LfsStore) -> None:
        slots = asyncio.Semaphore(AT_ONCE)

        async def download(pointer: Pointer, found: _Object | None) -> None:
            if found and found.error and found.error.code in _ABSENT:
                raise self._absent(pointer)
            if not found or not (link := (found.actions or {}).get("download")):
                raise Damaged(f"it gave no link for {pointer.oid}: {found and found.error}")
            same_site = site_of(URL(link.href)) == site_of(URL(endpoint.href))
            login = endpoint.header if same_site and not found.authenticated else None
            headers = {name.title(): value for name, value in ((login or {}) | (link.header or {})).items()}
            async with slots, self._request(session, pointer, link.href, headers) as body:
                await store.put(pointer, body.iter_chunked(CHUNK_BYTES))

        async with client_session(os.environ.get("GIT_SSL_CAINFO")) as session:
            found = await self._batch(session, endpoint, pointers)
            downloads = (download(pointer, found.get(pointer.oid)) for pointer in pointers)
            for error in filter(None, await asyncio.gather(*downloads, return_exceptions=True)):
                raise error

    async def _batch(
        self, session: aiohttp.ClientSession, endpoint: _Link, pointers: Sequence[Pointer]
    ) -> dict[str, _Object]:
        objects = [msgspec.structs.asdict(pointer) for pointer in pointers]
        asked = msgspec.json.encode({"operation": "download", "transfers": ["basic"], "objects": objects})
        headers = {"Accept": _MEDIA, "Content-Type": _MEDIA, **(endpoint.header or {})}
        url, answer = f"{endpoint.href.rstrip('/')}/objects/batch", b""
        async with self._request(session, pointers[0], url, headers, asked) as body:
            while len(answer) < MOST_ANSWER_BYTES and (chunk := await body.readany()):
                answer += chunk
        return {each.oid: each for each in msgspec.json.decode(answer, type=_Batch).objects}

    @contextlib.asynccontextmanager
    async def _request(
        self,
        session: aiohttp.ClientSession,
        pointer: Pointer,
        url: str,
        headers: dict[str, str],
        data: bytes | None = None,
    ) -> AsyncIterator[aiohttp.StreamReader]:
        # A signed link must go out exactly as it came.
        target = URL(url, encoded=True)
        # `trust_env` would find the proxy too, but would also send the account's `.netrc` to any host.
        direct = urllib.request.proxy_bypass(target.host or "")
        proxy = None if direct else urllib.request.getproxies().get(target.scheme)
        timeout = aiohttp.ClientTimeout(sock_connect=self._timeout_seconds, sock_read=self._timeout_seconds)
        async with session.request(
            "POST" if data else "GET", target, headers=headers, data=data, proxy=proxy, timeout=timeout
        ) as response:
            if response.status in _ABSENT:
                raise self._absent(pointer)
            if response.status in (401, 403) and data:
                raise denied(self._address)
            if response.status != 200:
                raise Damaged(f"it answered {response.status}")
            yield response.content
