"""The leader's service as a whole."""

from typing import NamedTuple

from tollgate.coordinator.service.approvals import Approvals
from tollgate.coordinator.service.commands import Commands
from tollgate.coordinator.service.queries import Queries


class GateService(NamedTuple):
    approvals: Approvals
    commands: Commands
    queries: Queries
