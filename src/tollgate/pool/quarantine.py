"""Keeps builds off machines that were found sour or slow, and tries each again with one build at a time.

A sour machine is out of service. A slow one stays in, for builds that would otherwise have to wait.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import structlog

from tollgate.pool.machine_health import MachineRun, Reading, being_slow, failing_like
from tollgate.pool.roster import Roster

log = structlog.get_logger()

FIRST_QUARANTINE_SECONDS = 600.0
RELAPSE_FACTOR = 3
LONGEST_QUARANTINE_SECONDS = 3600.0


@dataclass(slots=True)
class QuarantineEntry:
    why: str
    # The last build that went wrong there. None if the machine is slow.
    failure: MachineRun | None
    # When its trial begins. None during the trial.
    until: float | None = None
    seconds: float = FIRST_QUARANTINE_SECONDS
    trial: MachineRun | None = None

    def reading(self, now: float) -> Reading:
        return failing_like(self.failure, now) if self.failure else being_slow


class Quarantine:
    def __init__(self, roster: Roster, least_workers: int) -> None:
        self._roster, self._least_workers = roster, least_workers
        self._cases: dict[str, QuarantineEntry] = {}

    def found_failing(self, failure: MachineRun, count: int, last: str, now: float) -> None:
        known = self._cases.get(failure.machine)
        if not (known and known.failure):
            why = f"{count} builds in a row went wrong here while others did well elsewhere. The last: {last}"
            self._confine(failure.machine, QuarantineEntry(why, failure), now)

    def found_slow(self, machine: str, count: int, now: float) -> None:
        if machine not in self._cases:
            why = f"{count} builds in a row were overdue here while others were on time elsewhere"
            self._confine(machine, QuarantineEntry(why, None), now)

    def _confine(self, machine: str, case: QuarantineEntry, now: float) -> None:
        """A sour machine that the pool can't spare is avoided, as a slow one is."""
        self._cases[machine], case.until, case.trial = case, now + case.seconds, None
        self._roster.set_slow(machine, None if case.failure else case.why)
        if case.failure and self._roster.can_spare(machine, self._least_workers):
            self._roster.set_quarantined(machine, case.why)
        log.warning("avoiding a machine", machine=machine, seconds=case.seconds, why=case.why)

    def started(self, visits: Iterable[MachineRun]) -> None:
        for visit in visits:
            if (case := self._cases.get(visit.machine)) and case.until is None and case.trial is None:
                case.trial = visit

    def tick(self, now: float) -> list[str]:
        """Returns the machines that have come through their trial."""
        cleared = []
        for machine, case in self._cases.items():
            if case.until is not None and case.until <= now:
                case.until = None
                self._roster.set_quarantined(machine, None)
                log.info("trying a machine again", machine=machine)
            elif trial := case.trial:
                if (relapsed := case.reading(now)(trial)) is False:
                    cleared.append(machine)
                elif relapsed:
                    case.seconds = min(RELAPSE_FACTOR * case.seconds, LONGEST_QUARANTINE_SECONDS)
                    self._confine(machine, case, now)
                elif trial.ended is not None:
                    case.trial = None
        for machine in cleared:
            del self._cases[machine]
            self._roster.set_slow(machine, None)
        return cleared

    @property
    def avoided(self) -> set[str]:
        """These get a build only if no other machine is free."""
        return set(self._cases)

    @property
    def barred(self) -> set[str]:
        """A sour machine's trial is one build, so these get no more."""
        return {machine for machine, case in self._cases.items() if case.failure and case.trial}

    @property
    def awaiting_trial(self) -> list[str]:
        return [machine for machine, case in self._cases.items() if case.until is None and case.trial is None]
