"""Says when a *ladder* shows that a suspect's failures are beyond chance.

A ladder is how a large pool does that. Its builds are mostly single shards, and run while the `order` does.

    first failure     ──x                             a whole build of the suspect's exact tree
    controls               ├──────────── pass         its exact prefix
    rungs                  ├──x ├──x ├──x ├──x        its exact tree: twelve fail
    sentries                    ├──────────────       controls that need not end: no two in a row fail
                                     ├─────────
    deciding build                        ├──x

Only results count. Sentries show an outage that began after the controls had got through.

Among so many runs, a test that mostly fails is likely to pass once. So a shard's pass does not clear the
suspect. It takes as many whole passes without the suspect, to show that the test is steady there.
A whole pass of the suspect ends the ladder.
journal/ladder.md has the reasons.
"""

from collections import Counter
from collections.abc import Iterable
from itertools import pairwise

from tollgate.core.model import Build, Candidate
from tollgate.core.state import State
from tollgate.core.verdicts.ladder_model import Cited, Setback
from tollgate.core.verdicts.order import Order, begins_after, is_failure
from tollgate.core.verdicts.proof import MORE_FAILURES
from tollgate.core.verdicts.tally import failed_alike

# Enough for a new test that fails half of all runs, together with what its failed controls add.
FAILURES = 12
# So many must begin after a control has passed. One outage may have failed all the earlier ones.
LATE_FAILURES = 3
# So many builds that fail in one way are no accident.
ALIKE = 3


class Evidence:
    def __init__(self, state: State, suspect: Candidate) -> None:
        self._state, self.ladder = state, state.ladders[suspect.id]
        self.order = Order.of(state, suspect, self.ladder.opened_index)
        # The length of a pass, or 0 if none is known.
        passed = (each.seconds for each in self.order.passed_controls)
        self.run = min(passed, default=state.trend.median_run_seconds)
        builds = state.builds_of(self.ladder)
        self.rungs = [each for each in builds if each.purpose == "ladder"]
        self.sentries = [each for each in builds if each.purpose == "sentry"]
        self.controls = self.order.controls
        # Those that have passed, or still may.
        self.hopeful_controls = [each for each in self.controls if each.state == "passed" or each.may_pass]
        self.passes = [each for each in self.rungs if each.state == "passed"]
        # A shard may time out merely because it is alone with a queue of tests that all should share.
        reasons = {each.reason for each in self.order.failures}
        failed = [each for each in self.rungs if is_failure(state, each)]
        self.failures = [each for each in failed if each.reason in reasons or not each.only]
        self._unlike = len(failed) - len(self.failures)
        without = failed_alike((*self.controls, *self.sentries), self.failures or self.order.failures)
        self._struck = {each.id for each in without}

    @property
    def failures_needed(self) -> int:
        """Whatever failed a control or a sentry may as well have failed the suspect."""
        return FAILURES + MORE_FAILURES * len(self._struck)

    @property
    def doubt(self) -> int:
        """What speaks for the suspect, in failures."""
        return len(self.passes) + self.failures_needed - FAILURES

    def lacking_without(self, *, hoping: bool = False) -> int:
        """How many more passes of its prefix it takes. One shard may lack the test."""
        if not self.passes:
            return 0
        whole = (*self.controls, *(each for each in self.sentries if not each.only))
        good = (each for each in whole if each.state == "passed" or (hoping and each.may_pass))
        return max(0, FAILURES + self.doubt - sum(1 for _ in good))

    def late(self, rungs: Iterable[Build], whole: Iterable[Build]) -> int:
        """How many of these builds began after a control had passed."""
        passed = self.order.passed_controls
        return len({each.id for each in (*rungs, *whole) if any(begins_after(each, one) for one in passed)})

    @property
    def lacks_late_failures(self) -> bool:
        return self.late(self.failures, self.order.failures) < LATE_FAILURES

    @property
    def failing_shard(self) -> tuple[int, ...]:
        """Where its whole builds fail, once that is clear. Tests that move keep their place in one tree."""
        whole = {each.id: each.failure for each in (*self.order.failures, *self.failures) if not each.only}
        votes = Counter[int]()
        for failure in filter(None, reversed(whole.values())):
            votes[failure.shard] += 1 + bool(failure.test and failure.test not in self._state.flaky_tests)
        return tuple(shard for shard, count in votes.most_common(1) if count > 1)

    @property
    def _is_cleared(self) -> bool:
        if not self.passes:
            return False
        # A timeout takes longer than a pass.
        overtaken = sum(
            each.live and each.id < self.passes[-1].id for each in self.rungs if each.silent_index
        )
        return self.doubt >= min(len(self.failures) + overtaken, FAILURES)

    def outcome(self) -> Cited | Setback | None:
        """None while it is open."""
        if self._is_cleared:
            is_its_shard = any(each.only in ((), self.failing_shard) for each in self.passes)
            return "passed" if is_its_shard else "mistaken"
        sentries = (each.id in self._struck for each in self.sentries if each.state != "lost")
        if any(map(all, pairwise(sentries))):
            return "sentries_failed"
        is_beyond_chance = len(self.failures) >= self.failures_needed and not self.lacking_without()
        is_complete = is_beyond_chance and not self.lacks_late_failures
        if is_complete and (repeat := next(self.order.repeats(self.order.failures), None)):
            return Cited(repeat.first.id, repeat.control.id, repeat.deciding.id)
        return "mistaken" if self._unlike >= max(ALIKE, len(self.failures)) else None
