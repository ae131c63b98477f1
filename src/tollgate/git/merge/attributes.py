"""Gives git the `.gitattributes` that `git merge` would read in a clone.

Those are the files in the work tree, so they are our side's: a change's own take effect for the changes
behind it. Git reads none in a bare repository, so it runs in a work tree that holds only these files.
"""

import asyncio
import tempfile
from dataclasses import dataclass
from pathlib import Path
from weakref import WeakValueDictionary, finalize

from tollgate.git.command import GitFailed, environment, git
from tollgate.git.merge.in_memory import ATTRIBUTES
from tollgate.git.merge.routine import differ_in_attributes
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.folders import remove_folder

_EMPTY_TREE = "4b825dc642cb6eb9a060e54bf8d69288fbee4904"


class WorkTree:
    """A folder with one set of attribute files. It is deleted once nothing holds this."""

    def __init__(self, scratch: Path) -> None:
        folder = Path(tempfile.mkdtemp(dir=scratch))
        finalize(self, remove_folder, folder)
        self.index, self.path = folder / "index", folder / "files"
        self.path.mkdir()


@dataclass(eq=False)
class Attributes:
    """Shared by futures that are known to have the same attribute files. Filled in when git needs them."""

    work_tree: WorkTree | None = None


class AttributeFiles:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._turn = asyncio.Lock()
        # The last tree that was looked at, and `MODE ID` for each of its files. The next is compared with it.
        self.tree, self._files = _EMPTY_TREE, dict[bytes, bytes]()
        self._work_trees: WeakValueDictionary[bytes, WorkTree] = WeakValueDictionary()

    def after(self, attributes: Attributes, old: str, new: str) -> Attributes:
        """Those of the tree `new`, given those of `old`."""
        return Attributes() if differ_in_attributes(self._mirror.objects.read_tree, old, new) else attributes

    async def work_tree(self, attributes: Attributes, tree: str) -> WorkTree:
        """`tree` has these `attributes`, and is on disk."""
        if not attributes.work_tree:
            async with self._turn:
                attributes.work_tree = attributes.work_tree or await self._check_out(await self._list(tree))
        return attributes.work_tree

    async def none(self) -> WorkTree:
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

    async def _check_out(self, listing: bytes) -> WorkTree:
        if work_tree := self._work_trees.get(listing):
            return work_tree
        try:
            work_tree = WorkTree(self._mirror.scratch)
        except OSError as error:
            raise GitFailed(f"can't write the attribute files: {error}") from None
        if listing:
            places = {"GIT_INDEX_FILE": str(work_tree.index), "GIT_WORK_TREE": str(work_tree.path)}
            git_dir, env = self._mirror.git_dir, environment({"core.fsync": "none"}) | places
            await git(git_dir, "update-index", "-z", "--index-info", stdin=listing, env=env)
            await git(git_dir, "checkout-index", "--all", env=env)
        self._work_trees[listing] = work_tree
        return work_tree
