"""Feeds the traits from records and builds. What takes a located defect is learnt by `blame`."""

from tollgate.core import records as r
from tollgate.core.model import Build
from tollgate.core.progress.trend import worker_seconds
from tollgate.core.views import StateView
from tollgate.policy.scouted.batches import EARLY_BATCH, PLACED_BATCH, WHY
from tollgate.policy.scouted.evidence import Failure
from tollgate.policy.scouted.line import Line
from tollgate.policy.scouted.traits import Traits, count, remember

MOST_DEPARTED = 256
# A scout of at most so many changes that names so many tests for each break has met a sweeping one.
FEW_CHANGES, MANY_TESTS = 32, 4
MOST_NAMES = 2000
# Each merge counts as so many short runs that answered.
FORGIVEN = 0.02


class Learner:
    def __init__(self, state: StateView, line: Line, traits: Traits) -> None:
        self._state, self._line, self._traits = state, line, traits
        self._named: list[str] = []
        # The last build on a main that has been replaced from outside, and may have been red.
        self._doubted_until = 0 if state.main and state.root.depth else state.next_build - 1

    def note(self, record: r.Record, straggling: float) -> None:
        state, traits = self._state, self._traits
        match record:
            case r.SymptomSeen() | r.BuildEnded() if (
                build := state.builds.get(record.build)
            ) and build.focus:
                if not build.live and build.began_at is not None and build.state != "lost":
                    traits.answers.add(
                        any(build.confirms(each) or each in build.named_at for each in build.focus.tests)
                        and build.state != "cancelled"
                    )
            case r.SymptomSeen() if build := state.builds.get(record.build):
                tests = {each.test for each in build.symptoms if each.shard == record.symptom.shard}
                traits.names_all |= len(tests - {None}) > 1
            case r.BuildEnded() if build := state.builds.get(record.build):
                if build.kind == "scout" and build.named_at:
                    self._scout_failed(build)
                if build.began_at is not None and not build.only:
                    self._timed(build, record.at - build.began_at, straggling)
            case r.Withdrawn() if change := state.changes.get(record.change):
                remember(traits.withdrawn_after, round(record.at - change.approved_at, 2))
                remember(traits.departed, change.id, MOST_DEPARTED)
                traits.withdrawals.add(1)
            case r.Rejected() if change := state.changes.get(record.change):
                remember(traits.departed, change.id, MOST_DEPARTED)
                traits.breaks.add(change.reason in ("tests", "timeout"))

    def _timed(self, build: Build, seconds: float, straggling: float) -> None:
        """Most stragglers are cancelled, so every build counts, for as long as it ran."""
        # The clock may have gone back.
        traits, seconds = self._traits, max(seconds, 0)
        is_mishap = build.state == "lost" or (seconds > straggling and not build.silent_index)
        traits.mishaps.add(
            is_mishap, 1 if is_mishap or build.state == "passed" else min(seconds / straggling, 1)
        )
        if build.state == "passed" and build.kind != "main":
            skipped = (self._state.trend.shard_seconds.get(each, 0) for each in build.skipped)
            remember(traits.passes, round(max([build.seconds, *skipped]), 3))

    def _scout_failed(self, build: Build) -> None:
        candidate, entries = self._state.candidates[build.candidate], self._line.entries
        names = set(build.named_at)
        if not self._traits.names_all:
            # With one name from each shard, a few breaks look like a sweeping one. But their names recur.
            names = names.difference(self._named)
            self._named = [*self._named, *sorted(names)][-MOST_NAMES:]
        if build.why != WHY[EARLY_BATCH] and candidate.depth - build.base_depth > FEW_CHANGES:
            return
        held = (entries.get(each.change or 0) for each in self._state.lineage(candidate, build.base_depth))
        breaks = sum(max(each.chance, self._traits.breaks.value) for each in held if each)
        is_sweeping = len(names) >= MANY_TESTS * max(1, round(breaks))
        if is_sweeping or (build.state == "failed" and not build.only):
            self._traits.sweeping.add(is_sweeping)

    def landed(self, changes: int) -> None:
        self._traits.breaks.add(0, changes)
        self._traits.withdrawals.add(0, changes)
        # The job may learn to answer, so it is asked again now and then.
        self._traits.answers.add(changes * FORGIVEN, changes * FORGIVEN)

    def proved_sound(self, build: Build, failures: list[Failure], run: float) -> None:
        """All of its changes have landed."""
        if (
            build.id <= self._doubted_until
            or build.excused
            or build.focus
            or any(each.shards > 1 for each in failures)
        ):
            return
        ran = 1 if build.live or failures else worker_seconds(build) / build.shards / run
        self._traits.flakes.add(bool(failures), min(ran, 1))
        # Any other scout may only have lacked a change that one of its own needs.
        if failures and (build.kind != "scout" or build.why == WHY[PLACED_BATCH]):
            count(self._traits.flaky_signs, next(iter(build.named_at), failures[0].sign))
