"""The leader's service as a whole."""

from typing import NamedTuple

from tollgate.base.errors import NotFound
from tollgate.ci.inbox import Inbox
from tollgate.coordinator.service.approvals import Approvals
from tollgate.coordinator.service.commands import Commands
from tollgate.coordinator.service.quarantine import Quarantines
from tollgate.coordinator.service.queries import Queries
from tollgate.coordinator.service.tries import Tries


class GateService(NamedTuple):
    approvals: Approvals
    commands: Commands
    queries: Queries
    quarantine: Quarantines
    inbox: Inbox | None
    tries: Tries

    def require_inbox(self) -> Inbox:
        if not self.inbox:
            raise NotFound("this gate takes no checks: its configuration has no [ci] table")
        return self.inbox
