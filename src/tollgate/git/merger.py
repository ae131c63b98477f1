"""Speculative merges, made by one long-lived `git merge-tree --stdin`."""

import asyncio
import shutil
import subprocess
import tempfile
from pathlib import Path

from msgspec import Struct

from tollgate.git.command import GitFailed, environment, kill, summarize
from tollgate.git.mirror import Mirror

MOST_CONFLICTS = 100
MERGE_SECONDS = 300.0
# Git keeps every object that it has parsed.
MERGES_PER_PROCESS = 5000
REMEMBERED_ANCHORS = 20_000
_MESSAGE = "A speculative merge\n"


class Merged(Struct, frozen=True):
    commit: str
    tree: str


class Conflicted(Struct, frozen=True):
    # Empty if the two have no history in common, because main was rewritten.
    paths: tuple[str, ...]


class Merger:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._process: _MergeTree | None = None
        self._generation = mirror.generation
        self._turn = asyncio.Lock()
        # For recent results, an anchor that is known to be an ancestor.
        self._anchors: dict[str, str] = {}

    async def merge(self, onto: str, commit: str, anchor: str | None = None) -> Merged | Conflicted:
        """Merges the approved `commit` into `onto`, which is `Main.history` or an earlier result.

        `anchor` is the present `Main.history`. All of it must be in `onto`'s tree already. Making it
        an ancestor gives the right merge base to a change that was written on top of a landing.
        """
        objects, generation = self._mirror.objects, self._mirror.generation
        await self._mirror.require([commit])
        if anchor and anchor not in (onto, self._anchors.get(onto)):
            onto = objects.write_commit(objects.tree_of(onto), [onto, anchor], _MESSAGE)
        elif not self._mirror.has(onto):
            raise GitFailed(f"the mirror no longer has the merge {onto}")
        async with self._turn:
            try:
                result = await self._merge_trees(onto, commit)
            except GitFailed:
                # Once may be a killed process. Twice is the repository.
                try:
                    result = await self._merge_trees(onto, commit)
                except GitFailed:
                    await self._mirror.repair()
                    raise
        if generation != self._mirror.generation:
            raise GitFailed("the mirror dropped its merges during this one")
        if isinstance(result, Conflicted):
            return result
        merged = objects.write_commit(result, [onto, commit], _MESSAGE)
        if anchor:
            if len(self._anchors) > REMEMBERED_ANCHORS:
                self._anchors.clear()
            self._anchors[merged] = anchor
        return Merged(merged, result)

    async def close(self) -> None:
        process, self._process = self._process, None
        if process:
            await process.stop()

    async def _merge_trees(self, onto: str, commit: str) -> str | Conflicted:
        if self._generation != self._mirror.generation or (self._process and self._process.worn):
            self._generation = self._mirror.generation
            await self.close()
        try:
            self._process = self._process or _MergeTree(self._mirror.git_dir)
            clean, tree, *paths = await self._process.ask(onto, commit)
        except BaseException as error:
            # Its next answer would be to the wrong question.
            await self.close()
            if isinstance(error, GitFailed) and "unrelated histories" in str(error):
                return Conflicted(())
            if isinstance(error, OSError):
                raise GitFailed(f"can't merge {commit}: {str(error) or 'it took too long'}") from None
            raise
        return tree if clean == "1" else Conflicted(tuple(paths[:MOST_CONFLICTS]))


class _MergeTree:
    def __init__(self, git_dir: Path) -> None:
        # Git flushes after each answer only from version 2.49.
        unbuffered = ["stdbuf", "-o0"] if shutil.which("stdbuf") else []
        options = ["--stdin", "--name-only", "--no-messages"]
        self._complaints = tempfile.TemporaryFile(dir=git_dir)  # noqa: SIM115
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

    @property
    def worn(self) -> bool:
        return self._merges >= MERGES_PER_PROCESS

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
