"""Weighs the results of one tree against those of its controls. It reads builds, and nothing else."""

from collections import Counter
from collections.abc import Iterable, Sequence

from tollgate.core.model import HUNG, Build
from tollgate.core.thresholds import Thresholds

# No more hung builds are replaced, or a tree that mostly hangs would fill the pool with them.
STUCK_PER_FAILURE = 2


def failed_alike(others: Iterable[Build], failures: Sequence[Build]) -> list[Build]:
    return _alike((each for each in others if not each.excused), failures)


def _alike(others: Iterable[Build], failures: Sequence[Build]) -> list[Build]:
    """Those of `others` that failed, but for any whose names show that it had another cause."""
    named = Counter(test for each in failures for test in each.named_at)
    common = {test for test, count in named.items() if 2 * count > len(failures)}
    failed = (each for each in others if each.reason in ("tests", "timeout"))
    return [each for each in failed if not (common and each.named_at and common.isdisjoint(each.named_at))]


def passes_owed(own: Sequence[Build], controls: Iterable[Build], limits: Thresholds) -> int:
    """How many more passes a tree needs to land, once it has failed `outvoted_from` times.

    They must equal its failures, less so many that are forgiven for each like failure of a control,
    and for each of its own that was excused.
    """
    tries = [each for each in own if each.kind == "chain" or each.purpose == "ladder"]
    failed = [each for each in tries if _counts_against(each)]
    passed = [each for each in tries if each.state == "passed" and not each.focus]
    # A pass comes sooner than a timeout, so it waits for builds that show a sign which no pass has shown.
    harmless = set[str]().union(*map(_signs, passed))
    failed += (each for each in tries if each.live and not each.is_explained and _signs(each) - harmless)
    if len(failed) < limits.outvoted_from:
        return 0
    # A timeout was no hang if a pass has been as silent.
    quietest = max((result.silence or 0 for each in passed for result in each.results), default=0)
    failed = [each for each in failed if not (each.failure and 0 < (each.failure.silence or 0) <= quietest)]
    # A service that comes and goes may also have caused the failures that no red spell covered.
    excuses = sum(each.is_explained and bool(each.failure) for each in tries)
    excuses += len(_alike((each for each in controls if not each.is_explained), failed))
    return max(0, len(failed) - len(passed) - limits.forgiven_failures * excuses)


def _counts_against(build: Build) -> bool:
    return build.reason in ("tests", "timeout") and not (build.is_explained or build.focus)


def _signs(build: Build) -> set[str]:
    return {symptom.test or HUNG for symptom in build.symptoms}


def unstuck(tries: Iterable[Build], own: Sequence[Build]) -> list[Build]:
    """The live ones that can still count. If its `own` also fail outright, a few silent ones are redone."""
    live = [each for each in tries if each.live and not each.excused]
    quick = sum(each.reason == "tests" and not each.silent_index for each in own)
    stuck = [each.id for each in live if each.silent_index][: STUCK_PER_FAILURE * quick]
    return [each for each in live if each.id not in stuck]
