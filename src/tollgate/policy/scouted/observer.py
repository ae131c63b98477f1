"""Turns the record into evidence and rates. A new policy gets the same evidence from the state."""

from tollgate.config import Config
from tollgate.core import records as r
from tollgate.core.model import Build, Candidate, Change, ShardResult
from tollgate.core.state import State
from tollgate.policy.scouted.blame import Blame
from tollgate.policy.scouted.evidence import Evidence, Symptom
from tollgate.policy.scouted.projects import projects_of
from tollgate.policy.scouted.rates import RUN_HORIZON, VERDICT_HORIZON, Rates


class Observer:
    def __init__(self, config: Config, state: State, rates: Rates) -> None:
        self._settings, self._state, self._rates = config.queue, state, rates
        self.evidence = Evidence(config.shards, min(state.queue, default=state.next_change))
        self._landing = state.landing
        # By candidate. It is only a cache.
        self._members: dict[int, int] = {}
        for id in sorted(state.queue):
            self._approved(state.changes[id])
        self._recall()

    def _recall(self) -> None:
        state, evidence = self._state, self.evidence
        builds = [b for id in state.queue for b in state.builds_of(state.changes[id]) if b.job == state.job]
        failed_main = [b for b in state.builds.values() if b.kind == "main" and b.failure]
        of_main = {(b.base, b.failure.shard, b.failure.test) for b in failed_main if b.failure}
        for build in sorted(builds, key=lambda build: build.started_index):
            if build.live or build.started_at is not None:
                evidence.planned[build.id] = self._members_of(build)
            if build.started_at is None:
                continue
            evidence.started(build.id, build.started_at)
            for result in build.results:
                evidence.shard_ended(build.id, result)
            if build.ended_at is not None:
                evidence.stopped(build.id, build.ended_at)
        for failure in evidence.all_failures():
            # It is in the rates already.
            failure.timed = failure.counted = True
            if (state.builds[failure.trial.build].base, *failure.symptom) in of_main:
                evidence.forget([failure])

    def _members_of(self, build: Build) -> int:
        path, members = [], self.evidence.merged
        for candidate in self._state.lineage(self._state.candidates[build.candidate], build.base_depth):
            if candidate.id in self._members:
                members = self._members[candidate.id]
                break
            path.append(candidate)
        for candidate in reversed(path):
            members = self._members[candidate.id] = members | self.evidence.bit(candidate.change or 0)
        return members

    def tidy(self) -> None:
        if self.evidence.tidy():
            self._members.clear()

    def observe(self, record: r.Record, blame: Blame) -> None:
        state, evidence = self._state, self.evidence
        match record:
            case r.ShardEnded():
                self._shard_ended(record.build, record.result, record.at)
            case r.Planned() if build := state.builds.get(record.build):
                evidence.planned[build.id] = self._members_of(build)
            case r.Started():
                evidence.started(record.build, record.at)
            case r.BuildEnded():
                trial = evidence.stopped(record.build, record.at)
                if trial and record.state == "passed" and record.at > trial.started:
                    self._rates.run.add(record.at - trial.started, RUN_HORIZON)
            case r.Approved() if change := state.changes.get(record.approval.id):
                self._approved(change)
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

    def _approved(self, change: Change) -> None:
        self.evidence.approved(change.id, projects_of(change.paths, self._settings))

    def _shard_ended(self, build: int, result: ShardResult, at: float) -> None:
        trial = self.evidence.shard_ended(build, result)
        if trial and result.outcome == "passed":
            self._rates.shard_passed(result.shard, result.seconds, at - trial.started)

    def _conflicted(self, candidate: Candidate) -> None:
        """It is taken to conflict with those ahead that touch the same files, or else with all of them."""
        state, evidence = self._state, self.evidence
        _, *ahead = [each.change or 0 for each in state.lineage(candidate, state.root.depth)] or [0]
        ahead = [id for id in ahead if evidence.is_queued(id) and id in state.changes]
        paths = set(candidate.conflicts)
        rivals = [id for id in ahead if paths.intersection(state.changes[id].paths)]
        if candidate.change is not None and evidence.is_queued(candidate.change):
            evidence.conflicts[candidate.change] = sum(map(evidence.bit, rivals or ahead))

    def _left(self, record: r.Rejected | r.Withdrawn, blame: Blame) -> None:
        evidence, bit = self.evidence, self.evidence.bit(record.change)
        evidence.ended(record.change, merged=False)
        build = self._state.builds.get(record.build) if isinstance(record, r.Rejected) else None
        if build and (result := build.failure):
            self._rates.breaks.add(1, VERDICT_HORIZON)
            alike = evidence.failures.get(Symptom(result.shard, result.test), [])
            its_own = [failure for failure in alike if failure.trial.members & bit]
            if result.test:
                self._rates.defect_showed([failure.seconds for failure in its_own])
            evidence.forget(its_own)
        evidence.forget(blame.against(record.change - evidence.offset))
