"""Checks when a verdict is overturned, and what returns. It uses none of the core's code."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from tollgate.lab.sim.attempts import Attempt, Json, promise

# The passes with caches off must exceed twice the failures by so many.
SCORE = 11


@dataclass
class _Verdict:
    build: Attempt
    tree: str | None
    has_passed_as_it_failed: bool = False
    score: int = 0
    # The rebuilds with caches off that have not ended.
    live: set[int] = field(default_factory=set)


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
        # By pull request, the ids of its approvals.
        self._of_pull: dict[int, list[int]] = defaultdict(list)
        self.lapsed: set[int] = set()
        # The server's jobs have been edited since these failed.
        self._under_other_jobs: set[int] = set()
        # The changes whose verdicts came before the full proof, and have not been confirmed.
        self._early: set[int] = set()

    def failed(self, change: int, build: Attempt, tree: str | None, tries: list[Attempt] | None) -> None:
        """A pending verdict comes with the builds of its tree so far."""
        self._verdicts[change], self._failed_after[change] = _Verdict(build, tree), len(self._approvals)
        if tries is not None:
            self._early.add(change)
            self._verdicts[change].has_passed_as_it_failed = any(each.state == "passed" for each in tries)

    def jobs_edited(self) -> None:
        self._under_other_jobs = {*self._verdicts}

    def upheld(self, change: int) -> None:
        self._early.remove(change)

    def planned(self, build: Attempt, replaced: Mapping[int, str]) -> None:
        """`replaced` has, for each candidate that edits the jobs, the digest of its parent's."""
        verdict = self._verdicts.get(build.path.last)
        promise(3, verdict and verdict.tree, f"build {build.id} repeats no verdict")
        assert verdict
        control_job = replaced.get(verdict.build.candidate)
        # Without an edit of the jobs, the tree has the jobs from before it.
        has_its_jobs = build.job == (
            control_job if build.purpose == "proof_control" and control_job else verdict.build.job
        )
        has_its_jobs |= build.purpose == "rebuild" and build.path.last in self._under_other_jobs - self._early
        promise(
            3,
            has_its_jobs and build.base == verdict.build.base and build.is_whole,
            f"build {build.id} is unlike the verdict's",
        )
        if build.is_uncached and build.purpose == "rebuild":
            verdict.live.add(build.id)

    def ended(self, build: Attempt, tree: str | None) -> None:
        if not (verdict := self._verdicts.get(build.path.last)):
            return
        verdict.live.discard(build.id)
        if build.started and build.kind != "chain" and build.job == verdict.build.job:
            promise(
                3, build.shards == verdict.build.shards, f"build {build.id} ran other jobs than the verdict"
            )
        has_passed = build.state == "passed" and tree == verdict.tree
        if not build.is_uncached:
            verdict.has_passed_as_it_failed |= has_passed
        elif has_passed:
            verdict.score += 1
        elif build.state in ("passed", "failed") or build.is_troubled:
            verdict.score -= 2

    def overturn(self, change: int) -> None:
        verdict = self._verdicts.get(change)
        promise(2, verdict and change not in self.overturned, f"change {change} has no verdict to overturn")
        assert verdict
        is_enough = verdict.score >= SCORE and verdict.has_passed_as_it_failed and not verdict.live
        promise(4, is_enough or change in self.lapsed, f"luck may have cleared change {change}")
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
            return
        for work in _work_of(approval):
            self._approved_after[work] = len(self._approvals)
        if pull := approval.get("pull"):
            self._of_pull[pull].append(approval["id"])

    def _rests_on_early_verdict(self, change: int) -> bool:
        fallen = self._parents[change] & self._verdicts.keys()
        return change in self._early or any(map(self._rests_on_early_verdict, fallen))

    def _check_return(self, failed: int, approval: Json) -> None:
        what, before = f"change {failed} returns", self._approvals[failed]
        promise(2, failed in self._verdicts, f"{what}, and has not failed")
        is_same = (approval["commit"], approval.get("pull")) == (before["commit"], before.get("pull"))
        is_wanted = approval.get("pull") or self._rests_on_early_verdict(failed)
        promise(2, is_same and is_wanted, f"{what} as other work, or with no pull request")
        promise(2, failed not in self.called_off, f"{what} after its withdrawal")
        promise(2, approval["commit"] not in self._returned_commits, f"{what}, and its commit has before")
        latest = max(self._approved_after[work] for work in _work_of(before))
        newer = (id for id in self._of_pull[before.get("pull", 0)] if id > failed)
        is_replaced = any(failed not in self._approvals[id].get("needs", ()) for id in newer)
        promise(2, latest <= self._failed_after[failed] and not is_replaced, f"{what} after a newer approval")
        if self._verdicts[failed].build.reason != "parent":
            self.overturn(failed)
            return
        fallen = self._parents[failed] & self._verdicts.keys()
        successors = [self.returned_as.get(each) or self._approved_again(each) for each in fallen]
        promise(2, fallen and all(successors), f"{what} without its parents")
        self._parents[approval["id"]].update(filter(None, successors))

    def _approved_again(self, change: int) -> int | None:
        """Of one whose verdict was overturned: the next approval of its commit."""
        commit = self._approvals[change]["commit"]
        later = (id for id, each in self._approvals.items() if id > change and each["commit"] == commit)
        return next(later, None) if change in self.overturned else None


def _work_of(approval: Json) -> list[tuple[str, object]]:
    return [(name, approval[name]) for name in ("commit", "pull") if approval.get(name)]
