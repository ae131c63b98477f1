"""What a worker needs to know to fetch a build's tree."""

from msgspec import Struct

from tollgate.errors import TollgateError, Unavailable


class Ticket(Struct, frozen=True, gc=False):
    """`tree` is complete in a cache that holds the tree `root` and the first `length` bytes of `stream`."""

    tree: str
    root: str
    stream: str
    length: int


class FetchFailed(Unavailable):
    """A tree could not be brought to this machine. That is nobody's fault but the gate's."""


class Unbuildable(TollgateError):
    """The tree is at fault: no machine could check it out, or it names content that does not exist."""

    status = 422
