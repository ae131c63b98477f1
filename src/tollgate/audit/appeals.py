"""Checks that no verdict was overturned by luck, and that nothing returned which must not."""

from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import Build, History

PASSES = 11
ROUNDING_SECONDS = 0.002


def overturned_by(event: Event) -> int | None:
    """The change whose verdict the record overturns, if any."""
    if event["type"] == "approved" and event.get("overturns"):
        return int(event["approval"]["retry_of"])
    return event["change"] if event["type"] == "overturned" else None


class AppealChecks:
    """Give it each record before the history gets it."""

    def __init__(self, history: History, findings: Findings) -> None:
        self._history, self._require, self._skip = history, findings.require, findings.skip
        self._rebuilds: dict[int | None, list[int]] = {}
        self._called_off: set[int] = set()
        self._returned_changes: set[int] = set()
        self._returned_commits: set[str] = set()
        # By commit and by pull request: the record of its latest approval.
        self._approved_at: dict[str | int, int] = {}

    def check(self, event: Event) -> None:
        history = self._history
        # A restore repeats what the lost records decided, without their builds and in another order.
        if (id := overturned_by(event)) and not history.catching_up:
            self._overturn(id, event.get("overturns") or event["passes"])
        match event["type"]:
            case "planned" if event.get("purpose") == "rebuild":
                candidate = history.candidates.get(event["candidate"])
                self._rebuilds.setdefault(candidate.change if candidate else None, []).append(event["build"])
            case "called_off":
                self._called_off.add(event["change"])
            case "recovered" if event["ending"]["change"].get("is_called_off"):
                self._called_off.add(event["change"])
            case "approved":
                self._approval(event["approval"], event)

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
        rebuilds = [history.builds[each] for each in self._rebuilds.get(id, ())]
        alike = [each for each in rebuilds if each.state == "passed" and _repeats(each, verdict)]
        uncached = {each.planned["build"] for each in alike if each.planned.get("is_uncached")}
        is_enough = len(uncached.intersection(ids)) >= PASSES and len(alike) > len(uncached)
        self._require("overturned", is_enough, f"{what} by too few passes of its tree, or by replayed ones")
        later = [each for each in rebuilds if each.planned["build"] >= min(ids, default=0)]
        has_failed = any(each.state == "failed" or (each.told and each.state != "passed") for each in later)
        self._require("overturned", not has_failed, f"{what}, though its tree failed among those passes")
        stopped = (_seconds(each) for each in later if each.state in ("cancelled", "lost"))
        may_have_hung = max(stopped, default=0) > min(map(_seconds, passes), default=0) + ROUNDING_SECONDS
        self._require("overturned", not may_have_hung, f"{what}, though a stopped build may have hung")

    def _approval(self, approval: Event, event: Event) -> None:
        if id := approval.get("retry_of"):
            what, commit = f"change {id} returned as change {approval['id']}", approval["commit"]
            is_first = id not in self._returned_changes and commit not in self._returned_commits
            self._require("returned", is_first, f"{what}, though the gate had queued its commit again before")
            self._returned_changes.add(id)
            self._returned_commits.add(commit)
            if not self._history.catching_up:
                self._require("returned", id not in self._called_off, f"{what} after it was withdrawn")
                self._grounds(id, event, what)
        self._approved_at |= dict.fromkeys(_work_of(approval), int(event["index"]))

    def _grounds(self, id: int, event: Event, what: str) -> None:
        failed, approval = self._history.changes.get(id), event["approval"]
        if not (failed and failed.approval and failed.ending):
            if self._history.trimmed:
                self._skip(TRIMMED)
            else:
                self._require("returned", False, f"{what}, and had not ended")
            return
        is_same = _work_of(approval) == _work_of(failed.approval) and approval.get("pull")
        self._require("returned", is_same and failed.state == "failed", f"{what}, as other work or unasked")
        if failed.ending["type"] == "rejected":
            latest = max(self._approved_at.get(each, 0) for each in _work_of(approval))
            self._require("returned", latest < failed.ending["index"], f"{what} after a newer approval")
        if not event.get("overturns"):
            parents = {*failed.approval.get("needs", ())} & self._returned_changes
            if parents or not (self._history.trimmed or self._history.restores):
                self._require("returned", parents, f"{what}, though nothing had cleared it or its parents")


def _seconds(build: Build) -> float:
    return float(build.endings[0]["at"] - build.started["at"]) if build.started and build.endings else 0.0


def _repeats(rebuild: Build, verdict: Build) -> bool:
    is_alike = all(rebuild.planned[name] == verdict.planned[name] for name in ("job", "base", "shards"))
    return is_alike and rebuild.tree == verdict.tree and not rebuild.planned.get("only")


def _work_of(approval: Event) -> list[str | int]:
    return [*filter(None, (approval["commit"], approval.get("pull")))]
