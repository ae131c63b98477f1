"""Real leaders in one process, on a real SQLite store and a real git origin. Only the workers are fake.

Every write to the store and every push passes a checkpoint, where a test can stop the leader.
"""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from typing import Any, TypeVar
from unittest import mock

import msgspec

from tests.git.rig import PINS, Host
from tollgate.api.schemas import ApprovalRequest, ChangeView
from tollgate.audit.checks import audit
from tollgate.audit.evidence import Evidence
from tollgate.audit.shell import Git
from tollgate.base.config import Cluster, Config, Job, Queue, Repo
from tollgate.base.errors import Unavailable
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.leadership.leader import Leader
from tollgate.coordinator.leadership.metrics import Metrics
from tollgate.coordinator.merging.dispatcher import WorkerExecutor
from tollgate.coordinator.restore.standing import Foreign
from tollgate.coordinator.storage.moved_rows import MovedRows
from tollgate.coordinator.storage.snapshots import load_state
from tollgate.core.model import Seat, ShardResult
from tollgate.core.records import AppealDropped
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.archive_ref import ArchiveRef
from tollgate.runtime.disk_watch import DiskWatch
from tollgate.runtime.net import client_session
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens, create_tokens
from tollgate.store.connect import open_store
from tollgate.store.interface import Store, StoreUnavailable, Term

T = TypeVar("T")
PATIENCE_SECONDS = 60
STEPS = (
    "push pin",
    "store approved",
    "store withdrawn",
    "push unpin",
    "store planned",
    "store assembled",
    "dispatch",
    "store started",
    "store shard_ended",
    "store landing_intended",
    "push main",
    "store landed",
    "store rejected",
)
POINTS = [f"{when} {step}" for step in STEPS for when in ("before", "after")]


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(PATIENCE_SECONDS):
        while not condition():
            await asyncio.sleep(0.01)


async def loop_runs_dry() -> None:
    """Lets all happen that needs no timer, store or git, however slow the machine is."""
    for _ in range(100):
        await asyncio.sleep(0)


@dataclass
class Trap:
    """`point` is such as "before store approved" or "after push main"."""

    point: str
    # With an error, the call raises it. Without, the whole leader freezes.
    error: Exception | None = None
    # Only this call hangs, and the rest of the leader runs on.
    alone: bool = False
    sprung: bool = False
    # Lets the trapped call alone go on, while the rest of the leader stays frozen.
    go_on: asyncio.Event = field(default_factory=asyncio.Event)


class Checkpoints:
    def __init__(self) -> None:
        self.traps: list[Trap] = []
        self.awake = asyncio.Event()
        self.awake.set()
        self.quorum = True
        self.tried, self.done = Counter[str](), Counter[str]()
        # Every point that the leader has reached, and "effect KIND" for each effect that it has let out.
        self.order: list[str] = []
        self.reads_of_origin = 0
        # The tasks that wait for the store, each by its coroutine's name, such as "Lander.run".
        self.waiting = Counter[str]()

    def watch(self, leader: Leader) -> None:
        stored, act = leader.engine.stored, leader._act

        async def counted_stored() -> None:
            self.waiting[name := asyncio.current_task().get_coro().__qualname__] += 1
            try:
                await stored()
            finally:
                self.waiting[name] -= 1

        def listed_act(records: Any, effects: Any) -> None:
            self.order += [f"effect {type(effect).__name__}" for effect in effects]
            act(records, effects)

        leader.engine.stored, leader._act = counted_stored, listed_act

    def in_order(self, *points: str) -> bool:
        """Whether each was first reached after the one before it."""
        places = list(map(self.order.index, points))
        return places == sorted(places)

    async def lander_has_had_its_turn(self) -> None:
        """Returns once it has begun and ended a whole turn since the call, or has begun to push main."""
        enough = self.reads_of_origin + 2
        await until(lambda: self.reads_of_origin >= enough or "before push main" in self.order)

    async def around(self, steps: Iterable[str], call: Callable[[], Awaitable[T]]) -> T:
        steps = list(steps)
        await self._reach([f"before {step}" for step in steps])
        try:
            result = await call()
        except Unavailable:
            self.tried.update(steps)
            await self.awake.wait()
            raise
        self.tried.update(steps)
        self.done.update(steps)
        await self._reach([f"after {step}" for step in steps])
        return result

    async def _reach(self, points: list[str]) -> None:
        await self.awake.wait()
        self.order += points
        for trap in self.traps:
            if trap.point in points and not trap.sprung:
                trap.sprung = True
                if trap.error:
                    raise trap.error
                if trap.alone:
                    await trap.go_on.wait()
                else:
                    self.awake.clear()
                    await race(self.awake.wait(), trap.go_on.wait())


class WatchedStore:
    def __init__(self, store: Store, checkpoints: Checkpoints) -> None:
        self._store, self._checkpoints, self.rows = store, checkpoints, store.rows

    def __getattr__(self, name: str) -> Callable[..., Awaitable[Any]]:
        async def call(*arguments: Any) -> Any:
            if not self._checkpoints.quorum:
                raise StoreUnavailable("no quorum")
            records = map(msgspec.json.decode, arguments[2]) if name == "append" else ()
            steps = [name, *(f"store {record['type']}" for record in records)]
            return await self._checkpoints.around(steps, lambda: getattr(self._store, name)(*arguments))

        return call


class WatchedMirror(Mirror):
    checkpoints: Checkpoints

    async def refresh(self, **options: Any) -> Any:
        """A frozen leader does not see its successor's fence, and so goes on to try its push."""
        main = await super().refresh(**options)
        await self.checkpoints.awake.wait()
        self.checkpoints.reads_of_origin += 1
        return main

    async def push(self, *arguments: str) -> None:
        refspecs = " ".join(each for each in arguments if not each.startswith("--"))
        marks = {"check": ["/check/"], "main": [f":{self.branch}"], "move": [":refs/tollgate/fence"]}
        marks |= {"lost": ["/@lost/"]}
        marks |= {"unpin": [self.fence_ref, self.pins_folder]}
        marks |= {"fence": [self.fence_ref], "pin": [self.pins_folder], "block": [":refs/tollgate/pins"]}
        marks |= {"ci": ["/tollgate-ci/"]}
        kind = next(kind for kind, each in marks.items() if all(mark in refspecs for mark in each))
        await self.checkpoints.around([f"push {kind}"], lambda: Mirror.push(self, *arguments))


@dataclass
class Farm:
    """Workers that outlive leaders. A tree fails if it has a file whose name holds "broken"."""

    # By build: its tree, and whether that passes.
    running: dict[int, tuple[str, bool]] = field(default_factory=dict)
    starts: Counter[int] = field(default_factory=Counter)
    # By build, the tests that it was told to excuse.
    quarantined: dict[int, tuple[str, ...]] = field(default_factory=dict)
    # While set, no job ends.
    held: bool = False
    # The same for the rebuilds of failed trees alone. Once the farm is mended, every tree passes.
    holds_rebuilds: bool = False
    is_mended: bool = False
    # If it is set, only so many more builds end that run as main's do. Three meet only the short rule.
    controls_left: int | None = None
    # These builds fail in any case.
    struck: set[int] = field(default_factory=set)
    # Each is asked of one build: whether it fails for no reason, and whether it runs a little longer.
    flakes: Callable[[], bool] = bool
    lingers: Callable[[], bool] = bool
    epoch: int = 0


class FakePool:
    live, busy, notices, knows_all_machines = 20, 0, (), True
    start, why_no_tries = WorkerExecutor.start, None

    def __init__(self, farm: Farm, mirror: Mirror, checkpoints: Checkpoints, *arguments: Any) -> None:
        self._farm, self._mirror, self._checkpoints = farm, mirror, checkpoints
        *_, term, self._listener, self._publisher, self._require_main = arguments
        self._epoch = term.epoch
        self._orders: dict[int, str] = {}

    def adopt(self, builds: Iterable[Any]) -> None:
        live, farm = {build.id for build in builds}, self._farm
        farm.epoch, farm.running = self._epoch, {id: run for id, run in farm.running.items() if id in live}

    def set_drained(self, machines: set[str]) -> None:
        pass

    def summary(self) -> list[Any]:
        return [SimpleNamespace(name=f"machine-{number}") for number in range(4)]

    def dispatch(self, dispatch: Any, ticket: object) -> None:
        self._orders[dispatch.build] = dispatch.tree
        self._farm.quarantined[dispatch.build] = dispatch.quarantined

    def release(self, build: int) -> None:
        self._orders.pop(build, None)
        if self._epoch == self._farm.epoch:
            self._farm.running.pop(build, None)

    async def run(self) -> None:
        self._listener.pool_changed(self.live, 4)
        while True:
            await asyncio.sleep(0.02)
            for build, tree in list(self._orders.items()):
                passes = b"broken" not in await self._mirror.git("ls-tree", "-r", "--name-only", tree)
                await self._checkpoints.around(["dispatch"], lambda: self._start(build, tree, passes))  # noqa: B023
            # An old leader hears the workers too, which a cell would prevent.
            await self._checkpoints.awake.wait()
            for build, (tree, passes) in self._farm.running.items():
                self._report(build, tree, passes)

    async def _start(self, build: int, tree: str, passes: bool) -> None:
        farm = self._farm
        if self._orders.pop(build, None) and self._epoch == farm.epoch and build not in farm.running:
            farm.running[build] = (tree, passes and not farm.flakes())
            farm.starts[build] += 1

    def _is_rebuild(self, id: int) -> bool:
        build = self._listener._engine.state.builds.get(id)
        return bool(build and build.purpose == "rebuild")

    def _is_one_too_many(self, id: int) -> bool:
        left = self._farm.controls_left
        if left is None or self._listener._engine.state.builds[id].job_kind != "main":
            return False
        self._farm.controls_left = max(0, left - 1)
        return not left

    def _report(self, build: int, tree: str, passes: bool) -> None:
        farm, seat = self._farm, Seat(f"worker-{build}", f"machine-{build % 4}")
        outcome = "passed" if (passes or farm.is_mended) and build not in farm.struck else "failed"
        is_held = farm.held or (farm.holds_rebuilds and self._is_rebuild(build))
        if self._listener.build_started(build, [seat]) and not (
            is_held or farm.lingers() or self._is_one_too_many(build)
        ):
            result = ShardResult(shard=0, worker=seat.worker, tree=tree, outcome=outcome, seconds=1)
            self._listener.shard_ended(build, result)


@dataclass
class Service:
    """A leader's approvals, commands and queries under one name."""

    leader: Leader

    def __getattr__(self, name: str) -> Any:
        return next(getattr(part, name) for part in self.leader.service if hasattr(part, name))


@dataclass
class Coordinator:
    leader: Leader
    term: Term
    checkpoints: Checkpoints
    task: asyncio.Task[None]

    @property
    def service(self) -> Service:
        return Service(self.leader)

    def trap(self, point: str, *, alone: bool = False) -> Trap:
        self.checkpoints.traps.append(trap := Trap(point, alone=alone))
        return trap

    async def kill(self) -> None:
        self.task.cancel()
        await asyncio.wait([self.task])

    async def wake(self) -> None:
        """It goes on where it froze, and must find out that it no longer leads."""
        self.checkpoints.awake.set()
        with contextlib.suppress(Unavailable):
            await asyncio.wait_for(self.service.status(), PATIENCE_SECONDS)
            raise AssertionError("an old leader answered")
        await until(self.task.done)
        assert isinstance(self.task.exception(), Unavailable), self.task.exception()


def _confirm_restore(takeover: Takeover) -> None:
    succeed = takeover._succeed

    async def confirmed(foreign: Foreign) -> None:
        if foreign.is_copy and foreign.is_older:
            takeover.take_over()
        await succeed(foreign)

    takeover._succeed = confirmed


class Site:
    current: Coordinator
    store: Store
    moved: MovedRows

    def __init__(self, folder: Path, stack: contextlib.AsyncExitStack) -> None:
        self.folder, self._stack = folder, stack
        self.host, self.farm = Host(folder / "origin.git"), Farm()
        create_tokens(folder / "tokens")
        self.config = Config(
            repo=Repo(url=str(self.host.path), poll_seconds=0.2),
            jobs=(Job(command="test"),),
            queue=Queue(policy="classic"),
            cluster=Cluster(sqlite_file=str(folder / "store.sqlite")),
        )
        self._numbers = itertools.count(1)
        self._term: Term | None = None
        self.disk: Path | None = None
        # Whether the next leader was running, as a standby, while the origin still had its fence.
        self.was_standby = False
        # Whether an admin runs `take-over` just before a leader would be refused as a restored copy.
        self.confirms_restore = False
        self._standby: tuple[str, WatchedMirror] | None = None
        # Requests that a leader had not answered when it was replaced.
        self.unanswered: list[asyncio.Task[Any]] = []

    def configure(self, section: str, **values: Any) -> None:
        changed = msgspec.structs.replace(getattr(self.config, section), **values)
        self.config = msgspec.structs.replace(self.config, **{section: changed})

    async def elect(self, *traps: Trap, above_epoch: int = 0) -> Coordinator:
        """Ends the last lease, and starts a leader on an empty disk, but for `self.disk` if that is set."""
        if self._term:
            await self.store.resign(self._term)
        (name, mirror), self._standby = self._standby or await self._start_coordinator(), None
        checkpoints = Checkpoints()
        checkpoints.traps += traps
        moved = self.moved = MovedRows(ArchiveRef((self.disk or self.folder / name) / "archive.git", mirror))
        self._stack.push_async_callback(moved.close)
        store = self.store = await open_store(self.config, moved.read)
        self._stack.push_async_callback(store.close)
        mirror.checkpoints, merger = checkpoints, Merger(mirror)
        self._stack.push_async_callback(merger.close)
        term = self._term = await store.campaign(name, "http://unused", above_epoch)
        tokens, watched = Tokens(self.folder / "tokens"), WatchedStore(store, checkpoints)
        context = CoordinatorContext(
            self.config,
            self.disk or self.folder / name,
            tokens,
            await self._stack.enter_async_context(client_session()),
            watched,
            mirror,
            merger,
            Metrics(),
            DiskWatch(self.folder),
            moved,
        )
        state = await load_state(store)
        with mock.patch("tollgate.coordinator.leadership.leader.WorkerExecutor") as pool:
            pool.side_effect = lambda *arguments: FakePool(self.farm, mirror, checkpoints, *arguments)
            leader = Leader(context, term, state)
        checkpoints.watch(leader)
        if self.confirms_restore:
            _confirm_restore(leader._takeover)
        self.current = Coordinator(leader, term, checkpoints, asyncio.create_task(leader.run()))
        self._stack.push_async_callback(self.current.kill)
        return self.current

    async def start_standby(self) -> None:
        """The next leader fetches now."""
        self._standby = await self._start_coordinator()
        await Mirror.refresh(self._standby[1])

    async def _start_coordinator(self) -> tuple[str, WatchedMirror]:
        name = f"coordinator-{next(self._numbers)}"
        mirror = WatchedMirror(self.folder / name, self.config.repo)
        mirror.has_seen_fence = self.was_standby
        await mirror.open()
        self._stack.push_async_callback(mirror.close)
        return name, mirror

    async def use_store(self, path: Path) -> None:
        await self.current.kill()
        await self.store.resign(self.current.term)
        self.configure("cluster", sqlite_file=str(path))
        self._term, self.confirms_restore = None, False

    async def ask(self, request: Callable[[Service], Awaitable[T]]) -> T:
        """As a client does: the same request again, to whoever leads, until one of them answers."""
        async with asyncio.timeout(PATIENCE_SECONDS):
            while True:
                asked = self.current
                task = asyncio.ensure_future(request(asked.service))
                while not task.done() and asked is self.current:
                    await asyncio.wait([task], timeout=0.02)
                if not task.done():
                    self.unanswered.append(task)
                elif not isinstance(task.exception(), Unavailable):
                    return task.result()
                if asked.task.done() and not asked.task.cancelled() and asked is self.current:
                    raise AssertionError("the leader's term ended") from asked.task.exception()
                await asyncio.sleep(0.02)

    async def approve(self, commit: str, key: str | None = None, **more: Any) -> ChangeView:
        request = ApprovalRequest(commit=commit, key=key or commit, **more)
        return (await self.ask(lambda service: service.approve(request)))[0]

    async def change(self, id: int) -> ChangeView:
        return await self.ask(lambda service: service.change(id))

    async def verdict(self, id: int) -> ChangeView:
        async with asyncio.timeout(PATIENCE_SECONDS):
            while (change := await self.change(id)).state == "queued":
                await asyncio.sleep(0.02)
        return change

    def let_appeals_lapse(self) -> None:
        """As after some days, so that the archive can take the failed changes."""
        engine = self.current.leader.engine
        while id := next(iter(engine.state.appeals), None):
            engine.submit(lambda gate, now: gate.write(AppealDropped(now, id)))

    async def paused(self) -> str | None:
        return (await self.ask(lambda service: service.status())).paused

    async def events(self, kind: str | None = None) -> list[dict[str, Any]]:
        events: list[dict[str, Any]] = []
        while page := await self.store.read(events[-1]["index"] if events else 0, 5000):
            events += [{"index": index, **msgspec.json.decode(data)} for index, data in page]
        return [event for event in events if kind in (None, event["type"])]

    @property
    def pins(self) -> int:
        return len(self.host.pins())

    def titles(self) -> list[str]:
        """What each commit on main's first-parent line added, oldest first."""
        log = self.host.git(
            "log", "--first-parent", "-m", "--reverse", "--name-only", "--format=%x00", "main"
        )
        return ["".join(Path(path).stem for path in entry.split()) for entry in log.split("\0")[2:]]

    async def check(self) -> None:
        """The queue is empty, nothing is left held or pinned, and the audit finds no breach."""
        state = self.current.leader.engine.state
        await until(lambda: not (state.queue or self.farm.running or self.host.refs(PINS)))
        await self.paused()
        main = self.host.main
        _, findings = audit(Evidence(await self.events(), Git(self.host.path), main, main))
        assert not findings.breaches, findings.breaches


def lost_reply(step: str) -> Exception:
    return OriginDown("the reply was lost") if step.startswith("push") else StoreUnavailable("no answer")


@contextlib.asynccontextmanager
async def open_site(folder: Path) -> AsyncIterator[Site]:
    async with contextlib.AsyncExitStack() as stack:
        site = Site(folder, stack)
        yield site
        for task in site.unanswered:
            task.cancel()
        await asyncio.gather(*site.unanswered, return_exceptions=True)
