"""Calls to GitHub's REST and GraphQL APIs, as the App's installation on the repository."""

import contextlib
import string
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from typing import Any, Literal, NamedTuple, TypeVar

import aiohttp
import gidgethub
import msgspec

from tollgate.base.config import GitHub, Security
from tollgate.forge.github import wire
from tollgate.forge.github.app import App
from tollgate.forge.github.client import Client
from tollgate.forge.github.limits import Need, Resource
from tollgate.forge.interface import ForgeError, ForgeRefused

T = TypeVar("T")

MOST_PAGES = 200
MOST_KEPT_REPLIES = 5000


class Reply(NamedTuple):
    """What a query gives under `repository`, and the errors that have left nulls in it."""

    data: dict[str, Any]
    faults: list[wire.Fault]

    def part(self, name: str, kind: type[T]) -> T | None:
        try:
            return None if self.data[name] is None else msgspec.convert(self.data[name], kind)
        except msgspec.ValidationError as error:
            raise ForgeError(f"the reply to a query is not one that the gate knows: {error}") from None

    def faults_in(self, name: str) -> list[wire.Fault]:
        return [each for each in self.faults if each.path[1] == name]

    def require_whole(self, what: str) -> None:
        for fault in self.faults:
            raise ForgeError(f"GitHub does not show {what}: {fault.message}")


class GitHubApi:
    def __init__(self, settings: GitHub, security: Security, session: aiohttp.ClientSession) -> None:
        self.client, self.app = Client(settings, security, session), App(settings, security)
        self.limits, self.clock = self.client.limits, self.client.clock
        self.repo = f"/repos/{settings.repo}"
        self.owner, self._name = settings.repo.split("/")

    def is_own(self, repository: str) -> bool:
        return repository.casefold() == f"{self.owner}/{self._name}".casefold()

    async def permissions(self) -> dict[str, str]:
        return (await self.app.grant(self.client)).permissions

    async def get(self, path: str, kind: type[T]) -> T:
        if len(self.client.replies) > MOST_KEPT_REPLIES:
            self.client.replies.clear()
        async with self._calling(f"GET {path}", "core"):
            return msgspec.convert(await self.client.getitem(path), kind)

    async def find(self, path: str, kind: type[T], *, or_forbidden: bool = False) -> T | None:
        """None if there is no such thing."""
        # An outage may end between a refusal and the answer that confirms it.
        for _ in range(2):
            try:
                return await self.get(path, kind)
            except ForgeRefused as error:
                if error.code != 404 and not (error.code == 403 and or_forbidden):
                    raise
            # A proxy may answer 404 to everything while the server is down, and so does a lost installation.
            await self.get(self.repo, wire.Numbered)
        return None

    async def all(self, path: str, kind: type[list[T]], under: str | None = None) -> list[T]:
        """`under` names the list, where the reply is an object."""
        async with self._calling(f"GET {path}", "core"):
            items = self.client.getiter(
                f"{path}{'&' if '?' in path else '?'}per_page=100", iterable_key=under
            )
            return msgspec.convert([each async for each in items], kind)

    async def send(
        self, method: Literal["POST", "PATCH"], path: str, body: object, need: Need = Need.VITAL
    ) -> Any:
        """Every POST counts as a created item, since GitHub does not say which of them do."""
        async with self._calling(f"{method} {path}", "core", need, writes=True, creates=method == "POST"):
            return await (self.client.post if method == "POST" else self.client.patch)(path, data=body)

    async def order(self, path: str) -> None:
        """A POST that takes no body and creates nothing."""
        async with self._calling(f"POST {path}", "core", Need.PROGRESS, writes=True):
            await self.client.post(path, data=b"")

    async def delete(self, path: str) -> None:
        async with self._calling(f"DELETE {path}", "core", Need.VITAL, writes=True):
            await self.client.delete(path)

    async def as_app(self, path: str, kind: type[T], change: object = None) -> T:
        with self.client.explaining(path):
            proof = self.app.proof()
            call = (
                self.client.patch(path, data=change, jwt=proof)
                if change
                else self.client.getitem(path, jwt=proof)
            )
            return msgspec.convert(await call, kind)

    async def list_as_app(self, path: str, kind: type[T]) -> AsyncGenerator[T, None]:
        with self.client.explaining(path):
            async for each in self.client.getiter(path, jwt=self.app.proof()):
                yield msgspec.convert(each, kind)

    async def all_pages(self, text: str, most_pages: int = MOST_PAGES, /, **variables: object) -> Reply:
        """A list is read to its end if it asks for `pageInfo`. The cursor of `pull3.checks` is `$checks3`."""
        whole = page = await self.first_page(text, **variables)
        for _ in range(most_pages):
            cursors = {
                name + field.lstrip(string.ascii_letters): each["pageInfo"]
                for field, value in page.data.items()
                for name, each in _lists(value, field)
            }
            if not any(info["hasNextPage"] for info in cursors.values()):
                return whole
            variables |= {name: info["endCursor"] for name, info in cursors.items() if info["endCursor"]}
            page = await self.first_page(text, **variables)
            if _without_lists(page.data) != _without_lists(whole.data):
                raise ForgeError("a pull request changed while the gate was reading it")
            whole.faults.extend(each for each in page.faults if each not in whole.faults)
            for (_, first), (_, more) in zip(_lists(whole.data), _lists(page.data), strict=True):
                first["nodes"] += more["nodes"]
                first["pageInfo"] = more["pageInfo"]
        raise ForgeError("one of GitHub's lists does not end")

    async def first_page(self, text: str, **variables: Any) -> Reply:
        """Raises only if the whole query has failed."""
        async with self._calling("a query", "graphql"):
            try:
                data = await self.client.graphql(
                    text, endpoint=self.client.graphql_url, owner=self.owner, name=self._name, **variables
                )
                faults = []
            except gidgethub.QueryError as error:
                data = error.response.get("data")
                faults = msgspec.convert(error.response["errors"], list[wire.Fault])
                if not (data and data["repository"] and all(len(each.path) > 1 for each in faults)):
                    raise
            return Reply(msgspec.convert(data["repository"], dict[str, Any]), faults)

    @contextlib.asynccontextmanager
    async def _calling(
        self,
        call: str,
        resource: Resource,
        need: Need = Need.VITAL,
        *,
        writes: bool = False,
        creates: bool = False,
    ) -> AsyncIterator[None]:
        self.limits.admit(resource, need, writes=writes, creates=creates)
        self.client.oauth_token = (await self.app.grant(self.client)).token
        try:
            with self.client.explaining(call):
                yield
        except ForgeRefused as error:
            # The token was revoked.
            if error.code == 401:
                self.app.forget()
            raise


def _lists(value: Any, name: str = "") -> Iterator[tuple[str, Any]]:
    if isinstance(value, list):
        for inner in value:
            yield from _lists(inner)
    elif isinstance(value, dict) and "pageInfo" in value:
        yield name, value
    elif isinstance(value, dict):
        for key, inner in value.items():
            yield from _lists(inner, key)


def _without_lists(value: Any) -> Any:
    if isinstance(value, list):
        return [*map(_without_lists, value)]
    if not isinstance(value, dict):
        return value
    return ... if "pageInfo" in value else {key: _without_lists(inner) for key, inner in value.items()}
