"""A coordinator's life: it stands by until the lease is free, leads until its term ends, and starts again."""

import asyncio
import contextlib
import time
from collections import Counter

import structlog

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.coordinator.history.indexer import follow_as_standby
from tollgate.coordinator.landing.takeover import EpochTooLow
from tollgate.coordinator.leadership.context import CoordinatorContext, mode_of
from tollgate.coordinator.leadership.leader import Leader
from tollgate.coordinator.leadership.lease import keep_lease
from tollgate.coordinator.leadership.standbys import (
    IDLE_CHECK_SECONDS,
    MISSES_TO_REPORT,
    CoordinatorHealth,
    ask_health,
)
from tollgate.coordinator.leadership.stepping_down import (
    SteppingDown,
    step_down_if_fetches_fail,
    step_down_if_merges_fail,
    step_down_if_pushes_fail,
    step_down_if_unfit,
)
from tollgate.coordinator.merging.rehearsal import keep_rehearsing
from tollgate.coordinator.storage.follower import Follower
from tollgate.runtime.idleness import rest, stir, stretched
from tollgate.runtime.start_slots import StartSlots
from tollgate.runtime.tasks import Notifier, race
from tollgate.store.interface import StoreReplaced, StoreUnavailable, Term

log = structlog.get_logger()

WATCH_SECONDS, IDLE_WATCH_SECONDS = 0.2, 0.75
# A timer may fire a little early.
MARGIN_SECONDS = 0.005
# A fetch ends with a walk of the whole tree, so a large repository is fetched less often.
MIRROR_SECONDS, LONGEST_MIRROR_SECONDS, MIRROR_REST_FACTOR = 2.0, 10.0, 15
IDLE_MIRROR_SECONDS = 300.0
RESIGN_SECONDS = 1.0
HEALTH_SECONDS = 1.0
# A leader says that the store is gone once it has renewed no lease for the length of so many.
SILENT_LEASES = 2
# A term that outlasts so many leases has been renewed in this store.
PROVING_LEASES = 3
ELECTING = "a leader is being elected"


class Election:
    def __init__(self, context: CoordinatorContext, name: str, places: StartSlots | None = None) -> None:
        self._start_slots, self._is_awaited, self._has_fetched = places or StartSlots(), False, False
        self._context, self._store, self.name = context, context.store, name
        self._url = context.config.cluster.coordinators[name]
        self._above_epoch, self._lease_seconds = 0, context.config.cluster.lease_seconds
        # This is set while this process leads, from when it has loaded the state.
        self.leader: Leader | None = None
        # This is set while another coordinator leads.
        self.other: Term | None = None
        self.why_leaderless = ELECTING
        # This is notified when `leader` or `other` changes.
        self.changed = Notifier()
        self.terms_ended = 0
        # These tell a failover from a start on a copy of the store. A copy's configuration may still list the
        # live leader, so only a lease that was seen to be renewed rules a copy out.
        self._has_seen_leader = self._has_seen_renewals = False
        self._term: Term | None = None
        self._renewed_at = 0.0
        self._follower = Follower(context.store)
        # A standby keeps the leader's last answer at /healthz, or None once that has stopped answering.
        self._leader_health: tuple[Term, CoordinatorHealth | None] | None = None

    @property
    def store_trouble(self) -> str | None:
        """Says why a leader can't write. An idle one writes nothing but its lease, so that counts too."""
        overdue = time.monotonic() - self._renewed_at > SILENT_LEASES * self._lease_seconds
        trouble = self.leader.engine.trouble if self.leader else None
        return trouble or ("the store does not answer" if overdue else None)

    def has_nothing_to_do(self) -> bool:
        state = self.leader.engine.state if self.leader else self._follower.state()
        return bool(state and not (state.queue or state.live_builds or state.unsaved))

    def may_rest(self) -> bool:
        """However long the queue, a standby has work only after a new record, and its looks find those."""
        return bool(self.other and self._follower.state()) or self.has_nothing_to_do()

    def hurry(self) -> None:
        """A request waits for a leader, so this gate campaigns without waiting for its turn to start."""
        self._is_awaited = True

    def last_renewal(self) -> tuple[Term, float] | None:
        """Returns its own term, and when the loop last renewed that. Another thread calls this."""
        return (term, self._renewed_at) if (term := self._term) else None

    def health(self) -> CoordinatorHealth:
        config, disk = self._context.config, self._context.disk.problem
        health = CoordinatorHealth(None, config.job_digest, config.repo.merge_method, disk=disk)
        if self.leader:
            problem = self.leader.condition.own_problem
            health.role, health.error = "leader", self.store_trouble or (problem and f"the leader {problem}")
        elif not self.other:
            health.error = self.why_leaderless
        else:
            health.role = "standby"
            if self._leader_health and self._leader_health[0] == self.other:
                leader = self._leader_health[1]
                health.out_of_reach = None if leader else self.other.name
                health.error = leader.error if leader else f"the leader, {self.other.name}, does not answer"
        return health

    async def run(self) -> None:
        while True:
            await self._lead(await self._stand_by())

    async def _stand_by(self) -> Term:
        """Returns once it has won a term. Meanwhile it keeps up with the leader, so that it starts warm."""
        context, copy = self._context, self._follower.state
        return await race(
            self._win(),
            self._keep_mirror_warm(),
            self._watch_leader(),
            self._follower.run(),
            follow_as_standby(context.config, context.folder, self._store),
            keep_rehearsing(copy, context.mirror, context.merger),
            mode_of(context.config.repo).notes(context.folder).follow_as_standby(self._store, copy),
        )

    def _announce(self, leader: Leader | None, other: Term | None) -> None:
        if (leader, other) != (self.leader, self.other):
            self.leader, self.other = leader, other
            self.changed.notify()

    async def _win(self) -> Term:
        """Watches the lease, and campaigns whenever nobody holds it."""
        last_index = 0
        while True:
            try:
                current = await self._store.leader()
                if (newest := self._store.last_seen().last_index) != last_index:
                    last_index = newest
                    stir()
                if current:
                    self._is_awaited = False
                self._announce(None, current if current and current.name != self.name else None)
                if current and self._has_fetched:
                    self._start_slots.leave()
                if not current and self._has_its_turn() and (term := await self._campaign()):
                    return term
                self.why_leaderless = ELECTING
            except StoreUnavailable as error:
                # One of several gates may have missed being stopped. Its keeper starts it afresh.
                if isinstance(error, StoreReplaced) and self._context.config.tenant:
                    raise
                self.why_leaderless = str(error)
                self._announce(None, None)
            seconds = stretched(WATCH_SECONDS, if_idle=IDLE_WATCH_SECONDS if self.other else WATCH_SECONDS)
            # One look falls just after the moment at which the lease would run out.
            left = self._store.last_seen().lease_ends_at - time.monotonic()
            await asyncio.sleep(min(seconds, left + MARGIN_SECONDS) if left > -MARGIN_SECONDS else seconds)

    def _has_its_turn(self) -> bool:
        """Of a machine's many gates only a few start at once, but one that has work does not wait."""
        has_work = self._follower.state() and not self.has_nothing_to_do()
        return bool(has_work or self._is_awaited or self._start_slots.try_to_enter())

    async def _free_start_slot(self, leader: Leader) -> None:
        """Lets the next gate start, once this one has read main or has found the origin to be down."""
        pauses = leader.engine.view.pauses
        while pauses.find("main_unread") and not pauses.find("origin"):
            await asyncio.sleep(WATCH_SECONDS / 4)
        self._start_slots.leave()
        await asyncio.Event().wait()

    async def _campaign(self) -> Term | None:
        if self._context.disk.problem:
            # Any other goes first.
            await asyncio.sleep(self._lease_seconds)
        return await self._store.campaign(self.name, self._url, self._above_epoch)

    async def _watch_leader(self) -> Term:
        """It never returns. It learns how the leader is doing, but only the lease decides on a failover."""
        misses, times_seen, self._leader_health = Counter[Term](), Counter[Term](), None
        while True:
            is_well = self._has_seen_renewals and not misses.total()
            await rest(HEALTH_SECONDS, if_idle=IDLE_CHECK_SECONDS if is_well else HEALTH_SECONDS)
            if term := self.other:
                health = await ask_health(self._context.session, term.url)
                if health and health.role == "leader":
                    times_seen = Counter({term: times_seen[term] + 1})
                    self._note_leader(term, times_seen[term] * HEALTH_SECONDS)
                misses = Counter({term: 0 if health else misses[term] + 1})
                if health or misses[term] >= MISSES_TO_REPORT:
                    self._leader_health = term, health

    def _note_leader(self, term: Term, seconds_seen: float) -> None:
        """A copy of a store's files has the live gate's lease, until that runs out."""
        if seconds_seen > PROVING_LEASES * self._lease_seconds:
            self._has_seen_renewals = self._has_seen_leader = True
        elif term.url in self._context.config.cluster.coordinators.values():
            self._has_seen_leader = True

    async def _keep_mirror_warm(self) -> Term:
        while True:
            began = time.monotonic()
            with contextlib.suppress(Unavailable):
                await self._context.mirror.refresh()
            self._has_fetched = True
            seconds = MIRROR_REST_FACTOR * (time.monotonic() - began)
            await rest(min(max(seconds, MIRROR_SECONDS), LONGEST_MIRROR_SECONDS), if_idle=IDLE_MIRROR_SECONDS)

    async def _lead(self, term: Term) -> None:
        """Serves until the lease is lost or something raises, and then resigns."""
        log.info("leading", epoch=term.epoch)
        stir()
        rest_seconds = self._lease_seconds
        self._note_renewal()
        self._term = term
        try:
            await race(
                keep_lease(self._store, term, self._lease_seconds, self._note_renewal), self._serve(term)
            )
        except EpochTooLow as error:
            # Only a higher epoch can move that fence, so it campaigns again at once.
            log.warning("the store is older than the origin", error=str(error))
            self._above_epoch, rest_seconds = error.epoch, 0
        except SteppingDown as error:
            log.warning("making way", epoch=term.epoch, why=str(error))
        except Unavailable as error:
            log.warning("no longer leading", epoch=term.epoch, why=str(error))
            rest_seconds = 0
        except Exception as error:
            log.exception("the term ended in an error", epoch=term.epoch)
            known = isinstance(error, TollgateError)
            self.why_leaderless = str(error) if known else f"{self.name} failed as leader: see its log"
        finally:
            self._term = None
            self._start_slots.leave()
            self.terms_ended += 1
            self._context.mirror.pace.note_lease()
            self._announce(None, None)
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(RESIGN_SECONDS):
                    await self._store.resign(term)
        # After a fault of its own, it lets another try first.
        await asyncio.sleep(rest_seconds)

    def _note_renewal(self) -> None:
        self._renewed_at = time.monotonic()
        self._context.mirror.pace.note_lease(self._lease_seconds)

    async def _serve(self, term: Term) -> None:
        # Even before the first term, `up` or `check` has just tried the host.
        self._context.mirror.pace.note_other_pusher()
        self.why_leaderless = f"the new leader, {self.name}, is reading the queue from the store"
        try:
            state = await self._follower.take()
        finally:
            self.why_leaderless = ELECTING
        leader = Leader(
            self._context,
            term,
            state,
            may_be_first=not self._has_seen_leader,
            may_be_copy=not self._has_seen_renewals,
        )
        self._announce(leader, None)
        await race(
            leader.run(),
            self._free_start_slot(leader),
            leader.condition.load.run(),
            step_down_if_unfit(self._context, self.name, leader.condition),
            step_down_if_fetches_fail(self._context, self.name, leader.condition),
            step_down_if_merges_fail(self._context, self.name, leader.condition),
            step_down_if_pushes_fail(self._context, self.name, leader.condition),
        )
