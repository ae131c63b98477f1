"""Git's own merges, made by long-lived `git merge-tree --stdin` processes.

Git gets the `.gitattributes` that `git merge` would read in a clone. Those are the files in the work tree, so
they are our side's: a change's own take effect for the changes behind it. Git reads none in a bare
repository, so it runs in a work tree that holds only these files.
"""

import asyncio
import contextlib
import re
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from weakref import WeakValueDictionary, finalize

from tollgate.git.command import GitFailed, environment, git
from tollgate.git.merge.in_memory import ATTRIBUTES, FileMerge
from tollgate.git.merge.merge_process import Attempt, MergeProcess
from tollgate.git.merge.routine import differ_in_attributes
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.trees import EMPTY_TREE
from tollgate.runtime.folders import remove_folder

MOST_CONFLICTS = 100
LANES = 8
# Git reads the attribute files once, so a process serves one set of them.
MOST_IDLE = 12
# Git aborts on some tangles of renames, and would again at every retry.
_NEVER_MERGES = re.compile(r"unrelated histories|merge-ort\.c:\d+: ")
# Git also calls histories unrelated when a commit between them is missing.
_UNREADABLE = "Could not read"


class AttributeTree:
    """A folder with one set of attribute files. It is deleted once nothing holds this."""

    def __init__(self, scratch: Path) -> None:
        folder = Path(tempfile.mkdtemp(dir=scratch))
        finalize(self, remove_folder, folder)
        self.index, self.path = folder / "index", folder / "files"
        self.path.mkdir()


@dataclass(eq=False)
class Attributes:
    """Shared by futures that are known to have the same attribute files. Filled in when git needs them."""

    work_tree: AttributeTree | None = None


class AttributeFiles:
    """Writes the attribute files of a tree into a work tree, once for each distinct set of them."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._turn = asyncio.Lock()
        # The last tree that was looked at, and `MODE ID` for each of its files. The next is compared with it.
        self.tree, self._files = EMPTY_TREE, dict[bytes, bytes]()
        self._work_trees: WeakValueDictionary[bytes, AttributeTree] = WeakValueDictionary()

    def after(self, attributes: Attributes, old: str, new: str) -> Attributes:
        """Returns the attributes of the tree `new`, given those of `old`."""
        return Attributes() if differ_in_attributes(self._mirror.objects.read_tree, old, new) else attributes

    async def work_tree(self, attributes: Attributes, tree: str) -> AttributeTree:
        """`tree` has these `attributes`, and is on disk."""
        if not attributes.work_tree:
            async with self._turn:
                attributes.work_tree = attributes.work_tree or await self._check_out(await self._list(tree))
        return attributes.work_tree

    async def none(self) -> AttributeTree:
        return await self._check_out(b"")

    async def _list(self, tree: str) -> bytes:
        options = ("-r", "-z", "--no-renames", self.tree, tree, "--", f":(glob)**/{ATTRIBUTES.decode()}")
        fields = (await self._mirror.git("diff-tree", *options)).split(b"\0")[:-1]
        for summary, path in zip(fields[::2], fields[1::2], strict=True):
            _, mode, _, id, status = summary.split()
            if status == b"D":
                del self._files[path]
            else:
                self._files[path] = b"%s %s" % (mode, id)
        self.tree = tree
        return b"".join(b"%s\t%s\0" % (entry, path) for path, entry in sorted(self._files.items()))

    async def _check_out(self, listing: bytes) -> AttributeTree:
        if work_tree := self._work_trees.get(listing):
            return work_tree
        try:
            work_tree = AttributeTree(self._mirror.scratch)
        except OSError as error:
            raise GitFailed(f"can't write the attribute files: {error}") from None
        if listing:
            places = {"GIT_INDEX_FILE": str(work_tree.index), "GIT_WORK_TREE": str(work_tree.path)}
            git_dir, env = self._mirror.git_dir, environment({"core.fsync": "none"}) | places
            await git(git_dir, "update-index", "-z", "--index-info", stdin=listing, env=env)
            await git(git_dir, "checkout-index", "--all", env=env)
        self._work_trees[listing] = work_tree
        return work_tree


@dataclass(frozen=True)
class Conflicted:
    # Empty if git names none: main was rewritten and has no history in common, or git itself gave up.
    paths: tuple[str, ...]
    # All that it depends on, if nothing but edits of the same files stood in the way.
    files: tuple[FileMerge, ...] = field(default=(), compare=False)


class MergeProcesses:
    """Up to `LANES` merges run at once, each in a process of its own."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._lanes = asyncio.Semaphore(LANES)
        self._idle: list[MergeProcess] = []

    async def merge(self, ours: str, theirs: str, work_tree: AttributeTree) -> Attempt:
        """One failure may be a killed process. Two are the repository."""
        async with self._lanes:
            with contextlib.suppress(GitFailed):
                return await self._merge_trees(ours, theirs, work_tree)
            await self.close()
            try:
                return await self._merge_trees(ours, theirs, work_tree)
            except GitFailed:
                await self._mirror.maintenance.repair()
                raise

    async def close(self) -> None:
        """Ends the idle processes. A later merge starts another."""
        while self._idle:
            await self._idle.pop().stop()

    async def _merge_trees(self, onto: str, commit: str, work_tree: AttributeTree) -> Attempt:
        while len(self._idle) > MOST_IDLE or (self._idle and not self._idle[0].work_tree.exists()):
            await self._idle.pop(0).stop()
        process = next((each for each in reversed(self._idle) if each.work_tree == work_tree.path), None)
        try:
            if process:
                self._idle.remove(process)
            else:
                process = MergeProcess(self._mirror.git_dir, work_tree.path)
            attempt = await process.ask(onto, commit)
        except BaseException as error:
            if process:
                # Its next answer would be to the wrong question.
                await process.stop()
            said = str(error) if isinstance(error, GitFailed) else ""
            if _NEVER_MERGES.search(said) and _UNREADABLE not in said:
                return Attempt(False, "", ())
            if isinstance(error, OSError):
                raise GitFailed(f"can't merge {commit}: {str(error) or 'it took too long'}") from None
            raise
        if process.is_spent:
            await process.stop()
        else:
            self._idle.append(process)
        return attempt
