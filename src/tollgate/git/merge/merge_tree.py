"""Git's own merges, made by long-lived `git merge-tree --stdin` processes."""

import asyncio
import contextlib
import os
import re
import select
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from tollgate.git.command import GitFailed, environment, kill, summarize
from tollgate.git.merge.attributes import WorkTree
from tollgate.git.mirror.mirror import Mirror

MOST_CONFLICTS = 100
MOST_ANSWER_BYTES = 2**26
MERGE_SECONDS = 300.0
# The event loop stands still for an answer this long. A chain's merges are in series, most take 2 ms, and a
# busy loop would add 100 ms to each.
STANDSTILL_SECONDS = 0.008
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

    async def ask(self, onto: str, commit: str) -> list[str]:
        """Returns 1 if the merge is clean, then its tree, then the paths that conflict."""
        assert self._git.stdin and self._git.stdout
        self.merges += 1
        self._git.stdin.write(f"{onto} {commit}\n".encode())
        answer, pipe, poll = bytearray(), self._git.stdout.fileno(), select.poll()
        poll.register(pipe, select.POLLIN)
        give_way_at = time.monotonic() + STANDSTILL_SECONDS
        while not answer.endswith(b"\0\0"):
            while not poll.poll(1000 * max(0.0, give_way_at - time.monotonic())):
                await _readable(pipe)
            if not (part := os.read(pipe, 2**16)) or len(answer) > MOST_ANSWER_BYTES:
                self._complaints.seek(0)
                raise GitFailed(f"can't merge {commit}: {summarize(self._complaints.read()[-1000:])}")
            answer += part
        return answer[:-2].decode(errors="replace").split("\0")

    async def stop(self) -> None:
        assert self._git.stdin and self._git.stdout
        kill(self._git)
        self._git.stdin.close()
        self._git.stdout.close()
        self._complaints.close()
        await asyncio.to_thread(self._git.wait)


async def _readable(pipe: int) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(pipe, is_readable.set)
    try:
        async with asyncio.timeout(MERGE_SECONDS):
            await is_readable.wait()
    finally:
        loop.remove_reader(pipe)
