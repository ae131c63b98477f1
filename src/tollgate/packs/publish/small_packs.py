"""Packs the usual batch of builds in a `Sidecar`. Two runs of git would be most of a build's wait."""

import stat
from collections.abc import Sequence
from pathlib import Path

from tollgate.git.reader import TreeReader
from tollgate.git.trees import differences
from tollgate.packs.format import FRAME, VERSION, Added, Objects, Packed, write

# Beyond these, git is quicker.
MOST_DIFFERENCES, MOST_FILE_BYTES, MOST_TREE_BYTES = 2000, 2**20, 2**24


class SmallPacks:
    def __init__(self, git_dir: Path) -> None:
        self._reader = TreeReader(git_dir)

    async def added(self, pairs: Sequence[tuple[str, str]]) -> list[Added] | None:
        """As `Packer.added`. None unless the files are few and small."""
        self._reader.renew()
        results, room = list[Added](), MOST_DIFFERENCES
        for base, tree in pairs:
            results.append(added := Added({tree.encode(): b""}, {}))
            for path, _, _, new in differences(self._reader.read_tree, *map(bytes.fromhex, (base, tree))):
                if (room := room - 1) < 0:
                    return None
                # It only groups like objects, and git may be given it in a list.
                path = path[-200:].replace(b"\n", b" ")
                if new.mode == stat.S_IFDIR:
                    added.trees[new.id.hex().encode()] = path
                elif new.id and new.is_file:
                    added.files[new.id.hex().encode()] = path
        files = {bytes.fromhex(id.decode()) for added in results for id in added.files}
        return results if sum(self._reader.sizes(list(files))) <= MOST_FILE_BYTES else None

    async def frame(self, objects: Objects) -> bytes | None:
        """Of some that `added` has just named, and commits. None if the trees are large."""
        paths = {bytes.fromhex(id.decode()): path for id, path in objects.items()}
        if not (found := self._reader.read_all(list(paths), MOST_TREE_BYTES)):
            return None
        pack = write([Packed(id, path, *found[id]) for id, path in paths.items()])
        return FRAME.pack(VERSION, len(pack.idx), len(pack.data)) + pack.idx + pack.data
