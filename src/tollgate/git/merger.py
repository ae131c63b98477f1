"""Speculative merges, made by long-lived `git merge-tree --stdin` processes."""

import asyncio
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from tollgate.git.command import GitFailed, environment, kill, summarize
from tollgate.git.mirror import Mirror

MOST_CONFLICTS = 100
MERGE_SECONDS = 300.0
# Git keeps every object that it has parsed.
MERGES_PER_PROCESS = 5000
REMEMBERED = 50_000
LANES = 4


class Merged(Struct, frozen=True):
    commit: str
    tree: str


class Conflicted(Struct, frozen=True):
    # Empty if the two have no history in common, because main was rewritten.
    paths: tuple[str, ...]


class _Known(NamedTuple):
    tree: str
    # A `Main.history` among its ancestors.
    anchor: str | None


class Merger:
    """Up to `LANES` merges run at once, each in a process of its own."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._lanes = asyncio.Semaphore(LANES)
        self._idle: list[_MergeTree] = []
        self._generation = mirror.generation
        # Recent results, and approved commits that are in the mirror. Both save look-ups on the event loop.
        self._results: dict[str, _Known] = {}
        self._present: set[str] = set()

    async def merge(self, onto: str, commit: str, anchor: str | None = None) -> Merged | Conflicted:
        """Merges the approved `commit` into `onto`, which is `Main.history` or an earlier result.

        `anchor` is the present `Main.history`. All of it must be in `onto`'s tree already. Making it
        an ancestor gives the right merge base to a change that was written on top of a landing.
        """
        objects, generation = self._mirror.objects, self._mirror.generation
        if self._generation != generation or len(self._results) > REMEMBERED:
            self._generation, self._results, self._present = generation, {}, set()
        if commit not in self._present:
            await self._mirror.require([commit])
            self._present.add(commit)
        if onto not in self._results:
            if not self._mirror.has(onto):
                raise GitFailed(f"the mirror no longer has the merge {onto}")
            self._results[onto] = _Known(objects.tree_of(onto), onto)
        if anchor and anchor != self._results[onto].anchor:
            onto = objects.write_speculative(self._results[onto].tree, [onto, anchor])
        async with self._lanes:
            try:
                result = await self._merge_trees(onto, commit)
            except GitFailed:
                # Once may be a killed process. Twice is the repository.
                await self.close()
                try:
                    result = await self._merge_trees(onto, commit)
                except GitFailed:
                    await self._mirror.repair()
                    raise
        if generation != self._mirror.generation:
            raise GitFailed("the mirror dropped its merges during this one")
        if isinstance(result, Conflicted):
            return result
        merged = objects.write_speculative(result, [onto, commit])
        self._results[merged] = _Known(result, anchor)
        return Merged(merged, result)

    async def close(self) -> None:
        """Ends the idle processes. A later merge starts another."""
        while self._idle:
            await self._idle.pop().stop()

    async def _merge_trees(self, onto: str, commit: str) -> str | Conflicted:
        while self._idle and self._idle[-1].spent(self._mirror.generation):
            await self._idle.pop().stop()
        process = None
        try:
            process = (
                self._idle.pop() if self._idle else _MergeTree(self._mirror.git_dir, self._mirror.generation)
            )
            clean, tree, *paths = await process.ask(onto, commit)
        except BaseException as error:
            if process:
                # Its next answer would be to the wrong question.
                await process.stop()
            if isinstance(error, GitFailed) and "unrelated histories" in str(error):
                return Conflicted(())
            if isinstance(error, OSError):
                raise GitFailed(f"can't merge {commit}: {str(error) or 'it took too long'}") from None
            raise
        self._idle.append(process)
        return tree if clean == "1" else Conflicted(tuple(paths[:MOST_CONFLICTS]))


class _MergeTree:
    def __init__(self, git_dir: Path, generation: int) -> None:
        # Git flushes after each answer only from version 2.49.
        unbuffered = ["stdbuf", "-o0"] if shutil.which("stdbuf") else []
        options = ["--stdin", "--name-only", "--no-messages"]
        self._complaints = tempfile.TemporaryFile(dir=git_dir)  # noqa: SIM115
        self._generation = generation
        self._merges = 0
        self._git = subprocess.Popen(
            [*unbuffered, "git", f"--git-dir={git_dir}", "merge-tree", *options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._complaints,
            bufsize=0,
            env=environment({"core.fsync": "none", "core.looseCompression": "0"}),
            start_new_session=True,
        )
        self._answers = asyncio.StreamReader(limit=2**26)
        self._pipe: asyncio.ReadTransport | None = None

    def spent(self, generation: int) -> bool:
        return self._merges >= MERGES_PER_PROCESS or self._generation != generation

    async def ask(self, onto: str, commit: str) -> list[str]:
        """Returns 1 if the merge is clean, then its tree, then the paths that conflict."""
        assert self._git.stdin
        if not self._pipe:
            protocol = asyncio.StreamReaderProtocol(self._answers)
            self._pipe, _ = await asyncio.get_running_loop().connect_read_pipe(
                lambda: protocol, self._git.stdout
            )
        self._merges += 1
        self._git.stdin.write(f"{onto} {commit}\n".encode())
        try:
            async with asyncio.timeout(MERGE_SECONDS):
                answer = await self._answers.readuntil(b"\0\0")
        except (asyncio.IncompleteReadError, asyncio.LimitOverrunError):
            self._complaints.seek(0)
            raise GitFailed(f"can't merge {commit}: {summarize(self._complaints.read()[-1000:])}") from None
        return answer[:-2].decode(errors="replace").split("\0")

    async def stop(self) -> None:
        assert self._git.stdin
        kill(self._git)
        if self._pipe:
            self._pipe.close()
        self._git.stdin.close()
        self._complaints.close()
        await asyncio.to_thread(self._git.wait)
