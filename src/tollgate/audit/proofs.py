"""Checks a verdict on tests. It states each of the gate's numbers again."""

from typing import NamedTuple

from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import Build, Candidate, History

FAILURES, TIMEOUTS, TIMEOUTS_IN_TURN, PASSES = 8, 6, 3, 6
EARLIER_PROOF = "a release before 0.7.0 proved that failure by rules that are gone"


class Steps(NamedTuple):
    first: Build
    control: Build
    deciding: Build
    last: Build


def check_proof(history: History, findings: Findings, verdict: Event, deciding: Build) -> None:
    what = f"change {verdict['change']} was failed by build {verdict['build']}"
    cited = [history.builds.get(verdict[name]) for name in ("first_failure", "control", "last_control")]
    (first, control, last), suspect = cited, deciding.candidate
    if not (first and control and last and suspect):
        if history.trimmed and verdict["control"]:
            findings.skip(TRIMMED)
        else:
            findings.require("control", False, f"{what}, with no earlier failure or no control")
        return

    def require(holds: object, otherwise: str) -> None:
        findings.require("control", holds, f"{what}, but {otherwise}")

    require(first in suspect.failures and has_failed(first), "no whole build of that tree had failed before")
    for passed, failed in (control, first), (last, deciding):
        same_tests = is_passed_control(passed, suspect) and passed.runs_all_of(failed)
        require(
            same_tests, f"build {passed.planned['build']} is no whole control that passed on its exact prefix"
        )
    check_steps(history, findings, Steps(first, control, deciding, last), what)
    # Release 0.6.0 made up the counts with a ladder of other builds.
    if verdict["second_failure"] and not history.knows_terms:
        findings.skip(EARLIER_PROOF)
    # A pending verdict makes up its counts afterwards.
    elif not verdict.get("is_pending"):
        controls = history.controls.get((suspect.parent, suspect.change), ())
        passes = [each for each in controls if is_passed_control(each, suspect)]
        failures = {b for b in suspect.failures if has_failed(b) and b.quarantine == deciding.quarantine}
        alike = [each for each in passes if each.quarantine == deciding.quarantine]
        is_enough = is_beyond_chance(history, failures, alike)
        require(is_enough, "with too few failures, or too few passes without it")


def check_steps(history: History, findings: Findings, steps: Steps, what: str) -> None:
    first, control, deciding, last = steps
    in_turn = 0 < ended(first) < started(control) < ended(control) < started(deciding)
    out_of_turn = f"{what}, but not after a failure and a pass, and before another pass"
    findings.require("control", in_turn and ended(deciding) < ended(last), out_of_turn)
    too_soon = f"{what}, but its last control's job may have ended before that failure"
    findings.require("control", _has_outlasted(history, last, deciding), too_soon)


def started(build: Build) -> int:
    return int(build.started["index"]) if build.started else 0


def ended(build: Build) -> int:
    return int(build.endings[0]["index"]) if build.endings else 0


def has_failed(build: Build) -> bool:
    return build.state == "failed" and build.endings[0]["reason"] in ("tests", "timeout")


def is_whole_pass(build: Build) -> bool:
    return build.state == "passed" and not (build.planned.get("only") or "focus" in build.planned)


def is_passed_control(build: Build, suspect: Candidate) -> bool:
    whose = [build.planned.get(name) for name in ("kind", "candidate", "subject")]
    return whose == ["main", suspect.parent, suspect.change] and is_whole_pass(build)


def _has_outlasted(history: History, control: Build, failed: Build) -> bool:
    results = [each["result"] for each in control.results]
    seconds = max((each["seconds"] for each in results), default=0)
    ran_past = all(control.planned["at"] + seconds >= each["at"] for each in failed.endings[:1])
    has_two_clocks = any(control.planned["index"] < index < ended(failed) for index, _ in history.elections)
    later_epochs = {epoch for index, epoch in history.elections if index > ended(failed)}
    if started(control) > ended(failed) or any(each.get("greeted_by") in later_epochs for each in results):
        return True
    return ran_past and not (has_two_clocks and history.knows_terms)


def is_beyond_chance(history: History, failures: set[Build], passes: list[Build]) -> bool:
    hangs = 2 * sum(each.endings[0]["reason"] == "timeout" for each in failures) > TIMEOUTS
    is_often = len(failures) >= (TIMEOUTS if hangs else FAILURES)
    is_in_turn = (history.takes_three_hangs or not history.elections) and _has_hung_in_turn(failures, passes)
    return (is_often or is_in_turn) and len(passes) >= PASSES


def _has_hung_in_turn(failures: set[Build], passes: list[Build]) -> bool:
    timeouts, after = [each for each in failures if each.endings[0]["reason"] == "timeout"], 0
    for builds in ([timeouts, passes] * TIMEOUTS_IN_TURN)[:-1]:
        if not (ends := [ended(each) for each in builds if started(each) > after]):
            return False
        after = min(ends)
    return True
