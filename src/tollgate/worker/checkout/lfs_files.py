"""Replaces the LFS pointers that git has just written with their content. It needs no git-lfs."""

import contextlib
import hashlib
import os
import shlex
import shutil
from collections.abc import Iterable, Mapping
from pathlib import Path

from tollgate.git.command import GitFailed, Run, environment
from tollgate.git.command import git as run_git
from tollgate.packs.declarations import PointerFile, nul_joined, with_attribute
from tollgate.packs.disk import LfsStore
from tollgate.packs.faults import Unbuildable
from tollgate.packs.requests import Pointer
from tollgate.runtime.folders import make_folder
from tollgate.worker.checkout.verify import opened

# Git's filters, in shell. With the first, git sees a filled file as unchanged.
CLEAN = (
    "size=$(wc -c <%f); if [ $size = 0 ] || { [ $size -lt 1024 ] && grep -q '^oid sha256:' <%f; }; then cat;"
    " else printf 'version https://git-lfs.github.com/spec/v1\\noid sha256:%%.64s\\nsize %%s\\n'"
    ' "$(sha256sum)" $size; fi'
)
_SMUDGE = (
    'while read -r key value; do [ "$key" = oid ] && oid=${value#sha256:}; done; oid=${oid%%[!0-9a-f]*};'
    ' rest=${oid#??}; for store; do file=$store/${oid%"$rest"}/${rest%"${rest#??}"}/$oid;'
    ' [ -f "$file" ] && exec cat "$file"; done; exit 1'
)


def lend(git_dir: Path, objects: Mapping[Pointer, LfsStore]) -> dict[str, str]:
    """Lets the job's git fill these, and returns the filters that it needs. Call it in a thread."""
    if not shutil.which("git-lfs"):
        return {"clean": CLEAN, "smudge": _smudge_from(dict.fromkeys(objects.values()))}
    # Git-lfs can borrow a whole store, but `git lfs fsck` and a clone of the checkout don't look there.
    own = LfsStore(git_dir)
    for pointer, store in objects.items():
        make_folder((link := own.path(pointer)).parent)
        # A base's pointer may give the same object another size.
        with contextlib.suppress(FileExistsError):
            link.symlink_to(store.path(pointer))
    filters = {name: f"git-lfs {name} -- %f" for name in ("clean", "smudge")}
    return filters | {"process": "git-lfs filter-process"}


def _smudge_from(stores: Iterable[LfsStore]) -> str:
    return f"(set -- {shlex.join(str(store.folder) for store in stores)}; {_SMUDGE})".replace("%", "%%")


async def fill(git: Run, root: int, pointers: Mapping[str, PointerFile], store: LfsStore) -> None:
    """Git writes them, so that its index has their times and sizes."""
    for path in pointers:
        os.unlink(path, dir_fd=root)
    for extensions in {pointer.extensions for pointer in pointers.values()}:
        paths = {path: pointer for path, pointer in pointers.items() if pointer.extensions == extensions}
        steps = [_smudge_from([store])]
        steps += [await _smudge_command(store, name, min(paths)) for name in reversed(extensions)]
        # What an extension makes of bad input is for `verify` to judge.
        smudge = " | ".join(steps) + ("; true" if extensions else "")
        options = ("-c", f"filter.lfs.smudge={smudge}", "-c", "filter.lfs.required=true")
        await git(*options, "checkout-index", "--index", "-z", "--stdin", stdin=nul_joined(paths))


async def protect_lockable(
    git: Run, root: int, pointers: Mapping[str, PointerFile], config: Mapping[str, str]
) -> None:
    """Git-lfs makes them read-only for whoever has not locked them."""
    if config.get("lfs.setlockablereadonly", "").lower() not in ("false", "no", "off", "0"):
        for path in await with_attribute(git, pointers, "lockable", "set"):
            with opened(path, root, 0) as descriptor:
                os.fchmod(descriptor, os.fstat(descriptor).st_mode & ~0o222)


async def _smudge_command(store: LfsStore, extension: str, path: str) -> str:
    """Only the account's own git settings can name a program, as with git-lfs."""
    key = f"lfs.extension.{extension}.smudge"
    command = await run_git(store.folder, "config", "--default=", key, env=environment(remote=True))
    if not command.strip():
        raise Unbuildable(f"{path!r} needs an LFS extension, and the worker's git has no setting {key}")
    return os.fsdecode(command).strip()


def verify(root: int, pointers: Mapping[str, PointerFile], store: LfsStore) -> None:
    """Deletes from the store what turns out wrong. Call it in a thread."""
    wrong = None
    for path, pointer in pointers.items():
        with opened(path, root, 0) as descriptor, open(descriptor, "rb", closefd=False) as file:
            if hashlib.file_digest(file, "sha256").hexdigest() == pointer.oid:
                continue
        if pointer.extensions and store.is_sound(pointer.stored):
            raise Unbuildable(
                f"the LFS extensions of {path!r} do not give the content that its pointer names"
            )
        store.path(pointer.stored).unlink(missing_ok=True)
        wrong = path
    if wrong:
        raise WrongLfsContent(f"{wrong!r} does not have the content of its LFS object")


class WrongLfsContent(GitFailed):
    """The packs are not at fault."""
