"""Writes only what a tree has that a shared checkout lacks. An overlay later shows the two as one."""

import contextlib
import os
import pwd
import shutil
import stat
from functools import partial
from pathlib import Path
from typing import NamedTuple

from tollgate.git.trees import SUBMODULE, Entry
from tollgate.packs.faults import MachineFault
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.cache.loan import Loan
from tollgate.worker.checkout.clean import Folder, Plan
from tollgate.worker.checkout.recursion import Recursive, run_recursive
from tollgate.worker.checkout.threads import to_the_end
from tollgate.worker.checkout.trees import Trees
from tollgate.worker.checkout.verify import Verification
from tollgate.worker.checkout.worktree import Memory, WorkTree

# A shared checkout serves trees that differ from it in so many files, or else in a twentieth of them.
LEAST_ROOM = 2000
INDEX_BYTES_PER_FILE_OF_ROOM = 2000
_REMOVED = Entry(0, bytes(20))


class Misfit(MachineFault):
    """The tree can't be written over this shared checkout."""


class Lower(NamedTuple):
    """One repository of a shared checkout."""

    memory: Memory
    index_file: Path
    # The folder of its loan.
    objects: Path


class _Difference:
    def __init__(self, old: Trees, new: Trees, room: int) -> None:
        self._old, self._new, self._room = old, new, room
        # The files to write, by the id that `walk` gives their folder.
        self.files: dict[bytes | None, dict[str, Entry]] = {}
        # By path, with parents first.
        self.folders: list[str] = []
        self.hidden: list[str] = []
        self.removed: list[str] = []
        self.added: dict[str, Entry] = {}

    def walk(self, old: Folder, new: Folder, path: str) -> Recursive[Folder]:
        """Returns the part of `new` that must be written."""
        before, after = _leaves(self._old, old), _leaves(self._new, new)
        changed = dict(after.items() - before.items())
        self.added |= {path + name: entry for name, entry in changed.items()}
        self.removed += (path + name for name in before.keys() - after.keys())
        if len(self.added) + len(self.removed) > self._room:
            raise Misfit("too many files differ from the shared checkout")
        part = Folder(os.fsencode(f"/{path}") if new.id else None)
        if part.id:
            self.files[part.id] = changed
            self.hidden += (path + name for name in {*before, *old.folders} - {*after, *new.folders})
        for name in old.folders.keys() | new.folders.keys():
            was, now = old.folders.get(name, Folder()), new.folders.get(name, Folder())
            if name not in new.folders:
                yield self.walk(was, now, f"{path}{name}/")
            # Each submodule gets a new `.git`, and so needs its folder.
            elif was.id != now.id or now.submodules or not now.id:
                self.folders.append(path + name)
                part.folders[name] = yield self.walk(was, now, f"{path}{name}/")
        return part


def _leaves(trees: Trees, folder: Folder) -> dict[str, Entry]:
    return {name: entry for name, entry in trees.entries(folder.id).items() if entry.mode != stat.S_IFDIR}


class UpperTree(WorkTree):
    """It starts empty each time, so nothing that a job left has to be found."""

    def __init__(
        self,
        lower: Lower,
        cache: ObjectCache,
        path: Path,
        state: Path,
        memory: Memory,
        account: pwd.struct_passwd | None,
        lock: int,
    ) -> None:
        super().__init__(path, state, memory, account, lock)
        self.lower, self._old_loan = lower, Loan(lower.objects, [cache], ())

    async def write(self, trees: Trees, tree: bytes, root: int) -> tuple[Folder, dict[str, bytes]]:
        whole, part, difference = await to_the_end(partial(self._begin, trees, tree, root))
        entries = [*((path, _REMOVED) for path in difference.removed), *difference.added.items()]
        if rows := "".join(f"{mode:o} {id.hex()}\t{path}\0" for path, (mode, id) in entries):
            await self.git("update-index", "-z", "--index-info", stdin=os.fsencode(rows))
        if files := "".join(
            f"{path}\0" for path, entry in difference.added.items() if entry.mode != SUBMODULE
        ):
            await self.git("checkout-index", "--index", "-z", "--stdin", stdin=os.fsencode(files))
        verification = Verification(difference.files.__getitem__, root, 0)
        await to_the_end(partial(run_recursive, verification.walk(part)))
        await verification.check_conversions(self.git)
        for path in difference.hidden:
            # To an overlay, this device means that the lower entry is gone.
            os.mknod(path, stat.S_IFCHR, 0, dir_fd=root)
        self.memory.lfs_pointers = dict(self.lower.memory.lfs_pointers)
        return whole, verification.pointers

    def _begin(self, trees: Trees, tree: bytes, root: int) -> tuple[Folder, Folder, _Difference]:
        old, index, plan = self.lower.memory.root, self.lower.index_file, Plan(trees)
        assert old and old.id, "a shared checkout is complete"
        new = plan.of(old, tree)
        with contextlib.closing(Trees(self._old_loan)) as old_trees:
            is_declared_alike = old_trees.entry_at(old.id, ".gitmodules") == trees.entry_at(
                tree, ".gitmodules"
            )
            if (
                plan.attributes_changed
                or old.submodules.keys() != new.submodules.keys()
                or not is_declared_alike
            ):
                raise Misfit("its attributes or submodules differ from the shared checkout")
            room = max(LEAST_ROOM, index.stat().st_size // INDEX_BYTES_PER_FILE_OF_ROOM)
            difference = _Difference(old_trees, trees, room)
            part = run_recursive(difference.walk(old, new, ""))
        for path in difference.folders:
            os.mkdir(path, dir_fd=root)
            self.give_away(self.path / path)
        self.give_away(self.git_dir)
        self.give_away(Path(shutil.copyfile(index, self.index)))
        return new, part, difference

    def hand_over(self, root: int) -> None:
        self._move_git_dir_in()
