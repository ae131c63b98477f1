"""What the record says happened. It only keeps the books: the checks are elsewhere."""

import math
from collections import OrderedDict, deque
from dataclasses import dataclass, field
from itertools import zip_longest
from typing import Literal

from tollgate.audit.evidence import Event

State = Literal["queued", "merged", "failed", "withdrawn"]
# In place of a failed test's name: an unusual silence, or a timeout.
HUNG = "(a timeout)"
# The purposes of the builds that test a verdict again.
OF_AN_APPEAL = ("rebuild", "proof", "proof_control")


@dataclass(slots=True)
class Change:
    id: int
    # None if it was approved in a part of the record that was trimmed.
    approval: Event | None = None
    approved_index: int = 0
    promoted: bool = False
    urgent: bool = False
    state: State = "queued"
    # The record that ended it.
    ending: Event | None = None
    build: int | None = None
    merged_as: str | None = None


@dataclass(slots=True)
class Candidate:
    parent: int | None = None
    change: int | None = None
    tree: str | None = None
    broken: str | None = None
    voided: bool = False
    # The endings of its chain builds that could not be checked out, or that destroyed their own run.
    aborts: list[Event] = field(default_factory=list)
    # Its chain builds in which a shard failed.
    failures: list["Build"] = field(default_factory=list)
    # Its chain builds that passed.
    passes: list["Build"] = field(default_factory=list)
    # The change of each child that has such a pass, on itself or further up.
    passed_above: set[int | None] = field(default_factory=set)
    # Set if it is on an earlier main.
    probe: Event = field(default_factory=dict)
    # Under a jobs file: the digests of the jobs that it must pass, its own first. Empty if that is not known.
    sets: tuple[str, ...] = ()
    is_edit: bool = False
    is_waived: bool = False


@dataclass(slots=True)
class Era:
    """A time in which only the gate moved main, with one job definition."""

    # Its jobs declare that they run every test, whatever the diff.
    runs_all_tests: bool = False
    # Each job does that, or is shown every file. So the age of a base makes no difference.
    ignores_bases: bool = False
    landed: list[int] = field(default_factory=list)
    # For each commit that main has left behind: how many changes had landed with it.
    landed_by: dict[str, int] = field(default_factory=dict)


@dataclass(slots=True, eq=False)
class Build:
    planned: Event
    candidate: Candidate | None
    # Main when it was planned: the candidate that stood for it, its era, and how much had landed in that.
    root: int | None
    era: Era
    landed_before: int
    # The shards that it left out for their jobs' `paths`.
    skipped: frozenset[int] = frozenset()
    # The builds of its tree that ran the other jobs of an edit beside it.
    companions: list["Build"] = field(default_factory=list)
    # The quarantined tests that it does not excuse.
    withheld: list[Event] = field(default_factory=list)
    started: Event | None = None
    # Its `shard_moved` records.
    moves: list[Event] = field(default_factory=list)
    # The `shard_ended` records between its start and its end.
    results: list[Event] = field(default_factory=list)
    endings: list[Event] = field(default_factory=list)
    # The record that first told of each failed test, of `HUNG`, and under "" of any failure but that.
    told: dict[str, int] = field(default_factory=dict)

    def tell(self, index: int, test: str | None, *, is_hung: bool) -> None:
        for cause in (HUNG if is_hung else "", *filter(None, [test])):
            self.told.setdefault(cause, index)

    @property
    def state(self) -> str:
        return self.endings[0]["state"] if self.endings else "running" if self.started else "waiting"

    @property
    def quarantine(self) -> str:
        return str(self.planned.get("quarantine", ""))

    @property
    def landed_by_base(self) -> int:
        """The fewer, the more changes' tests it runs."""
        if self.era.runs_all_tests or self.era.ignores_bases:
            return 0
        return int(self.landed_before - self.planned.get("landed_since", 0))

    def runs_all_of(self, other: "Build") -> bool:
        return self.landed_by_base <= other.landed_by_base and self.skipped <= other.skipped

    @property
    def tree(self) -> str | None:
        return self.candidate.tree if self.candidate else None

    @property
    def change(self) -> int | None:
        return self.candidate.change if self.candidate else None


@dataclass(slots=True)
class Merge:
    """A commit that the record says the gate put on main."""

    commit: str
    onto: str
    step: Event
    squashed: bool | None
    landed: Event
    jobs_file: str = ""


def later_parts(landing: Event) -> list[Event]:
    """The rejections and the steps that follow a landing's own steps in its push."""
    return [part for each in landing.get("sequels", ()) for part in (*each["rejections"], *each["steps"])]


def ended_by(part: Event) -> list[int]:
    return list(part["changes"]) if "changes" in part else [part["change"]]


class History:
    def __init__(self, trimmed: bool) -> None:
        self.trimmed = trimmed
        self.changes: dict[int, Change] = {}
        self.queue: OrderedDict[int, None] = OrderedDict()
        self.candidates: dict[int, Candidate] = {}
        self.builds: dict[int, Build] = {}
        # By the candidate ahead of each suspect, and its change.
        self.controls: dict[tuple[int | None, int | None], list[Build]] = {}
        # By failed change: the builds that tested its verdict again.
        self.after_verdict: dict[int | None, list[Build]] = {}
        # Each has its index and its epoch. Only since format 7 does a verdict go by them.
        self.elections: list[tuple[int, int]] = []
        self.knows_terms = self.takes_three_hangs = False
        # By version, each list of quarantined tests, with their named files.
        self.quarantines: dict[str, dict[str, list[str]]] = {}
        self.merges: list[Merge] = []
        # Landings that were intended, and have no outcome yet.
        self.intents: dict[str, Event] = {}
        # The rejections and steps of a confirmed push that have yet to get their own records, in order.
        self.confirmed: deque[Event] = deque()
        self.main: str | None = None
        self.first_main: str | None = None
        self.root: int | None = None
        self.era = Era()
        self.epoch = 0
        # No earlier release wrote a record after this index. Before the first election that is unknown.
        self.format_5_since: float = 0
        self._format = 0
        # Whether the present leader is known to judge by whole results alone, as all have since 0.6.0.
        self.whole_results = False
        self.configured: Event | None = None
        # The path of the jobs file, the jobs that it has held by digest, and the commits that have a waiver.
        self.jobs_file = ""
        self.job_sets: dict[str, Event] = {}
        self.waived: set[str] = set()
        # By the digest of the job definitions.
        self.declared_paths: dict[str, Event] = {}
        # The ids of admins' pauses. None stands for the single one that formats before 5 held.
        self.paused: set[int | None] = set()
        # The change whose builds take machines down. Bare main is change 0.
        self.paused_over: int | None = None
        self.paused_by_restore = False
        self.short_of_workers = False
        # By machine: the latest start of a whole build, or before 0.6.0 a shard, that passed there.
        self.passed_on: dict[str, int] = {}
        # Each time that main was found moved: the record's index, and the commits before and after.
        self.outside_moves: list[tuple[int, str | None, str]] = []
        # The merged changes that main was found to have lost, and whether the fence had gone back too.
        self.lost_merges: dict[int, bool] = {}
        self.paused_for_lost_merges: set[int] = set()
        # The commits of queued changes that were found in main then.
        self.reached: dict[str, int] = {}
        self.restores: list[Event] = []
        # Until the gate has caught up after a restore, it answers nobody.
        self.catching_up = False
        # Main as the old copy had it, and as it was found before anything else was decided.
        self.moves_at_restores: list[tuple[str | None, str]] = []
        self._is_just_restored = False
        # From a dry run's pause to the next landing, and main at that landing.
        self.dry_run = False
        self.dry_until: str | None = None
        # The builds that decided changes whose endings came from the origin.
        self.recovered_builds: set[int] = set()

    def apply(self, event: Event) -> None:
        if handler := getattr(self, f"_on_{event['type']}", None):
            handler(event)

    def commit_of(self, change: int) -> str | None:
        approval = self.changes[change].approval if change in self.changes else None
        return approval["commit"] if approval else None

    def path(self, build: Build) -> list[Candidate] | None:
        """From main as it was at the build's planning, down to the build. None if there is no such way."""
        path: list[Candidate] = []
        at = build.planned["candidate"]
        while at != build.root or at is None:
            if at not in self.candidates or len(path) > len(self.candidates):
                return None
            path.append(self.candidates[at])
            at = path[-1].parent
        return path[::-1]

    def held_by(self, build: Build) -> set[int]:
        """The changes that it adds to the main that began its era, as far as they are on record."""
        held, id = set[int](), build.planned["candidate"]
        while (candidate := self.candidates.get(id)) and candidate.change and candidate.change not in held:
            held.add(candidate.change)
            id = candidate.parent or 0
        return held

    def _on_elected(self, event: Event) -> None:
        format = event.get("format", 1)
        if min(self._format, format) < 5:
            self.format_5_since = event["index"] if format >= 5 else math.inf
        self.epoch, self._format = event["epoch"], format
        self.elections.append((event["index"], event["epoch"]))
        self.knows_terms = format >= 7
        # Release 0.7.0 confirmed a verdict on three timeouts, if a control had passed between each two.
        self.takes_three_hangs = format == 7
        self.whole_results = format >= 6

    def _on_configured(self, event: Event) -> None:
        tree = self.candidates[self.root].tree if self.root in self.candidates else None
        self.configured, self.jobs_file = event, event.get("jobs_file", "")
        self._begin_era(event["root"], tree)
        self.candidates[event["root"]].sets = (event["job"],) if self.jobs_file else ()
        if event.get("jobs"):
            self._on_jobs_defined(event)

    def _on_jobs_defined(self, event: Event) -> None:
        self.job_sets[event["jobs"]["digest"]] = event["jobs"]
        self.era.ignores_bases |= not event["jobs"].get("selects_tests")

    def _on_waived(self, event: Event) -> None:
        self.waived.add(event["commit"])

    def movable_shards(self, build: Build) -> list[int] | None:
        """None if the record does not tell."""
        if not self.jobs_file:
            return list(self.configured.get("movable_shards", ())) if self.configured else None
        if not (known := self.job_sets.get(build.planned["job"])):
            return None
        jobs = (job for job in known["jobs"] if job.get("voting", True) for _ in range(job.get("shards", 1)))
        return [shard for shard, job in enumerate(jobs) if job.get("rerun_lost_shards")]

    def has_other_jobs(self, build: Build) -> bool:
        """Whether it ran jobs that its candidate did not have to pass."""
        if self.jobs_file:
            sets = build.candidate.sets if build.candidate else ()
            return bool(sets) and build.planned["job"] not in sets
        return bool(self.configured and self.configured["job"] != build.planned["job"])

    def _on_main_moved(self, event: Event) -> None:
        self.outside_moves.append((event["index"], self.main, event["commit"]))
        if self._is_just_restored:
            self.moves_at_restores.append((self.main, event["commit"]))
        self._is_just_restored = False
        self._see_main(event["commit"])
        self.paused_over = self.paused_over or None
        self._begin_era(event["root"], event["tree"])

    def _on_reached(self, event: Event) -> None:
        self.reached |= dict.fromkeys(event["commits"], event["index"])

    def _on_merges_lost(self, event: Event) -> None:
        self.lost_merges |= dict.fromkeys(map(int, event["changes"]), bool(event["by_host"]))

    def _on_restored(self, event: Event) -> None:
        self.restores.append(event)
        self.catching_up = self._is_just_restored = True

    def _on_caught_up(self, event: Event) -> None:
        self.catching_up = False

    def _on_recovered(self, event: Event) -> None:
        told = event["ending"]["change"]
        self.changes.setdefault(told["id"], Change(told["id"], told))
        self._end(told["id"], told["state"], event, told.get("build"), told.get("merged_as"))
        self.recovered_builds.add(told.get("build") or 0)
        # The backup may have had the deciding build running, and a proof may yet cite it.
        build, outcome = self.builds.get(told.get("build") or 0), event["ending"].get("build", {})
        if build and not build.endings and outcome.get("state") == "failed":
            build.endings.append(event | {"state": "failed", "reason": outcome.get("reason")})
            if build.candidate and build not in build.candidate.failures:
                build.candidate.failures.append(build)

    def _on_approved(self, event: Event) -> None:
        id = event["approval"]["id"]
        self.changes[id] = Change(id, event["approval"], event["index"])
        last = next(reversed(self.queue), 0)
        self.queue[id] = None
        if id < last:  # A restore brought it back.
            for later in [other for other in self.queue if other > id and not self.changes[other].promoted]:
                self.queue.move_to_end(later)

    def _on_promoted(self, event: Event) -> None:
        for id in reversed(event["changes"]):
            change = self.changes.setdefault(id, Change(id))
            change.promoted, change.urgent = True, change.urgent or event["urgent"]
            self.queue[id] = None
            self.queue.move_to_end(id, last=False)

    def _on_waiver_ended(self, event: Event) -> None:
        self.waived.discard(event["commit"])

    def _on_withdrawn(self, event: Event) -> None:
        self.waived.discard(self.commit_of(event["change"]) or "")
        self._end(event["change"], "withdrawn", event)

    def _on_arrived(self, event: Event) -> None:
        self._end(event["change"], "merged", event, event.get("build"), event["merged_as"])

    def _on_rejected(self, event: Event) -> None:
        self._end(event["change"], "failed", event, event["build"])

    def _on_extended(self, event: Event) -> None:
        broken = "parent" if event.get("lacks_parent") else None
        self.candidates[event["candidate"]] = Candidate(
            event["parent"], event["change"], broken=broken, probe=event.get("probe") or {}
        )

    def _on_assembled(self, event: Event) -> None:
        if candidate := self.candidates.get(event["candidate"]):
            candidate.voided |= candidate.tree not in (None, event["tree"])
            candidate.tree = event["tree"]
            candidate.is_edit, candidate.is_waived = "jobs" in event, event.get("is_waived", False)
            ahead = self.candidates.get(candidate.parent or 0, Candidate()).sets[:1]
            own = (event["jobs"],) if candidate.is_edit else ()
            candidate.sets = own if candidate.is_waived else ahead and own + ahead

    def _on_conflicted(self, event: Event) -> None:
        if candidate := self.candidates.get(event["candidate"]):
            candidate.broken = "jobs_file" if event.get("breaks_jobs_file") else "conflict"

    def _on_refused(self, event: Event) -> None:
        if candidate := self.candidates.get(event["candidate"]):
            candidate.broken = "refused"

    def _on_voided(self, event: Event) -> None:
        if candidate := self.candidates.get(event["candidate"]):
            # What has landed stays, however a new leader would have merged it.
            change = self.changes.get(candidate.change or 0)
            candidate.voided |= not (change and change.state == "merged")

    def _on_planned(self, event: Event) -> None:
        candidate = self.candidates.get(event["candidate"])
        build = Build(event, candidate, self.root, self.era, len(self.era.landed))
        self.builds[event["build"]] = build
        build.withheld = event.get("withheld", [])
        purpose = event.get("purpose")
        if (beside := self.builds.get(event.get("beside", 0))) and beside.candidate is candidate:
            beside.companions.append(build)
        if purpose in OF_AN_APPEAL:
            self.after_verdict.setdefault(build.change, []).append(build)
        if purpose == "control" and event.get("subject"):
            self.controls.setdefault((event["candidate"], event["subject"]), []).append(build)

    def _on_paths_declared(self, event: Event) -> None:
        self.declared_paths[event["job"]] = event

    def _on_scoped(self, event: Event) -> None:
        if (build := self.builds.get(event["build"])) and build.state == "waiting":
            build.skipped = frozenset(event["skipped"])

    def _on_started(self, event: Event) -> None:
        if (build := self.builds.get(event["build"])) and not build.endings:
            build.started, build.results = event, []

    def _on_shard_moved(self, event: Event) -> None:
        if (build := self.builds.get(event["build"])) and build.state == "running":
            build.moves.append(event)

    def _on_symptom_seen(self, event: Event) -> None:
        if (build := self.builds.get(event["build"])) and build.state == "running":
            build.tell(event["index"], test := event["symptom"]["test"], is_hung=not test)

    def _on_shard_ended(self, event: Event) -> None:
        if (build := self.builds.get(event["build"])) and build.state == "running":
            build.results.append(event)
            if (outcome := event["result"]["outcome"]) != "passed":
                build.tell(event["index"], event["result"].get("test"), is_hung=outcome == "timeout")
            if (
                event["result"]["outcome"] != "passed"
                and build.candidate
                and build.planned["kind"] == "chain"
            ):
                build.candidate.failures.append(build)
            if build.started and event["result"]["outcome"] == "passed" and not self.whole_results:
                for seat in (*build.started["seats"], *(move["seat"] for move in build.moves)):
                    if seat["worker"] == event["result"]["worker"]:
                        self._note_pass(seat["machine"], build.started)

    def _note_pass(self, machine: str, started: Event) -> None:
        self.passed_on[machine] = max(self.passed_on.get(machine, 0), started["index"])

    def _on_build_ended(self, event: Event) -> None:
        if build := self.builds.get(event["build"]):
            if build.started and event["state"] == "passed" and not build.planned.get("only"):
                for seat in (*build.started["seats"], *(move["seat"] for move in build.moves)):
                    self._note_pass(seat["machine"], build.started)
            build.endings.append(event)
            if (build.state, build.planned["kind"]) == ("passed", "chain") and build.candidate:
                build.candidate.passes.append(build)
                self._note_passed_above(build.candidate)
            if event.get("aborted_on") and build.candidate and build.planned["kind"] == "chain":
                build.candidate.aborts.append(event)

    def _note_passed_above(self, child: Candidate) -> None:
        while (parent := self.candidates.get(child.parent or 0)) and child.change not in parent.passed_above:
            parent.passed_above.add(child.change)
            child = parent

    def _on_landing_intended(self, event: Event) -> None:
        self.intents[event["landing"]["id"]] = event["landing"]
        self.first_main = self.first_main or event["landing"]["base"]
        if self.dry_run:
            self.dry_until = event["landing"]["base"]
        self.dry_run = self._is_just_restored = False

    def _on_landing_cancelled(self, event: Event) -> None:
        self.intents.pop(event["landing"], None)

    def _on_landed(self, event: Event) -> None:
        if landing := self.intents.pop(event["landing"], None):
            squashed = self.configured["merge_method"] == "squash" if self.configured else None
            onto = landing["base"]
            for step, commit in zip(landing["steps"], event["commits"], strict=False):
                self.merges.append(Merge(commit, onto, step, squashed, event, self.jobs_file))
                for id in step["changes"]:
                    self._end(id, "merged", event, step["build"], commit)
                self.era.landed_by[onto] = len(self.era.landed)
                self.era.landed += step["changes"]
                build, onto = self.builds.get(step["build"]), commit
                self.root = build.planned["candidate"] if build else None
            self.confirmed += later_parts(landing)
        if event["commits"]:
            self._see_main(event["commits"][-1])

    def _on_paused(self, event: Event) -> None:
        if event.get("restored"):
            self.paused_by_restore = True
        elif event.get("lost_merges"):
            self.paused_for_lost_merges.add(event["index"])
        elif event.get("change") is None:
            self.paused.add(None if event.get("replaces", True) else event.get("first_id") or event["index"])
        else:
            self.paused_over = event["change"]

    def _on_pool_lost(self, event: Event) -> None:
        self.paused_over = None

    def _on_resumed(self, event: Event) -> None:
        ended = event.get("ended") or ("admin", "deadly_builds", "restored")
        for kind, id in zip_longest(ended, event.get("ids", ())):
            if kind == "admin":
                self.paused.discard(id if id in self.paused else None)
        self.paused_over = None if "deadly_builds" in ended else self.paused_over
        self.paused_for_lost_merges.difference_update(event.get("ids", ()))
        self.paused_by_restore &= "restored" not in ended

    def _on_pause_changed(self, event: Event) -> None:
        # A record of format 1 has only the sentence.
        of_format_1 = not event.get("kind") and (event["reason"] or "").startswith("too few workers")
        self.short_of_workers = event.get("kind") == "too_few_workers" or of_format_1
        self.dry_run |= event.get("kind") == "dry_run"

    def _see_main(self, commit: str) -> None:
        self.main, self.first_main = commit, self.first_main or commit

    def _begin_era(self, root: int, tree: str | None) -> None:
        declared = (
            self.configured.get("runs_all_tests", False) if self.configured else self.era.runs_all_tests
        )
        told = self.configured or {}
        ignores_bases = (
            told.get("shows_every_file", False) and not told.get("selects_tests")
            if told
            else self.era.ignores_bases
        )
        if self.jobs_file:
            declared, ignores_bases = False, not all(s.get("selects_tests") for s in self.job_sets.values())
        sets = self.candidates.get(self.root or 0, Candidate()).sets[:1]
        self.root, self.era = root, Era(declared, ignores_bases)
        self.candidates[root] = Candidate(tree=tree, sets=sets)

    def _end(
        self, id: int, state: State, event: Event, build: int | None = None, merged_as: str | None = None
    ) -> None:
        change = self.changes.setdefault(id, Change(id))
        change.state, change.ending, change.build, change.merged_as = state, event, build, merged_as
        self.queue.pop(id, None)
        if self.confirmed and id == ended_by(self.confirmed[0])[-1]:
            self.confirmed.popleft()
        if self.paused_over == id:
            self.paused_over = None
