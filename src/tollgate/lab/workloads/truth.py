"""How a shard really ends. The simulator and the fake job both ask here; the gate never does."""

import hashlib
import math
import struct
import zlib
from bisect import bisect_right
from collections.abc import Collection, Container, Iterable, Mapping
from typing import NamedTuple

from tollgate.base.errors import TollgateError
from tollgate.core.model import Focus
from tollgate.lab.workloads.workload import Defect, FlakeRate, FlakyTest, Sickness, Workload
from tollgate.lab.workloads.zipf import Zipf

# How many times as long a straggler takes, at least and at most, and a job on a slow machine.
STRAGGLING, SLOWNESS = (1.5, 3.0), 3.0
# The share of a run after which a job on a sour machine fails.
SOUR_AT = 0.05
# A job that is not hung prints something this often, as a share of a run.
OUTPUT_EVERY = 0.05
MOST_RERUN_TESTS, RERUN_FLAKE_RATE = 10, 0.1


class Fate(NamedTuple):
    """Times are in the workload's seconds, from the shard's start."""

    passed: bool
    # Infinite for a hang.
    seconds: float
    # The first failed test. None for a pass, and for a job that names no tests.
    test: str | None = None
    # The failed tests that a job which keeps going names, each with its time.
    named: tuple[tuple[float, str], ...] = ()
    # When a hung shard printed its last.
    silent_from: float = math.inf
    # The tests that it was asked for, and saw pass.
    confirmed: tuple[str, ...] = ()
    # When its first hung test began, if the job names tests.
    stuck_from: float = math.inf


class OwnedDefect(NamedTuple):
    owner: str
    defect: Defect

    def fires_in(self, changes: Container[str]) -> bool:
        """One with a `chance` then still spares some builds."""
        return (
            self.owner in changes
            and all(name in changes for name in self.defect.with_)
            and not any(name in changes for name in self.defect.unless)
        )

    def involves(self, name: str) -> bool:
        return name == self.owner or name in self.defect.with_


class _Trouble(NamedTuple):
    share: float
    test: str
    kind: str = "test"
    length: float = 1.0


class Truth:
    def __init__(self, workload: Workload) -> None:
        self.header = workload.header
        self.defects = [
            OwnedDefect(name, defect)
            for name, commit in workload.commits.items()
            for defect in commit.defects
        ]
        self._rates = [FlakeRate(at=0, rate=self.header.flake_rate)]
        self._rates += [event for event in workload.events if isinstance(event, FlakeRate)]
        self._often = [event for event in workload.events if isinstance(event, FlakyTest)]
        self.output_seconds = OUTPUT_EVERY * self.header.run_seconds
        self._flaky_tests = Zipf(self.header.flaky_tests, 1.0)

    @property
    def named_changes(self) -> list[str]:
        """Those on which some defect depends."""
        names = (name for owner, defect in self.defects for name in (owner, *defect.with_, *defect.unless))
        return list(dict.fromkeys(names))

    def firing(self, changes: Container[str]) -> list[OwnedDefect]:
        """The defects that fire in a tree that holds the `.change` files of exactly these ids."""
        return [owned for owned in self.defects if owned.fires_in(changes)]

    def shard_fate(
        self,
        changes: Container[str],
        tree: str,
        attempt: int,
        shard: int,
        started_at: float,
        sickness: Collection[Sickness] = (),
        focus: Focus | None = None,
        excused: Container[str] = (),
    ) -> Fate:
        firing = self.firing(changes)
        return self.build_fates(firing, tree, attempt, started_at, {shard: sickness}, focus, excused)[shard]

    def build_fates(
        self,
        firing: Collection[OwnedDefect],
        tree: str,
        attempt: int,
        started_at: float,
        sickness: Mapping[int, Collection[Sickness]] | None = None,
        focus: Focus | None = None,
        excused: Container[str] = (),
    ) -> list[Fate]:
        """The fate of each shard of one attempt.

        `started_at` only picks the flake rate. `sickness` is that of each shard's machine.
        A job with no `rerun_minutes` ignores the `focus`.
        Of the `excused` tests, it excuses the failures of those that an event has made flaky.
        """
        sickness = sickness or {}
        firing = [*firing, *self._flaking(tree, attempt, started_at, excused)] if self._often else firing
        if not (focus and self.header.rerun_minutes):
            return self._whole_fates(firing, tree, attempt, started_at, sickness)
        shards = range(self.header.shards)
        if not focus.then_rest:
            return [self._short(firing, tree, attempt, focus.tests, sickness.get(n, ())) for n in shards]
        fates = self._whole_fates(firing, tree, attempt, started_at, sickness)
        for shard in shards:
            if own := [test for test in focus.tests if self.shard_of(test, tree) == shard]:
                first = self._short(firing, tree, attempt, own, sickness.get(shard, ()))
                fates[shard] = self._in_turn(first, fates[shard])
        return fates

    def _flaking(self, tree: str, attempt: int, at: float, excused: Container[str]) -> Iterable[OwnedDefect]:
        """Each fails this attempt as a defect of nobody's would. The draws leave all others as they were."""
        for test, rate in {each.test: each.rate for each in self._often if each.at <= max(at, 0)}.items():
            fails, when = self._draws(f"{tree} {attempt} often {test}", 2)
            if fails < rate and test not in excused:
                yield OwnedDefect("", Defect(test=test, at=self.header.flake_at or 1 - when))

    def _short(
        self,
        firing: Collection[OwnedDefect],
        tree: str,
        attempt: int,
        tests: Collection[str],
        sick: Collection[Sickness],
    ) -> Fate:
        seconds, failed = self.rerun(firing, tree, attempt, tests)
        if "sour" in sick:
            return Fate(False, min(seconds, self.header.run_seconds * SOUR_AT))
        seconds *= SLOWNESS if "slow" in sick else 1
        kinds = {defect.kind for _, defect in firing if defect.test in failed}
        if "hang" in kinds:
            return Fate(False, math.inf, silent_from=seconds)
        passed = () if "build" in kinds else tuple(test for test in tests if test not in failed)
        names = failed if self.header.test_names else []
        named = tuple((seconds, test) for test in names)
        return Fate(not failed, seconds, next(iter(names), None), named, confirmed=passed)

    def _in_turn(self, first: Fate, whole: Fate) -> Fate:
        """Of a shard that begins with the named tests. The others keep their moments."""
        if whole.seconds <= first.seconds < math.inf and not whole.passed:
            return whole
        if first.passed:
            return whole._replace(confirmed=first.confirmed)
        if not (self.header.keep_going and first.named):
            return first
        return whole._replace(
            passed=False,
            seconds=max(whole.seconds, first.seconds),
            test=first.test,
            named=tuple(sorted((*first.named, *whole.named))),
            confirmed=first.confirmed,
        )

    def _whole_fates(
        self,
        firing: Iterable[OwnedDefect],
        tree: str,
        attempt: int,
        started_at: float,
        sickness: Mapping[int, Collection[Sickness]],
    ) -> list[Fate]:
        header, shards = self.header, self.header.shards
        flakes, where, when, which, *draws = self._draws(f"{tree} {attempt}", 4 + 3 * shards)
        troubles: list[list[_Trouble]] = [[] for _ in range(shards)]
        for defect in self._striking(firing, tree, attempt):
            for test, share in self._moments(defect, tree, attempt):
                for shard in range(shards) if defect.kind == "build" else [self.shard_of(test, tree)]:
                    troubles[shard].append(_Trouble(share, test, defect.kind, defect.length))
        if flakes < self._flake_rate(started_at):
            share = 1 - when if header.flake_at is None else header.flake_at
            test = f"flaky/{self._flaky_tests.pick(which) + 1}"
            troubles[int(where * shards)].append(_Trouble(share, test))
        fates = []
        for shard, found in enumerate(troubles):
            length, straggles, how_far = draws[shard::shards]
            seconds = header.run_seconds * (1 + header.run_spread * (2 * length - 1))
            sick = sickness.get(shard, ())
            if "sour" in sick:
                fates.append(Fate(False, seconds * SOUR_AT))
                continue
            if straggles < header.stragglers:
                seconds *= STRAGGLING[0] + how_far * (STRAGGLING[1] - STRAGGLING[0])
            if "slow" in sick:
                seconds *= SLOWNESS
            fates.append(self._failure(sorted(found), seconds) if found else Fate(True, seconds))
        return fates

    def rerun(
        self, firing: Iterable[OwnedDefect], tree: str, attempt: int, tests: Collection[str]
    ) -> tuple[float, list[str]]:
        """How long a run of only these tests takes, and the names under which it fails."""
        if self.header.rerun_minutes is None or len(tests) > MOST_RERUN_TESTS:
            raise TollgateError(f"a rerun needs `rerun_minutes`, and at most {MOST_RERUN_TESTS} tests")
        defects = self._striking(firing, tree, attempt)
        failed = {defect.test for defect in defects if defect.kind == "build"}
        if not failed:
            failed = {test for defect in defects for test in self._tests_of(defect) if test in tests}
            flaky = (test for test in tests if test.startswith("flaky/"))
            failed |= {
                test for test in flaky if self._draw(f"{tree} {attempt} rerun {test}") < RERUN_FLAKE_RATE
            }
        return self.header.rerun_minutes * 60, sorted(failed)

    def shard_of(self, test: str, tree: str) -> int:
        if self.header.sharding == "moving":
            return int(self._draw(f"{tree} shard {test}") * self.header.shards)
        return zlib.crc32(test.encode()) % self.header.shards

    def _striking(self, firing: Iterable[OwnedDefect], tree: str, attempt: int) -> list[Defect]:
        return [
            defect
            for owner, defect in firing
            if defect.chance == 1 or self._draw(f"{tree} {attempt} {owner} {defect.test}") < defect.chance
        ]

    def _tests_of(self, defect: Defect) -> list[str]:
        """Its own, then a stretch of the suite. So two defects may fail some of the same tests."""
        first, size = zlib.crc32(defect.test.encode()), self.header.suite_tests
        further = 0 if defect.kind == "build" else min(defect.tests - 1, size)
        return [defect.test, *(f"suite/{(first + number) % size}" for number in range(further))]

    def _moments(self, defect: Defect, tree: str, attempt: int) -> Iterable[tuple[str, float]]:
        """Each test that it fails, with the share of its shard's run after which that shows."""
        tests, onset = self._tests_of(defect), self._onset(defect, tree, attempt)
        if len(tests) == 1:
            return [(defect.test, onset)]
        order = f"{tree} {attempt}" if self.header.order == "shuffled" else "fixed"
        draws = self._draws(f"{order} order {defect.test}", len(tests))
        return zip(tests, (onset + (1 - onset) * draw for draw in draws), strict=True)

    def _onset(self, defect: Defect, tree: str, attempt: int) -> float:
        shuffled = self.header.order == "shuffled" and defect.kind != "build"
        if not shuffled and not self.header.jitter:
            return defect.at
        draw = self._draw(f"{tree} {attempt} moment {defect.test}")
        return 1 - draw if shuffled else min(1.0, defect.at * (1 + self.header.jitter * (2 * draw - 1)))

    def _failure(self, troubles: list[_Trouble], seconds: float) -> Fate:
        """Of a shard that would last `seconds`, and meets these troubles in turn."""
        header, hung = self.header, 0
        startup = seconds * header.startup
        testing = (seconds - startup) * min(trouble.length for trouble in troubles)
        end, silent_from, stuck_from = startup + testing, math.inf, math.inf
        failed_at: dict[str, float] = {}
        for share, test, kind, _ in troubles:
            at = startup + testing * share
            if kind == "hang":
                # The shard's other processes go on, until they too are stuck or have no tests left.
                hung += 1
                stuck_from = min(stuck_from, at if header.test_names else math.inf)
                end, silent_from = math.inf, at if hung == header.processes else startup + testing
                if hung == header.processes:
                    break
                continue
            if header.test_names:
                failed_at.setdefault(test, at)
            if kind == "build" or not header.keep_going:
                end, silent_from = at, math.inf
                break
        named = tuple((at, test) for test, at in failed_at.items()) if header.keep_going else ()
        return Fate(False, end, next(iter(failed_at), None), named, silent_from, stuck_from=stuck_from)

    def _flake_rate(self, at: float) -> float:
        return self._rates[bisect_right(self._rates, max(at, 0), key=lambda event: event.at) - 1].rate

    def _draw(self, subject: str) -> float:
        return self._draws(subject, 1)[0]

    def _draws(self, subject: str, count: int) -> list[float]:
        """Uniform in [0, 1), and fixed by the seed and the subject."""
        digest = hashlib.shake_128(f"{self.header.seed} {subject}".encode()).digest(4 * count)
        return [word / 2**32 for word in struct.unpack(f">{count}I", digest)]
