"""Checks of the record against what the origin really holds."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property

from tollgate.audit.evidence import Evidence
from tollgate.audit.findings import Findings
from tollgate.audit.history import History, Merge
from tollgate.audit.origin import Commit, Origin
from tollgate.audit.record_checks import TRIMMED

REWOUND = "someone rewound main"
RESTORED = "the records were lost in a restore"
MANY_MERGES = 200
GONE = "the approved commit is no longer on the origin or on record"


class GitChecks:
    def __init__(self, evidence: Evidence, history: History, findings: Findings) -> None:
        self._origin = origin = Origin(evidence.git)
        self._evidence = evidence
        self._history = history
        self._require = findings.require
        self._skip = findings.skip
        self._line = origin.line(evidence.main, history.first_main or evidence.main)
        # Only an ending is checked against its commit, so a long queue costs nothing here.
        ended = (id for id, change in history.changes.items() if change.state != "queued")
        self._approved = origin.present(filter(None, map(history.commit_of, ended)))
        # The index of the last record that found main without what it had held before.
        self._rewound_at = max(
            (index for index, was, now in history.outside_moves if was and not origin.holds(now, was)),
            default=0,
        )

    def run(self) -> None:
        commits = self._origin.commits(merge.commit for merge in self._history.merges)
        merges = []
        for merge in self._history.merges:
            self._on_main(merge.commit, merge.landed["index"], f"changes {merge.step['changes']}")
            if commit := commits.get(merge.commit):
                self._shape(merge, commit)
                merges.append((merge, commit))
        self._contents(merges)
        self._endings()
        self._endings_on_origin()
        self._main_line()
        self._outside_pushes()

    def _on_main(self, commit: str, index: int, what: str) -> bool:
        held = commit in self._line or self._origin.holds(self._evidence.main, commit)
        if not held and index < self._rewound_at:
            self._skip(REWOUND)
            return False
        return self._require("on-main", held, f"{what} merged as {commit[:12]}, which is not on main")

    def _shape(self, merge: Merge, commit: Commit) -> None:
        step, name = merge.step, f"commit {commit.id[:12]}"
        self._require(
            "tree", commit.tree == step["tree"], f"{name} has a tree that build {step['build']} never ran"
        )
        on_base = commit.parents[:1] == [merge.onto]
        self._require("same-base", on_base, f"the first parent of {name} is not {merge.onto[:12]}")
        approved = [self._history.commit_of(id) for id in step["changes"]]
        if not all(approved):
            self._skip(GONE)
            return
        named = list(zip(map(str, step["changes"]), approved, strict=True))
        trailers = commit.changes == named and commit.build == str(step["build"])
        self._require("commit", trailers, f"the trailers of {name} don't name its changes and its build")
        others = commit.parents[1:]
        if merge.squashed or (merge.squashed is None and not others):
            parents = not others and len(approved) == 1
        else:
            held = (each in others or self._origin.holds(commit.id, str(each)) for each in approved)
            parents = set(others) <= set(approved) and all(held)
        self._require("commit", parents, f"the parents of {name} are not main and the approved commits")

    def _contents(self, merges: list[tuple[Merge, Commit]]) -> None:
        """A tree may have passed and still be a wrong merge, which undoes or drops someone's work."""
        known = []
        for merge, commit in merges:
            approved = [self._history.commit_of(id) or "" for id in merge.step["changes"]]
            if commit.parents and approved and self._approved.issuperset(approved):
                known.append((merge, commit, approved))
            else:
                self._skip(GONE)
        if sum(len(approved) for *_, approved in known) > MANY_MERGES:
            self._origin.index(self._evidence.main)
        plain = self._origin.merge_series([(commit.parents[0], approved) for _, commit, approved in known])
        stacked = self._stacked()
        for (merge, commit, approved), tree in zip(known, plain, strict=True):
            if tree != commit.tree or (merge.squashed and approved[0] in stacked):
                tree = self._origin.merge_after_squashes(commit.parents[0], approved)
            what = (
                f"commit {commit.id[:12]} is not what git gives for main plus changes {merge.step['changes']}"
            )
            self._require("content", tree == commit.tree, what)

    def _stacked(self) -> set[str]:
        approvals = filter(None, (change.approval for change in self._history.changes.values()))
        return {each["commit"] for each in approvals if each.get("needs") or len(each.get("covers", ())) > 1}

    def _endings(self) -> None:
        for change in self._history.changes.values():
            ending, commit = change.ending, self._history.commit_of(change.id)
            if ending and ending["type"] == "arrived" and commit:
                self._arrival(change.id, commit, ending["merged_as"], ending["index"])
            elif ending and ending["type"] == "recovered" and commit and change.merged_as:
                self._arrival(change.id, commit, change.merged_as, ending["index"])
            elif ending and ending["type"] == "rejected":
                build = self._history.builds.get(ending["build"])
                if build and build.candidate and build.candidate.broken == "conflict":
                    check = self._beyond_approval if ending.get("note") else self._conflict
                    check(change.id, commit, ending["main"])

    def _endings_on_origin(self) -> None:
        """The origin's copy is newer than the record, so it may also tell of later changes and endings."""
        changes = self._history.changes
        approved = [id for id, change in changes.items() if change.approval]
        first = min(approved, default=0) if self._history.trimmed else 0
        on_record = range(first, max(approved, default=0) + 1)
        for told in self._origin.endings(self._evidence.branch):
            id, change = told["id"], changes.get(told["id"])
            if change and change.state != "queued" and self._history.commit_of(id) == told["commit"]:
                what = f"the origin says that change {id} was {told['state']}, and the record {change.state}"
                self._require("answers", change.state == told["state"], what)
            elif id in on_record and not (self._history.trimmed and self._history.restores):
                what = f"the origin says that change {id} was acknowledged, and the record has lost it"
                self._require("acknowledged", change, what)

    @cached_property
    def _landed_by_other_gates(self) -> set[str]:
        """They reach this branch when someone moves it to a commit of theirs."""
        others = set(self._origin.gated_branches()) - {self._evidence.branch}
        return {told.get("merged_as", "") for branch in others for told in self._origin.endings(branch)}

    def _arrival(self, id: int, commit: str, merged_as: str, index: int) -> None:
        if self._on_main(merged_as, index, f"change {id}"):
            named = (each[-1] for landed in self._line.values() for each in landed.changes)
            held = self._origin.holds(merged_as, commit) or commit in named
            self._require("on-main", held, f"change {id} is said to be in {merged_as[:12]}, and is not")

    def _conflict(self, id: int, commit: str | None, main: str) -> None:
        if commit and commit in self._approved and self._origin.present([main]):
            real = self._origin.merge_after_squashes(main, [commit]) is None
            self._require("conflict", real, f"change {id} was failed for a conflict, but merges cleanly")
        else:
            self._skip(GONE)

    def _beyond_approval(self, id: int, commit: str | None, main: str) -> None:
        """Compared with main, it must hold a commit that its approval lacked, or that main has had before."""
        history = self._history
        if not (commit and commit in self._approved and self._origin.present([main])):
            self._skip(GONE)
            return
        merged = (each.approval for each in history.changes.values() if each.merged_as and each.approval)
        had = history.reached.union(*(approval.get("covers", ()) for approval in merged))
        approval = history.changes[id].approval or {}
        more = set(self._origin.beyond(main, commit)) - (set(approval.get("covers", ())) - had)
        # Or main has lost the change that it was to follow.
        if (first := history.changes.get(approval.get("after", 0))) and first.merged_as:
            more |= set() if self._origin.holds(main, first.merged_as) else {first.merged_as}
        if not more and (history.trimmed or history.restores):
            self._skip(TRIMMED)
        else:
            what = f"change {id} was failed for bringing other commits than were approved, but brings none"
            self._require("conflict", more, what)

    def _main_line(self) -> None:
        history = self._history
        explained = {merge.commit for merge in history.merges} | {history.first_main}
        pending = {str(step["build"]) for landing in history.intents.values() for step in landing["steps"]}
        lost = set(self._landed_in_lost_records())
        settled = self._origin.line(self._evidence.earlier_main, history.first_main or self._evidence.main)
        for commit in settled.values():
            if commit.id in lost and commit.build:
                self._skip(RESTORED)
            elif commit.build and (commit.id in explained or commit.id not in self._landed_by_other_gates):
                known = commit.id in explained or commit.build in pending
                what = f"commit {commit.id[:12]} names build {commit.build}, but no landing on record made it"
                self._require("unexplained", known, what)
        own = (c for c in self._line.values() if c.id in explained or c.id not in self._landed_by_other_gates)
        landings = Counter(id for commit in own for id, *_ in commit.changes)
        for id, count in landings.items():
            change = history.changes.get(int(id)) if id.isdecimal() else None
            self._require("once", count == 1, f"change {id} is on main {count} times")
            if change and change.state in ("failed", "withdrawn"):
                self._require("once", False, f"change {id} is on main, though it was {change.state}")

    def _landed_in_lost_records(self) -> Iterator[str]:
        for restore in self._history.restores:
            moves = [move for move in self._history.outside_moves if move[0] > restore["index"]]
            if moves and self._origin.present([moves[0][2]]):
                yield from self._origin.line(moves[0][2], moves[0][1])

    def _outside_pushes(self) -> None:
        seen = [(index, commit) for index, _, commit in self._history.outside_moves]
        pushed = [(0, each.request["commit"]) for each in self._evidence.clients if each.action == "push"]
        for index, commit in seen + pushed:
            kept = commit in self._line or self._origin.holds(self._evidence.main, commit)
            if not kept and index < self._rewound_at:
                self._skip(REWOUND)
            else:
                self._require("overwritten", kept, f"main once held {commit[:12]}, and no longer does")
