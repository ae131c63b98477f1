"""Lists what a recursive clone of a tree needs beyond its base, where no worker checks the tree out."""

import asyncio
import contextlib
import io
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from tollgate.base.config import Checkout
from tollgate.base.gates import repository_of
from tollgate.git.command import GitFailed, Run, environment, git
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.trees import EMPTY_TREE
from tollgate.packs import declarations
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
from tollgate.packs.publish.supplier import Content, Supplier
from tollgate.packs.requests import Confirm, ConfirmCommit, ConfirmLfs, Pointer, Via

TREES_AT_ONCE, PATHS_AT_ONCE, BLOBS_AT_ONCE = 4, 200, 5000
_SUBMODULE = "160000"
# An edit of one of these can change what any other file needs.
_SETTINGS = (".gitattributes", ".lfsconfig", ".gitmodules")
# Content comes with the URL of its server, if the tree gives one.
_Named = tuple[str | None, Content]


class _File(NamedTuple):
    mode: str
    id: str


class _Version(NamedTuple):
    """A commit or tree of the repository at `via`, and where the leader has it."""

    git_dir: Path
    via: Via
    id: str


class TreeNeeds:
    """`fetch` brings in a submodule's commit, and returns its clone."""

    def __init__(
        self,
        mirror: Mirror,
        checkout: Checkout,
        fetch: Callable[[Via, str], Awaitable[Clone]],
        supplier: Supplier,
    ) -> None:
        self._mirror, self._checkout, self._fetch, self._supplier = mirror, checkout, fetch, supplier
        self._turns = asyncio.Semaphore(TREES_AT_ONCE)

    async def beyond(self, base: str, tree: str) -> set[Confirm]:
        """Raises Unbuildable if its settings are broken, or its submodules can't be fetched."""
        async with self._turns:
            new = _Version(self._mirror.git_dir, (), tree)
            needs = await self._added(new, earlier := [new._replace(id=base)])
            submodules = await _moves(new, earlier, needs)
        for each, replaced in submodules:
            if len(each.via) > MOST_NESTING or len(submodules) > MOST_SUBMODULES:
                raise Unbuildable(f"over {MOST_SUBMODULES} submodules, or nested over {MOST_NESTING} deep")
            new = _Version((await self._fetch(each.via, each.commit)).git_dir, each.via, each.commit)
            earlier = [found for old in replaced if (found := await self._find(old, each.via))]
            inner = await self._added(new, earlier)
            submodules += await _moves(new, earlier, inner)
            needs |= inner
        return needs

    async def _find(self, old: ConfirmCommit, moved_to: Via) -> _Version | None:
        """The change may be the one that replaces a commit which its server has lost."""
        for via in dict.fromkeys([moved_to, old.via]):
            if clone := await self._supplier.clone_if_served(via, old.commit):
                return _Version(clone.git_dir, old.via, old.commit)
        return None

    @contextlib.contextmanager
    def _opened(self, version: _Version) -> Iterator[Run]:
        with tempfile.TemporaryDirectory(dir=self._mirror.scratch) as folder:
            env = environment() | {"GIT_INDEX_FILE": f"{folder}/index"}
            yield partial(git, version.git_dir, "-C", folder, "--work-tree=.", env=env)

    async def _unaffected(self, old: _Version, new: _Version, added: set[_Named]) -> set[_Named]:
        """Those that a repository which has moved named before, and that the move has no bearing on."""
        kept, found = set[_Named](), set[_Named]()
        with self._opened(old) as run, contextlib.suppress(Unbuildable):
            kept = added & await self._named_by(run, old.id, await _written(run, EMPTY_TREE, old.id))
        for url in {url for url, _ in kept}:
            named = {each for at, each in kept if at == url}
            found.update(
                (url, each) for each in await self._supplier.unaffected(old.via, new.via, url, named)
            )
        return found

    async def _named_anew(self, run: Run, base: str, tree: str) -> set[_Named]:
        files, had = await _written(run, base, tree), set[_Named]()
        if any(PurePosixPath(path).name in _SETTINGS for path in files):
            files = await _written(run, EMPTY_TREE, tree)
            # The change may be the one that mends such a file.
            with contextlib.suppress(Unbuildable):
                had = await self._named_by(run, base, await _written(run, EMPTY_TREE, base))
        return await self._named_by(run, tree, files) - had

    async def _added(self, new: _Version, earlier: list[_Version]) -> set[Confirm]:
        via, needs = new.via, set[Confirm]()
        with self._opened(new) as run:
            bases = [old.id for old in earlier if old.via == via] or [EMPTY_TREE]
            added = set.intersection(*[await self._named_anew(run, base, new.id) for base in bases])
        for old in earlier:
            if added and old.via != via:
                added -= await self._unaffected(old, new, added)
        for url in {url for url, _ in added}:
            named = [each for at, each in added if at == url]
            needs.update(
                ConfirmCommit(via=(*via, url), commit=each) for each in named if url and isinstance(each, str)
            )
            pointers = batches(each for each in named if isinstance(each, Pointer))
            needs.update(ConfirmLfs(via=via, url=url, pointers=batch) for batch in pointers)
        return needs

    async def _named_by(self, run: Run, tree: str, files: Mapping[str, _File]) -> set[_Named]:
        """Each LFS object and submodule commit, with its server's URL."""
        named = set[_Named]()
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
            wanted = await declarations.files_to_fill(run, pointers, config)
            named.update((lfs_url(config), each.stored) for each in wanted.values())
        return named


async def _moves(
    new: _Version, earlier: list[_Version], needs: set[Confirm]
) -> list[tuple[ConfirmCommit, set[ConfirmCommit]]]:
    """Each submodule commit among the needs, with those that it may replace.

    They are those that were named at the same URL, or else at one that is no longer named.
    """
    moved, had = [each for each in needs if isinstance(each, ConfirmCommit)], list[ConfirmCommit]()
    if not moved:
        return []
    for old in earlier:
        had += await _submodules(old)
    named = {repository_of(each.via[-1]) for each in await _submodules(new)}
    gone = {old for old in had if repository_of(old.via[-1]) not in named}

    def replaced_at(url: str) -> set[ConfirmCommit]:
        same = (old for old in had if repository_of(old.via[-1]) == repository_of(url))
        return {ConfirmCommit(via=(*old.via[:-1], url), commit=old.commit) for old in same}

    return [(each, replaced_at(each.via[-1]) or gone) for each in moved]


async def _submodules(version: _Version) -> list[ConfirmCommit]:
    # The change may be the one that mends `.gitmodules`.
    with contextlib.suppress(Unbuildable, GitFailed):
        declared = await declared_by(version.git_dir, version.id)
        return [ConfirmCommit(via=(*version.via, url), commit=commit) for url, commit in declared.submodules]
    return []


async def _written(run: Run, base: str, tree: str) -> dict[str, _File]:
    """A deleted file has the mode 000000."""
    fields = declarations.nul_split(
        await run("diff-tree", "-r", "-z", "--ignore-submodules=none", base, tree)
    )
    return {path: _File(*row.split()[1:4:2]) for row, path in zip(fields[::2], fields[1::2], strict=True)}


async def _listed(run: Run, tree: str, paths: Iterable[str]) -> dict[str, _File]:
    """Returns those of the paths that are plain files."""
    found, wanted = {}, sorted(paths)
    for first in range(0, len(wanted), PATHS_AT_ONCE):
        listing = await run(
            "--literal-pathspecs", "ls-tree", "-z", tree, "--", *wanted[first : first + PATHS_AT_ONCE]
        )
        rows = (row.partition("\t") for row in declarations.nul_split(listing) if row.startswith("100"))
        found.update({path: _File(*facts.split()[::2]) for facts, _, path in rows})
    return found


async def _index(run: Run, files: Mapping[str, _File]) -> None:
    await run("read-tree", "--empty")
    rows = (f"{file.mode} {file.id}\t{path}" for path, file in files.items())
    await run("update-index", "-z", "--index-info", stdin=declarations.nul_joined(rows))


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
