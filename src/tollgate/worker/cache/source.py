"""A machine's copy of what it has fetched of one other repository, or of the origin's history."""

import asyncio
import functools
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import aiohttp

from tollgate.base.errors import NotFound
from tollgate.packs.declarations import EMPTY, batches
from tollgate.packs.disk import LfsStore, folder_for, tidy
from tollgate.packs.format import Damaged
from tollgate.packs.requests import (
    ConfirmCommit,
    ConfirmLfs,
    History,
    LfsObjects,
    Pointer,
    Question,
    Snapshot,
    Tags,
    Via,
    digest,
)
from tollgate.packs.transfer import CHUNK_BYTES, SourceRequest
from tollgate.runtime.folders import make_folder
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.cache.repository import ROOTS, CacheManifest, Downloads, SharedRepository

KEPT_COMMITS = 256


class Source(SharedRepository):
    def __init__(self, folder: Path, downloads: Downloads, via: Via) -> None:
        super().__init__(folder, downloads)
        self.lfs = LfsStore(self.git_dir)
        self._via = via

    @property
    def tags(self) -> bytes:
        return self._read().tags

    async def ensure_commit(self, commit: str, cell_url: str) -> None:
        async def fetch(url: str, holdings: CacheManifest, fresh: bool) -> None:
            if commit not in holdings.roots:
                question = Snapshot(via=self._via, commit=commit, have=holdings.last_root)
                await self.receive(_address(url, question), ROOTS, fresh)
                holdings.roots = [*holdings.roots[-KEPT_COMMITS:], commit]

        if commit not in self._read().roots:
            await self.fill(cell_url, f"commit {commit}", fetch)

    async def ensure_history(self, commit: str, tags_at: float, cell_url: str) -> None:
        def held(holdings: CacheManifest) -> bool:
            return commit in holdings.roots and holdings.tags_at >= tags_at

        async def fetch(url: str, holdings: CacheManifest, fresh: bool) -> None:
            if held(holdings):
                return
            had = digest(holdings.tags)
            asked = Tags(via=self._via, commit=commit, at=tags_at, had=had)
            async with self.downloads.get(_address(url, asked), fresh) as (body, _):
                name, listing = (await body.readexactly(len(had))).decode("latin-1"), await body.read()
            if name != had and name != digest(listing):
                raise Damaged("a list of tags is damaged")
            if name != had or commit not in holdings.roots:
                question = History(via=self._via, commit=commit, tags=name, have=holdings.last_root, had=had)
                try:
                    await self.receive(_address(url, question), ROOTS, fresh)
                except NotFound as error:
                    # The cell kept a list that the present leader has not seen.
                    raise Damaged(str(error)) from None
                holdings.roots = [*holdings.roots[-KEPT_COMMITS:], commit]
            holdings.tags = holdings.tags if name == had else listing
            holdings.tags_at = max(holdings.tags_at, tags_at)

        if not held(self._read()):
            await self.fill(cell_url, f"the history of {commit}", fetch)

    async def ensure_lfs(self, lfs_url: str | None, pointers: Sequence[Pointer], cell_url: str) -> None:
        async def fetch(batch: Sequence[Pointer], url: str, _: CacheManifest, fresh: bool) -> None:
            if missing := tuple(pointer for pointer in batch if not self.lfs.has(pointer)):
                question = LfsObjects(via=self._via, url=lfs_url, pointers=missing)
                async with self.downloads.get(_address(url, question), fresh) as (body, _size):
                    for pointer in missing:
                        await self.lfs.put(pointer, _next_bytes(body, pointer.size))

        absent = await asyncio.to_thread(lambda: [each for each in pointers if not self.lfs.has(each)])
        for batch in batches(absent):
            await self.fill(cell_url, "LFS content", functools.partial(fetch, batch))
        if EMPTY in pointers:
            await self.lfs.put(EMPTY, _nothing())


async def confirm(cache: ObjectCache, question: ConfirmCommit | ConfirmLfs, cell_url: str) -> None:
    """Has the leader ask the server itself, past every cache."""
    async with cache.downloads.get(_address(f"{cell_url}/packs", question), fresh=True):
        pass


async def source_in(cache: ObjectCache, via: Via, *kind: object) -> Source:
    parent = cache.sources
    source = _source(folder_for(parent, via, kind), cache.downloads, via)
    make_folder(source.git_dir)
    source.git_dir.touch()
    await tidy(parent)
    return source


# One for each folder, so that a process's nodes wait for each other without polling.
_source = functools.lru_cache(maxsize=1024)(Source)


def _address(url: str, question: Question) -> str:
    return f"{url}/{SourceRequest.of(question).path}"


async def _nothing() -> AsyncIterator[bytes]:
    yield b""


async def _next_bytes(body: aiohttp.StreamReader, size: int) -> AsyncIterator[bytes]:
    for left in range(size, 0, -CHUNK_BYTES):
        yield await body.readexactly(min(left, CHUNK_BYTES))
        # A fast sender never makes the read wait, and heartbeats share this loop.
        await asyncio.sleep(0)
