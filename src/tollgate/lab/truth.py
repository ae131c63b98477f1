"""How a shard really ends. The simulator and the fake job both ask here; the gate never does."""

import hashlib
import struct
import zlib
from bisect import bisect_right
from collections.abc import Container, Iterable
from typing import NamedTuple

from tollgate.lab.generate import Zipf
from tollgate.lab.workload import Defect, FlakeRate, Workload


class Fate(NamedTuple):
    passed: bool
    # From the shard's start to its end or first failure, in the workload's time.
    seconds: float
    # None for a pass, and for a job that names no tests.
    test: str | None = None


class OwnedDefect(NamedTuple):
    owner: str
    defect: Defect

    def fires_in(self, changes: Container[str]) -> bool:
        return (
            self.owner in changes
            and all(name in changes for name in self.defect.with_)
            and not any(name in changes for name in self.defect.unless)
        )

    def involves(self, name: str) -> bool:
        return name == self.owner or name in self.defect.with_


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
        self._flaky_tests = Zipf(self.header.flaky_tests, 1.0)

    def firing(self, changes: Container[str]) -> list[OwnedDefect]:
        """The defects that fire in a tree that holds the `.change` files of exactly these ids."""
        return [owned for owned in self.defects if owned.fires_in(changes)]

    def shard_fate(
        self, changes: Container[str], tree: str, attempt: int, shard: int, started_at: float
    ) -> Fate:
        """`started_at` is in the workload's seconds. It only picks the flake rate."""
        return self.build_fates(self.firing(changes), tree, attempt, started_at)[shard]

    def build_fates(
        self, firing: Iterable[OwnedDefect], tree: str, attempt: int, started_at: float
    ) -> list[Fate]:
        """The fate of each shard of one attempt."""
        header = self.header
        flakes, where, when, which, *lengths = self._draws(tree, attempt, 4 + header.shards)
        failures: list[list[tuple[float, str]]] = [[] for _ in range(header.shards)]
        for _, defect in firing:
            failures[zlib.crc32(defect.test.encode()) % header.shards].append((defect.at, defect.test))
        if flakes < self._flake_rate(started_at):
            share = 1 - when if header.flake_at is None else header.flake_at
            failures[int(where * header.shards)].append((share, f"flaky/{self._flaky_tests.pick(which) + 1}"))
        fates = []
        for length, found in zip(lengths, failures, strict=True):
            seconds = header.run_seconds * (1 + header.run_spread * (2 * length - 1))
            if found:
                share, test = min(found)
                fates.append(Fate(False, seconds * share, test if header.test_names else None))
            else:
                fates.append(Fate(True, seconds))
        return fates

    def _flake_rate(self, at: float) -> float:
        return self._rates[bisect_right(self._rates, max(at, 0), key=lambda event: event.at) - 1].rate

    def _draws(self, tree: str, attempt: int, count: int) -> list[float]:
        """Uniform in [0, 1), and fixed by the seed, the tree and the attempt."""
        digest = hashlib.shake_128(f"{self.header.seed} {tree} {attempt}".encode()).digest(4 * count)
        return [word / 2**32 for word in struct.unpack(f">{count}I", digest)]
