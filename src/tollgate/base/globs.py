"""Git's glob patterns, as in the pathspec `:(glob)`, matched one name of a path at a time.

A walk of a tree can then tell that all of a folder matches, or that nothing in it can, without opening it.
"""

import fnmatch
import functools
import re
from collections.abc import Iterable
from typing import NamedTuple

DEEP = "**"
MOST_NAMES_WITH_SETS = 6
REMEMBERED_PLACES = 1024
_MISTAKES = {
    r"^[!:]": "can't exclude or use magic: list what the job needs",
    r"^/|//|(^|/)\.\.?(/|$)": "must lead down from the top of the repository, like src/**",
    r"[\\\x00-\x1f]": "has a backslash or a control character: write a literal * as [*]",
    r"^\s|\s$": "begins or ends with a space",
    r"[^/]\*\*|\*\*[^/]": "has ** inside a name: write src/**/*.py",
    r"\{.*,.*\}": "has braces, which git does not expand: list each pattern",
    r"[*?\[].*/$": "would match no file: end it with /**",
    r"\[:": "has a named class: write a range, like [a-z]",
}
_CLASS = re.compile(r"\[[!^]?+[^\]/]++\]")


def mistake_in(pattern: str) -> str | None:
    """Git takes most of these, and silently matches other files than their author meant."""
    if "[" in _CLASS.sub("", pattern):
        return "has a [ that begins no set of characters: write a literal one as [[]"
    ranges = (found for each in _CLASS.findall(pattern) for found in re.findall(r"(.)-(?=([^\]]))", each[1:]))
    if any(first > last for first, last in ranges):
        return "has a range that runs backwards: write a literal [ as [[]"
    if sum("[" in name for name in pattern.split("/")) > MOST_NAMES_WITH_SETS:
        return f"has a [ in more than {MOST_NAMES_WITH_SETS} names"
    return next((words for form, words in _MISTAKES.items() if re.search(form, pattern)), None)


def has_wildcard(pattern: str) -> bool:
    return bool(re.search(r"[*?\[]", pattern))


class _Glob(NamedTuple):
    # For each name of a path. None stands for any number of folders.
    names: tuple[re.Pattern[str] | None, ...]
    marks: int
    # Whether it matches a file with those names, and all that is in a folder with them.
    takes_file: bool
    takes_folder: bool


class Place(NamedTuple):
    """How far the patterns have got in one folder."""

    # Each pattern that may still match here, with the number of its next name.
    open: frozenset[tuple[int, int]]
    # The marks of those that match everything here.
    marks: int


class Globs:
    """Each pattern has marks, which are bits of a number. A path gets those of all that match it."""

    def __init__(self, patterns: Iterable[tuple[str, int]], literals: Iterable[tuple[str, int]] = ()) -> None:
        patterns = list(patterns)
        # Git first tries each pattern as a plain path.
        self._globs = [_literal(*each) for each in (*patterns, *literals)]
        self._globs += (_wild(text, marks) for text, marks in patterns if has_wildcard(text))
        self._last_names, everywhere = functools.lru_cache(REMEMBERED_PLACES)(self._find_last_names), 0
        for glob in self._globs:
            everywhere |= 0 if glob.names else glob.marks
        self.top = self._place(((id, 0) for id, glob in enumerate(self._globs) if glob.names), everywhere)

    def of_file(self, place: Place, name: bytes) -> int:
        text, marks = name.decode("latin-1"), place.marks
        for wanted, more in self._last_names(place):
            if wanted.match(text):
                marks |= more
        return marks

    def inside(self, place: Place, folder: bytes) -> Place:
        text, marks, onward = folder.decode("latin-1"), place.marks, []
        for id, number in place.open:
            glob = self._globs[id]
            if (wanted := glob.names[number]) is None:
                onward.append((id, number))
            elif wanted.match(text) and number + 1 < len(glob.names):
                onward.append((id, number + 1))
            elif wanted.match(text) and glob.takes_folder:
                marks |= glob.marks
        return self._place(onward, marks)

    def _find_last_names(self, place: Place) -> list[tuple[re.Pattern[str], int]]:
        last = (self._globs[id] for id, number in place.open if number + 1 == len(self._globs[id].names))
        return [(wanted, glob.marks) for glob in last if glob.takes_file and (wanted := glob.names[-1])]

    def marks_within(self, place: Place) -> int:
        """All that some path in that folder could get."""
        marks = place.marks
        for id, _ in place.open:
            marks |= self._globs[id].marks
        return marks

    def _place(self, reached: Iterable[tuple[int, int]], marks: int) -> Place:
        open = {each for each in reached if self._globs[each[0]].marks & ~marks}
        open |= {(id, number + 1) for id, number in open if self._globs[id].names[number] is None}
        return Place(frozenset(open), marks)


def _as_bytes(text: str) -> str:
    """Git compares bytes, so `?` is no whole letter outside ASCII."""
    return text.encode().decode("latin-1")


def _literal(text: str, marks: int) -> _Glob:
    names = _as_bytes(text).removesuffix("/").split("/")
    return _Glob(tuple(re.compile(re.escape(each) + r"\Z") for each in names), marks, text[-1] != "/", True)


def _name(text: str) -> re.Pattern[str]:
    """Web frameworks have folders such as `[id]`. Git finds those by their own name only in some commands."""
    wild = _CLASS.sub(lambda found: re.sub(r"^\[\^", "[!", found[0]), text)
    return re.compile(rf"{re.escape(text)}\Z|{fnmatch.translate(wild)}")


def _wild(text: str, marks: int) -> _Glob:
    names = re.sub(r"(\*\*/)+\*\*", DEEP, _as_bytes(text)).split("/")
    if is_folder := names[-1] == DEEP:
        names.pop()
    matchers = (None if each == DEEP else _name(each) for each in names)
    return _Glob(tuple(matchers), marks, not is_folder, is_folder)
