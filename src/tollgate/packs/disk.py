"""How the leader and machines keep what came from other repositories."""

import asyncio
import contextlib
import errno
import hashlib
import os
import secrets
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path

from tollgate.packs.format import Damaged
from tollgate.packs.requests import Pointer, digest
from tollgate.runtime.folders import make_folder

# Whoever uses a source or an LFS object sets its time.
UNUSED_SECONDS = 14 * 86400
TIDY_SECONDS = 86400
_tidied_at: dict[Path, float] = {}


def folder_for(parent: Path, *key: object) -> Path:
    """One for each source, so that a change which breaks a URL can't pass on what another URL gave."""
    return parent / digest(repr(key).encode())


async def tidy(parent: Path) -> None:
    """Now and then, deletes the sources and LFS objects in `parent` that have long gone unused."""
    if time.time() - _tidied_at.get(parent, 0) > TIDY_SECONDS:
        _tidied_at[parent] = time.time()
        await asyncio.to_thread(_drop_unused, parent)


def _drop_unused(parent: Path) -> None:
    for path in (*parent.glob("*/lfs/objects/*/*/*"), *parent.glob("*")):
        with contextlib.suppress(OSError):
            if time.time() - path.stat().st_mtime > UNUSED_SECONDS:
                shutil.rmtree(path) if path.is_dir() else path.unlink()


class WrongSize(Damaged):
    """The pointer is at fault, and not what was sent."""


class LfsStore:
    """Laid out as git-lfs does it in the repository `git_dir`."""

    def __init__(self, git_dir: Path) -> None:
        self.folder = git_dir / "lfs" / "objects"

    def path(self, pointer: Pointer) -> Path:
        return self.folder / pointer.oid[:2] / pointer.oid[2:4] / pointer.oid

    def has(self, pointer: Pointer) -> bool:
        with contextlib.suppress(OSError):
            os.utime(path := self.path(pointer))
            return path.stat().st_size == pointer.size
        return False

    def is_sound(self, pointer: Pointer) -> bool:
        """Reads every byte, so call it in a thread."""
        with self.path(pointer).open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest() == pointer.oid

    async def put(self, pointer: Pointer, chunks: AsyncIterator[bytes]) -> None:
        """Raises Damaged, unless `chunks` are what the pointer names."""
        path = self.path(pointer)
        make_folder(path.parent)
        # It is copied once more, to be sent or checked out. A pointer may claim any size.
        if (disk := shutil.disk_usage(path.parent)).total < pointer.size:
            raise WrongSize(f"LFS object {pointer.oid} claims {pointer.size} bytes, more than the whole disk")
        if disk.free < 2 * pointer.size:
            raise OSError(errno.ENOSPC, f"no room for an LFS object of {pointer.size} bytes")
        scratch = path.with_name(f"incoming-{secrets.token_hex(8)}")
        try:
            with scratch.open("wb") as file:
                async for chunk in _verified(pointer, chunks):
                    file.write(chunk)
            scratch.replace(path)
        finally:
            scratch.unlink(missing_ok=True)


class LfsReceipts(LfsStore):
    """Keeps only an empty file for each object that was sound, where nothing is checked out."""

    def path(self, pointer: Pointer) -> Path:
        return super().path(pointer).with_suffix(f".{pointer.size}")

    def has(self, pointer: Pointer) -> bool:
        return self.path(pointer).exists()

    async def put(self, pointer: Pointer, chunks: AsyncIterator[bytes]) -> None:
        async for _ in _verified(pointer, chunks):
            pass
        make_folder(self.path(pointer).parent)
        self.path(pointer).touch()


async def _verified(pointer: Pointer, chunks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    found, size = hashlib.sha256(), 0
    async for chunk in chunks:
        found.update(chunk)
        yield chunk
        # A server that a change names could send without end.
        if (size := size + len(chunk)) > pointer.size + 2**20:
            break
    if found.hexdigest() != pointer.oid:
        raise Damaged(f"what came for LFS object {pointer.oid} has another hash")
    if size != pointer.size:
        raise WrongSize(f"LFS object {pointer.oid} has {size} bytes, not {pointer.size}")
