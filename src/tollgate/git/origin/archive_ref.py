"""The origin's copy of the store's old rows, and this coordinator's copy of that.

A segment is a tree of numbered blobs. The ref is a chain of commits, one for each segment, and only ever
moves forward. So whatever a leader or a backup has named stays reachable, and no push needs a fence.
"""

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tollgate.git.command import GitFailed, environment, git, init_bare, lock_files
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.reader import ObjectReader
from tollgate.git.trees import parse_tree
from tollgate.runtime.folders import remove_folder

ARCHIVE = "refs/tollgate/branches/{}/@archive"
_DRAFT = "refs/draft"
# The blobs are encrypted. One pack for each write is synced at once, where loose objects would not be.
_WRITING = {"pack.compression": "0", "fastimport.unpackLimit": "0", "core.fsync": "reference"}


class ArchiveRef:
    """It has a repository of its own, since the mirror is emptied at will. One task may change it."""

    def __init__(self, git_dir: Path, mirror: Mirror) -> None:
        self._git_dir, self._remote, repo = git_dir.absolute(), mirror.remote, mirror.repo
        self.name = ARCHIVE.format(repo.branch)
        self._committer = f"{repo.committer_name} <{repo.committer_email}>"
        self._reader, self._thread = ObjectReader(self._git_dir), ThreadPoolExecutor(1)

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._thread, self._reader.close)

    async def read(self, ids: Sequence[bytes]) -> list[bytes]:
        """Reads objects from this coordinator's copy. It raises unless each is whole."""
        return await asyncio.get_running_loop().run_in_executor(self._thread, self._reader.read, ids)

    async def blobs_of(self, segment: str) -> list[bytes]:
        [tree] = await self.read([bytes.fromhex(segment)])
        return [entry.id for _, entry in sorted(parse_tree(tree).items())]

    async def write(self, blobs: Sequence[bytes]) -> str:
        """Returns the new segment, which only this coordinator has."""
        files = (b"M 644 inline %06d\ndata %d\n%s\n" % (n, len(blob), blob) for n, blob in enumerate(blobs))
        await self._draft(None, b"".join(files))
        return (await git(self._git_dir, "rev-parse", f"{_DRAFT}^{{tree}}")).decode().strip()

    async def send(self, segment: str) -> None:
        """Adds it to the origin's chain as last fetched. Only the next `fetch` shows that it is there."""
        tip = (await self._tip(self._git_dir)) or None
        await self._draft(tip, b'M 040000 %s ""\n' % segment.encode())
        try:
            await self._remote.push(f"{_DRAFT}:{self.name}", git_dir=self._git_dir)
        except GitFailed as error:
            raise OriginDown(f"can't push {self.name}: {error}") from None

    async def fetch(self) -> set[str]:
        """The segments that the origin has now. This coordinator then has them too."""
        return await self._fetch_into(self._git_dir)

    async def fetch_anew(self, needed: str) -> None:
        """Replaces a damaged copy.

        It may be the last of some segments, so it stays unless the origin has them.
        """
        fresh = self._git_dir.with_name(f"new-{self._git_dir.name}")
        await asyncio.to_thread(remove_folder, fresh)
        try:
            if needed not in await self._fetch_into(fresh):
                raise OriginDown(f"the origin's {self.name} lacks segment {needed}")
            await asyncio.to_thread(remove_folder, self._git_dir)
            fresh.rename(self._git_dir)
        except OSError as error:
            raise GitFailed(f"can't replace {self._git_dir}: {error}") from None
        finally:
            await self.close()
            await asyncio.to_thread(remove_folder, fresh)

    async def _fetch_into(self, git_dir: Path) -> set[str]:
        _prepare(git_dir)
        # A pattern may match nothing, where a plain name must exist.
        await self._remote.fetch(git_dir, "--prune", f"+{self.name}*:{self.name}*")
        tip = await self._tip(git_dir)
        return set((await git(git_dir, "log", "--format=%T", tip, "--")).decode().split()) if tip else set()

    async def _tip(self, git_dir: Path) -> str:
        return (await git(git_dir, "for-each-ref", "--format=%(objectname)", self.name)).decode().strip()

    async def _draft(self, parent: str | None, files: bytes) -> None:
        _prepare(self._git_dir)
        message = "Tollgate's archive\n"
        head = f"commit {_DRAFT}\ncommitter {self._committer} now\ndata {len(message)}\n{message}"
        stream = (head + (f"from {parent}\n" if parent else "")).encode() + files
        options = ("--quiet", "--force", "--depth=0", "--date-format=now")
        await git(self._git_dir, "fast-import", *options, stdin=stream, env=environment(_WRITING))


def _prepare(git_dir: Path) -> None:
    """Clears what a git that was killed has left."""
    try:
        init_bare(git_dir)
        for leftover in (*lock_files(git_dir), *git_dir.glob("objects/pack/tmp_*")):
            leftover.unlink(missing_ok=True)
    except OSError as error:
        raise GitFailed(f"can't write to {git_dir}: {error}") from None
