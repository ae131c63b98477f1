"""Weighs the results of one tree against those of its controls. It reads builds, and nothing else."""

from collections import Counter
from collections.abc import Container, Iterable, Sequence
from typing import NamedTuple

from tollgate.core.model import HUNG, Build
from tollgate.core.thresholds import Thresholds
from tollgate.core.verdicts.passes_owed import NOTHING_OWED, PassesOwed

# No more hung builds are replaced, or a tree that mostly hangs would fill the pool with them.
STUCK_PER_FAILURE = 2


def failed_alike(
    others: Iterable[Build], failures: Sequence[Build], flaky: Container[str] = ()
) -> list[Build]:
    """An outage that looks just like these failures may have caused them too, though it was not seen to."""
    counted = (
        each
        for each in others
        if not each.excused or (each.in_outage and any(failed.failed_like(each) for failed in failures))
    )
    return alike(counted, failures, flaky)


def common_signs(failures: Sequence[Build], flaky: Container[str] = ()) -> set[str]:
    """The tests that most of them named, and `HUNG` if most fell silent.

    A `flaky` test is left out if a steady one failed as often, since that alone would have failed them.
    """
    signs = Counter(sign for each in failures for sign in _all_signs(each))
    steady = max((count for sign, count in signs.items() if sign != HUNG and sign not in flaky), default=0)
    common = (sign for sign, count in signs.items() if 2 * count > len(failures))
    return {sign for sign in common if sign not in flaky or signs[sign] > steady}


def _all_signs(build: Build) -> set[str]:
    return {*build.named_at, HUNG} if build.silent_index else {*build.named_at}


def shows_alike(controls: Sequence[Build], failures: Sequence[Build], flaky: Container[str]) -> bool:
    """Whether one that is still running shows a sign that most of these did, and that no pass has shown."""
    common = common_signs(failures, flaky)
    common.difference_update(*(_signs(each) for each in controls if each.state == "passed"))
    return any(each.live and not common.isdisjoint(_signs(each)) for each in controls)


def alike(others: Iterable[Build], failures: Sequence[Build], flaky: Container[str] = ()) -> list[Build]:
    """Those of `others` that failed, but for any whose signs show that it had another cause."""
    if not (failed := [each for each in others if each.reason in ("tests", "timeout")]):
        return []
    if names := common_signs(failures, flaky) - {HUNG}:
        return [each for each in failed if not (each.named_at and names.isdisjoint(each.named_at))]
    has_only_hung = 2 * sum(not each.failed_index for each in failures) > len(failures)
    if has_only_hung:
        return [each for each in failed if each.silent_index or not each.named_at]
    # A job that stops at the first of a defect's several tests names one or another of them.
    named = Counter(test for each in failures for test in each.named_at)
    recurring = {test for test, count in named.items() if count > 1}
    are_known = 2 * sum(not recurring.isdisjoint(each.named_at) for each in failures) > len(failures)
    unlike = [each for each in failed if are_known and each.named_at and recurring.isdisjoint(each.named_at)]
    return [each for each in failed if each not in unlike]


class Tally(NamedTuple):
    passes: int = 0
    longest_pass: float = 0.0
    # Those of builds whose passes count too, less any that are forgiven.
    failures: int = 0
    # How many passes all its failures call for.
    owed: int = 0
    # As in `PassesOwed`.
    stopped_after: float = 0.0
    shards: tuple[tuple[str, int], ...] = ()

    @property
    def left(self) -> PassesOwed:
        return NOTHING_OWED.plus(PassesOwed(max(0, self.owed - self.passes), self.stopped_after, self.shards))


def tally(
    own: Sequence[Build], controls: Iterable[Build], limits: Thresholds, flaky: Container[str]
) -> Tally:
    """A failure of `flaky` tests calls for one pass, and any other for more. See journal/lucky-passes.md.

    Some failures are forgiven for each like failure of a control, and for each of its own that was excused.
    """
    tries = [each for each in own if each.kind == "chain" or each.purpose == "ladder"]
    passed = [each for each in tries if each.state == "passed" and not each.focus]
    counted = Tally(len(passed), max((each.seconds for each in passed), default=0.0))
    if not any(each.failed_index or each.silent_index for each in own):
        return counted
    scouts = _failed_scouts(own, limits)
    failed = [each for each in tries if _counts_against(each)] + scouts
    # A pass comes sooner than a timeout, so it waits for builds that show a sign which no pass has shown.
    harmless = set[str]().union(*map(_signs, passed))
    failed += (each for each in tries if each.live and not each.is_explained and _signs(each) - harmless)
    if len(failed) < limits.outvoted_from:
        return counted
    # A timeout was no hang if a pass has been as silent.
    quietest = max((result.silence or 0 for each in passed for result in each.results), default=0)
    failed = [each for each in failed if not (each.failure and 0 < (each.failure.silence or 0) <= quietest)]
    # A service that comes and goes may also have caused the failures that no red spell covered.
    excuses = sum(each.is_explained and bool(each.failure) and not each.in_outage for each in tries)
    controls = list(controls)
    failed_controls = _forgiving((each for each in controls if not each.is_explained), failed)
    excuses += len(failed_controls)
    # What has failed a control too is no new failure.
    # An outage that a control met may have caused a lone failure, or those that began before it was seen.
    struck = _forgiving((each for each in controls if each.in_outage), failed)
    seen_at = min((each.ended_index for each in struck), default=0)
    is_known = struck and (len(failed) == 1 or all(each.started_index < seen_at for each in failed))
    weight = 1 if failed_controls or is_known else limits.passes_per_failure
    weights = sorted(1 if _is_known_flake(each, flaky) else weight for each in failed)
    del weights[: limits.forgiven_failures * excuses]
    has_only_hung = not any(each.failed_index for each in failed)
    stopped_after = max((each.seconds for each in failed if has_only_hung), default=0.0)
    shards = tuple(shard for each in failed for shard in each.owed_shards)
    return counted._replace(
        failures=max(0, len(weights) - len(scouts)),
        owed=sum(weights),
        stopped_after=stopped_after,
        shards=shards,
    )


def _forgiving(controls: Iterable[Build], failures: Sequence[Build]) -> list[Build]:
    """As `alike`, by names alone. A replay must count these as it always has."""
    names = common_signs(failures) - {HUNG}
    failed = (each for each in controls if each.reason in ("tests", "timeout"))
    return [each for each in failed if not (names and each.named_at and names.isdisjoint(each.named_at))]


def _failed_scouts(own: Sequence[Build], limits: Thresholds) -> list[Build]:
    """A scout may run fewer tests than a chain build, so its pass makes up only for a scout's failure."""
    if limits.passes_per_failure == 1:
        return []
    scouts = [each for each in own if each.kind == "scout" and each.purpose != "ladder"]
    whole = (each for each in scouts if not (each.only or each.focus or each.purpose == "other_jobs"))
    passes = sum(each.state == "passed" for each in whole)
    failed = [each for each in scouts if _counts_against(each)]
    # Other scouts lack the jobs of an edit's companion.
    companions = [each for each in failed if each.beside]
    return [each for each in failed if not each.beside][passes // limits.passes_per_failure :] + companions


def _counts_against(build: Build) -> bool:
    return build.reason in ("tests", "timeout") and not (build.is_explained or build.focus)


def _is_known_flake(build: Build, flaky: Container[str]) -> bool:
    """A hang, or a failure that names no test, can't be told from any other."""
    return bool(build.named_at) and not build.silent_index and all(test in flaky for test in build.named_at)


def _signs(build: Build) -> set[str]:
    return {symptom.test or HUNG for symptom in build.symptoms}


def unstuck(tries: Iterable[Build], own: Sequence[Build]) -> list[Build]:
    """The live ones that can still count. If its `own` also fail outright, a few silent ones are redone."""
    live = [each for each in tries if each.live and not each.excused]
    quick = sum(each.reason == "tests" and not each.silent_index for each in own)
    stuck = [each.id for each in live if each.silent_index][: STUCK_PER_FAILURE * quick]
    return [each for each in live if each.id not in stuck]
