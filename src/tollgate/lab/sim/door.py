"""Plays the clients of capped classes against the production `Turns`, and referees the caps."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial

from tollgate.base.config import ChangeClass
from tollgate.core import records as r
from tollgate.core.classes.membership import Asker, classify
from tollgate.core.classes.turns import Turns
from tollgate.core.model import Membership
from tollgate.lab.sim.attempts import Breach
from tollgate.lab.sim.world import World
from tollgate.lab.workloads.workload import Approve

# A waiting client is modelled as a pull request is, which the gate calls when it is its turn.
CALLED = 1


class Door:
    def __init__(
        self,
        world: World,
        classes: Sequence[ChangeClass],
        enter: Callable[[Approve, Membership | None], None],
    ) -> None:
        self._world, self._classes, self._enter = world, classes, enter
        self._turns = {
            each.name: Turns(each.max_queued, partial(self._queued, each.name)) for each in classes
        }
        # By id, the approvals that are not acknowledged. A child is not sent before its parent has an id.
        self.waiting: dict[str, Approve] = {}
        self._children = defaultdict[str, list[Approve]](list)

    def arrive(self, approval: Approve) -> None:
        self.waiting[approval.id] = approval
        if approval.after in self.waiting:
            self._children[approval.after].append(approval)
        else:
            self._ask(approval)

    def give_up(self, id: str) -> list[str]:
        """For a withdrawal that comes first. Returns the ids that are never sent, with those built on it."""
        if not self.waiting.pop(id, None):
            return []
        for turns in self._turns.values():
            turns.leave(id)
        return [id, *(each for child in self._children.pop(id, ()) for each in self.give_up(child.id))]

    def call(self) -> bool:
        """Lets in those whose turn it is. Returns whether there were any."""
        due = [ticket for turns in self._turns.values() for ticket in turns.due(self._world.time)]
        for ticket in due:
            self._ask(self.waiting[ticket.commit])
        return bool(due)

    def _queued(self, name: str) -> int:
        return self._world.state.indexes.in_class[name]

    def _ask(self, approval: Approve) -> None:
        now = self._world.time
        if member := classify(self._classes, Asker(approval.by)):
            turns = self._turns[member.name]
            if not turns.ask(now, approval.id, member.owner, approval.author, is_pull=True):
                turns.refuse(now, approval.id, CALLED)
                return
            turns.leave(approval.id)
        self._enter(self.waiting.pop(approval.id), member)
        for child in self._children.pop(approval.id, ()):
            if child.id in self.waiting:
                self._ask(child)


class CapReferee:
    """Counts each class from the stored records alone."""

    def __init__(self, classes: Sequence[ChangeClass]) -> None:
        self._caps = {each.name: each.max_queued for each in classes}
        self._queued = defaultdict[str, set[int]](set)

    def approved(self, record: r.Approved) -> None:
        if member := (approval := record.approval).member:
            queued = self._queued[member.name]
            if not approval.retry_of and len(queued) >= self._caps[member.name]:
                raise Breach(f"change {approval.id} was queued behind {len(queued)} of class {member.name}")
            queued.add(approval.id)

    def ended(self, id: int) -> None:
        for queued in self._queued.values():
            queued.discard(id)
