"""The one protocol that nodes speak. A node refuses a peer of any other, so no message needs to suit two.

Raise `PROTOCOL` in each release that changes a message, or what a node does for one.
"""

from collections.abc import Mapping

from tollgate.base.errors import TollgateError

PROTOCOL = 8
_HEADER = "Tollgate-Protocol"
PROTOCOL_HEADER = {_HEADER: str(PROTOCOL)}
# Releases before 0.7.0 name none.
UNNAMED = 0


class OtherProtocol(TollgateError):
    status = 426


def protocol_in(headers: Mapping[str, str]) -> int:
    named = headers.get(_HEADER, "")
    return int(named) if named.isascii() and named.isdecimal() and len(named) < 10 else UNNAMED


def mismatch(peer: str, its_protocol: int, own: str) -> str | None:
    """What to upgrade, in words that are true wherever they are read. None if nothing."""
    if its_protocol == PROTOCOL:
        return None
    earlier, later = (peer, own) if its_protocol < PROTOCOL else (own, peer)
    return f"{earlier} runs an earlier release than {later}, with another protocol: upgrade {earlier}"


def require_protocol(peer: str, its_protocol: int, own: str) -> None:
    if why := mismatch(peer, its_protocol, own):
        raise OtherProtocol(why)
