"""The scouted chain. Each round observes, infers, plans and allocates."""

import math
from collections.abc import Generator, Iterator
from functools import partial

import msgspec
import numpy as np
from tollgate.core.state_view import StateView

from experiments.whole_queue_blame.inference.blame import Beliefs, Inference
from experiments.whole_queue_blame.inference.clock import Clock
from experiments.whole_queue_blame.inference.coverage import cover
from experiments.whole_queue_blame.inference.learn import Learner
from experiments.whole_queue_blame.inference.odds import Odds
from experiments.whole_queue_blame.inference.plain import plain_beliefs
from experiments.whole_queue_blame.inference.rates import Rates
from experiments.whole_queue_blame.inference.recorder import Recorder
from experiments.whole_queue_blame.inference.table import Moment, Table
from experiments.whole_queue_blame.planning import verdicts
from experiments.whole_queue_blame.planning.allocate import Allocator
from experiments.whole_queue_blame.planning.cancel import cut
from experiments.whole_queue_blame.planning.futures import FuturePlanner, PlannedChange
from experiments.whole_queue_blame.planning.round import Round
from experiments.whole_queue_blame.planning.scouts import Looks, Scouts, is_scout
from experiments.whole_queue_blame.planning.window import Window
from experiments.whole_queue_blame.tuning import Tuning
from tollgate.base.config import Config
from tollgate.base.wording import named_changes
from tollgate.core import records as r
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Memory
from tollgate.policy.landing import end_front

_NEWS = (r.Approved, r.BuildEnded, r.SymptomSeen, r.Landed, r.Rejected)


class Scouted:
    def __init__(
        self, config: Config, state: StateView, memory: Memory, tuning: Tuning | None = None
    ) -> None:
        self._state = state
        self._tuning = tuning = tuning or Tuning(own_builds=not config.queue.thin_chain)
        self.rates = Rates.recall(memory)
        self.recorder = Recorder(state, config.queue, tuning)
        self._learner = Learner(state, self.rates, tuning)
        self._clock = Clock(state, self.rates, tuning)
        self._window = Window(config.queue, tuning, self.rates.window)
        self._looks = Looks()
        # As of the last round.
        self.beliefs = self._blamed = Beliefs()
        self.odds: Odds | None = None
        self.futures: list[list[PlannedChange]] = [[]]
        self._left_out: dict[int, PlannedChange] = {}
        self._landed_depth = state.root.depth if state.main else 0
        self._names_scatter = False
        self._failed: list[Build] = []
        # What is left of the round under way.
        self._work: Iterator[int] | None = None
        self._planned_at = -math.inf
        self._news, self._urgent = False, True

    @property
    def window(self) -> int:
        return self._window.size

    @property
    def memory(self) -> Memory:
        memory: Memory = msgspec.to_builtins(self.rates)
        return memory | {"window": self._window.moved_to}

    def observe(self, record: r.Record) -> None:
        self._news |= isinstance(record, _NEWS)
        self._urgent |= self.recorder.note(record)
        self._learner.note(record, self._blamed, self._clock.run)
        if isinstance(record, r.BuildEnded) and record.state == "failed":
            self._failed += filter(None, [self._state.builds.get(record.build)])
        if isinstance(record, r.Landed):
            depth = self._state.root.depth
            self._window.grow(depth - self._landed_depth, len(self._state.queue))
            self._landed_depth = depth

    def plan(self, planner: Planner) -> float | None:
        state, now, tuning = self._state, planner.now, self._tuning
        self._window.capacity = planner.capacity
        self._end_front(planner)
        # The margin keeps a wake-up that rounding made a hair early from being lost.
        due = not 0 <= now - self._planned_at < 0.99 * self._pause
        if not self._work and (
            due or self._urgent or (self._news and len(state.queue) <= tuning.short_queue)
        ):
            self._work = self._round(planner)
        work = 0
        for done in self._work or ():
            if (work := work + done) >= tuning.work_per_step:
                return now
        self._work = None
        self._end_front(planner)
        if self._urgent:
            return now
        return max(now, self._planned_at + self._pause) if state.live_builds or self._news else None

    @property
    def _pause(self) -> float:
        tuning = self._tuning
        rounds = float(np.interp(len(self._state.queue), *tuning.rounds_per_run))
        return min(max(self._clock.run / rounds, tuning.least_pause_seconds), tuning.longest_pause_seconds)

    def _round(self, planner: Planner) -> Iterator[int]:
        """Yields the work done so far. The state may move on at a yield, so planning comes last."""
        self._news = self._urgent = False
        moment = yield from self._observe(planner)
        table = self.recorder.table(moment, self._left_out)
        self.odds = odds = Odds(table, self.rates, list(self._blamed.flakes), self._tuning)
        self._blamed = yield from Inference(table, odds, self._blamed, self._tuning).run()
        self._learner.causes_weighed(self._blamed, table)
        self.beliefs = self._blamed if odds.trusts_blame else plain_beliefs(table, self._tuning)
        yield 2 * len(self._state.queue)
        if table.width < len(self.recorder.columns.ids):
            table = self.recorder.table(moment, self._left_out)
        self._build(planner, table, odds)
        self._planned_at = planner.now
        self._urgent |= planner.spent

    def _observe(self, planner: Planner) -> Generator[int, None, Moment]:
        recorder, rates, clock = self.recorder, self.rates, self._clock
        if self._names_scatter != (scatter := rates.broad.value >= self._tuning.scattered_at):
            self._names_scatter = scatter
            recorder.read_again()
        for before, now in recorder.read(lambda test: not scatter or test in rates.flaky_names, clock.run):
            self._learner.build_read(before, now)
            yield 4
        recorder.find_outages(planner.now, clock.run)
        # Once more, without the failures that an outage explains.
        for _ in recorder.read(lambda test: not scatter or test in rates.flaky_names, clock.run):
            yield 4
        moment = clock.read(planner.now)
        self._learner.flakes_proved(recorder.observations, clock.run, clock.straggling)
        recorder.forget(moment)
        return moment

    def _build(self, planner: Planner, table: Table, odds: Odds) -> None:
        state, tuning, beliefs = self._state, self._tuning, self.beliefs
        if not state.queue:
            self.futures, self._left_out = [[]], {}
            for build in filter(is_scout, state.live()):
                planner.cancel(build, "it can tell nothing more")
            return
        coverage = cover(table, beliefs, odds, state, planner.shards, tuning)
        conflicting, risks = self.recorder.conflicting, coverage.risks.tolist()
        bars = np.interp(coverage.waits, *tuning.bar).tolist()
        self.futures = futures = FuturePlanner(
            state, tuning, beliefs, conflicting, self.rates.flaky_names, risks, bars
        ).futures()
        self._left_out = {link.change.id: link for link in futures[0] if link.out}
        self._cut(planner, table)
        _allocate(
            Round(
                planner,
                tuning,
                table,
                odds,
                beliefs,
                coverage,
                futures,
                bars,
                self.window,
                self._clock.straggling,
            ),
            self._looks,
        )

    def _cut(self, planner: Planner, table: Table) -> None:
        now, run = planner.now, table.run
        running = sum(build.kind == "chain" and build.state == "running" for build in self._state.live())
        self._window.spend(running, min(max(now - self._planned_at, 0), run), run)
        if not self._clock.is_deaf(now):
            cancelled = cut(planner, self.futures, table.columns, self.beliefs, self._tuning.cancel_below)
            wasted = [each for each in (*cancelled, *self._failed) if each.kind == "chain"]
            self._window.waste(wasted, now, run)
            self._failed.clear()

    def _end_front(self, planner: Planner) -> None:
        end_front(planner, partial(self._to_blame, planner), self._clock.straggling)

    def _to_blame(self, planner: Planner, candidate: Candidate) -> Build | None:
        tuning, odds = self._tuning, self.odds
        link = next((link for links in self.futures for link in links if link.candidate is candidate), None)
        if not (link and odds) or verdicts.failures_wanted(planner, self.beliefs, odds, tuning, link):
            return None
        if partners := verdicts.partners(self.beliefs, link.change.id, tuning):
            planner.explain(
                link.change, partners, [f"Builds without {named_changes(partners)} did not fail so."]
            )
        return verdicts.clearest(planner.failures(candidate), self.beliefs, link.change.id)

    def suspicion(self, change: Change) -> list[str]:
        link = self._left_out.get(change.id)
        return verdicts.suspicion(self.beliefs, link, self._tuning) if link else []


def _allocate(round: Round, looks: Looks) -> None:
    """Stage 4: gives out the workers, to what is worth most first."""
    tuning, chain = round.tuning, round.chain
    allocator, scouts = Allocator(round), Scouts(round, looks)
    scouts.recall()
    allocator.drop_controls()
    allocator.make_way()
    allocator.build_needed(chain, tuning.unscouted_above, -tuning.scouts_reserve)
    scouts.look_first()
    allocator.build_needed(chain, tuning.build_at, 0)
    scouts.look_again()
    allocator.build_the_rest(chain, tuning.unscouted_above)
    for links in round.futures:
        allocator.build_needed(links, tuning.build_at, tuning.reserve, eager=True)
    for links in () if scouts.starved else round.futures:
        allocator.build_the_rest(links, tuning.own_at)
