"""Says when a *ladder* proves that a change is broken. It reads builds, and nothing else.

A ladder is the proof of a large pool. Many builds overlap, where `proof` runs three in turn.

    first failure     ──x                             any build that held the suspect
    controls               ├──────────── pass         its exact prefix
    with the suspect       ├──x ├──x ├──x ├──x        its exact tree: twelve fail
    sentries                    ├──────────────       controls that need not end: no two in a row fail
                                     ├─────────

One of those failures, the *second*, must come in an order that no single outage explains. By default it
begins after a control has passed. If every build runs every test, *witnesses* let it begin sooner. Trees may
reach the test system at different times, so it takes all of these, each begun before the second:

- an early witness, begun well after the first failure began, which passed before the second began. It got
  there between the two failures, unless the suspect's tree is the slower.
- a late witness, begun after the first failure. It got there between them, unless that tree is the quicker.
- the control, which shows that the prefix is sound. It is the late witness too, if the early one was of main.

Sentries show an outage that began after the controls had got through. journal/ladder.md has the reasons.

Among so many runs, a test that mostly fails is likely to pass once. So a pass does not clear the suspect by
itself. It takes as many whole passes without the suspect, to show that the test is steady there.
"""

from bisect import bisect
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise

from tollgate.core.model import HUNG, Build
from tollgate.core.verdicts.ladder_model import Cited, Ladder, Setback, Witness

# Enough for a new test that fails half of all runs, together with what its failed controls add.
FAILURES = 12
# Whatever failed a control or a sentry may as well have failed the suspect.
MORE_PER_FAILED_CONTROL = 4
# As a share of a run: how long after one start another must be, to be later whatever the noise.
MARGIN = 0.2
# The same for two timeouts, while no sentry has gone silent. A hang's sentries are this close too.
HUNG_APART = 0.05
# So many failures of one test show a defect, or twice as many of any tests. So do as many of any kind, if
# they span this share of a run.
ALIKE, LASTING = 3, 0.75
# No more hung builds are replaced, or a tree that always hangs would fill the pool with them.
STUCK_PER_FAILURE = 2


class Evidence:
    def __init__(
        self, ladder: Ladder, builds: Sequence[Build], controls: Sequence[Build], run: float
    ) -> None:
        """`builds` are its own, and `controls` those since it opened that run all its tests. Oldest first.

        `run` is the usual length of a pass, or 0 if none is known.
        """
        self.ladder, self.controls, self.run = ladder, controls, run
        self.with_it = [each for each in builds if each.purpose == "ladder"]
        self.sentries = [each for each in builds if each.purpose == "sentry"]
        self.failures = list(filter(ladder.told_by, self.with_it))
        self.passes = [each for each in self.with_it if each.state == "passed"]
        self.passed_controls = [each for each in controls if each.state == "passed"]
        # Those that have passed, or still may.
        self.hopeful_controls = [each for each in controls if each.state == "passed" or each.may_pass]

    @property
    def failures_needed(self) -> int:
        failed = sum(bool(self.ladder.told_by(each)) for each in (*self.controls, *self.sentries))
        return FAILURES + MORE_PER_FAILED_CONTROL * failed

    @property
    def doubt(self) -> int:
        """What speaks for the suspect, in failures."""
        return len(self.passes) + self.failures_needed - FAILURES

    def lacking_without(self, *, hoping: bool = False) -> int:
        """How many more passes of its prefix it takes. One shard, or bare main, may lack the test."""
        if not self.passes:
            return 0
        whole = (*self.controls, *(each for each in self.sentries if each.subject and not each.only))
        good = (each for each in whole if each.state == "passed" or (hoping and each.may_pass))
        return max(0, FAILURES + self.doubt - sum(1 for _ in good))

    @property
    def is_cleared(self) -> bool:
        """A pass that showed the failure too was only quiet, or its job tolerates that test."""
        if not self.passes:
            return False
        return self.doubt >= min(len(self.failures), FAILURES) or any(map(self.ladder.told_by, self.passes))

    @property
    def shown_after(self) -> list[float]:
        """The seconds that each failure took."""
        return [min(map(each.sign_of, self.ladder.causes))[0] for each in self.failures]

    def outcome(self) -> Cited | Setback | None:
        """None while it is open."""
        if self.is_cleared:
            return "passed"
        told = self.ladder.told_by
        sentries = [each for each in self.sentries if each.state != "lost" or told(each)]
        # Those of bare main may lack a test that its own have.
        own = (each for each in sentries if each.subject)
        if any(told(one) and told(other) for one, other in (*pairwise(sentries), *pairwise(own))):
            return "sentries_failed"
        is_beyond_chance = len(self.failures) >= self.failures_needed and not self.lacking_without()
        if is_beyond_chance and (cited := self._order()):
            return cited
        # After a setback, a silence may be known to end in the failed test.
        may_hang = not self.ladder.setbacks
        troubled = (
            each for each in self.with_it if each.state == "failed" or (may_hang and each.silent_index)
        )
        others = [each for each in troubled if not told(each)]
        others = self.without_outages(others)
        is_mistaken = len(others) > len(self.failures) and is_a_defect(others, self.run)
        return "mistaken" if is_mistaken and not self.may_yet_hang(self.with_it, others) else None

    def may_yet_hang(self, tries: Sequence[Build], failed: Sequence[Build]) -> bool:
        """Whether it awaits a hang, and one of these tries has outlasted all that failed in another way.

        A timeout takes far longer than a failure, so until then the failures would seem to be all there is.
        """
        if HUNG not in self.ladder.causes:
            return False
        longest = max(((each.ended_at or 0) - (each.started_at or 0) for each in failed), default=0)
        now = max((each.ended_at or 0 for each in tries), default=0)
        return any(each.may_pass and now - (each.started_at or now) > longest for each in tries)

    def stuck(self, tries: Iterable[Build], now: float) -> set[int]:
        """If it awaits a failure: the tries that have gone silent and outlasted it, and so need replacing."""
        if HUNG in self.ladder.causes or not self.failures:
            return set()
        silent = (each for each in tries if each.live and each.silent_index and not self.ladder.told_by(each))
        late = [each.id for each in silent if now - (each.started_at or now) > max(self.shown_after)]
        return set(late[: STUCK_PER_FAILURE * len(self.failures)])

    def without_outages(self, failed: Iterable[Build]) -> list[Build]:
        """Leaves out those that name no test, if a build without the suspect began beside them and did too.

        An outage takes builds that begin together. A flake among many sentries says nothing of the rest.
        """
        without = (each for each in (*self.controls, *self.sentries) if each.started_index)
        rounds = sorted(without, key=lambda each: each.started_index)

        def is_struck(build: Build) -> bool:
            at = bisect(rounds, build.started_index, key=lambda each: each.started_index)
            return any(map(names_nothing, rounds[max(0, at - 1) : at + 1]))

        return [each for each in failed if not (names_nothing(each) and is_struck(each))]

    def _order(self) -> Cited | None:
        for control in self.passed_controls:
            if HUNG in self.ladder.causes and not self._has_hung_twice(control):
                # A later one would call for later deciding builds, and so for another hour.
                return None
            for second in self.failures:
                first = next(each for each in self.ladder.setup.firsts if second.told_of(each.cause))
                if control.ended_index < second.started_index:
                    return Cited(first.build, control.id, second.id)
                if witnesses := self._witnesses(control, second):
                    return Cited(first.build, control.id, second.id, witnesses)
        return None

    def _has_hung_twice(self, control: Build) -> bool:
        """A silence may be a quiet rebuild. So two builds must be stopped, with sentries between them."""
        stopped = [each.started_at or 0 for each in self.with_it if each.reason == "timeout"]
        apart = MARGIN if any(each.silent_index for each in self.sentries) else HUNG_APART
        return len(stopped) > 1 and max(stopped) - min(stopped) >= apart * control.seconds

    def _has_overtaken_first(self, early: Witness) -> bool:
        """The first failure may have straggled, and met an outage that began after the witness got by."""
        first_at = min(each.started_at + each.seconds for each in self.ladder.setup.firsts)
        return early.started_at + max(self.shown_after) < first_at

    def _witnesses(self, control: Build, second: Build) -> tuple[int, ...]:
        # The two must be of a kind, so that they keep time with each other.
        early = early_witness(self.ladder)
        late = Witness.of(control) if early and early.of_main else late_witness(self.ladder)
        if not (early and late) or self.passes or self._has_overtaken_first(early):
            return ()
        is_later = max(early.ended_index, late.started_index, control.started_index) < second.started_index
        is_apart = (second.started_at or 0) >= (control.started_at or 0) + MARGIN * early.seconds
        return (early.build, late.build) if is_later and is_apart else ()


def names_nothing(build: Build) -> bool:
    """Whether it failed as builds do in an outage."""
    return build.reason == "tests" and not build.named_at


def is_a_defect(failed: Sequence[Build], run: float) -> bool:
    """Whether these failures seem to have a cause in their tree: failed tests, a hang, or an end that lasts.

    Nothing rests on it but time. A short outage tends to fail a few builds in a row, and name no test.
    """
    causes = Counter(test for each in failed for test in each.named_at)
    causes[HUNG] = sum(bool(each.silent_index) for each in failed)
    starts = [each.started_at or 0 for each in failed]
    is_lasting = len(failed) >= ALIKE and max(starts) - min(starts) >= LASTING * run
    is_broad = sum(bool(each.named_at) for each in failed) >= 2 * ALIKE
    return is_lasting or is_broad or max(causes.values()) >= ALIKE


def _is_early(ladder: Ladder, witness: Witness) -> bool:
    began = max(each.started_at for each in ladder.setup.firsts)
    return witness.started_at >= began + MARGIN * witness.seconds


def _is_late(ladder: Ladder, witness: Witness) -> bool:
    return witness.started_index > ladder.opened_index and not witness.of_main


def early_witness(ladder: Ladder) -> Witness | None:
    return next((each for each in ladder.witnesses if _is_early(ladder, each)), None)


def late_witness(ladder: Ladder) -> Witness | None:
    return next((each for each in ladder.witnesses if _is_late(ladder, each)), None)


def lacks(ladder: Ladder, witness: Witness) -> bool:
    """Whether it would be the first early one, or the first late one."""
    lacks_early = not early_witness(ladder) and _is_early(ladder, witness)
    return lacks_early or (not late_witness(ladder) and _is_late(ladder, witness))
