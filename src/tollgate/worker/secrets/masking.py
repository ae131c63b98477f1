"""Masks credentials in what a job prints, before any of it leaves the worker.

`Mask` passes the output through four filters, in this order:

1. `PrintedSecrets` hides what the output itself marks as secret, which the worker may never have seen.
2. `WrappedSecrets` hides known secrets in base64 that is broken into lines, as OpenSSL and MIME write it.
3. `KnownSecrets` hides the rest, however they are escaped. A job can make them many thousands, so few are
   searched for at a time.
4. `ShortenedSecrets` hides the ends of a secret whose middle a tool has left out.
"""

import bisect
import os
import re
import string
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from tollgate.base.errors import SIGNED_LINK
from tollgate.protocol.messages import NamedSecrets
from tollgate.runtime.logins import SHORTEST_TOKEN
from tollgate.worker.secrets.escapes import Reading, readings_of, start_of_unfinished_escape
from tollgate.worker.secrets.files import secrets_in
from tollgate.worker.secrets.job_files import JobFiles
from tollgate.worker.secrets.variables import (
    SHORTEST_SECRET,
    is_secret,
    secrets_among,
    secrets_set_by,
)
from tollgate.worker.secrets.watched_files import WatchedFiles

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
    # The servers of OAuth and of AWS send their tokens in these fields.
    + rb"""|(?i:(?:access|refresh|id|session|client)_?token|secret_?access_?key|client_secret)["']: ?"""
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
# Dash quotes nothing, so a value's further lines look like output. They are none if no command follows the
# assignment, as when it has one word, or begins as JSON, YAML or a file of settings does.
_NO_COMMAND = re.compile(rb"(?:\S*+\r?|(?:[{\[\"#-]|\S+[:,] |\S+ =)[^\n]*+)(?=\n)")
MOST_FURTHER_LINES = 30
_FURTHER_LINES = re.compile(rb"(?>(?:\n(?!\++ )[^\n]*+){0,%d})" % MOST_FURTHER_LINES)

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
# Their issuers begin these alike, so that they can be found. The last is a JSON Web Token.
_MARK = rb"gh[pousr]_|github_pat_|glpat-|xox[abprs]-|npm_(?![a-z]+_)|pypi-AgE|hv[sb]\."
_MARKED_TOKEN = re.compile(
    rb"(?<![\w-])(?:(?:%s)(?=[a-z_-]*[A-Z0-9])[\w-]{20,}|eyJ[\w-]{10,}+\.eyJ[\w-]++\.[\w-]++)" % _MARK
)
_URL_PART = re.compile(rb"[:;?&\\]|(?<![\w-])(?:gh[pousr]|github|glpat|xox|npm|pypi|hv[sb]|eyJ)")
_CONNECTIONS_PASSWORD = re.compile(rb"""(?i)(;(?:password|pwd|(?:account|sharedaccess)key)=)[^\s;]+""")

_ELLIPSIS = re.compile(rb"(?<!\.)\.\.\.(?!\.)")
LONGEST_END_BYTES, MOST_SHORTENED, MOST_WITH_ONE_END = 200, 10_000, 20

_Span = tuple[int, int]


class _Value(NamedTuple):
    # From this offset on, the value can be recognised again.
    label: int
    start: int
    end: int
    # The variable, if `set -x` printed it.
    traced: str | None
    # More of it may still come.
    is_open: bool = False


def _is_whole(value: _Value, data: bytes) -> bool:
    if value.is_open:
        return False
    if data.find(b"PRIVATE KEY", value.label, value.end) < 0:
        line_end = data.find(b"\n", value.end)
        return line_end >= 0 and bool(_ANOTHER_LINE.match(data, line_end))
    return data.startswith(b"-----END", value.end) or len(data) > value.end + 2 * LONGEST_GAP_BYTES


def _with_further_lines(value: _Value, data: bytes) -> _Value:
    """They count only if the trace soon goes on. Otherwise it has been turned off, and they are output."""
    lines = _FURTHER_LINES.match(data, value.end)
    assert lines, "it matches nothing too"
    if lines.end() == len(data):
        return value._replace(is_open=True)
    return value._replace(end=lines.end()) if data.startswith(b"\n+", lines.end()) else value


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
            found = _Value(line if traced else label.start(), *value.span(value.lastindex or 0), traced)
            if traced and name.isupper() and not quoted and _NO_COMMAND.match(data, end):
                found = _with_further_lines(found, data)
            yield found
            end = max(value.end(), found.end)

    def _hide(self, data: bytes, values: Iterable[_Value]) -> bytes:
        parts, shown = [], 0
        for _, start, end, traced, _ in values:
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
        return _masked(data, self.spans(readings_of(data)))

    def spans(self, readings: Iterable[Reading]) -> list[_Span]:
        """Returns where the secrets are in the data, in order and with no overlap."""
        return _joined(
            (reading.in_data(start), reading.in_data(start + len(secret)))
            for reading in readings
            for secret in self.candidates(reading.text)
            for start in _places_of(secret, reading.text)
        )

    def start_of_last(self, data: bytes) -> int:
        """Where a secret may start at the end of `data`, or else the end."""
        last = range(max(len(data) - PIECE_BYTES, 0), len(data))
        cut = next((start for start in last if data[start:] in self._beginnings), len(data))
        return min([cut, *(_start_of_part(secret, data) for secret in self.candidates(data))])


def _places_of(secret: bytes, data: bytes) -> Iterator[int]:
    start = -len(secret)
    while (start := data.find(secret, start + len(secret))) >= 0:
        yield start


def _joined(spans: Iterable[_Span]) -> list[_Span]:
    joined: list[_Span] = []
    for start, end in sorted(spans):
        if joined and start < joined[-1][1]:
            joined[-1] = joined[-1][0], max(end, joined[-1][1])
        else:
            joined.append((start, end))
    return joined


def _masked(data: bytes, spans: Iterable[_Span]) -> bytes:
    parts, shown = [], 0
    for start, end in spans:
        parts += [data[shown:start], MASK]
        shown = end
    return b"".join([*parts, data[shown:]])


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


class _Ends:
    """The beginnings of secrets, by their first bytes."""

    def __init__(self) -> None:
        self._by_start: dict[bytes, set[bytes]] = {}

    def __len__(self) -> int:
        return len(self._by_start)

    def add(self, secret: bytes) -> None:
        if len(alike := self._by_start.setdefault(secret[:SHORTEST_SECRET], set())) < MOST_WITH_ONE_END:
            alike.add(secret[:LONGEST_END_BYTES])

    def hide_last(self, data: bytes) -> bytes:
        for start in range(max(len(data) - LONGEST_END_BYTES, 0), len(data) - SHORTEST_SECRET + 1):
            alike = self._by_start.get(data[start : start + SHORTEST_SECRET])
            if alike and any(each.startswith(data[start:]) for each in alike):
                return data[:start] + MASK
        return data


class ShortenedSecrets:
    """Hides a secret's beginning before three dots, and its end after them, as pytest prints a long value.

    It must know only secrets that the job has, or a job could find another's out, guess by guess.
    """

    def __init__(self) -> None:
        self._beginnings, self._ends = _Ends(), _Ends()
        self._held = b""

    def add(self, secrets: Iterable[bytes]) -> None:
        for secret in secrets:
            if len(secret) > 2 * SHORTEST_SECRET and len(self._ends) < MOST_SHORTENED:
                self._beginnings.add(secret)
                self._ends.add(secret[::-1])

    def feed(self, chunk: bytes) -> bytes:
        """Returns as much as is safe to show."""
        if not self._ends:
            return chunk
        data = self._held + chunk
        cut = _start_of_last_word(data)
        # A row of dots shows how far the tests are.
        cut = len(data) if b"...." in data[cut:] or len(data) - cut >= LONGEST_URL_BYTES else cut
        self._held = data[cut:]
        return self.hide(data[:cut])

    def end(self) -> bytes:
        held, self._held = self._held, b""
        return self.hide(held)

    def hide(self, data: bytes) -> bytes:
        parts = _ELLIPSIS.split(data)
        for after in range(1, len(parts)):
            if parts[after - 1][-1:].strip():
                parts[after - 1] = self._beginnings.hide_last(parts[after - 1])
            if parts[after][:1].strip():
                parts[after] = self._ends.hide_last(parts[after][::-1])[::-1]
        return b"...".join(parts)


class Mask:
    """Masks one stream. A credential may be split between chunks, so what may begin one is held back."""

    def __init__(self, secrets: Iterable[str] = (), start: Path = Path("/")) -> None:
        """`start` is the job's first folder."""
        self._secrets = KnownSecrets()
        self._printed = PrintedSecrets(self._learn_traced)
        self._files = WatchedFiles(start)
        self._wrapped = WrappedSecrets(self._secrets.hide)
        self._shortened = ShortenedSecrets()
        self._held = b""
        self._learn(secret for secret in secrets if len(secret) >= SHORTEST_SECRET)
        self._most = len(self._secrets) + MOST_FORMS

    def cover(self, named: NamedSecrets, variables: Mapping[str, str]) -> None:
        """Masks the secrets of the gate's jobs too."""
        self._printed.listed = named.listed
        self._learn(secrets_among(variables, named.listed))
        self._learn(secret for each in named.commands for secret in secrets_set_by(each, named.listed))
        for name in variables.keys() & named.of_tries:
            self._learn(secrets_among({"SECRET": variables[name]}, ()))
        self._files.watch(named, variables)
        for text, _ in self._files.texts_after(b""):
            self._learn(secrets_in(text))
        self._most = len(self._secrets) + MOST_FORMS

    def follow(self, files: JobFiles, environment: Mapping[str, str]) -> None:
        """The job is about to start with those."""
        self._files.follow(files)
        self._learn(secrets_among(environment, self._printed.listed), is_given=True)

    def feed(self, chunk: bytes) -> bytes:
        """Returns as much as is safe to show."""
        self._learn_files(chunk)
        data = self._held + self._wrapped.feed(self._printed.feed(chunk))
        readings = [*readings_of(data[: start_of_unfinished_escape(data)])]
        cut = min(each.in_data(self._secrets.start_of_last(each.text)) for each in readings)
        spans = self._secrets.spans(readings)
        for start, end in spans:
            if start < cut < end:
                cut = start if len(data) - start < MOST_HELD_BYTES else end
        data, unfinished = _masked(data[:cut], (span for span in spans if span[1] <= cut)), data[cut:]
        if len(data) - _start_of_last_word(data) >= LONGEST_URL_BYTES:
            # This word is too long to hold back whole, and the cut may fall inside a URL.
            data = _without_logins(data)
        cut = _start_of_last_url(data)
        self._held = data[cut:] + unfinished
        return self._shortened.feed(_without_logins(data[:cut]))

    def end(self) -> bytes:
        self._learn_files(b"\n")
        last = self._printed.end()
        held, self._held = self._held + self._wrapped.feed(last) + self._wrapped.end(), b""
        return self._shortened.feed(_without_logins(self._secrets.hide(held))) + self._shortened.end()

    def name(self, test: str | None) -> str | None:
        """A test's name may quote its parameters. But `test_postgres` must stay a name that can be found."""
        data = (test or "").encode(errors="replace")
        spans = [span for span in self._secrets.spans(readings_of(data)) if not _is_in_a_word(data, *span)]
        return test and self._shortened.hide(_without_logins(_masked(data, spans))).decode(errors="replace")

    def _learn(self, secrets: Iterable[str], *, is_given: bool = False) -> None:
        self._secrets.add(encoded := [*map(os.fsencode, secrets)])
        self._shortened.add(encoded if is_given else ())

    def _learn_traced(self, name: str, value: str) -> None:
        if len(self._secrets) < self._most:
            self._learn(secrets_among({name: value}, self._printed.listed), is_given=True)

    def _learn_files(self, output: bytes) -> None:
        for text, is_given in self._files.texts_after(output):
            if len(self._secrets) < self._most:
                self._learn(secrets_in(text), is_given=is_given)


def _is_in_a_word(data: bytes, start: int, end: int) -> bool:
    around = data[max(start - 1, 0) : start] + data[end : end + 1]
    return bool(_ORDINARY_WORD.fullmatch(data, start, end) and re.search(rb"\w", around))


def _without_logins(data: bytes) -> bytes:
    data = _CONNECTIONS_PASSWORD.sub(rb"\1" + MASK, _MARKED_TOKEN.sub(MASK, data))
    return _SIGNED_LINK.sub(rb"\1" + MASK, _LOGIN.sub(b"://" + MASK + b"@", data))


def _start_of_last_url(data: bytes) -> int:
    """Where an unfinished last word may be a URL or a marked token, or else the end."""
    found = _URL_PART.search(data, _start_of_last_word(data))
    return found.start() if found else len(data)


def _start_of_last_word(data: bytes) -> int:
    """It looks no further back than the longest URL."""
    return max(len(data) - LONGEST_URL_BYTES, *(data.rfind(space) + 1 for space in b" \t\r\n"))
