"""Leads when the lease is free, and otherwise knows who does."""

import asyncio
import contextlib
import time
from collections import Counter

import structlog

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.coordinator.history.indexer import follow_as_standby
from tollgate.coordinator.landing.takeover import EpochTooLow
from tollgate.coordinator.leadership.connectivity import make_way
from tollgate.coordinator.leadership.context import CoordinatorContext
from tollgate.coordinator.leadership.handicap import make_way_for_commits
from tollgate.coordinator.leadership.health import (
    IDLE_CHECK_SECONDS,
    MISSES_TO_REPORT,
    CoordinatorHealth,
    ask_health,
)
from tollgate.coordinator.leadership.leader import Leader
from tollgate.coordinator.leadership.making_way import (
    Stranded,
)
from tollgate.coordinator.leadership.merge_trial import make_way_for_merges
from tollgate.coordinator.leadership.modes import mode_of
from tollgate.coordinator.leadership.push_trial import make_way_for_pushes
from tollgate.coordinator.merging.rehearsal import keep_rehearsing
from tollgate.coordinator.storage.follower import Follower
from tollgate.runtime.idleness import rest, stir, stretched
from tollgate.runtime.notifier import Notifier
from tollgate.runtime.places import Places
from tollgate.runtime.tasks import race
from tollgate.store.interface import StoreReplaced, StoreUnavailable, Term
from tollgate.store.lease import keep_lease

log = structlog.get_logger()

WATCH_SECONDS, IDLE_WATCH_SECONDS = 0.2, 0.75
# A timer may fire a little early.
MARGIN_SECONDS = 0.005
# A fetch ends with a walk of the whole tree, so a large repository is fetched less often.
MIRROR_SECONDS, LONGEST_MIRROR_SECONDS, MIRROR_REST_FACTOR = 2.0, 10.0, 15
IDLE_MIRROR_SECONDS = 300.0
RESIGN_SECONDS = 1.0
LOOK_SECONDS = 1.0
# A leader says that the store is gone once it has renewed no lease for the length of so many.
SILENT_LEASES = 2
# A term that outlasts so many leases has been renewed in this store.
PROVING_LEASES = 3
ELECTING = "a leader is being elected"


class Election:
    def __init__(self, context: CoordinatorContext, name: str, places: Places | None = None) -> None:
        self._places, self._is_awaited, self._has_fetched = places or Places(), False, False
        self._context, self._store, self.name = context, context.store, name
        self._url = context.config.cluster.coordinators[name]
        self._above_epoch, self._lease_seconds = 0, context.config.cluster.lease_seconds
        # This process's own term, once it can answer.
        self.leader: Leader | None = None
        # Another coordinator's term.
        self.other: Term | None = None
        self.why_leaderless = ELECTING
        # Notified when either of those changes.
        self.changed = Notifier()
        self.terms_ended = 0
        # A copy's configuration may still list the live leader, so only the second rules out a copy.
        self._has_seen_leader = self._has_seen_renewals = False
        self._term: Term | None = None
        self._renewed_at = 0.0
        self._follower = Follower(context.store)
        # A standby's last look at the other's term: its answer, or None if it has stopped giving any.
        self._looked: tuple[Term, CoordinatorHealth | None] | None = None

    @property
    def store_trouble(self) -> str | None:
        """Of a leader. An idle one writes nothing but its lease."""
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
        """Someone waits for a leader, so this gate stands in no line for a place."""
        self._is_awaited = True

    def last_renewal(self) -> tuple[Term, float] | None:
        """Its own term, and when the loop last renewed that. Another thread asks."""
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
            if self._looked and self._looked[0] == self.other:
                leader = self._looked[1]
                health.out_of_reach = None if leader else self.other.name
                health.error = leader.error if leader else f"the leader, {self.other.name}, does not answer"
        return health

    async def run(self) -> None:
        while True:
            config, folder = self._context.config, self._context.folder
            following = [self._follower.run(), follow_as_standby(config, folder, self._store)]
            following.append(
                keep_rehearsing(self._follower.state, self._context.mirror, self._context.merger)
            )
            following.append(
                mode_of(config.repo).notes(folder).follow_as_standby(self._store, self._follower.state)
            )
            await self._lead(
                await race(self._win(), self._keep_mirror_warm(), self._watch_leader(), *following)
            )

    def _announce(self, leader: Leader | None, other: Term | None) -> None:
        if (leader, other) != (self.leader, self.other):
            self.leader, self.other = leader, other
            self.changed.notify()

    async def _win(self) -> Term:
        last_index = 0
        while True:
            try:
                current = await self._store.leader()
                if last_index != (last_index := self._store.last_seen().last_index):
                    stir()
                self._is_awaited &= not current
                self._announce(None, current if current and current.name != self.name else None)
                if current and self._has_fetched:
                    self._places.leave()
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
        has_work = self._follower.state() and not self.has_nothing_to_do()
        return bool(has_work or self._is_awaited or self._places.try_to_enter())

    async def _leave_place(self, leader: Leader) -> None:
        pauses = leader.engine.view.pauses
        while pauses.find("main_unread") and not pauses.find("origin"):
            await asyncio.sleep(WATCH_SECONDS / 4)
        self._places.leave()
        await asyncio.Event().wait()

    async def _campaign(self) -> Term | None:
        if self._context.disk.problem:
            # Any other goes first.
            await asyncio.sleep(self._lease_seconds)
        return await self._store.campaign(self.name, self._url, self._above_epoch)

    async def _watch_leader(self) -> Term:
        misses, sightings, self._looked = Counter[Term](), Counter[Term](), None
        while True:
            is_well = self._has_seen_renewals and not misses.total()
            await rest(LOOK_SECONDS, if_idle=IDLE_CHECK_SECONDS if is_well else LOOK_SECONDS)
            if term := self.other:
                health = await ask_health(self._context.session, term.url)
                if health and health.role == "leader":
                    sightings = Counter({term: sightings[term] + 1})
                    self._note_leader(term, sightings[term] * LOOK_SECONDS)
                misses = Counter({term: 0 if health else misses[term] + 1})
                if health or misses[term] >= MISSES_TO_REPORT:
                    self._looked = term, health

    def _note_leader(self, term: Term, seconds_seen: float) -> None:
        """A copy of a store's files has the live gate's lease, until that runs out."""
        is_a_peer = term.url in self._context.config.cluster.coordinators.values()
        self._has_seen_renewals |= seconds_seen > PROVING_LEASES * self._lease_seconds
        self._has_seen_leader |= is_a_peer or self._has_seen_renewals

    async def _keep_mirror_warm(self) -> Term:
        while True:
            began = time.monotonic()
            with contextlib.suppress(Unavailable):
                await self._context.mirror.refresh()
            self._has_fetched = True
            seconds = MIRROR_REST_FACTOR * (time.monotonic() - began)
            await rest(min(max(seconds, MIRROR_SECONDS), LONGEST_MIRROR_SECONDS), if_idle=IDLE_MIRROR_SECONDS)

    async def _lead(self, term: Term) -> None:
        log.info("leading", epoch=term.epoch)
        stir()
        pause = self._lease_seconds
        self._note_renewal()
        self._term = term
        try:
            await race(keep_lease(self._store, term, pause, self._note_renewal), self._serve(term))
        except EpochTooLow as error:
            log.warning("the store is older than the origin", error=str(error))
            self._above_epoch, pause = error.epoch, 0
        except Stranded as error:
            log.warning("making way", epoch=term.epoch, why=str(error))
        except Unavailable as error:
            log.warning("no longer leading", epoch=term.epoch, why=str(error))
            pause = 0
        except Exception as error:
            log.exception("the term ended in an error", epoch=term.epoch)
            known = isinstance(error, TollgateError)
            self.why_leaderless = str(error) if known else f"{self.name} failed as leader: see its log"
        finally:
            self._term = None
            self._places.leave()
            self.terms_ended += 1
            self._context.mirror.pace.note_lease()
            self._announce(None, None)
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(RESIGN_SECONDS):
                    await self._store.resign(term)
        # After a fault of its own, it lets another try first.
        await asyncio.sleep(pause)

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
            self._leave_place(leader),
            leader.condition.load.run(),
            make_way(self._context, self.name, leader.condition),
            make_way_for_commits(self._context, self.name, leader.condition),
            make_way_for_merges(self._context, self.name, leader.condition),
            make_way_for_pushes(self._context, self.name, leader.condition),
        )
