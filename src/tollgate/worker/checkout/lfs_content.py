"""Gets one repository of a checkout the LFS content of its tree and of its bases."""

import contextlib
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from pathlib import PurePosixPath

from tollgate.git.reader import object_id
from tollgate.packs import declarations
from tollgate.packs.declarations import batches, lfs_url
from tollgate.packs.disk import LfsStore
from tollgate.packs.faults import ServerFault, TooLarge, Unbuildable
from tollgate.packs.requests import ConfirmLfs, Pointer, Via
from tollgate.packs.ticket import Fetch
from tollgate.worker.cache.cache import ObjectCache, source_in
from tollgate.worker.checkout import git_dir as repository
from tollgate.worker.checkout import lfs_files
from tollgate.worker.checkout.files import to_the_end
from tollgate.worker.checkout.trees import Difference, Trees
from tollgate.worker.checkout.worktree import WorkTree, limit_urls, read_config


class LfsContent:
    """`differences` lead from the tree of each base to `tree`. The build's own base is the first."""

    def __init__(
        self,
        cache: ObjectCache,
        through_cell: Callable[[Fetch], Awaitable[None]],
        via: Via,
        work: WorkTree,
        trees: Trees,
        tree: bytes,
        differences: Mapping[bytes, Difference],
    ) -> None:
        self._cache = cache
        self._through_cell = through_cell
        self._via = via
        self._work = work
        self._trees = trees
        self._tree = tree
        self._differences = differences
        # The tree's server.
        self._url: str | None = None
        self._objects: dict[Pointer, LfsStore] = {}

    async def fill(self, root: int, written: Mapping[str, bytes]) -> None:
        """`written` are the pointers that git has just written."""
        work, memory = self._work, self._work.memory
        if memory.lfs_pointers:
            memory.lfs_pointers = await to_the_end(partial(self._still_filled, written))
        if not (written or memory.lfs_pointers):
            return
        config = await read_config(work, self._trees, self._tree, ".lfsconfig")
        self._url = lfs_url(config)
        pointers = await declarations.files_to_fill(work.git, written, config) if written else {}
        # The cache may have dropped the content of files that the checkout still has.
        kept = {path: pointer for path, (_, pointer) in memory.lfs_pointers.items()}
        if not (stored := {path: pointers[path].stored for path in sorted(pointers)} | kept):
            return
        store = await self._fetch(self._url, stored)
        if pointers:
            await lfs_files.fill(work.git, root, pointers, store)
            await to_the_end(partial(lfs_files.verify, root, pointers, store))
            await lfs_files.protect_lockable(work.git, root, pointers, config)
        memory.lfs_pointers |= {path: (object_id(b"blob", written[path]), stored[path]) for path in pointers}

    def added(self) -> list[ConfirmLfs]:
        """What the tree adds. In a submodule, or on a new server, that may be any of its objects."""
        pointers, entry_at = list(self._work.memory.lfs_pointers.values()), self._trees.entry_at
        if pointers and not self._via:
            base, difference = next(iter(self._differences.items()))
            if entry_at(self._tree, ".lfsconfig") == entry_at(base, ".lfsconfig"):
                added = {entry.id for entry in difference.added}
                pointers = [(blob, stored) for blob, stored in pointers if blob in added]
        in_batches = batches(stored for _, stored in pointers)
        return [ConfirmLfs(via=self._via, url=self._url, pointers=batch) for batch in in_batches]

    async def lend(self, *, needs_server: bool) -> None:
        """Lets the job's git fill any file of the tree or of a base.

        It waits for a server only if the tree `needs_server` anyway, so that a change can leave a dead one.
        """
        for base, (_, removed) in self._differences.items():
            # The change may be the one that mends `.lfsconfig`, or replaces what a server has lost.
            with contextlib.suppress(Unbuildable, TooLarge):
                if removed:
                    await self._fetch_removed(base, removed, needs_server)
        if self._objects:
            git_dir = self._work.git_dir
            repository.add_lfs(git_dir, await to_the_end(partial(lfs_files.lend, git_dir, self._objects)))

    def _still_filled(self, written: Mapping[str, bytes]) -> dict[str, tuple[bytes, Pointer]]:
        return {
            path: (blob, stored)
            for path, (blob, stored) in self._work.memory.lfs_pointers.items()
            if path not in written and (entry := self._trees.entry_at(self._tree, path)) and entry.id == blob
        }

    async def _fetch_removed(self, base: bytes, removed: Mapping[str, bytes], needs_server: bool) -> None:
        config = await read_config(self._work, self._trees, base, ".lfsconfig")
        rules = {str(folder / ".gitattributes") for path in removed for folder in PurePosixPath(path).parents}
        found = {path: self._trees.entry_at(base, path) for path in (*removed, *rules)}
        git = await self._work.git_with({path: each for path, each in found.items() if each and each.is_file})
        if pointers := await declarations.files_to_fill(git, removed, config):
            waits = needs_server and lfs_url(config) == self._url
            with contextlib.nullcontext() if waits else contextlib.suppress(ServerFault):
                await self._fetch(lfs_url(config), {path: each.stored for path, each in pointers.items()})

    async def _fetch(self, url: str | None, pointers: Mapping[str, Pointer]) -> LfsStore:
        try:
            limit_urls((*self._via, url or ""))
            source = await source_in(self._cache, self._via, "lfs", url)
            await self._through_cell(partial(source.ensure_lfs, url, list(pointers.values())))
        except Unbuildable as error:
            paths = [path for path, pointer in pointers.items() if pointer.oid in str(error)]
            raise Unbuildable(f"can't fill {next(iter(paths or pointers))!r}: {error}") from None
        self._objects |= dict.fromkeys(pointers.values(), source.lfs)
        return source.lfs
