"""Checks when a verdict is overturned, and what returns. It uses none of the core's code."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from tollgate.lab.sim.attempts import Attempt, Json, promise

PASSES = 11
# Four rounds of three tries. A failure ends a try, so no later one can follow so many.
MOST_TRIES = 12


@dataclass
class _Verdict:
    build: Attempt
    tree: str | None
    # The rebuilds that have passed with caches off since the last failure of one.
    passes: list[int] = field(default_factory=list)
    has_passed_as_it_failed: bool = False
    failed_tries: int = 0
    # The rebuilds from before the last failure.
    stale: set[int] = field(default_factory=set)
    rebuilds: list[int] = field(default_factory=list)


class AppealReferee:
    def __init__(self, approvals: Mapping[int, Json], parents: Mapping[int, set[int]]) -> None:
        self._approvals, self._parents = approvals, parents
        self._verdicts: dict[int, _Verdict] = {}
        self.overturned: set[int] = set()
        self.called_off: set[int] = set()
        # By failed change, the change in its place.
        self.returned_as: dict[int, int] = {}
        self._returned_commits: set[str] = set()
        # By failed change: how many had been approved by then. By work: the same, for each of its approvals.
        self._failed_after: dict[int, int] = {}
        self._approved_after: dict[tuple[str, object], int] = defaultdict(int)
        self._uncached: set[int] = set()

    def failed(self, change: int, build: Attempt, tree: str | None) -> None:
        self._verdicts[change], self._failed_after[change] = _Verdict(build, tree), len(self._approvals)

    def planned(self, build: Attempt, record: Json) -> None:
        verdict = self._verdicts.get(build.path.last)
        promise(3, verdict and verdict.tree, f"build {build.id} repeats no verdict")
        assert verdict
        was, now = ((each.job, each.shards, each.base) for each in (verdict.build, build))
        promise(3, was == now and build.is_whole, f"build {build.id} is unlike the verdict's")
        verdict.rebuilds.append(build.id)
        if record["is_uncached"]:
            self._uncached.add(build.id)

    def ended(self, build: Attempt, tree: str | None) -> None:
        verdict = self._verdicts[build.path.last]
        if build.id in verdict.stale:
            return
        if build.state == "passed" and tree == verdict.tree:
            verdict.passes += [build.id] * (build.id in self._uncached)
            verdict.has_passed_as_it_failed |= build.id not in self._uncached
        elif build.state in ("passed", "failed") or build.is_troubled:
            verdict.failed_tries += build.id in self._uncached
            verdict.passes, verdict.stale = [], {*verdict.rebuilds}

    def overturn(self, change: int) -> None:
        verdict = self._verdicts.get(change)
        promise(2, verdict and change not in self.overturned, f"change {change} has no verdict to overturn")
        assert verdict
        is_enough = len(verdict.passes) >= PASSES and verdict.has_passed_as_it_failed
        promise(4, is_enough and verdict.failed_tries < MOST_TRIES, f"luck may have cleared change {change}")
        self.overturned.add(change)

    def call_off(self, change: int) -> None:
        is_open = change in self._verdicts and change not in self.returned_as
        promise(2, is_open, f"change {change} was called off, and the one in its place was not")
        self.called_off.add(change)

    def approved(self, approval: Json) -> None:
        """Call it once the approval is among the others."""
        if failed := approval.get("retry_of"):
            self._check_return(failed, approval)
            self.returned_as[failed] = approval["id"]
            self._returned_commits.add(approval["commit"])
        for work in _work_of(approval):
            self._approved_after[work] = len(self._approvals)

    def _check_return(self, failed: int, approval: Json) -> None:
        what, before = f"change {failed} returns", self._approvals[failed]
        promise(2, failed in self._verdicts, f"{what}, and has not failed")
        is_same = (approval["commit"], approval.get("pull")) == (before["commit"], before.get("pull"))
        promise(2, is_same and approval.get("pull"), f"{what} as other work, or with no pull request")
        promise(2, failed not in self.called_off, f"{what} after its withdrawal")
        promise(2, approval["commit"] not in self._returned_commits, f"{what}, and its commit has before")
        latest = max(self._approved_after[work] for work in _work_of(before))
        promise(2, latest <= self._failed_after[failed], f"{what} after a newer approval")
        if self._verdicts[failed].build.reason != "parent":
            self.overturn(failed)
            return
        fallen = self._parents[failed] & self._verdicts.keys()
        promise(2, fallen and fallen <= self.returned_as.keys(), f"{what} without its parents")
        self._parents[approval["id"]].update(self.returned_as[each] for each in fallen)


def _work_of(approval: Json) -> list[tuple[str, object]]:
    return [(name, approval[name]) for name in ("commit", "pull") if approval.get(name)]
