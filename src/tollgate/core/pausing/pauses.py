"""Whether the gate may merge, and if not, why. Every pause is a `Pause`, and `STOPS` says what it holds back.

A pause that waits for an admin is stored, in `State.pauses`, and has an id by which a resume ends it alone.
A new leader works out the others again.
"""

from collections.abc import Mapping
from enum import IntEnum, auto

from msgspec.structs import replace

from tollgate.base.config import Config
from tollgate.base.gates import gate_flag
from tollgate.core import records as r
from tollgate.core.explain.id_lists import listed
from tollgate.core.ledger import Ledger
from tollgate.core.model import MAX_PARTS_PER_PUSH, Candidate, LabelLimit, Landing, Pause, PauseKind, Step
from tollgate.core.pausing.wording import (
    SET_ASIDE,
    UNTRACED,
    pause_in_words,
    red_main_in_words,
    refusal_in_words,
    with_others,
)
from tollgate.core.proof.controls import first_failing
from tollgate.core.state import State

MAX_BACKOFF_SECONDS = 30.0


class Stops(IntEnum):
    """Each level includes the ones before it."""

    # The gate keeps trying, since only a success can end the pause.
    NOTHING = auto()
    # It stops landings and rejections, except those of urgent changes.
    ROUTINE_DECISIONS = auto()
    DECISIONS = auto()
    BUILDS = auto()


# The most pressing comes first. It is the one that is shown.
STOPS: dict[PauseKind, Stops] = {
    "backup": Stops.BUILDS,
    "sealing_choice": Stops.BUILDS,
    "restored": Stops.DECISIONS,
    "lost_merges": Stops.DECISIONS,
    "deadly_builds": Stops.BUILDS,
    "admin": Stops.ROUTINE_DECISIONS,
    "origin": Stops.DECISIONS,
    "main_unread": Stops.BUILDS,
    "rereading_main": Stops.DECISIONS,
    # An urgent change may repair it: see `job_edits`.
    "jobs_file": Stops.BUILDS,
    "counting_workers": Stops.BUILDS,
    "too_few_workers": Stops.BUILDS,
    "forge": Stops.ROUTINE_DECISIONS,
    # It holds back only the changes in `held`, and so those behind them.
    "pull_request": Stops.NOTHING,
    "push_refused": Stops.NOTHING,
    "content_host": Stops.NOTHING,
    "cant_build": Stops.NOTHING,
    "red_main": Stops.NOTHING,
    "dry_run": Stops.DECISIONS,
}
_RANK = {kind: rank for rank, kind in enumerate(STOPS)}
# While one of these holds, main may not be what the state says. Reading main ends them all.
MAIN_MAY_HAVE_MOVED: tuple[PauseKind, ...] = ("origin", "main_unread", "rereading_main")
# These are part of any failover or push from outside. Until they end, the gate may not know its other pauses.
PASSING = frozenset[PauseKind](["main_unread", "rereading_main", "counting_workers"])


class Pauses:
    def __init__(self, config: Config, state: State) -> None:
        self._state, self._gate_flag = state, gate_flag(config.name_among_several)
        self.branch = config.repo.branch
        self._silent_jobs = config.silent_on_sealing
        self.follow_jobs(config)
        # Whole builds can use so many workers at once.
        self.workers = 0
        self.machines = 0
        # No build of every job could run, though builds that leave some out go on.
        self.lacks_some_job = False
        # A refused push may be tried again at this time.
        self.retry_at = 0.0
        self._refusals = 0
        # The first commit of the refused push would have made this main. It may carry the first change.
        self._refused_candidate = 0
        # This is that commit, if the push was refused and not lost.
        self._refused_step: Step | None = None
        # A trial has shown since that the host refuses that commit, and not every landing.
        self._is_host_well = False
        # After a refusal each push has one part, to find the commit that the host objects to.
        self._goes_one_by_one = False
        # The host is thought to take at most so many parts before a push times out.
        self._parts_in_time = MAX_PARTS_PER_PUSH
        # Each change whose pull request may not merge just now maps to why.
        self.held: dict[int, str] = {}
        self._of_this_term: dict[PauseKind, Pause] = {}
        self.begin(Pause("main_unread"))
        self.begin(Pause("counting_workers"))
        if config.repo.dry_run:
            self.begin(Pause("dry_run"))

    def follow_jobs(self, of_main: Config) -> None:
        self._config, self.shards = of_main, of_main.shards
        self.min_workers = max(of_main.queue.min_workers or 0, self.shards)

    def begin(self, pause: Pause) -> None:
        """It holds until `end`, or until this leader's term ends. It replaces one of the same kind."""
        self._of_this_term[pause.kind] = pause

    def end(self, *kinds: PauseKind) -> None:
        for kind in kinds:
            self._of_this_term.pop(kind, None)

    def pool_counted(
        self, workers: int, machines: int, limit: LabelLimit | None = None, least: int | None = None
    ) -> None:
        """Pauses if the pool has too few workers. `least` takes the place of `min_workers`."""
        self.workers, self.machines, least = workers, machines, least or self.min_workers
        self.end("counting_workers", "too_few_workers")
        if limit:
            self.workers, workers = limit.builds * self.shards, limit.workers
        if limit and limit.shortage:
            self.begin(Pause("too_few_workers", limit.shortage))
        elif workers < least:
            self.begin(Pause("too_few_workers", f"{workers} live, {least} needed"))

    def forge_answered(self, held: Mapping[int, str], outage: str) -> None:
        """The forge holds these changes back, or is down. That replaces its last answer."""
        self.held = dict(held)
        self.end("forge")
        if outage:
            self.begin(Pause("forge", outage))

    def push_refused(self, now: float, message: str, landing: Landing) -> Step | None:
        """Returns the step that is the cause: the host refused just that, before and after a trial."""
        self._goes_one_by_one = True
        cause = landing.lone_step if self._is_host_well and self._is_the_refused(landing) else None
        self._push_failed(now, refusal_in_words(cause.changes if cause else (), message), landing)
        self._refused_step = landing.all_steps[0]
        return cause

    def push_lost(self, now: float, trouble: str | None, landing: Landing) -> None:
        """Makes the next push smaller, since this one may have been too large for a hook or a proxy."""
        self._parts_in_time = max(1, len(landing.parts) // 2)
        if trouble:
            smaller = ", so a smaller one is tried" if len(landing.changes) > 1 else ""
            self._push_failed(now, f"the origin did not answer a landing{smaller}: {trouble}", landing)

    def push_taken(self) -> None:
        self._parts_in_time = min(self._parts_in_time * 5 // 4 + 1, MAX_PARTS_PER_PUSH)

    @property
    def parts_per_push(self) -> int:
        return 1 if self._goes_one_by_one else self._parts_in_time

    @property
    def untried_refusal(self) -> Step | None:
        """The refused commit, until a trial shows that the host does not refuse every landing."""
        return None if self._is_host_well else self._refused_step

    def host_passed_trial(self, untried_refusal: Step) -> None:
        if untried_refusal == self.untried_refusal:
            self._is_host_well = True

    def trial_showed_nothing(self, untried_refusal: Step) -> None:
        """The refusal has ended, or is one that no trial meets, such as a lock on the branch."""
        if untried_refusal == self._refused_step:
            self._refused_step = None

    def _is_the_refused(self, landing: Landing) -> bool:
        return self._refused_candidate == self._state.builds[landing.all_steps[0].build].candidate

    def _push_failed(self, now: float, message: str, landing: Landing) -> None:
        if not self._is_the_refused(landing):
            self._is_host_well = False
        self._refused_candidate = self._state.builds[landing.all_steps[0].build].candidate
        self._refused_step = None
        self.begin(Pause("push_refused", message, change=self._state.queue[0]))
        self.retry_at = now + min(2.0 ** min(self._refusals, 10), MAX_BACKOFF_SECONDS)
        self._refusals += 1

    def forget_stale_refusal(self, now: float) -> None:
        """Ends the pause if the refused change has landed or is no longer first, or if main is another."""
        if not (refusal := self._of_this_term.get("push_refused")):
            return
        state = self._state
        # The clock may have gone back.
        self.retry_at = min(self.retry_at, now + MAX_BACKOFF_SECONDS)
        refused = state.candidates.get(self._refused_candidate)
        if not (refused and self._can_still_land(refused) and refusal.change in state.queue[:1]):
            self.end("push_refused")
            self._refusals, self.retry_at, self._refused_step = 0, 0.0, None
            self._goes_one_by_one = self._is_host_well = False

    def _can_still_land(self, refused: Candidate) -> bool:
        """Whether its pass still stands. A change that it carries may have failed too often since."""
        state = self._state
        passed = None if refused.void else state.passed(refused)
        carried = state.lineage(refused, state.root.depth)
        return passed is not None and all(state.can_land(passed, each) for each in carried)

    def _holding(self) -> dict[PauseKind, Pause]:
        """The pauses that hold now, with only the oldest of each kind."""
        holding = self._of_this_term.copy()
        for pause in reversed(self._state.pauses):
            holding[pause.kind] = pause
        if "push_refused" not in holding and (front := self._state.refused_front):
            words = refusal_in_words([front.change or 0], front.note)
            holding["push_refused"] = Pause("push_refused", f"{words}. {SET_ASIDE}", change=front.change)
        if self._state.awaits_sealing_choice and self._silent_jobs:
            holding["sealing_choice"] = Pause("sealing_choice", ", ".join(self._silent_jobs))
        if self._state.health == "red":
            # Unless a job selects them, the tests that failed are no more one change's than another's.
            change = first_failing(self._state) if self._config.selects_tests else None
            id = change.id if change else None
            holding["red_main"] = Pause("red_main", red_main_in_words(self._config, id), change=id)
        if self.held and (id := next(filter(self.held.__contains__, self._state.queue), None)):
            holding["pull_request"] = Pause("pull_request", self.held[id], change=id)
        return holding

    def find(self, *kinds: PauseKind) -> Pause | None:
        """The first of these kinds that holds."""
        return next(filter(None, map(self._holding().get, kinds)), None)

    @property
    def current(self) -> Pause | None:
        """The most pressing pause. None means that the gate is merging."""
        holding = self._holding()
        return holding[min(holding, key=_RANK.__getitem__)] if holding else None

    def to_announce(self) -> tuple[Pause, ...] | None:
        """The pauses to put on record, or None if it has them. Each new kind gets an event of its own."""
        holding, told = self._holding(), self._state.announced_kinds
        kinds = sorted(holding, key=_RANK.__getitem__)
        new = [kind for kind in kinds if kind not in told and kind not in PASSING]
        some_ended = PASSING.isdisjoint(kinds) and tuple(kinds) != told
        if not (new or some_ended or next(iter(kinds), None) != self._state.announced_pause):
            return None
        kinds = [kind for kind in kinds if kind not in new[1:]]
        return tuple(Pause(kind, self.in_words(holding[kind]), id=holding[kind].id) for kind in kinds)

    @property
    def _stops(self) -> Stops:
        return max(map(STOPS.__getitem__, holding)) if (holding := self._holding()) else Stops.NOTHING

    @property
    def may_build(self) -> bool:
        return self._stops < Stops.BUILDS

    def may_build_but_for(self, kind: PauseKind) -> bool:
        return all(STOPS[other] < Stops.BUILDS for other in self._holding() if other != kind)

    def may_decide(self, *, urgent: bool) -> bool:
        if urgent:
            return all(STOPS[kind] < Stops.DECISIONS for kind in self._holding() if kind != "jobs_file")
        return self._stops < Stops.ROUTINE_DECISIONS

    @property
    def reason(self) -> str | None:
        """`current` in words, for people. Code asks `current` or `find`."""
        if not (pause := self.current):
            return None
        return with_others(self.in_words(pause), [each for each in self._state.pauses if each is not pause])

    def in_words(self, pause: Pause) -> str:
        if pause.kind == "restored" and (unconfirmed := self._state.that_may_land(self._state.untraced)):
            untraced = UNTRACED.format(ids=listed(unconfirmed), flag=self._gate_flag)
            return f"{pause_in_words(pause)} {untraced}"
        return pause_in_words(pause, self.branch)


def follow_clock(ledger: Ledger, time_of_day: float) -> float | None:
    """Begins and ends the admins' pauses that have times. The record of that, and no clock, is what holds.

    Returns when the next one begins or ends, by the ledger's clock.
    """
    state, now = ledger.state, ledger.now
    for due in [each for each in state.planned_pauses if (each.start or 0) <= time_of_day]:
        begun = r.Paused(now, due.detail, by=due.by, replaces=False, first_id=due.id, first_at=due.since)
        ledger.write(replace(begun, start=due.start, until=due.until, key=due.key))
    if over := [each for each in state.pauses if each.until and each.until <= time_of_day]:
        ledger.write(replace(r.Resumed.of(now, over), expired=True))
    return (moment := next_moment(state)) and moment + (now - time_of_day)


def next_moment(state: State) -> float | None:
    """The time of day at which the next timed pause begins or ends."""
    times = [*(each.start for each in state.planned_pauses), *(each.until for each in state.pauses)]
    return min(filter(None, times), default=None)
