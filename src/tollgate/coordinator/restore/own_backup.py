"""What `store restore` is about to overwrite. It must not put another gate's backup in the place of that."""

import contextlib
import zlib
from collections.abc import Iterator

from tollgate.base.errors import Conflict, TollgateError
from tollgate.coordinator.restore.unfinished import UNFINISHED_KEY, Start, start_of
from tollgate.coordinator.storage.archive import FIRST_CHANGE, Archive, ChangeRow, unpack
from tollgate.coordinator.storage.identity import IDENTITY_KEY, read_identity, read_owner
from tollgate.coordinator.storage.snapshots import load_state
from tollgate.core.state import State
from tollgate.migrate.format_1 import OLD_GATE
from tollgate.store.backup import Contents
from tollgate.store.interface import (
    RESTORED_KEY,
    Overwritten,
    Store,
    StoreUnavailable,
    StoreUnreadable,
    read_mark,
)

# What `require_own_backup` asks of a backup.
COMPARED_ROWS = (IDENTITY_KEY, FIRST_CHANGE)


async def require_own_backup(backup: Contents, store: Store, branch: str) -> None:
    row = backup.row(IDENTITY_KEY)
    gate, its_branch = read_identity(row) if row else (OLD_GATE, "")
    if its_branch not in ("", branch):
        raise Conflict(
            f"{backup.path} is a backup of the gate of {its_branch}, and this is the gate of {branch}:"
            " check the file and --config"
        )
    if await _gate_with_changes(store) not in (None, gate) or await _began_otherwise(backup, store, gate):
        raise Conflict(
            f"{backup.path} is a backup of another gate than the one whose changes this store holds: check"
            " the file and --config. If the store is only a trial's, empty it first"
        )


def copy_of(backup: Contents) -> str:
    """The copy of the gate that the backup was taken from. One of format 1 has no name."""
    return read_owner(row).copy if (row := backup.row(IDENTITY_KEY)) else ""


async def about_to_overwrite(store: Store) -> Overwritten | None:
    """None for a store that is empty or damaged. One that has yet to catch up passes on what it overwrote."""
    with _unless_damaged():
        row, restored, unfinished = await store.get([IDENTITY_KEY, RESTORED_KEY, UNFINISHED_KEY])
        if mark := read_mark(restored, 0):
            return mark.overwrote
        if row:
            owner, state = read_owner(row), await load_state(store)
            start = start_of(unfinished, Start(state.epoch, state.event_index(state.index)))
            return Overwritten(owner.gate, owner.copy, start.epoch, start.index)
    return None


async def _began_otherwise(backup: Contents, store: Store, gate: str) -> bool:
    """Gates that began on release 0.1.0 share one id, so only their changes tell them apart."""
    with _unless_damaged():
        if gate == OLD_GATE and (row := backup.row(FIRST_CHANGE)) and await _gate_with_changes(store):
            first = await Archive(store, State()).changes([1])
            return any(each.commit != unpack(row, ChangeRow).change.commit for each in first)
    return False


async def _gate_with_changes(store: Store) -> str | None:
    """None too for a store that is damaged, or that an earlier restore filled and no leader took up."""
    with _unless_damaged():
        row, restored = await store.get([IDENTITY_KEY, RESTORED_KEY])
        if row and not restored and (await load_state(store)).next_change > 1:
            return read_identity(row)[0]
    return None


@contextlib.contextmanager
def _unless_damaged() -> Iterator[None]:
    """A store that only gave no answer may be whole, and another gate's."""
    try:
        yield
    except (TollgateError, ValueError, zlib.error) as error:
        if isinstance(error, StoreUnavailable) and not isinstance(error, StoreUnreadable):
            raise
