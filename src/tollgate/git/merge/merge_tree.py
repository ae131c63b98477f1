"""Git's own merges, made by long-lived `git merge-tree --stdin` processes."""

import asyncio
import contextlib
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from tollgate.git.command import GitFailed, environment, kill, summarize
from tollgate.git.merge.attributes import WorkTree
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.pipes import for_transport

MOST_CONFLICTS = 100
MERGE_SECONDS = 300.0
# Git keeps every object that it has parsed.
MERGES_PER_PROCESS = 5000
LANES = 8
# Git reads the attribute files once, so a process serves one set of them.
MOST_IDLE = 12
# Git aborts on some tangles of renames, and would again at every retry.
_NEVER_MERGES = re.compile(r"unrelated histories|merge-ort\.c:\d+: ")
# Git also calls histories unrelated when a commit between them is missing.
_UNREADABLE = "Could not read"


class Conflicted(Struct, frozen=True):
    # Empty if git names none: main was rewritten and has no history in common, or git itself gave up.
    paths: tuple[str, ...]


class Attempt(NamedTuple):
    is_clean: bool
    # With markers in the `conflicts`. Empty if git gave up.
    tree: str
    conflicts: tuple[str, ...]


class MergeProcesses:
    """Up to `LANES` merges run at once, each in a process of its own."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._lanes = asyncio.Semaphore(LANES)
        self._idle: list[_MergeTree] = []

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
        while len(self._idle) > MOST_IDLE or (self._idle and not self._idle[0].work_tree.path.exists()):
            await self._idle.pop(0).stop()
        process = next((each for each in reversed(self._idle) if each.work_tree is work_tree), None)
        try:
            if process:
                self._idle.remove(process)
            else:
                process = _MergeTree(self._mirror.git_dir, work_tree)
            clean, tree, *paths = await process.ask(onto, commit)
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
        if process.merges < MERGES_PER_PROCESS:
            self._idle.append(process)
        else:
            await process.stop()
        return Attempt(clean == "1", tree, tuple(paths))


class _MergeTree:
    def __init__(self, git_dir: Path, work_tree: WorkTree) -> None:
        # Git flushes after each answer only from version 2.49.
        unbuffered = ["stdbuf", "-o0"] if shutil.which("stdbuf") else []
        options = ["--stdin", "--name-only", "--no-messages"]
        self._complaints = tempfile.TemporaryFile(dir=git_dir)  # noqa: SIM115
        self.work_tree, self.merges = work_tree, 0
        self._git = subprocess.Popen(
            [*unbuffered, "git", f"--git-dir={git_dir}", "--work-tree=.", "merge-tree", *options],
            cwd=work_tree.path,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._complaints,
            bufsize=0,
            env=environment({"core.fsync": "none", "core.looseCompression": "0"}),
            start_new_session=True,
        )
        self._answers = asyncio.StreamReader(limit=2**26)
        self._pipe: asyncio.ReadTransport | None = None

    async def ask(self, onto: str, commit: str) -> list[str]:
        """Returns 1 if the merge is clean, then its tree, then the paths that conflict."""
        assert self._git.stdin and self._git.stdout
        if not self._pipe:
            protocol = asyncio.StreamReaderProtocol(self._answers)
            self._pipe, _ = await asyncio.get_running_loop().connect_read_pipe(
                lambda: protocol, for_transport(os.dup(self._git.stdout.fileno()), "r")
            )
        self.merges += 1
        self._git.stdin.write(f"{onto} {commit}\n".encode())
        try:
            async with asyncio.timeout(MERGE_SECONDS):
                answer = await self._answers.readuntil(b"\0\0")
        except (asyncio.IncompleteReadError, asyncio.LimitOverrunError):
            self._complaints.seek(0)
            raise GitFailed(f"can't merge {commit}: {summarize(self._complaints.read()[-1000:])}") from None
        return answer[:-2].decode(errors="replace").split("\0")

    async def stop(self) -> None:
        assert self._git.stdin and self._git.stdout
        kill(self._git)
        if self._pipe:
            self._pipe.close()
        self._git.stdin.close()
        self._git.stdout.close()
        self._complaints.close()
        await asyncio.to_thread(self._git.wait)
