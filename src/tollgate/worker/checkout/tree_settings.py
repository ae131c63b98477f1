"""Reads a tree's `.gitmodules` and `.lfsconfig`."""

import json
import stat
from collections.abc import Mapping
from typing import NamedTuple

from tollgate.git.command import GitFailed
from tollgate.git.trees import SUBMODULE
from tollgate.packs.declarations import LIST_CONFIG, parse_config, submodule_names, submodule_urls
from tollgate.packs.faults import Unbuildable
from tollgate.packs.requests import Via
from tollgate.worker.checkout.trees import Trees
from tollgate.worker.checkout.worktree import WorkTree

# Of all the URLs on the way to a submodule or an LFS server. They must fit in a request's address.
MOST_URL_BYTES = 1500


class Declared(NamedTuple):
    """What one tree says of a submodule."""

    name: str
    url: str
    commit: str


def declared_in(trees: Trees, tree: bytes, gitmodules: Mapping[str, str]) -> dict[str, Declared]:
    """By path. One that `.gitmodules` does not name, or says not to update, stays empty, as in a clone."""
    urls = submodule_urls(gitmodules)
    return {
        path: Declared(name, urls[path], entry.id.hex())
        for path, name in sorted(submodule_names(gitmodules).items())
        if (entry := trees.entry_at(tree, path)) and entry.mode == SUBMODULE
    }


async def read_config(work: WorkTree, trees: Trees, tree: bytes, name: str) -> dict[str, str]:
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


def limit_urls(urls: Via) -> None:
    if len(json.dumps(urls)) > MOST_URL_BYTES or not "".join(urls).isprintable():
        raise Unbuildable(f"its URLs must be printable, and take at most {MOST_URL_BYTES} bytes together")
