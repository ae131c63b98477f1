"""Checks the promises from what the simulated git and workers saw, not from the gate's state."""

from collections.abc import Sequence

from tollgate.core.model import Reason, Step
from tollgate.lab.report import Ending
from tollgate.lab.sim_git import ModelGit
from tollgate.lab.sim_pool import ModelPool


class Referee:
    """Changes go by the workload's names."""

    def __init__(self, git: ModelGit, pool: ModelPool, max_carry: int) -> None:
        self._git, self._pool, self._max_carry = git, pool, max_carry
        self.queue: list[str] = []
        self.endings: dict[str, Ending] = {}
        self.violations: list[str] = []

    def _require(self, condition: object, otherwise: str) -> None:
        if not condition:
            self.violations.append(otherwise)

    def _end(self, name: str, ending: Ending) -> None:
        self._require(name not in self.endings, f"{name} ended twice")
        self._require(ending.state == "withdrawn" or self.queue[:1] == [name], f"{name} ended out of turn")
        self.endings[name] = ending
        if name in self.queue:
            self.queue.remove(name)

    def promoted(self, names: Sequence[str]) -> None:
        self.queue = [*names, *(name for name in self.queue if name not in names)]

    def withdrawn(self, name: str, now: float) -> None:
        self._end(name, Ending(state="withdrawn", at=now))

    def _lacks_parent(self, name: str) -> bool:
        ends = (self.endings.get(parent) for parent in self._git.ancestry(name)[1:])
        return any(end is None or end.state != "merged" for end in ends)

    def land(self, step: Step, names: Sequence[str], now: float) -> str:
        """Moves main, and returns the new commit."""
        git, run = self._git, self._pool.runs.get(step.build)
        tree = git.main_tree
        for name in names:
            self._require(not git.conflicts(tree, name), f"{name} landed over a conflict")
            tree = git.merge(tree, name)
        passed = (
            run
            and run.order.tree == tree.hash
            and run.outcomes == ["passed"] * run.order.shards
            and not run.order.only
        )
        self._require(passed and step.tree == tree.hash, f"the tree of {names[-1]} landed without a pass")
        self._require(len(names) <= self._max_carry, f"{names[-1]} carried too many")
        commit = git.advance(tree)
        for name in names:
            self._require(not self._lacks_parent(name), f"{name} landed without its parent")
            self._end(name, Ending(state="merged", at=now, merged_as=commit))
        return commit

    def rejected(self, name: str, build: int, reason: Reason | None, now: float) -> None:
        git, run = self._git, self._pool.runs.get(build)
        tree = git.merge(git.main_tree, name)
        if reason == "parent":
            just = self._lacks_parent(name)
        elif reason == "conflict":
            just = bool(git.conflicts(git.main_tree, name))
        else:
            just = run is not None and run.order.tree == tree.hash and bool(set(run.outcomes) - {"passed"})
        self._require(just, f"{name} was failed by build {build}, which did not fail on exactly main")
        self._end(name, Ending(state="failed", at=now, reason=reason, deciding_tree=tree))
