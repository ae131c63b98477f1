"""Packs the usual batch of builds in a `Sidecar`. Two runs of git would be most of a build's wait."""

from binascii import hexlify, unhexlify
from collections.abc import Sequence
from pathlib import Path

from tollgate.git.reader import TreeReader
from tollgate.git.trees import SUBMODULE, differences
from tollgate.packs.format import FRAME, VERSION, Added, Objects, Packed, write

# Beyond these, git is quicker.
MOST_OBJECTS, MOST_BYTES = 10_000, 2**25


class SmallPacks:
    def __init__(self, git_dir: Path) -> None:
        self._reader = TreeReader(git_dir)
        self._stream, self._whole = "", set[bytes]()

    async def added(
        self, pairs: Sequence[tuple[str, str]], stream: str, whole: Sequence[bytes]
    ) -> tuple[list[Added], int] | None:
        """As `Packer.added`, less what is whole in the stream, and its files' size. None if it is much.

        `whole` has the objects that have become so since the last call. Most of a scout's folders are.
        """
        self._reader.renew()
        if stream != self._stream:
            # What is deleted has the empty id.
            self._stream, self._whole = stream, {b""}
        self._whole.update(map(unhexlify, whole))
        results, room = list[Added](), MOST_OBJECTS
        for base, tree in pairs:
            results.append(added := Added({tree.encode(): b""}, {}))
            for path, _, _, new in differences(
                self._reader.read_tree, unhexlify(base), unhexlify(tree), closed=self._whole
            ):
                if new.id in self._whole or new.mode == SUBMODULE:
                    continue
                if (room := room - 1) < 0:
                    return None
                # A path only groups like objects, and git may be given it in a list.
                (added.files if new.is_file else added.trees)[hexlify(new.id)] = path[-200:].replace(
                    b"\n", b" "
                )
        files = {unhexlify(id) for added in results for id in added.files}
        return results, sum(self._reader.sizes(list(files)))

    async def frame(self, objects: Objects) -> bytes | None:
        """Packs some objects that `added` has just named, and commits. None if the trees are large."""
        paths = {unhexlify(id): path for id, path in objects.items()}
        if not (found := self._reader.read_all(list(paths), MOST_BYTES)):
            return None
        pack = write([Packed(id, path, *found[id]) for id, path in paths.items()])
        return FRAME.pack(VERSION, len(pack.idx), len(pack.data)) + pack.idx + pack.data
