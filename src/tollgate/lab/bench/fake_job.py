"""The fake job: it reads the tree that its worker fetched, and ends as the workload's truth says.

The job's `command` is the file or URL of a script. The gate only passes that name along.
"""

import asyncio
import functools
import itertools
import math
import time
from collections.abc import Collection
from pathlib import Path

import aiohttp
import msgspec
import pygit2
from pygit2.enums import RepositoryOpenFlag

from tollgate.lab.workloads.sickness import Spell, plan_spells, sickness_of
from tollgate.lab.workloads.truth import Fate, Truth
from tollgate.lab.workloads.workload import (
    Approve,
    FlakeRate,
    FlakyTest,
    Header,
    OutsidePush,
    Workload,
    marker_path,
)
from tollgate.worker.runner import Assignment, JobResult, LogSink, Runner

FETCH_SECONDS = 30
# A directory by its entries' names. A leaf is the id of the change that this file stands for.
Paths = dict[str, "Paths | str"]


class Script(msgspec.Struct, frozen=True, kw_only=True):
    """The part of a workload that decides how jobs end, and how fast it is played."""

    speed: float
    # The workload's time 0, by the wall clock.
    began_at: float
    header: Header
    approvals: list[Approve]
    pushes: list[OutsidePush]
    flake_rates: list[FlakeRate]
    flaky_tests: list[FlakyTest] = []
    spells: list[Spell]


def write_script(workload: Workload, speed: float, began_at: float, machines: Collection[str] = ()) -> bytes:
    named = set(Truth(workload).named_changes)
    commits = [commit for name, commit in workload.commits.items() if name in named]
    script = Script(
        speed=speed,
        began_at=began_at,
        header=workload.header,
        approvals=[commit for commit in commits if isinstance(commit, Approve)],
        pushes=[commit for commit in commits if isinstance(commit, OutsidePush)],
        flake_rates=[event for event in workload.events if isinstance(event, FlakeRate)],
        flaky_tests=[event for event in workload.events if isinstance(event, FlakyTest)],
        spells=plan_spells(workload, machines),
    )
    return msgspec.json.encode(script)


class MarkerReader:
    """Finds the `.change` files that some defect depends on, and opens no other directory."""

    def __init__(self, workload: Workload) -> None:
        self._paths: Paths = {}
        for name, commit in workload.commits.items():
            *folders, file = marker_path(commit).split("/")
            level = self._paths
            for folder in folders:
                below = level.setdefault(folder, {})
                assert isinstance(below, dict)
                level = below
            level[file] = name
        # By directory: the subtree last seen there, and what it held. Most stay the same between builds.
        self._last: dict[str, tuple[pygit2.Oid, frozenset[str]]] = {}

    def changes_in(self, tree: pygit2.Object) -> frozenset[str]:
        return self._read(tree, self._paths, "")

    def _read(self, tree: pygit2.Object, paths: Paths, where: str) -> frozenset[str]:
        if (last := self._last.get(where)) and last[0] == tree.id:
            return last[1]
        if not isinstance(tree, pygit2.Tree):
            return frozenset()
        found: set[str] = set()
        for name, below in paths.items():
            if name in tree:
                found |= (
                    {below} if isinstance(below, str) else self._read(tree[name], below, f"{where}/{name}")
                )
        self._last[where] = (tree.id, frozenset(found))
        return self._last[where][1]


class Oracle:
    def __init__(self, script: Script) -> None:
        workload = Workload(
            script.header, (*script.approvals, *script.pushes, *script.flake_rates, *script.flaky_tests)
        )
        self._script = script
        self.speed = script.speed
        self.truth = Truth(workload)
        self.markers = MarkerReader(workload)

    def fate(self, changes: frozenset[str], given: Assignment) -> Fate:
        """Of a shard that starts now."""
        now = (time.time() - self._script.began_at) * self.speed
        sickness = sickness_of(self._script.spells, given.machine, now)
        return self.truth.shard_fate(
            changes, given.tree, given.attempt, given.shard, now, sickness, given.focus, given.quarantined
        )


async def _load(location: str) -> Oracle:
    if location.startswith("http://"):
        timeout = aiohttp.ClientTimeout(FETCH_SECONDS)
        async with aiohttp.request("GET", location, timeout=timeout, raise_for_status=True) as response:
            data = await response.read()
    else:
        data = Path(location).read_bytes()
    return Oracle(msgspec.json.decode(data, type=Script))


@functools.cache
def _loading(location: str) -> asyncio.Task[Oracle]:
    """The nodes of one process share one load."""
    return asyncio.create_task(_load(location))


class FakeRunner(Runner):
    _oracle: Oracle
    _changes: frozenset[str]

    async def prepare(self) -> str:
        try:
            self._oracle = await asyncio.shield(_loading(self.assignment.job.command))
        except Exception:
            _loading.cache_clear()
            raise
        try:
            return self._read_tree()
        except (KeyError, OSError, pygit2.GitError):  # Another worker may have been joining the packs.
            await asyncio.sleep(0.1)
        try:
            return self._read_tree()
        except (KeyError, OSError, pygit2.GitError):
            await self.workspace.cache.discard()
            raise

    def _read_tree(self) -> str:
        cache = pygit2.Repository(str(self.workspace.cache.git_dir), RepositoryOpenFlag.NO_SEARCH)
        tree = cache[self.assignment.tree]
        self._changes = self._oracle.markers.changes_in(tree)
        return str(tree.id)

    async def run(self, log: LogSink) -> JobResult:
        oracle, began = self._oracle, time.monotonic()
        fate = oracle.fate(self._changes, self.assignment)
        last_output = min(fate.seconds, fate.silent_from)
        beats = itertools.count(0, oracle.truth.output_seconds)
        dots = [(at, "") for at in (*itertools.takewhile(lambda at: at < last_output, beats), last_output)]
        for at, test in sorted([*dots, *fate.named]):
            await asyncio.sleep(began + at / oracle.speed - time.monotonic())
            log(f"\nFAILED {test}\n".encode() if test else b".")
            if test:
                self.report_failure(test)
            if at > fate.stuck_from:
                self.report_long_test((at - fate.stuck_from) / oracle.speed)
        if fate.seconds == math.inf:
            await asyncio.Event().wait()
        if not fate.passed and not fate.named:
            log(f"\nFAILED {fate.test or ''}\n".encode())
        return JobResult(fate.passed, fate.test, fate.confirmed)
