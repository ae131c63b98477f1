"""The proof of a small pool: runs with the suspect and without it, in an order that no one outage explains.

    first failure    ──x
    control              ├──────── passes
    deciding build                 ├──x
    last control                   ├──────── passes

One outage can't strike both failures and spare the control between them. The last control shows that no
second one is still going on. Only the order of records counts, and no clock.

A hang's first failure may count from when it went silent, so that its timeouts overlap. Builds that are so
close are likelier to share bad luck, so that takes more of them, in one more turn.
See journal/small-pools.md.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tollgate.core.diffs import bases, debts
from tollgate.core.model import HUNG, Build, Candidate
from tollgate.core.state import State
from tollgate.core.verdicts import controls

# A test is unsteady if it has failed a control of this suspect, or this share of the last runs of good trees.
UNSTEADY_SHARE = 0.05
# A service that has just begun to come and go shows only in the very last of them.
RECENT_RUNS = 12
# That share counts so many passes more, and each of the suspect's own controls as so many runs.
ASSUMED_PASSES, OWN_CONTROL_WEIGHT = 16, 10
# An unsteady test must fail so often that chance alone would do it this seldom.
BY_CHANCE = 1e-5
LEAST_FAILURES, MOST_FAILURES = 2, 12
SHARE_OF_A_FLAKE = 0.1
# Of a test that has both passed and failed in the suspect's short runs.
SHARE_IF_MIXED = 0.2
TESTS_OF_A_BUILD = 2
# So many timeouts, and as many passes without the suspect, must follow a control that began at a silence.
AFTER_A_SILENCE = 2


class Sign(NamedTuple):
    """A failure that can only be the suspect's own, or nobody's."""

    build: Build
    # The record that told of it.
    told_at: int
    # The deciding build must fail this test too, or with `HUNG` time out. None: any failure will do.
    test: str | None

    def is_repeated_by(self, build: Build) -> bool:
        if self.test == HUNG:
            return build.reason == "timeout"
        return self.test is None or self.test in failed_tests(build)


class Proof(NamedTuple):
    first: int
    control: int
    deciding: Build
    last_control: int
    # In a ladder, this failure follows the control in place of the deciding build.
    second: int | None = None


def failed_tests(build: Build) -> set[str]:
    return {each.test for each in (build.failure, *build.symptoms) if each and each.test}


def signs(state: State, suspect: Candidate) -> list[Sign]:
    """A scout of another tree counts if it names the test, and holds no change that the suspect's lacks."""
    prefix = _Prefix(state, suspect.parent or 0)
    builds = [
        each
        for each in state.builds_of(state.changes[suspect.change or 0])
        if (each.named_at or each.failure) and not each.excused and each.job == state.job
        if (each.kind == "scout" or each.candidate == suspect.id) and not each.focus
        if debts.may_blame(state, suspect, each.also)
        if not controls.was_only_slow(state, each) and prefix.holds_all_ahead_in(each)
    ]
    ended = [each for each in builds if each.candidate == suspect.id and each.failure and not each.live]
    tests = Counter(test for each in builds for test in each.named_at)
    # Once a third of them agree on a test, a failure of another is likely a flake, and no verdict to show.
    ending = Counter(test for each in builds if each.reason != "timeout" for test in each.named_at)
    agreed = {test for test, count in ending.items() if count > max(1, len(builds) / 3)}
    found = [] if agreed else [Sign(each, each.ended_index, None) for each in ended]
    for build in builds:
        own = (test for test in build.named_at if test in agreed or not agreed)
        commonest = sorted(own, key=lambda test: -tests[test])[:TESTS_OF_A_BUILD]
        found += (Sign(build, build.named_at[test], test) for test in commonest)
    return found


def silences(state: State, suspect: Candidate) -> list[Sign]:
    """Of its chain builds that stayed silent until they were stopped, or still may."""
    own = _tries(state, suspect)
    last_stopped = max((each.started_index for each in own if each.reason == "timeout"), default=0)

    def lasts(build: Build) -> bool:
        if not (failure := build.failure):
            return build.live and build.started_index > last_stopped
        # One that printed again was a quiet rebuild, and got stuck only later.
        seconds, shard = build.sign_of(HUNG)
        is_unbroken = shard == failure.shard and failure.seconds - (failure.silence or 0) <= seconds
        return failure.outcome == "timeout" and is_unbroken and not controls.was_only_slow(state, build)

    return [Sign(each, each.silent_index, HUNG) for each in own if each.silent_index and lasts(each)]


class _Prefix:
    """A candidate, whose ancestors are looked at only once, and only as far as needed."""

    def __init__(self, state: State, id: int) -> None:
        self._state, self._oldest = state, state.candidates[id]
        self._ids, self._changes = {id}, {self._oldest.change}

    def holds_all_ahead_in(self, build: Build) -> bool:
        candidates, own = self._state.candidates, set[int | None]()
        ahead = candidates[candidates[build.candidate].parent or 0]
        while True:
            while self._oldest.depth > ahead.depth and self._oldest.parent is not None:
                self._oldest = candidates[self._oldest.parent]
                self._ids.add(self._oldest.id)
                self._changes.add(self._oldest.change)
            if ahead.id in self._ids:
                return own <= self._changes
            if ahead.parent is None:
                return False
            own.add(ahead.change)
            ahead = candidates[ahead.parent]


def followed(state: State, suspect: Candidate, found: Sequence[Sign]) -> Iterator[tuple[Sign, Build]]:
    """Each sign with each control, on any prefix, that began after it and has passed or still may."""
    for control in controls.on_any_prefix(state, suspect) if found else ():
        prefix = _Prefix(state, control.candidate)
        for sign in found if control.live or control.state == "passed" else ():
            is_later = control.state == "waiting" or control.started_index > sign.told_at
            same_tests = is_later and bases.selects_all_of(state, control, sign.build)
            is_exact = control.candidate == suspect.parent
            if same_tests and (is_exact or prefix.holds_all_ahead_in(sign.build)):
                yield sign, control


def repeats(sign: Sign, control: Build, failure: Build) -> bool:
    is_between = control.state == "passed" and control.ended_index < failure.started_index
    return is_between and sign.is_repeated_by(failure)


def lacking_after(state: State, suspect: Candidate, sign: Sign, control: Build) -> tuple[int, int, int]:
    """If the sign is a silence: how many more timeouts, passes, and silences after such a pass."""
    if sign.test != HUNG:
        return 0, 0, 0
    later = (each for each in controls.of(state, suspect) if each.started_index > control.ended_index)
    passed_at = [each.ended_index for each in later if each.state == "passed"]
    own = [each for each in _tries(state, suspect) if not controls.was_only_slow(state, each)]
    timeouts = sum(repeats(sign, control, each) for each in own)
    last_silent = max((each.started_index for each in own if each.silent_index), default=0)
    has_third_turn = min(passed_at, default=last_silent) < last_silent
    return max(0, AFTER_A_SILENCE - timeouts), max(0, AFTER_A_SILENCE - len(passed_at)), not has_third_turn


def _tries(state: State, suspect: Candidate) -> list[Build]:
    return fit_to_blame(state, suspect, [each for each in state.chain_builds(suspect) if not each.excused])


def lacking(state: State, suspect: Candidate, failed: Sequence[Build], deciding: Build) -> tuple[int, int]:
    """How many more failures of the suspect, and passes without it, an unsteady test calls for."""
    if not deciding.failure:
        return 0, 0
    test, own = deciding.failure.cause, controls.of(state, suspect)
    # Unless one test has failed twice, any flake could have done as much.
    is_repeated = sum(test in _causes(each) for each in failed) >= LEAST_FAILURES
    cause = test if is_repeated or len(failed) < LEAST_FAILURES else ""
    passed = [each for each in own if each.state == "passed"]
    # A control that fails only on a narrower or wider diff says nothing of chance.
    widths = set(map(controls.width, passed))
    flakes = sum(
        each.failure is not None
        and not each.excused
        and controls.width(each) in widths
        and _may_be_alike(each, cause)
        for each in own
    )
    own_runs = OWN_CONTROL_WEIGHT * (flakes + len(passed)) if flakes else 0
    shares = [share_of_flakes(state, test, cause, OWN_CONTROL_WEIGHT * flakes, own_runs)]
    if any(_has_flaked_alone(state, suspect, each) for each in failed_tests(deciding)):
        shares.append(SHARE_IF_MIXED)
    if (ladder := state.ladders.get(suspect.id)) and ladder.setback in ("passed", "sentries_failed"):
        # Its short runs went against the failure, as they do under a flapping service.
        shares.append(SHARE_OF_A_FLAKE * bool(ladder.setup.short))
    if cause != test and sum(bool(failed_tests(each)) for each in failed) > 1:
        # A break would have failed the same test again.
        shares.append(UNSTEADY_SHARE)
    if (share := max(shares)) < UNSTEADY_SHARE and not flakes:
        # A scout may have failed for want of a change ahead.
        return max(0, LEAST_FAILURES - len(failed)), 0
    needed = beyond_chance(share)
    # What failed a control may as well have failed one of the suspect's builds.
    return max(0, needed + flakes - len(failed)), max(0, needed - len(passed))


def share_of_flakes(state: State, test: str, cause: str, own_flakes: int = 0, own_runs: int = 0) -> float:
    """The highest estimate of how often good trees fail so."""
    lately = (
        (_count_failures(runs, cause) + own_flakes) / (len(runs) + ASSUMED_PASSES + own_runs)
        for runs in (state.good_runs, state.good_runs[-RECENT_RUNS:])
    )
    # Most of those runs may not have selected the test, so each of its known flakes counts by itself too.
    return max(*lately, min(SHARE_OF_A_FLAKE * state.flaky_tests.get(test, 0), 0.5))


def beyond_chance(share: float) -> int:
    """How many failures it takes, of a test that fails this share of good runs."""
    return min(math.ceil(math.log(BY_CHANCE, share)), MOST_FAILURES)


def _has_flaked_alone(state: State, suspect: Candidate, test: str) -> bool:
    if suspect.id not in state.ladders:
        return False
    ahead = state.builds_of(state.candidates[suspect.parent or 0])
    with_it = [each for each in state.builds_of(suspect) if each.is_short]
    without = [each for each in ahead if each.is_short]

    def is_mixed(failing: Sequence[Build], passing: Sequence[Build]) -> bool:
        return any(each.told_of(test) for each in failing) and any(each.confirms(test) for each in passing)

    in_place = (each for each in state.builds_of(suspect) if each.purpose == "ladder" and not each.focus)
    has_passed = any(each.state == "passed" for each in in_place)
    return has_passed or is_mixed(with_it + without, with_it) or is_mixed(without, without)


def _causes(build: Build) -> set[str]:
    return failed_tests(build) | ({build.failure.cause} if build.failure else set())


def _count_failures(runs: Sequence[str | None], cause: str) -> int:
    return runs.count(cause) if cause else len(runs) - runs.count(None)


def _may_be_alike(build: Build, cause: str) -> bool:
    if cause == HUNG:
        return build.reason == "timeout"
    return not cause or cause in (failed_tests(build) or {cause})


def fit_to_blame(state: State, suspect: Candidate, builds: Sequence[Build]) -> list[Build]:
    """Those whose diffs are fit for a verdict."""
    return [each for each in builds if debts.may_blame(state, suspect, each.also)]


def find(state: State, suspect: Candidate, failed: Sequence[Build]) -> Proof | None:
    """`failed` are its failures that count, with the best to cite first."""
    passed = [each for each in controls.of(state, suspect) if each.state == "passed"]
    failed, pairs = fit_to_blame(state, suspect, failed), None
    for build in failed:
        later = (each for each in passed if each.ended_index > build.ended_index)
        last = next((each for each in later if bases.selects_all_of(state, each, build)), None)
        if last is None:
            continue
        if pairs is None:
            found = _clearest_first(state, suspect)
            pairs = [pair for pair in found if not any(lacking_after(state, suspect, *pair))]
        pair = next((pair for pair in pairs if repeats(*pair, build)), None)
        if pair and not any(lacking(state, suspect, failed, build)):
            return Proof(pair[0].build.id, pair[1].id, build, last.id)
    return None


def _clearest_first(state: State, suspect: Candidate) -> list[tuple[Sign, Build]]:
    """Those on the suspect's exact prefix."""
    pairs = followed(state, suspect, signs(state, suspect) + silences(state, suspect))
    return sorted(
        pairs, key=lambda pair: (pair[1].candidate != suspect.parent, pair[0].build.candidate != suspect.id)
    )
