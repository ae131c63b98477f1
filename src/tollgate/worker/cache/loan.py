"""The packs that one checkout borrows from its machine's cache.

They are hard links, so a job keeps its objects however long it runs, whatever the cache joins or drops.
"""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from tollgate.git.command import GitFailed, environment, git
from tollgate.worker.cache.folder import PackFolder
from tollgate.worker.cache.repository import SharedRepository


class Loan:
    """`folder` is a git object directory. `needed` are the trees and commits that must be complete in it."""

    def __init__(self, folder: Path, lenders: Sequence[SharedRepository], needed: Sequence[str]) -> None:
        self.folder = folder
        self.git_dir = lenders[0].git_dir
        self._packs = PackFolder(folder / "pack")
        self._lenders = {lender: lender.generation for lender in lenders}
        self.needed = list(needed)

    def environment(self) -> dict[str, str]:
        """For a git in `git_dir` that sees only the borrowed objects."""
        return environment() | {"GIT_OBJECT_DIRECTORY": str(self.folder)}

    def take(self) -> None:
        self._packs.mirror([lender.packs for lender in self._lenders])

    async def heal(self, *, wrong_content: bool = False) -> bool:
        """Reads every byte. If there is damage, or `wrong_content`, empties the lenders and returns True."""
        sealed = await asyncio.to_thread(self._packs.intact)
        if sealed and not wrong_content and await self._complete():
            return False
        for lender, generation in self._lenders.items():
            await lender.discard(generation, doubt_leader=sealed)
        return True

    async def _complete(self) -> bool:
        trees = [f"{oid}^{{tree}}" for oid in self.needed]
        try:
            await git(self.git_dir, "rev-list", "--objects", "--quiet", *trees, env=self.environment())
        except GitFailed:
            return False
        return True
