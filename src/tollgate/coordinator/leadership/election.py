"""Leads when the lease is free, and otherwise knows who does."""

import asyncio
import contextlib
import time

import structlog

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.coordinator.history.indexer import follow_as_standby
from tollgate.coordinator.landing.takeover import EpochTooLow
from tollgate.coordinator.leadership.connectivity import Stranded, make_way
from tollgate.coordinator.leadership.leader import CoordinatorContext, Leader
from tollgate.coordinator.storage.snapshots import load_state
from tollgate.runtime.notifier import Notifier
from tollgate.runtime.tasks import race
from tollgate.store.interface import StoreUnavailable, Term
from tollgate.store.lease import keep_lease

log = structlog.get_logger()

WATCH_SECONDS = 0.2
# A fetch ends with a walk of the whole tree, so a large repository is fetched less often.
MIRROR_SECONDS, LONGEST_MIRROR_SECONDS, MIRROR_REST_FACTOR = 2.0, 10.0, 15
RESIGN_SECONDS = 1.0


class Election:
    def __init__(self, context: CoordinatorContext, name: str) -> None:
        self._context, self._store, self._name = context, context.store, name
        self._url = context.config.cluster.coordinators[name]
        self._above_epoch = 0
        # This process's own term, once it can answer.
        self.leader: Leader | None = None
        # Another coordinator's term.
        self.other: Term | None = None
        self.why_leaderless = "a leader is being elected"
        # Notified when either of those changes.
        self.changed = Notifier()

    async def run(self) -> None:
        while True:
            indexing = follow_as_standby(self._context.config, self._context.folder, self._store)
            await self._lead(await race(self._win(), self._keep_mirror_warm(), indexing))

    def _announce(self, leader: Leader | None, other: Term | None) -> None:
        if (leader, other) != (self.leader, self.other):
            self.leader, self.other = leader, other
            self.changed.notify()

    async def _win(self) -> Term:
        while True:
            try:
                current = await self._store.leader()
                self._announce(None, current if current and current.name != self._name else None)
                if not current and (
                    term := await self._store.campaign(self._name, self._url, self._above_epoch)
                ):
                    return term
                self.why_leaderless = "a leader is being elected"
            except StoreUnavailable as error:
                self.why_leaderless = str(error)
                self._announce(None, None)
            await asyncio.sleep(WATCH_SECONDS)

    async def _keep_mirror_warm(self) -> Term:
        while True:
            began = time.monotonic()
            with contextlib.suppress(Unavailable):
                await self._context.mirror.refresh()
            rest = MIRROR_REST_FACTOR * (time.monotonic() - began)
            await asyncio.sleep(min(max(rest, MIRROR_SECONDS), LONGEST_MIRROR_SECONDS))

    async def _lead(self, term: Term) -> None:
        log.info("leading", epoch=term.epoch)
        rest = lease_seconds = self._context.config.cluster.lease_seconds
        try:
            await race(keep_lease(self._store, term, lease_seconds), self._serve(term))
        except EpochTooLow as error:
            log.warning("the store is older than the origin", error=str(error))
            self._above_epoch, rest = error.epoch, 0
        except Stranded as error:
            log.warning("making way", epoch=term.epoch, why=str(error))
        except Unavailable as error:
            log.warning("no longer leading", epoch=term.epoch, why=str(error))
            rest = 0
        except Exception as error:
            log.exception("the term ended in an error", epoch=term.epoch)
            known = isinstance(error, TollgateError)
            self.why_leaderless = str(error) if known else f"{self._name} failed as leader: see its log"
        finally:
            self._announce(None, None)
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(RESIGN_SECONDS):
                    await self._store.resign(term)
        # After a fault of its own, it lets another try first.
        await asyncio.sleep(rest)

    async def _serve(self, term: Term) -> None:
        leader = Leader(self._context, term, await load_state(self._store))
        self._announce(leader, None)
        await race(leader.run(), make_way(self._context, self._name, leader.is_cut_off))
