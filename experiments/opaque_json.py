"""JSON for the messages of the gate's own commits, in which nobody's words can be read as they are.

A host's rule on messages may cover every ref. One title or test name that it refuses would then stop each
push that carries it, and so every landing. Any reader of JSON gets the words back.
"""

import re
from functools import cache

import msgspec

_STRING = r'"(?:[^"\\]|\\.)*"'
# These are ids and numbers, which hold no words. A stack has long lists of them, and each is passed as one.
_IDS = r'(?:"(?:[0-9a-f]{16,64}|[0-9.+]{1,12})",?)+'
_IDS_OR_STRING = re.compile(f"({_IDS})|{_STRING}")


def encode(value: object, kind: object) -> str:
    """It escapes every string but for ids, and for the names and constants of the type `kind`."""
    own = _words_of(kind)
    text = msgspec.json.encode(value).decode()
    return _IDS_OR_STRING.sub(
        lambda found: found[0] if found[1] or found[0] in own else _escaped(found[0]), text
    )


@cache
def _words_of(kind: object) -> frozenset[str]:
    return frozenset(re.findall(_STRING, msgspec.json.encode(msgspec.json.schema(kind)).decode()))


def _escaped(string: str) -> str:
    units = msgspec.json.decode(string, type=str).encode("utf-16-be").hex(" ", 2)
    return '"\\u' + units.replace(" ", "\\u") + '"' if units else string
