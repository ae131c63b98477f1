"""Checks of the record against what the origin really holds."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property

from tollgate.audit.evidence import Event, Evidence
from tollgate.audit.findings import Findings
from tollgate.audit.history import History, Merge, later_parts
from tollgate.audit.job_checks import check_jobs_files, check_landed_jobs
from tollgate.audit.merge_checks import GONE, MergeChecks
from tollgate.audit.origin import Commit, Origin
from tollgate.audit.quarantine import check_excused_edits

REWOUND = "someone rewound main"
RESTORED = "the records were lost in a restore"
DRY_RUN = "the gate was in a dry run, so the origin tells of another"
FOREIGN = "a commit that someone pushed has the trailers of a copy, or of another gate"
MOST_NAMED = 50


class GitChecks:
    def __init__(self, evidence: Evidence, history: History, findings: Findings) -> None:
        self._origin = origin = Origin(evidence.git)
        self._evidence, self._history, self._findings = evidence, history, findings
        self._require = findings.require
        self._skip = findings.skip
        self._line = origin.line(evidence.main, history.first_main or evidence.main)
        self._told = origin.endings(evidence.branch)
        # By id and approved commit: what the record or the origin says that each change was merged as.
        self._merged_as: dict[tuple[str, ...], str | None] = {
            (str(told["id"]), told["commit"]): told.get("merged_as") for told in self._told
        }
        for id, change in history.changes.items():
            if change.merged_as and change.build:
                self._merged_as[str(id), history.commit_of(id) or ""] = change.merged_as
        self._landings = origin.commits(filter(None, self._merged_as.values()))
        # The index of the last record that found main without what it had held before.
        self._rewound_at = max(
            (index for index, was, now in history.outside_moves if was and not origin.holds(now, was)),
            default=0,
        )

    def run(self) -> None:
        commits = self._origin.commits(merge.commit for merge in self._history.merges)
        merges = []
        for merge in self._history.merges:
            self._on_main(merge.commit, merge.landed, f"changes {merge.step['changes']}")
            if commit := commits.get(merge.commit):
                self._shape(merge, commit)
                merges.append((merge, commit))
        check_jobs_files(self._evidence.git, [each for each, _ in merges], self._history, self._findings)
        check_excused_edits(self._evidence.git, (each for each, _ in merges), self._history, self._findings)
        check_landed_jobs(self._evidence.git, (each for each, _ in merges), self._history, self._findings)
        with self._origin.with_second_parents(list(self._squashes())) as grafted:
            MergeChecks(self._origin, grafted, self._history, self._findings).run(merges)
            self._arrivals(grafted)
            self._lost_merges(grafted)
        self._endings_on_origin()
        self._main_line()
        self._outside_pushes()

    def _on_main(self, commit: str, ending: Event, what: str) -> bool:
        held = commit in self._line or self._origin.holds(self._evidence.main, commit)
        if not held and ending["index"] < self._rewound_at:
            self._skip(REWOUND)
            return False
        if not held and ending["type"] == "recovered":
            # The lost records may have had a rewind too. `_outside_pushes` checks each main seen since.
            self._skip(RESTORED)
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
            # The fix for a red main may bring its parents.
            parents = not others and all(
                self._origin.holds(str(approved[-1]), str(each)) for each in approved[:-1]
            )
        else:
            held = (each in others or self._origin.holds(commit.id, str(each)) for each in approved)
            parents = set(others) <= set(approved) and all(held)
        self._require("commit", parents, f"the parents of {name} are not main and the approved commits")

    def _squashes(self) -> Iterator[tuple[Commit, str]]:
        """Anyone can copy a trailer. It counts on the commit that its change is known to have merged as."""
        commits = dict(self._landings)
        if self._history.trimmed:
            # The first release left no endings on the origin.
            commits |= self._origin.line(self._history.first_main or self._evidence.main, None)
        commits |= self._origin.commits(merge.commit for merge in self._history.merges)
        single = [each for each in commits.values() if len(each.parents) == 1 and each.changes]
        present = self._origin.present(each.changes[-1][-1] for each in single)
        for each in single:
            if each.changes[-1][-1] in present and self._merged_as.get(each.changes[-1], each.id) == each.id:
                yield each, each.changes[-1][-1]

    def _arrivals(self, grafted: Origin) -> None:
        # The ending of a squash reaches the origin a moment after it.
        named = {each[-1] for landed in self._line.values() for each in landed.changes}
        for id, change in self._history.changes.items():
            ending, commit, merged_as = change.ending, self._history.commit_of(id), change.merged_as
            if not (ending and ending["type"] in ("arrived", "recovered") and commit and merged_as):
                continue
            if self._on_main(merged_as, ending, f"change {id}"):
                own = self._landings[merged_as].changes if merged_as in self._landings else []
                held = commit in named or (str(id), commit) in own or grafted.holds(merged_as, commit)
                self._require("on-main", held, f"change {id} is said to be in {merged_as[:12]}, and is not")

    def _lost_merges(self, grafted: Origin) -> None:
        """Someone may force main on purpose. A host has no such excuse, until the work is back."""
        history = self._history
        on_main = grafted.ancestors(self._evidence.main) if history.lost_merges else frozenset()
        forced_off = []
        for id, by_host in sorted(history.lost_merges.items()):
            if id not in history.changes:
                continue
            is_back = not on_main.isdisjoint((history.commit_of(id), history.changes[id].merged_as))
            if by_host:
                self._require("on-main", is_back, f"change {id} was merged, and the git host has lost it")
            elif not is_back:
                forced_off.append(id)
        if forced_off:
            latest = ", ".join(map(str, forced_off[-MOST_NAMED:]))
            self._skip(f"someone forced {len(forced_off)} merged change(s) off main: {latest}")

    def _endings_on_origin(self) -> None:
        """The origin's copy is newer than the record, so it may also tell of later changes and endings."""
        if self._history.dry_run:
            self._skip(DRY_RUN)
            return
        changes = self._history.changes
        approved = [id for id, change in changes.items() if change.approval]
        first = min(approved, default=0) if self._history.trimmed else 0
        on_record = range(first, max(approved, default=0) + 1)
        for told in self._told:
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

    def _main_line(self) -> None:
        history = self._history
        explained = {merge.commit for merge in history.merges}
        parts = (part for each in history.intents.values() for part in (*each["steps"], *later_parts(each)))
        pending = {str(part["build"]) for part in (*parts, *history.confirmed) if "tree" in part}
        lost = set(self._landed_in_lost_records())
        settled = self._origin.ancestors(self._evidence.earlier_main)
        beside = self._origin.ancestors(history.dry_until) if history.dry_until else frozenset()
        landings = Counter[str]()
        for commit in (each for each in self._line.values() if each.build):
            if commit.id in explained:
                pass
            elif history.dry_run or commit.id in beside:
                self._skip(DRY_RUN)
                continue
            elif not self._is_this_gates(commit):
                self._skip(FOREIGN)
                continue
            landings.update(id for id, *_ in commit.changes)
            if commit.id in lost:
                self._skip(RESTORED)
            elif commit.id in settled:
                known = commit.id in explained or commit.build in pending
                what = f"commit {commit.id[:12]} names build {commit.build}, but no landing on record made it"
                self._require("unexplained", known, what)
        for id, count in landings.items():
            change = history.changes.get(int(id)) if id.isdecimal() else None
            self._require("once", count == 1, f"change {id} is on main {count} times")
            if change and change.state in ("failed", "withdrawn"):
                self._require("once", False, f"change {id} is on main, though it was {change.state}")

    def _is_this_gates(self, commit: Commit) -> bool:
        """A cherry-pick, a rewritten history and another gate's landing all have trailers too."""
        if commit.id in self._landed_by_other_gates:
            return False
        for named in commit.changes:
            original = self._merged_as.get(named)
            if original == commit.id:
                return True
            if not (named[0].isdecimal() and self._history.commit_of(int(named[0])) == named[-1]):
                continue
            if original is None:
                return not self._committers or commit.committer in self._committers
            # The gate would not land a change again because main has lost it.
            return commit.committer in self._committers and self._origin.holds(commit.id, original)
        return False

    @cached_property
    def _committers(self) -> set[str]:
        named = (self._landings.get(id or "") for id in self._merged_as.values())
        return {each.committer for each in named if each and each.build}

    def _landed_in_lost_records(self) -> Iterator[str]:
        history = self._history
        for change in history.changes.values() if history.restores else ():
            if change.merged_as and change.ending and change.ending["type"] != "landed":
                yield change.merged_as
        for was, now in history.moves_at_restores:
            if self._origin.present([now]):
                yield from self._origin.line(now, was)

    def _outside_pushes(self) -> None:
        seen = [(index, commit) for index, _, commit in self._history.outside_moves]
        pushed = [(0, each.request["commit"]) for each in self._evidence.clients if each.action == "push"]
        for index, commit in seen + pushed:
            kept = commit in self._line or self._origin.holds(self._evidence.main, commit)
            if not kept and index < self._rewound_at:
                self._skip(REWOUND)
            else:
                self._require("overwritten", kept, f"main once held {commit[:12]}, and no longer does")
