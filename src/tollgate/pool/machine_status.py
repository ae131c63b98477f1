"""All that is known of one machine's health. It is kept on the roster's machine, and goes when that does."""

from collections import deque
from dataclasses import dataclass, field
from typing import Literal

RUNS_KEPT = 32

# How a build went wrong: in a named test, or by the fault that its worker reported. A job that fails and
# names no test looks like a fault of the machine, and so does a worker that dies.
FailureKind = Literal["test", "tree", "server", "machine"]


@dataclass(slots=True, eq=False)
class MachineRun:
    """The part of one build that ran on one machine."""

    build: int
    machine: str
    started: float
    shards: int
    unfinished: int
    # Its build has every shard of the jobs, so doing well says something of its changes.
    whole: bool
    ended: float | None = None
    # Every shard of its build passed.
    passed: bool = False
    # Set only on the first part of a build to go wrong.
    failure: FailureKind | None = None
    overdue: bool = False
    # All of several shards were overdue. Shards straggle one by one, so that counts as two builds.
    all_overdue: bool = False

    def end(self, now: float) -> None:
        if self.ended is None:
            self.ended = now

    def age(self, now: float) -> float:
        return (now if self.ended is None else self.ended) - self.started


@dataclass(slots=True)
class Sickness:
    """A machine that has one is avoided, or out of service, until a trial build does well there."""

    why: str
    # The build that showed it to be failing. None if it is only slow.
    failure: MachineRun | None
    # How long it rests before its next trial.
    rest_seconds: float = 0.0
    # When that rest ends. None once it has.
    rests_until: float | None = None
    trial: MachineRun | None = None
    # Nothing but the machine explains its failures, so it rests out of service if the pool can spare it.
    proven: bool = False
    out_of_service: bool = False

    @property
    def awaits_trial(self) -> bool:
        return self.rests_until is None and self.trial is None


@dataclass(slots=True)
class MachineStatus:
    # Oldest first.
    runs: deque[MachineRun] = field(default_factory=lambda: deque(maxlen=RUNS_KEPT))
    failures_in_a_row: int = 0
    # Set it through the roster, which counts the workers in service.
    sickness: Sickness | None = None
