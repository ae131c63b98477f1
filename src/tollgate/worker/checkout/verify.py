"""Checks that the files of a checkout are those of its tree. It takes no word of git's, nor of the index.

Git trusts a pack's index, so one flipped bit there can give it another blob or tree without an error.

Writing a file changes its directory's ctime, so only directories whose stamp is gone are looked at. In those,
a file is hashed if it is newer than the last hand-over, or if its entry is not one that was verified there.
"""

import contextlib
import os
import stat
from array import array
from collections.abc import Callable, Iterator

from tollgate.git.command import Run
from tollgate.git.reader import WrongContent, object_id
from tollgate.git.trees import EXECUTABLE, Entry
from tollgate.packs.declarations import POINTER_BYTES
from tollgate.worker.checkout.clean import Folder
from tollgate.worker.checkout.files import Recursive
from tollgate.worker.checkout.index_slices import read_blob

PATHS_AT_ONCE = 200


@contextlib.contextmanager
def opened(path: str, parent: int | None = None, flags: int = os.O_DIRECTORY) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK | flags, dir_fd=parent)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


class Verification:
    """`root` is the open checkout. Files with a ctime from `since_ns` on count as written."""

    def __init__(self, entries: Callable[[bytes | None], dict[str, Entry]], root: int, since_ns: int) -> None:
        # Written files that may be LFS pointers, by path.
        self.pointers: dict[str, bytes] = {}
        self._entries = entries
        self._root = root
        self._since_ns = since_ns
        # Files that differ from their blobs, as attributes may have asked.
        self._differing: dict[str, Entry] = {}

    def walk(self, folder: Folder, path: str = "") -> Recursive[None]:
        """Run it in a thread, and then `check_conversions`. Both raise WrongContent."""
        found = os.lstat(path[:-1] or ".", dir_fd=self._root)
        if not stat.S_ISDIR(found.st_mode):
            raise WrongContent(f"{path!r} is not a directory")
        if folder.id and folder.stamp != (found.st_ino, found.st_ctime_ns):
            folder.stamp = None
            with opened(path[:-1] or ".", self._root) as descriptor:
                self._check_folder(folder, path, descriptor)
        for name, below in folder.folders.items():
            yield self.walk(below, f"{path}{name}/")

    async def check_conversions(self, git: Run) -> None:
        """Line endings, `ident` and encodings."""
        files = [path for path, entry in self._differing.items() if entry.mode != stat.S_IFLNK]
        for first in range(0, len(files), PATHS_AT_ONCE):
            paths = files[first : first + PATHS_AT_ONCE]
            for path, id in zip(paths, (await git("hash-object", "--", *paths)).split(), strict=True):
                if id.decode() == self._differing[path].id.hex():
                    del self._differing[path]
        # Some conversions can't be undone, such as that of mixed line endings. Those are made again.
        for path, (kind, id) in self._differing.items():
            blob = await git("cat-file", "blob", id.hex())
            if kind == stat.S_IFLNK:
                same = os.readlink(os.fsencode(path), dir_fd=self._root) == blob.partition(b"\0")[0]
            else:
                with opened(path, self._root, 0) as file, open(file, "rb", closefd=False) as reader:  # noqa: ASYNC230
                    same = reader.read() == await git("cat-file", "--filters", f"--path={path}", id.hex())
            if not same or object_id(b"blob", blob) != id:
                raise WrongContent(f"{path!r} does not have the content of blob {id.hex()}")

    def _check_folder(self, folder: Folder, path: str, descriptor: int) -> None:
        files = {name: entry for name, entry in self._entries(folder.id).items() if entry.is_file}
        if wrong := set(os.listdir(descriptor)) ^ {*files, *folder.folders}:
            name = min(wrong)
            raise WrongContent(f"{path + name!r} is {'missing' if name in files else 'not as in the tree'}")
        # Eight bytes for each file, since a worker remembers a whole monorepo.
        verified, marks = set(array("q", folder.verified)), array("q", map(hash, files.items()))
        for mark, (name, entry) in zip(marks, files.items(), strict=True):
            found = os.lstat(name, dir_fd=descriptor)
            if found.st_ctime_ns >= self._since_ns or mark not in verified:
                kind = (
                    found.st_mode & EXECUTABLE if stat.S_ISREG(found.st_mode) else stat.S_IFMT(found.st_mode)
                )
                if kind != entry.mode:
                    raise WrongContent(f"{path + name!r} has the wrong mode")
                if self._hash(path, name, descriptor, found) != entry.id:
                    self._differing[path + name] = entry
                    if found.st_ctime_ns < self._since_ns:
                        raise WrongContent(f"{path + name!r} was not written")
        folder.verified = marks.tobytes()

    def _hash(self, path: str, name: str, parent: int, found: os.stat_result) -> bytes:
        if stat.S_ISLNK(found.st_mode):
            return object_id(b"blob", os.readlink(os.fsencode(name), dir_fd=parent))
        id, content = read_blob(name, parent, found.st_size)
        if found.st_size < POINTER_BYTES and b"oid sha256:" in content:
            self.pointers[path + name] = content
        return id
