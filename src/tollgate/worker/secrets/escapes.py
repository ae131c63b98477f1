"""Reads text as if its escapes were undone: those of URLs, of JSON and other strings, or of HTML.

Encoders differ in what they escape and in how they spell it, so no list of a secret's forms is ever whole.
"""

import bisect
import functools
import html
import json
import re
from collections.abc import Iterator

_HEX = rb"[0-9A-Fa-f]"
_HIGH_HALF = rb"u[dD][89abAB]%s{2}" % _HEX
_KINDS = (
    re.compile(rb"%%%s{2}" % _HEX),
    re.compile(rb"\\(?:(?:%s\\)?u%s{4}|x%s{2}|[0-3][0-7]{2}|t|[^\w\n])" % (_HIGH_HALF, _HEX, _HEX)),
    re.compile(rb"&(?:#\d{1,6}|#[xX]%s{1,5}|amp|lt|gt|quot|apos);" % _HEX),
)
_UNFINISHED = re.compile(
    rb"(?:%%%s?|\\%s|(?:\\%s)?\\(?:u%s{0,3}|x%s?|[0-3][0-7]?)?|&#?\w{0,6})\Z"
    % (_HEX, _HIGH_HALF, _HIGH_HALF, _HEX, _HEX)
)
LONGEST_ESCAPE_BYTES = 12


@functools.lru_cache(4096)
def _undone(escape: bytes) -> bytes:
    if escape.startswith(b"&"):
        return html.unescape(escape.decode()).encode()
    if escape.startswith((b"%", rb"\x")):
        return bytes([int(escape[-2:], 16)])
    if escape.startswith((rb"\u", rb"\t")):
        return str(json.loads(b'"%s"' % escape)).encode(errors="replace")
    return bytes([int(escape[1:], 8)]) if len(escape) > 2 else escape[1:]


class Reading:
    """`text` is `data` with the escapes of one kind undone, or with none."""

    def __init__(self, data: bytes, kind: re.Pattern[bytes] | None = None) -> None:
        self._data, self._kind = data, kind
        self.text = kind.sub(lambda escape: _undone(escape[0]), data) if kind else data

    def in_data(self, offset: int) -> int:
        """Where that offset of `text` lies in `data`."""
        if offset == len(self.text):
            return len(self._data)
        ends, savings = self._escapes
        return offset + savings[bisect.bisect_right(ends, offset) - 1]

    @functools.cached_property
    def _escapes(self) -> tuple[list[int], list[int]]:
        """Where each ends in `text`, and how much shorter `text` is up to there."""
        ends, savings = [0], [0]
        for escape in self._kind.finditer(self._data) if self._kind else ():
            savings.append(savings[-1] + len(escape[0]) - len(_undone(escape[0])))
            ends.append(escape.end() - savings[-1])
        return ends, savings


def readings_of(data: bytes) -> Iterator[Reading]:
    """The kinds are read apart, since a secret may itself hold what looks like an escape of another."""
    yield Reading(data)
    yield from (Reading(data, kind) for kind in _KINDS if kind.search(data))


def start_of_unfinished_escape(data: bytes) -> int:
    """It is the end of `data` if there is none."""
    found = _UNFINISHED.search(data, max(len(data) - LONGEST_ESCAPE_BYTES, 0))
    return found.start() if found else len(data)
