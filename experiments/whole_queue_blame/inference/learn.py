"""Feeds the rates from what the builds and the verdicts show. Nothing else writes to them."""

import math
import statistics
from collections import Counter
from collections.abc import Mapping
from typing import TypeVar

import numpy as np
from tollgate.core.state_view import StateView

from experiments.whole_queue_blame.inference.blame import Beliefs
from experiments.whole_queue_blame.inference.coverage import stopped_share
from experiments.whole_queue_blame.inference.evidence import Failure, Observation, Signature
from experiments.whole_queue_blame.inference.findings import Finding
from experiments.whole_queue_blame.inference.likelihood import density
from experiments.whole_queue_blame.inference.rates import Defect, Rates
from experiments.whole_queue_blame.inference.table import Table
from experiments.whole_queue_blame.tuning import REMEMBERED, Tuning
from tollgate.core import records as r
from tollgate.core.model import Build

T = TypeVar("T")


class Learner:
    def __init__(self, state: StateView, rates: Rates, tuning: Tuning) -> None:
        self._state, self._rates, self._tuning = state, rates, tuning
        # A new leader reads again what the last one has learnt from.
        self._old_builds = {id for id, build in state.builds.items() if rates.passes and not build.live}
        self._landed_depth = state.root.depth if state.main else 0
        # What landed after the rates were last stored has yet to teach its flakes.
        untaught = state.lineage(state.root, rates.taught_depth) if rates.passes and state.main else ()
        self._good_builds = [build for each in untaught for build in state.chain_builds(each)]
        self._acquitted: set[int] = set()
        self._sightings = Counter[str]()
        self._is_recalling = bool(rates.defects)
        # For each known defect, the failures that it has taught from.
        self._lessons: dict[tuple[int, Signature, int], list[Failure]] = {}

    def note(self, record: r.Record, beliefs: Beliefs, run: float) -> None:
        rates, state = self._rates, self._state
        match record:
            case r.Withdrawn() if change := state.changes.get(record.change):
                rates.withdrawals.add(1)
                _remember(rates.withdrawn_after, round(record.at - change.approved_at, 3))
            case r.Rejected() if change := state.changes.get(record.change):
                rates.breaks.add(change.reason in ("tests", "timeout"))
                if change.reason == "tests":
                    rates.mistakes.add(beliefs.chance(change.id) < 0.5)
            case r.Landed():
                for candidate in state.lineage(state.root, self._landed_depth):
                    self._good_builds += state.chain_builds(candidate)
                    rates.breaks.add(0)
                    rates.mistakes.add(0, self._tuning.forgiven)
                    rates.withdrawals.add(0)
                self._landed_depth = state.root.depth
            case r.SymptomSeen() if build := state.builds.get(record.build):
                named = {each.test for each in build.symptoms if each.shard == record.symptom.shard}
                rates.names_all |= len(named - {None}) > 1
            case r.ShardEnded() if build := state.builds.get(record.build):
                began_at = build.began.get(record.result.shard) or build.started_at or record.at
                delay = record.at - began_at - record.result.seconds
                rates.delay.add(min(max(delay / run, 0), self._tuning.gap))
            case r.BuildEnded(state="failed") if build := state.builds.get(record.build):
                if (
                    self._repeats(build)
                    and build.change == (state.queue or [0])[0]
                    and not beliefs.chance(build.change or 0)
                    and state.root.depth
                ):
                    rates.mistakes.add(1)
            case r.BuildEnded(state="passed") if build := state.builds.get(record.build):
                id = build.change or 0
                if (
                    build.kind == "chain"
                    and beliefs.chance(id) > self._tuning.accused_at
                    and id not in self._acquitted
                ):
                    self._acquitted.add(id)
                    rates.mistakes.add(1)
                if not build.only and build.kind != "main":
                    _remember(rates.passes, round(max(result.seconds for result in build.results), 3))

    def _repeats(self, build: Build) -> bool:
        """Whether it failed a steady test that its tree had failed before."""
        test = build.failure and build.failure.test
        same = (
            each for each in self._state.chain_builds(self._state.candidates[build.candidate]) if each.failure
        )
        count = sum(each.failure.test == test for each in same if each.failure)
        return bool(test) and test not in self._rates.flaky_names and count > 1 and not build.excused

    def build_read(self, before: Observation | None, now: Observation) -> None:
        rates, tuning, build = self._rates, self._tuning, now.build
        if build.id in self._old_builds or not now.failures:
            return
        if not (before and before.failures):
            rates.named.add(bool(now.tests))
            rates.going.add(bool(build.symptoms) and not any(e.outcome != "passed" for e in build.results))
        self._sightings.update(now.tests - (before.tests if before else frozenset()))
        several = tuning.several_if_jobs_go_on if rates.going.value > 0.5 else tuning.several_if_jobs_stop
        rare = sum(
            self._sightings[test] <= tuning.rare_until for test in now.tests - rates.flaky_names.keys()
        )
        if rare and not build.only and (rare >= several or not build.live):
            self._old_builds.add(build.id)
            rates.broad.add(rare >= several)

    def flakes_proved(self, observations: Mapping[int, Observation], run: float, straggling: float) -> None:
        """The trees that landed were good, so whatever failed in them flaked. Blame has no say in this."""
        rates, builds, self._good_builds = self._rates, self._good_builds, []
        rates.taught_depth = self._landed_depth
        for build in builds:
            each = observations.get(build.id)
            # A build may have ended since it was last read.
            if each is None or build.live or build.excused or any(map(math.isnan, each.reach)):
                continue
            rates.flakes.add(
                bool(each.failures),
                1 if each.failures else statistics.fmean(min(reach / run, 1) for reach in each.reach),
            )
            for test in sorted(each.tests):
                _count_flake(rates.flaky_names, test)
            late = build.state == "lost" or (build.ended_at or 0) - (build.began_at or 0) > straggling
            if late or build.state == "passed":
                rates.stragglers.add(late)

    def causes_weighed(self, beliefs: Beliefs, table: Table) -> None:
        lessons, settled = {}, self._tuning.settled
        for finding in beliefs.all_findings():
            pattern = finding.pattern
            key = finding.culprit, pattern.signature, 0 if pattern.signature.test else pattern.shard
            if key in self._lessons:
                lessons[key] = self._lessons[key]
            elif finding.culprit and finding.blame > 0.5 and finding.real >= settled:
                lessons[key] = [min(finding.failures)]
                if not self._is_recalling:
                    defect = Defect(round(pattern.seconds, 3), stopped_share(finding, table))
                    _remember(self._rates.defects, defect)
            is_fresh = finding.weighed_at == table.now and finding.blame >= settled
            if key in lessons and is_fresh and not pattern.everywhere:
                self._learn_manner(finding, lessons[key], table)
        self._lessons, self._is_recalling = lessons, False
        self._acquitted &= beliefs.against.keys()
        self._old_builds &= table.rows.keys()
        if len(self._sightings) > REMEMBERED**2:
            self._sightings.clear()

    def _learn_manner(self, finding: Finding, taught: list[Failure], table: Table) -> None:
        """Chain builds are cancelled at the first failures, so only scouts show the late ones."""
        rates, tuning, first = self._rates, self._tuning, taught[0]
        has_it = finding.likeliest.rows(table)
        for failure in table.failures[first.signature]:
            if len(taught) > tuning.lessons:
                return
            row = table.rows[failure.build]
            each = table.observations[row]
            if failure.build in {f.build for f in taught} or not has_it[row]:
                continue
            # Without a name, two defects can pass for one that moves.
            is_clear = failure.signature.test or (len(each.failures) == 1 and not each.build.live)
            if not (table.is_scout[row] and is_clear and not each.build.only):
                continue
            taught.append(failure)
            if each.build.shards > 1:
                rates.moving.add(failure.shard != first.shard, 1 - 1 / each.build.shards)
            shuffled, blur = (
                rates.shuffled.within(tuning.manner_between),
                rates.blur.within(tuning.blur_between),
            )
            times = np.array([failure.seconds]) / table.run
            on_time = (1 - shuffled) * float(density(times, first.seconds / table.run, blur)[0])
            rates.shuffled.add(anytime := shuffled / (shuffled + on_time))
            apart = abs(math.log(failure.seconds / first.seconds))
            rates.blur.add((1 - anytime) * apart * math.sqrt(math.pi / 2), 1 - anytime)


def _remember(latest: list[T], value: T) -> None:
    latest.append(value)
    del latest[:-REMEMBERED]


def _count_flake(names: dict[str, float], test: str) -> None:
    names[test] = names.pop(test, 0.0) + 1
    if len(names) > REMEMBERED:
        del names[min(names, key=names.__getitem__)]
    if sum(names.values()) > 2 * REMEMBERED:
        names |= {each: round(count / 2, 3) for each, count in names.items()}
