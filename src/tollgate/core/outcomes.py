"""How a shard ended. Its worker makes one of these, and it reaches the core unchanged."""

from typing import ClassVar, Literal

from msgspec import Struct
from msgspec.structs import asdict

from tollgate.core.model import Outcome, ShardResult

# A loss is the fault of the tree or its job, of the worker's machine, or of a server behind that. It is
# nobody's if another job was in the way.
Fault = Literal["tree", "machine", "server", "nobody"]


class _Tagged(Struct, frozen=True, kw_only=True, omit_defaults=True, tag=True, gc=False):
    pass


class Ran(_Tagged, frozen=True, kw_only=True):
    """The job came to an end. The fields here and below are those of `ShardResult`."""

    name: ClassVar[Outcome]
    tree: str
    seconds: float
    quarantined_passes: tuple[int, ...] = ()
    quarantined_failures: tuple[int, ...] = ()

    def as_result(self, shard: int, worker: str, greeted_by: int = 0) -> ShardResult:
        return ShardResult(
            shard=shard, worker=worker, outcome=self.name, greeted_by=greeted_by, **asdict(self)
        )


class Passed(Ran, frozen=True, kw_only=True):
    name = "passed"
    silence: float | None = None
    confirmed: tuple[str, ...] = ()


class Failed(Ran, frozen=True, kw_only=True):
    name = "failed"
    test: str | None = None
    excerpt: str = ""
    confirmed: tuple[str, ...] = ()


class TimedOut(Ran, frozen=True, kw_only=True):
    name = "timeout"
    excerpt: str = ""
    silence: float | None = None


class Lost(_Tagged, frozen=True, kw_only=True):
    """The shard has no result, and so nor has its build."""

    fault: Fault
    why: str
    # If it is nobody's fault, later builds must take these precautions.
    needs: tuple[str, ...] = ()


ShardOutcome = Passed | Failed | TimedOut | Lost
