"""Answers machines' questions on the leader, from what it has fetched before or fetches now."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from functools import partial
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec
import structlog

from tollgate.base.config import Checkout
from tollgate.base.errors import NotFound, Unavailable
from tollgate.git.command import GitFailed, git
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import Credentials
from tollgate.packs.declarations import batches
from tollgate.packs.disk import LfsReceipts, LfsStore, folder_for, tidy
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.addresses import Address, Addresses
from tollgate.packs.publish.blame import Blame, NeededServer
from tollgate.packs.publish.clone import Clone
from tollgate.packs.publish.lfs import LfsServer
from tollgate.packs.publish.main_sources import MainSource, MainSources
from tollgate.packs.requests import (
    AnyQuestion,
    Confirm,
    ConfirmCommit,
    ConfirmLfs,
    History,
    LfsObjects,
    Pointer,
    Snapshot,
    Tags,
    Via,
    digest,
)
from tollgate.packs.transfer import PackStream, SourceRequest, chunks_of
from tollgate.runtime.folders import make_folder
from tollgate.runtime.logins import host_of
from tollgate.runtime.tokens import Tokens

log = structlog.get_logger()

# Those who ask the same meanwhile share the failure, which spares a server that is in trouble.
REST_SECONDS = 1.0
KEPT_TAG_LISTS = 256

# An LFS object, or a submodule's commit.
Content = Pointer | str


class Supplier:
    def __init__(
        self,
        mirror: Mirror,
        folder: Path,
        tokens: Tokens,
        checkout: Checkout,
        credentials: Credentials | None,
    ) -> None:
        self._credentials = credentials
        self._mirror = mirror
        self._folder = folder.absolute() / "sources"
        self._tokens = tokens
        self._checkout = checkout
        self._clones: dict[Path, Clone] = {}
        # There is a lock for each store, or for each object where only receipts are kept.
        self._locks = WeakValueDictionary[tuple[Path, Pointer | None], asyncio.Lock]()
        self._tag_lists: dict[str, bytes] = {}
        self._main = MainSources(mirror, self._clone_of_mains)
        self.blame = Blame(tokens, self._main_needs)
        # This is set where no worker's checkout would show that an LFS object is damaged.
        self.verifies_lfs = False

    async def answer(self, request: SourceRequest, fresh: bool) -> PackStream:
        """`fresh`: the last answer to this arrived damaged."""
        question = msgspec.json.decode(request.json, type=AnyQuestion)
        await tidy(self._folder)
        try:
            match question:
                case Tags():
                    return await PackStream.of(self._folder, self._tags(question))
                case LfsObjects():
                    return await PackStream.of(self._folder, self._lfs_objects(question, fresh))
                case ConfirmCommit() | ConfirmLfs():
                    await self._confirm(question)
                    return PackStream(self._folder)
                case _:
                    return await PackStream.of(self._folder, self._pack(question, fresh))
        except Unavailable as error:
            log.warning("can't supply a checkout", error=str(error))
            await asyncio.sleep(REST_SECONDS)
            raise

    async def _addresses(self) -> Addresses:
        login = await self._credentials() if self._credentials else None
        repo = self._mirror.repo
        return Addresses(repo.url, self._tokens, self._checkout.local_folders, login, repo.may_read)

    async def _addresses_for(self, via: Via, url: str | None = None) -> Addresses:
        """They hold logins only if main or the operator names this repository, and not just a change."""
        addresses = await self._addresses()
        address = _resolve(addresses, via, url)
        if not (via or url) or addresses.is_listed(address):
            return addresses
        # A login for a host that main does not use can only be meant for what changes will name.
        is_for_changes = addresses.lists_its_host(address)
        try:
            async with contextlib.aclosing(self._main.walk()) as sources:
                async for source in sources:
                    # Spelt as main spells it, which spares resolving a thousand addresses for each of them.
                    if not url and any(via == (*source.via, each) for each, _ in source.declared.submodules):
                        return addresses
                    # Any author can land an LFS address that no file uses, so that opens no submodule.
                    if any(map(address.is_same, _named_in(source, addresses, with_lfs=bool(url)))):
                        return addresses
                    named = (each.url for each in _named_in(source, addresses, with_lfs=True) if each.url)
                    if address.url and host_of(address.url) in map(host_of, named):
                        is_for_changes = False
        except Unavailable:
            # The change may be the one that mends main's submodule.
            is_for_changes = False
        return addresses if is_for_changes else addresses.anonymous()

    async def _clone(self, via: Via) -> tuple[Clone, Address]:
        return self._clone_at(via, await self._addresses_for(via))

    async def _clone_of_mains(self, via: Via) -> tuple[Clone, Address]:
        return self._clone_at(via, await self._addresses())

    def _clone_at(self, via: Via, addresses: Addresses) -> tuple[Clone, Address]:
        """The origin's borrows from the mirror, so only tags are fetched twice, and no landing waits."""
        address = addresses.repository(via)
        git_dir, lender = (
            folder_for(self._folder, str(address), bool(via)),
            None if via else self._mirror.git_dir,
        )
        clone = Clone(git_dir, self._mirror.repo.timeout_seconds, lender)
        return self._clones.setdefault(git_dir, clone), address

    async def _lfs_server(self, via: Via, url: str | None) -> LfsServer:
        return self._lfs_server_at(via, url, await self._addresses_for(via, url))

    def _lfs_server_at(self, via: Via, url: str | None, addresses: Addresses) -> LfsServer:
        address, timeout_seconds = _resolve(addresses, via, url), self._mirror.repo.timeout_seconds
        return LfsServer(addresses, address, bool(url), self._mirror.git_dir, timeout_seconds)

    async def _confirm(self, question: Confirm) -> None:
        if isinstance(question, ConfirmCommit):
            clone, address = await self._clone(question.via)
            async with self.blame.asking(_git_need(clone, address), confirms=True):
                await clone.confirm(address, question.commit)
        else:
            server = await self._lfs_server(question.via, question.url)
            async with self.blame.asking(_lfs_need(server), confirms=True):
                await server.confirm(question.pointers)
            if self.verifies_lfs:
                await self._download(question, LfsReceipts, fresh=False)

    async def _main_needs(self) -> list[NeededServer]:
        """Raises Unavailable if one of main's submodules is out of reach, since it may name any host."""
        needs, addresses = [], await self._addresses()
        async for via, commit, clone, address, declared in self._main.walk(
            submodules=self._checkout.submodules
        ):
            with contextlib.suppress(Unbuildable):
                needs.append(_git_need(clone, address))
                await clone.require(address, commit)
                if await _has_lfs_files(clone.git_dir, commit):
                    needs.append(_lfs_need(self._lfs_server_at(via, declared.lfs_url, addresses)))
        return needs

    async def clone_with(self, via: Via, commit: str) -> Clone:
        clone, address = await self._clone(via)
        async with self.blame.asking(_git_need(clone, address)):
            await clone.require(address, commit)
        return clone

    async def clone_if_served(self, via: Via, commit: str) -> Clone | None:
        """Brings in a commit that no build needs, so a failure counts against no server or change."""
        try:
            clone, address = await self._clone(via)
            await clone.require(address, commit)
        except (Unavailable, Unbuildable):
            return None
        return clone

    async def unaffected(self, old: Via, new: Via, url: str | None, named: set[Content]) -> set[Content]:
        """Returns what stays put at `url` when its repository moves, or was missing before too."""

        def place(via: Via) -> str:
            is_commit = any(isinstance(each, str) for each in named)
            return str(
                addresses.repository((*via, url)) if url and is_commit else _resolve(addresses, via, url)
            )

        addresses = await self._addresses()
        with contextlib.suppress(Unbuildable):
            if place(old) == place(new):
                return named
        return await self._missing(old, url, await self._missing(new, url, named))

    async def _missing(self, via: Via, url: str | None, named: set[Content]) -> set[Content]:
        """Returns what is missing by its server's own word. One that is down or refuses may have it all."""
        missing = set[Content]()
        with contextlib.suppress(Unavailable, Unbuildable):
            for pointers in batches(each for each in named if isinstance(each, Pointer)):
                missing |= {*pointers} - {*await (await self._lfs_server(via, url)).held(pointers)}
            for commit in (each for each in named if isinstance(each, str)):
                clone, address = await self._clone((*via, url or ""))
                try:
                    await clone.confirm(address, commit)
                except Unbuildable:
                    missing.add(commit)
        return missing

    async def _pack(self, question: Snapshot | History, fresh: bool) -> AsyncIterator[bytes]:
        packer = (await self.clone_with(question.via, question.commit)).packer
        if isinstance(question, Snapshot):
            frame = packer.snapshot(question.commit, question.have, fresh)
        elif question.tags in self._tag_lists:
            tags, had = (self._tagged(each) for each in (question.tags, question.had))
            frame = packer.history([question.commit, *tags], [*filter(None, [question.have]), *had], fresh)
        else:
            raise NotFound("those tags came from another leader")
        async for chunk in frame:
            yield chunk

    def _tagged(self, tags: str) -> list[str]:
        return [line[:40].decode() for line in self._tag_lists.get(tags, b"").splitlines()]

    async def _tags(self, question: Tags) -> AsyncIterator[bytes]:
        clone, address = await self._clone(question.via)
        async with self.blame.asking(_git_need(clone, address)):
            listing = await clone.tags(address, question.commit, question.at)
        name = digest(listing)
        self._tag_lists.pop(name, None)
        self._tag_lists = dict([*self._tag_lists.items(), (name, listing)][-KEPT_TAG_LISTS:])
        yield name.encode() + (b"" if name == question.had else listing)

    async def _lfs_objects(self, question: LfsObjects, fresh: bool) -> AsyncIterator[bytes]:
        store = await self._download(question, LfsStore, fresh=fresh)
        for pointer in question.pointers:
            async for chunk in chunks_of(store.path(pointer)):
                yield chunk

    async def _download(
        self, question: LfsObjects | ConfirmLfs, kind: type[LfsStore], *, fresh: bool
    ) -> LfsStore:
        server = await self._lfs_server(question.via, question.url)
        git_dir = folder_for(self._folder, str(server.address), bool(question.url), "lfs")
        store = kind(git_dir)
        # A landing must not wait for the objects of a change behind it.
        wanted = sorted({each for each in question.pointers if fresh or not store.has(each)})
        async with contextlib.AsyncExitStack() as stack:
            for pointer in wanted if kind is LfsReceipts else [None]:
                await stack.enter_async_context(self._locks.setdefault((git_dir, pointer), asyncio.Lock()))
            make_folder(store.folder)
            git_dir.touch()
            if missing := [pointer for pointer in question.pointers if fresh or not store.has(pointer)]:
                async with self.blame.asking(_lfs_need(server)):
                    await server.download(missing, store)
        return store


def _resolve(addresses: Addresses, via: Via, url: str | None) -> Address:
    return addresses.at(url) if url else addresses.repository(via)


def _named_in(source: MainSource, addresses: Addresses, *, with_lfs: bool) -> Iterator[Address]:
    """Itself, its LFS server and its submodules."""
    submodules = [((*source.via, url), None) for url, _ in source.declared.submodules]
    lfs = [(source.via, source.declared.lfs_url)] if with_lfs else []
    for via, url in ((source.via, None), *lfs, *submodules):
        with contextlib.suppress(Unbuildable):
            yield _resolve(addresses, via, url)


def _git_need(clone: Clone, address: Address) -> NeededServer:
    return NeededServer(address, "git", partial(clone.probe, address))


def _lfs_need(server: LfsServer) -> NeededServer:
    return NeededServer(server.address, "lfs", server.probe)


async def _has_lfs_files(git_dir: Path, commit: str) -> bool:
    """The attributes come first, since the search for a pointer may read every file."""
    try:
        await git(git_dir, "grep", "--quiet", "filter=lfs", commit, "--", "*.gitattributes")
        await git(git_dir, "grep", "--quiet", "^oid sha256:", commit, "--")
    except GitFailed as error:
        if error.exit_status != 1:
            raise
        return False
    return True
