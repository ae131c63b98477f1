"""An error that nobody foresaw holds up only the work that met it.

Ending the term would not help, since the next leader has the same input. Only an error of the core ends it.
"""

import contextlib
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

import structlog

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.core.ledger import BrokenInvariant

log = structlog.get_logger()

T = TypeVar("T")

# A fault is shown for this long after it last happened.
SHOWN_SECONDS = 15.0
MOST_SHOWN = 5
NO_LONGER_LEADS = "this coordinator no longer leads: try again"


class Fault(Unavailable):
    pass


class Faults:
    def __init__(self) -> None:
        self._last_at: dict[str, float] = {}

    @property
    def notices(self) -> list[str]:
        self._forget_old()
        return list(self._last_at)[:MOST_SHOWN]

    @contextlib.contextmanager
    def contained(self, work: str | None) -> Iterator[None]:
        """Turns such an error into a `Fault`. With `work`, status says that the error stops it."""
        try:
            yield
        except (TollgateError, BrokenInvariant):
            raise
        except Exception as error:
            if work is None:
                raise Fault from error
            message = f"an internal error ({type(error).__name__}) stops {work}: see the leader's log"
            self._forget_old()
            if message not in self._last_at:
                log.exception("an internal error", during=work)
            self._last_at[message] = time.monotonic()
            raise Fault(message) from error

    async def serve_batch(
        self, batch: list[T], serve: Callable[[list[T]], Awaitable[None]], work_of: Callable[[T], str]
    ) -> list[tuple[T, Fault]]:
        """After such an error it serves each half, in order, and so on. Returns the items at fault."""
        if len(batch) == 1:
            try:
                with self.contained(work_of(batch[0])):
                    await serve(batch)
            except Fault as fault:
                return [(batch[0], fault)]
        elif batch:
            try:
                with self.contained(None):
                    await serve(batch)
            except Fault:
                halves = batch[: len(batch) // 2], batch[len(batch) // 2 :]
                return [each for half in halves for each in await self.serve_batch(half, serve, work_of)]
        return []

    def _forget_old(self) -> None:
        oldest = time.monotonic() - SHOWN_SECONDS
        self._last_at = {message: at for message, at in self._last_at.items() if at > oldest}
