"""The short rule, by which a large pool fails a suspect one run after it began to try it.

    its exact tree    ├─x ├─x ├─x ├─x                  the first eight builds to begin all fail
                                      ├─x ├─x          one more fails after a control has passed
    controls          ├──────────────── passes         two of them
                       ├──────────────── passes
                            ├─────── ├───────          later ones show an outage that began meanwhile

Only the results of whole builds convict. Any sign of trouble is a veto, and the full proof then comes first.
One well-aimed outage can meet this rule, so its verdict is pending until `appeals.proofs` has finished the
full proof. See journal/verdict-first.md.
"""

from collections import Counter
from typing import NamedTuple

from tollgate.core.appeals.model import has_used_its_return
from tollgate.core.model import Build, Candidate
from tollgate.core.state import State
from tollgate.core.verdicts import outages
from tollgate.core.verdicts.order import Order
from tollgate.core.verdicts.tally import alike, shows_alike

FAILURES, CONTROLS, MACHINES = 8, 2, 2
# All times are in runs. The failures must have begun over at least so long, since an outage may be short.
SPREAD = 0.08
# A build that is still going after so long is a straggler, and the next one to begin takes its place.
OVERDUE = 1.1
# It is a veto if so many controls of other suspects, and over this share of them, have failed alike.
OTHERS, SHARE_OF_OTHERS = 2, 0.1
# A prefix that fails so often in one other way is hardly sound.
MOST_FAILED_CONTROLS = 3


class Grounds(NamedTuple):
    failures: list[Build]
    controls: list[Build]


def may_fail_early(state: State, suspect: Candidate) -> bool:
    """Only a change that could return by itself may. An urgent one would lose more than its place."""
    change = state.changes[suspect.change or 0]
    return not (has_used_its_return(change) or change.no_return or change.urgent)


def holds_up_a_pass(state: State, suspect: Candidate) -> bool:
    """Whether a change behind it has passed on the same prefix without it."""
    ahead, place = state.candidates[suspect.parent or 0], state.changes[suspect.change or 0].place
    siblings = filter(None, (state.child(ahead, id) for id in ahead.children))
    behind = (each for each in siblings if state.changes[each.change or 0].place > place)
    return any(
        any(build.state == "passed" for build in state.chain_builds(each)) or state.passes_on_top(each, 1)
        for each in behind
    )


class ShortRule:
    def __init__(self, order: Order, now: float) -> None:
        self._order, self._state, self._now = order, order.state, now
        self._tries = [each for each in order.tries if each in order.failures or each.live]
        self._failures = sorted(order.failures, key=lambda each: each.started_index)
        passed = (c for c in order.passed_controls if all(order.runs_all_of(c, f) for f in self._failures))
        self._passed = sorted(passed, key=lambda each: each.ended_index)
        self._run = max([order.state.trend.median_run_seconds, *(each.seconds for each in self._passed[:1])])

    @property
    def is_vetoed(self) -> bool:
        """By what its own builds and controls show. The full proof must then come first."""
        order = self._order
        whole = (each for each in order.own if not (each.only or each.focus or each.purpose == "other_jobs"))
        if self._state.health == "red" or any(each.state == "passed" for each in whole):
            return True
        causes = Counter(each.failure.cause for each in order.controls if each.failure and not each.excused)
        if max(causes.values(), default=0) >= MOST_FAILED_CONTROLS and not self._passed:
            return True
        if not (failures := self._failures):
            return False
        # An excused control met the trouble of its own time, which may have been that of these failures.
        since, flaky = failures[0].started_index, self._state.flaky_tests
        ended = (each for each in order.controls if not each.excused or each.ended_index > since)
        return bool(alike(ended, failures, flaky) or shows_alike(order.controls, failures, flaky))

    @property
    def sees_trouble(self) -> bool:
        """Of a suspect that has failed. What other suspects' controls show may yet be outweighed."""
        return self.is_vetoed or self._others_fail()

    def grounds(self) -> Grounds | None:
        """None unless the rule is met."""
        failures = self._failures
        if len(failures) < FAILURES or len(self._passed) < CONTROLS or not self._has_late_failure:
            return None
        starts = [each.started_at or 0 for each in failures]
        machines = {each.seat(each.failure.shard).machine for each in failures if each.failure}
        if max(starts) - min(starts) < SPREAD * self._run or len(machines) < MACHINES:
            return None
        if self._awaited() or self.sees_trouble:
            return None
        if outages.may_explain(self._state, failures):
            return None
        return Grounds(failures, self._passed)

    def _awaited(self) -> list[Build]:
        """Failures end sooner than passes, so the first builds to end would be no fair sample."""
        eighth = self._failures[FAILURES - 1].started_index
        earlier = (
            each for each in self._order.tries if each.state == "running" and each.started_index < eighth
        )
        return [each for each in earlier if self._now < self._overdue_at(each)]

    def _overdue_at(self, build: Build) -> float:
        return (build.began_at or self._now) + OVERDUE * self._run

    @property
    def _has_late_failure(self) -> bool:
        return any(bad.ended_index > good.ended_index for good in self._passed[:1] for bad in self._failures)

    def _others_fail(self) -> bool:
        """A control on a prefix that has not landed may fail for another change."""
        state, since = self._state, self._failures[0].started_index
        ended = [
            each
            for each in state.indexes.main_builds.values()
            if each.state in ("passed", "failed") and each.ended_index > since
            if each.candidate == state.root_id or state.candidates[each.candidate].landed
            if not (each.in_outage and outages.is_unrelated(each, self._failures))
        ]
        failed = len(alike(ended, self._failures, state.flaky_tests))
        return failed >= OTHERS and failed > SHARE_OF_OTHERS * len(ended)
