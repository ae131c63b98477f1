"""What a tree says of content that lives elsewhere: its submodules, its LFS server and its LFS pointers."""

import hashlib
import os
import re
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from tollgate.git.command import Run
from tollgate.packs.requests import Pointer

# Git-lfs takes nothing longer for a pointer.
POINTER_BYTES = 1024
EMPTY = Pointer(hashlib.sha256().hexdigest(), 0)
# So many fit in a request's address.
POINTERS_AT_ONCE = 40
MOST_SUBMODULES, MOST_NESTING = 1000, 10
# Lists a file of settings, which is named next, for `parse_config`.
LIST_CONFIG = ("config", "--null", "--list", "--no-includes")
_POINTER = re.compile(
    rb"\s*version (?:https://(?:git-lfs|hawser)\.github\.com/spec/v1|http://git-media\.io/v/2)\s+"
    rb"oid sha256:([0-9a-f]{64})\s+size ([0-9]{1,18})\s*"
)
_EXTENSION = re.compile(rb"(?m)^ext-([0-9])-(\w[\w-]*) sha256:([0-9a-f]{64})\r?\n")


class PointerFile(NamedTuple):
    # What the LFS server holds.
    stored: Pointer
    # The extensions of git-lfs that made `stored` from the file, in the order in which they ran.
    extensions: tuple[str, ...]
    # The SHA-256 of the file itself.
    oid: str


def parse_pointer(content: bytes) -> PointerFile | None:
    if len(content) >= POINTER_BYTES or not (match := _POINTER.fullmatch(_EXTENSION.sub(b"", content))):
        return None
    stored, steps = Pointer(match[1].decode(), int(match[2])), sorted(_EXTENSION.findall(content))
    if not stored.size:
        # Git-lfs makes an empty file of it, and no server holds that.
        return PointerFile(EMPTY, (), EMPTY.oid)
    # Each extension's line has the hash of its input.
    oid = steps[0][2].decode() if steps else stored.oid
    return PointerFile(stored, () if oid == stored.oid else tuple(name.decode() for _, name, _ in steps), oid)


def batches(pointers: Iterable[Pointer]) -> list[tuple[Pointer, ...]]:
    """Returns the pointers that a server must hold, in batches that fit a request."""
    ordered = tuple(sorted(set(pointers) - {EMPTY}))
    return [ordered[first : first + POINTERS_AT_ONCE] for first in range(0, len(ordered), POINTERS_AT_ONCE)]


def parse_config(listing: bytes) -> dict[str, str]:
    return dict(line.partition("\n")[::2] for line in os.fsdecode(listing).split("\0") if line)


def lfs_url(lfsconfig: Mapping[str, str]) -> str | None:
    return lfsconfig.get("lfs.url") or lfsconfig.get("remote.origin.lfsurl")


def submodule_names(gitmodules: Mapping[str, str]) -> dict[str, str]:
    """The names of the submodules that a recursive clone would fetch, by path."""
    names = (found[1] for key in gitmodules if (found := re.fullmatch(r"submodule\.(.*)\.path", key)))
    return {
        gitmodules[f"submodule.{name}.path"]: name
        for name in names
        if gitmodules.get(f"submodule.{name}.url") and gitmodules.get(f"submodule.{name}.update") != "none"
    }


def submodule_urls(gitmodules: Mapping[str, str]) -> dict[str, str]:
    """The URLs of the submodules that a recursive clone would fetch, by path."""
    return {path: gitmodules[f"submodule.{name}.url"] for path, name in submodule_names(gitmodules).items()}


async def files_to_fill(
    git: Run, written: Mapping[str, bytes], config: Mapping[str, str]
) -> dict[str, PointerFile]:
    """Returns those of the `written` files that a developer's clone would fill.

    `config` is from `.lfsconfig`.
    """
    pointers = {path: found for path, content in written.items() if (found := parse_pointer(content))}
    paths = await with_attribute(git, pointers, "filter", "lfs")
    if included := config.get("lfs.fetchinclude"):
        paths &= await _matching(git, included)
    if excluded := config.get("lfs.fetchexclude"):
        paths -= await _matching(git, excluded)
    return {path: pointers[path] for path in paths}


async def with_attribute(git: Run, paths: Iterable[str], name: str, value: str) -> set[str]:
    fields = nul_split(await git("check-attr", "--cached", "-z", "--stdin", name, stdin=nul_joined(paths)))
    return {path for path, found in zip(fields[::3], fields[2::3], strict=True) if found == value}


async def _matching(git: Run, patterns: str) -> set[str]:
    options = (f"--exclude={pattern.strip()}" for pattern in patterns.split(","))
    return set(nul_split(await git("ls-files", "-z", "--cached", "--ignored", *options)))


def nul_joined(paths: Iterable[str]) -> bytes:
    return b"".join(os.fsencode(path) + b"\0" for path in paths)


def nul_split(output: bytes) -> list[str]:
    return os.fsdecode(output).split("\0")[:-1]
