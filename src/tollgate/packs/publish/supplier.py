"""Answers machines' questions on the leader, from what it has fetched before or fetches now."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import structlog
from yarl import URL

from tollgate.base.config import Checkout
from tollgate.base.errors import NotFound, Unavailable
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import Credentials
from tollgate.packs.disk import LfsStore, folder_for, tidy
from tollgate.packs.publish.addresses import Address, Addresses
from tollgate.packs.publish.clone import Clone
from tollgate.packs.publish.lfs import LfsServer
from tollgate.packs.requests import History, LfsObjects, Snapshot, Tags, Via, digest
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
        self._turns: defaultdict[Path, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._tag_lists: dict[str, bytes] = {}

    async def answer(self, request: SourceRequest, fresh: bool) -> PackStream:
        """`fresh`: the last answer to this arrived damaged."""
        question = msgspec.json.decode(request.json, type=Snapshot | Tags | History | LfsObjects)
        await tidy(self._folder)
        try:
            match question:
                case Tags():
                    return await PackStream.of(self._folder, self._tags(question))
                case LfsObjects():
                    return await PackStream.of(self._folder, self._lfs_objects(question, fresh))
                case _:
                    return await PackStream.of(self._folder, self._pack(question, fresh))
        except Unavailable as error:
            log.warning("can't supply a checkout", error=str(error))
            await asyncio.sleep(REST_SECONDS)
            raise

    async def _addresses(self) -> Addresses:
        origin = self._mirror.repo.url
        if self._credentials and origin.startswith("http"):
            user, password = await self._credentials()
            origin = str(URL(origin).with_user(user).with_password(password))
        return Addresses(origin, self._tokens, self._checkout.local_folders)

    async def _clone(self, via: Via) -> tuple[Clone, Address]:
        """The origin's borrows from the mirror, so only tags are fetched twice, and no landing waits."""
        address = (await self._addresses()).repository(via)
        git_dir, lender = (
            folder_for(self._folder, str(address), bool(via)),
            None if via else self._mirror.git_dir,
        )
        clone = Clone(git_dir, self._mirror.repo.timeout_seconds, lender)
        return self._clones.setdefault(git_dir, clone), address

    async def _pack(self, question: Snapshot | History, fresh: bool) -> AsyncIterator[bytes]:
        clone, address = await self._clone(question.via)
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
        listing = await clone.tags(address, question.commit, question.at)
        name = digest(listing)
        self._tag_lists.pop(name, None)
        self._tag_lists = dict([*self._tag_lists.items(), (name, listing)][-KEPT_TAG_LISTS:])
        yield name.encode() + (b"" if name == question.had else listing)

    async def _lfs_objects(self, question: LfsObjects, fresh: bool) -> AsyncIterator[bytes]:
        addresses, url = await self._addresses(), question.url
        address = addresses.at(url) if url else addresses.repository(question.via)
        git_dir = folder_for(self._folder, str(address), bool(url), "lfs")
        store = LfsStore(git_dir)
        async with self._turns[git_dir], address.blaming_unknown_host():
            store.folder.mkdir(parents=True, exist_ok=True)
            git_dir.touch()
            if missing := [pointer for pointer in question.pointers if fresh or not store.has(pointer)]:
                server = LfsServer(
                    addresses, address, bool(url), self._mirror.git_dir, self._mirror.repo.timeout_seconds
                )
                await server.download(missing, store)
        for pointer in question.pointers:
            async for chunk in chunks_of(store.path(pointer)):
                yield chunk
