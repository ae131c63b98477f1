"""Which files of an index git-lfs would fill."""

import os
from collections.abc import Iterable, Mapping

from tollgate.git.command import Run
from tollgate.packs.declarations import PointerFile, parse_pointer


async def wanted(git: Run, written: Mapping[str, bytes], config: Mapping[str, str]) -> dict[str, PointerFile]:
    """Those of the `written` files that a developer's clone would fill. `config` is from `.lfsconfig`."""
    pointers = {path: found for path, content in written.items() if (found := parse_pointer(content))}
    paths = await with_attribute(git, pointers, "filter", "lfs")
    if included := config.get("lfs.fetchinclude"):
        paths &= await _matching(git, included)
    if excluded := config.get("lfs.fetchexclude"):
        paths -= await _matching(git, excluded)
    return {path: pointers[path] for path in paths}


async def with_attribute(git: Run, paths: Iterable[str], name: str, value: str) -> set[str]:
    fields = split(await git("check-attr", "--cached", "-z", "--stdin", name, stdin=joined(paths)))
    return {path for path, found in zip(fields[::3], fields[2::3], strict=True) if found == value}


async def _matching(git: Run, patterns: str) -> set[str]:
    options = (f"--exclude={pattern.strip()}" for pattern in patterns.split(","))
    return set(split(await git("ls-files", "-z", "--cached", "--ignored", *options)))


def joined(paths: Iterable[str]) -> bytes:
    return b"".join(os.fsencode(path) + b"\0" for path in paths)


def split(output: bytes) -> list[str]:
    return os.fsdecode(output).split("\0")[:-1]
