"""Hides known secrets in base64 that is broken into lines, as `base64`, OpenSSL and MIME write it."""

import re
import string
from collections.abc import Callable

from tollgate.worker.printed_secrets import MOST_HELD_BYTES

_DIGITS = f"{string.ascii_letters}{string.digits}+/".encode()
# A line break may be written out, and a tool may put marks before each line, such as pytest's `E`.
_GAP = re.compile(rb"(?>(?:\\[rn]|(?<!\w)E |\x1b\[[\d;]*+(?:m(?:E )?|\Z)|[^A-Za-z0-9+/]){1,40})")
_BLOCK = re.compile(rb"(?<![A-Za-z0-9+/])(?:[A-Za-z0-9+/]{56,}+%s)+[A-Za-z0-9+/]*+" % _GAP.pattern)


class WrappedSecrets:
    """For one stream. `hide` masks the secrets in unbroken text."""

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
        joined = self._hide(_GAP.sub(b"", block[0]))
        by_line = b"".join(map(self._hide, _GAP.split(block[0])))
        return block[0] if joined == by_line else joined
