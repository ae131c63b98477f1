"""Fails a change that the host refuses, on evidence that no outage of the host can explain.

    1. The push of X is refused.
    2. In a trial, the host refuses X, takes a commit with no change in it, and refuses X again.
    3. X is set aside: its candidate counts as broken, so the policy builds the rest without it.
    4. B passes on main. In a trial, the host refuses X, takes B, and refuses X again, several times over.
    5. One push lands B and fails X. Nothing counts unless the host takes it.

A trial is a push that the host checks and that can't succeed. Only step 3 is stored, and it decides nothing:
a new leader repeats step 4. Whenever a trial shows that the host would take X, X is built again.
"""

from msgspec import Struct

from tollgate.core import records as r
from tollgate.core import rules
from tollgate.core.ledger import Ledger
from tollgate.core.model import Candidate, Landing, Step
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.state import State

# The host's message is stored for good.
MOST_CHARACTERS = 2000
# A carried change that fails this often by itself may need the one that carries it.
TRIES_APART = 2


def cant_pass_apart(state: State, carried: Candidate) -> bool:
    return sum(build.state == "failed" for build in state.chain_builds(carried)) >= TRIES_APART


class HostTrial(Struct, frozen=True):
    """The host is expected to refuse each of `refused` on `base`, both before and after it takes another."""

    base: str
    refused: tuple[Step, ...]
    # This is that other, with the failures that its push would carry. By default it changes nothing.
    landing: Landing | None = None

    @property
    def control(self) -> Step | None:
        return self.landing.all_steps[0] if self.landing else None


class Refusals:
    def __init__(self, ledger: Ledger, pauses: Pauses) -> None:
        self._ledger, self._state, self._pauses = ledger, ledger.state, pauses
        # The last proposal of a landing waits for one trial. The other is the last such trial that held.
        self._awaited: HostTrial | None = None
        self._held: HostTrial | None = None

    def begin_planning(self) -> None:
        self._awaited = None

    @property
    def trial(self) -> HostTrial | None:
        """The one that is needed most."""
        state = self._state
        if state.landing or not self._pauses.may_decide(urgent=True):
            return None
        if step := self._pauses.untried_refusal:
            return HostTrial(state.main, (step,))
        if self._awaited:
            return self._awaited
        if (front := state.refused_front) and (builds := state.chain_builds(front)):
            return HostTrial(state.main, (self._step_of(builds[-1].id),))
        return None

    def follow_verdicts(self, context: rules.VerdictContext) -> None:
        """Some proofs are completed only for the first change. Those behind a refused one need that too."""
        state, awaited = self._state, None
        for id in state.queue if state.refused_front else ():
            candidate = state.child(state.root, id)
            if not (candidate and rules.verdict(state, candidate, context)):
                awaited = id
                break
        if awaited != state.awaited_instead:
            self._ledger.write(r.Awaited(self._ledger.now, awaited))

    def holds_back(self, landing: Landing) -> bool:
        """Whether it would fail changes as refused, and lacks the trial for that."""
        builds = self._state.builds
        failed = (each.build for sequel in landing.sequels for each in sequel.rejections)
        if not (refused := tuple(self._step_of(id) for id in failed if builds[id].reason == "refused")):
            return False
        # A landing that is proposed again has a new id.
        trial = HostTrial(landing.base, refused, Landing("", landing.base, (), landing.sequels))
        self._awaited = None if trial == self._held else trial
        return trial != self._held

    def _step_of(self, build: int) -> Step:
        candidate = self._state.candidates[self._state.builds[build].candidate]
        return Step(build, candidate.tree or "", (candidate.change or 0,))

    def held(self, trial: HostTrial) -> None:
        """The host did as expected."""
        if trial.landing:
            self._held = trial
        else:
            self._pauses.host_passed_trial(trial.refused[0])

    def would_be_taken(self, step: Step) -> None:
        """If its change was set aside, it gets another turn."""
        state, ledger = self._state, self._ledger
        self._held = None
        self._pauses.trial_showed_nothing(step)
        candidate = state.candidates[build.candidate] if (build := state.builds.get(step.build)) else None
        if candidate and candidate.broken == "refused" and not (candidate.void or state.landing):
            ledger.write(r.Voided(ledger.now, candidate.id, "the host no longer refuses it"))
            ledger.cancel_void()

    def push_refused(self, message: str, landing: Landing) -> Candidate | None:
        """Returns the candidate that it sets aside, if any."""
        state, ledger = self._state, self._ledger
        self._held = None
        step = self._pauses.push_refused(ledger.now, message, landing)
        if not (step and self._helps_to_set_aside(step)):
            return None
        candidate = state.candidates[state.builds[step.build].candidate]
        ledger.write(r.Refused(ledger.now, candidate.id, message[:MOST_CHARACTERS]))
        for build in state.builds_of(candidate):
            if build.live:
                ledger.cancel(build, "the host refuses this tree")
        ledger.cancel_void()
        return candidate

    def _helps_to_set_aside(self, step: Step) -> bool:
        state = self._state
        candidate, *carried = state.lineage(
            state.candidates[state.builds[step.build].candidate], state.root.depth
        )
        if carried:
            # Their own builds come first, since any of them may be the cause.
            return all(cant_pass_apart(state, each) for each in carried)
        # With nobody to take its place, it keeps its pass, and its push is repeated.
        change = state.changes[candidate.change or 0]
        behind = range(state.position(change) + 1, len(state.queue))
        return any(change.id not in state.changes[state.queue[place]].needs for place in behind)
