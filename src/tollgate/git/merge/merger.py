"""Speculative merges. Most are trivial and made in memory, and only those that get built reach the disk."""

from collections.abc import Collection, Sequence, Set
from dataclasses import dataclass, field
from weakref import WeakSet

from tollgate.git.command import GitFailed
from tollgate.git.merge.attributes import AttributeFiles, Attributes
from tollgate.git.merge.in_memory import Drafts, FileMerge, NeedsGit, TrivialMerges
from tollgate.git.merge.merge_base import MergeBases
from tollgate.git.merge.merge_tree import MOST_CONFLICTS, Attempt, Conflicted, MergeProcesses
from tollgate.git.mirror.mirror import Mirror

MOST_HEADS = 32
REMEMBERED_COMMITS = 200_000


@dataclass(eq=False)
class Merged:
    """A future of main. Once saved, its objects stay on disk for as long as someone holds this."""

    tree: str
    # Its history is that of these commits together.
    heads: tuple[str, ...]
    # The latest `Main.history` in it.
    main: str
    generation: int
    drafts: Drafts = field(default_factory=dict)
    attributes: Attributes = field(default_factory=Attributes)


class Merger:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._objects = mirror, mirror.objects
        self._git = MergeProcesses(mirror)
        self.close = self._git.close
        self._saved: WeakSet[Merged] = WeakSet()
        mirror.maintenance.in_use["merges"] = lambda: [id for m in self._saved for id in (m.tree, *m.heads)]
        mirror.maintenance.in_use["attributes"] = lambda: [self._attributes.tree]
        mirror.maintenance.in_use["merged files"] = lambda: self._trivial.files
        # How many merges git had to make.
        self.by_git = 0
        self.forget()

    def forget(self) -> None:
        """Drops all that assumes an object to be on disk."""
        self._generation, self._sweeps = self._mirror.generation, self._mirror.maintenance.sweeps
        self._forks = MergeBases(self._mirror)
        self._trivial = TrivialMerges(self._objects.read_tree, self._bytes_on_disk)
        self._attributes = AttributeFiles(self._mirror)
        self._trees: dict[str, bytes] = {}
        self._fetched: set[str] = set()
        # Two futures differ in few directories, so most of what a merge gives is on disk already.
        self._written: set[bytes] = set()

    def has(self, commit: str) -> bool:
        """Whether the mirror has it. No sweep takes what came from the origin."""
        self._forget_if_dropped()
        if commit not in self._fetched and self._mirror.maintenance.from_origin.kind(commit) == "commit":
            self._fetched.add(commit)
        return commit in self._fetched or self._mirror.has(commit)

    async def require(self, commit: str) -> None:
        if not self.has(commit):
            await self._mirror.require([commit])

    def start_from(self, main: str) -> Merged:
        """Takes a `Main.history`."""
        merged = Merged(self._objects.tree_of(main), (main,), main, self._mirror.generation)
        self.save(merged)
        return merged

    async def merge(
        self, onto: Merged, commit: str, main: str | None = None, *, shared: Set[str] | None = None
    ) -> Merged | Conflicted:
        """Merges the approved `commit` into a future that lacks it.

        `main` is the present `Main.history`. All of it must be in `onto`'s tree already. Making it an
        ancestor gives the right merge base to a change that was written on top of a landing.
        `shared`: the commits of `commit` that `onto` holds and `main` does not. None if that is unknown.
        """
        self._check(onto)
        await self.require(commit)
        if main:
            await self._forks.follow(main)
        history, squashes = main or onto.main, self._mirror.squashes
        base = await self._forks.base(commit, history, shared if main else None)
        self._check(onto)
        heads, bases = (*onto.heads, history) if history != onto.main else onto.heads, [base] if base else []
        if not base and squashes.is_history(history):
            bases = await squashes.stand_ins(await squashes.merge_bases(commit, heads, history), history)
            self._check(onto)
        result = await self._merge_trees(onto, commit, bases, heads)
        if isinstance(result, Conflicted):
            return result
        tree, drafts, attributes = result
        return Merged(tree, (*heads, commit), history, onto.generation, drafts, attributes)

    async def lacks(self, onto: Merged, commits: Collection[str], main: str) -> str | None:
        """One of `commits` that is neither in `onto` nor in `main`, the present `Main.history`."""
        self._check(onto)
        await self._forks.follow(main)
        if doubtful := [commit for commit in commits if not self._forks.is_recent(commit, main)]:
            return next(
                iter(await self._mirror.ancestry.between(doubtful, [*onto.heads, main], limit=1)), None
            )
        return None

    async def fork_of(self, commit: str, main: str, ahead: Set[str] = frozenset()) -> str:
        """The merge base of an approved commit and a `Main.history`, which may be an earlier one.

        `ahead` are those of its ancestors that are to count as merged too.
        """
        await self.require(commit)
        if known := await self._forks.base(commit, main, shared=ahead):
            return known
        squashes = self._mirror.squashes
        if not (bases := await squashes.merge_bases(commit, [main, *ahead], main)):
            # Main was rewritten. The change can't be merged any more, so it counts as changing nothing.
            return commit
        # Several bases are merged into one, as git does.
        fork, *others = await squashes.stand_ins(bases, main)
        for other in others:
            if tree := (await self._attempt(self.start_from(main), fork, other)).tree:
                fork = self._objects.write_speculative(tree, [fork, other])
        return fork

    async def by_attributes_of(self, future: Merged, ours: str, theirs: str) -> str | Conflicted:
        """Git's merge of any two commits, with `future`'s attribute files. Returns the tree."""
        made = await self._attempt(future, ours, theirs)
        return made.tree if made.is_clean else Conflicted(made.conflicts[:MOST_CONFLICTS])

    async def from_base(self, base: str, onto: Merged, theirs: str) -> Attempt:
        """Git's merge of any commit into a future, as if `base` were their only merge base."""
        self.save(onto)
        write, tree_of = self._objects.write_speculative, self._objects.tree_of
        if tree_of(theirs) == onto.tree:
            return Attempt(True, onto.tree, ())
        root = [write(tree_of(base), [])]
        return await self._attempt(onto, write(onto.tree, root), write(tree_of(theirs), root))

    async def without_attributes(self, ours: str, theirs: str) -> Attempt:
        """For a question about edits, whose conflicts `merge=union` would hide."""
        self._forget_if_dropped()
        return await self._git.merge(ours, theirs, await self._attributes.none())

    async def _attempt(self, future: Merged, ours: str, theirs: str) -> Attempt:
        self.save(future)
        work_tree = await self._attributes.work_tree(future.attributes, future.tree)
        return await self._git.merge(ours, theirs, work_tree)

    def save(self, merged: Merged) -> None:
        """Call before git or a worker needs its tree."""
        self._check(merged)
        for draft in merged.drafts.values():
            if draft.id not in self._written:
                self._objects.write_tree(draft.content)
                self._written.add(draft.id)
                self._trivial.keep(draft.id, draft.entries)
        merged.drafts = {}
        if len(merged.heads) > MOST_HEADS:
            merged.heads = (self._objects.write_speculative(merged.tree, merged.heads),)
        self._saved.add(merged)

    def _forget_if_dropped(self) -> None:
        if self._generation != self._mirror.generation:
            self._saved.clear()
            self.forget()

    def _check(self, merged: Merged) -> None:
        self._forget_if_dropped()
        if self._sweeps != self._mirror.maintenance.sweeps:
            self._sweeps = self._mirror.maintenance.sweeps
            self._written.clear()
        if len(self._trees) + len(self._fetched) > REMEMBERED_COMMITS:
            self._trees, self._fetched = {}, set()
        if merged.generation != self._generation:
            raise GitFailed("the mirror has dropped its merges")

    def _bytes_on_disk(self, blob: bytes) -> int:
        """Nothing, if it came from the origin."""
        path = self._mirror.git_dir / "objects" / blob[:1].hex() / blob[1:].hex()
        return 512 * path.stat().st_blocks if path.exists() else 0

    def _tree_of(self, commit: str) -> bytes:
        if commit not in self._trees:
            self._trees[commit] = bytes.fromhex(self._objects.tree_of(commit))
        return self._trees[commit]

    async def _require_tree(self, side: str) -> None:
        """Git 2.39 takes a missing root tree for an empty one, and the merge would delete every file."""
        await self._mirror.require_tree(side)

    async def _merge_trees(
        self, onto: Merged, commit: str, bases: Sequence[str], heads: tuple[str, ...]
    ) -> tuple[str, Drafts, Attributes] | Conflicted:
        """With no `bases`, git looks for them. Several are stand-ins, from which neither side descends."""
        base = bases[0] if len(bases) == 1 else None
        ours, theirs, files = bytes.fromhex(onto.tree), self._tree_of(commit), list[FileMerge]()
        if base:
            try:
                tree, drafts = self._trivial.merge(self._tree_of(base), ours, theirs, onto.drafts)
                return (
                    tree.hex(),
                    drafts,
                    self._attributes.after(onto.attributes, self._tree_of(base), theirs),
                )
            except NeedsGit as obstacle:
                files = obstacle.files
        self.save(onto)
        self.by_git += 1
        # Git 2.39 can't be told a merge base, so our side is a commit with the base as its only parent.
        stand_in = self._objects.write_speculative(onto.tree, bases or heads)
        other = self._objects.write_speculative(theirs.hex(), bases) if len(bases) > 1 else commit
        await self._require_tree(onto.tree)
        result = await self.by_attributes_of(onto, stand_in, other)
        await self._require_tree(onto.tree)
        # The check is slow, and a clean merge of a file that both sides edited shows that git read theirs.
        if isinstance(result, Conflicted) or not files:
            await self._require_tree(theirs.hex())
        self._check(onto)
        if isinstance(result, Conflicted):
            return result
        self._trivial.learn(files, bytes.fromhex(result))
        # If only files stood in the way, nothing was renamed, and the change's own difference is known.
        old, new = (self._tree_of(base), theirs) if base and files else (ours, bytes.fromhex(result))
        return result, {}, self._attributes.after(onto.attributes, old, new)
