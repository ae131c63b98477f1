"""The leader's service as a whole, and the part of it that a forge may use."""

from typing import NamedTuple

from tollgate.coordinator.service.approvals import Approvals
from tollgate.coordinator.service.commands import Commands
from tollgate.coordinator.service.queries import Queries


class GateService(NamedTuple):
    approvals: Approvals
    commands: Commands
    queries: Queries


class ServiceForForge:
    def __init__(self, service: GateService) -> None:
        approvals, commands, queries = service
        self.approve_pull_request = approvals.approve_pull_request
        self.withdraw, self.hold = commands.withdraw, commands.hold
        self.change, self.by_key, self.changes = queries.change, queries.by_key, queries.changes
        self.queued, self.story, self.status = queries.queued, queries.story, queries.status
