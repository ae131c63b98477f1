"""Masks credentials in what a job prints, before any of it leaves the worker.

`Mask` passes the output through three filters, in this order:

1. `PrintedSecrets` hides what the output itself marks as secret, which the worker may never have seen.
2. `WrappedSecrets` hides known secrets in base64 that is broken into lines, as OpenSSL and MIME write it.
3. `KnownSecrets` hides the rest. A job can make them many thousands, so few are searched for at a time.
"""

import bisect
import os
import re
import string
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from tollgate.base.config import Job
from tollgate.base.errors import SIGNED_LINK
from tollgate.runtime.logins import SHORTEST_TOKEN
from tollgate.worker.secrets.files import TracedFiles, secrets_in_files
from tollgate.worker.secrets.variables import (
    SHORTEST_SECRET,
    assignments_in,
    is_secret,
    secrets_among,
    secrets_set_by,
)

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

# So many searches cost less than listing the pieces of the output.
FEW = 50
PIECE_BYTES = 4

_DIGITS = f"{string.ascii_letters}{string.digits}+/".encode()
# A line break may be written out, and a tool may put marks before each line, such as pytest's `E`.
_BREAK = re.compile(rb"(?>(?:\\[rn]|(?<!\w)E |\x1b\[[\d;]*+(?:m(?:E )?|\Z)|[^A-Za-z0-9+/]){1,40})")
_BLOCK = re.compile(rb"(?<![A-Za-z0-9+/])(?:[A-Za-z0-9+/]{56,}+%s)+[A-Za-z0-9+/]*+" % _BREAK.pattern)

LONGEST_URL_BYTES = 8192
# This limits the forms that are learnt from a job's output, since it may trace ever new ones. So many take
# about 50 MB.
MOST_FORMS = 300_000
# Narrower than `redact`, which would take all of a line of JSON from a port to an e-mail address.
_LOGIN = re.compile(
    rb"""://(?:
        [^\s"'/:\[]*+:[^\s"'/]*                      # A user and a password.
        | [^\s"'/:\[]*+:(?!\d*/)(?:(?!://)[^\s"'])*  # One with a slash in it, and so no port.
        | [^\s"'/]{%d,}                              # A token.
    )@"""
    % SHORTEST_TOKEN,
    re.VERBOSE,
)
_SIGNED_LINK = re.compile(SIGNED_LINK.pattern.encode())
# Such as `postgres`, the password of many a test database.
_ORDINARY_WORD = re.compile(rb"[A-Za-z_]{,15}|.{,%d}" % (SHORTEST_SECRET - 1))
_URL_PART = re.compile(rb"[:?&\\]")


class _Value(NamedTuple):
    # From this offset on, the value can be recognised again.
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
    """Hides the secrets that one stream marks as such.

    `learn` gets the name and the value of each secret that `set -x` shows. Other values are hidden only where
    they stand, since a test may print a `CSRF_TOKEN=missing`.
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


class _Alike:
    """Secrets with the same first piece."""

    __slots__ = ("_longest", "_sorted")

    def __init__(self) -> None:
        self._sorted: list[bytes] = []
        self._longest = 0

    def add(self, secret: bytes) -> None:
        bisect.insort(self._sorted, secret)
        self._longest = max(self._longest, len(secret))

    def candidates(self, data: bytes) -> Iterable[bytes]:
        """Any other is neither in `data`, nor begun at its end."""
        return self._sorted if len(self._sorted) <= FEW else set(self._begun_in(data))

    def _begun_in(self, data: bytes) -> Iterator[bytes]:
        piece, start = self._sorted[0][:PIECE_BYTES], -1
        while (start := data.find(piece, start + 1)) >= 0:
            part = data[start : start + self._longest]
            place = bisect.bisect_right(self._sorted, part)
            if place < len(self._sorted) and self._sorted[place].startswith(part):
                yield self._sorted[place]
            # Any secret that begins `part` also begins the last one that sorts before it.
            while place:
                if part.startswith(before := self._sorted[place - 1]):
                    yield before
                    part = before[:-1]
                else:
                    part = part[: _shared_length(part, before)]
                place = bisect.bisect_right(self._sorted, part, hi=place - 1)


def _shared_length(one: bytes, other: bytes) -> int:
    size = min(len(one), len(other))
    return size - ((int.from_bytes(one[:size]) ^ int.from_bytes(other[:size])).bit_length() + 7) // 8


class KnownSecrets:
    def __init__(self) -> None:
        self._all: set[bytes] = set()
        self._by_first_piece: dict[int, _Alike] = {}
        self._short: list[bytes] = []
        # These are the secrets' beginnings that are shorter than a piece.
        self._beginnings: set[bytes] = set()

    def __len__(self) -> int:
        return len(self._all)

    def add(self, secrets: Iterable[bytes]) -> None:
        for secret in set(secrets) - self._all:
            self._all.add(secret)
            self._beginnings.update(secret[:size] for size in range(1, min(len(secret), PIECE_BYTES)))
            if len(secret) < PIECE_BYTES:
                self._short.append(secret)
            for piece in _pieces(secret[:PIECE_BYTES]):
                self._by_first_piece.setdefault(piece, _Alike()).add(secret)

    def candidates(self, data: bytes) -> list[bytes]:
        """Returns the secrets that may be in `data`, longest first.

        Any other is not in `data`, and has less than its first piece at the end.
        """
        found: Iterable[bytes] = self._all
        if len(self._all) > FEW:
            pieces = self._by_first_piece.keys() & _pieces(data)
            alike = (self._by_first_piece[piece] for piece in pieces)
            found = [*self._short, *(secret for each in alike for secret in each.candidates(data))]
        return sorted(found, key=len, reverse=True)

    def hide(self, data: bytes) -> bytes:
        for secret in self.candidates(data):
            data = data.replace(secret, MASK)
        return data

    def start_of_last(self, data: bytes) -> int:
        """Where a secret may start at the end of `data`, or else the end. It is never inside a whole one."""
        secrets, last = self.candidates(data), range(max(len(data) - PIECE_BYTES, 0), len(data))
        cut = next((start for start in last if data[start:] in self._beginnings), len(data))
        cut = min([cut, *(_start_of_part(secret, data) for secret in secrets)])
        for secret in secrets:
            start = data.find(secret, max(cut - len(secret) + 1, 0), cut + len(secret) - 1)
            cut = start if start >= 0 else cut
        return cut


def _pieces(data: bytes) -> set[int]:
    found: set[int] = set()
    for start in range(min(PIECE_BYTES, len(data) - PIECE_BYTES + 1)):
        found.update(memoryview(data)[start : len(data) - (len(data) - start) % PIECE_BYTES].cast("I"))
    return found


def _start_of_part(secret: bytes, data: bytes) -> int:
    """Where `data` ends with the beginning of `secret`, or else the end."""
    start = max(len(data) - len(secret) + 1, 0)
    while (start := data.find(secret[0], start)) >= 0 and not secret.startswith(data[start:]):
        start += 1
    return start if start >= 0 else len(data)


class WrappedSecrets:
    """Hides secrets in one stream's blocks of base64. `hide` masks the secrets in unbroken text."""

    def __init__(self, hide: Callable[[bytes], bytes]) -> None:
        self._hide = hide
        self._held = b""

    def feed(self, chunk: bytes) -> bytes:
        """Returns as much as is safe to show."""
        data = self._held + chunk
        unfinished = (block.start() for block in _BLOCK.finditer(data) if block.end() == len(data))
        cut = next(unfinished, len(data.rstrip(_DIGITS)))
        if len(data) - cut > MOST_HELD_BYTES:
            cut = len(data)
        self._held = data[cut:]
        return _BLOCK.sub(self._mask, data[:cut])

    def end(self) -> bytes:
        held, self._held = self._held, b""
        return _BLOCK.sub(self._mask, held)

    def _mask(self, block: re.Match[bytes]) -> bytes:
        """Only a block with a secret across its lines loses its line breaks."""
        joined = self._hide(_BREAK.sub(b"", block[0]))
        by_line = b"".join(map(self._hide, _BREAK.split(block[0])))
        return block[0] if joined == by_line else joined


class Mask:
    """Masks one stream. A credential may be split between chunks, so what may begin one is held back."""

    def __init__(self, secrets: Iterable[str] = (), start: Path = Path("/")) -> None:
        """`start` is the job's first folder."""
        self._secrets = KnownSecrets()
        self._printed = PrintedSecrets(self._learn_traced)
        self._files = TracedFiles(start)
        self._wrapped = WrappedSecrets(self._secrets.hide)
        self._held = b""
        self._learn(secret for secret in secrets if len(secret) >= SHORTEST_SECRET)
        self._most = len(self._secrets) + MOST_FORMS

    def cover(self, job: Job, variables: Mapping[str, str]) -> None:
        """Masks the job's own secrets too."""
        self._printed.listed = job.secrets
        self._learn([*secrets_among(variables, job.secrets), *secrets_set_by(job.command, job.secrets)])
        self._learn(secrets_in_files(job, variables))
        self._files.note([*variables.items(), *assignments_in(job.command)])
        self._most = len(self._secrets) + MOST_FORMS

    def feed(self, chunk: bytes) -> bytes:
        """Returns as much as is safe to show."""
        data = self._held + self._wrapped.feed(self._learn_files(self._printed.feed(chunk)))
        cut = self._secrets.start_of_last(data)
        data, unfinished = self._secrets.hide(data[:cut]), data[cut:]
        if len(data) - _start_of_last_word(data) >= LONGEST_URL_BYTES:
            # This word is too long to hold back whole, and the cut may fall inside a URL.
            data = _without_logins(data)
        cut = _start_of_last_url(data)
        self._held = data[cut:] + unfinished
        return _without_logins(data[:cut])

    def end(self) -> bytes:
        last = self._learn_files(self._printed.end())
        held, self._held = self._held + self._wrapped.feed(last) + self._wrapped.end(), b""
        return _without_logins(self._secrets.hide(held))

    def name(self, test: str | None) -> str | None:
        """A test's name may quote its parameters. But `test_postgres` must stay a name that can be found."""
        data = (test or "").encode(errors="replace")
        for secret in filter(data.__contains__, self._secrets.candidates(data)):
            form = rb"(?<!\w)%s(?!\w)" if _ORDINARY_WORD.fullmatch(secret) else b"%s"
            data = re.sub(form % re.escape(secret), MASK, data)
        return test and _without_logins(data).decode(errors="replace")

    def _learn(self, secrets: Iterable[str]) -> None:
        self._secrets.add(map(os.fsencode, secrets))

    def _learn_traced(self, name: str, value: str) -> None:
        # Dash does not show where a value ends, so the mask may hide the next assignment too.
        self._files.note(assignments_in(value))
        if len(self._secrets) < self._most:
            self._learn(secrets_among({name: value}, self._printed.listed))

    def _learn_files(self, output: bytes) -> bytes:
        files = self._files.secrets_after(output)
        while len(self._secrets) < self._most and (secrets := next(files, None)):
            self._learn(secrets)
        return output


def _without_logins(data: bytes) -> bytes:
    return _SIGNED_LINK.sub(rb"\1" + MASK, _LOGIN.sub(b"://" + MASK + b"@", data))


def _start_of_last_url(data: bytes) -> int:
    """Where an unfinished last word may be a URL, or else the end."""
    found = _URL_PART.search(data, _start_of_last_word(data))
    return found.start() if found else len(data)


def _start_of_last_word(data: bytes) -> int:
    """It looks no further back than the longest URL."""
    return max(len(data) - LONGEST_URL_BYTES, *(data.rfind(space) + 1 for space in b" \t\r\n"))
