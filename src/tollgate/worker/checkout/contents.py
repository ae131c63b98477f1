"""Puts into a checkout what a developer's recursive clone would hold: files, LFS content and submodules."""

import contextlib
import pwd
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from tollgate.packs.declarations import MOST_NESTING, MOST_SUBMODULES
from tollgate.packs.disk import folder_for
from tollgate.packs.faults import ServerFault, TooLarge, Unbuildable
from tollgate.packs.requests import ConfirmCommit, ConfirmLfs, Via
from tollgate.packs.ticket import Supply
from tollgate.runtime.folders import make_folder
from tollgate.worker.cache.cache import ObjectCache, Source, confirm, source_in
from tollgate.worker.cache.repository import Loan, SharedRepository
from tollgate.worker.checkout import git_dir as repository
from tollgate.worker.checkout.files import remove, to_the_end
from tollgate.worker.checkout.git_dir import History, show_every_file
from tollgate.worker.checkout.lfs_content import LfsContent
from tollgate.worker.checkout.trees import Difference, Trees
from tollgate.worker.checkout.worktree import Declared, Memory, WorkTree, declared_in, limit_urls, read_config


class CheckoutPaths(NamedTuple):
    workdir: Path
    state: Path
    loans: Path
    account: pwd.struct_passwd | None
    lock: int

    def loan_of(self, path: Path) -> Path:
        return folder_for(self.loans, str(path))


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


class Contents:
    """Writes one checkout, once. A retry makes a new one."""

    def __init__(self, cache: ObjectCache, supply: Supply, places: CheckoutPaths) -> None:
        # One for each repository so far.
        self.loans: list[Loan] = []
        # These ask for the content that the base lacks. A cache may have it long after its server has dropped
        # it, and main could then not be cloned.
        self.confirmations: list[ConfirmCommit | ConfirmLfs] = []
        self._cache = cache
        self._ticket, self._through_cell = supply
        self._settings = supply.ticket.checkout
        self._places = places
        # The commit that the job compares its tree with.
        self.base = supply.ticket.base
        # These two are set only if the worker has made that commit.
        self.made_root: Path | None = None
        self.base_is_tree = False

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
                lfs = LfsContent(self._cache, self._through_cell, via, work, trees, tree, differences)
                await self._provide_lfs(lfs, wanted, root, pointers)
            has_submodules = self._settings.submodules and folder.submodules
            gitmodules: dict[str, str] = {}
            # A broken one matters only if there are submodules to fill.
            with contextlib.nullcontext() if has_submodules else contextlib.suppress(Unbuildable):
                gitmodules = await read_config(work, trees, tree, ".gitmodules")
            repository.show_submodule_moves(work.git_dir, gitmodules)
            own = declared_in(trees, tree, gitmodules) if has_submodules else {}
            for path, (name, url, _) in own.items():
                repository.place_submodule(work.git_dir, name, url, places.loan_of(work.path / path))
            on_bases = [await self._submodules_of(work, trees, base) for base in differences]
            await self._keep_removed_submodules(work, via, on_bases, own)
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
        self.loans.append(loan := Loan(self._places.loan_of(wanted.path), lenders, needed))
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
        if via:
            repository.lay_out_submodule(work.git_dir, loan.folder, history)
        else:
            ticket = self._ticket
            signature = repository.signature_after(trees.commit(ticket.base), ticket)
            if ticket.every_file:
                base_tree = trees.tree_of(ticket.base).hex()
                self.base, self.made_root = show_every_file(
                    ticket, base_tree, signature, loan, work.memory.made
                )
                self.base_is_tree = base_tree == ticket.tree
            repository.lay_out_build(
                work.git_dir, loan.folder, history, replace(ticket, base=self.base), signature
            )
        # Git fetches only from a repository that its own account owns.
        work.give_away(repository.origin_in(loan.folder))
        return trees, trees.tree_of(history.commits[0]) if via else bytes.fromhex(self._ticket.tree), root

    async def _provide_lfs(
        self, lfs: LfsContent, wanted: Wanted, root: int, written: dict[str, bytes]
    ) -> None:
        await lfs.fill(root, written)
        added = lfs.added() if wanted.is_new or not wanted.via else []
        for question in added:
            await self._confirm(question)
        await lfs.lend(needs_server=bool(added))

    async def _submodules_of(self, work: WorkTree, trees: Trees, base: bytes) -> dict[str, Declared]:
        # The change may be the one that mends a broken `.gitmodules`.
        with contextlib.suppress(Unbuildable):
            if self._settings.submodules:
                return declared_in(trees, base, await read_config(work, trees, base, ".gitmodules"))
        return {}

    async def _keep_removed_submodules(
        self,
        work: WorkTree,
        via: Via,
        on_bases: Sequence[Mapping[str, Declared]],
        own: Mapping[str, Declared],
    ) -> None:
        for path in set().union(*on_bases) - own.keys():
            await self._keep_removed_submodule(work, via, [each[path] for each in on_bases if path in each])

    async def _keep_removed_submodule(self, work: WorkTree, via: Via, on_bases: Sequence[Declared]) -> None:
        """Where `git submodule update` looks first. The change may remove it because its server has gone."""
        (name, url, commit), commits = on_bases[0], tuple(each.commit for each in on_bases)
        if ".." in name.split("/"):
            return
        git_dir = Path(f"{work.git_dir}/modules/{name}")
        with contextlib.suppress(Unbuildable, ServerFault):
            self._limit_submodules(via, url)
            made = await self._make_without_files(Wanted(git_dir, (*via, url), commit, commits))
            make_folder(git_dir.parent)
            remove(git_dir)
            made.rename(git_dir)
            repository.place_submodule(work.git_dir, name, url, self._places.loan_of(git_dir))

    async def _make_without_files(self, wanted: Wanted) -> Path:
        """Returns a repository from which a job can check out any of the bases, with all that they name."""
        places, via = self._places, wanted.via
        loan, history = await self._borrow(wanted)
        state = folder_for(places.state, str(wanted.path))
        work = WorkTree(state / "empty", state, Memory(), places.account, places.lock)
        with contextlib.ExitStack() as stack:
            trees, tree, _ = await to_the_end(partial(self._begin, work, loan, via, history, stack))
            work.give_away(work.git_dir)
            differences = await to_the_end(partial(_compare, trees, history.commits, None))
            if self._settings.lfs:
                lfs = LfsContent(self._cache, self._through_cell, via, work, trees, tree, differences)
                await lfs.lend(needs_server=False)
            on_bases = [await self._submodules_of(work, trees, base) for base in differences]
            await self._keep_removed_submodules(work, via, on_bases, {})
        return work.git_dir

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
        limit_urls((*via, url))


def _compare(trees: Trees, bases: Sequence[str], tree: bytes | None) -> dict[bytes, Difference]:
    return {base: trees.read_difference(base, tree) for base in map(trees.tree_of, bases)}
