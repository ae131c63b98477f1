"""Speculative merges, made by long-lived `git merge-tree --stdin` processes."""

import asyncio
import contextlib
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from tollgate.git.command import GitFailed, environment, kill, summarize
from tollgate.git.forks import Forks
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
        self._forks = Forks(mirror)
        # Recent results, and the parents of approved commits. Both save look-ups on the event loop.
        self._results: dict[str, _Known] = {}
        self._parents: dict[str, list[str]] = {}

    async def merge(self, onto: str, commit: str, anchor: str | None = None) -> Merged | Conflicted:
        """Merges the approved `commit` into `onto`: `Main.history`, or an earlier result that lacks it.

        `anchor` is the present `Main.history`. All of it must be in `onto`'s tree already. Making it
        an ancestor gives the right merge base to a change that was written on top of a landing.
        """
        objects, generation = self._mirror.objects, self._mirror.generation
        if self._generation != generation or len(self._results) > REMEMBERED:
            self._generation, self._results, self._parents = generation, {}, {}
        parents = await self._parents_of(commit)
        known = self._results.get(onto) or self._look_up(onto)
        ancestors = [onto, anchor] if anchor and anchor != known.anchor else [onto]
        if anchor and len(parents) == 1 and await self._forks.is_base(parents[0], anchor):
            ours = objects.write_speculative(known.tree, parents)
        else:
            ours = objects.write_speculative(known.tree, ancestors) if len(ancestors) > 1 else onto
        async with self._lanes:
            result = await self._merge_with_retry(ours, commit)
        if generation != self._mirror.generation:
            raise GitFailed("the mirror dropped its merges during this one")
        if isinstance(result, Conflicted):
            return result
        merged = objects.write_speculative(result, [*ancestors, commit])
        self._results[merged] = _Known(result, anchor)
        return Merged(merged, result)

    async def close(self) -> None:
        """Ends the idle processes. A later merge starts another."""
        while self._idle:
            await self._idle.pop().stop()

    async def _parents_of(self, commit: str) -> list[str]:
        if commit not in self._parents:
            await self._mirror.require([commit])
            self._parents[commit] = self._mirror.objects.parents_of(commit)
        return self._parents[commit]

    def _look_up(self, onto: str) -> _Known:
        if not self._mirror.has(onto):
            raise GitFailed(f"the mirror no longer has the merge {onto}")
        self._results[onto] = _Known(self._mirror.objects.tree_of(onto), onto)
        return self._results[onto]

    async def _merge_with_retry(self, ours: str, commit: str) -> str | Conflicted:
        """One failure may be a killed process. Two are the repository."""
        with contextlib.suppress(GitFailed):
            return await self._merge_trees(ours, commit)
        await self.close()
        try:
            return await self._merge_trees(ours, commit)
        except GitFailed:
            self._parents.pop(commit, None)
            await self._mirror.repair()
            raise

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
