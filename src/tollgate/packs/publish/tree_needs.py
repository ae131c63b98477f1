"""Lists what a recursive clone of a tree needs beyond its base, where no worker checks the tree out."""

import asyncio
import contextlib
import io
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from tollgate.base.config import Checkout
from tollgate.base.gates import repository_of
from tollgate.git.command import GitFailed, Run, environment, git
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.reader import object_id
from tollgate.packs import lfs_paths
from tollgate.packs.declarations import (
    LIST_CONFIG,
    MOST_NESTING,
    MOST_SUBMODULES,
    POINTER_BYTES,
    batches,
    lfs_url,
    parse_config,
    parse_pointer,
    submodule_urls,
)
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.clone import Clone
from tollgate.packs.publish.main_sources import declared_by
from tollgate.packs.requests import Confirm, ConfirmCommit, ConfirmLfs, Pointer, Via

TREES_AT_ONCE, PATHS_AT_ONCE, BLOBS_AT_ONCE = 4, 200, 5000
_NOTHING = object_id(b"tree", b"").hex()
_SUBMODULE = "160000"
# An edit of one of these can change what any other file needs.
_SETTINGS = (".gitattributes", ".lfsconfig", ".gitmodules")


class _File(NamedTuple):
    mode: str
    id: str


class TreeNeeds:
    """`fetch` brings in a submodule's commit, and returns its clone. `can_fetch` only tries."""

    def __init__(
        self,
        mirror: Mirror,
        checkout: Checkout,
        fetch: Callable[[Via, str], Awaitable[Clone]],
        can_fetch: Callable[[Via, str], Awaitable[bool]],
    ) -> None:
        self._mirror, self._checkout, self._fetch, self._can_fetch = mirror, checkout, fetch, can_fetch
        self._turns = asyncio.Semaphore(TREES_AT_ONCE)

    async def beyond(self, base: str, tree: str) -> set[Confirm]:
        """Raises Unbuildable if its settings are broken, or its submodules can't be fetched."""
        async with self._turns:
            needs = await self._added(self._mirror.git_dir, (), [base], tree)
            submodules = await _moves(self._mirror.git_dir, [base], needs)
        for each, earlier in submodules:
            if len(each.via) > MOST_NESTING or len(submodules) > MOST_SUBMODULES:
                raise Unbuildable(f"over {MOST_SUBMODULES} submodules, or nested over {MOST_NESTING} deep")
            clone = await self._fetch(each.via, each.commit)
            # The change may be the one that replaces a commit which its server has lost.
            bases = [commit for commit in earlier if await self._can_fetch(each.via, commit)] or [_NOTHING]
            inner = await self._added(clone.git_dir, each.via, bases, each.commit)
            submodules += await _moves(clone.git_dir, bases, inner)
            needs |= inner
        return needs

    async def _named_anew(self, run: Run, base: str, tree: str) -> set[tuple[str | None, Pointer | str]]:
        files, had = await _written(run, base, tree), set[tuple[str | None, Pointer | str]]()
        if any(PurePosixPath(path).name in _SETTINGS for path in files):
            files = await _written(run, _NOTHING, tree)
            # The change may be the one that mends such a file.
            with contextlib.suppress(Unbuildable):
                had = await self._named_by(run, base, await _written(run, _NOTHING, base))
        return await self._named_by(run, tree, files) - had

    async def _added(self, git_dir: Path, via: Via, bases: list[str], tree: str) -> set[Confirm]:
        with tempfile.TemporaryDirectory(dir=self._mirror.scratch) as folder:
            env = environment() | {"GIT_INDEX_FILE": f"{folder}/index"}
            run = partial(git, git_dir, "-C", folder, "--work-tree=.", env=env)
            added = set.intersection(*[await self._named_anew(run, base, tree) for base in bases])
        needs = set[Confirm]()
        for url in {url for url, _ in added}:
            named = [each for at, each in added if at == url]
            needs.update(
                ConfirmCommit(via=(*via, url), commit=each) for each in named if url and isinstance(each, str)
            )
            pointers = batches(each for each in named if isinstance(each, Pointer))
            needs.update(ConfirmLfs(via=via, url=url, pointers=batch) for batch in pointers)
        return needs

    async def _named_by(
        self, run: Run, tree: str, files: Mapping[str, _File]
    ) -> set[tuple[str | None, Pointer | str]]:
        """Each LFS object and submodule commit, with its server's URL."""
        named = set[tuple[str | None, Pointer | str]]()
        links = {path: file.id for path, file in files.items() if file.mode == _SUBMODULE}
        if links and self._checkout.submodules:
            urls = submodule_urls(await _config(run, tree, ".gitmodules"))
            named.update((urls[path], links[path]) for path in links.keys() & urls.keys())
        if self._checkout.lfs and (pointers := await _pointers(run, files)):
            rules = {
                str(folder / ".gitattributes") for path in pointers for folder in PurePosixPath(path).parents
            }
            await _index(run, {path: files[path] for path in pointers} | await _listed(run, tree, rules))
            config = await _config(run, tree, ".lfsconfig")
            wanted = await lfs_paths.wanted(run, pointers, config)
            named.update((lfs_url(config), each.stored) for each in wanted.values())
        return named


async def _moves(
    git_dir: Path, bases: list[str], needs: set[Confirm]
) -> list[tuple[ConfirmCommit, set[str]]]:
    """Each submodule commit among the needs, with those that the bases name in the same repository."""
    moved, had = [each for each in needs if isinstance(each, ConfirmCommit)], list[tuple[str, str]]()
    for base in bases if moved else ():
        # The change may be the one that mends `.gitmodules`.
        with contextlib.suppress(Unbuildable, GitFailed):
            had += (await declared_by(git_dir, base)).submodules
    return [
        (each, {commit for url, commit in had if repository_of(url) == repository_of(each.via[-1])})
        for each in moved
    ]


async def _written(run: Run, base: str, tree: str) -> dict[str, _File]:
    """A deleted file has the mode 000000."""
    fields = lfs_paths.split(await run("diff-tree", "-r", "-z", "--ignore-submodules=none", base, tree))
    return {path: _File(*row.split()[1:4:2]) for row, path in zip(fields[::2], fields[1::2], strict=True)}


async def _listed(run: Run, tree: str, paths: Iterable[str]) -> dict[str, _File]:
    """Those that are plain files."""
    found, wanted = {}, sorted(paths)
    for first in range(0, len(wanted), PATHS_AT_ONCE):
        listing = await run(
            "--literal-pathspecs", "ls-tree", "-z", tree, "--", *wanted[first : first + PATHS_AT_ONCE]
        )
        rows = (row.partition("\t") for row in lfs_paths.split(listing) if row.startswith("100"))
        found.update({path: _File(*facts.split()[::2]) for facts, _, path in rows})
    return found


async def _index(run: Run, files: Mapping[str, _File]) -> None:
    await run("read-tree", "--empty")
    rows = (f"{file.mode} {file.id}\t{path}" for path, file in files.items())
    await run("update-index", "-z", "--index-info", stdin=lfs_paths.joined(rows))


async def _config(run: Run, tree: str, name: str) -> dict[str, str]:
    if not (file := (await _listed(run, tree, [name])).get(name)):
        return {}
    try:
        return parse_config(await run(*LIST_CONFIG, "--blob", file.id))
    except GitFailed as error:
        if "bad config" in str(error):
            raise Unbuildable(f"{name}: {error}") from None
        raise


async def _pointers(run: Run, files: Mapping[str, _File]) -> dict[str, bytes]:
    """The content of those that look like LFS pointers."""
    plain = {path: file.id.encode() for path, file in files.items() if file.mode.startswith("100")}
    sizes = await run(
        "cat-file", "--batch-check=%(objectname) %(objectsize)", stdin=b"\n".join({*plain.values()})
    )
    if b"missing" in sizes:
        raise GitFailed("the leader's mirror lacks a file of that tree")
    small = [id for id, size in map(bytes.split, sizes.splitlines()) if int(size) < POINTER_BYTES]
    contents = await pointers_among(run, small)
    return {path: contents[id] for path, id in plain.items() if id in contents}


async def pointers_among(run: Run, blobs: list[bytes]) -> dict[bytes, bytes]:
    """By id, the content of those small blobs that look like LFS pointers."""
    found = {}
    for first in range(0, len(blobs), BLOBS_AT_ONCE):
        asked = blobs[first : first + BLOBS_AT_ONCE]
        output = io.BytesIO(await run("cat-file", "--batch=%(objectsize)", stdin=b"\n".join(asked)))
        for id in asked:
            if parse_pointer(content := output.read(int(output.readline()) + 1)[:-1]):
                found[id] = content
    return found
