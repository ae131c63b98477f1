"""The pack files of a machine's cache. Git and other workers read them while they change."""

import asyncio
import contextlib
import hashlib
import os
from collections.abc import Iterable, Sequence
from pathlib import Path

from aiohttp import StreamReader

from tollgate.git.command import matches_its_checksum
from tollgate.packs.faults import FetchFailed
from tollgate.packs.format import DIGEST_BYTES, FRAME, VERSION, Damaged, Pack, check, join, object_ids
from tollgate.runtime.folders import make_folder

# A pack below this size is held in memory, and joined with others.
SMALL_BYTES = 2**20
JOINED_BYTES = 4 * SMALL_BYTES
# Every reader opens every index, so small packs must not pile up.
MOST_SMALL_PACKS = 24


class FolderDamaged(FetchFailed):
    """A pack that arrived whole is whole no longer."""


class PackFolder:
    """Files are named `GROUP.DIGEST.pack`. The packs of a group are joined, and deleted, together."""

    def __init__(self, path: Path) -> None:
        self._path = path

    async def receive(self, group: str, frames: StreamReader, size: int) -> None:
        try:
            await self._receive(group, frames, size)
        finally:
            for kind in ("pack", "idx"):
                self._scratch(kind).unlink(missing_ok=True)

    async def _receive(self, group: str, frames: StreamReader, size: int) -> None:
        held: list[Pack] = []
        held_bytes = 0
        while size > 0:
            version, idx_size, pack_size = FRAME.unpack(await frames.readexactly(FRAME.size))
            size -= FRAME.size + idx_size + pack_size
            if version != VERSION or size < 0 or min(idx_size, pack_size) < DIGEST_BYTES:
                raise Damaged("a pack's frame is damaged, or from a newer version of Tollgate")
            if idx_size + pack_size >= SMALL_BYTES:
                await self._spool(frames, idx_size, "idx")
                self._install(group, await self._spool(frames, pack_size, "pack"))
            else:
                idx = check(await frames.readexactly(idx_size))
                held.append(Pack(idx, check(await frames.readexactly(pack_size))))
                held_bytes += idx_size + pack_size
            if held and (held_bytes >= JOINED_BYTES or not size):
                self._write(group, join(held))
                held, held_bytes = [], 0
        self._join_small(group)

    def size(self, group: str) -> int:
        paths = (Path(path) for name, (_, path) in self._files().items() if name.startswith(f"{group}."))
        return sum(path.stat().st_size for path in paths)

    def keep_only(self, groups: Iterable[str]) -> None:
        kept = set(groups)
        for path in self._path.iterdir():
            if path.name.partition(".")[0] not in kept:
                path.unlink(missing_ok=True)

    def take(self, other: "PackFolder") -> None:
        """Moves its packs here. Readers find a pack by its index, so those come last."""
        for name, (_, path) in sorted(other._files().items(), key=lambda file: file[0].endswith(".idx")):
            Path(path).replace(self._path / name)

    def mirror(self, folders: Sequence["PackFolder"]) -> None:
        """Makes this folder hard links to their packs, which then outlive any joining or deleting there."""
        make_folder(self._path)
        linked, last = self._files(), None
        # A listing during a join may miss a pack. Two equal ones can't.
        while (found := {name: file for each in folders for name, file in each._files().items()}) != last:
            for name in [name for name in linked if name not in found or linked[name][0] != found[name][0]]:
                Path(linked.pop(name)[1]).unlink()
            for name in found.keys() - linked.keys():
                with contextlib.suppress(FileNotFoundError):
                    os.link(found[name][1], link := f"{self._path}/{name}")
                    linked[name] = found[name][0], link
            last = found

    def _files(self) -> dict[str, tuple[int, str]]:
        """The inode and path of each pack and index, by name."""
        with contextlib.suppress(FileNotFoundError, NotADirectoryError), os.scandir(self._path) as listing:
            return {
                entry.name: (entry.inode(), entry.path)
                for entry in listing
                if entry.name.endswith((".pack", ".idx")) and entry.is_file(follow_symlinks=False)
            }
        return {}

    def intact(self) -> bool:
        """Reads every byte, so call it in a thread."""
        try:
            return all(matches_its_checksum(Path(path)) for _, path in self._files().values())
        except OSError:
            return False

    async def _spool(self, frames: StreamReader, size: int, kind: str) -> bytes:
        digest = hashlib.sha1()
        with self._scratch(kind).open("wb") as file:
            for left in range(size - DIGEST_BYTES, 0, -(2**18)):
                chunk = await frames.readexactly(min(left, 2**18))
                digest.update(chunk)
                file.write(chunk)
                # A fast sender never makes the read wait, and heartbeats share this loop.
                await asyncio.sleep(0)
            if await frames.readexactly(DIGEST_BYTES) != digest.digest():
                raise Damaged("a pack's checksum is wrong")
            file.write(digest.digest())
        return digest.digest()

    def _write(self, group: str, pack: Pack) -> None:
        self._scratch("idx").write_bytes(pack.idx)
        self._scratch("pack").write_bytes(pack.data)
        self._install(group, pack.data[-DIGEST_BYTES:])

    def _install(self, group: str, digest: bytes) -> None:
        # Readers find a pack by its index, so that comes last.
        for kind in ("pack", "idx"):
            self._scratch(kind).replace(self._path / f"{group}.{digest.hex()}.{kind}")

    def _scratch(self, kind: str) -> Path:
        return self._path / f"incoming.{os.getpid()}-{kind}"

    def _join_small(self, group: str) -> None:
        with os.scandir(self._path) as listing:
            own = [
                entry.path
                for entry in listing
                if entry.name.startswith(group) and entry.name.endswith(".idx")
            ]
        if len(own) <= MOST_SMALL_PACKS:
            return
        try:
            paths = (Path(idx).with_suffix(".pack") for idx in own)
            small = [path for path in paths if path.stat().st_size < SMALL_BYTES]
            if len(small) <= MOST_SMALL_PACKS:
                return
            packs = {
                path: Pack(check(path.with_suffix(".idx").read_bytes()), check(path.read_bytes()))
                for path in small
            }
        except (Damaged, FileNotFoundError) as error:
            raise FolderDamaged(f"the cache was damaged: {error}") from None
        # Packs of trees may share objects, and git rejects a pack that holds one twice.
        seen: set[bytes] = set()
        joined = []
        for path, pack in packs.items():
            if seen.isdisjoint(ids := object_ids(pack.idx)):
                seen.update(ids)
                joined.append(path)
        if len(joined) > 1:
            self._write(group, join([packs[path] for path in joined]))
            for path in joined:
                path.with_suffix(".idx").unlink()
                path.unlink()
