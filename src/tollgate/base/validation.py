"""Patterns for text in files and requests, and their refusals in words."""

import re

from msgspec import Meta

_WORDS: dict[str, str] = {}


def form(pattern: str, words: str) -> Meta:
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
