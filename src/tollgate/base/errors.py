"""Errors whose text is meant for the person who caused them.

That text never holds a credential (`redact`), nor the regular expression that a value failed (`explain`).
"""

import re
from collections.abc import Mapping

from msgspec import Meta

# A password that was not percent-encoded may hold any character, so it is taken to end at the last @.
_LOGIN = re.compile(r"(?<=://)(?:[^\s/:]*:\S*(?<!/)|[^\s/]*)@")
# This is how curl quotes a proxy that has no scheme.
_QUOTED_LOGIN = re.compile(r"(?<=')[^\s'/:@]+:[^\s'/]+@")
SIGNED_LINK = re.compile(
    r"(?i)((?:[?&]|&amp;|\\u0026)[\w.-]*(?:token|sig|signature|key|password|secret|credential)=)[^\s&'\"]+"
)

_WORDS: dict[str, str] = {}


def redact(text: str) -> str:
    """Drops the login from each URL in `text`, and masks the secrets in its query."""
    return SIGNED_LINK.sub(r"\1***", _QUOTED_LOGIN.sub("", _LOGIN.sub("", text)))


class TollgateError(Exception):
    """Shown as one line by the command line, and as `{"error": ...}` with `status` by the API."""

    status = 400
    # More fields for the API's answer.
    facts: Mapping[str, object] = {}

    def __str__(self) -> str:
        """It may end in a verdict, a pause or a pull request, and may quote any URL or library."""
        return redact(super().__str__())


class NotFound(TollgateError):
    status = 404


class Gone(NotFound):
    status = 410


class Conflict(TollgateError):
    """The request is well formed, but the present state rules it out."""

    status = 409


class TooMany(TollgateError):
    """The caller has as much under way as it may. So a client does not repeat the request by itself."""

    status = 429

    def __init__(self, why: str, under_way: int) -> None:
        super().__init__(why)
        self.facts = {"under_way": under_way}


class Unavailable(TollgateError):
    """No safe answer can be given now. The same request may be sent again."""

    status = 503


class Overloaded(Unavailable):
    """The gate works, and has more in hand than it can take in good time. Nothing has been done."""

    retry_seconds = 5


class ClassFull(TollgateError):
    """The change's class has no place for it now. It is not acknowledged, and may be sent again."""

    status = 429

    def __init__(self, why: str, name: str, cap: int, retry_seconds: int) -> None:
        super().__init__(f"{why}: it is not queued, so send it again in {retry_seconds} s to keep its turn")
        self.why, self.name, self.cap, self.retry_seconds = why, name, cap, retry_seconds
        self.facts = {"class": name, "max_queued": cap, "why": why}


class Undated(TollgateError):
    """The request would undo an order, and does not show that it came after that."""

    status = 428


def form(pattern: str, words: str) -> Meta:
    """A pattern for text in a file or a request. `explain` gives the `words` in its place."""
    _WORDS[f"`str` matching regex {pattern!r}"] = words
    return Meta(pattern=pattern)


def explain(error: Exception) -> str:
    """msgspec's complaint with its place first, and with no regular expression in it."""
    text = str(error)
    for pattern, words in _WORDS.items():
        text = text.replace(pattern, words)
    if found := re.fullmatch(r"(.*) - at (`key` in )?`\$\.(.*)`", text, re.S):
        return f"{'a name in ' if found[2] else ''}{found[3]}: {found[1]}"
    return text
