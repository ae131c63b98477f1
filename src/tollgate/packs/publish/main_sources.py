"""The repositories and LFS servers that main names, at any depth of submodules."""

import contextlib
import os
from collections.abc import AsyncGenerator, Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

from tollgate.base.errors import Unavailable
from tollgate.git.command import git
from tollgate.git.mirror.mirror import Mirror
from tollgate.packs.declarations import LIST_CONFIG, lfs_url, parse_config, submodule_urls
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.addresses import Address
from tollgate.packs.publish.clone import Clone
from tollgate.packs.requests import Via

KEPT_COMMITS = 4096


class Declared(NamedTuple):
    lfs_url: str | None
    # The URL and commit of each.
    submodules: list[tuple[str, str]]


class MainSource(NamedTuple):
    via: Via
    commit: str
    clone: Clone
    address: Address
    declared: Declared


class MainSources:
    """`open_clone` signs in wherever the gate has a login."""

    def __init__(self, mirror: Mirror, open_clone: Callable[[Via], Awaitable[tuple[Clone, Address]]]) -> None:
        self._mirror = mirror
        self._open_clone = open_clone
        self._declared: dict[str, Declared] = {}

    async def walk(self, *, submodules: bool = True) -> AsyncGenerator[MainSource]:
        """Outermost first. It ends by raising Unavailable if one was out of reach, as that may name more."""
        if not (main := self._mirror.ref(self._mirror.branch)):
            raise Unavailable("main has not been read from the origin yet")
        repositories, trouble = [(Via(), main)], None
        for via, commit in repositories:
            try:
                # What main names, and the gate would never fetch, needs no host.
                with contextlib.suppress(Unbuildable):
                    clone, address = await self._open_clone(via)
                    declared = await self._declared_in(clone, address, commit)
                    if submodules:
                        repositories += [((*via, url), commit) for url, commit in declared.submodules]
                    yield MainSource(via, commit, clone, address, declared)
            except Unavailable as error:
                trouble = trouble or error
        if trouble:
            raise trouble

    async def _declared_in(self, clone: Clone, address: Address, commit: str) -> Declared:
        if not (declared := self._declared.pop(commit, None)):
            await clone.require(address, commit)
            declared = await declared_by(clone.git_dir, commit)
        self._declared[commit] = declared
        if len(self._declared) > KEPT_COMMITS:
            del self._declared[next(iter(self._declared))]
        return declared


async def declared_by(git_dir: Path, commit: str) -> Declared:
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
    submodules = [(urls[path], links[path]) for path in urls if path in links]
    return Declared(lfs_url(configs.get(".lfsconfig", {})), submodules)
