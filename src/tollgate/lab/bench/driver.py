"""The load driver: it plays a workload's people through the API, and writes down all that they see."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Literal

import msgspec

from tollgate.api.client import Client, Reply
from tollgate.audit.evidence import Event, Exchange, read_events
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.lab.bench.clock import Clock
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.workload import Approve, OutsidePush, Quarantine, Withdraw, file_path

POLL_SECONDS = 0.1
READERS = 32
# Each has a connection. With many more, this process does little but connect. The wait counts as the gate's.
MOST_OPEN_REQUESTS = 1000
# A coordinator that takes longer than this over its status is asked again.
STATUS_SECONDS = 2.0
# Long enough for the lease of a worker that never heard that its build ended.
RELEASE_SECONDS = 30.0
# The run is given up once its script is over and nothing has ended for this many seconds plus runs.
STALL_SECONDS, STALL_RUNS = 120.0, 12
AFTER_A_VERDICT = ("partner", "rebuild", "proof", "proof_control")
UNREAD = ("origin", "main_unread", "rereading_main")

Action = Literal["approve", "withdraw", "promote", "read"]
Connect = Callable[[Sequence[str], float], Client]


class Driver:
    def __init__(
        self,
        repository: Repository,
        origin: str,
        urls: Sequence[str],
        connect: Connect,
        note: Callable[[str], None],
    ) -> None:
        self._workload = repository.workload
        self._repository = repository
        self._origin = origin
        self._urls = urls
        self._connect = connect
        self._note = note
        self._client = connect(urls, math.inf)
        self._pushing, self._open_requests = asyncio.Lock(), asyncio.Semaphore(MOST_OPEN_REQUESTS)
        # The gate's id for each approval, or None if it was refused.
        self._ids = {each.id: asyncio.Future[int | None]() for each in self._workload.approvals}
        self.exchanges: list[Exchange] = []
        self.events: list[Event] = []
        # When each of `events` first reached us, in the workload's seconds.
        self.seen_at: list[float] = []
        # The monotonic times at which a leader answered, each with its epoch.
        self.led_at: list[tuple[float, int]] = []
        self.status: dict[str, Any] = {}
        self.policy = "unknown"
        # The live builds that may outlast the queue: searches for a partner.
        self._probes: set[int] = set()
        self._lacks_origin = False
        # Without this wait, which may take hours of the workload, their workers count as leaked.
        self.waits_for_probes = True

    async def close(self) -> None:
        await self._client.close()

    async def play(self, clock: Clock, beside: Coroutine[Any, Any, None] | None = None) -> None:
        """Returns when the script and `beside` are over and the queue is empty, or the gate has stalled."""
        async with asyncio.TaskGroup() as group:
            watchers = [self._follow_record(clock), self._play_admin(), *map(self._watch, self._urls)]
            tasks = [group.create_task(watcher) for watcher in watchers]
            people = group.create_task(self._play_people(clock))
            if beside:
                await beside
            await clock.until(max((event.at for event in self._workload.events), default=0))
            if not await self._drained(people, clock):
                self._note(f"gave up with {self.status.get('queued')} queued: {self.status.get('paused')}")
            await self._until(lambda: not self.status.get("pending_verdicts"), self._stall_seconds(clock))
            # An origin may come back with an older disk, and the record explains that only once it is read.
            await self._until(lambda: not self._lacks_origin, self._stall_seconds(clock))
            if self.waits_for_probes:
                await self._released(clock)
            for task in (people, *tasks):
                task.cancel()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(STALL_SECONDS):
                await self._catch_up(clock)
                await self._read_back()

    @property
    def busy_workers(self) -> int:
        return int(self.status["workers"]["busy"]) if self.status else 0

    @property
    def ids(self) -> dict[str, int]:
        """Of the approvals that were acknowledged."""
        known = {name: id.result() for name, id in self._ids.items() if id.done() and not id.cancelled()}
        return {name: id for name, id in known.items() if id is not None}

    def _stall_seconds(self, clock: Clock) -> float:
        return STALL_SECONDS + STALL_RUNS * self._workload.header.run_seconds / clock.speed

    async def _drained(self, people: asyncio.Task[None], clock: Clock) -> bool:
        patience = self._stall_seconds(clock)
        if not (await asyncio.wait([people], timeout=patience))[0]:
            return False
        # Only a status that was asked for after the last acknowledgement counts.
        self.status, queued = {}, None
        while queued != 0:
            if not await self._until(lambda was=queued: self.status.get("queued", was) != was, patience):
                return False
            queued = self.status["queued"]
            if queued == 0:
                queued = (await self._client.get("/v1/status"))["queued"]
        return True

    async def _released(self, clock: Clock) -> None:
        """A worker has leaked only if it is still busy some time after the last probe has ended."""
        while await self._until(lambda: not self._probes, self._stall_seconds(clock)):
            await self._until(lambda: bool(self._probes) or not self.busy_workers, RELEASE_SECONDS)
            if not self._probes:
                return

    async def _until(self, condition: Callable[..., bool], seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not condition() and time.monotonic() < deadline:
            await asyncio.sleep(POLL_SECONDS)
        return condition()

    async def _play_people(self, clock: Clock) -> None:
        async with asyncio.TaskGroup() as group:
            for event in self._workload.events:
                if event.at > clock.now():
                    await clock.until(event.at)
                match event:
                    case Approve():
                        group.create_task(self._approve(event))
                    case Withdraw():
                        group.create_task(self._withdraw(event))
                    case OutsidePush():
                        group.create_task(self._push(event))
                    case Quarantine():
                        group.create_task(self._quarantine(event, clock))

    async def _approve(self, approval: Approve) -> None:
        name = approval.id
        body: dict[str, Any] = {"commit": self._repository.commits[name], "key": name, "title": name}
        body["author"] = approval.author
        if approval.after and (parent := await self._ids[approval.after]):
            body["after"] = parent
        exchange = await self._send("approve", name, "POST", "/v1/changes", body)
        if not exchange.done:
            self._note(f"{name} was refused: {exchange.reply.get('error')}")
        self._ids[name].set_result(exchange.reply["id"] if exchange.done else None)

    async def _withdraw(self, withdrawal: Withdraw) -> None:
        if id := await self._ids[withdrawal.id]:
            await self._send("withdraw", withdrawal.id, "DELETE", f"/v1/changes/{id}")

    async def _push(self, push: OutsidePush) -> None:
        sent_at, commit = time.monotonic(), None
        async with self._pushing:
            while not commit:
                try:
                    commit = await asyncio.to_thread(self._repository.push_past_the_gate, self._origin, push)
                except TollgateError:  # The origin is down, or the gate moved main first.
                    await asyncio.sleep(POLL_SECONDS)
        self._record("push", push.id, sent_at, {"commit": commit}, 200, {})
        self._note(f"{push.id} was pushed past the gate")

    async def _quarantine(self, event: Quarantine, clock: Clock) -> None:
        until, files = time.time() + event.seconds / clock.speed, [file_path(*event.file)]
        body = {"test": event.test, "reason": "the workload says so", "until": until, "files": files}
        reply = await self._client.request("POST", "/v1/quarantine", body)
        self._note(f"{event.test} is quarantined" if reply.status == 200 else reply.error)

    async def _play_admin(self) -> None:
        promoted = None
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if (fix := self.status.get("likely_fix")) and fix != promoted:
                name = next((name for name, id in self.ids.items() if id == fix), str(fix))
                self._note(f"main is red: promoting {name}")
                await self._send("promote", name, "POST", f"/v1/changes/{fix}/promote", {})
            promoted = fix

    async def _read_back(self) -> None:
        unread = iter(self.ids.items())

        async def read() -> None:
            for name, id in unread:
                await self._send("read", name, "GET", f"/v1/changes/{id}")

        await asyncio.gather(*(read() for _ in range(READERS)))

    async def _send(
        self, action: Action, name: str, method: str, path: str, body: dict[str, Any] | None = None
    ) -> Exchange:
        sent_at, attempts = time.monotonic(), []

        def record(reply: Reply) -> None:
            try:
                answer = msgspec.json.decode(reply.body, type=dict[str, Any])
            except msgspec.DecodeError:
                answer = {"error": reply.error}
            attempts.append(self._record(action, name, sent_at, body or {}, reply.status, answer))

        async with self._open_requests:
            await self._client.request(method, path, body, on_attempt=record)
        return attempts[-1]

    def _record(
        self,
        action: Action | Literal["push"],
        name: str,
        sent_at: float,
        request: dict[str, Any],
        status: int,
        reply: dict[str, Any],
    ) -> Exchange:
        exchange = Exchange(
            action=action,
            name=name,
            sent_at=sent_at,
            answered_at=time.monotonic(),
            request=request,
            status=status,
            reply=reply,
        )
        self.exchanges.append(exchange)
        return exchange

    async def _follow_record(self, clock: Clock) -> None:
        """Reads as it goes, since the gate trims its record."""
        while True:
            await self._catch_up(clock)
            await asyncio.sleep(POLL_SECONDS)

    async def _catch_up(self, clock: Clock) -> None:
        async for page in read_events(self._client, self.events[-1]["index"] if self.events else 0):
            self.events += page
            self.seen_at += [clock.now()] * len(page)
            for event in page:
                if event["type"] == "planned" and event.get("purpose") in AFTER_A_VERDICT:
                    self._probes.add(event["build"])
                elif event["type"] == "build_ended":
                    self._probes.discard(event["build"])
                elif event["type"] == "pause_changed":
                    self._lacks_origin = any(each["kind"] in UNREAD for each in event.get("holding") or ())

    async def _watch(self, url: str) -> None:
        async with self._connect([url], 0) as client:
            while True:
                with contextlib.suppress(Unavailable, TimeoutError):
                    async with asyncio.timeout(STATUS_SECONDS):
                        status = await client.get("/v1/status")
                    if status["leader"]:
                        self.status, self.policy = status, status["policy"]
                        self.led_at.append((time.monotonic(), status["epoch"]))
                await asyncio.sleep(POLL_SECONDS * len(self._urls))
