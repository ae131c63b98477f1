"""Checks that no verdict was overturned by luck, and that nothing returned which must not."""

from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import Build, Change, History

PASSES, PASSES_PER_FAILURE = 11, 2
ROUNDING_SECONDS = 0.002
AFTER_CHECK = "tollgate-after-check-"


def overturned_by(event: Event) -> int | None:
    """The change whose verdict the record overturns, if any."""
    if event["type"] == "approved" and event.get("overturns"):
        return int(event["approval"]["retry_of"])
    return event["change"] if event["type"] == "overturned" else None


class AppealChecks:
    """Give it each record before the history gets it."""

    def __init__(self, history: History, findings: Findings) -> None:
        self._history, self._require, self._skip = history, findings.require, findings.skip
        # The failed changes whose verdicts have had no full proof, and those whose proofs were given up.
        self._unproven: set[int] = set()
        self._lapsed: set[int] = set()
        self._called_off: set[int] = set()
        # These left the queue for a pending check, or failed only for such changes.
        self._left_for_check: set[int] = set()
        self._returned_changes: set[int] = set()
        self._returned_commits: set[str] = set()
        self._overturned: set[int] = set()
        # By commit and by pull request: the record of its latest approval.
        self._approved_at: dict[str | int, int] = {}
        # Likewise by commit, but for any approval that covers it.
        self._covered_at: dict[str, int] = {}

    def check(self, event: Event) -> None:
        history = self._history
        # A restore repeats what the lost records decided, without their builds and in another order.
        if (id := overturned_by(event)) and not (history.catching_up or self._has_lapsed(id, event)):
            self._overturn(id, event.get("overturns") or event["passes"])
        match event["type"]:
            case "overturned":
                self._overturned.add(event["change"])
            case "rejected" if event.get("is_pending"):
                self._unproven.add(event["change"])
            case "withdrawn" if event.get("for_check"):
                self._left_for_check.add(event["change"])
            case "rejected" if (failed := history.changes.get(event["change"])) and failed.approval:
                if not self._left_for_check.isdisjoint(failed.approval.get("needs", ())):
                    self._left_for_check.add(failed.id)
            case "upheld":
                self._unproven.discard(event["change"])
            case "lapsed":
                self._lapsed.add(event["change"])
            case "called_off":
                self._called_off.add(event["change"])
            case "recovered":
                told = event["ending"]["change"]
                facts = (
                    told.get("is_called_off"),
                    told.get("lapsed"),
                    told.get("failed_early") and not told.get("upheld_by"),
                )
                for ids, holds in zip((self._called_off, self._lapsed, self._unproven), facts, strict=True):
                    ids.update([event["change"]] if holds else ())
            case "approved":
                self._approval(event["approval"], event)

    def _has_lapsed(self, id: int, overturn: Event) -> bool:
        """Such a verdict is overturned by no passes, and the change then owes all that it did."""
        has_passes = overturn.get("overturns") or overturn["passes"]
        return not has_passes and (id in self._lapsed or self._history.trimmed)

    def _overturn(self, id: int, ids: list[int]) -> None:
        history, what = self._history, f"the verdict on change {id} was overturned"
        change, passes = history.changes.get(id), [*filter(None, map(history.builds.get, ids))]
        verdict = history.builds.get(change.build or 0) if change else None
        if not (change and verdict and verdict.tree and len(passes) == len(ids)):
            if history.trimmed or history.restores:
                self._skip(TRIMMED)
            else:
                self._require("overturned", False, f"{what} by builds that are not on record")
            return
        self._require("overturned", change.state == "failed", f"{what}, though it is {change.state}")
        rebuilds = [
            each for each in history.after_verdict.get(id, ()) if each.planned["purpose"] != "proof_control"
        ]
        # A build from before a pending verdict may pass after it.
        own = [*rebuilds, *(verdict.candidate.passes if verdict.candidate else ())]
        jobs_changed_at = max(
            each["index"] for each in (history.configured or {"index": 0}, *history.restores)
        )
        alike = [each for each in own if each.state == "passed" and _repeats(each, verdict, jobs_changed_at)]
        uncached = {each.planned["build"] for each in alike if each.planned.get("is_uncached")}
        spare = len(uncached.intersection(ids)) - PASSES
        is_enough = spare >= 0 and len(alike) > len(uncached)
        self._require("overturned", is_enough, f"{what} by too few passes of its tree, or by replayed ones")
        won_at = max((each.endings[0]["index"] for each in passes if each.endings), default=0)
        counted = [each for each in rebuilds if each.planned.get("is_uncached") and each.state != "passed"]
        counted = [each for each in counted if each.endings and each.endings[0]["index"] < won_at]
        failed = {each for each in counted if each.state == "failed" or each.told}
        is_steady = PASSES_PER_FAILURE * len(failed) <= max(spare, 0)
        self._require("overturned", is_steady, f"{what}, though its tree failed among those passes")
        quickest = min(map(_seconds, passes), default=0) + ROUNDING_SECONDS
        failed.update(each for each in counted if _seconds(each) > quickest)
        may_have_hung = is_steady and PASSES_PER_FAILURE * len(failed) > max(spare, 0)
        self._require("overturned", not may_have_hung, f"{what}, though a stopped build may have hung")

    def _approval(self, approval: Event, event: Event) -> None:
        if id := approval.get("retry_of"):
            what, commit = f"change {id} returned as change {approval['id']}", approval["commit"]
            is_after_check = id in self._left_for_check or (
                approval["key"].startswith(AFTER_CHECK) and (self._history.trimmed or self._history.restores)
            )
            is_first = id not in self._returned_changes and (
                is_after_check or commit not in self._returned_commits
            )
            self._require("returned", is_first, f"{what}, though the gate had queued its commit again before")
            self._returned_changes.add(id)
            self._returned_commits.update(() if is_after_check else [commit])
            if not self._history.catching_up:
                self._require("returned", id not in self._called_off, f"{what} after it was withdrawn")
                self._grounds(id, event, what)
        self._approved_at |= dict.fromkeys(_work_of(approval), int(event["index"]))
        self._covered_at |= dict.fromkeys(approval.get("covers", ()), int(event["index"]))

    def _grounds(self, id: int, event: Event, what: str) -> None:
        failed, approval = self._history.changes.get(id), event["approval"]
        if not (failed and failed.approval and failed.ending):
            if self._history.trimmed:
                self._skip(TRIMMED)
            else:
                self._require("returned", False, f"{what}, and had not ended")
            return
        is_wanted = self._has_had_no_proof(failed) or approval.get("pull")
        is_same = _work_of(approval) == _work_of(failed.approval) and is_wanted
        recovered = failed.ending["ending"]["change"] if failed.ending["type"] == "recovered" else {}
        is_out = failed.state == "failed" or failed.ending.get("for_check") or recovered.get("left_for_check")
        self._require("returned", is_same and is_out, f"{what}, as other work or unasked")
        if failed.ending["type"] != "recovered":
            latest = max(self._approved_at.get(each, 0) for each in _work_of(approval))
            self._require("returned", latest < failed.ending["index"], f"{what} after a newer approval")
        if failed.state == "failed" and not (event.get("overturns") or id in self._lapsed):
            # The author of an overturned parent may have approved it again, in place of the gate.
            needs = {*failed.approval.get("needs", ())}
            parents = needs & self._returned_changes or [*filter(self._is_approved_again, needs)]
            if parents or not (self._history.trimmed or self._history.restores):
                self._require("returned", parents, f"{what}, though nothing had cleared it or its parents")

    def _is_approved_again(self, id: int) -> bool:
        change = self._history.changes.get(id)
        if not (change and change.approval and change.ending):
            return False
        needs = change.approval.get("needs") or change.ending.get("for_check")
        is_brought = self._covered_at.get(change.approval["commit"], 0) > change.ending["index"]
        return bool(is_brought and (id in self._overturned or needs))

    def _has_had_no_proof(self, failed: Change) -> bool:
        """Nor has one that failed for such a change. The verdict on a parent may have been trimmed."""
        needs = failed.approval.get("needs", ()) if failed.approval else ()
        if not self._unproven.isdisjoint(needs) or (needs and self._history.trimmed):
            self._unproven.add(failed.id)
        return failed.id in self._unproven


def _seconds(build: Build) -> float:
    return float(build.endings[0]["at"] - build.started["at"]) if build.started and build.endings else 0.0


def _repeats(rebuild: Build, verdict: Build, jobs_changed_at: int) -> bool:
    """If the verdict's jobs may be gone, today's stand in for them."""
    if verdict.planned["index"] < jobs_changed_at and rebuild.planned["job"] != verdict.planned["job"]:
        is_whole = rebuild.planned["base"] == verdict.planned["base"] and not rebuild.planned.get("only")
        return is_whole and rebuild.tree == verdict.tree
    is_of_edit = rebuild.candidate is verdict.candidate and rebuild.candidate and rebuild.candidate.is_edit
    if is_of_edit and rebuild.planned["job"] != verdict.planned["job"]:
        # A chain build of an edit passes only once both sets of jobs have, whichever of them it ran itself.
        is_whole = rebuild.planned["kind"] == "chain" and not (rebuild.skipped or rebuild.planned.get("only"))
        return is_whole and rebuild.tree == verdict.tree
    names = ("job", "shards") if rebuild.candidate is verdict.candidate else ("job", "base", "shards")
    is_alike = all(rebuild.planned[name] == verdict.planned[name] for name in names)
    is_alike &= rebuild.skipped <= verdict.skipped
    return is_alike and rebuild.tree == verdict.tree and not rebuild.planned.get("only")


def _work_of(approval: Event) -> list[str | int]:
    return [*filter(None, (approval["commit"], approval.get("pull")))]
