"""Moves LFS objects, by the batch API. The `git lfs` command would not say whose fault a failure is."""

import asyncio
import base64
import contextlib
import netrc
import re
import shlex
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path
from typing import Literal

import aiohttp
import msgspec
from msgspec import Struct, field
from yarl import URL

from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed, git
from tollgate.packs.disk import LfsStore, WrongSize
from tollgate.packs.faults import Unbuildable
from tollgate.packs.format import Damaged
from tollgate.packs.publish.addresses import Address, Addresses
from tollgate.packs.publish.blame import Down, NoObject, NoRepository, Refused
from tollgate.packs.publish.clone import denied
from tollgate.packs.publish.http import HttpSettings
from tollgate.packs.requests import Pointer
from tollgate.packs.room import fault_for
from tollgate.packs.transfer import CHUNK_BYTES, chunks_of
from tollgate.runtime.git_auth import sign_in
from tollgate.runtime.logins import host_of, site_of
from tollgate.runtime.net import client_session

AT_ONCE = 8
MOST_ANSWER_BYTES = 2**22
MOST_REDIRECTS = 10
_MEDIA = {"Accept": "application/vnd.git-lfs+json", "Content-Type": "application/vnd.git-lfs+json"}
_ABSENT = (404, 410, 422)
_NO_SUCH_METHOD = (405, 501)
_DENIED = (401, 403)
_REDIRECTS = (301, 302, 303, 307, 308)
_TRY_LATER = (408, 429)
_Operation = Literal["download", "upload"]


class _Link(Struct):
    href: str = ""
    # These may be secret, so they follow no redirect to another host.
    header: dict[str, str] | None = None


class _Error(Struct):
    code: int = 0


class _Object(Struct):
    oid: str
    # Whether its link needs no further login.
    authenticated: bool | None = None
    actions: dict[str, _Link] | None = None
    # The old name of `actions`, which git-lfs still reads.
    links: dict[str, _Link] | None = field(default=None, name="_links")
    error: _Error | None = None

    def action(self, name: str) -> _Link | None:
        return (self.actions or self.links or {}).get(name)


class _Batch(Struct):
    objects: list[_Object] = field(default_factory=list)


class LfsServer:
    """`address` is a repository's, or with `is_endpoint` the one that `.lfsconfig` gives.

    Its methods raise Down or Refused. No message quotes a link or an answer, which may hold a secret.
    """

    def __init__(
        self, addresses: Addresses, address: Address, is_endpoint: bool, git_dir: Path, timeout_seconds: float
    ) -> None:
        self.address = address
        self._addresses = addresses
        self._is_endpoint = is_endpoint
        self._git_dir = git_dir
        self._timeout_seconds = timeout_seconds
        self._settings: dict[URL, asyncio.Future[HttpSettings]] = {}

    async def download(self, pointers: Sequence[Pointer], store: LfsStore) -> None:
        slots = asyncio.Semaphore(AT_ONCE)

        async def download(pointer: Pointer, link: _Link) -> None:
            async with slots, self._request(session, "GET", link) as (response, _):
                self._check_status(response.status, pointer)
                await store.put(pointer, response.content.iter_chunked(CHUNK_BYTES))

        with self._naming_causes(into=store):
            if not self.address.url:
                for pointer in pointers:
                    await store.put(pointer, chunks_of(self._local_file(pointer)))
                return
            async with client_session() as session:
                downloads = map(download, pointers, await self._links(session, pointers))
                for error in filter(None, await asyncio.gather(*downloads, return_exceptions=True)):
                    raise error

    async def confirm(self, pointers: Sequence[Pointer]) -> None:
        """Checks that the server still offers them."""
        with self._naming_causes():
            if not self.address.url:
                for pointer in pointers:
                    self._local_file(pointer)
                return
            async with client_session() as session:
                await self._links(session, pointers)

    async def held(self, pointers: Sequence[Pointer]) -> list[Pointer]:
        """Returns the pointers whose objects the server offers."""
        if not self.address.url:
            return [each for each in pointers if LfsStore(Path(self.address.text)).has(each)]
        found = []
        with self._naming_causes():
            async with client_session() as session:
                answers, asked = await self._ask_to_download(session, pointers)
            for pointer in pointers:
                with contextlib.suppress(NoObject):
                    self._link(pointer, answers.get(pointer.oid), asked)
                    found.append(pointer)
        return found

    async def upload(self, pointers: Sequence[Pointer], store: LfsStore) -> None:
        with self._naming_causes("send LFS content to"):
            if not self.address.url:
                for pointer in pointers:
                    await LfsStore(Path(self.address.text)).put(pointer, chunks_of(store.path(pointer)))
                return
            async with client_session() as session:
                answers, asked = await self._batch(
                    session, await self._endpoint("upload"), pointers, "upload"
                )
                for pointer in pointers:
                    await self._upload(session, pointer, answers.get(pointer.oid), asked, store.path(pointer))

    async def _upload(
        self,
        session: aiohttp.ClientSession,
        pointer: Pointer,
        answer: _Object | None,
        asked: _Link,
        file: Path,
    ) -> None:
        """An answer with no actions says that the server has it."""
        refused = f"{self.address} does not take LFS object {pointer.oid}"
        if not answer or answer.error:
            raise Refused(f"{refused} ({answer.error.code if answer and answer.error else 'no answer'})")
        verification = msgspec.json.encode(msgspec.structs.asdict(pointer))
        for action, method, question, content in (
            ("upload", "PUT", None, file),
            ("verify", "POST", verification, None),
        ):
            if answer.action(action):
                link = self._link(pointer, answer, asked, action)
                async with self._request(session, method, link, question, content) as (response, _):
                    if response.status >= 300:
                        raise Refused(f"{refused} ({response.status})")

    async def probe(self) -> None:
        """Checks that it serves the repository, by asking for an object that need not exist."""
        with contextlib.suppress(NoObject):
            await self.confirm([Pointer("0" * 64, 1)])

    @contextlib.contextmanager
    def _naming_causes(
        self, attempt: str = "get LFS content from", into: LfsStore | None = None
    ) -> Iterator[None]:
        failed = f"can't {attempt} {self.address}"
        try:
            yield
        except WrongSize as error:
            raise Unbuildable(str(error)) from None
        except aiohttp.ClientConnectorError as error:
            raise (Refused if isinstance(error, aiohttp.ClientSSLError) else Down)(
                f"{failed}: {error}"
            ) from None
        except (aiohttp.ClientError, TimeoutError, ValueError, msgspec.DecodeError) as error:
            raise Down(f"{failed}: {type(error).__name__}") from None
        except (Damaged, GitFailed) as error:
            raise Down(f"{failed}: {error}") from None
        except OSError as error:
            # This machine's disk, or a file that git's settings name.
            fault = fault_for(error, into.folder) if into else Unavailable
            raise fault(f"{failed}: {error}") from None

    def _absent(self, pointer: Pointer) -> NoObject:
        return NoObject(f"{self.address} has no LFS object {pointer.oid}", pointer.oid)

    def _check_status(self, status: int, pointer: Pointer | None = None) -> None:
        """Raises for a bad answer about one object, or else about the repository."""
        if status in _ABSENT and pointer:
            raise self._absent(pointer)
        if status in (*_ABSENT, *_NO_SUCH_METHOD):
            raise NoRepository(
                f"{self.address} has no LFS server, or hides it from the gate's login ({status})"
            )
        if status in _DENIED:
            raise denied(self.address)
        if status != 200:
            kind = Refused if status < 500 and status not in _TRY_LATER else Down
            raise kind(f"can't get LFS content from {self.address}: it answered {status}")

    def _local_file(self, pointer: Pointer) -> Path:
        repository = Path(self.address.text)
        path = LfsStore(repository).path(pointer)
        if not path.is_file() or not path.resolve().is_relative_to(repository):
            raise self._absent(pointer)
        return path

    async def _links(self, session: aiohttp.ClientSession, pointers: Sequence[Pointer]) -> list[_Link]:
        """Where to download each."""
        answers, asked = await self._ask_to_download(session, pointers)
        return [self._link(pointer, answers.get(pointer.oid), asked) for pointer in pointers]

    async def _ask_to_download(
        self, session: aiohttp.ClientSession, pointers: Sequence[Pointer]
    ) -> tuple[dict[str, _Object], _Link]:
        endpoint = await self._endpoint("download")
        try:
            return await self._batch(session, endpoint, pointers, "download")
        except Refused as refusal:
            if not endpoint.header:
                raise
            # Git and git-lfs read a public repository whatever is wrong with the login.
            try:
                return await self._batch(session, _Link(endpoint.href), pointers, "download")
            except Refused:
                raise refusal from None

    def _link(
        self, pointer: Pointer, answer: _Object | None, asked: _Link, action: str = "download"
    ) -> _Link:
        if answer and answer.error:
            self._check_status(answer.error.code, pointer)
        if not answer or not (link := answer.action(action)):
            raise Damaged(f"it gave no link for {pointer.oid}")
        same_site = site_of(URL(link.href)) == site_of(URL(asked.href))
        login = asked.header if same_site and not answer.authenticated else None
        return _Link(link.href, (login or {}) | (link.header or {}))

    async def _batch(
        self,
        session: aiohttp.ClientSession,
        endpoint: _Link,
        pointers: Sequence[Pointer],
        operation: _Operation,
    ) -> tuple[dict[str, _Object], _Link]:
        """Returns the answers by id, and the link that gave them."""
        objects = [msgspec.structs.asdict(pointer) for pointer in pointers]
        question = msgspec.json.encode({"operation": operation, "transfers": ["basic"], "objects": objects})
        link, answer = _Link(f"{endpoint.href.rstrip('/')}/objects/batch", endpoint.header), b""
        async with self._request(session, "POST", link, question) as (response, asked):
            self._check_status(response.status)
            while len(answer) < MOST_ANSWER_BYTES and (chunk := await response.content.readany()):
                answer += chunk
        return {each.oid: each for each in msgspec.json.decode(answer, type=_Batch).objects}, asked

    @contextlib.asynccontextmanager
    async def _request(
        self,
        session: aiohttp.ClientSession,
        method: str,
        link: _Link,
        question: bytes | None = None,
        content: Path | None = None,
    ) -> AsyncIterator[tuple[aiohttp.ClientResponse, _Link]]:
        """Yields the answer, and the link that gave it. A redirected POST stays one, as in git-lfs."""
        timeout = aiohttp.ClientTimeout(sock_connect=self._timeout_seconds, sock_read=self._timeout_seconds)
        for _ in range(MOST_REDIRECTS):
            # A signed link must go out exactly as it came.
            url = URL(link.href, encoded=True)
            settings = await self._settings_for(url)
            own = {name.title(): value for name, value in (link.header or {}).items()}
            # The client chooses how to frame a body. It closes the file.
            own.pop("Transfer-Encoding", None)
            async with session.request(
                method,
                url,
                headers=settings.headers | (_MEDIA if question else {}) | own,
                data=content.open("rb") if content else question,
                allow_redirects=False,
                proxy=settings.proxy,
                ssl=settings.tls,
                timeout=timeout,
            ) as response:
                if response.status not in _REDIRECTS or "Location" not in response.headers:
                    yield response, link
                    return
                target = url.join(URL(response.headers["Location"], encoded=True))
            if target.scheme not in ("https", url.scheme):
                raise Refused(f"{self.address} redirects from {url.scheme} to {target.scheme}")
            if host_of(target) == host_of(url):
                link = _Link(str(target), link.header)
            else:
                # Storage wants no login beside its signed link.
                link = _Link(str(target), await self._login(self._at(target), target) if question else None)
        raise Refused(f"{self.address} redirects without end")

    async def _settings_for(self, url: URL) -> HttpSettings:
        """The objects of one folder share a look at git's settings."""
        if (folder := url.parent) not in self._settings:
            reading = HttpSettings.read(self._git_dir, url, trusted=self._is_trusted(url))
            self._settings[folder] = asyncio.ensure_future(reading)
        return await self._settings[folder]

    def _is_trusted(self, url: URL) -> bool:
        """The web side of a trusted host is trusted too."""
        own = self.address.url
        return bool(own and self.address.trusted and host_of(own) == host_of(url)) or self._at(url).trusted

    def _at(self, url: URL) -> Address:
        try:
            return self._addresses.at(str(url.origin()))
        except Unbuildable:
            raise Damaged("it gave a link that is not a web address") from None

    async def _endpoint(self, operation: _Operation) -> _Link:
        address, told = await self.address.rewritten(self._git_dir), _Link()
        assert address.url
        if address.url.scheme == "ssh":
            if (told := await self._ask_over_ssh(address, operation)).href:
                return told
            address = self._addresses.over_the_web(address.url)
        url = URL(sign_in(address.text).url).with_user(None)
        url = url.with_scheme("https") if url.scheme == "git" else url
        href = str(url).rstrip("/")
        if not self._is_endpoint:
            href = href.removesuffix(".git") + ".git/info/lfs"
        return _Link(href, told.header or await self._login(address, url))

    async def _login(self, address: Address, url: URL) -> dict[str, str] | None:
        """Git knows the account's credential helpers, and the password in the address."""
        given = sign_in(address.text)
        if address.trusted and given.password is None and (login := _netrc_login(url, given.user)):
            return _basic(login)
        asked = f"url={url.origin()}{url.raw_path}\n".encode()
        with contextlib.suppress(GitFailed):
            known = await self._git(address, "credential", "fill", stdin=asked)
            fields = dict(line.split(b"=", 1) for line in known.splitlines())
            return _basic(b"%s:%s" % (fields[b"username"], fields[b"password"]))
        return None

    async def _ask_over_ssh(self, address: Address, operation: _Operation) -> _Link:
        """The link has no address if the host names none, or lacks the command."""
        url = address.url
        assert url
        path = url.path if "://" in address.text else address.text.rpartition(":")[2]
        port = ["-p", str(url.explicit_port)] if url.explicit_port else []
        host = f"{url.user}@{url.host}" if url.user else str(url.host)
        # As an alias, ssh runs with git's deadline, and as git would choose it.
        ssh = 'alias.ssh=!eval "${GIT_SSH_COMMAND:-$(git config core.sshCommand || echo "${GIT_SSH:-ssh}")}"'
        words = [*port, "--", host, shlex.join(["git-lfs-authenticate", path, operation])]
        try:
            told = await self._git(address, "-c", ssh, "ssh", shlex.join(words))
        except GitFailed as error:
            if error.exit_status == 127 or re.search(r"git-lfs-authenticate: .*not found", str(error)):
                return _Link()
            raise
        return msgspec.json.decode(told, type=_Link)

    async def _git(self, address: Address, *arguments: str, stdin: bytes = b"") -> bytes:
        env = await address.environment(self._git_dir)
        return await git(self._git_dir, *arguments, stdin=stdin, env=env, timeout=self._timeout_seconds)


def _basic(login: bytes) -> dict[str, str]:
    return {"Authorization": f"Basic {base64.b64encode(login).decode()}"}


def _netrc_login(url: URL, user: str | None) -> bytes | None:
    """Git and git-lfs both look there before they ask a helper, but `git credential` does not."""
    with contextlib.suppress(OSError, UnicodeError, netrc.NetrcParseError):
        entry = netrc.netrc(Path.home() / ".netrc").authenticators(url.host or "")
        if entry and user in (None, entry[0]):
            return f"{entry[0]}:{entry[2]}".encode()
    return None
