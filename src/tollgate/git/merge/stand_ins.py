"""Chooses the files that a control's diff shows in place of one that its suspect adds.

One neighbour may select no test, as `__init__.py` does, or none that needs what the new file needs. It would
then pass in an outage. So all the files of the same kind stand in, from the nearest folder that has any.
"""

import functools
import posixpath
import re
from collections.abc import Iterable
from itertools import islice
from typing import NamedTuple

from tollgate.git.merge.folders import Folders
from tollgate.git.objects import Objects
from tollgate.git.trees import Entry

# A folder with more files stands in whole.
MOST_FILES = 5000
_TEST_WORD = re.compile(rb"(?<![A-Za-z])(?:test|spec)s?(?![a-z])|(?:Test|Spec|TEST)s?(?![a-z])")
# A small file of only such lines is a stub, as tools write for a new package. It holds no test.
_NO_CODE = re.compile(rb"\s*(?:$|#|//|(?:import|from|package|use|using|require)\b)")
MOST_STUB_BYTES = 1000


class _Kind(NamedTuple):
    suffix: bytes
    # 2 if its name says that it is a test, 1 if only a folder's does, or else 0.
    test: int


def _kind(path: bytes) -> _Kind:
    folder, _, name = path.rpartition(b"/")
    return _Kind(_suffix_of(name), 2 if _TEST_WORD.search(name) else 1 if _TEST_WORD.search(folder) else 0)


def _suffix_of(path: bytes) -> bytes:
    return posixpath.splitext(path)[1]


def has_no_like(path: bytes, chosen: Iterable[bytes]) -> bool:
    """Whether the file itself must show, as deleted. A job may select by type, and at the top by name."""
    may_serve = chosen if b"/" in path else (each for each in chosen if b"/" not in each)
    return all(_suffix_of(each) != _suffix_of(path) for each in may_serve)


class StandIns:
    def __init__(self, objects: Objects, tree: Folders) -> None:
        self._objects, self._tree = objects, tree
        self._files = functools.cache(lambda *folder: list(islice(tree.files_in(*folder), MOST_FILES + 1)))
        self._chosen = functools.cache(self._choose)

    def of(self, path: bytes) -> frozenset[bytes]:
        """Files, or whole folders. An empty path is the whole tree."""
        folder = path.rpartition(b"/")[0]
        nearest = self._tree.folders_to(folder)[0][0]
        return self._chosen(nearest, _kind(path), nearest == folder)

    def is_stub(self, path: bytes, entry: Entry) -> bool:
        if not (_kind(path).test and entry.is_file) or self._objects.size_of(entry.id) > MOST_STUB_BYTES:
            return False
        return all(map(_NO_CODE.match, self._objects.read(entry.id).splitlines()))

    def beside(self, path: bytes) -> frozenset[bytes]:
        """A few files that make a job which selects by folder, or by type, run what it would for this one."""
        folder, suffix = path.rpartition(b"/")[0], _suffix_of(path)
        *way, (_, top) = self._tree.folders_to(folder)
        if not way:
            # A new folder at the top is a new package. A file there is in none, so only its type counts.
            at_top = (each for each in self._directly_in(b"", top) if _suffix_of(each) == suffix)
            return frozenset(() if folder else islice(at_top, 1))
        own = self._directly_in(*way[0])
        if alike := [each for each in own if _suffix_of(each) == suffix]:
            return frozenset(alike[:1])
        # The package may begin further up, and a deeper folder may be another.
        nearest = next(filter(None, (self._directly_in(*each) for each in way)), [])
        inside = [each for each, _ in self._files(*way[0])]
        alike = [each for each in inside if _suffix_of(each) == suffix]
        return frozenset(nearest[:1] + (alike or inside)[:1])

    def _directly_in(self, folder: bytes, id: bytes) -> list[bytes]:
        return [path for path, _ in self._files(folder, id) if path.rpartition(b"/")[0] == folder]

    def _choose(self, nearest: bytes, kind: _Kind, is_own_folder: bool) -> frozenset[bytes]:
        """A source file in an existing folder has that folder's tests, so close neighbours will do."""
        is_close = is_own_folder and not kind.test
        way = self._tree.folders_to(nearest)
        # Wherever the others come from, a job that selects by folder must get this one.
        inside = [path for path, _ in self._files(*way[0])]
        beside = [path for path in inside if path.rpartition(b"/")[0] == nearest]
        of_folder = beside if beside and is_close else inside[:1]
        for folder, id in way:
            files = self._files(folder, id)
            if len(files) > MOST_FILES and not is_close:
                return frozenset([folder])
            found = {path: entry for path, entry in files if _is_alike(path, kind)}
            if any(not (kind.test and self.is_stub(*each)) for each in found.items()):
                alike = list(found)
                if folder == nearest and (own := [path for path in beside if path in found]):
                    return frozenset(own if is_close else alike)
                is_below = folder == nearest and not is_own_folder
                return frozenset(alike if is_below else of_folder + alike[: 1 if is_close else None])
        return frozenset(of_folder if is_close and nearest else [b"" if kind.test else nearest])


def _is_alike(path: bytes, kind: _Kind) -> bool:
    return _suffix_of(path) == kind.suffix and (not kind.test or _kind(path).test >= kind.test)
