"""The leader's one conversation with the origin: watch main, push landings, delete pins."""

import asyncio
import contextlib
import time

import structlog

from tollgate.config import Repo
from tollgate.coordinator.assembler import Assembler
from tollgate.coordinator.engine import Engine
from tollgate.coordinator.takeover import Takeover
from tollgate.core.model import Landing
from tollgate.errors import Conflict, TollgateError, Unavailable
from tollgate.git.inspection import Span
from tollgate.git.mirror import Main, Mirror
from tollgate.git.origin import Fenced, LandingStep, MainMoved, Origin, PushRefused

log = structlog.get_logger()

RETRY_SECONDS = 0.5
STUCK_SECONDS = 4.0
CONFIRM_SECONDS = 30.0
UNPIN_RETRY_SECONDS = 60.0
# Late pins are looked for this long into a term, and then ever more rarely.
FIRST_SWEEP_SECONDS = 15.0


class Lander:
    def __init__(
        self,
        repo: Repo,
        engine: Engine,
        mirror: Mirror,
        origin: Origin,
        assembler: Assembler,
        takeover: Takeover,
    ) -> None:
        self._repo, self._engine, self._gate, self._state = repo, engine, engine.gate, engine.state
        self._mirror, self._origin, self._assembler, self._takeover = mirror, origin, assembler, takeover
        self._pins = takeover.pins
        # Held while approvals are compared with main, so that none slips past a move of it.
        self.main_turn = asyncio.Lock()
        # Pulses when the outcome of a push becomes known.
        self.outcome_known = asyncio.Event()
        self._due = asyncio.Event()
        self._to_push: Landing | None = None
        self._unpin_at = 0.0
        # A landing counts as a read, since it succeeds only on the main that the gate knows.
        self._reads = self._last_heeded_read = 0
        self._main_heard = asyncio.Event()
        self._turn_began = time.monotonic()
        self._began, self._sweep_after = time.monotonic(), FIRST_SWEEP_SECONDS

    @property
    def is_stuck(self) -> bool:
        """A cut that drops packets gives no error until git's long timeout."""
        return time.monotonic() - self._turn_began > self._repo.poll_seconds + STUCK_SECONDS

    def push(self, landing: Landing) -> None:
        self._to_push = landing
        self._due.set()

    def read_main(self) -> None:
        self._due.set()

    async def run(self) -> None:
        while True:
            self._due.clear()
            self._turn_began = time.monotonic()
            try:
                await self._turn()
                pause = self._repo.poll_seconds
            except Fenced:
                raise
            except Unavailable as error:
                log.warning("trouble with the origin", error=str(error))
                self._gate.origin_failed(str(error))
                self._engine.stir()
                self._takeover.go_on_without_origin()
                pause = RETRY_SECONDS
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(pause):
                    await self._due.wait()

    async def _turn(self) -> None:
        if not self._takeover.done:
            await self._takeover.run(self._read)
            self._settled(reread=False)
        elif self._to_push:
            await self._land(self._to_push)
        else:
            await self._read()
            # A landing that this read has let go drops the ended pins too, and must not wait for that.
            if not (self._due.is_set() or self._state.landing):
                await self._sweep()
                await self._unpin_ended()

    async def confirm_main(self) -> None:
        """Returns once the gate knows of every push to main that was made before the call."""
        before = self._state.main
        tip = await self._mirror.peek_main()
        reads = self._reads
        try:
            async with asyncio.timeout(CONFIRM_SECONDS):
                while tip not in (before, self._state.main) and self._last_heeded_read <= reads:
                    if not self._state.landing:
                        self._due.set()
                    await self._main_heard.wait()
        except TimeoutError:
            raise Unavailable("main has moved, and is being read: try again") from None

    async def _read(self) -> None:
        self._reads += 1
        main = await self._origin.read_main()
        if main.commit == self._state.main:
            self._report(main, [], {})
            return
        async with self.main_turn:
            queued = [self._state.changes[id] for id in self._state.queue]
            found = await self._mirror.spans([change.commit for change in queued], main)
            arrived = [change.id for change in queued if isinstance(found[change.commit], Conflict)]
            covers = {
                change.id: span.covers
                for change in queued
                if isinstance(span := found[change.commit], Span) and span.covers != change.covers
            }
            if self._state.main and main.commit != self._state.recovered_landing:
                log.warning("main was moved from outside the gate", before=self._state.main, now=main.commit)
            self._report(main, arrived, covers)

    def _report(self, main: Main, arrived: list[int], covers: dict[int, tuple[str, ...]]) -> None:
        self._gate.main_read(self._engine.now(), main.commit, main.tree, arrived, covers)
        self._heed(main)
        self._engine.step()

    def _heed(self, main: Main) -> None:
        if main.commit == self._state.main:
            self._assembler.set_main(main)
            self._last_heeded_read = self._reads
        _pulse(self._main_heard)

    async def _land(self, landing: Landing) -> None:
        state, gate, now = self._state, self._gate, self._engine.now
        try:
            steps = await self._steps(landing)
        except TollgateError as error:
            gate.not_landed(now(), str(error))
            self._settled(reread=True)
            await self._check_trees(landing)
            return
        pins = [name for step in landing.steps for id in step.changes for name in self._pins.get(id, ())]
        pins += await self._ended_pins()
        self._reads += 1
        try:
            commits, main = await self._origin.land(self._engine.mark, landing.id, landing.base, steps, pins)
        except Fenced:
            raise
        except PushRefused as refusal:
            gate.not_landed(now(), str(refusal), refused=not isinstance(refusal, MainMoved))
            self._settled(reread=isinstance(refusal, MainMoved))
        except Unavailable:
            # It may yet happen. Moving the fence settles that, just as for a new leader.
            self._to_push, self._takeover.done = None, False
            raise
        else:
            gate.landed(now(), commits)
            self._heed(main)
            self._settled(reread=main.commit != state.main)

    async def _steps(self, landing: Landing) -> list[LandingStep]:
        state, steps = self._state, []
        for step in landing.steps:
            if await self._assembler.tree_of(state.builds[step.build].candidate) != step.tree:
                raise TollgateError(f"merging again did not give the tree that build {step.build} tested")
            steps.append(LandingStep(step.build, step.tree, [state.changes[id] for id in step.changes]))
        return steps

    async def _check_trees(self, landing: Landing) -> None:
        """The gate can void a candidate whose merge has changed only while no landing is under way."""
        for step in landing.steps:
            await self._assembler.tree_of(self._state.builds[step.build].candidate)

    def _settled(self, *, reread: bool) -> None:
        self._to_push = None
        if reread:
            self._gate.doubt_main()
            self._due.set()
        _pulse(self.outcome_known)
        _pulse(self._main_heard)
        self._engine.stir()

    async def _sweep(self) -> None:
        if (age := time.monotonic() - self._began) >= self._sweep_after:
            await self._takeover.find_late_pins()
            self._sweep_after = 2 * age

    async def _ended_pins(self) -> list[str]:
        """Those that the origin may still have. The others are forgotten."""
        changes, names = self._state.changes, []
        for id in [id for id in self._pins if id not in changes or changes[id].state != "queued"]:
            if left := [name for name in self._pins.pop(id) if name in self._origin.pins]:
                self._pins[id] = left
                names += left
        if names:
            # After a restore, a missing pin means that its change has ended.
            await self._engine.stored()
        return names

    async def _unpin_ended(self) -> None:
        if time.monotonic() < self._unpin_at:
            return
        names = await self._ended_pins()
        try:
            await self._origin.unpin(self._engine.mark, names)
        except PushRefused as refusal:
            log.warning("the origin keeps pins that are not needed", error=str(refusal))
            self._unpin_at = time.monotonic() + UNPIN_RETRY_SECONDS


def _pulse(event: asyncio.Event) -> None:
    event.set()
    event.clear()
