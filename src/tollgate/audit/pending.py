"""Checks each verdict that came before its full proof: its grounds, and that the proof then ended."""

from dataclasses import dataclass
from itertools import takewhile

from tollgate.audit.appeals import AFTER_CHECK, PASSES, ROUNDING_SECONDS, overturned_by
from tollgate.audit.ci_checks import is_of_ci
from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import HUNG, Build, History
from tollgate.audit.proofs import (
    Steps,
    check_steps,
    ended,
    has_failed,
    is_beyond_chance,
    is_passed_control,
    is_whole_pass,
    started,
)

FAILURES, CONTROLS, MACHINES = 8, 2, 2
# A verdict lapses after the first. A leader that is running sees to that well within the second.
PENDING_SECONDS, GRACE_SECONDS = 86_400, 3600


def check_short_rule(history: History, findings: Findings, verdict: Event, deciding: Build) -> None:
    what = f"change {verdict['change']} was failed early by build {verdict['build']}"
    cited = {*verdict["failures"], *verdict["controls"]}
    if not (suspect := deciding.candidate) or (history.trimmed and not cited <= history.builds.keys()):
        findings.skip(TRIMMED)
        return

    def require(holds: object, otherwise: str) -> None:
        findings.require("short-rule", holds, f"{what}, but {otherwise}")

    builds = [history.builds[id] for id in cited if id in history.builds]
    failures = [each for each in builds if each in suspect.failures and has_failed(each)]
    controls = [each for each in builds if is_passed_control(each, suspect)]
    controls = [c for c in controls if all(c.runs_all_of(each) for each in failures)]
    require(len(failures) >= FAILURES and deciding in failures, f"its tree had not failed {FAILURES} times")
    require(len(set().union(*map(_machines, failures))) >= MACHINES, "only on one machine")
    require(len(controls) >= CONTROLS, f"{CONTROLS} whole controls had not passed on its exact prefix")
    is_late = any(ended(control) < ended(failure) for control in controls for failure in failures)
    require(is_late, "none of its failures ended after a control's pass")
    require(not suspect.passes, "its tree had passed")
    common = {test for test in deciding.told if all(test in each.told for each in failures)} - {"", HUNG}
    # An outage that ended before these failures began is no sign of trouble.
    since = min(map(started, failures), default=0)
    without = history.controls.get((suspect.parent, suspect.change), ())
    struck = [c for c in without if has_failed(c) and started(c) > since and common <= c.told.keys()]
    require(not (common and struck), "a control had failed the same test without it")
    # The record may begin after its approval.
    change = history.changes.get(verdict["change"])
    approval = (change and change.approval) or {}
    is_return = approval.get("retry_of") and not approval["key"].startswith(AFTER_CHECK)
    has_returned = is_return or approval.get("has_returned_before")
    require(not (has_returned or is_of_ci(deciding)), "it had to have the full proof first")
    ahead = history.candidates.get(suspect.parent or 0)
    is_awaited = ahead and ahead.passed_above - {suspect.change}
    require(is_awaited or history.trimmed, "no change behind it had passed without it")


def _machines(failed: Build) -> set[str]:
    seats = [*(failed.started["seats"] if failed.started else ()), *(move["seat"] for move in failed.moves)]
    workers = {each["result"]["worker"] for each in failed.results if each["result"]["outcome"] != "passed"}
    return {seat["machine"] for seat in seats if seat["worker"] in workers}


@dataclass
class _Verdict:
    at: float
    # Its main, and its deciding build's tree and jobs.
    main: str
    tree: str | None
    job: str | None
    # After a restore, it is any failure of that tree which the backup held, or None.
    deciding: Build | None
    # The record that told of it, and that of the first landing after its first day.
    index: int
    landed_index: int = 0
    is_recovered: bool = False
    # When a control last failed, unless that one began after such a landing.
    held_at: float = 0.0
    # The time of the first record that this leader wrote after its day was up.
    overdue_at: float | None = None

    @property
    def lapses_at(self) -> float:
        return max(self.at, self.held_at) + PENDING_SECONDS


class PendingChecks:
    """Give it each record before the history gets it."""

    def __init__(self, history: History, findings: Findings) -> None:
        self._history, self._findings = history, findings
        # By change, oldest first.
        self._open: dict[int, _Verdict] = {}

    def check(self, event: Event) -> None:
        history = self._history
        match event["type"]:
            case "rejected" if event.get("is_pending"):
                build = history.builds.get(event["build"])
                tree, job = (build.tree, build.planned["job"]) if build else (None, None)
                verdict = _Verdict(event["at"], event["main"], tree, job, build, event["index"])
                self._open[event["change"]] = verdict
            case "recovered" if (told := event["ending"]["change"]).get("confirmation") == "pending":
                if told["reason"] != "parent":
                    self._open[told["id"]] = self._recovered(event)
            case "landed":
                for _, verdict in self._a_day_old(event["at"]):
                    verdict.landed_index = verdict.landed_index or event["index"]
            case "build_ended" if event["state"] == "failed":
                self._failed(event)
            case "upheld":
                if (closed := self._close(event, "confirmed")) and not history.catching_up:
                    self._upheld(event, closed)
            case "lapsed":
                if (closed := self._close(event, "given up")) and not history.catching_up:
                    self._lapsed(event, closed)
            case "appeal_dropped":
                what = f"the pending verdict on change {event['change']} was left to stand, with no proof"
                self._findings.require("pending", not self._open.pop(event["change"], None), what)
            case "elected":
                for verdict in self._open.values():
                    verdict.overdue_at = None
        self._open.pop(overturned_by(event) or 0, None)
        if not history.catching_up:
            for id, verdict in self._a_day_old(event["at"]):
                self._in_time(id, verdict, event["at"])

    def _recovered(self, event: Event) -> _Verdict:
        """The backup may hold failures of the verdict's tree, and the proof may go on to cite them."""
        ending = event["ending"]
        told, tree, deciding = ending["change"], ending.get("tree"), ending.get("build", {})
        candidates = (each for each in self._history.candidates.values() if each.change == told["id"])
        failures = (build for each in candidates if tree and each.tree == tree for build in each.failures)
        terms = deciding.get("job"), deciding.get("quarantine", "")
        alike = [each for each in failures if (each.planned["job"], each.quarantine) == terms]
        kept = alike[-1] if alike else None
        return _Verdict(
            told["ended_at"], told["failed_on"], tree, terms[0], kept, event["index"], is_recovered=True
        )

    def _close(self, event: Event, how: str) -> _Verdict | None:
        verdict = self._open.pop(event["change"], None)
        if not verdict and self._history.trimmed:
            self._findings.skip(TRIMMED)
        else:
            what = f"the verdict on change {event['change']} was {how}, though it was not pending"
            self._findings.require("pending", verdict, what)
        return verdict

    def _a_day_old(self, now: float) -> list[tuple[int, _Verdict]]:
        return [*takewhile(lambda each: each[1].at + PENDING_SECONDS <= now, self._open.items())]

    def _failed(self, event: Event) -> None:
        build = self._history.builds.get(event["build"])
        is_control = build and build.planned.get("purpose") == "proof_control"
        if build and is_control and (verdict := self._open.get(build.change or 0)):
            verdict.held_at = 0.0 if 0 < verdict.landed_index < started(build) else event["at"]

    def _lapsed(self, event: Event, verdict: _Verdict) -> None:
        """It goes by what the record shows, and not by the reason that the gate gave."""
        history, id = self._history, event["change"]
        later = history.after_verdict.get(id, ())
        trees = [each.candidate for each in later if each.planned["purpose"] != "proof_control"]
        obstacles = (
            event["at"] >= verdict.lapses_at - ROUNDING_SECONDS,
            not history.configured or history.configured["job"] != verdict.job,
            verdict.is_recovered or not verdict.deciding,
            # Main may have been forced since, and only the gate knows how silent a job may be.
            any(index > verdict.index for index, *_ in history.outside_moves),
            any(HUNG in each.told for each in self._results(id, verdict)[0]),
            any(each and (each.broken or each.tree not in (None, verdict.tree)) for each in trees),
        )
        what = f"the proof against change {id} was given up, though it could have gone on"
        self._findings.require("pending", any(obstacles), what)

    def _in_time(self, id: int, verdict: _Verdict, now: float) -> None:
        # A restore loses the proof's builds, and gives it another day.
        restored_at = self._history.restores[-1]["at"] if self._history.restores else 0
        if now < max(verdict.lapses_at, restored_at + PENDING_SECONDS):
            verdict.overdue_at = None
            return
        verdict.overdue_at = verdict.overdue_at or now
        if now > verdict.overdue_at + GRACE_SECONDS:
            del self._open[id]
            # The return of a cleared pull request waits for its forge.
            passes = sum(
                is_whole_pass(each)
                for each in self._history.after_verdict.get(id, ())
                if each.tree == verdict.tree
            )
            what = f"the verdict on change {id} was still pending after more than a day"
            self._findings.require("pending", passes >= PASSES, what)

    def _upheld(self, event: Event, verdict: _Verdict) -> None:
        history, findings = self._history, self._findings
        what = f"the verdict on change {event['change']} was confirmed"
        cited = [
            history.builds.get(event[name]) for name in ("first_failure", "control", "build", "last_control")
        ]
        if history.trimmed and not (all(cited) and verdict.tree):
            findings.skip(TRIMMED)
            return
        failures, controls = self._results(event["change"], verdict)
        first, control, deciding, last = cited
        is_own = {first, deciding} <= failures and {control, last} <= controls
        otherwise = f"{what} by builds that are no failures of its tree and passes of its exact prefix"
        if findings.require("pending", is_own, otherwise) and first and control and deciding and last:
            check_steps(history, findings, Steps(first, control, deciding, last), what)
            is_enough = is_beyond_chance(history, failures, [*controls]) or history.trimmed
            findings.require(
                "pending", is_enough, f"{what} with too few failures, or too few passes without it"
            )

    def _results(self, id: int, verdict: _Verdict) -> tuple[set[Build], set[Build]]:
        """The failures of its tree and its passed controls, from before the verdict and after."""
        history, deciding = self._history, verdict.deciding
        rebuilt = history.after_verdict.get(id, [])
        later = [each for each in rebuilt if each.planned["job"] == verdict.job]
        failures = {each for each in later if each.tree == verdict.tree and has_failed(each)}
        # Without an edit of the jobs, the tree has the jobs from before it.
        may_be_edit = history.jobs_file and not (
            deciding and deciding.candidate and not deciding.candidate.is_edit
        )
        without = rebuilt if may_be_edit else later
        controls = {each for each in without if _is_bare_on(each, verdict.main) and is_whole_pass(each)}
        if deciding and (suspect := deciding.candidate):
            earlier = history.controls.get((suspect.parent, suspect.change), ())
            failures.update(filter(has_failed, suspect.failures))
            alike = (each for each in earlier if each.runs_all_of(deciding))
            controls.update(each for each in alike if is_passed_control(each, suspect))
            others = {each for each in failures | controls if each.quarantine != deciding.quarantine}
            failures, controls = failures - others, controls - others
        return failures, controls


def _is_bare_on(build: Build, main: str) -> bool:
    """With caches of results off, and the failed commit's tests."""
    probe = build.candidate.probe if build.candidate else {}
    is_control = probe.get("is_bare") and probe.get("also_selects") and build.planned.get("is_uncached")
    return bool(is_control) and probe["onto"] == main and not probe.get("carried")
