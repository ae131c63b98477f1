"""Finds whose edits a conflicting change clashes with: changes ahead of it, or that landed since it forked.

Editing the same file is not enough. A rival's commit conflicts with the change in a file in which the commit
that the rival was written on does not.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Sequence
from posixpath import dirname

from tollgate.core.model import MOST_PATHS, Approval
from tollgate.git.command import GitFailed
from tollgate.git.commits import LandedChange, LandingCommit, parse_landed
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror

# The conflict is reported then, with the rivals found so far.
SEARCH_SECONDS = 2.0
MOST_RIVALS = 10
MOST_LANDINGS = 20_000
REMEMBERED = 100_000

# Picks those that this gate has landed. Main may also hold the trailers of another gate, with the same ids.
OnRecord = Callable[[Sequence[LandedChange]], Awaitable[set[LandedChange]]]


async def first_parent_steps(mirror: Mirror, main: str, since: str) -> list[tuple[str, str]]:
    """The commits of `main`'s line that `since` lacks, each with the one before it. Newest first."""
    found = await mirror.ancestry.between([main], [since], "--first-parent", limit=MOST_LANDINGS)
    return [(commit, parents[0]) for commit, parents in found.items() if parents]


async def touching(mirror: Mirror, steps: Sequence[tuple[str, str]], paths: Collection[str]) -> list[str]:
    """The commits of those `steps` that changed any of `paths`."""
    pairs = "".join(f"{after} {before}\n" for after, before in steps).encode()
    names = (f":(literal){path}" for path in paths)
    return (await mirror.git("diff-tree", "--stdin", "-r", "-s", "--", *names, stdin=pairs)).decode().split()


async def landings(mirror: Mirror, main: str, since: str, paths: Collection[str]) -> list[LandingCommit]:
    """The gate's commits on `main` that touched any of `paths`, and that `since` lacks. Newest first."""
    # `git log` with paths would leave out a merge whose first parent `since` holds.
    touched = await touching(mirror, await first_parent_steps(mirror, main, since), paths)
    objects = mirror.objects
    return [each for id in touched if (each := parse_landed(id, objects.tree_of(id), objects.message_of(id)))]


class ConflictFinder:
    def __init__(self, mirror: Mirror, merger: Merger, on_record: OnRecord) -> None:
        self._mirror, self._merger, self._on_record = mirror, merger, on_record
        # The same two changes meet in many futures.
        self._clashes: dict[tuple[str, str], frozenset[str]] = {}
        self._verdicts: dict[tuple[str, str], bool] = {}

    async def find(
        self, change: Approval, conflicts: Sequence[str], onto: Merged, main: Main, ahead: Sequence[Approval]
    ) -> tuple[int, ...]:
        """`change` has `conflicts` with `onto`, which is `main` plus `ahead`. Returns the rivals' ids."""
        if len(self._clashes) > REMEMBERED:
            self._clashes, self._verdicts = {}, {}
        # After a rename, the rival may have touched the file under another name, or only its directory.
        near = {*conflicts, *change.paths}
        found: set[int] = set()
        with contextlib.suppress(TimeoutError, GitFailed):
            async with asyncio.timeout(SEARCH_SECONDS):
                for paths in (set(conflicts), near | set(filter(None, map(dirname, near)))):
                    if conflicts and not found:
                        await self._among_queued(found, change.commit, paths, onto, main, ahead)
                        await self._among_landed(found, change.commit, paths, onto, main)
        return tuple(sorted(found)[:MOST_RIVALS])

    async def find_first(
        self, commit: str, conflicts: Sequence[str], onto: Merged, main: str
    ) -> tuple[int, ...]:
        """The rivals in the landing with which the conflict began. It halves, so it is quick among many."""
        landed = (await landings(self._mirror, main, commit, conflicts))[::-1]
        first, end = 0, len(landed)
        while first < end:
            if await self._clash(landed[middle := (first + end) // 2].commit, commit, onto):
                end = middle
            else:
                first = middle + 1
        found, approved = list[int](), [other.commit for each in landed[:first] for other in each.changes]
        for landing in landed[first : first + 1]:
            before = self._mirror.objects.parents_of(landing.commit)[0]
            for other in landing.changes:
                if await self._is_landed_rival(other, [before, *approved], commit, onto):
                    found.append(other.id)
                approved.append(other.commit)
        return tuple(found[:MOST_RIVALS])

    async def _among_queued(
        self,
        found: set[int],
        commit: str,
        paths: set[str],
        onto: Merged,
        main: Main,
        ahead: Sequence[Approval],
    ) -> None:
        folders, earlier = tuple(f"{path}/" for path in paths), [main.history]
        for other in ahead:
            sampled = len(other.paths) >= MOST_PATHS
            if sampled or any(path in paths or path.startswith(folders) for path in other.paths):
                if await self._is_rival(other.commit, earlier, commit, onto):
                    found.add(other.id)
                earlier.append(other.commit)

    async def _among_landed(
        self, found: set[int], commit: str, paths: set[str], onto: Merged, main: Main
    ) -> None:
        if not await self._clash(main.history, commit, onto):
            return
        landed = await landings(self._mirror, main.commit, commit, paths)
        # The oldest comes first. A squashed parent is in no later commit of main, so it is named beside main.
        approved = [other.commit for landing in reversed(landed) for other in landing.changes]
        for landing in landed:
            before = self._mirror.objects.parents_of(landing.commit)[0]
            for other in reversed(landing.changes):
                approved.pop()
                if await self._is_landed_rival(other, [before, *approved], commit, onto):
                    found.add(other.id)
            # Whatever clashed earlier has been undone.
            if not await self._clash(before, commit, onto):
                return

    async def _is_landed_rival(
        self, other: LandedChange, earlier: Sequence[str], commit: str, onto: Merged
    ) -> bool:
        is_rival = await self._is_rival(other.commit, earlier, commit, onto)
        return is_rival and bool(await self._on_record([other]))

    async def _is_rival(self, other: str, earlier: Sequence[str], commit: str, onto: Merged) -> bool:
        """`earlier` hold what came before `other`."""
        if (other, commit) not in self._verdicts:
            clash = await self._clash(other, commit, onto)
            if clash:
                bases = await self._mirror.git("merge-base", other, *filter(self._mirror.has, earlier))
                clash -= await self._clash(bases.decode().strip(), commit, onto)
            self._verdicts[other, commit] = bool(clash)
        return self._verdicts[other, commit]

    async def _clash(self, ours: str, commit: str, onto: Merged) -> frozenset[str]:
        if (ours, commit) not in self._clashes:
            # A trailer may name a commit that is gone, if main was copied from another repository.
            result = self._mirror.has(ours) and await self._merger.by_attributes_of(onto, ours, commit)
            paths = result.paths if isinstance(result, Conflicted) else ()
            # Git appends a side's name to a file that is in a directory's way.
            self._clashes[ours, commit] = frozenset(path.removesuffix(f"~{ours}") for path in paths)
        return self._clashes[ours, commit]
