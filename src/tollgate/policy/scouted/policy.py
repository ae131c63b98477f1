"""The scouted chain. Each pass observes, infers, plans and allocates. docs/policies.md gives the theory."""

import math
from bisect import bisect_right
from collections.abc import Iterator
from functools import partial

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits  # type: ignore[import-untyped]

from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core.model import Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Memory
from tollgate.core.state_view import StateView
from tollgate.policy.landing import land_front
from tollgate.policy.scouted.inference.blame import Blame
from tollgate.policy.scouted.inference.evidence import Evidence, Table
from tollgate.policy.scouted.inference.learn import Learner
from tollgate.policy.scouted.inference.rates import Rates
from tollgate.policy.scouted.planning import verdicts
from tollgate.policy.scouted.planning.allocate import Allocator
from tollgate.policy.scouted.planning.cancel import cut
from tollgate.policy.scouted.planning.futures import FuturePlanner, PlannedChange
from tollgate.policy.scouted.planning.partners import PartnerSearch
from tollgate.policy.scouted.planning.scouts import Scouts
from tollgate.policy.scouted.planning.window import Window
from tollgate.policy.scouted.tuning import Tuning

# The arrays are small, so more threads would only spin.
threadpool_limits(1)

# A long queue is planned on a timer, and one this short at every event too.
SHORT_QUEUE = 32
MIN_PAUSE_SECONDS = 0.05
# A pass goes on in the gate's next step once it has looked at about so many changes or builds in this one.
WORK_PER_STEP = 8000
# A change that is this likely to fail is taken to be no partner, and to meet no need.
DOOMED = 0.9
_NEWS = (r.Approved, r.BuildEnded, r.SymptomSeen, r.Landed, r.Rejected)


class Scouted:
    def __init__(
        self, config: Config, state: StateView, memory: Memory, tuning: Tuning | None = None
    ) -> None:
        self._state = state
        self._tuning = tuning = tuning or Tuning(own_builds=not config.queue.thin_chain)
        self.rates = Rates.recall(memory)
        self.evidence = Evidence(state, config.queue, self.rates.flaky_names)
        self.blame = Blame(state, self.evidence, self.rates)
        self.scouts = Scouts(tuning, self.evidence, self.rates)
        self._learner = Learner(state, self.evidence, self.rates)
        self._partners = PartnerSearch(self.evidence)
        self._window = Window(config.queue, self.rates, tuning.wasteful)
        self.futures: list[list[PlannedChange]] = [[]]
        self._left_out: dict[int, PlannedChange] = {}
        # What is left of the pass under way.
        self._work: Iterator[int] | None = None
        self._passed_at = -math.inf
        self._news, self._urgent = False, True

    @property
    def window(self) -> int:
        return self._window.size

    @property
    def memory(self) -> Memory:
        memory: Memory = msgspec.to_builtins(self.rates)
        return memory

    def observe(self, record: r.Record) -> None:
        self._news |= isinstance(record, _NEWS)
        self._urgent |= self.evidence.observe(record)
        self._learner.observe(record, self.blame)
        if isinstance(record, r.Landed):
            self._window.grow(self._learner.landed(), len(self._state.queue))

    def plan(self, planner: Planner) -> float | None:
        state, now = self._state, planner.now
        since = now - self._tuning.window_reaches * self._learner.run
        waiting_long = bisect_right(state.queue, since, key=lambda id: state.changes[id].approved_at)
        self._window.fit(planner.capacity, waiting_long)
        land_front(planner, self._learner.straggling)
        # The margin keeps a wake-up that rounding made a hair early from being lost.
        due = not 0 <= now - self._passed_at < 0.99 * self._pause
        if not self._work and (due or self._urgent or (self._news and len(state.queue) <= SHORT_QUEUE)):
            self._work = self._pass(planner)
        work = 0
        for done in self._work or ():
            if (work := work + done) >= WORK_PER_STEP:
                return now
        self._work = None
        while self._reject_head(planner):
            land_front(planner, self._learner.straggling)
        if self._urgent:
            return now
        return max(now, self._passed_at + self._pause) if state.live_builds or self._news else None

    @property
    def _pause(self) -> float:
        return max(self._learner.run / self._tuning.passes_per_run, MIN_PAUSE_SECONDS)

    def _pass(self, planner: Planner) -> Iterator[int]:
        """Yields the work done so far. The state may move on at a yield, so planning comes last."""
        evidence, learner = self.evidence, self._learner
        self._news = self._urgent = False
        for _ in range(len(evidence.unread)):
            learner.trial_ended(evidence.read(evidence.unread.popleft()))
            yield 4
        runs = learner.begin_pass(planner.now)
        evidence.forget_old(planner.now, learner.run)
        evidence.retest_unreached(planner.now, learner.run)
        doomed = {
            id for id, link in self._left_out.items() if link.unmergeable or self.blame.chance(id) > DOOMED
        }
        yield from self.blame.update(Table(evidence, learner.heard_until, learner.run), doomed, planner.now)
        learner.causes_weighed(self.blame, planner.now)
        yield 2 * len(self._state.queue)
        self._build(planner, runs)
        self._passed_at = planner.now
        self._urgent |= planner.spent

    def _build(self, planner: Planner, runs_since_last: float) -> None:
        state, now, tuning, run = self._state, planner.now, self._tuning, self._learner.run
        ages = self.evidence.ages(now) / run
        risks = self.rates.still_hidden(ages)
        self.futures = FuturePlanner(planner, tuning, self.evidence, self.blame, risks.tolist()).futures()
        chain = self.futures[0]
        self._left_out = {link.change.id: link for link in chain if link.out}

        running = [build for build in state.live() if build.kind == "chain" and build.started_at is not None]
        cancelled = []
        if not self._learner.is_deaf(now):
            cancelled = cut(planner, self.futures, self.evidence, self.blame, tuning.cancel_below)
        self._window.spend(len(running), runs_since_last * run, run)
        self._window.waste(sum(now - (build.started_at or now) for build in cancelled), now, run)

        wanted = partial(verdicts.failures_wanted, planner, self.blame, sure=tuning.sure)
        allocator = Allocator(planner, tuning, self.rates, run, self._learner.straggling, self.window, wanted)
        allocator.build_needed(chain, likeliest=True)
        allocator.build_the_rest(chain, tuning.unscouted_above)
        self.scouts.send(planner, chain, np.cumsum(risks), ages, self.blame, run)
        for links in self.futures[1:]:
            allocator.build_needed(links, likeliest=False)
        self._partners.search(planner, chain, self.blame)
        for links in self.futures:
            allocator.build_the_rest(links, tuning.build_at)

    def _reject_head(self, planner: Planner) -> bool:
        state = self._state
        head = state.child(state.root, state.queue[0]) if state.queue else None
        if not (head and head.builds and planner.failures(head)):
            return False
        links = (link for links in self.futures for link in links if link.candidate is head)
        link = next(links, None)
        if (
            link is None
            or state.passed(head)
            or verdicts.failures_wanted(planner, self.blame, link, self._tuning.sure)
        ):
            return False
        self._partners.tell(planner, link.change, self.blame)
        return planner.reject(planner.failures(head)[0])

    def suspicion(self, change: Change) -> list[str]:
        link = self._left_out.get(change.id)
        return verdicts.suspicion(self.blame, link) if link else []
