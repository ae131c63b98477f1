"""Masks credentials in what a job prints, before any of it leaves the worker."""

import os
import re
from collections.abc import Iterable

from tollgate.base.redaction import SIGNED_LINK
from tollgate.runtime.logins import SHORTEST_TOKEN

MASK = b"***"
# Masking a shorter password would garble ordinary words. In a URL it is masked all the same.
SHORTEST_SECRET = 6
LONGEST_URL_BYTES = 8192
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
_URL_PART = re.compile(rb"[:?&]")


class Mask:
    """For one stream. A credential may be split between chunks, so what may begin one is held back."""

    def __init__(self, secrets: Iterable[str] = ()) -> None:
        known = {os.fsencode(secret) for secret in secrets if len(secret) >= SHORTEST_SECRET}
        self._secrets = sorted(known, key=len, reverse=True)
        self._held = b""

    def feed(self, chunk: bytes) -> bytes:
        """Returns as much as is safe to show."""
        data = self._without_secrets(self._held + chunk)
        if len(data) - _start_of_last_word(data) >= LONGEST_URL_BYTES:
            # This word is too long to hold back whole, and the cut may fall inside a URL.
            data = _without_logins(data)
        cut = min([_start_of_last_url(data), *(_start_of_part(secret, data) for secret in self._secrets)])
        self._held = data[cut:]
        return _without_logins(data[:cut])

    def end(self) -> bytes:
        held, self._held = self._held, b""
        return _without_logins(held)

    def name(self, test: str | None) -> str | None:
        """A test's name may quote its parameters."""
        data = self._without_secrets((test or "").encode(errors="replace"))
        return test and _without_logins(data).decode(errors="replace")

    def _without_secrets(self, data: bytes) -> bytes:
        for secret in self._secrets:
            data = data.replace(secret, MASK)
        return data


def _without_logins(data: bytes) -> bytes:
    return _SIGNED_LINK.sub(rb"\1" + MASK, _LOGIN.sub(b"://" + MASK + b"@", data))


def _start_of_last_url(data: bytes) -> int:
    """Where an unfinished last word may be a URL, or else the end."""
    found = _URL_PART.search(data, _start_of_last_word(data))
    return found.start() if found else len(data)


def _start_of_last_word(data: bytes) -> int:
    """It looks no further back than the longest URL."""
    return max(len(data) - LONGEST_URL_BYTES, *(data.rfind(space) + 1 for space in b" \t\r\n"))


def _start_of_part(secret: bytes, data: bytes) -> int:
    """Where `data` ends with the beginning of `secret`, or else the end."""
    start = max(len(data) - len(secret), 0)
    while (start := data.find(secret[0], start)) >= 0 and not secret.startswith(data[start:]):
        start += 1
    return start if start >= 0 else len(data)
