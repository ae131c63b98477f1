"""The simulator's git: a tree is a set of the workload's commits, and main is one tree."""

import hashlib
from collections import defaultdict

from tollgate.lab.workload import Approve, Edit, OutsidePush, Workload, file_path


class Tree:
    """`name in tree` says whether it holds that commit's `.change` file."""

    __slots__ = ("_bits", "commits", "hash", "reverted")

    def __init__(self, bits: dict[str, int], commits: int = 0, reverted: int = 0) -> None:
        self._bits, self.commits, self.reverted = bits, commits, reverted
        self.hash = hashlib.sha1(commits.to_bytes(len(bits) // 8 + 1)).hexdigest()

    def __contains__(self, name: object) -> bool:
        bit = self._bits.get(str(name), 0)
        return bool(self.commits & bit) and not self.reverted & bit


class ModelGit:
    def __init__(self, workload: Workload) -> None:
        self._commits = workload.commits
        self._bits = {name: 1 << index for index, name in enumerate(self._commits)}
        self._editors: dict[Edit, list[str]] = defaultdict(list)
        for commit in self._commits.values():
            for edit in commit.edits:
                self._editors[edit].append(commit.id)
        self.main_tree = Tree(self._bits)
        self.trees = {self.main_tree.hash: self.main_tree}
        self._advances = 0

    @property
    def main(self) -> str:
        return f"{self._advances:040x}"

    def advance(self, tree: Tree) -> str:
        self.main_tree = self.trees[tree.hash] = tree
        self._advances += 1
        return self.main

    def bit(self, name: str) -> int:
        return self._bits[name]

    def ancestry(self, name: str) -> list[str]:
        """The commit, and those that it was made on."""
        names = [name]
        while isinstance(commit := self._commits[names[-1]], Approve) and commit.after:
            names.append(commit.after)
        return names

    def conflicts(self, tree: Tree, name: str) -> list[str]:
        own = self.ancestry(name)
        edits = [edit for each in own if each not in tree for edit in self._commits[each].edits]
        clashing = [e for e in edits if any(other in tree and other not in own for other in self._editors[e])]
        return sorted({file_path(component, file) for component, file, _ in clashing})

    def merge(self, tree: Tree, name: str) -> Tree:
        commits, reverted, commit = tree.commits, tree.reverted, self._commits[name]
        for each in self.ancestry(name):
            commits |= self._bits[each]
        if isinstance(commit, OutsidePush) and commit.reverts:
            reverted |= self._bits[commit.reverts]
        merged = Tree(self._bits, commits, reverted)
        return self.trees.setdefault(merged.hash, merged)
