"""Weighs the results of one tree against those of its controls. It reads builds, and nothing else."""

from collections import defaultdict
from collections.abc import Container, Iterable, Sequence
from typing import NamedTuple

from tollgate.core.model import HUNG, NOTHING_OWED, Build, PassesOwed, ShardResult
from tollgate.core.proof.signs import common_signs, symptoms_of
from tollgate.core.thresholds import Thresholds


class Tally(NamedTuple):
    passes: int = 0
    # These are the results of their shards.
    results: Sequence[ShardResult] = ()
    # It counts the failures of builds whose passes count too, less any that are forgiven.
    failures: int = 0
    # All its failures together call for so many passes.
    owed: int = 0
    # These mean what they do in `PassesOwed`.
    stopped_after: float = 0.0
    failed_in: tuple[tuple[str, int], ...] = ()
    shards: tuple[tuple[str, int], ...] = ()

    @property
    def left(self) -> PassesOwed:
        lacking = max(0, self.owed - self.passes)
        return NOTHING_OWED.plus(PassesOwed(lacking, self.stopped_after, self.failed_in, self.shards))


def tally(
    own: Sequence[Build], controls: Iterable[Build], limits: Thresholds, flaky: Container[str]
) -> Tally:
    """Counts the passes that a tree has, and those that its failures call for. See journal/lucky-passes.md.

    A failure of `flaky` tests calls for one pass, and any other for more. Some failures are forgiven for each
    like failure of a control, and for each like one of its own that was excused.
    """
    tries = [each for each in own if each.kind == "chain"]
    passed = [each for each in tries if each.state == "passed" and not each.focus]
    counted = Tally(len(passed), [result for each in passed for result in each.results])
    if not any(each.failed_index or each.silent_index for each in own):
        return counted
    scouts = _failed_scouts(own, limits)
    failed = [each for each in tries if _counts_against(each)] + scouts
    # A pass comes sooner than a timeout, so it waits for builds that show a sign which no pass has shown.
    harmless = set[str]().union(*map(symptoms_of, passed))
    failed += (each for each in tries if each.live and not each.is_explained and symptoms_of(each) - harmless)
    if not failed:
        return counted
    failed = [each for each in failed if not _was_as_silent(each, counted.results)]
    # A service that comes and goes may also have caused the failures that no red spell covered.
    excused = [each for each in tries if each.is_explained and each.failure and not each.in_outage]
    controls, weights = list(controls), list[int]()
    for kind, alike in _by_kind(failed, limits).items():
        own_evidence, of_controls = (
            [each for each in builds if _shows(each, kind)] for builds in (excused, controls)
        )
        weights += _weights(alike, own_evidence, of_controls, limits, flaky)
    has_only_hung = not any(each.failed_index for each in failed)
    return counted._replace(
        failures=max(0, len(weights) - len(scouts)),
        owed=sum(weights),
        stopped_after=max((each.stopped_after for each in failed if has_only_hung), default=0.0),
        failed_in=tuple(place for each in failed for place in each.failed_in),
        shards=tuple(shard for each in failed for shard in each.owed_shards),
    )


def _was_as_silent(failed: Build, passed: Sequence[ShardResult]) -> bool:
    """A timeout was no hang if that very shard has been as silent, and passed."""
    if not ((stopped := failed.failure) and stopped.silence):
        return False
    return any(each.place == stopped.place and stopped.silence <= (each.silence or 0) for each in passed)


class _Kind(NamedTuple):
    """How some builds failed. The name of the job is unknown until one of its shards has ended."""

    is_hang: bool
    job: str


def _by_kind(failed: Iterable[Build], limits: Thresholds) -> dict[_Kind | None, list[Build]]:
    kinds = defaultdict[_Kind | None, list[Build]](list)
    for each in failed:
        kinds[_Kind(not each.failed_index, _failed_job(each)) if limits.is_strict_on_luck else None].append(
            each
        )
    return kinds


def _failed_job(build: Build) -> str:
    return build.failure.job_name if build.failure else ""


def _shows(build: Build, kind: _Kind | None) -> bool:
    if kind is None:
        return True
    job = _failed_job(build)
    is_of_that_job = job == kind.job or not (job and kind.job)
    return is_of_that_job and bool(build.silent_index if kind.is_hang else build.failed_index)


def _weights(
    failed: list[Build],
    excused: list[Build],
    controls: list[Build],
    limits: Thresholds,
    flaky: Container[str],
) -> list[int]:
    """The passes that each of these failures calls for, without the failures that are forgiven."""
    failed_controls = _forgiving((each for each in controls if not each.is_explained), failed)
    # What has failed a control too is no new failure.
    # An outage that a control met may have caused a lone failure, or those that began before it was seen.
    struck = _forgiving((each for each in controls if each.in_outage), failed)
    seen_at = min((each.ended_index for each in struck), default=0)
    is_known = struck and (len(failed) == 1 or all(each.started_index < seen_at for each in failed))
    weight = 1 if failed_controls or is_known else limits.passes_per_failure
    weights = sorted(1 if _is_known_flake(each, flaky) else weight for each in failed)
    return weights[limits.forgiven_failures * (len(excused) + len(failed_controls)) :]


def _forgiving(controls: Iterable[Build], failures: Sequence[Build]) -> list[Build]:
    """The controls that failed alike, by tests' names alone. A replay must count these as it always has."""
    names = common_signs(failures) - {HUNG}
    failed = (each for each in controls if each.reason in ("tests", "timeout"))
    return [each for each in failed if not (names and each.named_at and names.isdisjoint(each.named_at))]


def _failed_scouts(own: Sequence[Build], limits: Thresholds) -> list[Build]:
    """Those that count. A scout may run fewer tests, so its pass makes up only for a scout's failure."""
    scouts = [each for each in own if each.kind == "scout"]
    whole = (each for each in scouts if not (each.only or each.focus or each.purpose == "other_jobs"))
    passes = sum(each.state == "passed" for each in whole)
    failed = [each for each in scouts if _counts_against(each)]
    # Other scouts lack the jobs of an edit's companion.
    companions = [each for each in failed if each.beside]
    return [each for each in failed if not each.beside][passes // limits.passes_per_failure :] + companions


def _counts_against(build: Build) -> bool:
    return build.reason in ("tests", "timeout") and not (build.is_explained or build.focus)


def _is_known_flake(build: Build, flaky: Container[str]) -> bool:
    """Whether it failed only tests that have flaked. A hang, or a failure with no name, might be anything."""
    return bool(build.named_at) and not build.silent_index and all(test in flaky for test in build.named_at)
