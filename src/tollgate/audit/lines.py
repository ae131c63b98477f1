"""Tells from a file's text whether an edit was taken back. A line that was only written over was not."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator
from difflib import SequenceMatcher
from functools import partial
from itertools import pairwise
from typing import NamedTuple

Lines = list[bytes]
Words = list[bytes]
_NAME = re.compile(rb"\w")
_WORD = re.compile(rb"\w+|\S")
# A longer passage may keep its length by chance.
MOST_LINES_PAIRED = 20
# The matcher takes cubic time if words repeat.
MOST_WORDS = 100
# Of 1. A line that is less like the old one shares a word with it by chance.
LIKE = 0.75


class Hunk(NamedTuple):
    gone: Lines
    come: Lines


def hunks(patches: bytes) -> list[Hunk]:
    return [
        Hunk(re.findall(rb"^-(.*)", hunk, re.M), re.findall(rb"^\+(.*)", hunk, re.M))
        for hunk in re.findall(rb"^@@ .*\n((?:[-+\\].*\n)*)", patches, re.M)
    ]


def once(lines: Lines) -> set[bytes]:
    return {line for line, count in Counter(lines).items() if count == 1}


def is_back(old: Lines, new: Lines, now: Lines) -> bool:
    """Whether `now` has a line that the edit from `old` to `new` removed."""
    removed, steady = once(old).difference(new), once(old) & once(now) & set(new)
    side_by_side = set(pairwise(old)).intersection(pairwise(now))
    if any(removed.intersection(pair) and steady.intersection(pair) for pair in side_by_side):
        return True
    gaps = {pair for pair in pairwise([None, *new, None]) if steady.intersection(pair)}
    deleted = {gap: line for gap, line in _in_gaps(old) if line in removed}
    return any(
        (line in removed and _NAME.search(line)) or _extends(line, deleted.get(gap, b""))
        for gap, line in _in_gaps(now)
        if gap in gaps
    )


def _in_gaps(lines: Lines) -> Iterator[tuple[tuple[bytes | None, bytes | None], bytes]]:
    padded = [None, *lines, None]
    return zip(zip(padded, padded[2:], strict=False), lines, strict=True)


def _extends(line: bytes, start: bytes) -> bool:
    """As by a short comment."""
    line, start = line.strip(), start.strip()
    return len(_words(start)) > 2 and line.startswith(start + b" ") and len(line) < 2 * len(start)


def were_undone(missing: set[bytes], removed: set[bytes], steps: Iterable[Hunk], total: list[Hunk]) -> bool:
    """Whether a `missing` line was deleted, or a `removed` one took its place.

    `steps` are the edits, newest first, and `total` is what they came to.
    """
    named = set(filter(_NAME.search, removed))
    if any(missing.intersection(gone) and named.intersection(come) for gone, come in total):
        return True
    # A line may be edited first, and deleted later.
    unreplaced = missing.intersection(line for gone, come in total if not come for line in gone)
    missing, deleted = set(missing), set[bytes]()
    for gone, come in steps:
        own = missing.intersection(gone)
        if own and (removed.intersection(come) or _deletes(own, Hunk(gone, come))):
            return True
        if not come or deleted.issuperset(come):
            if unreplaced.intersection(gone):
                return True
            deleted.update(gone)
        missing.difference_update(gone)
    return False


def _deletes(own: set[bytes], hunk: Hunk) -> bool:
    """Fewer lines are left. Only others went if each of `own` has a successor that is like it."""
    gone, come = hunk
    if len(come) >= len(gone) or len(gone) > MOST_LINES_PAIRED:
        return len(come) < len(gone)
    sources = {line: max(gone, key=partial(_likeness, line)) for line in come}
    return not own <= {source for line, source in sources.items() if _likeness(line, source) >= LIKE}


def has_undone_words(
    missing: set[bytes], work: Iterable[Hunk], later: Iterable[Hunk], left: set[bytes]
) -> bool:
    """Whether a `missing` line has become one that is `left`, with words as they were before the `work`."""
    rewritten = {
        line: (now, hunk) for line, now, hunk in _line_for_line(later) if line in missing and now in left
    }
    for old, new, own in _line_for_line(work):
        if new in rewritten and _likeness(old, rewritten[new][0]) >= LIKE:
            now, hunk = rewritten[new]
            # Words may only have gone to a neighbouring line, or come from one.
            had, has = _words(*own.come, *hunk.gone), _words(*hunk.come)
            for dropped, back in _undoings(_words(old), _words(new), _words(now)):
                if set(back).difference(had) if back else set(dropped).difference(has):
                    return True
    return False


def _line_for_line(edits: Iterable[Hunk]) -> Iterator[tuple[bytes, bytes, Hunk]]:
    """If their number has changed, nothing says which line has become which."""
    for hunk in edits:
        if len(hunk.gone) == len(hunk.come) <= MOST_LINES_PAIRED:
            yield from ((gone, come, hunk) for gone, come in zip(*hunk, strict=True))


def _words(*lines: bytes) -> Words:
    return _WORD.findall(b"\n".join(lines))


def _undoings(old: Words, new: Words, now: Words) -> Iterator[tuple[Words, Words]]:
    """Each run of words in `new` that has become what it was in `old`, with that."""
    if len(new) > MOST_WORDS:
        return
    since = dict(_word_edits(new, now))
    for (start, stop), was in _word_edits(new, old):
        # A comment may follow them.
        if (got := since.get((start, stop))) == was or (was and got and got[: len(was)] == was):
            yield new[start:stop], was


def _word_edits(old: Words, new: Words) -> Iterator[tuple[tuple[int, int], Words]]:
    for kind, start, stop, first, last in _matcher(old, new).get_opcodes():
        if kind != "equal":
            yield (start, stop), new[first:last]


def _likeness(line: bytes, other: bytes) -> float:
    words = _words(line), _words(other)
    return _matcher(*words).ratio() if max(map(len, words)) <= MOST_WORDS else 0


def _matcher(old: Words, new: Words) -> SequenceMatcher[bytes]:
    return SequenceMatcher(None, old, new, autojunk=False)
