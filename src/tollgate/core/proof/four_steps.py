"""The order that the full proof of a verdict on tests must have, in every pool and under every setting.

    first failure    ──x                              the suspect's exact tree
    control              ├──────── passes             its exact prefix
    deciding build                 ├──x
    last control                   ├──────── passes

One outage can't strike both failures and spare the control between them. The last control shows that no
second one is still going on. Only the results of whole builds count, each from the moment that it ended.
A printed name or a silence is no result. See journal/one-rule.md.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from tollgate.core.model import Build, Candidate
from tollgate.core.proof import controls
from tollgate.core.proof.signs import failed_alike
from tollgate.core.quarantine.lists import of_one_list
from tollgate.core.state import State

# After so many failures, any of them may be cited, whichever test it failed.
TRIES_FOR_ITS_TEST = 4


class Repeat(NamedTuple):
    """The first three steps."""

    first: Build
    control: Build
    deciding: Build


class FourSteps(NamedTuple):
    first: Build
    control: Build
    deciding: Build
    last_control: Build


class Proof:
    """A suspect's proof so far: the builds of its tree, and its controls, that the rules can count."""

    def __init__(
        self,
        state: State,
        tries: list[Build],
        controls: list[Build],
        own: list[Build],
        *,
        follows_verdict: bool = False,
    ) -> None:
        """`tries` are its chain builds, and `own` all builds of its tree, scouts included.

        If the proof `follows_verdict`, all of its builds have the same diff.
        """
        self.state, self.tries, self.controls, self.own = state, tries, controls, own
        self.failures = [each for each in tries if is_failure(state, each)]
        self.passed_controls = [each for each in controls if each.state == "passed"]
        self.follows_verdict = follows_verdict

    @staticmethod
    def of(state: State, suspect: Candidate, version: str | None = None) -> "Proof":
        """The suspect's builds that have one list of quarantined tests, which is by default today's."""
        version = state.quarantine.version if version is None else version
        own = [each for each in state.builds_of(suspect) if each.kind != "main"]
        without = of_one_list(state, suspect, controls.of(state, suspect), version)
        tries = of_one_list(state, suspect, state.chain_builds(suspect), version)
        return Proof(state, tries, without, own)

    def failed_alike(self, controls: Iterable[Build]) -> list[Build]:
        return failed_alike(controls, self.failures, self.state.flaky_tests)

    def runs_all_of(self, build: Build, other: Build) -> bool:
        return self.follows_verdict or self.state.selects_all_of(build, other)

    @property
    def passes(self) -> list[Build]:
        """The suspect's own passes that ran all the tests of its last failure."""
        passed = (each for each in self.tries if each.state == "passed" and self.failures)
        return [each for each in passed if self.runs_all_of(each, self.failures[-1])]

    def failure_before(self, control: Build) -> Build | None:
        """The first step: a failure that ended before this control began, and whose tests that runs."""
        earlier = (each for each in self.failures if begins_after(control, each))
        return next((each for each in earlier if self.runs_all_of(control, each)), None)

    def passed_after(self, failed: Build) -> list[Build]:
        """The controls that began after its end, and passed."""
        return [each for each in self.passed_controls if failed.ended_index and begins_after(each, failed)]

    def repeats(self, failed: Iterable[Build]) -> Iterator[Repeat]:
        """The first three steps, for each of these builds that began after a failure and a control's pass."""
        counted = {each.id for each in self.failures}
        between = [(first, each) for each in self.passed_controls if (first := self.failure_before(each))]
        if between:
            first, control = min(between, key=lambda pair: pair[1].ended_index)
            later = [each for each in failed if each.id in counted and begins_after(each, control)]
            yield from (Repeat(first, control, each) for each in self.fit_to_cite(later))

    def fit_to_cite(self, failed: list[Build]) -> list[Build]:
        """Those that show its usual failure. One that a flake stopped sooner would mislead the author."""
        own = [each for each in self.own if each.failure]
        named = Counter(test for each in own for test in each.named_at if test not in self.state.flaky_tests)
        repeated = [each for each in failed if any(named[test] > 1 for test in each.named_at)]
        return failed_alike(failed, own) or repeated or (failed if len(failed) >= TRIES_FOR_ITS_TEST else [])

    def last_control(self, deciding: Build) -> Build | None:
        """The fourth step: a control that ran the deciding build's tests, and passed after its failure."""
        later = (each for each in self.passed_controls if _ended_after(each, deciding))
        return next((each for each in later if self.runs_all_of(each, deciding)), None)


def in_order(proof: Proof, failed: Sequence[Build]) -> FourSteps | None:
    """The four steps, if its builds have them. `failed` are those that may decide, the best first."""
    steps = ((repeat, proof.last_control(repeat.deciding)) for repeat in proof.repeats(failed))
    return next((FourSteps(*repeat, last) for repeat, last in steps if last), None)


def _ended_after(control: Build, failed: Build) -> bool:
    """Whether the control's job surely outlasted the failure.

    A pass may be reported late, and two leaders' clocks may differ. See journal/two-clocks.md.
    """
    if begins_after(control, failed):
        return True
    # A CI's run is timed to its report.
    if control.ci or control.ended_index < failed.ended_index or not failed.ended_in:
        return False
    # Its job began after it was planned, and says how long it ran.
    has_outlasted = control.planned_at + control.seconds >= (failed.ended_at or 0)
    outlived_that_term = any(each.greeted_by > failed.ended_in for each in control.results)
    return outlived_that_term or (control.planned_in == failed.ended_in and has_outlasted)


def is_failure(state: State, build: Build) -> bool:
    """Whether it failed or timed out, and neither main, an outage nor a slower suite explains that."""
    return build.reason in ("tests", "timeout") and not (
        build.excused or controls.was_only_slow(state, build)
    )


def begins_after(build: Build, ended: Build) -> bool:
    return build.state == "waiting" or build.started_index > ended.ended_index
