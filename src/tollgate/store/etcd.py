"""The replicated backend: etcd's JSON gateway, reached through the guards of its three members."""

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import AsyncIterator, Callable, Collection, Mapping, Sequence
from typing import Protocol, TypeVar

import aiohttp
import msgspec

from tollgate.base.config import Security
from tollgate.runtime.net import client_session
from tollgate.runtime.tokens import Tokens
from tollgate.store.backend import EVERY_KEY, Row, Write, every_page, just_after
from tollgate.store.interface import StoreUnavailable, StoreUnreadable
from tollgate.store.layout import BARRIER

T = TypeVar("T")
# Called once the first bytes of an answer have come.
Begun = Callable[[], object]

# A request with no answer after this long is also sent to the next member. The first answer wins.
HEDGE_SECONDS = 0.5
RETRY_SECONDS = 0.03
# A request for more rows than this, or a scan, may be slow for its size. No member works on two copies of it.
FEW_ROWS = 4
# For an answer to begin, and then for each silence in it. So a long one may take as long as its link needs.
CALL_SECONDS = 4.0
# After a call that was this slow, the next has longer. On a distant link a new connection alone may take most
# of the time, and one that is given up is closed.
SLOW_SECONDS, EXTRA_SECONDS = 1.0, 4.0
# Nothing tells how far a write has come, so its time and its hedge grow with its size, as for this rate.
SLOW_BYTES_PER_SECOND = 32 * 2**10
# A large write waits longer for its answer, and so for its hedge: copies would slow a slow store further.
BULK_WRITE_SECONDS = 20.0
DUMP_PAGE_SECONDS = 60.0
NO_ANSWER = "no answer"
COMPACTED = "required revision has been compacted"
# Tells a guard that the other two members agree on a row that its own has differently.
OUTVOTED_PATH = "/guard/outvoted"


# The gateway omits false, zero and empty fields, and writes 64-bit integers as strings.
class Header(msgspec.Struct):
    revision: int = 0
    member_id: int = 0
    cluster_id: int = 0


class Pair(msgspec.Struct):
    key: bytes
    value: bytes = b""


class Reply(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)


Answer = TypeVar("Answer", bound=Reply)


class RangeReply(Reply):
    kvs: list[Pair] = []


class Outcome(msgspec.Struct):
    succeeded: bool = False


class Step(msgspec.Struct):
    response_txn: Outcome = msgspec.field(default_factory=Outcome)
    response_range: RangeReply = msgspec.field(default_factory=RangeReply)


class TxnReply(Reply):
    succeeded: bool = False
    responses: list[Step] = []


class Failure(msgspec.Struct):
    error: str = ""
    message: str = ""


class MemberError(Exception):
    """Why one member gave no answer."""


def require_success(status: int, data: bytes) -> None:
    if status != 200:
        failure = msgspec.json.decode(data, type=Failure)
        raise MemberError(failure.error or failure.message)


async def ask(
    session: aiohttp.ClientSession,
    url: str,
    body: object,
    reply: type[T],
    seconds: float,
    headers: Mapping[str, str],
    begun: Begun = object,
) -> T:
    """One request to one guard, or to an etcd. Its answer must begin within `seconds`."""
    parts = []
    try:
        async with (
            asyncio.timeout(seconds) as limit,
            session.post(url, data=msgspec.json.encode(body), headers=headers) as response,
        ):
            begun()
            async for part in response.content.iter_any():
                parts.append(part)
                limit.reschedule(asyncio.get_running_loop().time() + max(seconds, CALL_SECONDS))
        require_success(response.status, data := b"".join(parts))
        return msgspec.json.decode(data, type=reply, strict=False)
    except TimeoutError:
        raise MemberError(NO_ANSWER) from None
    except aiohttp.ClientSSLError as error:
        raise MemberError(f"TLS failed: {error.os_error}") from None
    except (aiohttp.ClientError, OSError):
        raise MemberError("can't be reached") from None
    except msgspec.DecodeError:
        raise MemberError("does not answer like a store member") from None


class Route(Protocol):
    """A way to reach etcd members by name."""

    async def ask(
        self, name: str, path: str, body: object, reply: type[T], seconds: float, begun: Begun = object
    ) -> T: ...

    async def close(self) -> None: ...


class Members:
    """Requests to the guards, by name."""

    def __init__(self, urls: Mapping[str, str], security: Security) -> None:
        self.urls = dict(urls)
        self.tokens = Tokens(security.tokens_dir)
        self.tokens.own("cluster")
        self.session = client_session(security.tls_ca)

    async def ask(
        self, name: str, path: str, body: object, reply: type[T], seconds: float, begun: Begun = object
    ) -> T:
        if self.session.closed:
            raise StoreUnavailable("the store is closed")
        headers = self.tokens.header("cluster")
        return await ask(self.session, self.urls[name] + path, body, reply, seconds, headers, begun)

    async def close(self) -> None:
        await self.session.close()


class EtcdBackend:
    def __init__(self, members: Route, names: Sequence[str]) -> None:
        self._members = members
        self._names = names
        # Whoever fails, is slow or is outvoted goes to the back.
        self._in_turn = list(names)
        # By cluster: the latest revision of any answer.
        self._revisions: dict[int, int] = {}
        self._was_slow = False

    async def get(self, keys: Sequence[bytes], *, is_small: bool = False) -> list[bytes | None]:
        # A transaction that only reads does not go through the log.
        def body(revision: int) -> object:
            return {"success": [{"request_range": {"key": key, "revision": revision}} for key in keys]}

        is_small = is_small or len(keys) <= FEW_ROWS
        return await self._read("/v3/kv/txn", body, TxnReply, _values, is_small=is_small)

    async def scan(
        self, start: bytes, end: bytes, limit: int, values: bool = True, *, is_bulk: bool = False
    ) -> list[Row]:
        body = {"key": start, "range_end": end, "limit": limit, "keys_only": not values}
        seconds = DUMP_PAGE_SECONDS if is_bulk else CALL_SECONDS
        return await self._read(
            "/v3/kv/range", lambda at: body | {"revision": at}, RangeReply, _rows, seconds
        )

    async def commit(self, write: Write) -> bool:
        seconds = BULK_WRITE_SECONDS if write.is_bulk else CALL_SECONDS
        seconds += sum(len(value) for _, value in write.put) / SLOW_BYTES_PER_SECOND
        reply = await self.call("/v3/kv/txn", _transaction(write), TxnReply, seconds)
        return reply.succeeded

    async def commit_each(self, writes: Sequence[Write]) -> list[bool]:
        """Takes small writes to different keys. Each is made or refused by itself."""
        body = {"success": [{"request_txn": _transaction(write)} for write in writes]}
        return [
            step.response_txn.succeeded for step in (await self.call("/v3/kv/txn", body, TxnReply)).responses
        ]

    async def dump(self, prefix: bytes = b"") -> AsyncIterator[list[Row]]:
        revision = (await self.call("/v3/kv/range", {"key": EVERY_KEY[0]}, RangeReply)).header.revision

        async def scan(start: bytes, end: bytes, limit: int) -> list[Row]:
            body = {"key": start, "range_end": end, "limit": limit, "revision": revision}
            return await self._read("/v3/kv/range", lambda _: body, RangeReply, _rows, DUMP_PAGE_SECONDS)

        async for page in every_page(scan, prefix):
            yield page

    async def close(self) -> None:
        await self._members.close()

    async def call(
        self, path: str, body: object, reply: type[Answer], seconds: float = CALL_SECONDS
    ) -> Answer:
        return (await self._first_answer((), path, body, reply, seconds, may_repeat=True))[1]

    async def _read(
        self,
        path: str,
        body: Callable[[int], object],
        reply: type[Answer],
        content: Callable[[Answer], T],
        seconds: float = CALL_SECONDS,
        *,
        is_small: bool = False,
    ) -> T:
        """What two members have at one revision. etcd keeps no checksums, so one may serve a damaged row."""
        answers: dict[str, T] = {}
        revision = 0
        while len(answers) < len(self._names):
            name, answer = await self._first_answer(
                answers, path, body(revision), reply, seconds, may_repeat=is_small
            )
            revision, found = revision or answer.header.revision, content(answer)
            if len(self._names) == 1 or found in answers.values():
                for odd in (other for other in answers if answers[other] != found):
                    await self._outvote(odd)
                return found
            answers[name] = found
        raise StoreUnreadable("no two members of the store have the same data: restore a backup")

    async def _outvote(self, name: str) -> None:
        self._send_back([name])
        with contextlib.suppress(MemberError):
            await self._members.ask(name, OUTVOTED_PATH, {}, object, HEDGE_SECONDS)

    def _send_back(self, names: Collection[str]) -> None:
        self._in_turn.sort(key=names.__contains__)

    async def _first_answer(
        self,
        besides: Collection[str],
        path: str,
        body: object,
        reply: type[Answer],
        seconds: float,
        *,
        may_repeat: bool,
    ) -> tuple[str, Answer]:
        """Asks members in turn for `seconds`. A slow one is not given up, as all may be that slow.

        Nor is one asked again while its answer is on the way, since copies would share a slow link.
        With `may_repeat`, a silent one is asked again: etcd drops requests when its leader changes.
        """
        names = [name for name in self._in_turn if name not in besides]
        reasons = {name: NO_ANSWER for name in self._names if name not in besides}
        hedge_seconds, turns = HEDGE_SECONDS * seconds / CALL_SECONDS, itertools.cycle(names)
        asked: dict[asyncio.Task[Answer], str] = {}
        answering, began = set[str](), time.monotonic()
        deadline = began + seconds + (EXTRA_SECONDS if self._was_slow else 0)
        try:
            while (left := deadline - time.monotonic()) > 0 or asked:
                if left > 0 and (name := next(turns)) not in answering:
                    begun = functools.partial(answering.add, name)
                    asked[asyncio.create_task(self._ask(name, path, body, reply, left, begun))] = name
                    if not may_repeat:
                        begun()
                done, _ = await asyncio.wait(asked, timeout=hedge_seconds, return_when="FIRST_COMPLETED")
                for task in done:
                    answering.discard(name := asked.pop(task))
                    if not isinstance(error := task.exception(), MemberError):
                        self._send_back(names[: names.index(name)])
                        return name, task.result()
                    if str(error) != NO_ANSWER:
                        reasons[name] = str(error)
                await asyncio.sleep(RETRY_SECONDS if done else 0)
        finally:
            self._was_slow = time.monotonic() - began > SLOW_SECONDS
            for task in asked:
                if not task.cancel() and not task.cancelled():
                    task.exception()
        details = "; ".join(f"{name}: {reason}" for name, reason in reasons.items())
        raise StoreUnavailable(f"no quorum of the store can serve ({details})")

    async def _ask(
        self, name: str, path: str, body: object, reply: type[Answer], seconds: float, begun: Begun
    ) -> Answer:
        """Before 3.4.42, 3.5.28 and 3.6.9, a member that was paused can answer a read from the past."""
        known = self._revisions.copy()
        try:
            answer = await self._members.ask(name, path, body, reply, seconds, begun)
        except MemberError as error:
            if COMPACTED in str(error):
                raise StoreUnavailable("etcd dropped the history that was being read: run it again") from None
            raise
        cluster, revision = answer.header.cluster_id, answer.header.revision
        if revision < known.get(cluster, 0):
            raise MemberError("is behind an earlier answer")
        self._revisions[cluster] = max(revision, self._revisions.get(cluster, 0))
        return answer


def _transaction(write: Write) -> object:
    compare = [
        {"key": key, "target": "VERSION", "version": 0}
        if value is None
        else {"key": key, "target": "VALUE", "value": value}
        for key, value in write.expect
    ]
    # With nothing to write, etcd would check `compare` by a read, which may be stale (see `_ask`).
    spans = write.delete if write.put or write.delete else [(BARRIER, just_after(BARRIER))]
    deletes = [{"request_delete_range": {"key": start, "range_end": end}} for start, end in spans]
    puts = [{"request_put": {"key": key, "value": value}} for key, value in write.put]
    return {"compare": compare, "success": deletes + puts}


def _rows(reply: RangeReply) -> list[Row]:
    return [(pair.key, pair.value) for pair in reply.kvs]


def _values(reply: TxnReply) -> list[bytes | None]:
    return [kvs[0].value if (kvs := step.response_range.kvs) else None for step in reply.responses]
