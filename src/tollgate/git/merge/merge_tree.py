"""Git's own merges, made by long-lived `git merge-tree --stdin` processes."""

import asyncio
import contextlib
import re
from dataclasses import dataclass, field

from tollgate.git.command import GitFailed
from tollgate.git.merge.attributes import WorkTree
from tollgate.git.merge.in_memory import FileMerge
from tollgate.git.merge.merge_process import Attempt, MergeProcess
from tollgate.git.mirror.mirror import Mirror

MOST_CONFLICTS = 100
LANES = 8
# Git reads the attribute files once, so a process serves one set of them.
MOST_IDLE = 12
# Git aborts on some tangles of renames, and would again at every retry.
_NEVER_MERGES = re.compile(r"unrelated histories|merge-ort\.c:\d+: ")
# Git also calls histories unrelated when a commit between them is missing.
_UNREADABLE = "Could not read"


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

    async def merge(self, ours: str, theirs: str, work_tree: WorkTree) -> Attempt:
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

    async def _merge_trees(self, onto: str, commit: str, work_tree: WorkTree) -> Attempt:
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
