"""Puts into a checkout what a developer's recursive clone would hold: files, LFS content and submodules."""

import contextlib
import json
import pwd
import stat
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from tollgate.git.command import GitFailed
from tollgate.git.reader import object_id
from tollgate.git.trees import SUBMODULE
from tollgate.packs.declarations import LIST_CONFIG, lfs_url, parse_config, submodule_names, submodule_urls
from tollgate.packs.disk import folder_for
from tollgate.packs.faults import ServerFault, TooLarge, Unbuildable
from tollgate.packs.requests import ConfirmCommit, ConfirmLfs, Pointer, Via
from tollgate.packs.ticket import Supply
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.cache.loan import Loan
from tollgate.worker.cache.repository import SharedRepository
from tollgate.worker.cache.source import Source, batches, confirm, source_in
from tollgate.worker.checkout import git_dir as repository
from tollgate.worker.checkout import lfs_files
from tollgate.worker.checkout.git_dir import History
from tollgate.worker.checkout.leftovers import remove
from tollgate.worker.checkout.threads import to_the_end
from tollgate.worker.checkout.trees import Difference, Trees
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


class Wanted(NamedTuple):
    """One repository of the checkout."""

    path: Path
    via: Via
    # The base, or with `via` a submodule's own commit.
    commit: str
    # The commits that a job may compare this repository's files with.
    bases: tuple[str, ...]
    # It marks a submodule whose commit or URL is not the base's.
    is_new: bool = False


class Declared(NamedTuple):
    """What one tree says of a submodule."""

    name: str
    url: str
    commit: str


class _Repository(NamedTuple):
    wanted: Wanted
    work: WorkTree
    trees: Trees
    tree: bytes
    # From the tree of each base.
    differences: dict[bytes, Difference]


class Contents:
    """Writes one checkout, once. A retry makes a new one."""

    def __init__(self, cache: ObjectCache, supply: Supply, places: Places) -> None:
        # One for each repository so far.
        self.loans: list[Loan] = []
        # For the content that the base lacks. A cache may have it long after its server has dropped it, and
        # main could then not be cloned.
        self.confirmations: list[ConfirmCommit | ConfirmLfs] = []
        self._cache = cache
        self._ticket, self._through_cell = supply
        self._settings = supply.ticket.checkout
        self._places = places

    async def write(self, memory: Memory) -> None:
        await self._write(Wanted(self._places.workdir, (), self._ticket.base, self._ticket.bases), memory)
        for loan in set(self._places.loans.iterdir()) - {each.folder for each in self.loans}:
            remove(loan)

    async def _write(self, wanted: Wanted, memory: Memory) -> None:
        places, via = self._places, wanted.via
        if wanted.is_new:
            await self._confirm(ConfirmCommit(via=via, commit=wanted.commit))
        loan, history = await self._borrow(wanted)
        state = folder_for(places.state, str(wanted.path))
        work = WorkTree(wanted.path, state, memory, places.account, places.lock)
        with contextlib.ExitStack() as stack:
            trees, tree, root = await to_the_end(partial(self._begin, work, loan, via, history, stack))
            bases = [base for base in wanted.bases if base in history.commits]
            differences = await to_the_end(partial(_compare, trees, bases, tree))
            folder, pointers = await work.write(trees, tree, root)
            if self._settings.lfs:
                lfs = _Repository(wanted, work, trees, tree, differences)
                await self._provide_lfs(lfs, root, pointers)
            has_submodules = self._settings.submodules and folder.submodules
            gitmodules: dict[str, str] = {}
            # A broken one matters only if there are submodules to fill.
            with contextlib.nullcontext() if has_submodules else contextlib.suppress(Unbuildable):
                gitmodules = await _read_config(work, trees, tree, ".gitmodules")
            repository.show_submodule_moves(work.git_dir, gitmodules)
            own = _declared(trees, tree, gitmodules) if has_submodules else {}
            on_bases = [await self._submodules_of(work, trees, base) for base in differences]
            for on_base in on_bases:
                for path in on_base.keys() - own.keys():
                    await self._keep_removed_submodule(work, via, on_base[path])
            for path in folder.submodules.keys() - own.keys():
                for entry in (work.path / path).iterdir():
                    await to_the_end(partial(remove, entry))
            await to_the_end(partial(work.hand_over, root))
        await self._fill_submodules(wanted, memory, own, on_bases)

    async def _confirm(self, question: ConfirmCommit | ConfirmLfs) -> None:
        await self._through_cell(partial(confirm, self._cache, question))
        self.confirmations.append(question)

    async def _borrow(self, wanted: Wanted) -> tuple[Loan, History]:
        via, commits, tags = wanted.via, [wanted.commit], None
        lenders: list[SharedRepository] = [] if via else [self._cache]
        if not via and not self._cache.covers(self._ticket):
            # A neighbour has emptied the cache since.
            await self._through_cell(lambda cell: self._cache.ensure(cell, self._ticket))
        others = [base for base in dict.fromkeys(wanted.bases) if base != wanted.commit]
        if via or self._settings.history:
            source = await source_in(self._cache, via, "history" if self._settings.history else "commits")
            lenders.append(source)
            await self._fetch_commit(source, wanted.commit)
            for base in others if via else ():
                # The change may be the one that mends a submodule whose commit has gone.
                with contextlib.suppress(Unbuildable, TooLarge):
                    await self._fetch_commit(source, base)
                    commits.append(base)
            tags = source.tags if self._settings.history else None
        commits += [] if via else others
        needed = commits if via else [*commits, self._ticket.tree]
        self.loans.append(loan := Loan(folder_for(self._places.loans, str(wanted.path)), lenders, needed))
        return loan, History(tuple(commits), tags)

    async def _fetch_commit(self, source: Source, commit: str) -> None:
        if self._settings.history:
            await self._through_cell(partial(source.ensure_history, commit, self._ticket.planned_at))
        else:
            await self._through_cell(partial(source.ensure_commit, commit))

    def _begin(
        self, work: WorkTree, loan: Loan, via: Via, history: History, stack: contextlib.ExitStack
    ) -> tuple[Trees, bytes, int]:
        """Makes the repository. Returns its trees, the one to check out, and the open work tree."""
        loan.take()
        root = stack.enter_context(work.open())
        trees = stack.enter_context(contextlib.closing(Trees(loan)))
        repository.lay_out(work.git_dir, loan.folder)
        if via:
            repository.write_submodule(work.git_dir, history)
            return trees, trees.tree_of(history.commits[0]), root
        repository.write_build(work.git_dir, self._ticket, trees.commit(self._ticket.base))
        # Git fetches only from a repository that its own account owns.
        work.give_away(repository.add_origin(work.git_dir, loan.folder, self._ticket, history))
        return trees, bytes.fromhex(self._ticket.tree), root

    async def _provide_lfs(self, repo: _Repository, root: int, written: Mapping[str, bytes]) -> None:
        """Fills the `written` pointers, and lets the job's git fill any of the tree's or the bases'."""
        wanted, work, trees, tree, differences = repo
        if memory_of_filled := work.memory.lfs_pointers:
            work.memory.lfs_pointers = await to_the_end(
                lambda: {
                    path: (blob, stored)
                    for path, (blob, stored) in memory_of_filled.items()
                    if path not in written and (entry := trees.entry_at(tree, path)) and entry.id == blob
                }
            )
        sources, confirmed = [], []
        if written or work.memory.lfs_pointers:
            config = await _read_config(work, trees, tree, ".lfsconfig")
            sources += await self._fill_lfs(work, root, written, wanted.via, config)
            if work.memory.lfs_pointers and (wanted.is_new or not wanted.via):
                confirmed += await self._confirm_lfs(repo, lfs_url(config))
        for base, difference in differences.items():
            # The change may be the one that mends `.lfsconfig`, or replaces what a server has lost.
            with contextlib.suppress(Unbuildable, TooLarge):
                sources += await self._fetch_replaced_lfs(repo, base, difference.removed_pointers, confirmed)
        if sources := list(dict.fromkeys(sources)):
            filters = lfs_files.job_filters(source.lfs for source in sources)
            repository.add_lfs(work.git_dir, [source.git_dir for source in sources], filters)

    async def _fill_lfs(
        self, work: WorkTree, root: int, written: Mapping[str, bytes], via: Via, config: Mapping[str, str]
    ) -> list[Source]:
        pointers = await lfs_files.wanted(work.git, written, config) if written else {}
        # The cache may have dropped the content of files that the checkout still has.
        kept = {path: pointer for path, (_, pointer) in work.memory.lfs_pointers.items()}
        if not (stored := {path: pointers[path].stored for path in sorted(pointers)} | kept):
            return []
        source = await self._fetch_lfs(via, lfs_url(config), stored)
        if pointers:
            await lfs_files.fill(work.git, root, pointers, source.lfs)
            await to_the_end(partial(lfs_files.verify, root, pointers, source.lfs))
            await lfs_files.protect_lockable(work.git, root, pointers, config)
        work.memory.lfs_pointers |= {
            path: (object_id(b"blob", written[path]), pointers[path].stored) for path in pointers
        }
        return [source]

    async def _fetch_lfs(self, via: Via, url: str | None, pointers: Mapping[str, Pointer]) -> Source:
        try:
            _limit_urls((*via, url or ""))
            source = await source_in(self._cache, via, "lfs", url)
            await self._through_cell(partial(source.ensure_lfs, url, list(pointers.values())))
        except Unbuildable as error:
            paths = [path for path, pointer in pointers.items() if pointer.oid in str(error)]
            raise Unbuildable(f"can't fill {next(iter(paths or pointers))!r}: {error}") from None
        return source

    async def _confirm_lfs(self, repo: _Repository, url: str | None) -> list[str | None]:
        """Those that the tree adds, which in a new submodule or on a new server may be any of them.

        Returns `url` if it was asked.
        """
        wanted, work, trees, tree, differences = repo
        pointers = list(work.memory.lfs_pointers.values())
        if not wanted.via:
            base, difference = next(iter(differences.items()))
            if trees.entry_at(tree, ".lfsconfig") == trees.entry_at(base, ".lfsconfig"):
                added = {entry.id for entry in difference.added}
                pointers = [(blob, stored) for blob, stored in pointers if blob in added]
        for batch in batches(stored for _, stored in pointers):
            await self._confirm(ConfirmLfs(via=wanted.via, url=url, pointers=batch))
        return [url] if pointers else []

    async def _fetch_replaced_lfs(
        self, repo: _Repository, base: bytes, removed: Mapping[str, bytes], needed_urls: Sequence[str | None]
    ) -> list[Source]:
        """It waits only for a server that the tree needs too, so that a change can leave a dead one."""
        if not removed:
            return []
        work, trees = repo.work, repo.trees
        config = await _read_config(work, trees, base, ".lfsconfig")
        rules = {str(folder / ".gitattributes") for path in removed for folder in PurePosixPath(path).parents}
        files = {path: entry for path in (*removed, *rules) if (entry := trees.entry_at(base, path))}
        git = await work.git_with({path: entry for path, entry in files.items() if entry.is_file})
        if pointers := await lfs_files.wanted(git, removed, config):
            url, stored = lfs_url(config), {path: pointer.stored for path, pointer in pointers.items()}
            with contextlib.nullcontext() if url in needed_urls else contextlib.suppress(ServerFault):
                return [await self._fetch_lfs(repo.wanted.via, url, stored)]
        return []

    async def _submodules_of(self, work: WorkTree, trees: Trees, base: bytes) -> dict[str, Declared]:
        # The change may be the one that mends a broken `.gitmodules`.
        with contextlib.suppress(Unbuildable):
            if self._settings.submodules:
                return _declared(trees, base, await _read_config(work, trees, base, ".gitmodules"))
        return {}

    async def _keep_removed_submodule(self, work: WorkTree, via: Via, submodule: Declared) -> None:
        """Where `git submodule update` looks first. The change may remove it because its server has gone."""
        if ".." in submodule.name.split("/"):
            return
        git_dir = Path(f"{work.git_dir}/modules/{submodule.name}")
        with contextlib.suppress(Unbuildable, ServerFault):
            self._limit_submodules(via, submodule.url)
            loan, history = await self._borrow(Wanted(git_dir, (*via, submodule.url), submodule.commit, ()))
            await to_the_end(loan.take)
            repository.lay_out(git_dir, loan.folder)
            repository.write_submodule(git_dir, history)

    async def _fill_submodules(
        self,
        parent: Wanted,
        memory: Memory,
        own: Mapping[str, Declared],
        on_bases: Sequence[Mapping[str, Declared]],
    ) -> None:
        last = memory.submodules
        keys = [(path, submodule.url) for path, submodule in own.items()]
        memory.submodules = {key: last.get(key, Memory()) for key in keys}
        for path, (_, url, commit) in own.items():
            before = [on_base.get(path) for on_base in on_bases]
            bases = tuple(each.commit for each in before if each and each.commit != commit)
            is_new = parent.is_new
            if not parent.via:
                is_new = not before[0] or (before[0].url, before[0].commit) != (url, commit)
            try:
                self._limit_submodules(parent.via, url)
                wanted = Wanted(parent.path / path, (*parent.via, url), commit, bases, is_new)
                await self._write(wanted, memory.submodules[path, url])
            except Unbuildable as error:
                raise Unbuildable(f"submodule {path!r}: {error}") from None

    def _limit_submodules(self, via: Via, url: str) -> None:
        if len(via) >= MOST_NESTING or len(self.loans) > MOST_SUBMODULES:
            raise Unbuildable(f"over {MOST_SUBMODULES} submodules, or nested over {MOST_NESTING} deep")
        _limit_urls((*via, url))


def _compare(trees: Trees, bases: Sequence[str], tree: bytes) -> dict[bytes, Difference]:
    return {base: trees.read_difference(base, tree) for base in map(trees.tree_of, bases)}


def _declared(trees: Trees, tree: bytes, gitmodules: Mapping[str, str]) -> dict[str, Declared]:
    """By path. One that `.gitmodules` does not name, or says not to update, stays empty, as in a clone."""
    urls = submodule_urls(gitmodules)
    return {
        path: Declared(name, urls[path], entry.id.hex())
        for path, name in sorted(submodule_names(gitmodules).items())
        if (entry := trees.entry_at(tree, path)) and entry.mode == SUBMODULE
    }


async def _read_config(work: WorkTree, trees: Trees, tree: bytes, name: str) -> dict[str, str]:
    """Git too ignores a link in its place."""
    if not (entry := trees.entries(tree).get(name)) or not stat.S_ISREG(entry.mode):
        return {}
    try:
        listing = await work.git(*LIST_CONFIG, "--file", "-", stdin=trees.blob(entry.id))
    except GitFailed as error:
        if "bad config" in str(error):
            raise Unbuildable(f"{name}: {error}") from None
        raise
    return parse_config(listing)


def _limit_urls(urls: Via) -> None:
    if len(json.dumps(urls)) > MOST_URL_BYTES or not "".join(urls).isprintable():
        raise Unbuildable(f"its URLs must be printable, and take at most {MOST_URL_BYTES} bytes together")
