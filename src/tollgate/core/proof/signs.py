"""Says whether builds failed alike, by their *signs*: the tests that they named, and any long silence.

A control that failed like the suspect speaks for the suspect. One that failed in another way only flaked.
"""

from collections import Counter
from collections.abc import Container, Iterable, Sequence

from tollgate.core.model import HUNG, Build

# No more hung builds are replaced, or a tree that mostly hangs would fill the pool with them.
STUCK_PER_FAILURE = 2


def failed_alike(
    others: Iterable[Build], failures: Sequence[Build], flaky: Container[str] = ()
) -> list[Build]:
    """Those of `others` that failed like these failures, and that are not excused.

    One that an outage struck in just this way counts too, since that outage may have caused these unseen.
    """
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
    common.difference_update(*(symptoms_of(each) for each in controls if each.state == "passed"))
    return any(each.live and not common.isdisjoint(symptoms_of(each)) for each in controls)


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


def symptoms_of(build: Build) -> set[str]:
    """The signs that it showed while it ran."""
    return {symptom.test or HUNG for symptom in build.symptoms}


def unstuck(tries: Iterable[Build], own: Sequence[Build]) -> list[Build]:
    """The live ones that can still count. If its `own` also fail outright, a few silent ones are redone."""
    live = [each for each in tries if each.live and not each.excused]
    quick = sum(each.reason == "tests" and not each.silent_index for each in own)
    stuck = [each.id for each in live if each.silent_index][: STUCK_PER_FAILURE * quick]
    return [each for each in live if each.id not in stuck]
