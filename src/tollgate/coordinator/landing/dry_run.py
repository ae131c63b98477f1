"""The outbox and the pins of a dry run, which gives the origin no ending, order or pin."""

from collections.abc import Iterable, Sequence, Set

from tollgate.base.errors import Unavailable
from tollgate.coordinator.landing.outbox import Outbox
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.core.model import Approval
from tollgate.core.records import Record
from tollgate.git.origin.pins import OtherKey


class DryRunOutbox(Outbox):
    """It makes nobody wait, and hides only the endings that a pin on the origin belies."""

    # The changes still pinned from when the gate was live. None until that is known.
    _pinned: Set[int] | None = None

    def begin(self, pinned: Set[int]) -> None:
        self._pinned = pinned
        self.observe(())

    @property
    def is_empty(self) -> bool:
        return True

    @property
    def notice(self) -> str | None:
        if not (self._pinned and self._state.unsaved):
            return None
        return f"the endings of {len(self._state.unsaved)} change(s) are hidden until the gate is live again"

    def observe(self, records: Iterable[Record]) -> None:
        if shown := [id for id in self._state.unsaved if self._needs_no_origin(id)]:
            self._record_saved(shown)

    def _needs_no_origin(self, id: int) -> bool:
        """A restore trusts a pin, and can't tell that a dry run came after it. Main tells of a merge."""
        change = self._state.changes.get(id)
        return self._pinned is not None and (id not in self._pinned or bool(change and change.merged_as))

    async def until_saved(self, ids: Iterable[int]) -> None:
        self.observe(())

    async def require_withdrawal(self, id: int) -> None:
        self.observe(())
        if id in self._state.unsaved:
            raise Unavailable(
                f"the withdrawal of change {id} is in force, but a dry run can't drop a pin from when the"
                " gate was live, so restoring an older backup could queue the change again: repeat this"
                " request once the gate is live"
                if self._pinned is not None
                else f"the withdrawal of change {id} is in force, but the origin is yet to be read: try again"
            )

    async def until_orders_saved(self) -> bool:
        return True


class DryRunPins(QueuePins):
    """The store keeps the queued commits, in the place of pins."""

    outbox: DryRunOutbox

    async def begin(self, gate: str) -> None:
        """Call once the origin's pins are read."""
        await self._kept.load()
        self.outbox.begin({pin.approval.id for pin in self._origin.pins if pin.gate == gate})

    async def _keep(self, approvals: Sequence[Approval], other_keys: Sequence[OtherKey]) -> None:
        await self._kept.add(approvals)

    async def sweep(self) -> None:
        await self._kept.drop_ended()
        await self._kept.add_missing()

    @property
    def needs_push(self) -> bool:
        return False
