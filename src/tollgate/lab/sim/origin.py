"""A model of the git host. A tree is a set of patches, so two orders of merging can give one tree."""

import hashlib
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from tollgate.core.model import Landing

MOST_ADDED = 12
DECLINED = "hook declined"


@dataclass
class Patch:
    """What is true of one commit. The gate never sees it."""

    name: str
    # The commit that it was written on top of, if that is not main.
    on: str | None = None
    # The patches that it can't be merged with, each with the paths that conflict.
    conflicts: Mapping[str, Sequence[str]] = field(default_factory=dict)
    # What it edits, for jobs that have `paths`.
    files: Sequence[str] = ()


T = TypeVar("T")
AnyPatch = TypeVar("AnyPatch", bound=Patch)


class _Numbering:
    def __init__(self, names: Iterable[str]) -> None:
        self.names = list(names)
        self.bits = {name: 1 << number for number, name in enumerate(self.names)}
        self.least_bytes = len(self.names) // 8 + 1

    def bit(self, name: str) -> int:
        if name not in self.bits:
            self.bits[name] = 1 << len(self.names)
            self.names.append(name)
        return self.bits[name]


class Content(Set[str]):
    """The names of the patches in a tree, as the bits of a number: a day has some 100,000 large trees."""

    __slots__ = ("_bits", "_numbering")

    def __init__(self, numbering: _Numbering, bits: int = 0) -> None:
        self._numbering, self._bits = numbering, bits

    @classmethod
    def _from_iterable(cls, names: Iterable[T]) -> frozenset[T]:
        return frozenset(names)

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and bool(self._bits & self._numbering.bits.get(name, 0))

    def __iter__(self) -> Iterator[str]:
        bits = self._bits
        while bits:
            yield self._numbering.names[top := bits.bit_length() - 1]
            bits ^= 1 << top

    def __len__(self) -> int:
        return self._bits.bit_count()

    @property
    def tree(self) -> str:
        size = max(self._numbering.least_bytes, (self._bits.bit_length() + 7) // 8)
        return hashlib.sha1(self._bits.to_bytes(size)).hexdigest()

    def plus(self, names: Iterable[str]) -> "Content":
        bits, known = self._bits, self._numbering.bits
        for name in names:
            bits |= known.get(name) or self._numbering.bit(name)
        return Content(self._numbering, bits)

    def minus(self, other: "Content") -> "Content":
        return Content(self._numbering, self._bits & ~other._bits)

    def shared_with(self, other: "Content") -> "Content":
        return Content(self._numbering, self._bits & other._bits)


class Trees:
    """By hash. A day has a million, so most are kept as a few patches on top of another's content."""

    def __init__(self) -> None:
        self._parts: dict[str, tuple[Content, tuple[str, ...]]] = {}

    def __getitem__(self, tree: str) -> Content:
        below, added = self._parts[tree]
        return below.plus(added)

    def add(self, content: Content) -> str:
        self._parts[tree := content.tree] = content, ()
        return tree

    def add_to(self, tree: str, names: Sequence[str]) -> str:
        below, added = self._parts[tree]
        content = below.plus(added := (*added, *names))
        self._parts[grown := content.tree] = (below, added) if len(added) <= MOST_ADDED else (content, ())
        return grown


@dataclass
class Fence:
    epoch: int = 0
    landing: str | None = None
    commits: tuple[str, ...] = ()


class Origin(ABC, Generic[AnyPatch]):
    # Whether the job tests only what differs from its base.
    selective = False
    # Whether changes are written on the first commit of main. If not, no partner is looked for.
    forks_early = True
    # What the jobs file holds on the first commit of main, if the gate has one.
    first_jobs_file = ""

    def __init__(self, names: Iterable[str] = ()) -> None:
        """A tree of only these `names` has the same hash in every run, so its builds draw the same fates."""
        self.empty = Content(_Numbering(names))
        self.patches: dict[str, AnyPatch] = {}
        self.trees = Trees()
        # Every commit that main has pointed at, with its tree.
        self.commits: dict[str, str] = {}
        # Main's first-parent line.
        self.line: list[str] = []
        # For each commit that the gate made, the one before it.
        self.landed_on: dict[str, str] = {}
        self._parents: dict[str, str] = {}
        self.changes_of: dict[str, tuple[int, ...]] = {}
        self.fence = Fence()
        self.down = False
        # The host refuses a push that brings in one of these patches. "*" stands for any.
        self.refuses: set[str] = set()
        self._conflicts: dict[str, dict[str, Sequence[str]]] = defaultdict(dict)
        # The patches that rewrite the jobs file, oldest first, each with its text.
        self._job_edits: dict[str, str] = {}
        self.commit(self.tree(()))

    @abstractmethod
    def is_red(self, content: Content, diff: Content) -> bool:
        """Whether no build of this tree can pass, if its job is shown this diff."""

    def is_red_in(self, shards: Sequence[int], content: Content, diff: Content) -> bool:
        """The same for a build of only these shards. Unless a model knows better, any may fail."""
        return self.is_red(content, diff)

    def add(self, patch: AnyPatch) -> None:
        self.patches[patch.name] = patch
        for other, paths in patch.conflicts.items():
            self._conflicts[patch.name][other] = self._conflicts[other][patch.name] = paths

    @property
    def main(self) -> str:
        return self.line[-1]

    def content(self, commit: str | None = None) -> Content:
        return self.trees[self.commits[commit or self.main]]

    def tree(self, patches: Iterable[str]) -> str:
        return self.trees.add(patches if isinstance(patches, Content) else self.empty.plus(patches))

    def commit(self, tree: str) -> str:
        commit = f"main-{len(self.commits)}"
        if self.line:
            self._parents[commit] = self.main
        self.line.append(commit)
        self.commits[self.main] = tree
        return self.main

    def ancestry(self, name: str | None) -> list[str]:
        """The commit, and those that it was made on."""
        names = []
        while name:
            names.append(name)
            name = self.patches[name].on
        return names

    def files_between(self, old: Content, new: Content) -> list[str]:
        names = (*new.minus(old), *old.minus(new))
        return [file for name in names for file in self.patches[name].files or [name]]

    def edit_jobs(self, patch: Patch, text: str, path: str) -> None:
        self._job_edits[patch.name], patch.files = text, [*(patch.files or [patch.name]), path]

    def jobs_file(self, content: Content) -> str:
        """The newest edit that a tree holds is the one that counts."""
        texts = (text for name, text in reversed(self._job_edits.items()) if name in content)
        return next(texts, self.first_jobs_file)

    def covers(self, name: str) -> tuple[str, ...]:
        main = self.content()
        return tuple(patch for patch in self.ancestry(name) if patch not in main)

    def brings_back(self, content: Content, name: str, covers: Sequence[str]) -> bool:
        """Whether that commit was made on one that main has lost, which its approval does not cover."""
        return any(patch not in content and patch not in covers for patch in self.ancestry(name)[1:])

    def conflicts(self, content: Content, name: str) -> list[str]:
        """The paths in which a merge of that commit would conflict."""
        found: set[str] = set()
        for patch in self.ancestry(name):
            if patch in self._conflicts and patch not in content:
                found.update(*(paths for other, paths in self._conflicts[patch].items() if other in content))
        return sorted(found)

    def push_from_outside(self, name: str) -> None:
        self.commit(self.tree(self.content().plus(self.ancestry(name))))

    def refusal(self, landing: Landing, epoch: int) -> str | None:
        """Why the host would not take this push: a lost lease on main or on the fence, or its own rules."""
        if self.down:
            return "down"
        if self.fence.epoch != epoch or self.main != landing.base:
            return "stale"
        return DECLINED if self.declines(landing.all_steps[-1].tree) else None

    def declines(self, tree: str) -> bool:
        """Whether its own rules keep main from moving to that tree."""
        before, after = self.content(), self.trees[tree]
        return any(name == "*" or (name in after and name not in before) for name in self.refuses)

    def land(self, landing: Landing) -> None:
        commits = tuple(self.commit(step.tree) for step in landing.all_steps)
        self.landed_on |= zip(commits, (landing.base, *commits), strict=False)
        self.changes_of |= zip(commits, (step.changes for step in landing.all_steps), strict=True)
        self.fence = Fence(self.fence.epoch, landing.id, commits)
