"""Lets a change fail before its full proof is complete, so that the queue behind it need not wait.

A large pool uses the *short rule*, which fails a suspect one run after the pool began to try it:

    its exact tree    ├─x ├─x ├─x ├─x                  the first eight builds to begin all fail
                                      ├─x ├─x          some failure ends after a control has passed
    controls          ├──────────────── passes         two of them
                       ├──────────────── passes
                            ├─────── ├───────          later ones show an outage that began meanwhile

A small pool would take longer over those builds than over the `four_steps`. So it uses the steps,
which rule out one outage, and a few more failures, which rule out an outage followed by flakes.

Only the results of whole builds count. Any sign of trouble is a veto, and the full proof then comes first.
Bad luck can meet either rule, so the verdict is *pending* until `appeals.proofs` has finished the full proof.
See journal/verdict-first.md.
"""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from tollgate.core.appeals.model import has_used_its_return
from tollgate.core.appeals.work import is_replaced_by_guess
from tollgate.core.health import outages
from tollgate.core.model import Build, Candidate
from tollgate.core.proof import full_proof
from tollgate.core.proof.four_steps import FourSteps, Proof, in_order
from tollgate.core.proof.signs import alike, shows_alike
from tollgate.core.state import State

FAILURES, CONTROLS, MACHINES = 8, 2, 2
# All times are in runs. The failures must have begun over at least so long, since an outage may be short.
SPREAD = 0.08
# A build that is still going after so long is a straggler, and the next one to begin takes its place.
OVERDUE = 1.1
# It is a veto if so many controls of other suspects, and over this share of them, have failed alike.
OTHERS, SHARE_OF_OTHERS = 2, 0.1
# A prefix that fails so often in one other way is hardly sound.
MOST_FAILED_CONTROLS = 3

# So many failures begin after a control's pass, or enough that flakes alone would cause them this seldom.
LATE_FAILURES, BY_CHANCE = 2, 1e-3
# It takes so many more failures at any time. A second try at a hang would cost a whole limit.
EARLY_FAILURES, EARLY_TIMEOUTS = 2, 1


class ShortRuleBuilds(NamedTuple):
    """The builds that meet the short rule."""

    failures: list[Build]
    controls: list[Build]


def may_fail_early(state: State, suspect: Candidate) -> bool:
    """Whether the change and its children could return by themselves after a wrong verdict.

    An urgent one would lose too much. The whole queue does not wait for one that only seems to be replaced.
    """
    change = state.changes[suspect.change or 0]
    children = map(state.changes.__getitem__, state.needed_by.get(change.id, ()))
    is_barred = change.no_return and not is_replaced_by_guess(change)
    return not (is_barred or change.urgent or any(map(has_used_its_return, (change, *children))))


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
    def __init__(self, proof: Proof, now: float) -> None:
        self._proof, self._state, self._now = proof, proof.state, now
        self._tries = [each for each in proof.tries if each in proof.failures or each.live]
        self._failures = sorted(proof.failures, key=lambda each: each.started_index)
        passed = (c for c in proof.passed_controls if all(proof.runs_all_of(c, f) for f in self._failures))
        self._passed = sorted(passed, key=lambda each: each.ended_index)
        self._run = max([proof.state.trend.median_run_seconds, *(each.seconds for each in self._passed[:1])])

    @property
    def is_vetoed(self) -> bool:
        """Whether its own builds or controls show other trouble. The full proof must then come first."""
        proof = self._proof
        whole = (each for each in proof.own if not (each.only or each.focus or each.purpose == "other_jobs"))
        if self._state.health == "red" or any(each.state == "passed" for each in whole):
            return True
        causes = Counter(each.failure.cause for each in proof.controls if each.failure and not each.excused)
        if max(causes.values(), default=0) >= MOST_FAILED_CONTROLS and not self._passed:
            return True
        if not (failures := self._failures):
            return False
        # An excused control met the trouble of its own time, which may have been that of these failures.
        since, flaky = failures[0].started_index, self._state.flaky_tests
        ended = (each for each in proof.controls if not each.excused or each.ended_index > since)
        return bool(alike(ended, failures, flaky) or shows_alike(proof.controls, failures, flaky))

    @property
    def sees_trouble(self) -> bool:
        """Whether it is vetoed, or other suspects' controls fail like it. Passes may yet outweigh those."""
        return self.is_vetoed or self._others_fail()

    def grounds(self) -> ShortRuleBuilds | None:
        """The builds that meet the rule, or None if they don't yet."""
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
        return ShortRuleBuilds(failures, self._passed)

    def _awaited(self) -> list[Build]:
        """The earlier builds that still run. Failures end sooner than passes, so the rule waits for them."""
        eighth = self._failures[FAILURES - 1].started_index
        earlier = (
            each for each in self._proof.tries if each.state == "running" and each.started_index < eighth
        )
        return [each for each in earlier if self._now < self._overdue_at(each)]

    def _overdue_at(self, build: Build) -> float:
        return (build.began_at or self._now) + OVERDUE * self._run

    @property
    def _has_late_failure(self) -> bool:
        return any(bad.ended_index > good.ended_index for good in self._passed[:1] for bad in self._failures)

    def _others_fail(self) -> bool:
        """Whether controls on main keep failing alike. One on another prefix may fail for its changes."""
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


def by_four_steps(proof: Proof, failed: Sequence[Build]) -> FourSteps | None:
    """The steps of a small pool's early verdict, if they are complete. The caller checks the vetoes."""
    found = in_order(proof, failed)
    return (
        found if found and not (lacking_for_four_steps(proof) or full_proof.untried_machine(proof)) else None
    )


def lacking_for_four_steps(proof: Proof, hoped_for: Sequence[Build] = ()) -> int:
    """How many more failures it takes, of a suspect that has failed, if those that are `hoped_for` fail."""
    share = full_proof.share_of_flakes(proof)
    late = min(max(LATE_FAILURES, math.ceil(math.log(BY_CHANCE, share)) if share else 0), full_proof.FAILURES)
    in_all = late + (EARLY_TIMEOUTS if full_proof.mostly_hangs(proof) else EARLY_FAILURES)
    return max(
        0, late - full_proof.late_failures(proof, hoped_for), in_all - len(proof.failures) - len(hoped_for)
    )
