"""The fence's commit: who holds a branch, how far their record had got, their last landing and orders.

Its parents are the newest commit of the squash history, if there is one, and then that of the endings.
"""

import contextlib
import secrets
from typing import Final, Literal

import msgspec
from msgspec import Struct, field

from tollgate.core.model import PassesOwed
from tollgate.core.quarantine.model import QuarantinedTest
from tollgate.git.mirror import squash_history as history
from tollgate.git.mirror.mirror import FENCE, Mirror
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.objects import Objects

VERSION: Final = 8


class Mark(Struct, frozen=True):
    """How far the record had got. A gate restored from a backup continues above it."""

    epoch: int
    index: int
    next_change: int
    next_build: int


class Owner(Struct, frozen=True):
    # This is made with a new store. A backup keeps it, and a gate that takes over a branch takes it on.
    gate: str = ""
    # This is made anew whenever a store catches up from the origin, so that two copies of it are told apart.
    copy: str = ""


class Home(Struct, frozen=True):
    """Where a gate runs, as digests of its addresses, with spaces between them."""

    store: str
    coordinators: str


class Freeze(Struct, frozen=True, omit_defaults=True):
    """An admin's pause, which may be planned or have run out. Before format 5 it had no id or time."""

    reason: str
    by: str
    id: int = 0
    since: float | None = None
    start: float | None = None
    until: float | None = None
    key: str = ""


class Promotion(Struct, frozen=True, omit_defaults=True):
    changes: tuple[int, ...]
    urgent: bool
    by: str
    # It is None if an earlier release wrote the promotion.
    taken_along: tuple[int, ...] | None = None


class AdminCommands(Struct, frozen=True, omit_defaults=True):
    """What admins' commands have left in force, and what else a restore needs that no pin or ending tells."""

    # This is the index of the last order's event.
    index: int
    # This is the oldest pause that is in force. The others are in `more_freezes`.
    freeze: Freeze | None = None
    drained: tuple[str, ...] = ()
    # These make up the front of the queue, in order.
    promoted: tuple[Promotion, ...] = ()
    # An admin has yet to confirm these changes after a restore.
    untraced: tuple[int, ...] = ()
    # Each commit that a forced push took off main has the first change that was approved after that.
    forced_off: dict[str, int] = {}
    # This is main as the gate knew it, until a landing follows. It shows what main lost while no leader ran.
    main: str = ""
    more_freezes: tuple[Freeze, ...] = ()
    quarantined: tuple[QuarantinedTest, ...] = ()
    # See `core.landing.debts`. It is None if an earlier release wrote the rest.
    debts: dict[int, PassesOwed] | None = None

    @property
    def freezes(self) -> tuple[Freeze, ...]:
        return (self.freeze, *self.more_freezes) if self.freeze else self.more_freezes


class Fence(Struct, frozen=True):
    """An origin that the gate has never written to has a mark of zeros."""

    mark: Mark = Mark(0, 0, 0, 0)
    # These are the last landing that was pushed, and the commits that it put on main.
    landing: str | None = None
    commits: tuple[str, ...] = ()
    owner: Owner = field(default_factory=Owner)
    # This is the newest commit of the endings.
    endings: str | None = None
    orders: AdminCommands | None = None
    # A restore has found the pins to be old, and the next orders will list their changes as untraced.
    doubts_pins: bool = False
    home: Home | None = None
    # From then on, the ids of webhooks have their present prefix.
    named_since: float = 0.0
    # If the host has lost pushes, this tells the next leader where its main is, and where that belongs.
    putting_back: tuple[str, str] | None = None
    # Every format before 7 wrote 1. A release refuses a fence of a later one, so none can be rolled back to.
    version: Literal[1, 7, 8] = VERSION

    @property
    def main(self) -> str | None:
        """Main, as the gate knew it."""
        return (self.orders and self.orders.main) or next(reversed(self.commits), None)


class FenceCommit(Struct, frozen=True):
    fence: Fence = Fence()
    # It is None if the origin has no fence. The rest is then from the last one that this mirror saw, if any.
    commit: str | None = None
    history: str | None = None


def write_fence(objects: Objects, fence: Fence, squash_history: str | None) -> FenceCommit:
    fence = msgspec.structs.replace(fence, version=VERSION)
    message = f"Tollgate's fence {secrets.token_hex(8)}\n\n{msgspec.json.encode(fence).decode()}\n"
    parents = [parent for parent in (squash_history, fence.endings) if parent]
    return FenceCommit(fence, objects.write_commit(None, parents, message), squash_history)


class UnreadableFence(OriginDown):
    pass


def read_fence(objects: Objects, ref: str, commit: str) -> FenceCommit:
    try:
        fence = msgspec.json.decode(objects.message_of(commit).rpartition("\n\n")[2], type=Fence)
    except msgspec.DecodeError as error:
        raise UnreadableFence(f"the origin's {ref} is not one that this version can read: {error}") from None
    first_parent = history.recorded(objects, commit)
    return FenceCommit(fence, commit, None if first_parent == fence.endings else first_parent)


async def fences_by_branch(mirror: Mirror) -> dict[str, Fence]:
    """The fences of all the gates on the origin."""
    await mirror.refresh(pins=False, also=[FENCE.format("*")])
    before, after = FENCE.split("{}")
    found = {}
    for ref, commit in (await mirror.refs(before)).items():
        with contextlib.suppress(UnreadableFence):
            if ref.endswith(after):
                found[ref.removeprefix(before).removesuffix(after)] = read_fence(
                    mirror.objects, ref, commit
                ).fence
    return found
