"""One long-lived `git merge-tree --stdin`."""

import asyncio
import os
import select
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from tollgate.git.command import GitFailed, environment, kill, summarize

MOST_ANSWER_BYTES = 2**26
MERGE_SECONDS = 300.0
# The event loop stands still for an answer this long. A chain's merges are in series, most take 2 ms, and a
# busy loop would add 100 ms to each.
STANDSTILL_SECONDS = 0.008
# Git keeps every object that it has parsed.
MERGES_PER_PROCESS = 5000


class Attempt(NamedTuple):
    is_clean: bool
    # The tree has conflict markers in the files of `conflicts`. Empty if git gave up.
    tree: str
    conflicts: tuple[str, ...]


class MergeProcess:
    def __init__(self, git_dir: Path, work_tree: Path) -> None:
        # Git flushes after each answer only from version 2.49.
        unbuffered = ["stdbuf", "-o0"] if shutil.which("stdbuf") else []
        options = ["--stdin", "--name-only", "--no-messages"]
        self._complaints = tempfile.TemporaryFile(dir=git_dir)  # noqa: SIM115
        self.work_tree, self._merges = work_tree, 0
        self._git = subprocess.Popen(
            [*unbuffered, "git", f"--git-dir={git_dir}", "--work-tree=.", "merge-tree", *options],
            cwd=work_tree,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._complaints,
            bufsize=0,
            env=environment({"core.fsync": "none", "core.looseCompression": "0"}),
            start_new_session=True,
        )

    @property
    def is_spent(self) -> bool:
        return self._merges >= MERGES_PER_PROCESS

    async def ask(self, onto: str, commit: str) -> Attempt:
        assert self._git.stdin and self._git.stdout
        self._merges += 1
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
        clean, tree, *paths = answer[:-2].decode(errors="replace").split("\0")
        return Attempt(clean == "1", tree, tuple(paths))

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
