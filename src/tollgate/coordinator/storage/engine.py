"""The one way into the gate. It stores each event's records, and only then lets effects and answers out.

engine.submit(Gate.landed, commits)
engine.request(Requests.withdraw, change)
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Concatenate, ParamSpec, TypeVar

import structlog

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.coordinator.faults import NO_LONGER_LEADS, Faults
from tollgate.coordinator.storage.write_times import WriteTimes
from tollgate.core.effects import Effect
from tollgate.core.gate import Gate
from tollgate.core.ledger import BrokenInvariant
from tollgate.core.pausing.pauses import next_moment
from tollgate.core.records import Record, encode_record
from tollgate.core.requests import Requests
from tollgate.core.views import GateView
from tollgate.git.origin.origin import Mark
from tollgate.runtime.tasks import race
from tollgate.runtime.turns import Turns, rest_while_busy
from tollgate.store.backend import BATCH_BYTES, PIECE_BYTES, Stride
from tollgate.store.interface import Store, StoreUnavailable, Term

log = structlog.get_logger()

P = ParamSpec("P")
T = TypeVar("T")

RETRY_SECONDS = 0.2
# Planning rests for a multiple of the time that it took, so that it can't starve merges and requests.
REST_FACTOR = 4
LONGEST_REST_SECONDS = 0.2
# A long round costs the same however slowly it goes, and builds wait for its end. So it gets half of the
# loop's time, in turns of up to this long, and all the time that nothing else wants.
LONGEST_TURN_SECONDS = 0.04
# It runs ahead of the store by up to about so many records.
MOST_UNSTORED = 1000
EFFECTS_AT_ONCE = 100
# While a pause has times, the clock is read this often, since it may be set at any moment.
CLOCK_SECONDS = 1.0


class Clock:
    """Wall time at the start of the term, and steady from then on."""

    def __init__(self) -> None:
        self._offset = time.time() - time.monotonic()

    def __call__(self) -> float:
        return round(self._offset + time.monotonic(), 3)

    def time_of_day(self) -> float:
        """For comparing with the times that people give. It jumps when the clock is set."""
        return time.time()


class Engine:
    def __init__(self, store: Store, term: Term, gate: Gate, stored_index: int, now: Clock) -> None:
        self._gate, self.state, self.now = gate, gate.state, now
        self.withdrawals = gate.requests.withdrawals
        self.view: GateView = gate
        self.stored_index = stored_index
        # It says why the store can't be written, while it can't.
        self.trouble: str | None = None
        self.write_times = WriteTimes()
        self.faults = Faults()
        self.slowest_step_seconds = 0.0
        self._store, self._term = store, term
        self._records: list[Record] = []
        self._effects: list[Effect] = []
        self._waiters: list[asyncio.Future[None]] = []
        self._has_work = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._closed = False
        self._least_append = PIECE_BYTES
        self._rest_until = 0.0
        # The last step has left work for the next.
        self._is_unfinished = asyncio.Event()
        self._woken = False
        self._wake()

    @property
    def mark(self) -> Mark:
        state = self.state
        return Mark(
            self._term.epoch, state.event_index(self.stored_index), state.next_change, state.next_build
        )

    def submit(
        self, event: Callable[Concatenate[Gate, float, P], T], *arguments: P.args, **options: P.kwargs
    ) -> T:
        """Applies the event at once, with the time. Events that come close together share the next step."""
        self._wake()
        with _in_core():
            return event(self._gate, self.now(), *arguments, **options)

    def request(
        self, request: Callable[Concatenate[Requests, float, P], T], *arguments: P.args, **options: P.kwargs
    ) -> T:
        """Submits what someone asks for. It raises if the gate refuses."""
        return self.submit(lambda gate, now: request(gate.requests, now, *arguments, **options))

    def _wake(self) -> None:
        self._woken = True
        self._has_work.set()

    def step(self) -> None:
        """Plans now, for a caller that can't wait for the step that `submit` has scheduled."""
        began, now = time.monotonic(), self.now()
        with _in_core():
            ready = self._gate.step(now, self.now.time_of_day())
        if ready.policy_error:
            log.error("the policy raised, and is made anew", exc_info=ready.policy_error)
        if ready.fallback:
            log.warning("the policy `classic` takes over until the first change ends", why=ready.fallback)
        self._records += ready.records
        self._effects += ready.effects
        self._woken = False
        self._has_work.set()
        wake_at = ready.wake_at
        if next_moment(self.state):
            wake_at = min(wake_at or math.inf, now + CLOCK_SECONDS)
        if wake_at is not None and wake_at <= now:
            self._is_unfinished.set()
        else:
            self._is_unfinished.clear()
        self._wake_in(None if wake_at is None else wake_at - now)
        cost = time.monotonic() - began
        self.slowest_step_seconds = max(self.slowest_step_seconds, cost)
        self._rest_until = began + cost + min(REST_FACTOR * cost, LONGEST_REST_SECONDS)

    async def _finish_rounds(self) -> None:
        """Planning may take hundreds of steps. If each waited for a write, it could take a minute."""
        worked = 0.0
        while True:
            await self._is_unfinished.wait()
            resting = time.monotonic()
            await rest_while_busy(worked)
            began = time.monotonic()
            ends_at = began + min(began - resting, LONGEST_TURN_SECONDS)
            while self._is_unfinished.is_set() and time.monotonic() <= ends_at:
                if len(self._records) < MOST_UNSTORED:
                    self.step()
                else:
                    self._is_unfinished.clear()
            worked = min(time.monotonic() - began, LONGEST_REST_SECONDS)

    def _wake_in(self, seconds: float | None) -> None:
        if self._timer:
            self._timer.cancel()
        if seconds is not None:
            self._timer = asyncio.get_running_loop().call_later(seconds + 0.001, self._wake)

    def _advance(self) -> None:
        """Records and effects never wait for planning's rest to end."""
        records, effects = self._gate.take_output()
        self._records += records
        self._effects += effects
        if records or self._woken:
            self._woken = True
            if (rest := self._rest_until - time.monotonic()) > 0:
                self._wake_in(rest)
            else:
                self.step()

    def keep_in_one_append(self) -> None:
        """The records that are written before the caller's next wait are stored all or none."""
        self._least_append = BATCH_BYTES

    async def stored(self) -> None:
        """Returns once all that the gate knows now is stored, by a write that proves that it leads."""
        if self._closed:
            raise Unavailable(NO_LONGER_LEADS)
        self._waiters.append(waiter := asyncio.get_running_loop().create_future())
        self._has_work.set()
        await waiter

    async def run(self, act: Callable[[Sequence[Record], Sequence[Effect]], None]) -> None:
        await race(self._keep_storing(act), self._finish_rounds())

    async def _keep_storing(self, act: Callable[[Sequence[Record], Sequence[Effect]], None]) -> None:
        waiters: list[asyncio.Future[None]] = []
        turns = Turns()
        try:
            while True:
                await self._has_work.wait()
                self._advance()
                self._has_work.clear()
                records, effects, waiters = self._records, self._effects, self._waiters
                self._records, self._effects, self._waiters = [], [], []
                if records or waiters:
                    await self._append_all(records)
                act(records, effects[:EFFECTS_AT_ONCE])
                for first in range(EFFECTS_AT_ONCE, len(effects), EFFECTS_AT_ONCE):
                    await turns.take()
                    act((), effects[first : first + EFFECTS_AT_ONCE])
                for waiter in waiters:
                    with contextlib.suppress(asyncio.InvalidStateError):
                        waiter.set_result(None)
        finally:
            self._closed = True
            self._wake_in(None)
            for waiter in (*waiters, *self._waiters):
                if not waiter.done():
                    waiter.set_exception(Unavailable(NO_LONGER_LEADS))

    async def _append_all(self, records: Sequence[Record]) -> None:
        """With none, it still checks that the term goes on."""
        stride, done = Stride(self._least_append, BATCH_BYTES, writes=True), 0
        self._least_append = PIECE_BYTES
        while True:
            with stride.piece() as most_bytes:
                await self._append(batch := _batch(records, done, most_bytes))
            if (done := done + len(batch)) == len(records):
                return

    async def _append(self, batch: Sequence[bytes]) -> None:
        """Outlasts a loss of quorum: if nobody else has led meanwhile, the term just goes on."""
        began = time.monotonic()
        while True:
            try:
                await self._store.append(self._term, self.stored_index + 1, batch)
            except StoreUnavailable as error:
                self.trouble = str(error)
                await asyncio.sleep(RETRY_SECONDS)
            else:
                self.stored_index += len(batch)
                self.write_times.note(time.monotonic() - began)
                self.trouble = None
                return


@contextlib.contextmanager
def _in_core() -> Iterator[None]:
    """A transition that stopped half way must end the term, and not pass for a fault of its caller."""
    try:
        yield
    except (TollgateError, BrokenInvariant):
        raise
    except Exception as error:
        raise BrokenInvariant(f"the gate's core raised {error!r}") from error


def _batch(records: Sequence[Record], first: int, most_bytes: int) -> list[bytes]:
    batch: list[bytes] = []
    for number in range(first, len(records)):
        most_bytes -= len(data := encode_record(records[number]))
        if batch and most_bytes < 0:
            break
        batch.append(data)
    return batch
