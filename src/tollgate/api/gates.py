"""The answer to `GET /v1/gates`, which only an installation of several gates gives."""

from msgspec import Struct, field

from tollgate.api.schemas import Workers


class GateState(Struct, kw_only=True):
    """A part of `Status`. For a gate that gives none, `paused` says why."""

    leader: str | None = None
    paused: str | None = None
    stalled: str | None = None
    queued: int | None = 0
    workers: Workers = field(default_factory=Workers)
    main_health: str = "unknown"


class GateSummary(GateState, kw_only=True):
    name: str
    repository: str
    branch: str
    share: float


class Gates(Struct):
    gates: list[GateSummary]
