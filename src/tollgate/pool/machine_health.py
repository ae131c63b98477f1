"""Keeps each machine's status: notes how its builds went, rests it when it is sick, and tries it again.

A sick machine gets a build only when no other is free. One that is proven to be failing is out of service
instead, if the pool can spare it. After a rest it is tried with one build. This module reads no clock.
"""

import math
from collections import deque
from collections.abc import Iterable
from statistics import median

import structlog

from tollgate.pool.diagnosis import (
    RECENT_BUILDS,
    ChangesIn,
    Diagnosis,
    FailureKind,
    Finding,
    MachineRun,
    Sickness,
    being_slow,
    failing_like,
)
from tollgate.pool.roster import Roster
from tollgate.pool.stock import Machine

log = structlog.get_logger()

FIRST_REST_SECONDS = 600.0
RELAPSE_FACTOR = 3
LONGEST_REST_SECONDS = 3600.0
POOL_RUNS_KEPT = 2000
# A build is overdue at this many times the median pass, and some seconds more. Soon after, a later pass
# usually carries its change, and it is cancelled.
OVERDUE_FACTOR, OVERDUE_MARGIN_SECONDS = 1.1, 10.0
DOUBTFUL_STREAK = 3


def doubtful_machines(roster: Roster) -> list[str]:
    """The machines that are not shown to be sick, but are no place for a retry that may decide a verdict."""
    known = filter(None, map(roster.machines.get, sorted(roster.on_a_streak)))
    return [each.name for each in known if each.status.failures_in_a_row >= DOUBTFUL_STREAK and each.workers]


class MachineHealth:
    def __init__(self, roster: Roster, changes_in: ChangesIn, least_workers: int) -> None:
        self._roster, self._changes_in, self.least_workers = roster, changes_in, least_workers
        self._now = 0.0
        # A run is kept here, by build and machine, until its build ends or first goes wrong.
        self._running: dict[int, dict[str, MachineRun]] = {}
        self._runs: deque[MachineRun] = deque(maxlen=POOL_RUNS_KEPT)
        self._not_yet_due: deque[MachineRun] = deque()
        self._pass_seconds: deque[float] = deque(maxlen=RECENT_BUILDS)
        self._usual_seconds: float | None = None

    def started(self, build: int, machines: list[Machine], *, whole: bool) -> None:
        """`machines` has one for each shard."""
        runs = self._running[build] = {}
        for machine in dict.fromkeys(machines):
            shards = machines.count(machine)
            run = runs[machine.name] = MachineRun(build, machine.name, self._now, shards, shards, whole)
            machine.status.runs.append(run)
            self._runs.append(run)
            self._not_yet_due.append(run)
            if (sickness := machine.status.sickness) and sickness.awaits_trial:
                sickness.trial = run

    def shard_passed(self, build: int, machine: str) -> None:
        if runs := self._running.get(build):
            run = runs[machine]
            run.unfinished -= 1
            if not run.unfinished:
                run.end(self._now)
                if not any(each.unfinished for each in runs.values()):
                    self._passed(self._running.pop(build).values())

    def failed(self, build: int, name: str, kind: FailureKind, why: str, *, died: bool = False) -> None:
        """Only the first thing that goes wrong in a build counts against a machine."""
        run, machine = self._running.get(build, {}).get(name), self._roster.machines.get(name)
        self.ended(build)
        if run is None or machine is None:
            return
        self._lengthen_streak(machine)
        # A machine that goes down takes all its builds along, and that is one event.
        if died and any(each.failure and (each.ended or 0) >= run.started for each in machine.status.runs):
            return
        run.failure = kind
        if finding := self._diagnosis(machine).failing(run, self._usual_seconds or 0):
            self._found_failing(machine, run, finding, why)

    def ended(self, build: int) -> None:
        for run in self._running.pop(build, {}).values():
            run.end(self._now)

    def tick(self, now: float) -> None:
        self._now = now
        self._find_overdue()
        for machine, sickness in self._roster.sick():
            self._attend(machine, sickness)

    def _passed(self, runs: Iterable[MachineRun]) -> None:
        for run in runs:
            run.passed = True
            if machine := self._roster.machines.get(run.machine):
                machine.status.failures_in_a_row = 0
            self._roster.on_a_streak.discard(run.machine)
            if run.whole:
                self._pass_seconds.append(run.age(self._now))
                self._usual_seconds = median(self._pass_seconds)

    def _lengthen_streak(self, machine: Machine) -> None:
        """Streaks on over a quarter of the machines are a bad day, such as a red main, and are forgotten."""
        roster = self._roster
        machine.status.failures_in_a_row += 1
        if machine.status.failures_in_a_row == DOUBTFUL_STREAK:
            roster.on_a_streak.add(machine.name)
            if len(doubtful_machines(roster)) > roster.quarter:
                for each in roster.machines.values():
                    each.status.failures_in_a_row = 0
                roster.on_a_streak.clear()

    def _diagnosis(self, machine: Machine) -> Diagnosis:
        return Diagnosis(machine.status.runs, self._runs, self._changes_in, self._now)

    def _find_overdue(self) -> None:
        waiting, usual = self._not_yet_due, self._usual_seconds
        limit = math.inf if usual is None else OVERDUE_FACTOR * usual + OVERDUE_MARGIN_SECONDS
        while waiting and (waiting[0].ended is not None or self._now - waiting[0].started > limit):
            run = waiting.popleft()
            # One straggling shard is common.
            if run.ended is None and 2 * run.unfinished >= run.shards:
                run.overdue, run.all_overdue = True, run.unfinished == run.shards > 1
                machine = self._roster.machines.get(run.machine)
                if (
                    machine
                    and not machine.status.sickness
                    and (finding := self._diagnosis(machine).slow(limit))
                ):
                    why = f"{finding.builds} builds in a row were overdue here"
                    self._rest(machine, Sickness(f"{why} while others were on time elsewhere", None))

    def _found_failing(self, machine: Machine, run: MachineRun, finding: Finding, last: str) -> None:
        why = f"{finding.builds} builds in a row went wrong here while others did well elsewhere"
        known = machine.status.sickness
        if known and known.failure:
            known.proven |= finding.proven
        else:
            self._rest(machine, Sickness(f"{why}. The last: {last}", run, proven=finding.proven))

    def _rest(self, machine: Machine, sickness: Sickness) -> None:
        longer = max(RELAPSE_FACTOR * sickness.rest_seconds, FIRST_REST_SECONDS)
        sickness.rest_seconds = min(longer, LONGEST_REST_SECONDS)
        sickness.rests_until, sickness.trial = self._now + sickness.rest_seconds, None
        log.warning(
            "avoiding a machine", machine=machine.name, seconds=sickness.rest_seconds, why=sickness.why
        )
        self._roster.set_sickness(machine, sickness)
        self._attend(machine, sickness)

    def _attend(self, machine: Machine, sickness: Sickness) -> None:
        """Takes a sick machine on to its next stage: out of service, a trial, another rest, or health."""
        roster = self._roster
        if trial := sickness.trial:
            reading = failing_like(sickness.failure, self._now) if sickness.failure else being_slow
            if (relapsed := reading(trial)) is False:
                roster.clear_status(machine)
            elif relapsed:
                self._rest(machine, sickness)
            elif trial.ended is not None:
                sickness.trial = None
        elif sickness.rests_until is None:
            return
        elif sickness.rests_until <= self._now:
            sickness.rests_until, sickness.out_of_service = None, False
            roster.set_sickness(machine, sickness)
            log.info("trying a machine again", machine=machine.name)
        elif (
            sickness.proven and not sickness.out_of_service and roster.can_spare(machine, self.least_workers)
        ):
            sickness.out_of_service = True
            roster.set_sickness(machine, sickness)
