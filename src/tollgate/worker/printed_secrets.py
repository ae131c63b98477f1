"""Hides the secrets that a job's own output marks as such. The worker may never have seen them."""

import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple

from tollgate.worker.sandbox.job_secrets import SHORTEST_SECRET, is_secret

MASK = b"***"
MOST_HELD_BYTES, LONGEST_LABEL_BYTES = 2**16, 100
# Between two lines of a key there may be headers, and whatever a tool puts before each line.
LONGEST_GAP_BYTES = 400
_COLOURS = rb"(?>(?:\x1b\[[\d;]*+[mK]){0,8})"
# A colour code or a written line break ends with a letter, which is no part of the next word.
_START_OF_WORD = rb"(?:\[[\d;]++m|\x1b(?:\[[mK]|\(B)|\\[nrt]|\b)"
_START_OF_HEADER = rb"(?i:proxy|x)-[\w-]{0,40}"
_LABEL = re.compile(
    rb"%s(?:(?P<name>\w++)%s=" % (_START_OF_WORD, _COLOURS)
    + rb"""|(?i:authorization)(?:%s: |["']: ?)""" % _COLOURS
    # With no space, the end of a path is a module and its task, as in `:user-authorization:test`.
    + rb"|(?i:(?<![:/-])(?:%s)?authorization)%s:(?=\w)" % (_START_OF_HEADER, _COLOURS)
    + rb"|Authorization%s:(?=\w)|(?i:authorization:(?=(?:bearer|basic|token) ))" % _COLOURS
    + rb"|(?P<key>BEGIN [A-Z ]{0,20}PRIVATE KEY(?: BLOCK)?-----))"
)
_START_OF_LABEL = re.compile(
    rb"""(?:BEGIN [A-Z -]*|[:/-]?(?:%s)?"""
    rb"""(?:[\w\x1b\[(;\\"']*(?i:authorization):\w{1,6}|[\w\x1b\[(;\\"']+:?|(?<=[:/-])))\Z"""
    % _START_OF_HEADER
)
# A key in base64. All its lines but the last are long, and JSON or a shell may have joined them.
# Pytest puts an `E` before each.
_GAP, _DIGIT = rb"(?>(?:\nE |\s|\\[rn])+)", rb"[A-Za-z0-9+/]"
_LAST_LINE = rb"(?<=%s{60})%s%s++=*+(?=[\r\n'\\]| -|\Z)" % (_DIGIT, _GAP, _DIGIT)
_KEY = rb"(?>(?:%s%s{60,}+=*+)*)(?:%s)?" % (_GAP, _DIGIT, _LAST_LINE)
# All from its BEGIN to its END, or to its last line if it was cut short. A traced assignment ends it.
_ANY_GAP = rb"(?s:(?!-----END|\n\++ (?:export )?\w+=).){0,%d}?" % LONGEST_GAP_BYTES
_PEM = re.compile(rb"(?>(?:%s%s{60,}+=*+)*)(?:%s(?=-----END)|%s)?" % (_ANY_GAP, _DIGIT, _ANY_GAP, _LAST_LINE))
_AFTER_BEGIN = rb"(?:(?<=PRIVATE KEY-----)|(?<=PRIVATE KEY BLOCK-----))"
# Neither `env` nor the trace of /bin/sh shows where a value ends.
_BARE = re.compile(rb"(?:\S[^\r\n]*+(?:%s%s|%s))?" % (_AFTER_BEGIN, _PEM.pattern, _KEY))
_QUOTED = re.compile(rb"""(?:'((?>(?:[^'\n]|'\\'')*))'|"((?>(?:[^"\\\n]|\\.)*))")(?![^\s,;)\]])""")
_QUOTED_BY_BASH = re.compile(rb"'((?>(?:[^']|'\\'')*))(?:'(?!\S)|\Z)")
# After a value, this shows that none of it is still to come.
_ANOTHER_LINE = re.compile(rb"\n\s*+[^\n]++\n")


class _Value(NamedTuple):
    # From where it can be recognised again.
    label: int
    start: int
    end: int
    # The variable, if `set -x` printed it.
    traced: str | None


def _is_whole(value: _Value, data: bytes) -> bool:
    if data.find(b"PRIVATE KEY", value.label, value.end) < 0:
        line_end = data.find(b"\n", value.end)
        return line_end >= 0 and bool(_ANOTHER_LINE.match(data, line_end))
    return data.startswith(b"-----END", value.end) or len(data) > value.end + 2 * LONGEST_GAP_BYTES


class PrintedSecrets:
    """For one stream. `learn` gets the name and the value of each secret that `set -x` shows.

    Other values are hidden only where they stand, since a test may print a `CSRF_TOKEN=missing`.
    """

    def __init__(self, learn: Callable[[str, str], None]) -> None:
        self.listed: Collection[str] = ()
        self._learn = learn
        self._held = b""

    def feed(self, chunk: bytes) -> bytes:
        """Returns as much as is safe to show."""
        data = self._held + chunk
        values, earliest = list(self._values(data)), len(data) - MOST_HELD_BYTES
        cut = data.rfind(b"\n") + 1
        if not data.startswith(b"+", cut) or cut < earliest:
            label = _START_OF_LABEL.search(data, max(cut, len(data) - LONGEST_LABEL_BYTES))
            cut = label.start() if label else len(data)
        for value in reversed(values):
            if value.label >= earliest and (value.end > cut or not _is_whole(value, data)):
                cut = min(cut, value.label)
            else:
                cut = max(cut, value.end)
                break
        self._held = data[cut:]
        return self._hide(data[:cut], (value for value in values if value.end <= cut))

    def end(self) -> bytes:
        held, self._held = self._held, b""
        return self._hide(held, self._values(held))

    def _values(self, data: bytes) -> Iterator[_Value]:
        line = end = 0
        while label := _LABEL.search(data, end):
            line = data.rfind(b"\n", end, label.start()) + 1 or line
            name, end = (label["name"] or b"").decode(), label.end()
            traced = name if name and data.startswith(b"+", line) else None
            # In other output, `key=` is more often source code.
            if name and not (
                (traced or name.isupper() or name in self.listed) and is_secret(name, self.listed)
            ):
                continue
            is_word = traced and data.endswith(b" ", 0, label.start())
            quoted = (is_word and _QUOTED_BY_BASH.match(data, end)) or _QUOTED.match(data, end)
            value = quoted or (_PEM if label["key"] else _BARE).match(data, end)
            assert value, "both patterns match nothing too"
            yield _Value(line if traced else label.start(), *value.span(value.lastindex or 0), traced)
            end = value.end()

    def _hide(self, data: bytes, values: Iterable[_Value]) -> bytes:
        parts, shown = [], 0
        for _, start, end, traced in values:
            text = os.fsdecode(data[start:end]).replace(r"'\''", "'")
            if traced:
                self._learn(traced, text)
                # A command may follow.
                self._learn(traced, text.partition(" ")[0])
            if len(text) >= SHORTEST_SECRET:
                parts += [data[shown:start], MASK]
                shown = end
        return b"".join([*parts, data[shown:]])
