"""All that the record adds up to, and the questions that can be asked of it. Only `apply` changes it."""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import islice
from typing import Any

from msgspec import Struct, field

from tollgate.base.jobs_file import JobSet
from tollgate.core import rising_ids
from tollgate.core.appeals.model import Appeal, is_returnable
from tollgate.core.health.hangs import RecentPasses
from tollgate.core.health.model import MainTrouble, Outage
from tollgate.core.indexes import Indexes
from tollgate.core.landing.tally import Tally, tally
from tollgate.core.losses.loss_rate import LossRate
from tollgate.core.model import (
    MOST_PASSES,
    NOTHING_OWED,
    Aftermath,
    Build,
    Candidate,
    Change,
    ConfirmedPush,
    Health,
    Landing,
    PassesOwed,
    Pause,
    PauseKind,
    Waiver,
)
from tollgate.core.progress.trend import Trend
from tollgate.core.quarantine.model import Quarantine
from tollgate.core.records import FORMAT
from tollgate.core.side_builds.model import SideBuildTable
from tollgate.core.thresholds import Thresholds
from tollgate.core.walks import reachable

# The fence is written less often than builds are planned, so a restore skips far past its last build id.
BUILD_ID_GAP = 1_000_000


class State(Struct, kw_only=True, dict=True):
    """A snapshot is this, encoded. So the fields stay flat, under their stored names, grouped by question.

    Builds are put in order by the *index* of a record, which no clock can upset.
    """

    # ── Where is the record? ──

    # The format, the epoch and the thresholds are those of the last `Elected`.
    format: int = FORMAT
    epoch: int = 0
    thresholds: Thresholds = Thresholds()
    # This is the index of the last record that was applied.
    index: int = 0
    # Ids only rise. A restore skips those of changes and builds that the lost records may have used.
    next_change: int = 1
    next_candidate: int = 1
    next_build: int = 1

    # ── What is queued, and what is being built? ──

    # It has the id of each queued change, sorted by `Change.place`.
    queue: list[int] = field(default_factory=list)
    # These three are by id. They also hold what has ended, until it is archived.
    changes: dict[int, Change] = field(default_factory=dict)
    candidates: dict[int, Candidate] = field(default_factory=dict)
    builds: dict[int, Build] = field(default_factory=dict)
    # It has exactly the ids of the builds that are waiting or running.
    live_builds: set[int] = field(default_factory=set)
    # Each key of a change in `changes` maps to that change.
    keys: dict[str, int] = field(default_factory=dict)
    # A commit maps to the queued changes that may bring it: they cover it, and main has not had it since.
    holders: dict[str, list[int]] = field(default_factory=dict)
    # A change maps to the queued changes that have it in their `needs`.
    needed_by: dict[int, set[int]] = field(default_factory=dict)
    # A tree maps to the number of builds that have tried it.
    attempts: dict[str, int] = field(default_factory=dict)
    # No rule and no policy reads the side builds.
    side_builds: SideBuildTable = field(default_factory=SideBuildTable, name="sides")
    # Each policy keeps what it has learnt under its name.
    memories: dict[str, dict[str, Any]] = field(default_factory=dict)

    # ── What is main, and what is landing on it? See `landing`. ──

    # The candidate `root_id` always stands for the commit `main`, which is empty until the origin is read.
    main: str = ""
    root_id: int = 0
    merge_method: str = ""
    # There is at most one landing, from its intent until the outcome of its push is certain.
    landing: Landing | None = None
    # A push that has happened stays here until each change that it ended has its own record.
    confirmed_push: ConfirmedPush | None = field(default=None, name="confirmed")
    # While the host refuses the first change, this later one counts as first. See `awaited`.
    awaited_instead: int | None = None
    # This is the commit and the time of the last push to main from outside the gate.
    outside_push: tuple[str, float] | None = None
    # A forced push took these commits off main. No retry of a change below the given id brings one back.
    forced_off: dict[str, int] = field(default_factory=dict)
    # Main no longer has these merged changes. Each maps to the commit that it merged as.
    off_main: dict[int, str] = field(default_factory=dict)
    off_main_at: float = 0.0

    # ── Which jobs do builds run? See `selection`. ──

    # This is the digest of main's jobs.
    job: str = ""
    # Each of these is true if it holds for any job that a build may still run. See `diffs`.
    selects_tests: bool = False
    shows_every_file: bool = False
    # The digest of the server's rules for the jobs file is empty unless there is a `repo.jobs_file`.
    job_rules: str = ""
    # Under such a file, this has by digest every set of jobs that a build may still run.
    job_sets: dict[str, JobSet] = field(default_factory=dict)
    # Waivers are by commit. All of them end when main's jobs change.
    waivers: dict[str, Waiver] = field(default_factory=dict)
    quarantine: Quarantine = field(default_factory=Quarantine)

    # ── Are main and the test system well? See `health`. ──

    # It is true once a build of main's tree has passed, as the build that landed it has.
    main_passed: bool = False
    # It has the failures of today's main, and is emptied whenever main moves.
    main_trouble: MainTrouble = field(default_factory=MainTrouble, name="doubt")
    # No pass has run these shards since main last failed. They decide nothing, and only affect what is shown.
    untested_shards: tuple[int, ...] = ()
    # This is the last time that a main which had passed failed early in its run.
    outage: Outage | None = None
    # Each of the last few certain outages spans the indexes from its first build's start to its last's end.
    outage_spans: list[tuple[int, int]] = field(default_factory=list)
    # A control that started before this index counts for nothing, since main was red then.
    blame_from: int = 0
    # It counts the builds that were ever excused, so that a reader can tell when there are more.
    excused_count: int = field(default=0, name="excused")
    # By a job's identity and then by its shard, these recent passes give the limits for hangs.
    passes_by_job: dict[str, dict[int, RecentPasses]] = field(default_factory=dict)
    # Release 0.7.0 kept them by their numbers among main's shards. The next `Elected` moves them.
    recent_passes: dict[int, RecentPasses] = field(default_factory=dict, name="passes")
    # A commit that failed by a timeout gets so many times that limit if it is approved again.
    patience: dict[str, int] = field(default_factory=dict)

    # ── How often does chance alone fail a build, or lose one? See `proof` and `losses`. ──

    # Each recent run of a tree that turned out good is None if it passed, or else the failed test, or "".
    good_runs: list[str | None] = field(default_factory=list)
    # Each of the last tests to fail such a tree maps to how often it has.
    flaky_tests: dict[str, int] = field(default_factory=dict)
    # For each recent build of a good tree on a team's own CI, it says whether the CI lost that build.
    ci_lost_good: list[bool] = field(default_factory=list)
    loss_rate: LossRate = field(default_factory=LossRate)
    # A machine that has aborted a build maps to the latest start of a whole build that has passed there.
    proven_at: dict[str, int] = field(default_factory=dict)
    # The whole pool was lost during the pause over this change, so that excuse is not given to it again.
    pool_lost_over: int | None = None

    # ── Which verdicts may yet be overturned? See `appeals`. ──

    # They are by failed change, oldest first. Each keeps its change out of the archive, but not its builds.
    appeals: dict[int, Appeal] = field(default_factory=dict)

    # ── May the gate merge? See `pausing`. ──

    # These pauses wait for an admin, so they are stored. They are oldest first, and `Pauses` adds the rest.
    pauses: list[Pause] = field(default_factory=list, name="standing_pauses")
    # An admin has set these in advance, and their start has not come.
    planned_pauses: list[Pause] = field(default_factory=list)
    # Builds that were lost before this index, that of the last resume, count towards no new pause.
    resumed_index: int = 0
    # The last `PauseChanged` told of these: the most pressing kind, and all the kinds.
    announced_pause: PauseKind | None = None
    announced_kinds: tuple[PauseKind, ...] = ()
    # It is true from an upgrade until every job says whether it is `sealed`, and builds wait meanwhile.
    awaits_sealing_choice: bool = False
    # An admin has taken these machines out of the pool.
    drained: set[str] = field(default_factory=set)

    # ── Is the queue moving? See `progress`. No promise rests on these times. ──

    trend: Trend = field(default_factory=Trend)
    # The first change became first at `progress_at`. Each pause that has ended since puts `stall_from` off.
    progress_at: float = 0.0
    stall_from: float = 0.0
    # Merging last stopped at `paused_at`. The starts and ends of earlier pauses only explain waits.
    paused_at: float = 0.0
    past_pauses: tuple[tuple[float, float], ...] = ()

    # ── What has the origin been given, so that a restore can find it there? ──

    # These changes have ended, but nobody may be told until the origin has their endings.
    unsaved: set[int] = field(default_factory=set)
    # By change, this is what the origin has of each appeal that is open there. See `appeals.aftermath`.
    saved_aftermaths: dict[int, Aftermath] = field(default_factory=dict)
    # This is the origin's last commit of endings. `newest_endings` is the same if that leads to all of them.
    last_endings: str = ""
    newest_endings: str = ""
    # This is the `event_index` of an admin's last order: a promotion, a pause, a drain or a quarantine.
    orders_index: int = 0

    # ── What have restores from a backup left? ──

    # It is set only while a restore catches up. The backup knew the changes below this id, and no others.
    known_below: int | None = None
    # The lost records put this commit on main, so finding it there is no push from outside.
    recovered_landing: str | None = None
    # These changes may have been withdrawn without a trace. None lands or returns until an admin confirms it.
    untraced: set[int] = field(default_factory=set)
    # Each restore adds the range of ids that it skipped, of changes and of builds, as a first and an end.
    lost_ids: list[tuple[int, int]] = field(default_factory=list)
    skipped_builds: list[tuple[int, int]] = field(default_factory=list)
    # Each restore adds its first new record, and what is added to indexes from there on. See `event_index`.
    skipped_events: list[tuple[int, int]] = field(default_factory=list)
    # These three tell of the last restore. `Restored` says what the two flags mean.
    restored_at: float = 0
    took_over: bool = False
    stale_refs: bool = False

    @cached_property
    def indexes(self) -> Indexes:
        """They are made at their first use, and `apply` then keeps them up to date."""
        deque(self.make_indexes(), maxlen=0)
        return self.indexes

    def make_indexes(self) -> Iterator[None]:
        """Makes them, and yields often, so that the caller can share its event loop."""
        indexes = Indexes()
        for build in self.builds.values():
            indexes.add(build, self.candidates[build.candidate].tree)
            yield
        for change in self.changes.values():
            if change.state != "queued":
                indexes.add_ended(change)
            else:
                indexes.add_queued(change)
        indexes.unbuilt.update(self.attempts.keys() - indexes.trees)
        for id, appeal in self.appeals.items():
            indexes.add_appeal(self.changes[id], appeal)
            yield
        self.indexes = indexes

    # ── The queue and main. ──

    @property
    def root(self) -> Candidate:
        return self.candidates[self.root_id]

    @property
    def head(self) -> Change | None:
        """The first change of the queue."""
        return self.changes[self.queue[0]] if self.queue else None

    @property
    def front(self) -> Candidate | None:
        """The candidate with the `awaited` change on main. There is none until main has been read."""
        return self.child(self.root, change.id) if self.root_id and (change := self.awaited) else None

    @property
    def refused_front(self) -> Candidate | None:
        """The first change on main, if it has been set aside because the host refuses it."""
        first = self.child(self.root, self.queue[0]) if self.queue and self.root_id else None
        return first if first and first.broken == "refused" else None

    @property
    def awaited(self) -> Change | None:
        """The one that all wait for: the first, or behind a refused one the first that has no verdict yet."""
        later = self.changes.get(self.awaited_instead or 0)
        return later if later and later.state == "queued" and self.refused_front else self.head

    def is_awaited(self, change: int | None) -> bool:
        return (awaited := self.awaited) is not None and awaited.id == change

    def position(self, change: Change) -> int:
        """The place of a queued change, counted from 0."""
        return bisect_left(self.queue, change.place, key=lambda other: self.changes[other].place)

    def with_parents(self, *changes: Change) -> list[Change]:
        """Queued changes and all the queued ones that they need, in queue order."""
        ids = reachable(
            (change.id for change in changes), lambda id: self.changes[id].needs if self.is_queued(id) else ()
        )
        return sorted((self.changes[id] for id in ids if self.is_queued(id)), key=lambda each: each.place)

    def is_queued(self, id: int) -> bool:
        return id in self.changes and self.changes[id].state == "queued"

    def may_bring(self, change: Change, commit: str) -> bool:
        return rising_ids.has(self.holders.get(commit, ()), change.id)

    def change_of(self, commit: str) -> Change | None:
        """The queued change of exactly this commit."""
        holders = map(self.changes.__getitem__, self.holders.get(commit, ()))
        return next((each for each in holders if each.commit == commit), None)

    def may_return(self, change: Change) -> bool:
        """Whether it has left the queue, and the gate might yet queue it again."""
        return change.id in self.appeals and is_returnable(change)

    def may_land(self, change: Change) -> bool:
        """Whether its commit may still land without a new request, as this change or in its place."""
        return change.is_queued or self.may_return(change)

    def that_may_land(self, ids: Iterable[int]) -> list[int]:
        return [id for id in sorted(ids) if id in self.changes and self.may_land(self.changes[id])]

    @property
    def health(self) -> Health:
        if self.main_trouble.is_red:
            return "red"
        return "green" if self.main_passed and not self.main_trouble.failing else "unknown"

    @property
    def shown_health(self) -> Health:
        return "unknown" if self.untested_shards and self.health == "green" else self.health

    @property
    def usual_run_seconds(self) -> float:
        return self.trend.usual_run_seconds(self.thresholds)

    def pause_of(self, kind: PauseKind) -> Pause | None:
        """The oldest stored pause of that kind."""
        return next((each for each in self.pauses if each.kind == kind), None)

    # ── The tree of candidates, and their builds. ──

    def child(self, parent: Candidate, change: int) -> Candidate | None:
        """The candidate that adds `change` to `parent`, if there is one that is not void."""
        child = self.candidates.get(parent.children.get(change, 0))
        return child if child and not child.void else None

    def lineage(self, candidate: Candidate, above_depth: int) -> Iterator[Candidate]:
        """`candidate`, its parent, and so on, while they are deeper than `above_depth`."""
        while candidate.depth > above_depth and candidate.parent is not None:
            yield candidate
            candidate = self.candidates[candidate.parent]

    def subtree(self, candidate: Candidate) -> Iterator[Candidate]:
        """`candidate` and all on top of it, parents first, but for branches that are already void."""
        stack, candidates = [candidate.id], self.candidates
        while stack:
            if not (top := candidates[stack.pop()]).void:
                stack += top.children.values()
                yield top

    def live(self) -> list[Build]:
        """The waiting and running builds, oldest first."""
        return [*map(self.builds.__getitem__, sorted(self.live_builds))]

    def builds_of(self, owner: Candidate | Change) -> list[Build]:
        return [*filter(None, map(self.builds.get, owner.builds))] if owner.builds else []

    def chain_builds(self, candidate: Candidate) -> Sequence[Build]:
        return self.indexes.chain_builds.get(candidate.id, ())

    def members(self, build: Build) -> list[int]:
        """The changes that a build adds to its base, in order. The last is its own."""
        candidates, found = self.candidates, []
        candidate = candidates[build.candidate]
        for _ in range(candidate.depth - build.base_depth):
            found.append(candidate.change or 0)
            candidate = candidates[candidate.parent or 0]
        return found[::-1]

    def runs(self, build: Build) -> list[tuple[int, int]]:
        """Its `members` as runs of consecutive ids, each a first and a last. A known run takes one step."""
        rows, top, found = self.indexes.rows, self.candidates[build.candidate], list[tuple[int, int]]()
        while top.depth > build.base_depth:
            last, length, below = top.change or 0, 0, top
            while below.depth > build.base_depth and (below.change or 0) == last - length:
                more, below = rows.get(below.id) or (1, self.candidates[below.parent or 0])
                length += more
            rows[top.id] = length, below
            found.append((last + 1 - min(length, top.depth - build.base_depth), last))
            top = below
        return found[::-1]

    def suspect_of(self, build: Build) -> int:
        """The candidate that it builds, or for a control its suspect's. 0 if that is gone."""
        return (
            self.candidates[build.candidate].children.get(build.subject, 0)
            if build.subject
            else build.candidate
        )

    def has_failed(self, change: Change) -> bool:
        """Whether a test has failed in any chain build of it."""
        return any(build.kind == "chain" and build.has_failed_a_test for build in self.builds_of(change))

    # ── Which jobs and tests does a build run? ──

    def jobs_of(self, candidate: Candidate) -> str:
        """The digest of the jobs in its tree."""
        return candidate.jobs or self.job

    def sets_of(self, candidate: Candidate) -> tuple[str, ...]:
        """The digests of all the jobs that it must pass."""
        if candidate.replaces and not (candidate.is_waived or candidate.landed):
            return candidate.jobs, candidate.replaces
        return (self.jobs_of(candidate),)

    def can_run(self, digest: str) -> bool:
        return digest == self.job or digest in self.job_sets

    def ran_jobs_of(self, build: Build, candidate: Candidate) -> bool:
        """Whether a chain build of the candidate, or on top of it, ran the jobs that it must pass."""
        if build.candidate == candidate.id or not candidate.jobs:
            return True
        return not candidate.replaces and candidate.jobs in self.sets_of(self.candidates[build.candidate])

    def selects_what_failed(self, build: Build, candidate: Candidate) -> bool:
        """Whether a build of the candidate, or on top of it, runs every test that may have failed for it."""
        if self.job_rules and not self.ran_jobs_of(build, candidate):
            return False
        if not self.selects_tests:
            return True
        if self.has_lost_base(candidate.change) and not self.has_lost_base(build.change):
            return False
        failed = (each for each in self.chain_builds(candidate) if each.may_have_failed)
        return all(self.selects_all_of(build, each) for each in failed)

    def selects_all_of(self, build: Build, other: Build) -> bool:
        """Whether it runs every test that the other does, apart from their changes'. See `diffs`."""
        if self.shows_every_file and build.may_select and not other.may_select:
            return False
        return not self.selects_tests or (build.base_depth <= other.base_depth and build.runs_jobs_of(other))

    def has_lost_base(self, change: int | None) -> bool:
        """Whether its builds and controls must show every file and run every job. See `diffs`."""
        return (known := self.changes.get(change or 0)) is not None and known.has_lost_base

    # ── Which passes can land a candidate? `rules` and the policies both ask. ──

    def passed(self, candidate: Candidate) -> Build | None:
        """A pass of the candidate itself that can land it."""
        for build in self.chain_builds(candidate):
            if build.state == "passed" and self.selects_what_failed(build, candidate):
                return build if self.can_land(build, candidate) else None
        return None

    def pass_in_trouble(self, candidate: Candidate) -> Build | None:
        """Such a pass that began after main had begun to fail. It may be the pass of main's fix."""
        late = (
            each for each in self.chain_builds(candidate) if each.started_index > self.main_trouble.well_until
        )
        return next(
            (each for each in late if each.state == "passed" and self.can_land(each, candidate)), None
        )

    def can_land(self, build: Build, candidate: Candidate) -> bool:
        """Whether a build of the candidate, or on top of it, can land the candidate if it passes.

        It must run every test that has failed there, and the candidate must have passes enough for its
        failures.
        """
        if candidate.broken or (build.state == "passed" and self.lacks_passes(candidate)):
            return False
        return self.selects_what_failed(build, candidate)

    def lacks_passes(self, candidate: Candidate) -> bool:
        """Whether it and the trees on top have yet to pass often enough to make up for its failures."""
        return self.passes_lacking(candidate) > 0

    def passes_lacking(self, candidate: Candidate) -> int:
        """How many more passes it needs, so that luck lands no tree that has failed. See `tally`."""
        change = self.changes.get(candidate.change or 0)
        if candidate.landed or not change:
            return 0
        if not (change.id in self.indexes.with_failures or change.inherited.passes or change.owed_by_tree):
            return 0
        counted = self._tally(candidate)
        earlier = change.owed_besides(candidate.tree).given(counted.results)
        owed = max(0, counted.owed + earlier - counted.passes)
        return owed - self.passes_on_top(candidate, owed)

    def may_pass_by_luck(self, candidate: Candidate) -> bool:
        """Whether it has failed more than once, and has yet to make up for that."""
        return self._tally(candidate).failures > 1 and self.lacks_passes(candidate)

    def passes_on_top(self, candidate: Candidate, most: int) -> int:
        """How many chain builds of later changes have passed with it, and ran whatever had failed it."""
        if not most:
            return 0
        if (found := self.indexes.passed_on_top.get(candidate.id)) is None:
            above = map(self.chain_builds, islice(self.subtree(candidate), 1, None))
            found = [each.id for builds in above for each in builds if each.state == "passed"]
            self.indexes.passed_on_top[candidate.id] = found
        builds = filter(None, map(self.builds.get, found))
        passes = (b for b in builds if b.state == "passed" and not self.candidates[b.candidate].void)
        return len([*islice((each for each in passes if self.selects_what_failed(each, candidate)), most)])

    def note_pass_on_top(self, passed: Build) -> None:
        """Keeps the index of `passes_on_top` up to date."""
        known, top = self.indexes.passed_on_top, self.candidates[passed.candidate]
        for below in islice(self.lineage(top, self.root.depth), 1, None) if known and not top.void else ():
            if below.id in known:
                known[below.id].append(passed.id)

    def passes_left_by(self, failed: Iterable[Candidate]) -> PassesOwed:
        """What a change still owes once these trees are void, if nothing but it can have failed them."""
        left = (self._tally(each).left for each in failed)
        return max(left, key=lambda each: each.passes, default=NOTHING_OWED)

    def passes_left_by_verdict(self, deciding: Build) -> PassesOwed:
        """What a failed change leaves to the next approval of its commit.

        A proof always has failures enough for the most. So a push knows this, whatever ends while it is made.
        """
        if deciding.reason not in ("tests", "timeout"):
            return NOTHING_OWED
        stopped_after = deciding.stopped_after if deciding.reason == "timeout" else 0.0
        return PassesOwed(MOST_PASSES, stopped_after, deciding.failed_in, deciding.owed_shards)

    def _tally(self, candidate: Candidate) -> Tally:
        """Weighs its results, and its change's failures on an equal tree, though those builds are void."""
        limits, of_tree = self.thresholds, self.indexes.trees[candidate.tree]
        if not (of_tree and candidate.tree):
            return Tally()
        own = self.builds_of(candidate)
        if len(own) < of_tree:
            own += self._failures_of_twins(candidate)
        own = [each for each in own if each.state != "passed" or self.selects_what_failed(each, candidate)]
        return tally(own, self._controls_of(own, candidate.change), limits, self.flaky_tests)

    def _controls_of(self, builds: Sequence[Build], change: int | None) -> Iterator[Build]:
        parents = {self.candidates[each.candidate].parent or 0 for each in builds}
        for id in parents & self.candidates.keys():
            yield from (each for each in self.builds_of(self.candidates[id]) if each.subject == change)

    def _failures_of_twins(self, candidate: Candidate) -> Iterator[Build]:
        for build in self.builds_of(self.changes.get(candidate.change or 0, candidate)):
            is_another = build.state == "failed" and build.candidate != candidate.id
            is_alike = is_another and self._counts_under(build.job, candidate)
            if is_alike and self.candidates[build.candidate].tree == candidate.tree:
                yield build

    def _counts_under(self, digest: str, candidate: Candidate) -> bool:
        """Whether a failure of those jobs counts against its tree. An edit of them wipes out none."""
        if self.thresholds.is_strict_on_luck and not candidate.is_waived:
            return True
        return digest in self.sets_of(candidate)

    # ── Indexes and ids, across the gaps that restores leave. ──

    def event_index(self, record: int) -> int:
        """What clients and the origin call a record. It skips the indexes that lost records may have had."""
        return record + next((more for first, more in reversed(self.skipped_events) if record >= first), 0)

    def last_record_through(self, event: int) -> int:
        """The last record whose `event_index` is no higher."""
        last = event
        for first, more in self.skipped_events:
            if last >= first:
                last = max(first - 1, event - more)
        return last

    def oldest_of_last_builds(self, count: int) -> int:
        """The id at which the last `count` builds begin."""
        oldest = self.next_build - count
        for first, end in reversed(self.skipped_builds):
            if oldest < end:
                oldest -= end - first
        return max(1, oldest)
