"""Turns the record into evidence and rates. A new policy gets the same evidence from the state."""

from collections.abc import Iterator
from itertools import chain

from tollgate.core.verdicts.main_health import SEARCH

from experiments.released_scouted.beliefs import Beliefs
from experiments.released_scouted.blame import Blame
from experiments.released_scouted.evidence import Evidence, Symptom
from experiments.released_scouted.rates import RUN_HORIZON, VERDICT_HORIZON, Rates
from tollgate.base.config import Config
from tollgate.base.paths import projects_of
from tollgate.core import records as r
from tollgate.core.model import Build, Candidate, Change, ShardResult
from tollgate.core.state import State

# How far behind the head a new policy looks, and how many changes that did not merge it knows of there.
RECALLED_IDS, REMEMBERED_DROPS = 8192, 1024


class Observer:
    def __init__(self, config: Config, state: State, rates: Rates, beliefs: Beliefs) -> None:
        self._settings, self._state, self._rates = config.queue, state, rates
        head = min(state.queue, default=state.next_change)
        oldest = min([each.change or head for each in state.candidates.values()], default=head)
        self.evidence = evidence = Evidence(config.shards, max(min(oldest, head), head - RECALLED_IDS))
        self._landing = state.landing
        # By candidate, for those that builds stand on. It is only a cache.
        self._members: dict[int, int] = {}
        # When the last result on record came.
        self.heard_at = 0.0
        ended = (each.id for each in state.changes.values() if each.state in ("failed", "withdrawn"))
        self.dropped = list(dict.fromkeys((*beliefs.dropped, *ended)))
        queued = {id: state.changes[id] for id in state.queue}
        evidence.conflicts = {
            id: sum(map(evidence.bit, rivals)) for id, rivals in beliefs.conflicts.items() if id in queued
        }
        builds = [b for b in state.builds.values() if b.change in queued and b.job == state.job]
        # Run this to its end before the first `observe`. It yields often, and the state may move meanwhile.
        self.recall = chain(
            self._recall_changes(queued, state.next_change), self._recall_builds(builds, state.index)
        )

    def _recall_changes(self, queued: dict[int, Change], next_change: int) -> Iterator[None]:
        evidence, dropped = self.evidence, set(self.dropped)
        for id in range(evidence.offset, next_change):
            if change := queued.get(id):
                evidence.approved(id, projects_of(change.paths, self._settings), evidence.offset)
            elif id not in dropped:
                evidence.merged |= evidence.bit(id)
            yield

    def _recall_builds(self, builds: list[Build], index: int) -> Iterator[None]:
        """As they were after the record `index`, but for results: hearing one twice does no harm."""
        state, evidence = self._state, self.evidence
        # The first change of a chain build was then the head, so all that merged before it is in its base.
        bases: set[str] = set()
        front = 1
        for build in (build for build in builds if build.id in state.builds):
            if build.kind == "chain" and build.why != SEARCH and build.base not in bases:
                bases.add(build.base)
                front = max(front, evidence.bit(min(state.members(build), default=0)))
            if build.started_index or not 0 < build.ended_index <= index:
                evidence.planned[build.id] = self._members_of(build, evidence.merged & (front - 1))
            yield
        for build in sorted(builds, key=lambda build: build.started_index):
            if build.started_at is None or build.started_index > index:
                continue
            evidence.started(build.id, build.started_at)
            for result in build.results:
                evidence.shard_ended(build.id, result)
            if build.ended_at is not None and build.ended_index <= index:
                evidence.stopped(build.id, build.ended_at, lost=build.state == "lost")
            if build.base != state.main:
                evidence.earlier_main_until = max(evidence.earlier_main_until, build.started_at)
            self.heard_at = max(self.heard_at, build.ended_at or build.started_at)
            yield
        of_main = {
            (build.base, failure.shard, failure.test)
            for build in state.builds.values()
            if build.kind == "main" and (failure := build.failure)
        }
        failures, base_of = evidence.all_failures(), {build.id: build.base for build in builds}
        for each in failures:
            each.counted = True  # It is in the rates already.
        evidence.forget(each for each in failures if (base_of[each.trial.build], *each.symptom) in of_main)

    def _members_of(self, build: Build, base: int) -> int:
        path, members = [], base
        for candidate in self._state.lineage(self._state.candidates[build.candidate], build.base_depth):
            if candidate.id in self._members:
                members = self._members[candidate.id]
                break
            path.append(candidate)
        for candidate in reversed(path):
            members |= self.evidence.bit(candidate.change or 0)
            if candidate.builds or len(candidate.children) > 1:
                self._members[candidate.id] = members
        return members

    def tidy(self) -> int:
        """Returns how far the bits have moved."""
        if shift := self.evidence.tidy():
            self._members.clear()
        return shift

    def observe(self, record: r.Record, blame: Blame) -> None:
        state, evidence = self._state, self.evidence
        match record:
            case r.ShardEnded():
                self._shard_ended(record.build, record.result, record.at)
            case r.Planned() if build := state.builds.get(record.build):
                evidence.planned[build.id] = self._members_of(build, evidence.merged)
            case r.Started():
                evidence.started(record.build, record.at)
            case r.BuildEnded():
                trial = evidence.stopped(record.build, record.at, lost=record.state == "lost")
                if trial and record.state == "passed" and record.at > trial.started:
                    self._rates.run.add(record.at - trial.started, RUN_HORIZON)
            case r.Approved() if change := state.changes.get(record.approval.id):
                evidence.approved(change.id, projects_of(change.paths, self._settings))
            case r.Conflicted() if candidate := state.candidates.get(record.candidate):
                self._conflicted(candidate)
            case r.LandingIntended():
                self._landing = record.landing
            case r.Landed() if self._landing:
                for id in (id for step in self._landing.steps for id in step.changes):
                    evidence.ended(id, merged=True)
                    self._rates.breaks.add(0, VERDICT_HORIZON)
            case r.Rejected() | r.Withdrawn():
                self._left(record, blame)

    def _shard_ended(self, build: int, result: ShardResult, at: float) -> None:
        trial = self.evidence.shard_ended(build, result)
        if trial and result.outcome == "passed":
            self._rates.shard_passed(result.shard, result.seconds, at - trial.started)
        elif result.outcome == "failed":
            self._rates.named.add(result.test is not None, RUN_HORIZON)

    def _conflicted(self, candidate: Candidate) -> None:
        """It is taken to conflict with those ahead that touch the same files, or else with main."""
        state, evidence = self._state, self.evidence
        # It may be void by now, on an older main whose candidates are partly archived.
        paths, rivals, above = set(candidate.conflicts), [], candidate
        while (parent := state.candidates.get(above.parent or 0)) and parent.change in state.changes:
            if not paths.isdisjoint(state.changes[parent.change].paths) and evidence.is_queued(parent.change):
                rivals.append(parent.change)
            above = parent
        if candidate.change is not None and evidence.is_queued(candidate.change):
            evidence.conflicts[candidate.change] = sum(map(evidence.bit, rivals))

    def _left(self, record: r.Rejected | r.Withdrawn, blame: Blame) -> None:
        evidence, bit = self.evidence, self.evidence.bit(record.change)
        evidence.ended(record.change, merged=False)
        self.dropped = [*filter(evidence.bit, self.dropped[1 - REMEMBERED_DROPS :]), record.change]
        build = self._state.builds.get(record.build) if isinstance(record, r.Rejected) else None
        if build and (result := build.failure):
            self._rates.breaks.add(1, VERDICT_HORIZON)
            alike = evidence.failures.get(Symptom(result.shard, result.test), [])
            its_own = [failure for failure in alike if failure.trial.members & bit]
            if result.test:
                self._rates.defect_showed([failure.seconds for failure in its_own])
            evidence.forget(its_own)
        charge = blame.strongest(record.change - evidence.offset)
        if charge and charge.chance > 0.5:
            evidence.forget(charge.failures)
