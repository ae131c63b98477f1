"""Tells what became of an edit in a later version of its file: it was kept, rewritten, or taken back.

That is mostly a matter of counting. If a later version takes nothing back, its distance in lines from the
first version is the sum of the two steps. Each line that it takes back makes that distance two shorter.
"""

import asyncio
import enum
import re
import stat
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator, Sequence
from difflib import SequenceMatcher
from itertools import product

from tollgate.git.merge.line_diffs import Diffs, Hunk, Versions, compare
from tollgate.git.mirror.mirror import Mirror

# Beyond these, the gate can't tell.
MOST_PASSAGE_BYTES = 4000
MOST_PASSAGES = 100
MOST_WORDS_REWRITTEN = 300
# Of 1. Each errs towards doubt: a line is soon taken for a deleted one, and less soon for an inserted one.
LIKE_DELETED, LIKE_INSERTED = 0.6, 0.7
# A line without one, such as a blank or a brace, says nothing by itself.
_NAME = re.compile(rb"[\w\x80-\xff]")
_WORD = re.compile(rb"\w+|\S")
_REMARK = re.compile(rb"(?<=\S)\s+(?:#|//|/\*|-- ).*")

Lines = list[bytes]
Words = list[bytes]


class Fate(enum.Enum):
    KEPT = enum.auto()
    # Each line that is not kept was written over where it stood.
    REWRITTEN = enum.auto()
    # Some of it is undone, or may be.
    IN_DOUBT = enum.auto()
    # A line that it removed is in the file again, perhaps in a place where no merge would notice.
    BACK = enum.auto()


async def fates(mirror: Mirror, files: Sequence[Versions]) -> list[Fate]:
    found: dict[Versions, Fate] = {}
    for each in files:
        before, edited, later = each
        has_lost_mode = before.id and before.mode != edited.mode != later.mode
        if edited == later or (before == edited and later.id):
            found[each] = Fate.KEPT
        elif has_lost_mode or not (stat.S_ISREG(edited.mode) and stat.S_ISREG(later.mode)):
            found[each] = Fate.IN_DOUBT
        elif edited.id in (before.id, later.id):
            found[each] = Fate.KEPT
    others = [each for each in files if each not in found]
    for each, diffs in zip(others, await compare(mirror, others), strict=True):
        if diffs:
            texts = [mirror.objects.read(one.id) if one.id and one.is_file else b"" for one in each]
            found[each] = await asyncio.to_thread(_fate, diffs, texts)
    return [found.get(each, Fate.IN_DOUBT) for each in files]


async def traces(mirror: Mirror, files: Sequence[Versions]) -> list[object]:
    """What stands at and next to the edit's lines in each later version. Edits elsewhere don't change it."""
    found: list[object] = []
    for file, diffs in zip(files, await compare(mirror, files), strict=True):
        is_text = diffs and stat.S_ISREG(file.later.mode)
        text = mirror.objects.read(file.later.id) if is_text else b""
        found.append(await asyncio.to_thread(_trace, diffs, text) if diffs and is_text else file.later)
    return found


def _trace(diffs: Diffs, text: bytes) -> list[tuple[int, int, Lines]]:
    near, later = {n for hunk in diffs.edit for n in _edges(hunk.new)}, text.split(b"\n")
    touching = (hunk for hunk in diffs.since if not near.isdisjoint(_edges(hunk.old)))
    return [(gone.start, gone.stop, later[come.start : come.stop]) for gone, come in touching]


def _fate(diffs: Diffs, texts: Sequence[bytes]) -> Fate:
    before, edited, later = (text.split(b"\n") if text else [] for text in texts)
    removed, added = set(filter(_NAME.search, before)).difference(edited), set(edited).difference(before)
    for _, come in diffs.since:
        named = list(filter(_NAME.search, later[come.start : come.stop]))
        # New code may well have a line in common with what was removed.
        if named and 2 * sum(line in removed for line in named) >= len(named):
            return Fate.BACK
    if _revives(diffs, before, edited, later):
        return Fate.IN_DOUBT
    edit, since, both = (sum(len(hunk.old) + len(hunk.new) for hunk in diff) for diff in diffs)
    lost = (edit + since - both) // 2
    # Git's diffs are not always the shortest, so the count alone is not believed.
    if (not lost and added.issubset(later)) or _is_untouched(diffs, before, edited, later):
        return Fate.KEPT
    return Fate.REWRITTEN if 0 < lost == _count_rewritten(diffs, before, edited, later) else Fate.IN_DOUBT


def _is_untouched(diffs: Diffs, before: Lines, edited: Lines, later: Lines) -> bool:
    """The count also takes it for an undoing if a neighbour goes, with blank lines like those that came.

    Only such lines are excused, and only where they come or go with someone else's.
    """
    went = {before[n] for hunk in diffs.edit for n in hunk.old}
    came = {edited[n] for hunk in diffs.edit for n in hunk.new}
    for gone, come in diffs.since:
        for lines, opposite in (({edited[n] for n in gone}, came), ({later[n] for n in come}, went)):
            named = set(filter(_NAME.search, lines))
            if not (named or lines).isdisjoint(opposite):
                return False
    starts, stops = [hunk.old.start for hunk in diffs.since], [hunk.old.stop for hunk in diffs.since]
    return all(
        bisect_right(stops, start) >= bisect_left(starts, stop)
        for start, stop in _passages(diffs, before, edited)
    )


def _passages(diffs: Diffs, before: Lines, edited: Lines) -> Iterator[tuple[int, int]]:
    """The lines by which each part of the edit is known. If it has none of its own, its neighbours count."""
    old, counts = set(before), Counter(edited)
    landmarks = [-1, *(n for n, line in enumerate(edited) if counts[line] == 1), len(edited)]
    for gone, come in diffs.edit:
        went = list(filter(_NAME.search, before[gone.start : gone.stop]))
        came = [n for n in come if _NAME.search(edited[n])]
        is_known = any(counts[edited[n]] == 1 and edited[n] not in old for n in came) if came else bool(went)
        if not is_known or (went and all(map(counts.get, went))):
            above, below = bisect_left(landmarks, come.start) - 1, bisect_left(landmarks, come.stop)
            yield landmarks[above], landmarks[below] + 1
        elif came:
            yield came[0], came[-1] + 1


def _revives(diffs: Diffs, before: Lines, edited: Lines, later: Lines) -> bool:
    """Whether a new line is more like one that was deleted in that place than like one that it replaces."""
    deletions = {n: hunk for hunk in diffs.edit if len(hunk.old) > len(hunk.new) for n in _edges(hunk.new)}
    found = ((deletions.get(n), hunk) for hunk in diffs.since if hunk.new for n in _edges(hunk.old))
    places: list[tuple[Hunk, Hunk]] = [
        *dict.fromkeys((deletion, hunk) for deletion, hunk in found if deletion)
    ]
    for deletion, (gone, come) in places[:MOST_PASSAGES]:
        deleted, new = before[deletion.old.start : deletion.old.stop], later[come.start : come.stop]
        replaced = edited[gone.start : gone.stop]
        if _size(new) * _size(deleted + replaced) > MOST_PASSAGE_BYTES**2:
            return True
        # A long remark would make a line unlike itself.
        for lines, others in ((new, replaced), (_bare(new), _bare(replaced))):
            for line in filter(_NAME.search, lines):
                if _likeness(line, deleted) > max(LIKE_DELETED, _likeness(line, others)):
                    return True
    return len(places) > MOST_PASSAGES


def _bare(lines: Lines) -> Lines:
    return [_REMARK.sub(b"", line) for line in lines]


def _count_rewritten(diffs: Diffs, before: Lines, edited: Lines, later: Lines) -> int:
    added = {number: hunk for hunk in diffs.edit for number in hunk.new}
    # A new file replaces nothing. But if it holds a single value, or is mostly there, it is not undone.
    named = set(filter(_NAME.search, edited))
    is_evident = not before and (len(named) == 1 or 2 * len(named.intersection(later)) > len(named))
    count = 0
    for gone, come in [hunk for hunk in diffs.since if any(map(added.get, hunk.old))][:MOST_PASSAGES]:
        own = [number for number in gone if number in added]
        first, last = added[own[0]], added[own[-1]]
        # The passage that both edits span.
        start = first.old.start - max(0, first.new.start - gone.start)
        was = before[max(0, start) : last.old.stop + max(0, gone.stop - last.new.stop)]
        above, below = edited[first.new.start : gone.start], edited[gone.stop : last.new.stop]
        old, new = edited[gone.start : gone.stop], later[come.start : come.stop]
        inserted = [edited[n] for n in own if not is_evident and len(added[n].new) > len(added[n].old)]
        if _is_rewriting(old, new, inserted) and not (
            was and _may_undo(was, above + old + below, above + new + below)
        ):
            count += len(own)
    return count


def _is_rewriting(old: Lines, new: Lines, inserted: Lines) -> bool:
    """No line or word is just dropped. Undoing `inserted` lines leaves no trace, so they need a likeness."""
    return (
        len(new) >= len(old)
        and not _is_too_long(old, new)
        and not _drops_words(old, new)
        and all(_likeness(line, new) >= LIKE_INSERTED for line in inserted)
    )


def _may_undo(was: Lines, old: Lines, new: Lines) -> bool:
    """Whether `new` has more of the passage's first words, or all of them and none that were added."""
    if _is_too_long(was, old, new):
        return True
    first, then, now = map(_words, (was, old, new))
    if _in_common(first, now) > _in_common(first, then) or _is_cut_back(first, then, [now]):
        return True
    # The next line may lose as many words as this one gets back.
    if set(first).difference(then).intersection(now):
        return True
    # Line by line too, as an edit of the next line may have the same words.
    firsts, thens, nows = (
        [_words([line]) for line in set(lines).difference(others) if _NAME.search(line)]
        for lines, others in ((was, old), (old, was + new), (new, old))
    )
    return any(_is_cut_back(*pair, nows) for pair in product(firsts, thens))


def _is_cut_back(first: Words, then: Words, candidates: Sequence[Words]) -> bool:
    """Whether `then` only added words to `first`, and a candidate has the first without the added."""
    added = set(filter(_NAME.search, then)).difference(first)
    return _in_common(first, then) == len(first) and any(
        added.isdisjoint(now) and _in_common(first, now) == len(first) for now in candidates
    )


def _is_too_long(*passages: Lines) -> bool:
    return max(map(_size, passages)) > MOST_PASSAGE_BYTES


def _size(lines: Lines) -> int:
    return sum(map(len, lines)) + len(lines)


def _edges(lines: range) -> range:
    """The gaps above, between and below them."""
    return range(lines.start, lines.stop + 1)


def _likeness(line: bytes, others: Lines) -> float:
    """The share of its characters that it has in common with the one that is most like it."""
    pairs = ((line.strip(), other.strip()) for other in others)
    return max((2 * _in_common(a, b) / len(a + b) if a or b else 1 for a, b in pairs), default=0)


def _words(lines: Lines) -> Words:
    return _WORD.findall(b"\n".join(lines))


def _drops_words(old: Lines, new: Lines) -> bool:
    """From the passage, or from one line, whose last words a new line below it would seem to replace."""
    then, now = _words(old), _words(new)
    # The matcher takes cubic time if words repeat.
    if max(len(then), len(now)) > MOST_WORDS_REWRITTEN or _dropped(then, now):
        return True
    pairs = (
        (line, max(new, key=lambda other: _likeness(other, [line]))) for line in filter(_NAME.search, old)
    )
    return any(not _dropped(_words([line]), _words([like])).issubset(now) for line, like in pairs)


def _dropped(old: Words, new: Words) -> set[bytes]:
    edits = SequenceMatcher(None, old, new, autojunk=False).get_opcodes()
    return {word for kind, start, stop, *_ in edits if kind == "delete" for word in old[start:stop]}


def _in_common(old: Sequence[Hashable], new: Sequence[Hashable]) -> int:
    """The length of their longest common subsequence. A row of the usual table is kept as one bit a word."""
    places = defaultdict[Hashable, int](int)
    for place, word in enumerate(old):
        places[word] |= 1 << place
    row = full = (1 << len(old)) - 1
    for word in new:
        matches = row & places[word]
        row = ((row + matches) | (row - matches)) & full
    return len(old) - row.bit_count()
