"""Makes the packs that machines ask for, from the mirror or from a submodule's clone.

Every machine downloads the stream, in order, so a large change's files go in a *parcel* instead. That is
packed when a machine first asks for it, and only the tickets of trees that may hold its files name it. So no
other build waits for it, and a new stream does not repeat it.
"""

import hashlib
import io
import tempfile
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from pathlib import Path

from tollgate.git.command import GitFailed, Run
from tollgate.packs.format import FRAME, VERSION, Added, Objects
from tollgate.packs.transfer import chunks_of
from tollgate.runtime.turns import Turns

# The repository's deltas are reused. A search for more would take far longer than it saves.
_WALK = ("--revs", "--window=0")

# A tree that adds more than this to its parent has a parcel.
MOST_STREAMED_BYTES = 4 * 2**20
MOST_STREAMED_FILES = 2000


class Packer:
    """With `verify`, a pack is unpacked before it is sent, so that damage in the repository shows."""

    def __init__(self, git: Run, scratch: Path) -> None:
        self._git = git
        self._scratch = scratch

    async def present(self, names: Iterable[str]) -> list[str]:
        """The ids of those that the repository has."""
        found = await self._git("cat-file", "--batch-check=%(objectname)", stdin=_lines(names))
        return [line for line in found.decode().splitlines() if " " not in line]

    async def added(self, pairs: Sequence[tuple[str, str]]) -> list[Added]:
        """What each second tree has that the first has not, at the same path."""
        asked = _lines(f"{base} {tree}" for base, tree in pairs)
        output = (
            await self._git("diff-tree", "--stdin", "-r", "-t", "--no-renames", stdin=asked) if pairs else b""
        )
        results, turns = list[Added](), Turns()
        for line in io.BytesIO(output):
            await turns.take()
            line = line.removesuffix(b"\n")
            # `BASE TREE`, and then `:MODE MODE ID ID STATUS<tab>PATH` for each difference.
            if not line.startswith(b":"):
                results.append(Added({line[41:81]: b""}, {}))
            elif line[8:14] == b"040000":
                results[-1].trees[line[56:96]] = line[99:299]
            elif line[8:14] not in (b"000000", b"160000"):
                # It is neither a deletion nor a submodule's commit.
                results[-1].files[line[56:96]] = line[99:299]
        # Git passes over a pair that it can't read, and still succeeds.
        if len(results) != len(pairs):
            raise GitFailed("the mirror lacks a tree that was to be published")
        return results

    async def parcel(self, files: Objects, verify: bool) -> AsyncIterator[bytes]:
        """A file that has been swept since is one that no tree needs any more."""
        present = await self.present(oid.decode() for oid in files)
        async for chunk in self._frame(_lines(present), verify, "--window=0"):
            yield chunk

    def listed(self, objects: Objects, verify: bool = False) -> AsyncIterator[bytes]:
        return self._frame(b"".join(b"%s %s\n" % entry for entry in objects.items()), verify)

    async def snapshot(self, oid: str, have: str | None, verify: bool) -> AsyncIterator[bytes]:
        """A tree, or a commit without its history, less what the tree or commit `have` holds."""
        trees = await self.present(f"{each}^{{tree}}" for each in (have, oid) if each)
        if len(trees) == 2:
            [added] = await self.added([(trees[0], trees[1])])
            frame = self.listed(added.trees | added.files | {oid.encode(): b""}, verify)
        else:
            frame = self._frame(_lines([oid] if oid in trees else [f"--shallow {oid}", oid]), verify, *_WALK)
        async for chunk in frame:
            yield chunk

    async def history(self, tips: Sequence[str], have: Sequence[str], verify: bool) -> AsyncIterator[bytes]:
        """All that `tips` lead to, and `have` does not."""
        asked = _lines([*tips, *(f"^{oid}" for oid in await self.present(have))])
        async for chunk in self._frame(asked, verify, *_WALK):
            yield chunk

    async def _frame(self, stdin: bytes, verify: bool, *options: str) -> AsyncIterator[bytes]:
        with tempfile.TemporaryDirectory(dir=self._scratch, ignore_cleanup_errors=True) as folder:
            command = ("pack-objects", "--quiet", "--delta-base-offset", *options, f"{folder}/p")
            name = (await self._git(*command, stdin=stdin)).decode().strip()
            paths = [Path(folder, f"p-{name}.{kind}") for kind in ("idx", "pack")]
            if verify:
                await self._git("verify-pack", str(paths[0]))
            yield FRAME.pack(VERSION, *(path.stat().st_size for path in paths))
            for path in paths:
                async for chunk in chunks_of(path):
                    yield chunk


def _lines(lines: Iterable[str]) -> bytes:
    return "".join(f"{line}\n" for line in lines).encode()


class Parcel:
    def __init__(self, files: Objects) -> None:
        self.files = files
        # It has the form of an object's id, and is asked for as a tree is.
        self.name = hashlib.sha1(b"parcel " + b"".join(files)).hexdigest()


def divide(
    files: Objects, known: Iterable[Parcel], size_of: Callable[..., int]
) -> tuple[Objects, set[Parcel]]:
    """Returns the files that go in the stream, and the parcels that hold the others.

    A few small files are streamed even if a parcel has them, as they may only have shared a scout with it.
    """
    if is_light(files, size_of):
        return files, set()
    parcels = set()
    for parcel in known:
        if not parcel.files.keys().isdisjoint(files):
            parcels.add(parcel)
            files = {oid: path for oid, path in files.items() if oid not in parcel.files}
    return (files, parcels) if is_light(files, size_of) else ({}, {*parcels, Parcel(files)})


def is_light(files: Objects, size_of: Callable[..., int]) -> bool:
    if len(files) > MOST_STREAMED_FILES:
        return False
    return size_of(*(bytes.fromhex(oid.decode()) for oid in files)) <= MOST_STREAMED_BYTES
