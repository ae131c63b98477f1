"""What a verdict needs besides a short ladder: whole builds that fail the test, and a sentry after that.

A good change may make a test need the ones before it. So it must also fail *in place*, among the others of
its shard, too often for chance. Two of those failures must be chain builds', one after a sentry has passed.
"""

from collections import Counter
from collections.abc import Sequence

from tollgate.core.diffs import bases
from tollgate.core.model import Base, Build, Candidate
from tollgate.core.state import State
from tollgate.core.verdicts import controls, proof
from tollgate.core.verdicts.ladder import is_a_defect
from tollgate.core.verdicts.ladder_trial import LadderTrial
from tollgate.core.verdicts.proof import LEAST_FAILURES, Proof
from tollgate.core.verdicts.short_ladder import FEWEST_RUNS, ShortEvidence
from tollgate.core.verdicts.trial import Needs

# The last control starts this share of its length before the deciding build is expected to fail.
OVERLAP = 0.75


class ShortTrial:
    """`failed` are the suspect's failures that count, with the best to cite first."""

    # Its last control takes the deciding build's diff, whatever that is.
    is_outdated = False

    def __init__(self, state: State, suspect: Candidate, failed: Sequence[Build]) -> None:
        self._state, self._suspect, self._ladder = state, suspect, state.ladders[suspect.id]
        self.evidence = ShortEvidence(self._ladder, state.builds_of(self._ladder))
        self._test = self.evidence.test
        self._failed = proof.fit_to_blame(state, suspect, failed)
        # Even one that went on to hang: the short runs show that the job does not tolerate that failure.
        self._deciding = [each for each in self._failed if each.told_of(self._test)]

    @property
    def has_passed(self) -> bool:
        own = (*self._state.chain_builds(self._suspect), *self.evidence.in_place)
        return any(each.state == "passed" and not each.subject for each in own)

    @property
    def is_mistaken(self) -> bool:
        """Whether the chain builds keep failing in another way, as when a change has two defects."""
        if self._deciding and not self._lacking():
            return False
        others = (each for each in self._failed if not each.told_of(self._test))
        later = [each for each in others if each.ended_index > self._ladder.opened_index]
        named = Counter(test for each in later for test in each.named_at)
        is_repeated = max(named.values(), default=0) > 1
        return is_repeated or is_a_defect(later, self._state.trend.median_run_seconds)

    def may_yet_fail_alike(self, build: Build) -> bool:
        """Of a running chain build in which some shard has failed."""
        has_ended = any(each.shard in self._ladder.setup.only for each in build.results)
        return bool(self.evidence.failures) and not has_ended and not build.told_of(self._test)

    @property
    def _is_main_in_doubt(self) -> bool:
        """Short runs say nothing of main's other tests, and a red main blames nobody."""
        return self._suspect.parent == self._state.root_id and self._state.health != "green"

    def _last_control(self, deciding: Build) -> Build | None:
        later = (each for each in self.evidence.passes if each.ended_index > deciding.told_of(self._test))
        return next((each for each in later if bases.selects_all_of(self._state, each, deciding)), None)

    def _lacking(self) -> int:
        """How many more chain builds must name the test."""
        told = [at for each in self._tries() if (at := each.told_of(self._test))]
        passed_at = min((each.ended_index for each in self.evidence.passes), default=0)
        return max(LEAST_FAILURES - len(told), max(told, default=0) < passed_at)

    def lacking_in_place(self, *, hoping: bool = False) -> int:
        """How many more failures it takes. If `hoping`, those that may yet come are counted."""
        own = (
            each for each in self._state.builds_of(self._suspect) if each.kind != "main" and not each.focus
        )
        counted = [
            each for each in own if (each.told_of(self._test) or (hoping and each.live)) and not each.excused
        ]
        return self.evidence.needed_in_place - len(proof.fit_to_blame(self._state, self._suspect, counted))

    def _tries(self) -> list[Build]:
        builds = [each for each in self._state.chain_builds(self._suspect) if not each.excused]
        return proof.fit_to_blame(self._state, self._suspect, builds)

    def _hopeful(self) -> list[Build]:
        """The chain builds that decide, or still may."""
        return [*self._deciding, *(each for each in self._tries() if each.live)]

    def next_last_control(self, now: float) -> tuple[float, Build] | None:
        """When to start a sentry that will pass just after the deciding failure, and on whose diff."""
        evidence, hopeful = self.evidence, self._hopeful()
        told = [each for each in hopeful if each.told_of(self._test)]
        if any(each.live for each in evidence.sentries) or any(map(self._last_control, told)):
            return None
        if told:
            return now, told[0]
        if not (running := [each for each in hopeful if each.started_at is not None]):
            return None
        last = evidence.passes[-1]
        due = (running[0].started_at or 0) + self._ladder.setup.firsts[0].seconds - OVERLAP * last.seconds
        return (due, running[0]) if evidence.sentries[-1].planned_at < due else None

    def proof(self) -> Proof | None:
        cited = self._ladder.cited
        if not cited or self.has_passed or self.evidence.setback() or self._is_main_in_doubt:
            return None
        for build in () if self._lacking() or self.lacking_in_place() > 0 else self._deciding:
            if last := self._last_control(build):
                return Proof(cited.first, cited.control, build, last.id, cited.second)
        return None

    def needs(self, base: Base, now: float) -> Needs:
        """`base` is what the suspect's next build would get."""
        hopeful = self._hopeful()
        is_told = any(each.told_of(self._test) for each in hopeful)
        # A large pool affords a spare, since a flake or a straggler would cost a run.
        wanted = 1 + (self.evidence.runs_needed > FEWEST_RUNS)
        awaited = sum(not each.told_of(self._test) for each in hopeful)
        builds = max(0, 0 if is_told else wanted - awaited, self._lacking() - awaited)
        if not self._is_main_in_doubt:
            return Needs(builds)
        serving = sum(each.live for each in controls.of(self._state, self._suspect))
        return Needs(builds, serving, 1, now, base)


def trial_of(state: State, suspect: Candidate, failed: Sequence[Build]) -> LadderTrial | ShortTrial:
    """For a suspect that has a ladder."""
    return (ShortTrial if state.ladders[suspect.id].setup.short else LadderTrial)(state, suspect, failed)
