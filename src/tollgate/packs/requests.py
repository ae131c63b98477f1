"""What a machine asks the leader for.

`via` names a repository: the URL of each submodule on the way to it, as its `.gitmodules` spells it. It is
empty for the origin.
"""

import hashlib
from typing import Annotated

from msgspec import Meta, Struct

Oid = Annotated[str, Meta(pattern=r"^[0-9a-f]{40}\Z")]
Via = tuple[str, ...]


class Pointer(Struct, frozen=True, order=True, array_like=True):
    """A pointer to an LFS object."""

    oid: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
    size: int


class Question(Struct, frozen=True, kw_only=True, omit_defaults=True, tag=True):
    via: Via = ()


class Snapshot(Question, frozen=True, kw_only=True):
    """Answered with a pack of one commit, less what `have` holds."""

    commit: Oid
    have: Oid | None = None


class Tags(Question, frozen=True, kw_only=True):
    """Answered with the digest of the tags at `at` or later, and then the tags, unless that is `had`."""

    commit: Oid
    at: float
    had: str


class History(Question, frozen=True, kw_only=True):
    """Answered with a pack of all that `commit` and `tags` lead to, less what `have` and `had` do."""

    commit: Oid
    tags: str
    have: Oid | None = None
    had: str


class LfsObjects(Question, frozen=True, kw_only=True):
    """Answered with their contents, one after another. `url` is the one in `.lfsconfig`."""

    url: str | None = None
    pointers: tuple[Pointer, ...]


class ConfirmCommit(Question, frozen=True, kw_only=True):
    """Answered with nothing, if the server offers the commit now. An empty answer is never cached."""

    commit: Oid
    # The tree that needs it, if that may land now.
    passed_tree: str = ""


class ConfirmLfs(Question, frozen=True, kw_only=True):
    """The same for LFS objects."""

    url: str | None = None
    pointers: tuple[Pointer, ...]
    passed_tree: str = ""


Confirm = ConfirmCommit | ConfirmLfs
AnyQuestion = Snapshot | Tags | History | LfsObjects | Confirm


def digest(content: bytes) -> str:
    return hashlib.sha1(content).hexdigest()
