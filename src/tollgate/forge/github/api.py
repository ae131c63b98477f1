"""Calls to GitHub's REST and GraphQL APIs, as the App's installation on the repository."""

import contextlib
from collections.abc import AsyncIterator, Iterator
from typing import Any, Literal, TypeVar

import aiohttp
import gidgethub
import msgspec

from tollgate.base.config import GitHub, Security
from tollgate.forge.github.app import App
from tollgate.forge.github.client import Client
from tollgate.forge.github.limits import Need, Resource
from tollgate.forge.interface import ForgeError, ForgeRefused

T = TypeVar("T")

MOST_PAGES = 200
MOST_KEPT_REPLIES = 5000


class GitHubApi:
    def __init__(self, settings: GitHub, security: Security, session: aiohttp.ClientSession) -> None:
        self.client, self.app = Client(settings, security, session), App(settings, security)
        self.limits = self.client.limits
        self.repo = f"/repos/{settings.repo}"
        self._owner, self._name = settings.repo.split("/")

    async def find(self, path: str, kind: type[T], *, or_forbidden: bool = False) -> T | None:
        """None if there is no such thing."""
        if len(self.client.replies) > MOST_KEPT_REPLIES:
            self.client.replies.clear()
        try:
            async with self._calling(f"GET {path}", "core"):
                return msgspec.convert(await self.client.getitem(path), kind)
        except ForgeRefused as error:
            if error.code != 404 and not (error.code == 403 and or_forbidden):
                raise
        return None

    async def all(self, path: str, kind: type[list[T]]) -> list[T]:
        async with self._calling(f"GET {path}", "core"):
            return msgspec.convert([each async for each in self.client.getiter(f"{path}?per_page=100")], kind)

    async def send(
        self, method: Literal["POST", "PATCH"], path: str, body: object, need: Need = Need.VITAL
    ) -> Any:
        """Every POST counts as a created item, since GitHub does not say which of them do."""
        async with self._calling(f"{method} {path}", "core", need, writes=True, creates=method == "POST"):
            return await (self.client.post if method == "POST" else self.client.patch)(path, data=body)

    async def as_app(self, path: str, kind: type[T], change: object = None) -> T:
        with self.client.explaining(path):
            proof = self.app.proof()
            call = (
                self.client.patch(path, data=change, jwt=proof)
                if change
                else self.client.getitem(path, jwt=proof)
            )
            return msgspec.convert(await call, kind)

    async def query(self, text: str, kind: type[T], **variables: object) -> T:
        """What the query gives under `repository`, with every page of its lists.

        A list is read to its end if it asks for `pageInfo`. Its cursor goes in the variable of its own name.
        """
        whole = page = await self._page(text, variables)
        for _ in range(MOST_PAGES):
            lists = {name: each["pageInfo"] for name, each in _lists(page)}
            if not any(info["hasNextPage"] for info in lists.values()):
                with self.client.explaining("a query"):
                    return msgspec.convert(whole, kind)
            variables |= {name: info["endCursor"] for name, info in lists.items() if info["endCursor"]}
            page = await self._page(text, variables)
            if _without_lists(page) != _without_lists(whole):
                raise ForgeError("a pull request changed while the gate was reading it")
            for (_, first), (_, more) in zip(_lists(whole), _lists(page), strict=True):
                first["nodes"] += more["nodes"]
        raise ForgeError("one of GitHub's lists does not end")

    async def _page(self, text: str, variables: dict[str, Any]) -> Any:
        async with self._calling("a query", "graphql"):
            try:
                data = await self.client.graphql(
                    text, endpoint=self.client.graphql_url, owner=self._owner, name=self._name, **variables
                )
            except gidgethub.QueryError as error:
                # Any other error leaves a null, which must not pass for "no rule" or "deleted".
                gone = {"type": "NOT_FOUND", "path": ["repository", "pullRequest"]}
                if not all(gone.items() <= each.items() for each in error.response["errors"]):
                    raise
                data = error.response["data"]
        return data["repository"]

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
    if isinstance(value, dict):
        if "pageInfo" in value:
            yield name, value
        else:
            for key, inner in value.items():
                yield from _lists(inner, key)


def _without_lists(value: Any) -> Any:
    if not isinstance(value, dict):
        return value
    return None if "pageInfo" in value else {key: _without_lists(inner) for key, inner in value.items()}
