"""A guard's line to its own etcd: requests passed on, health, and maintenance of the file's size."""

import asyncio
import contextlib
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from tollgate.store.etcd import DUMP_PAGE_SECONDS, Begun, MemberError, ask, require_success
from tollgate.store.guard.peers import Status
from tollgate.store.guard.process import CLIENT_SOCKET
from tollgate.store.layout import BARRIER

T = TypeVar("T")

# With this, etcd refuses a request at once when it knows no leader.
NEEDS_LEADER = {"Grpc-Metadata-hasleader": "true"}
OWN = "etcd"
HEALTH_SECONDS = 2.0
UPKEEP_SECONDS = 600.0


class Alarm(msgspec.Struct):
    member: str = msgspec.field(name="memberID")


class Alarms(msgspec.Struct):
    alarms: list[Alarm] = []


class Gateway:
    def __init__(self) -> None:
        self._session = aiohttp.ClientSession(
            "http://etcd",
            connector=aiohttp.UnixConnector(CLIENT_SOCKET, limit=0),
            timeout=aiohttp.ClientTimeout(total=None),
        )

    async def forward(self, path: str, body: bytes) -> web.Response:
        try:
            async with (
                asyncio.timeout(DUMP_PAGE_SECONDS),
                self._session.post(path, data=body, headers=NEEDS_LEADER) as response,
            ):
                data = await response.read()
            require_success(response.status, data)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError):
            raise MemberError("its etcd does not answer") from None
        return web.Response(body=data, content_type="application/json")

    async def status_with_quorum(self) -> Status | None:
        try:
            await self.ask(OWN, "/v3/kv/range", {"key": BARRIER}, object, HEALTH_SECONDS)
            return await self.ask(OWN, "/v3/maintenance/status", {}, Status, HEALTH_SECONDS)
        except MemberError:
            return None

    async def shrink(self, status: Status) -> Status:
        """Drops the history and rewrites the file. The member serves nothing meanwhile."""
        request = {"revision": status.header.revision, "physical": True}
        # Refused if another member asked first.
        with contextlib.suppress(MemberError):
            await self.ask(OWN, "/v3/kv/compaction", request, object, UPKEEP_SECONDS)
        await self.ask(OWN, "/v3/maintenance/defragment", {}, object, UPKEEP_SECONDS)
        return await self.ask(OWN, "/v3/maintenance/status", {}, Status, UPKEEP_SECONDS)

    async def clear_alarms(self) -> None:
        """Every member's, or a dead one's would stop the store. One that is still full raises it again."""
        path, kind = "/v3/maintenance/alarm", {"alarm": "NOSPACE"}
        for alarm in (await self.ask(OWN, path, kind | {"action": "GET"}, Alarms, HEALTH_SECONDS)).alarms:
            request = kind | {"action": "DEACTIVATE", "memberID": alarm.member}
            await self.ask(OWN, path, request, object, HEALTH_SECONDS)

    async def close(self) -> None:
        await self._session.close()

    async def ask(
        self, name: str, path: str, body: object, reply: type[T], seconds: float, begun: Begun = object
    ) -> T:
        return await ask(self._session, path, body, reply, seconds, NEEDS_LEADER, begun)
