"""The one way to walk a stack.

Each layer lists every layer beneath it, so a stack of 1,000 has half a million links. A walk that follows a
link twice, or that starts afresh from each member, takes minutes.
"""

from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

Key = TypeVar("Key", bound=Hashable)


def reachable(starts: Iterable[Key], next_of: Callable[[Key], Iterable[Key]]) -> set[Key]:
    """`starts`, and all that `next_of` leads to from them. It asks once for each."""
    found, fresh = set[Key](), set(starts)
    while fresh:
        found |= fresh
        fresh = set[Key]().union(*map(next_of, fresh)) - found
    return found
