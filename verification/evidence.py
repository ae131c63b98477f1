"""One run's evidence, indexed for the checks.

A call was sent at `sent` and answered at `at`. It took effect between the two, or, if it was not
settled, at any time after `sent` or never.
"""

import gzip
import json
import re
from collections import defaultdict
from collections.abc import Callable, Container, Sequence
from math import inf
from pathlib import Path

from verification import history
from verification.history import Commit, Merge, Tree
from verification.library import FOLDER, Gitlink
from verification.tape import FORMAT
from verification.wire import UNSETTLED

Entry = dict
# The reports after which a job exits with a failure.
FAILURES = ("fail", "flake", "outage")
# The answers to a request that may have made a change.
NOT_REFUSED = (200, 201, *UNSETTLED)


def load(folder: Path, scratch: Path) -> "Run":
    with gzip.open(folder / "record.jsonl.gz") as lines:
        record = [json.loads(line) for line in lines]
    if record[0]["format"] != FORMAT:
        raise SystemExit(f"{folder}: the record has format {record[0]['format']}, not {FORMAT}")
    outages = folder / "outages.jsonl"
    if outages.exists():
        record += [{"kind": "outage"} | json.loads(line) for line in outages.read_text().splitlines()]
    dropped = [(entry["commit"], entry["dropped"]) for entry in record if entry.get("dropped")]
    main = history.History(folder / "main.bundle", scratch, record[0]["branch"], dropped)
    return Run(record, main.line, main.merge)


def grouped(entries, key) -> defaultdict:
    groups = defaultdict(list)
    for entry in entries:
        groups[key(entry)].append(entry)
    return groups


def target(call: Entry) -> int:
    """The id in a call's path."""
    return int(call["path"].split("/")[3])


def reverted(change: Entry) -> int | None:
    """The change that this one was made to undo."""
    named = re.match(r"tollgate-revert-(\d+)-", change["key"])
    return named and int(named[1])


class Run:
    def __init__(self, record: list[Entry], line: list[Commit], merge: Callable[[int, list[str]], Merge]):
        self.entries = grouped(record, lambda entry: entry["kind"])
        self.start, self.end = self.entries["start"][0], self.entries["end"][0]
        self._calls = grouped(
            self.entries["call"], lambda c: (c["method"], re.sub(r"/\d+", "/ID", c["path"]))
        )
        self.commits = {entry["commit"]: entry for entry in self.entries["commit"]}
        for entry in self.commits.values():
            entry["files"] |= {path: Gitlink(entry["files"][path]) for path in entry["links"]}
        self.outside = {entry["commit"]: entry for entry in self.entries["outside"]}
        # A job whose own git failed knows nothing of its tree, and may justify nothing.
        self.jobs = [report for report in self.entries["job"] if report["outcome"] != "error"]
        self.reports = grouped(self.jobs, lambda report: report["build"])
        # Until an upgrade has ended, only what the old release promised is asked for.
        upgrades = self.outages("upgrade")
        self.upgraded_at = max((each["to"] for each in upgrades), default=0)
        self.left_0_1_at = max((each["to"] for each in upgrades if each["release"] == "0.1.0"), default=0)

        self.approvals = self.calls("POST", "/v1/changes")
        self._asked = grouped(self.approvals, lambda call: (call["body"]["commit"], call["body"]["key"]))
        self.acks = grouped(self.calls("POST", "/v1/changes", 200, 201), lambda call: call["reply"]["id"])
        self.retries = self.calls("POST", "/v1/retries", *NOT_REFUSED)
        self.reverts = grouped(self.calls("POST", "/v1/changes/ID/revert", *NOT_REFUSED), target)
        self.withdrawals = grouped(self.calls("DELETE", "/v1/changes/ID", 200, *UNSETTLED), target)
        self.promotes = self.calls("POST", "/v1/changes/ID/promote", 200, *UNSETTLED)
        # Every reply that shows a change or a build, and the last word on each.
        shown = self.calls("GET", "/v1/changes/ID", 200) + self.calls("POST", "/v1/changes", 200, 201)
        shown += self.calls("POST", "/v1/changes/ID/revert", 200, 201)
        for call in self.calls("POST", "/v1/retries", 200, 201):
            shown += [call | {"reply": change} for change in call["reply"]["changes"]]
        self.views = grouped(sorted(shown, key=lambda call: call["sent"]), lambda call: call["reply"]["id"])
        self.changes = {change: calls[-1]["reply"] for change, calls in self.views.items()}
        self.build_views = grouped(self.calls("GET", "/v1/builds/ID", 200), target)
        self.builds = {build: calls[-1]["reply"] for build, calls in self.build_views.items()}

        self.line, self.merge = line, merge
        self.index = {commit.id: index for index, commit in enumerate(line)}
        self.landings = [(i, commit) for i, commit in enumerate(line) if i and commit.id not in self.outside]
        # The index at which the gate landed each change.
        self.landed = {change: i for i, commit in self.landings for change, _, _ in commit.changes}
        self.came = self._when_commits_came()
        self.brought_at = self._when_work_came(squashed=True)
        self._merged_at = self._when_work_came(squashed=False)

    def calls(self, method: str, path: str, *statuses: int) -> list[Entry]:
        calls = [call for call in self._calls[method, path] if not statuses or call["status"] in statuses]
        return sorted(calls, key=lambda call: call["sent"])

    def _when_commits_came(self) -> list[tuple[float, float]]:
        """For each index, and one past the last: main got there between these two times."""
        came = []
        for seen in self.entries["main"]:
            came += [(seen["since"], seen["at"])] * (self.index.get(seen["commit"], -1) + 1 - len(came))
        return came + [(inf, inf)] * (len(self.line) + 1 - len(came))

    def outages(self, of: str) -> list[Entry]:
        return [outage for outage in self.entries["outage"] if outage["of"] == of]

    def ended(self, state: str, *reasons: str) -> list[Entry]:
        changes = [change for change in self.changes.values() if change["state"] == state]
        return [change for change in changes if not reasons or change["reason"] in reasons]

    def lineage(self, commit: str) -> list[str]:
        """The commit, and its ancestors back to where it left main."""
        if not (made := self.commits.get(commit)):
            return []
        return [
            commit,
            *(each for up in (made["parent"], *made.get("merging", ())) for each in self.lineage(up)),
        ]

    def files(self, commit: str, without: Container[str] = ()) -> Tree:
        made = [self.commits[each]["files"] for each in reversed(self.lineage(commit)) if each not in without]
        return history.blobs({path: text for files in made for path, text in files.items()})

    def _when_work_came(self, *, squashed: bool) -> dict[str, int]:
        came = {}
        for index, commit in enumerate(self.line):
            tips = [*commit.parents[1:], *(approved for _, approved, _ in commit.changes if squashed)]
            for each in (each for tip in tips for each in self.lineage(tip)):
                came.setdefault(each, index)
        return came

    def brought(self, index: int, *, squashed: bool = True) -> set[str]:
        """The clients' commits that main had by then, with or without those that it has only squashes of."""
        came = self.brought_at if squashed else self._merged_at
        return {commit for commit, at in came.items() if at <= index}

    def fork(self, commit: str) -> int:
        """The index of the newest commit of main that it is built on."""
        return max(
            (self.index.get(self.commits[each]["parent"], 0) for each in self.lineage(commit)), default=0
        )

    def hidden(self, commit: str, index: int) -> set[str]:
        """What a comparison of the commit with that main leaves out. It still shows later squashes' work."""
        return self.brought(index, squashed=False) | self.brought(self.fork(commit))

    def lost_its_ground(self, commit: str, index: int) -> bool:
        """It is built on a commit that was forced off main, or on squashed work that main has undone."""
        lineage, tree = self.lineage(commit), self.tree(index)
        dropped = {self.outside.get(each.id, {}).get("dropped") for each in self.line[: index + 1]}
        squashed = self.brought(index) - self.hidden(commit, index)
        work = self.files(commit, without=set(lineage) - squashed)
        is_undone = any(not path.startswith(FOLDER) and tree.get(path) != blob for path, blob in work.items())
        return is_undone or any(self.commits[each]["parent"] in dropped for each in lineage)

    def tree(self, index: int) -> Tree:
        return {path: blob for commit in self.line[: index + 1] for path, blob in commit.difference.items()}

    def reached(self, build: Entry, changes: list[int]) -> int | None:
        """The index at which main was exactly the build's base plus these changes, if it ever was."""
        index, landed = self.index.get(build["base"]), []
        while index is not None and len(landed) < len(changes):
            index += 1
            if index == len(self.line) or not self.line[index].changes:
                return None
            landed += [change for change, _, _ in self.line[index].changes]
        return index if landed == changes else None

    def prefix(self, change: Entry) -> int | None:
        """The index of the main on which a failed change was built."""
        build = self.builds.get(change["build"])
        return build and self.reached(build, build["ahead"])

    def passed_over_at(self, change: Entry) -> float:
        """When the gate had landed something behind a failed change, perhaps in the push that failed it."""
        index = self.prefix(change) if change["state"] == "failed" else None
        is_followed = index is not None and any(each.changes for each in self.line[index + 1 : index + 2])
        return self.came[index + 1][1] if is_followed else inf

    def proven_by(self, change: Entry) -> float:
        """A failure's proof is due before anyone sees the verdict, and before any landing behind it."""
        return min(self.ending(change["id"])[1], self.passed_over_at(change))

    def failed_early(self, change: Entry) -> bool:
        """Whether its verdict was pending at first."""
        shown = (call["reply"].get("confirmation") for call in self.views[change["id"]])
        return bool(change.get("failed_early")) or "pending" in shown

    def confirmed_by(self, change: Entry) -> float:
        """When a verdict that was pending was first seen with its full proof."""
        calls = self.views[change["id"]]
        return min((call["at"] for call in calls if call["reply"].get("upheld_by")), default=inf)

    def is_failed_by_a_push(self, change: Entry) -> bool:
        """Such a failure reads as queued until the push is confirmed, but no longer than its landings do."""
        if self.passed_over_at(change) == inf:
            return False
        index, queued_at = self.prefix(change) + 1, self.ending(change["id"])[0]
        tip = min(self.index[each] for each in self.end["moves"] if self.index.get(each, 0) >= index)
        next_push = min((self.came[i][1] for i, _ in self.landings if i > tip), default=inf)
        behind = [each for each, i in self.landed.items() if index <= i <= tip and each in self.changes]
        return queued_at < min([next_push, *(self.ending(each)[1] for each in behind)])

    def results(self, build: int, *outcomes: str) -> list[Entry]:
        return [report for report in self.reports.get(build, ()) if report["outcome"] in outcomes]

    def passed_at(self, build: int, tree: str, only: Sequence[int] = ()) -> float:
        """When the last shard first said that it had passed on this tree."""
        passes = grouped(self.results(build, "pass"), lambda report: (report["shard"], report["tree"]))
        shards = only or range(self.start["shards"])
        return max(min((report["at"] for report in passes[shard, tree]), default=inf) for shard in shards)

    def acknowledged_at(self, change: int) -> float:
        return min(call["at"] for call in self.views[change])

    def asked_at(self, change: Entry) -> float:
        """When the first request that could have made the change was sent."""
        calls = self._asked[change["commit"], change["key"]] + self.retried_by(change)
        return min((call["sent"] for call in calls + self.reverts[reverted(change)]), default=0)

    def retried_by(self, change: Entry) -> list[Entry]:
        """The copies of the retry that made it. Its key has that of the request."""
        return [call for call in self.retries if call["body"]["key"] in change["key"]]

    def ending(self, change: int) -> tuple[float, float]:
        """The change ended between these two times."""
        views, final = self.views[change], self.changes[change]
        before = [call["sent"] for call in views if call["reply"]["state"] == "queued"]
        after = [call["at"] for call in views if call["reply"]["state"] != "queued"]
        after += [call["at"] for call in self.withdrawals[change] if call["status"] == 200]
        if final["state"] == "withdrawn":
            before += [call["sent"] for call in self.withdrawals[change][:1]]
        if final["state"] == "failed":
            before += [report["at"] for report in self.results(final["build"], *FAILURES, "hang")[:1]]
        if final["merged_as"] in self.index:
            before.append(self.came[self.index[final["merged_as"]]][0])
        return max(before, default=0), min(after, default=inf)

    def parents(self, change: Entry) -> list[Entry]:
        """The earlier changes that it contains, or names in `after`."""
        ancestors = self.lineage(change["commit"])[1:]
        if not ancestors and not change["after"]:
            return []
        earlier = [other for other in self.changes.values() if other["seq"] < change["seq"]]
        return [other for other in earlier if other["commit"] in ancestors or other["id"] == change["after"]]

    def promoted(self, call: Entry) -> set[int]:
        """The changes that a promote moves."""
        moved, waiting = set(), [self.changes[target(call)]]
        while waiting:
            moved.add(waiting[-1]["id"])
            waiting += self.parents(waiting.pop())
        return moved
