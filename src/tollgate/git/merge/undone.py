"""Finds squashed work that a change is built on, and that would not be on main once it has landed.

A squashed commit counts as merged, so the change lands without it. Yet whoever compares the branch with main
is shown that work as part of it: all that lies between the real merge base and the gate's. So that work must
be seen to be there, line by line. The only excuse is a commit that moved the file or rewrote a line in place.
All else counts as undone, as does all that is past a limit. Once the branch has merged main, the bases agree.
"""

import os
from collections.abc import Collection, Set
from functools import reduce
from itertools import product

from tollgate.base.wording import listed
from tollgate.git.merge.blind_merges import BlindMerges
from tollgate.git.merge.conflicts import touching
from tollgate.git.merge.folders import Folders, is_folder
from tollgate.git.merge.line_diffs import Versions
from tollgate.git.merge.merge_base import MergeBases
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.merge.moves import renames_between
from tollgate.git.merge.rewrites import Fate, fates, traces
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.trees import ABSENT, Entry, differences
from tollgate.runtime.turns import Turns

# For one change: the files of that work that others have edited, and the comparisons that may excuse them.
MOST_FILES = 2000
MOST_STEPS = 200
REMEMBERED = 100
# Even the longest then fit on a command line.
PATHS_A_COMMAND = 400

# By path.
Files = dict[bytes, Versions]
_NO_PATHS: Set[bytes] = frozenset()


class UndoneWork:
    def __init__(self, mirror: Mirror, merger: Merger) -> None:
        self._mirror, self._merger, self._objects = mirror, merger, mirror.objects
        self._real, self._blind = MergeBases(mirror), BlindMerges(mirror, merger)
        self._found: dict[tuple[object, ...], Files] = {}

    async def objection(
        self,
        commit: str,
        forks: Set[str],
        main: Main,
        onto: Merged | None = None,
        ahead: Set[str] = frozenset(),
    ) -> str | None:
        """What to tell the author, if `commit` must not be merged into `onto`, or else into main.

        `forks` are the commits from which its own hang, and `ahead` those of them that queued changes bring.
        """
        unsquashed = frozenset() if self._mirror.repo.merge_method == "squash" else ahead
        if main.history == main.commit and ahead == unsquashed:
            return None
        await self._real.follow(main.commit)
        if paths := await self._merged_blindly(commit, forks, main, onto, ahead, unsquashed):
            return _advice_after_merge(paths, self._mirror.repo.branch)
        if all(self._real.is_recent(fork, main.commit) for fork in forks - unsquashed):
            return None
        onto = onto or self._merger.start_from(main.history)
        if (undone := self._found.get(key := (frozenset(forks), main.history, onto.heads))) is None:
            undone, merged_from = {}, await self._merger.fork_of(commit, main.history, ahead)
            if self._objects.tree_of(merged_from) != onto.tree:
                shown_from = await self._merger.fork_of(commit, main.commit, unsquashed)
                undone = await self._undone(forks, shown_from, merged_from, onto, main)
            self._found = (self._found if len(self._found) < REMEMBERED else {}) | {key: undone}
        if 0 < len(undone) <= MOST_FILES:
            undone = await self._left_by(commit, forks, undone)
        return _advice(undone, self._mirror.repo.branch) if undone else None

    async def _merged_blindly(
        self,
        commit: str,
        forks: Set[str],
        main: Main,
        onto: Merged | None,
        ahead: Set[str],
        unsquashed: Set[str],
    ) -> Set[bytes]:
        """Only a branch that has merged something hangs from several commits."""
        if len(forks) < 2 or main.history == main.commit:
            return _NO_PATHS
        merged_from = await self._merger.fork_of(commit, main.history, ahead)
        if self._real.is_recent(merged_from, main.commit):
            return _NO_PATHS
        bases = await self._merger.fork_of(commit, main.commit, unsquashed), merged_from
        self._merger.save(onto := onto or self._merger.start_from(main.history))
        return await self._blind.edits(commit, forks, main.history, onto.tree, bases)

    async def _left_by(self, commit: str, forks: Set[str], undone: Files) -> Files:
        """The change may have taken that work back itself, or have come to the same file as main."""
        own = _files_in(self._mirror, commit)
        moved = {path for fork in forks for path in await renames_between(self._mirror, fork, commit)}
        return {
            path: file
            for path, file in undone.items()
            if path in moved
            or _file(own.entry(path)) not in (file.later, file.before if file.before.id else None)
        }

    async def _undone(
        self, forks: Set[str], shown_from: str, merged_from: str, onto: Merged, main: Main
    ) -> Files:
        files, deleted = await self._edited_since(shown_from, merged_from, onto)
        if len(files) > MOST_FILES or not (files or deleted):
            return files
        moves = await renames_between(self._mirror, shown_from, merged_from)
        # A file that the work has deleted may have come back, and then been moved.
        for path in await self._added_again(deleted.keys() - moves.keys(), shown_from, onto, main):
            files[path] = deleted[path]._replace(later=deleted[path].before)
        # A file that the work has moved is compared with what it was under its old name.
        work, first = dict(files), _files_in(self._mirror, shown_from)
        for old, new in moves.items():
            if new in files:
                work[new] = files[new]._replace(before=first.entry(old))
        found = dict(zip(work, await fates(self._mirror, list(work.values())), strict=True))
        missing = {path: file for path, file in files.items() if found[path] is not Fate.KEPT}
        for path in await self._settled_by_git(missing, shown_from, merged_from, onto) if missing else ():
            if found[path] is not Fate.BACK:
                del missing[path]
        if not 0 < len(missing) <= MOST_STEPS or not (futures := await self._futures(onto, main, missing)):
            return missing
        tip = main.commit
        for future in futures:
            tip = self._objects.write_speculative(future.tree, [tip])
        excuses = _Excuses(self._mirror, forks, shown_from, tip)
        return {path: file for path, file in missing.items() if not await excuses.has_one(path, work[path])}

    async def _edited_since(self, shown_from: str, merged_from: str, onto: Merged) -> tuple[Files, Files]:
        """The files of the work that `onto` has in another form, and those that both lack.

        It stops at one more than `MOST_FILES` of the former.
        """
        self._merger.save(onto)
        now = Folders(self._objects, bytes.fromhex(onto.tree))
        files, deleted, turns = Files(), Files(), Turns()
        trees = (bytes.fromhex(self._objects.tree_of(each)) for each in (shown_from, merged_from))
        for path, _, old, new in differences(self._objects.read_tree, *trees):
            file = Versions(_file(old), _file(new), _file(now.entry(path)))
            if file.before != file.edited != file.later:
                files[path] = file
            elif file.before.id and not file.edited.id:
                deleted[path] = file
            if len(files) > MOST_FILES:
                break
            await turns.take()
        return files, deleted

    async def _added_again(self, paths: Set[bytes], since: str, onto: Merged, main: Main) -> set[bytes]:
        if not paths:
            return set()
        between = self._mirror.ancestry.between
        queued = await between(onto.heads, [main.history])
        commits = [*await between([main.commit], [since]), *queued]
        additions = await self._by_commit(commits, paths, "A")
        if not (added := set[bytes]().union(*additions.values())):
            return added
        # Against its old side a merge of main adds every newer file, so a merge must follow the removal.
        # So must any commit, if the files are too many to trace.
        plain = (paths for commit, paths in additions.items() if len(self._objects.parents_of(commit)) < 2)
        if len(back := set[bytes]().union(*plain)) > MOST_STEPS // 2:
            back.clear()
        graph = await between([main.commit, *queued], [since])
        removals = await self._by_commit([*graph], added, "D")
        # By commit: the paths that it or its ancestors have removed. Most share their parent's set.
        removed, turns = dict[str, Set[bytes]](), Turns()
        for commit, parents in reversed(graph.items()):
            earlier = reduce(_union, (removed[each] for each in parents if each in removed), _NO_PATHS)
            back |= earlier & additions.get(commit, _NO_PATHS)
            removed[commit] = _union(earlier, removals.get(commit, _NO_PATHS))
            await turns.take()
        return back

    async def _by_commit(self, commits: list[str], paths: Set[bytes], status: str) -> dict[str, set[bytes]]:
        """Those of `paths` that have this status in a commit's diff with any of its parents."""
        options = "--stdin", "-r", "-m", "-z", "--name-only", f"--diff-filter={status}"
        asked = "".join(f"{commit}\n" for commit in commits).encode()
        names = [f":(literal){os.fsdecode(path)}" for path in paths]
        by_commit = {commit.encode(): set[bytes]() for commit in commits}
        for first in range(0, len(names), PATHS_A_COMMAND):
            some, found = names[first : first + PATHS_A_COMMAND], set[bytes]()
            output = await self._mirror.git("diff-tree", *options, "--", *some, stdin=asked)
            # Each commit is followed by its paths.
            for word in output.split(b"\0"):
                found = by_commit.get(word, found)
                found.update({word} & paths)
        return {commit.decode(): found for commit, found in by_commit.items() if found}

    async def _settled_by_git(
        self, files: Files, shown_from: str, merged_from: str, onto: Merged
    ) -> list[bytes]:
        """A file has all of the work if git merges that into it again without any effect."""
        write, tree_of = self._objects.write_speculative, self._objects.tree_of
        base = [write(tree_of(shown_from), [])]
        again = await self._merger.without_attributes(
            write(onto.tree, base), write(tree_of(merged_from), base)
        )
        if not again.tree:
            return []
        merged, conflicts = Folders(self._objects, bytes.fromhex(again.tree)), set(again.conflicts)
        return [
            path
            for path, file in files.items()
            if file.edited.id and file.later.id and merged.entry(path) == file.later
            if path.decode(errors="replace") not in conflicts
        ]

    async def _futures(self, onto: Merged, main: Main, paths: Collection[bytes]) -> list[Merged]:
        """Main after each queued change that touches `paths`, and then `onto`. Empty if that fails."""
        graph = await self._mirror.ancestry.between(onto.heads, [main.history])
        steps = [(commit, parent) for commit, parents in graph.items() for parent in parents]
        edits = set(await touching(self._mirror, steps, list(map(os.fsdecode, paths))))
        # The first head is a value of main, or else stands for all the heads before the second.
        heads, futures = list(onto.heads), [self._merger.start_from(main.history)]
        while heads[0] in graph:
            heads[:1] = graph.pop(heads[0])
        for commit in heads:
            if not edits.isdisjoint(_take_ancestors(graph, commit)):
                future = await self._merger.merge(futures[-1], commit)
                if not isinstance(future, Merged) or len(futures) > MOST_STEPS:
                    return []
                self._merger.save(future)
                futures.append(future)
        return [*futures, onto]


class _Excuses:
    """Looks at the commits that have changed a file, from `tip` back to the last that has the work whole."""

    def __init__(self, mirror: Mirror, forks: Set[str], since: str, tip: str) -> None:
        self._mirror, self._forks, self._since, self._tip = mirror, forks, since, tip
        self._steps_left = MOST_STEPS

    async def has_one(self, path: bytes, work: Versions) -> bool:
        if not work.edited.id:
            left = await self._after_moves(path, work._replace(later=self._file_in(self._tip, path)))
            return not left and self._steps_left >= 0
        if not (found := await self._after_moves(path, work)):
            return False
        path_now, work = found
        if path_now != path and await self._is_whole(work, work.later):
            return True
        if not await self._at_most_rewrites(work) or (steps := await self._steps_at(path_now, work)) is None:
            return False
        # A line that is back as an earlier commit of the branch had it is not rewritten either.
        commits = await self._edits_of(path, self._forks)
        drafts = {work.before, *(self._file_in(commit, path) for commit in commits)} - {work.edited}
        # An undoing and a later edit of the same lines, taken together, look like a rewriting.
        for draft, (old, new) in product(drafts, {(work.edited, work.later), *steps}):
            if not await self._at_most_rewrites(Versions(draft, old, new)):
                return False
        return len(commits) <= MOST_STEPS

    async def _after_moves(self, path: bytes, work: Versions) -> tuple[bytes, Versions] | None:
        while not work.later.id and self._take_step():
            if not (path := await self._moved_to(path)):
                return None
            work = work._replace(later=self._file_in(self._tip, path))
        return (path, work) if work.later.id else None

    async def _moved_to(self, path: bytes) -> bytes:
        """Only the commit that removed it can have moved it. A look-alike may have come at another time."""
        removal = next(iter(await self._edits_of(path, [self._tip])), self._tip)
        parents = self._mirror.objects.parents_of(removal)
        names = [(await renames_between(self._mirror, parent, removal)).get(path) for parent in parents]
        return next(filter(None, names), b"")

    async def _steps_at(self, path: bytes, work: Versions) -> set[tuple[Entry, Entry]] | None:
        """The file before and after each commit that edited it at the work's lines.

        None if they are too many, or if the file has never had the work whole since it came to `path`.
        """
        commits, steps = await self._edits_of(path, [self._tip]), set[tuple[Entry, Entry]]()
        wanted = set(list(commits)[:1])
        for commit, earlier in commits.items():
            if commit not in wanted or await self._is_whole(work, new := self._file_in(commit, path)):
                continue
            olds = {self._file_in(parent, path) for parent in self._mirror.objects.parents_of(commit)}
            if olds == {ABSENT} or not self._take_step():
                return None
            for old in olds:
                was, now = await traces(self._mirror, [work._replace(later=each) for each in (old, new)])
                if was != now:
                    steps.add((old, new))
            wanted.update(earlier)
        return steps if len(commits) <= MOST_STEPS or wanted <= commits.keys() else None

    async def _edits_of(self, path: bytes, tips: Collection[str]) -> dict[str, list[str]]:
        """One more than `MOST_STEPS` at most."""
        return await self._mirror.ancestry.edits_of(os.fsdecode(path), tips, self._since, MOST_STEPS + 1)

    async def _is_whole(self, work: Versions, later: Entry) -> bool:
        return await fates(self._mirror, [work._replace(later=later)]) == [Fate.KEPT]

    async def _at_most_rewrites(self, edit: Versions) -> bool:
        return self._take_step() and (await fates(self._mirror, [edit]))[0] in (Fate.KEPT, Fate.REWRITTEN)

    def _take_step(self) -> bool:
        self._steps_left -= 1
        return self._steps_left >= 0

    def _file_in(self, commit: str, path: bytes) -> Entry:
        return _file(_files_in(self._mirror, commit).entry(path))


def _union(one: Set[bytes], other: Set[bytes]) -> Set[bytes]:
    """Either of them itself, if it holds the other."""
    return one if one is other or one >= other else other if other >= one else one | other


def _take_ancestors(graph: dict[str, list[str]], commit: str) -> set[str]:
    """With itself. They are removed from `graph`."""
    taken, pending = set[str](), [commit]
    while pending:
        if (each := pending.pop()) in graph:
            taken.add(each)
            pending += graph.pop(each)
    return taken


def _files_in(mirror: Mirror, commit: str) -> Folders:
    return Folders(mirror.objects, bytes.fromhex(mirror.objects.tree_of(commit)))


def _file(entry: Entry) -> Entry:
    return ABSENT if is_folder(entry) else entry


def _names(paths: Collection[bytes]) -> str:
    return listed([path.decode(errors="replace")[:200] for path in sorted(paths)])


def _advice_after_merge(paths: Collection[bytes], branch: str) -> str:
    return (
        f"it merged {branch} when only part of its stack had been squashed, and that merge may have undone"
        f" edits to {_names(paths)}: once its parents have landed, merge {branch} into the branch again,"
        " check the result, and approve that commit"
    )


def _advice(paths: Collection[bytes], branch: str) -> str:
    names = _names(paths)
    return (
        f"it holds work that was squashed into {branch}, whose edits to {names} have been undone since, or"
        f" changed too much to tell, and would not land again: merge {branch} into the branch, check the"
        " result, and approve that commit"
    )
