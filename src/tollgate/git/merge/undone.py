"""Finds squashed work that a change is built on, and that main has undone since.

A squashed commit counts as merged, so the change would land without that work. Yet whoever compares the
branch with main is shown the work as part of it. Once the branch has merged main, both views agree.

The test is to merge the squashed commit again, as a clone would. If that conflicts, later edits hide what
became of the work, so it is tried again on main as it was before them.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from itertools import pairwise
from typing import NamedTuple

from tollgate.base.wording import listed
from tollgate.git.merge.conflicts import MOST_LANDINGS, touching
from tollgate.git.merge.merge_tree import MOST_CONFLICTS, Attempt
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror

# Of the queued commits that edit the same files, so many are looked at for an undoing.
MOST_QUEUED = 50
REMEMBERED = 10_000
_REVERTS = "This reverts commit"

# Commits, each with its parents.
Graph = dict[str, list[str]]


class _Again(NamedTuple):
    """What merging a squashed commit again does to `tree`."""

    tree: str
    brought_back: Sequence[str] = ()
    conflicts: Sequence[str] = ()


class UndoneWork:
    """`forks` are the commits from which a change's own hang. Each answer is what to tell its author."""

    def __init__(self, mirror: Mirror, merger: Merger) -> None:
        self._mirror, self._merger, self._objects = mirror, merger, mirror.objects
        self._bases: dict[frozenset[str], list[str]] = {}
        # By squashed commit, and the commit that it is merged into.
        self._tried: dict[tuple[str, str], _Again] = {}
        self._before_edits: dict[tuple[str, str], _Again | None] = {}

    async def at_approval(self, commit: str, forks: Collection[str], main: Main) -> str | None:
        """Any part that is undone counts, since the approval may be meant for that very part."""
        for base in await self._bases_off_main(forks, main):
            now = await self._again_on(main.commit, base, main)
            again = now if now.brought_back else await self._before_conflicts(base, main)
            if not again and now.conflicts and await self._is_said_to_be_reverted(base, main, ()):
                again = _Again(now.tree, now.conflicts)
            if again:
                return await self._advice(commit, base, again, self._merger.start_from(main.history), main)
        return None

    async def at_merge(self, commit: str, forks: Collection[str], onto: Merged, main: Main) -> str | None:
        """Only a squash that is undone as a whole counts. Anything less is a later change's own business."""
        for base in await self._bases_off_main(forks, main):
            self._merger.save(onto)
            now = await self._again(base, onto.tree, main.commit, lambda: self._queued(onto, main))
            if now.conflicts and await self._is_said_to_be_reverted(
                base, main, await self._queued(onto, main)
            ):
                again = _Again(now.tree, [*now.brought_back, *now.conflicts])
                return await self._advice(commit, base, again, onto, main)
            async for again in self._undoings(base, now, onto, main):
                for approved, squash in (await self._squashes_of(base, main)).items():
                    if await self._is_gone(squash, again.tree):
                        return await self._advice(commit, approved, again, onto, main)
        return None

    async def _bases_off_main(self, forks: Collection[str], main: Main) -> list[str]:
        if main.history == main.commit:
            return []
        if len(self._bases) + len(self._tried) > REMEMBERED:
            self._bases, self._tried, self._before_edits = {}, {}, {}
        if (bases := self._bases.get(key := frozenset(forks))) is None:
            latest, holds = await self._mirror.squashes.latest(key, main.history), self._mirror.ancestry.holds
            bases = self._bases[key] = [base for base in latest if not await holds(main.commit, base)]
        return bases

    async def _squashes_of(self, base: str, main: Main) -> dict[str, str]:
        """By approved commit: those of `base` and its ancestors that it has not merged."""
        own = await self._mirror.ancestry.between([base], [main.commit])
        since = await self._mirror.squashes.since(base, main.history)
        return {approved: squash for approved, squash in since.items() if approved in own}

    async def _is_said_to_be_reverted(self, base: str, main: Main, queued: Collection[str]) -> bool:
        """A revert whose own conflicts were resolved by hand shows only in the message that git gives it."""

        async def any_stands(*patterns: str) -> bool:
            options = ("--fixed-strings", *patterns)
            for revert in await self._mirror.ancestry.between([main.commit, *queued], [base], *options):
                if not await any_stands("--all-match", f"--grep={_REVERTS}", f"--grep={revert}"):
                    return True
            return False

        squashes = (await self._squashes_of(base, main)).values()
        return bool(squashes) and await any_stands(*(f"--grep={_REVERTS} {squash}" for squash in squashes))

    async def _queued(self, onto: Merged, main: Main) -> Graph:
        return await self._mirror.ancestry.between(onto.heads, [main.history], "--no-merges")

    async def _undoings(self, base: str, now: _Again, onto: Merged, main: Main) -> AsyncIterator[_Again]:
        """Where some of the work is seen to be undone: in `onto`, or on the way there."""
        if now.brought_back:
            yield now
        if not now.conflicts:
            return
        steps = _steps(await self._queued(onto, main))
        for edit in [*(await touching(self._mirror, steps, now.conflicts))[:MOST_QUEUED], main.commit]:
            if (again := await self._again_on(edit, base, main)).brought_back:
                yield again
        if earlier := await self._before_conflicts(base, main):
            yield earlier

    async def _before_conflicts(self, base: str, main: Main) -> _Again | None:
        """If some of the work was undone just before the edits of main with which it now conflicts."""
        if not (conflicts := (await self._again_on(main.commit, base, main)).conflicts):
            return None
        if (key := (base, main.commit)) not in self._before_edits:
            squash = (await self._mirror.squashes.since(base, main.history)).get(base)
            line = [*filter(None, [squash]), *await self._mirror.ancestry.line(main.commit, squash or base)]
            steps = list(pairwise(reversed(line[-MOST_LANDINGS:])))
            edits, found = await touching(self._mirror, steps, conflicts), None
            # Newest first, in growing strides, and then by halves.
            clashing, clean, stride = -1, len(edits), 1
            while clean - clashing > 1:
                place = min(clashing + stride, (clashing + clean) // 2)
                if (again := await self._again_on(edits[place], base, main)).conflicts:
                    clashing, stride = place, 2 * stride
                else:
                    clean, found = place, again
            self._before_edits[key] = found if found and found.brought_back else None
        return self._before_edits.get(key)

    async def _again_on(self, commit: str, base: str, main: Main) -> _Again:
        """A commit from before the squash has nothing to undo."""
        if not (again := self._tried.get((base, commit))):
            again = _Again(self._objects.tree_of(commit))
            history = await self._mirror.squashes.history_of(commit, main.history)
            if await self._mirror.ancestry.holds(history, base):
                again = await self._again(base, again.tree, commit)
            self._tried[base, commit] = again
        return again

    async def _again(
        self, base: str, tree: str, main: str, queued: Callable[[], Awaitable[Graph]] | None = None
    ) -> _Again:
        """`tree` is that of `main`, and of what is `queued` on it."""
        _, merged, conflicts = await self._in_a_clone(base, tree, main)
        changed = set[str]()
        if merged and merged != tree:
            changed = set(await self._compare(tree, merged, "--name-only")).difference(conflicts)
        # A file that main has only moved would come back under its old name.
        if changed and (moved := changed & await self._moved(base, tree)):
            since = await self._mirror.ancestry.between([main], [base], "--no-merges")
            changed -= moved - await self._deleted(moved, since | (await queued() if queued else {}))
        return _Again(tree, sorted(changed), conflicts[:MOST_CONFLICTS])

    async def _moved(self, old: str, new: str) -> set[str]:
        return set(
            (await self._compare(old, new, "--name-status", "--find-renames", "--diff-filter=R"))[1::3]
        )

    async def _deleted(self, paths: set[str], commits: Graph) -> set[str]:
        """Those that one of `commits` removed without moving them. A look-alike may have come later."""
        deleted, folders = set[str](), {path.partition("/")[0] for path in paths}
        for edit in await touching(
            self._mirror, _steps(commits), paths if len(paths) <= MOST_CONFLICTS else folders
        ):
            options = ("--name-only", "--find-renames", "--diff-filter=D")
            deleted.update(await self._compare(commits[edit][0], edit, *options))
        return deleted & paths

    async def _compare(self, old: str, new: str, *options: str) -> list[str]:
        output = await self._mirror.git("diff-tree", "-r", "-z", *options, old, new)
        return output.decode(errors="replace").split("\0")[:-1]

    async def _in_a_clone(self, commit: str, tree: str, main: str) -> Attempt:
        return await self._merger.without_attributes(self._objects.write_speculative(tree, [main]), commit)

    async def _is_gone(self, squash: str, tree: str) -> bool:
        """Whether undoing it would change nothing, though it did change something."""
        objects = self._objects
        before = objects.tree_of(objects.parents_of(squash)[0])
        if before == objects.tree_of(squash):
            return False
        ours, theirs = (objects.write_speculative(each, [squash]) for each in (tree, before))
        return await self._merger.without_attributes(ours, theirs) == (True, tree, ())

    async def _advice(
        self, commit: str, squashed: str, again: _Again, onto: Merged, main: Main
    ) -> str | None:
        """None if the change undoes that work too, so that a clone would make the same merge."""
        merged = await self._merger.merge(onto, commit, main.history)
        self._merger.save(onto)
        plain = await self._in_a_clone(commit, onto.tree, main.commit)
        if isinstance(merged, Merged) and plain == (True, merged.tree, ()):
            return None
        branch, paths = self._mirror.repo.branch, listed([path[:200] for path in again.brought_back])
        return (
            f"commit {squashed[:12]} was squashed into {branch}, but its edits to {paths} have been undone"
            f" since, and would not land again: merge {branch} into the branch, check the result, and approve"
            " that commit"
        )


def _steps(commits: Graph) -> list[tuple[str, str]]:
    return [(commit, parents[0]) for commit, parents in commits.items() if parents]
