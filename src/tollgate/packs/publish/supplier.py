"""Answers machines' questions on the leader, from what it has fetched before or fetches now."""

import asyncio
import contextlib
import os
from collections import defaultdict
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import msgspec
import structlog

from tollgate.base.config import Checkout
from tollgate.base.errors import NotFound, Unavailable
from tollgate.git.command import GitFailed, git
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import Credentials
from tollgate.packs.declarations import LIST_CONFIG, lfs_url, parse_config, submodule_urls
from tollgate.packs.disk import LfsStore, folder_for, tidy
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.addresses import Address, Addresses
from tollgate.packs.publish.blame import Blame, Need
from tollgate.packs.publish.clone import Clone
from tollgate.packs.publish.lfs import LfsServer
from tollgate.packs.requests import (
    AnyQuestion,
    Confirm,
    ConfirmCommit,
    ConfirmLfs,
    History,
    LfsObjects,
    Snapshot,
    Tags,
    Via,
    digest,
)
from tollgate.packs.transfer import PackStream, SourceRequest, chunks_of
from tollgate.runtime.tokens import Tokens

log = structlog.get_logger()

# Those who ask the same meanwhile share the failure, which spares a server that is in trouble.
REST_SECONDS = 1.0
KEPT_TAG_LISTS = 256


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
        self._locks: defaultdict[Path, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._tag_lists: dict[str, bytes] = {}
        self.blame = Blame(tokens, self._main_needs)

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
        return Addresses(self._mirror.repo.url, self._tokens, self._checkout.local_folders, login)

    async def _clone(self, via: Via) -> tuple[Clone, Address]:
        """The origin's borrows from the mirror, so only tags are fetched twice, and no landing waits."""
        address = (await self._addresses()).repository(via)
        git_dir, lender = (
            folder_for(self._folder, str(address), bool(via)),
            None if via else self._mirror.git_dir,
        )
        clone = Clone(git_dir, self._mirror.repo.timeout_seconds, lender)
        return self._clones.setdefault(git_dir, clone), address

    async def _lfs_server(self, via: Via, url: str | None) -> LfsServer:
        addresses = await self._addresses()
        address = addresses.at(url) if url else addresses.repository(via)
        return LfsServer(
            addresses, address, bool(url), self._mirror.git_dir, self._mirror.repo.timeout_seconds
        )

    async def _confirm(self, question: Confirm) -> None:
        if isinstance(question, ConfirmCommit):
            clone, address = await self._clone(question.via)
            async with self.blame.asking(_git_need(clone, address)):
                await clone.confirm(address, question.commit)
        else:
            server = await self._lfs_server(question.via, question.url)
            async with self.blame.asking(_lfs_need(server)):
                await server.confirm(question.pointers)

    async def _main_needs(self) -> list[Need]:
        """Raises Unavailable if one of main's submodules is out of reach, since it may name any host."""
        if not (main := self._mirror.ref(self._mirror.branch)):
            raise Unavailable("main has not been read from the origin yet")
        needs, repositories = [], [(Via(), main)]
        for via, commit in repositories:
            # What main names, and the gate would never fetch, needs no host.
            with contextlib.suppress(Unbuildable):
                clone, address = await self._clone(via)
                needs.append(_git_need(clone, address))
                await clone.require(address, commit)
                lfs, submodules = await _declared_in(clone.git_dir, commit)
                if self._checkout.submodules:
                    repositories += [((*via, url), commit) for url, commit in submodules]
                if await _has_lfs_files(clone.git_dir, commit):
                    needs.append(_lfs_need(await self._lfs_server(via, lfs)))
        return needs

    async def _pack(self, question: Snapshot | History, fresh: bool) -> AsyncIterator[bytes]:
        clone, address = await self._clone(question.via)
        async with self.blame.asking(_git_need(clone, address)):
            await clone.require(address, question.commit)
        packer = clone.packer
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
        server = await self._lfs_server(question.via, question.url)
        git_dir = folder_for(self._folder, str(server.address), bool(question.url), "lfs")
        store = LfsStore(git_dir)
        async with self._locks[git_dir]:
            store.folder.mkdir(parents=True, exist_ok=True)
            git_dir.touch()
            if missing := [pointer for pointer in question.pointers if fresh or not store.has(pointer)]:
                async with self.blame.asking(_lfs_need(server)):
                    await server.download(missing, store)
        for pointer in question.pointers:
            async for chunk in chunks_of(store.path(pointer)):
                yield chunk


def _git_need(clone: Clone, address: Address) -> Need:
    return Need(address, "git", partial(clone.probe, address))


def _lfs_need(server: LfsServer) -> Need:
    return Need(server.address, "lfs", server.probe)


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


async def _declared_in(git_dir: Path, commit: str) -> tuple[str | None, list[tuple[str, str]]]:
    """The commit's LFS server, and the URL and commit of each of its submodules."""

    async def entries(kind: str, *paths: str) -> dict[str, str]:
        listing = await git(git_dir, "--literal-pathspecs", "ls-tree", "-z", commit, "--", *paths)
        rows = (row.split(maxsplit=3) for row in os.fsdecode(listing).split("\0")[:-1])
        return {path: oid for _, found, oid, path in rows if found == kind}

    files = await entries("blob", ".lfsconfig", ".gitmodules")
    configs = {
        name: parse_config(await git(git_dir, *LIST_CONFIG, "--blob", oid)) for name, oid in files.items()
    }
    urls = submodule_urls(configs.get(".gitmodules", {}))
    links = await entries("commit", *filter(None, urls)) if urls else {}
    return lfs_url(configs.get(".lfsconfig", {})), [
        (urls[path], links[path]) for path in urls if path in links
    ]
