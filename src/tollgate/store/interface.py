"""What the coordinator needs from a store. It holds bytes, and knows nothing of changes or builds."""

from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from typing import NamedTuple, Protocol

import msgspec

from tollgate.base.errors import Unavailable


class StoreUnavailable(Unavailable):
    """No quorum, or no answer. A write that raised this may still have been committed."""


class StoreUnreadable(StoreUnavailable):
    """It answers, but what it holds can't be used."""


class StoreReplaced(StoreUnavailable):
    """Another store has taken the place of the one that this process knows."""


class Deposed(Unavailable):
    """The term is over, and the write changed nothing."""


class Term(msgspec.Struct, frozen=True):
    """One coordinator's time as leader. Epochs only rise."""

    epoch: int
    name: str
    url: str


class SignIns(NamedTuple):
    """A session counts if it began in this `era`, and is not among the `ended`."""

    era: str | None
    ended: Collection[str]


class LeaseReading(NamedTuple):
    """What the last look for a leader showed."""

    last_index: int
    # By the monotonic clock: from then on a look finds the lease run out, unless it has been renewed.
    lease_ends_at: float


class Store(Protocol):
    """Reads are linearizable. Writes are durable on return, and fenced: they fail once a later term began."""

    async def leader(self) -> Term | None:
        """The term whose lease is live."""

    def last_seen(self) -> LeaseReading: ...

    async def campaign(self, name: str, url: str, above_epoch: int = 0) -> Term | None:
        """Begins a term, unless a lease is live. Its epoch is above all earlier ones and `above_epoch`."""

    async def renew(self, term: Term) -> None: ...

    async def resign(self, term: Term) -> None: ...

    async def append(self, term: Term, first_index: int, records: Sequence[bytes]) -> None:
        """Adds up to 1 MiB of records, all or none. The log starts at index 1 and has no gaps.

        Safe to repeat with the same arguments. With no records, it only checks the fence.
        """

    async def read(self, after: int, limit: int) -> list[tuple[int, bytes]]:
        """The first kept records above index `after`. Empty only at the log's end."""

    async def browse(self, after: int, limit: int) -> list[tuple[int, bytes]]:
        """As `read`, for a reader outside the gate. It stops at 1 MiB, and asks for a few rows at a time."""

    async def trim(self, term: Term, through: int) -> None:
        """Lets records up to index `through` go."""

    async def put(self, term: Term, rows: Mapping[str, bytes]) -> None:
        """Writes archive rows, any number of them, not atomically."""

    async def get(self, keys: Sequence[str]) -> list[bytes | None]:
        """It also finds the rows that have moved out, or raises."""

    def rows(self, prefix: str) -> AsyncIterator[dict[str, bytes]]:
        """The archive rows that have not moved out, in pages, each as of its own moment."""

    async def drop(self, term: Term, rows: Mapping[str, bytes]) -> None:
        """Deletes rows that have moved out. Any that has another value by now stays, and so may others."""

    async def has_rows(self, start: str, end: str) -> bool:
        """Whether any archive row may have `start <= key < end`. Its cost grows with their number."""

    async def delete(self, term: Term, start: str, end: str) -> None:
        """Deletes the archive rows with `start <= key < end`."""

    async def save_drains(self, term: Term, machines: frozenset[str]) -> None:
        """The other gates read these."""

    async def drains_of(self, gates: Sequence[str]) -> dict[str, frozenset[str]]:
        """Leaves out those that have never saved any."""

    async def sign_out(self, session: str, expires_at: float) -> None:
        """It holds for every gate, and needs no term."""

    async def sign_ins(self) -> SignIns: ...

    async def begin_sign_ins(self) -> str:
        """Returns the present era, which it begins if this store has had none."""

    async def end_sign_ins(self) -> None:
        """Begins a new era, for every gate."""

    async def grant(self, session: str, expires_at: int) -> bytes | None:
        """What a sign-in is renewed with. It is for every gate, and is deleted some time after it expires."""

    async def swap_grant(self, session: str, expires_at: int, old: bytes | None, new: bytes | None) -> bool:
        """Returns whether it is now `new`. It needs no term, and no value may be used twice."""

    async def save_snapshot(self, term: Term, data: bytes) -> None:
        """Replaces the snapshot, of any size, atomically. Repeated after a failure, it goes on from there."""

    async def load_snapshot(self) -> bytes | None:
        """It does not fetch again what the last call did, even if that one failed."""

    async def close(self) -> None: ...


# An archive row that a restore writes. The next leader skips the ids that lost records used, and deletes it.
RESTORED_KEY = "restored"

# The archive rows that grow with history, and so may move out of the store. Nothing reads `owed/` any more.
MOVABLE = ("change/", "decider/", "forge/", "key/", "owed/", "passes/", "webhooks/item/", "withdrawn/")
# The row that says where they went, and what reads some of them, given its value.
MOVED_KEY = "moved"
ReadMoved = Callable[[bytes, Sequence[str]], Awaitable[list[bytes | None]]]


class Overwritten(msgspec.Struct, frozen=True):
    """The store that a restore destroyed: whose it was, and the last epoch and event that it had."""

    gate: str
    copy: str
    epoch: int
    index: int


class RestoreMark(msgspec.Struct, frozen=True):
    """The value of that row, in JSON."""

    # The last record of the old copy, and its last term if that is known.
    last_index: int
    last_epoch: int = 0
    took_over: bool = False
    # The gate was set to a dry run at the restore, so the origin may not know of every id that it gave.
    dry_run: bool = False
    # The copy of the gate that held the branch when an admin said that its holder is gone.
    may_replace: str | None = None
    # If that store held the branch, the admin who overwrote it has said so already.
    overwrote: Overwritten | None = None


def read_mark(row: bytes | None, last_index: int) -> RestoreMark | None:
    """Before format 4 the row was the number 1, and the old copy ended where the record does."""
    if row is None:
        return None
    return RestoreMark(last_index) if row == b"1" else msgspec.json.decode(row, type=RestoreMark)
