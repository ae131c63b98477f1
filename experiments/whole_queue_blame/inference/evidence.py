"""What one build shows: how far each shard got, and what failed."""

import math
from collections.abc import Callable
from typing import Literal, NamedTuple

from msgspec import Struct

from experiments.whole_queue_blame.tuning import Tuning
from tollgate.core.model import MAX_SYMPTOMS, Build

# Stands for a time of zero, which has no logarithm.
INSTANT = 1e-3


class Signature(NamedTuple):
    """Failures that share one are weighed together."""

    kind: Literal["test", "unnamed", "hang", "unbuildable"]
    test: str = ""


UNNAMED, HANG, UNBUILDABLE = Signature("unnamed"), Signature("hang"), Signature("unbuildable")


class Failure(Struct, frozen=True, order=True, cache_hash=True, gc=False):
    build: int
    shard: int
    seconds: float
    signature: Signature


class Observation(NamedTuple):
    build: Build
    # By shard: the seconds that it ran. NaN while it waits or runs, and infinite if it ran every test.
    reach: tuple[float, ...]
    failures: tuple[Failure, ...] = ()
    # For each failure after which shards ran no more tests: how many.
    stopped: tuple[tuple[Failure, int], ...] = ()
    # The failed tests, including those that are weighed without their names.
    tests: frozenset[str] = frozenset()


def observe(
    build: Build, keeps_name: Callable[[str], bool], run: float, tuning: Tuning, *, is_struck: bool = False
) -> Observation:
    # A lost shard may have died long before the gate gave up on it.
    ran = 0.0 if build.state == "lost" else (build.ended_at or 0) - (build.began_at or math.inf)
    unfinished = math.nan if build.live else max(ran, 0.0)
    reach = [unfinished if shard in build.shard_numbers else 0.0 for shard in range(build.shards)]
    ends = {result.shard: result for result in build.results}
    seen: dict[int, list[tuple[float, Signature]]] = {}
    for symptom in build.symptoms:
        signature = HANG if symptom.test is None else Signature("test", symptom.test)
        seen.setdefault(symptom.shard, []).append((symptom.seconds, signature))
    for shard, result in ends.items():
        if result.outcome == "passed":
            reach[shard] = math.inf
            seen.pop(shard, None)
        elif result.outcome == "timeout":
            seen.setdefault(shard, []).append((result.seconds, HANG))
        elif shard not in seen:
            seen[shard] = [(result.seconds, Signature("test", result.test) if result.test else UNNAMED)]
    if (build.excused or is_struck) and build.base_depth:
        # The test system failed it, and may have hidden anything from then on.
        for shard in list(seen):
            reach[shard] = tuning.surely_reached * seen.pop(shard)[0][0]
    elif build.aborted_on and not seen:
        failure = Failure(build.id, build.shard_numbers[0], INSTANT, UNBUILDABLE)
        return Observation(build, tuple(reach), (failure,), ((failure, build.shards),))
    if not seen:
        return Observation(build, tuple(reach))

    failures: dict[tuple[Signature, int | None], Failure] = {}
    stopped: dict[Failure, int] = {}
    for shard, signs in sorted(seen.items(), key=lambda item: item[1][0]):
        for count, (seconds, signature) in enumerate(signs, 1):
            if signature.test and not keeps_name(signature.test):
                signature = UNNAMED
            # A test runs in one shard, so a name in several is one error, such as a compiler's.
            key = signature, None if signature.test else shard
            failure = failures.setdefault(key, Failure(build.id, shard, max(seconds, INSTANT), signature))
            ended = shard in ends and seconds >= (1 - tuning.stopped_within) * ends[shard].seconds
            # A job that names its failures as it goes has nothing left to hide at its end.
            ended &= not build.symptoms or seconds < tuning.ended_early * run
            if ended or not signature.test or count >= MAX_SYMPTOMS - 1:
                reach[shard] = tuning.surely_reached * seconds
                stopped[failure] = stopped.get(failure, 0) + 1
                break
        else:
            if shard in ends:
                reach[shard] = math.inf
    tests = frozenset(signature.test for signs in seen.values() for _, signature in signs if signature.test)
    return Observation(build, tuple(reach), tuple(failures.values()), tuple(stopped.items()), tests)
