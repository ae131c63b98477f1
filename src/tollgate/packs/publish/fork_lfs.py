"""Copies the LFS content that a commit from a fork adds to the origin, as a forge's merge button would.

The commit itself is on the origin, as a pull request's head. Its LFS objects are only in the fork.
"""

import contextlib
import tempfile
from pathlib import Path

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.git.command import GitFailed, git
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import Credentials
from tollgate.packs.declarations import LIST_CONFIG, POINTER_BYTES, lfs_url, parse_config, parse_pointer
from tollgate.packs.disk import LfsStore
from tollgate.packs.publish.addresses import Address, Addresses
from tollgate.packs.publish.blame import NoRepository, Refused
from tollgate.packs.publish.lfs import LfsServer
from tollgate.packs.publish.tree_needs import pointers_among
from tollgate.packs.requests import Pointer
from tollgate.runtime.tokens import Tokens

# The most that GitHub takes in one question.
BATCH = 100


class ForkLfs:
    def __init__(self, mirror: Mirror, tokens: Tokens, credentials: Credentials | None) -> None:
        self._mirror, self._tokens, self._credentials = mirror, tokens, credentials

    async def copy(self, fork: str, commit: str) -> None:
        """`fork` is OWNER/NAME, on the origin's host. What it lacks too is left for the build to report."""
        pointers = await self._added_pointers(commit)
        if not pointers or await self._names_own_server(commit):
            return
        login = await self._credentials() if self._credentials else None
        addresses = Addresses(self._mirror.repo.url, self._tokens, (), login)
        origin = self._server(addresses, addresses.origin_for_pushing())
        for first in range(0, len(pointers), BATCH):
            batch = pointers[first : first + BATCH]
            try:
                missing = set(batch) - set(await origin.held(batch))
            except NoRepository:
                # The origin has no LFS, so these only look like pointers.
                return
            if missing:
                await self._move(fork, sorted(missing), addresses, origin)

    async def _move(
        self, fork: str, pointers: list[Pointer], addresses: Addresses, origin: LfsServer
    ) -> None:
        source = self._server(addresses, addresses.repository((f"../../{fork}.git",)))
        try:
            pointers = await source.held(pointers)
        except Refused:
            raise TollgateError(
                f"its LFS files are only in {fork}, which the gate may not read: give the gate read access"
                " there, or push the branch to this repository"
            ) from None
        if pointers:
            with tempfile.TemporaryDirectory(dir=self._mirror.scratch) as scratch:
                await source.download(pointers, store := LfsStore(Path(scratch)))
                await origin.upload(pointers, store)

    def _server(self, addresses: Addresses, address: Address) -> LfsServer:
        return LfsServer(addresses, address, False, self._mirror.git_dir, self._mirror.repo.timeout_seconds)

    async def _added_pointers(self, commit: str) -> list[Pointer]:
        """From every commit that main lacks, so that each can still be checked out."""
        await self._mirror.require([commit])
        if not (main := self._mirror.ref(self._mirror.branch)):
            raise Unavailable("main has not been read from the origin yet")
        small = (
            "--filter=object:type=blob",
            f"--filter=blob:limit={POINTER_BYTES}",
            "--filter-provided-objects",
        )
        listing = await self._mirror.git(
            "rev-list", "--objects", "--no-object-names", *small, commit, f"^{main}"
        )
        contents = await pointers_among(self._mirror.git, listing.split())
        return sorted({found.stored for found in map(parse_pointer, contents.values()) if found})

    async def _names_own_server(self, commit: str) -> bool:
        """A fork and its origin then share that server."""
        with contextlib.suppress(GitFailed):
            listing = await git(self._mirror.git_dir, *LIST_CONFIG, "--blob", f"{commit}:.lfsconfig")
            return bool(lfs_url(parse_config(listing)))
        return False
