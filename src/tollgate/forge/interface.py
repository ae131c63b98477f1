"""What the bridge needs from a forge, and from the gate."""

from collections.abc import Mapping
from typing import Literal, Protocol

from msgspec import Struct

from tollgate.errors import Unavailable
from tollgate.views import ApprovalRequest, ChangePage, ChangeView, Status, Story

WEBHOOKS = "/v1/webhooks"


class ForgeError(Unavailable):
    """The forge is down or has refused. Nothing may be concluded from it about a pull request."""


class Signal(Struct, frozen=True):
    """An approving review, or a `/merge` comment. Each puts its pull request in the queue once at most."""

    id: int
    # Why it does not stand for the present head. Empty if it does.
    void: str = ""
    # It was given before the gate was connected, so not with a merge in mind. It queues nothing.
    early: bool = False


class CommitStatus(Struct, frozen=True):
    # One of pending, success and failure.
    state: str
    text: str
    link: str


class Pull(Struct, frozen=True, kw_only=True):
    """A pull request as it is now."""

    number: int
    state: Literal["open", "closed", "merged"]
    title: str = ""
    author: str = ""
    branch: str = ""
    target: str = ""
    head: str = ""
    # Oldest first.
    signals: tuple[Signal, ...] = ()
    # The first of the forge's own rules that forbids the merge. The gate's push would get past them.
    blocker: str = ""
    # What the gate has put there already.
    comments: tuple[str, ...] = ()
    status: CommitStatus | None = None


class Forge(Protocol):
    name: str

    async def check(self) -> list[str]:
        """What an admin should put right in the repository's settings. Must succeed once before `pull`."""

    def notified(self, headers: Mapping[str, str], body: bytes) -> int | None:
        """The pull request that a webhook is about. Raises unless the webhook is signed."""

    async def updated(self, since: float | None) -> tuple[list[int], float]:
        """Pull requests changed since then, or else all open ones, latest last; and the next `since`."""

    async def pull(self, number: int) -> Pull:
        """One that was deleted counts as closed."""

    async def parent(self, pull: Pull) -> int | None:
        """The nearest open pull request for the gate's branch that this one is built on."""

    async def set_status(self, commit: str, status: CommitStatus) -> None: ...

    async def comment(self, number: int, text: str) -> None: ...

    async def mark_merged(self, number: int, commit: str) -> None: ...


class Desk(Protocol):
    async def approve(self, request: ApprovalRequest, /) -> tuple[ChangeView, bool]: ...

    async def withdraw(self, change: int, note: str, /) -> object: ...

    async def change(self, change: int, /) -> ChangeView: ...

    async def by_key(self, key: str, /) -> ChangeView | None: ...

    async def changes(self, author: str | None, offset: int, limit: int, ended: bool, /) -> ChangePage: ...

    async def story(self, change: int, /) -> Story: ...

    async def status(self) -> Status: ...
