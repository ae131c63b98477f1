"""Feeds the rates from what the other stages find, and keeps the policy's sense of time."""

import math
import statistics

import numpy as np

from tollgate.core import records as r
from tollgate.core.model import Build
from tollgate.core.state_view import StateView
from tollgate.policy.scouted.inference.blame import Blame
from tollgate.policy.scouted.inference.evidence import NAMELESS, Evidence, Observation
from tollgate.policy.scouted.inference.rates import STEPS, STEPS_PER_RUN, Rates

# A cause teaches once it is this sure, and teaches its manner once it has this many failures in scouts.
TAUGHT_AT, FAILURES_FOR_MANNER = 0.9, 4
# After a break of this share of a run between passes, results may still be on their way for as long again.
BREAK = 0.08
ACCUSED_AT = 0.85
# Names are ignored if this share of builds fail several new ones, and each stops its shard.
SCATTERED_AT, SEVERAL = 0.2, 3
SHORTEST_RUN_SECONDS = 0.05


class Learner:
    def __init__(self, state: StateView, evidence: Evidence, rates: Rates) -> None:
        self._state, self._evidence, self._rates = state, evidence, rates
        # In seconds: the usual length of a pass, and the length past which a build is a straggler.
        run, self.straggling = rates.run_lengths() or (0.0, math.inf)
        self.run = max(run, SHORTEST_RUN_SECONDS)
        # A shard that had failed by then would have been heard of.
        self.heard_until = -math.inf
        self._passed_at: float | None = None
        self._deaf_until = -math.inf
        self._landed_depth = state.root.depth if state.main else 0
        self._good_builds: list[Build] = []
        self._dropouts: set[int] = set()
        self._acquitted: set[int] = set()
        self._manners: set[tuple[int, str]] = set()

    def is_deaf(self, now: float) -> bool:
        """Results from during a failover or a freeze may still be on their way."""
        return now < self._deaf_until <= now + BREAK * self.run

    def observe(self, record: r.Record, blame: Blame) -> None:
        if isinstance(record, r.Withdrawn):
            self._dropped_out(record.change, record.at)
        elif isinstance(record, r.Rejected) and blame.belief(record.change) >= ACCUSED_AT:
            self._rates.mistakes.add(0)
        elif isinstance(record, r.BuildEnded) and record.state == "passed":
            build = self._state.builds.get(record.build)
            id = build.change or 0 if build and build.kind == "chain" else 0
            if blame.belief(id) >= ACCUSED_AT and id not in self._acquitted:
                self._acquitted.add(id)
                self._rates.mistakes.add(1)
        elif isinstance(record, r.ShardEnded) and (build := self._state.builds.get(record.build)):
            delay = record.at - (build.started_at or record.at) - record.result.seconds
            self._rates.delay.add(min(max(delay / self.run, 0), BREAK))

    def landed(self) -> int:
        """Returns how many changes have landed since the last call."""
        state, before = self._state, self._landed_depth
        for candidate in state.lineage(state.root, before):
            self._good_builds += state.chain_builds(candidate)
        self._landed_depth = state.root.depth
        return state.root.depth - before

    def trial_ended(self, trial: Observation | None) -> None:
        # A new leader reads again what the last one has learnt from.
        is_news = self._passed_at is not None or not self._rates.passes
        if trial and is_news and trial.new_names and not trial.build.only:
            self._rates.broad.add(trial.new_names >= SEVERAL)
        if trial and is_news and trial.build.state == "passed" and not trial.build.only:
            self._rates.passed(max(result.seconds for result in trial.build.results))

    def begin_pass(self, now: float) -> float:
        """Returns the time since the last pass, in runs."""
        rates, evidence = self._rates, self._evidence
        # Until a build has passed, the oldest running one is taken to be half done.
        oldest = next((trial.started for trial in evidence.trials.values() if not trial.ended), now)
        self.run, self.straggling = rates.run_lengths() or (2 * (now - oldest), math.inf)
        self.run = max(self.run, SHORTEST_RUN_SECONDS)
        last = now - 2 * BREAK * self.run if self._passed_at is None else self._passed_at
        if rates.passes and now - last > BREAK * self.run:
            self._deaf_until, self.heard_until = now + BREAK * self.run, last
        if not self.is_deaf(now):
            self.heard_until = now - 2 * rates.delay.value * self.run
        self._passed_at, runs = now, min(max(now - last, 0) / self.run, 1)

        self._learn_flakes()
        evidence.names_repeat = rates.broad.value < SCATTERED_AT or rates.jobs_go_on
        for failure in evidence.take_news():
            rates.named.add(failure.test != NAMELESS)
            rates.going.add(not failure.stops)
        if rates.passes:
            steps = evidence.ages(now) / self.run * STEPS_PER_RUN
            counts = np.bincount(steps[(steps > 0) & (steps < STEPS)].astype(int), minlength=STEPS)
            for share, count in zip(rates.dropouts, counts.tolist(), strict=True):
                share.add(0, count * min(1, runs * STEPS_PER_RUN))
        return runs

    def _learn_flakes(self) -> None:
        """The trees that landed were good, so whatever failed in them flaked. Blame has no say in this."""
        rates, builds, self._good_builds = self._rates, self._good_builds, []
        for trial in filter(None, (self._evidence.trials.get(build.id) for build in builds)):
            if not trial.ended:
                continue
            names, build = sorted({name for name, _ in trial.failures}), trial.build
            ran = statistics.fmean(min(reach / self.run, 1) for reach in trial.reach)
            rates.flakes.add(bool(names), 1.0 if names else ran)
            for name in names:
                rates.flaked(name)
            late = build.state == "lost" or (build.ended_at or 0) - trial.started > self.straggling
            if late or build.state == "passed":
                rates.stragglers.add(late)

    def _dropped_out(self, id: int, now: float) -> None:
        step = max(0.0, now - self._evidence.tested_at.get(id, now)) / self.run * STEPS_PER_RUN
        if id not in self._dropouts and step < STEPS and self._rates.passes:
            self._dropouts.add(id)
            self._rates.dropouts[int(step)].add(1, 0)

    def causes_weighed(self, blame: Blame, now: float) -> None:
        rates, tested = self._rates, self._evidence.tested_at
        for cause in blame.causes():
            id = cause.culprit
            if id not in tested or cause.chances[id] < TAUGHT_AT:
                continue
            self._dropped_out(id, now)
            builds = [failure.trial.build for failure in cause.failures]
            # Without a name, two defects can pass for one that moves. So wait for the change's own build.
            confirmed = cause.name or any(build.kind == "chain" and build.change == id for build in builds)
            # The chain's builds are cancelled at the first failures, so only scouts show the late ones.
            times = [math.log(each.seconds) for each in cause.failures if each.trial.build.kind == "scout"]
            if confirmed and len(times) >= FAILURES_FOR_MANNER and (id, cause.name) not in self._manners:
                self._manners.add((id, cause.name))
                rates.shuffled.add(cause.shuffled)
                rates.moving.add(cause.moving)
                rates.blur.add(min(0.3, statistics.stdev(times)) * (1 - cause.shuffled), 1 - cause.shuffled)
        self._dropouts &= tested.keys()
        self._acquitted &= tested.keys()
        self._manners = {each for each in self._manners if each[0] in tested}
