"""Finds squashed work that a change is built on, and that main has undone since.

A squashed commit counts as merged, so the change would land without that work. Yet whoever compares the
branch with main is shown the work as part of it. Once the branch has merged main, both views agree.
"""

from collections.abc import Collection, Sequence

from tollgate.base.wording import listed
from tollgate.git.merge.conflicts import first_parent_steps, touching
from tollgate.git.merge.merge_tree import MOST_CONFLICTS, Attempt
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror

# Of main's later edits to the same lines, so many are looked at for an undoing.
MOST_EDITS = 20
REMEMBERED = 100_000


class UndoneWork:
    """`forks` are the commits from which a change's own hang. Each answer is what to tell its author."""

    def __init__(self, mirror: Mirror, merger: Merger) -> None:
        self._mirror, self._merger, self._objects = mirror, merger, mirror.objects
        self._bases: dict[frozenset[str], list[str]] = {}
        self._answers: dict[tuple[str, str], str | None] = {}

    async def at_approval(self, commit: str, forks: Collection[str], main: Main) -> str | None:
        """Any part that is undone counts, since the approval may be meant for that very part."""
        for base in await self._bases_off_main(forks, main):
            if (base, main.commit) not in self._answers:
                self._answers[base, main.commit] = await self._ever_undone(base, main)
            if answer := self._answers[base, main.commit]:
                onto = self._merger.start_from(main.history)
                return answer if await self._matters(commit, onto, main) else None
        return None

    async def at_merge(self, commit: str, forks: Collection[str], onto: Merged, main: Main) -> str | None:
        """Only a squash that is undone as a whole counts. Anything less is a later change's own business."""
        for base in await self._bases_off_main(forks, main):
            if paths := (await self._merge_again(base, onto, main.commit))[0]:
                own = await self._mirror.ancestry.between([base], [main.commit])
                for approved, squash in (await self._mirror.squashes.since(base, main.history)).items():
                    if approved in own and await self._is_gone(squash, onto):
                        return (
                            self._advice(approved, paths) if await self._matters(commit, onto, main) else None
                        )
        return None

    async def _matters(self, commit: str, onto: Merged, main: Main) -> bool:
        """It does not if the change undoes that work too, so that a clone would make the same merge."""
        merged = await self._merger.merge(onto, commit, main.history)
        plain = await self._in_a_clone(commit, onto, main.commit)
        return not (isinstance(merged, Merged) and plain.is_clean and plain.tree == merged.tree)

    async def _in_a_clone(self, commit: str, onto: Merged, main: str) -> Attempt:
        return await self._merger.attempt(onto, self._objects.write_speculative(onto.tree, [main]), commit)

    async def _bases_off_main(self, forks: Collection[str], main: Main) -> list[str]:
        if main.history == main.commit:
            return []
        if len(self._bases) + len(self._answers) > REMEMBERED:
            self._bases, self._answers = {}, {}
        if (key := frozenset(forks)) not in self._bases:
            bases, holds = await self._mirror.squashes.latest(key, main.history), self._mirror.ancestry.holds
            self._bases[key] = [base for base in bases if not await holds(main.commit, base)]
        return self._bases[key]

    async def _ever_undone(self, base: str, main: Main) -> str | None:
        mirror, start_from = self._mirror, self._merger.start_from
        paths, conflicts = await self._merge_again(base, start_from(main.commit), main.commit)
        if conflicts and not paths:
            # The lines may have been put back first, and then edited.
            steps = await first_parent_steps(mirror, main.commit, base)
            for edit in (await touching(mirror, steps, conflicts[:MOST_CONFLICTS]))[:MOST_EDITS]:
                history = await mirror.squashes.history_of(edit, main.history)
                if paths or not await mirror.ancestry.holds(history, base):
                    break
                paths, _ = await self._merge_again(base, start_from(edit), edit)
        return self._advice(base, paths) if paths else None

    async def _merge_again(self, base: str, onto: Merged, main: str) -> tuple[list[str], Sequence[str]]:
        """Of the merge that a clone would make: the paths that change cleanly, and those that conflict."""
        _, tree, conflicts = await self._in_a_clone(base, onto, main)
        if not tree or tree == onto.tree:
            return [], conflicts
        changed = await self._mirror.git("diff-tree", "-r", "-z", "--name-only", onto.tree, tree)
        paths = set(changed.decode(errors="replace").split("\0")[:-1])
        return sorted(paths.difference(conflicts)), conflicts

    async def _is_gone(self, squash: str, onto: Merged) -> bool:
        """Whether undoing it would change nothing, though it did change something."""
        objects = self._objects
        before = objects.tree_of(objects.parents_of(squash)[0])
        if before == objects.tree_of(squash):
            return False
        ours, theirs = (objects.write_speculative(tree, [squash]) for tree in (onto.tree, before))
        return await self._merger.by_attributes_of(onto, ours, theirs) == onto.tree

    def _advice(self, commit: str, paths: Sequence[str]) -> str:
        branch = self._mirror.repo.branch
        return (
            f"commit {commit[:12]} was squashed into {branch}, but its edits to"
            f" {listed([path[:200] for path in paths])} have been undone since, and would not land again:"
            f" merge {branch} into the branch, check the result, and approve that commit"
        )
