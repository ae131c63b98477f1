"""Checks the short rule, and that every pending verdict ends. It uses none of the core's code."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tollgate.lab.sim.attempts import Attempt, Json, Path, promise

FAILURES, CONTROLS, MACHINES = 8, 2, 2
# In runs, by the length of the first control.
SPREAD, OVERDUE = 0.08, 1.1
DAY, ROUNDING = 86_400, 0.001


@dataclass
class Pending:
    """A verdict, with the builds of its tree and its controls."""

    deciding: Attempt
    at: float
    tries: list[Attempt]
    controls: list[Attempt]
    # When the gate first landed a change after its first day.
    landed_at: float = math.inf

    def is_out_of_time(self, now: float) -> bool:
        """Failing controls alone never end it."""
        failed = [each for each in self.controls if each.purpose == "proof_control" and each.has_failed]
        since = max([self.at, *(each.ended_at for each in failed)])
        return now - since >= DAY - 1 or any(each.started_at >= self.landed_at for each in failed)


class PendingReferee:
    def __init__(self, builds: Mapping[int, Attempt], builds_of: Mapping[Path, Sequence[Attempt]]) -> None:
        self._builds, self._builds_of = builds, builds_of
        self.open: dict[int, Pending] = {}

    def landed(self, at: float) -> None:
        for pending in self.open.values():
            if at - pending.at >= DAY - 1:
                pending.landed_at = min(pending.landed_at, at)

    def evidence(self, deciding: Attempt, at: float = 0.0) -> Pending:
        change, path = deciding.path.last, deciding.path
        assert path.before is not None
        tries = [each for each in self._builds_of[path] if each.kind == "chain"]
        ahead = [each for each in self._builds_of[path.before] if each.kind == "main"]
        tries, ahead = ([b for b in builds if b.listed == deciding.listed] for builds in (tries, ahead))
        tries = [each for each in tries if not each.started or each.excuses == deciding.excuses]
        return Pending(
            deciding, at, tries, [each for each in ahead if each.subject == change and each.is_whole]
        )

    def check_short_rule(self, deciding: Attempt, record: Json, now: float) -> None:
        what, evidence = f"change {deciding.path.last} fails early", self.evidence(deciding)
        failures, controls = ([self._builds[id] for id in record[each]] for each in ("failures", "controls"))
        are_own = all(each in evidence.tries and each.has_failed for each in (deciding, *failures))
        promise(3, are_own and len({*record["failures"]}) >= FAILURES, f"{what} on too few failures")
        have_passed = all(each in evidence.controls and each.state == "passed" for each in controls)
        promise(3, have_passed and len({*record["controls"]}) >= CONTROLS, f"{what} on too few controls")
        own = [each for each in evidence.tries if each.candidate == deciding.candidate]
        promise(3, all(each.state != "passed" for each in own), f"{what}, though its tree has passed")
        first = min(controls, key=lambda each: each.ended)
        promise(3, any(each.ended > first.ended for each in failures), f"{what} with no late failure")
        starts = sorted(each.started_at for each in failures)
        promise(
            3,
            starts[-1] - starts[0] >= SPREAD * first.seconds - ROUNDING,
            f"{what} on builds that began together",
        )
        machines = {machine for each in failures for machine in each.failed_on}
        promise(3, len(machines) >= MACHINES, f"{what} on one machine")
        eighth = sorted(each.started for each in failures)[FAILURES - 1]
        awaited = (each for each in own if each.state == "live" and 0 < each.started < eighth)
        are_overdue = all(now - each.started_at >= OVERDUE * first.seconds - ROUNDING for each in awaited)
        promise(3, are_overdue, f"{what}, though one of its first builds may yet pass")
        promise(3, self._holds_up_a_pass(deciding.path), f"{what}, though no pass waits behind it")

    def _holds_up_a_pass(self, suspect: Path) -> bool:
        assert suspect.before is not None
        paths = [each for each in suspect.before.longer if each is not suspect]
        while paths:
            builds = self._builds_of.get(path := paths.pop(), ())
            if any((each.kind, each.state) == ("chain", "passed") for each in builds):
                return True
            paths += path.longer
        return False

    def planned(self, build: Attempt, probe: Json, main: str) -> None:
        """Of a build that tests a verdict again. `main` is the one on which that change failed."""
        is_control = build.purpose == "proof_control"
        is_exact = (
            probe["onto"] == main and not probe.get("carried") and probe.get("is_bare", False) == is_control
        )
        promise(3, is_exact, f"build {build.id} is of neither of its verdict's trees")
        pending = self.open.get(build.path.last)
        promise(3, pending or build.purpose == "rebuild", f"build {build.id} proves no pending verdict")
        if pending:
            (pending.controls if is_control else pending.tries).append(build)
