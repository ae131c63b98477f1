"""Puts into a checkout what a developer's recursive clone would hold: files, LFS content and submodules."""

import contextlib
import json
import os
import pwd
import re
import stat
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

from tollgate.git.command import GitFailed
from tollgate.packs.disk import folder_for
from tollgate.packs.faults import Unbuildable
from tollgate.packs.requests import Via
from tollgate.packs.ticket import Supply
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.cache.loan import Loan
from tollgate.worker.cache.repository import SharedRepository
from tollgate.worker.cache.source import source_in
from tollgate.worker.checkout import git_dir as repository
from tollgate.worker.checkout import lfs_files
from tollgate.worker.checkout.leftovers import remove
from tollgate.worker.checkout.threads import to_the_end
from tollgate.worker.checkout.trees import Trees
from tollgate.worker.checkout.worktree import Memory, WorkTree

MOST_SUBMODULES = 1000
MOST_NESTING = 10
# Of all the URLs on the way to a submodule or an LFS server. They must fit in a request's address.
MOST_URL_BYTES = 1500


class Places(NamedTuple):
    workdir: Path
    state: Path
    loans: Path
    account: pwd.struct_passwd | None
    lock: int


class Contents:
    """Writes one checkout, once. A retry makes a new one."""

    def __init__(self, cache: ObjectCache, supply: Supply, places: Places) -> None:
        # One for each repository so far.
        self.loans: list[Loan] = []
        self._cache = cache
        self._ticket, self._through_cell = supply
        self._settings = supply.ticket.checkout
        self._places = places

    async def write(self, memory: Memory) -> None:
        await self._write(self._places.workdir, memory, (), self._ticket.base)
        for loan in set(self._places.loans.iterdir()) - {each.folder for each in self.loans}:
            remove(loan)

    async def _write(self, path: Path, memory: Memory, via: Via, commit: str) -> None:
        """`commit` is a submodule's, or with no `via` the build's base."""
        places = self._places
        loan, tags = await self._borrow(path, via, commit)
        self.loans.append(loan)
        work = WorkTree(path, folder_for(places.state, str(path)), memory, places.account, places.lock)
        with contextlib.ExitStack() as stack:
            trees, tree, root = await to_the_end(partial(self._begin, work, loan, via, commit, tags, stack))
            folder, pointers = await work.write(trees, tree, root)
            read = partial(_read_config, work, trees, tree)
            if pointers and self._settings.lfs:
                await self._fill_lfs(work, root, pointers, via, await read(".lfsconfig"))
            declared = await read(".gitmodules") if folder.submodules and self._settings.submodules else {}
            await self._fill_submodules(work, folder.submodules, _urls_by_path(declared), via)
            if memory.lfs_objects and memory.lfs_objects.exists():
                repository.add_lfs(work.git_dir, memory.lfs_objects, lfs_files.job_config())
            await to_the_end(partial(work.hand_over, root))

    async def _borrow(self, path: Path, via: Via, commit: str) -> tuple[Loan, bytes | None]:
        """Returns the tags too, if the checkout has history."""
        lenders: list[SharedRepository] = [] if via else [self._cache]
        tags = None
        if self._settings.history:
            lenders.append(source := await source_in(self._cache, via, "history"))
            # A submodule's tags are those at the time when its commit was fetched.
            await self._through_cell(
                partial(source.ensure_history, commit, 0 if via else self._ticket.planned_at)
            )
            tags = source.tags
        elif via:
            lenders.append(source := await source_in(self._cache, via, "commits"))
            await self._through_cell(partial(source.ensure_commit, commit))
        needed = [commit] if via else [commit, self._ticket.tree]
        return Loan(folder_for(self._places.loans, str(path)), lenders, needed), tags

    def _begin(
        self,
        work: WorkTree,
        loan: Loan,
        via: Via,
        commit: str,
        tags: bytes | None,
        stack: contextlib.ExitStack,
    ) -> tuple[Trees, bytes, int]:
        """Makes the repository. Returns its trees, the one to check out, and the open work tree."""
        loan.take()
        root = stack.enter_context(work.open())
        trees = stack.enter_context(contextlib.closing(Trees(loan)))
        content = trees.commit(commit)
        tree = bytes.fromhex(content[len("tree ") :][:40].decode())
        repository.lay_out(work.git_dir, loan.folder)
        repository.write_history(work.git_dir, commit, None if via else self._ticket.branch, tags)
        if via:
            (work.git_dir / "HEAD").write_text(f"{commit}\n")
            return trees, tree, root
        repository.write_build(work.git_dir, self._ticket, content)
        trees.read_difference(tree, built := bytes.fromhex(self._ticket.tree))
        return trees, built, root

    async def _fill_lfs(
        self, work: WorkTree, root: int, written: Mapping[str, bytes], via: Via, config: Mapping[str, str]
    ) -> None:
        if not (pointers := await lfs_files.wanted(work.git, written, config)):
            return
        url = config.get("lfs.url") or config.get("remote.origin.lfsurl")
        try:
            _limit_urls((*via, url or ""))
            source = await source_in(self._cache, via, "lfs", url)
            await self._through_cell(partial(source.ensure_lfs, url, pointers.values()))
        except Unbuildable as error:
            paths = [path for path, pointer in pointers.items() if pointer.oid in str(error)]
            raise Unbuildable(f"can't fill {min(paths or pointers)!r}: {error}") from None
        await lfs_files.fill(work.git, root, pointers, source.lfs)
        await to_the_end(partial(lfs_files.verify, root, pointers, source.lfs))
        work.memory.lfs_objects = source.git_dir / "objects"

    async def _fill_submodules(
        self, work: WorkTree, commits: Mapping[str, str], urls: Mapping[str, str], via: Via
    ) -> None:
        """One that `.gitmodules` does not name, or says not to update, stays empty, as in a clone."""
        last = work.memory.submodules
        work.memory.submodules = memories = {
            (path, urls[path]): last.get((path, urls[path]), Memory()) for path in commits if path in urls
        }
        for path in commits.keys() - urls.keys():
            for entry in (work.path / path).iterdir():
                await to_the_end(partial(remove, entry))
        for (path, url), memory in memories.items():
            try:
                if len(via) >= MOST_NESTING or len(self.loans) > MOST_SUBMODULES:
                    raise Unbuildable(
                        f"over {MOST_SUBMODULES} submodules, or nested over {MOST_NESTING} deep"
                    )
                _limit_urls((*via, url))
                await self._write(work.path / path, memory, (*via, url), commits[path])
            except Unbuildable as error:
                raise Unbuildable(f"submodule {path!r}: {error}") from None


async def _read_config(work: WorkTree, trees: Trees, tree: bytes, name: str) -> dict[str, str]:
    """Never through a link, which could lead to any file of this machine."""
    if not (entry := trees.entries(tree).get(name)) or not stat.S_ISREG(entry.kind):
        return {}
    try:
        listing = await work.git("config", "--null", "--list", "--no-includes", "--file", name)
    except GitFailed as error:
        if "bad config" in str(error):
            raise Unbuildable(str(error)) from None
        raise
    return dict(line.partition("\n")[::2] for line in os.fsdecode(listing).split("\0"))


def _urls_by_path(config: Mapping[str, str]) -> dict[str, str]:
    names = (key.removesuffix("path") for key in config if re.fullmatch(r"submodule\..*\.path", key))
    return {
        config[f"{name}path"]: config[f"{name}url"]
        for name in names
        if config.get(f"{name}url") and config.get(f"{name}update") != "none"
    }


def _limit_urls(urls: Via) -> None:
    if len(json.dumps(urls)) > MOST_URL_BYTES or not "".join(urls).isprintable():
        raise Unbuildable(f"its URLs must be printable, and take at most {MOST_URL_BYTES} bytes together")
