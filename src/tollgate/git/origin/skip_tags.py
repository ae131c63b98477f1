"""Tags such as `[skip ci]`, by which one commit silences the host's run for a whole push."""

import re
from collections.abc import Set

_SERVICES = (
    rb"ci|actions|azp|azure[ -]?pipelines|travis(?:[ -]?ci)?|appveyor|cd|netlify|cf-pages|render|deploy"
)
_TAG = re.compile(
    rb"(?i)\[(?:(?:skip|no)[ _-](%s)|(%s)[ _-]skip)\]|\*\*\*NO_(CI)\*\*\*" % (_SERVICES, _SERVICES)
)


def skipped_by(text: bytes) -> set[bytes]:
    """The services that its tags name."""
    return set(map(_service, _TAG.finditer(text)))


def without_tags(text: bytes, services: Set[bytes]) -> bytes:
    """The words stay, in round brackets, which no host reads."""
    return _TAG.sub(lambda tag: b"(%s)" % tag[0].strip(b"[*]") if _service(tag) in services else tag[0], text)


def _service(tag: re.Match[bytes]) -> bytes:
    return (tag[1] or tag[2] or tag[3]).lower()
