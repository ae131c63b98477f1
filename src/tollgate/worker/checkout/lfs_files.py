"""Replaces the LFS pointers that git has just written with their content. It needs no git-lfs."""

import functools
import hashlib
import json
import os
import re
import shlex
import shutil
from collections.abc import Mapping

from tollgate.git.command import GitFailed, Run
from tollgate.packs.disk import LfsStore
from tollgate.packs.requests import Pointer
from tollgate.worker.checkout.verify import opened

_POINTER = re.compile(
    rb"version (?:https://(?:git-lfs|hawser)\.github\.com/spec/v1|http://git-media\.io/v/2)\s+"
    rb"oid sha256:([0-9a-f]{64})\s+size ([0-9]{1,18})\s*"
)
# Git's filters, in shell. With the first, git sees a filled file as unchanged.
CLEAN = (
    "size=$(wc -c <%f); if [ $size = 0 ] || { [ $size -lt 1024 ] && grep -q '^oid sha256:' <%f; }; then cat;"
    " else printf 'version https://git-lfs.github.com/spec/v1\\noid sha256:%%.64s\\nsize %%s\\n'"
    ' "$(sha256sum)" $size; fi'
)
_SMUDGE = (
    'while read -r key value; do [ "$key" = oid ] && oid=${value#sha256:}; done; oid=${oid%%[!0-9a-f]*};'
    ' rest=${oid#??}; exec cat "$store/${oid%"$rest"}/${rest%"${rest#??}"}/$oid"'
)


@functools.cache
def job_config() -> str:
    """Where there is a git-lfs, a job gets the settings that it expects, and its own commands work."""
    settings = {"clean": CLEAN}
    if shutil.which("git-lfs"):
        settings = {name: f"git-lfs {name} -- %f" for name in ("clean", "smudge")}
        settings["process"] = "git-lfs filter-process"
    return '[filter "lfs"]\n' + "".join(f"\t{key} = {json.dumps(value)}\n" for key, value in settings.items())


async def wanted(git: Run, written: Mapping[str, bytes], config: Mapping[str, str]) -> dict[str, Pointer]:
    """Those of the `written` files that a developer's clone would fill. `config` is from `.lfsconfig`."""
    pointers = {
        path: Pointer(match[1].decode(), int(match[2]))
        for path, content in written.items()
        if (match := _POINTER.fullmatch(content))
    }
    fields = _split(await git("check-attr", "-z", "--stdin", "filter", stdin=_joined(pointers)))
    paths = {path for path, value in zip(fields[::3], fields[2::3], strict=True) if value == "lfs"}
    if included := config.get("lfs.fetchinclude"):
        paths &= await _matching(git, included)
    if excluded := config.get("lfs.fetchexclude"):
        paths -= await _matching(git, excluded)
    return {path: pointers[path] for path in paths}


async def fill(git: Run, root: int, pointers: Mapping[str, Pointer], store: LfsStore) -> None:
    """Git writes them, so that its index has their times and sizes."""
    for path in pointers:
        os.unlink(path, dir_fd=root)
    smudge = f"store={shlex.quote(str(store.folder))}; {_SMUDGE}".replace("%", "%%")
    options = ("-c", f"filter.lfs.smudge={smudge}", "-c", "filter.lfs.required=true")
    await git(*options, "checkout-index", "--index", "-z", "--stdin", stdin=_joined(pointers))


def verify(root: int, pointers: Mapping[str, Pointer], store: LfsStore) -> None:
    """Deletes from the store what turns out wrong. Call it in a thread."""
    wrong = None
    for path, pointer in pointers.items():
        with opened(path, root, 0) as descriptor, open(descriptor, "rb", closefd=False) as file:
            if hashlib.file_digest(file, "sha256").hexdigest() != pointer.oid:
                store.path(pointer).unlink(missing_ok=True)
                wrong = path
    if wrong:
        raise WrongLfsContent(f"{wrong!r} does not have the content of its LFS object")


class WrongLfsContent(GitFailed):
    """The packs are not at fault."""


async def _matching(git: Run, patterns: str) -> set[str]:
    options = (f"--exclude={pattern.strip()}" for pattern in patterns.split(","))
    return set(_split(await git("ls-files", "-z", "--cached", "--ignored", *options)))


def _joined(paths: Mapping[str, object]) -> bytes:
    return b"".join(os.fsencode(path) + b"\0" for path in paths)


def _split(output: bytes) -> list[str]:
    return os.fsdecode(output).split("\0")[:-1]
