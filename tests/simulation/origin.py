"""A model of the git host. A tree is a set of patches, so two orders of merging can give one tree."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass, field

from tollgate.core.model import Landing

Content = frozenset[str]


@dataclass
class Patch:
    """What is true of one commit. The gate never sees it."""

    name: str
    # The commit that it was written on top of, if that is not main.
    on: str | None = None
    effect: str = "none"  # or "breaks", "hangs" or "kills"
    # The effect shows only beside this patch.
    only_with: str | None = None
    repairs: str | None = None
    conflicts_with: str | None = None


@dataclass
class Fence:
    epoch: int = 0
    landing: str | None = None
    commits: tuple[str, ...] = ()


@dataclass
class Origin:
    patches: dict[str, Patch] = field(default_factory=dict)
    trees: dict[str, Content] = field(default_factory=dict)
    # Every commit that main has pointed at, with its tree.
    commits: dict[str, str] = field(default_factory=dict)
    # Main's first-parent line.
    line: list[str] = field(default_factory=list)
    fence: Fence = field(default_factory=Fence)
    down: bool = False
    # The host refuses a push that brings in one of these patches. "*" stands for any.
    refuses: set[str] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.commit(self.tree(()))

    @property
    def main(self) -> str:
        return self.line[-1]

    def content(self, commit: str | None = None) -> Content:
        return self.trees[self.commits[commit or self.main]]

    def tree(self, patches: Iterable[str]) -> str:
        content = frozenset(patches)
        tree = hashlib.sha256(" ".join(sorted(content)).encode()).hexdigest()[:12]
        self.trees[tree] = content
        return tree

    def commit(self, tree: str) -> str:
        self.line.append(f"main-{len(self.commits)}")
        self.commits[self.main] = tree
        return self.main

    def ancestry(self, name: str | None) -> list[str]:
        return [name, *self.ancestry(self.patches[name].on)] if name else []

    def covers(self, name: str) -> tuple[str, ...]:
        return tuple(patch for patch in self.ancestry(name) if patch not in self.content())

    def merge(self, content: Content, name: str) -> Content | None:
        """None for a conflict."""
        new = set(self.ancestry(name)) - content
        clash = any(self.patches[patch].conflicts_with in content for patch in new) or any(
            self.patches[patch].conflicts_with in new for patch in content
        )
        return None if clash else content | new

    def culprit(self, content: Content) -> Patch | None:
        """The patch that keeps this tree from passing, if any."""
        patches = [self.patches[name] for name in sorted(content)]
        repaired = {patch.repairs for patch in patches}
        for patch in patches:
            if patch.effect != "none" and patch.name not in repaired and patch.only_with in (None, *content):
                return patch
        return None

    def refusal(self, landing: Landing, epoch: int) -> str | None:
        """Why the host would not take this push: a lost lease on main or on the fence, or its own rules."""
        if self.down:
            return "down"
        if self.fence.epoch != epoch or self.main != landing.base:
            return "stale"
        new = self.trees[landing.steps[-1].tree] - self.content()
        return "hook declined" if self.refuses & {"*", *new} else None

    def land(self, landing: Landing) -> None:
        commits = tuple(self.commit(step.tree) for step in landing.steps)
        self.fence = Fence(self.fence.epoch, landing.id, commits)
