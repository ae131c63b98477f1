"""Says which files may define a quarantined test. Where its name leaves that open, all candidates count.

    the name                      its own files
    tests/test_a.py::test_b       each whose path ends with tests/test_a.py, and each that has `def test_b(`
    TestSum                       each that spells TestSum, in its path or its content
    SumTest > adds                each that spells SumTest
    //pkg:sum_test                all in a folder named pkg, and each that spells sum_test
    any other                     each that spells any of its words, in any case

Prose, such as a changelog, defines none of the first four kinds.
An order's `files` count too. They take the place of the wide rules: the `def`, the folder, and any word.
"""

import re
from collections.abc import Iterator, Set
from typing import NamedTuple

from tollgate.core.quarantine.model import Listing

_PYTEST = re.compile(r"([^:\[]+\.py)(::.*)?")
_GO = re.compile(r"((?:Test|Example|Fuzz|Benchmark)\w+)(/.*)?")
_GRADLE = re.compile(r"(\w+) > .*")
_BAZEL = re.compile(r"(?:@[^/\s]*)?//([^:\s]*)(?::(\S+))?")
_WORD = re.compile(r"[^\W_]{3,}")
PROSE = (".md", ".rst", ".adoc")
_IN_MOST_FILES = {"test", "tests", "spec", "the", "and", "for", "not", "with"}


class OwnFiles(NamedTuple):
    # Paths of files or folders, from the repository's root.
    named: tuple[str, ...]
    # A runner may start in any folder, so this file or folder counts wherever it is. "" is the whole tree.
    anywhere: str | None = None
    words: tuple[str, ...] = ()
    ignores_case: bool = False

    @staticmethod
    def of(test: str, files: tuple[str, ...]) -> "OwnFiles":
        if match := _PYTEST.fullmatch(test):
            # It may be inherited or imported from another file.
            function = (match[2] or "").partition("[")[0].rpartition("::")[2].partition("@")[0]
            words = (f"def {function}(",) if function[:1].islower() and not files else ()
            return OwnFiles(files, _below_any_dots(match[1]), words)
        if match := _GO.fullmatch(test) or _GRADLE.fullmatch(test):
            return OwnFiles(files, words=(match[1],))
        if match := _BAZEL.fullmatch(test):
            package = match[1].removesuffix("...").strip("/")
            return OwnFiles(files, None if files else package, (match[2],) if match[2] else ())
        if files:
            return OwnFiles(files)
        # A name may be joined from several strings, or have its words joined in another way.
        pieces = dict.fromkeys(each.lower() for each in _WORD.findall(test))
        if telling := tuple(each for each in pieces if each not in _IN_MOST_FILES) or tuple(pieces):
            return OwnFiles((), words=telling, ignores_case=True)
        return OwnFiles((), "")

    def __str__(self) -> str:
        parts = [each for each in self.named if each != self.anywhere]
        if self.anywhere is not None:
            parts.append(f"{self.anywhere} in any folder" if self.anywhere else "any file at all")
        if self.words:
            parts.append("any file that spells " + " or ".join(f"`{word}`" for word in self.words))
        return ", or ".join(parts)


class Owners:
    """The other way round, for all the tests of one list."""

    def __init__(self, listing: Listing) -> None:
        self.tests = frozenset(listing)
        self.named: dict[str, set[str]] = {}
        self._anywhere: dict[str, set[str]] = {}
        # By word, and whether it may have any case.
        self._words: dict[tuple[bytes, bool], set[str]] = {}
        for test, files in listing.items():
            own = OwnFiles.of(test, files)
            for path in own.named:
                self.named.setdefault(path, set()).add(test)
            if own.anywhere is not None:
                self._anywhere.setdefault(own.anywhere, set()).add(test)
            for word in own.words:
                self._words.setdefault((word.encode(), own.ignores_case), set()).add(test)
        self._in_prose = {test for (_, is_wide), tests in self._words.items() if is_wide for test in tests}
        self.word_count = len(self._words)
        self.found_by_content = frozenset[str]().union(*self._words.values())

    def of_path(self, path: str) -> set[str]:
        found = self.defined_by(path, self.of_content(path.encode(errors="replace")))
        found |= self._anywhere.get("", set())
        parts = path.split("/")
        for end in range(1, len(parts) + 1):
            found.update(self.named.get("/".join(parts[:end]), ()))
            for stretch in _endings(parts[:end]):
                found.update(self._anywhere.get(stretch, ()))
        return found

    def defined_by(self, path: str, spelled: Set[str]) -> set[str]:
        """Those of the tests that this file spells which it may also define."""
        return self._in_prose & spelled if path.endswith(PROSE) else set(spelled)

    def of_content(self, content: bytes) -> set[str]:
        found, lowered = set[str](), None
        for (word, ignores_case), tests in self._words.items():
            if ignores_case and lowered is None:
                lowered = content.decode(errors="replace").lower().encode()
            if word in (lowered if ignores_case and lowered else content):
                found |= tests
        return found


def _below_any_dots(path: str) -> str:
    return "/".join(part for part in path.rpartition("../")[2].split("/") if part not in ("", "."))


def _endings(parts: list[str]) -> Iterator[str]:
    return ("/".join(parts[start:]) for start in range(len(parts)))
