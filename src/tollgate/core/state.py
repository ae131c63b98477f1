"""All that the record adds up to, and the questions that can be asked of it. Only `apply` changes it."""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import islice
from typing import Any

from msgspec import Struct, field

from tollgate.base.jobs_file import JobSet
from tollgate.core.appeals.model import Appeal, is_returnable
from tollgate.core.indexes import Indexes
from tollgate.core.model import (
    Build,
    Candidate,
    Change,
    Confirmed,
    Health,
    Landing,
    Pause,
    PauseKind,
    Waiver,
)
from tollgate.core.quarantine.model import Quarantine
from tollgate.core.records import FORMAT
from tollgate.core.sides.model import SideTable
from tollgate.core.thresholds import Thresholds
from tollgate.core.trend import Trend
from tollgate.core.verdicts.doubt import Doubt, Outage
from tollgate.core.verdicts.hangs import Passes
from tollgate.core.verdicts.loss_rate import LossRate
from tollgate.core.verdicts.passes_owed import MOST_PASSES, NOTHING_OWED, PassesOwed
from tollgate.core.verdicts.tally import Tally, tally

# The fence is written less often than builds are planned, so a restore skips far past its last build id.
BUILD_ID_GAP = 1_000_000


class State(Struct, kw_only=True, dict=True):
    format: int = FORMAT
    # Of the last record applied.
    index: int = 0
    epoch: int = 0
    thresholds: Thresholds = Thresholds()
    # Its jobs once shared /tmp and the home, and no leader's jobs have since said whether they still must.
    awaits_sealing_choice: bool = False
    next_change: int = 1
    next_candidate: int = 1
    next_build: int = 1
    # While catching up after a restore: the first change that the old copy did not know.
    known_below: int | None = None
    # After that: the last commit that the lost records put on main.
    recovered_landing: str | None = None
    # The ids that lost records may have used, as a first and an end for each restore.
    lost_ids: list[tuple[int, int]] = field(default_factory=list)
    # In the same form, the ids of builds that each restore skipped.
    skipped_builds: list[tuple[int, int]] = field(default_factory=list)
    # For each restore: its first new record, and what is added to indexes from there on. See `event_index`.
    skipped_events: list[tuple[int, int]] = field(default_factory=list)
    # Of the last `Restored`.
    took_over: bool = False
    restored_at: float = 0
    stale_refs: bool = False
    # The queued changes that a restore found no trace of. Its pause lasts until an admin confirms them.
    untraced: set[int] = field(default_factory=set)

    # The changes whose endings may not be shown yet, since a restore would undo them.
    unsaved: set[int] = field(default_factory=set)
    # Of the last `EndingsSaved`.
    newest_endings: str = ""
    last_endings: str = ""
    # The event of an admin's last promotion, pause, resume or drain.
    orders_index: int = 0

    # Empty until the origin was first read.
    main: str = ""
    root_id: int = 0
    job: str = ""
    merge_method: str = ""
    # Of the last `Configured`, or of any of `job_sets`.
    selects_tests: bool = False
    shows_every_file: bool = False
    # Under `repo.jobs_file`: as in `Configured`, and by digest the jobs that any build may still run.
    job_rules: str = ""
    job_sets: dict[str, JobSet] = field(default_factory=dict)
    # The variables that main's jobs have ever listed as secret. An edit takes none off the workers.
    secret_names: tuple[str, ...] = ()
    # By commit, of the jobs that main has now.
    waivers: dict[str, Waiver] = field(default_factory=dict)
    landing: Landing | None = None
    # Of the last `Awaited`.
    awaited_instead: int | None = None
    # Until each of those sequels has its own records.
    confirmed: Confirmed | None = None

    # The ids of the queued changes, in order.
    queue: list[int] = field(default_factory=list)
    # These three also hold what has ended, until it is archived.
    changes: dict[int, Change] = field(default_factory=dict)
    candidates: dict[int, Candidate] = field(default_factory=dict)
    builds: dict[int, Build] = field(default_factory=dict)
    live_builds: set[int] = field(default_factory=set)
    keys: dict[str, int] = field(default_factory=dict)
    # For a commit, the queued changes that may bring it: they cover it, and it has not been in main since.
    holders: dict[str, list[int]] = field(default_factory=dict)
    # For a change, the queued changes that have it in their `needs`.
    needed_by: dict[int, set[int]] = field(default_factory=dict)
    # For a tree, how many builds have tried it.
    attempts: dict[str, int] = field(default_factory=dict)
    # By shard, under the present job definitions.
    passes: dict[int, Passes] = field(default_factory=dict)
    # For the last commits that were failed by a timeout: the patience that they get if approved again.
    patience: dict[str, int] = field(default_factory=dict)

    # By failed change, oldest first. Each keeps its change out of the archive, though not that one's builds.
    appeals: dict[int, Appeal] = field(default_factory=dict)

    sides: SideTable = field(default_factory=SideTable)

    # Whether main's tree has passed.
    main_passed: bool = False
    # With `paths`: the shards that no pass has run since main was last in doubt. They decide nothing.
    untested_shards: tuple[int, ...] = ()
    doubt: Doubt = field(default_factory=Doubt)
    # The last early failure of a main that had passed.
    outage: Outage | None = None
    # For the last few that were certain: the records at which their first build began and their last ended.
    outage_spans: list[tuple[int, int]] = field(default_factory=list)
    # The start of the pass that last ended a red spell. Controls that started earlier show nothing.
    blame_from: int = 0
    # How many builds have ever been excused.
    excused: int = 0
    # The last runs of trees that turned out good: None for a pass, or else the failed test, which may be "".
    good_runs: list[str | None] = field(default_factory=list)
    # For the last tests that failed such a tree: how often each has.
    flaky_tests: dict[str, int] = field(default_factory=dict)
    # The last builds on a team's own CI of trees that passed there: whether it lost each.
    ci_lost_good: list[bool] = field(default_factory=list)

    # For each machine that aborted a build: the latest start of a shard that passed there.
    proven_at: dict[str, int] = field(default_factory=dict)
    # When the first change of the queue became first. Format 1 did not keep it.
    progress_at: float = 0.0
    # The same, put off by the length of each pause that has ended since. The later of the two counts.
    stall_from: float = 0.0

    # Those that wait for an admin, oldest first. `Pauses` adds the ones that are not stored.
    pauses: list[Pause] = field(default_factory=list, name="standing_pauses")
    # Admins' pauses whose start has not come.
    planned_pauses: list[Pause] = field(default_factory=list)
    resumed_index: int = 0
    loss_rate: LossRate = field(default_factory=LossRate)
    # Of the last `PoolLost`.
    pool_lost_over: int | None = None
    # Of the last `PauseChanged`.
    announced_pause: PauseKind | None = None
    announced_kinds: tuple[PauseKind, ...] = ()
    # When merging last stopped, whatever the cause.
    paused_at: float = 0.0
    # When the latest pauses that are over began and ended. They only explain waits.
    past_pauses: tuple[tuple[float, float], ...] = ()
    drained: set[str] = field(default_factory=set)
    quarantine: Quarantine = field(default_factory=Quarantine)
    # As in the record of that name. No retry of an earlier change brings one back.
    forced_off: dict[str, int] = field(default_factory=dict)
    # The latest merged changes that main no longer has, as in `MergesLost`, and when it last lost any.
    off_main: dict[int, str] = field(default_factory=dict)
    off_main_at: float = 0.0
    # The last push to main from outside, as its commit and time.
    outside_push: tuple[str, float] | None = None
    trend: Trend = field(default_factory=Trend)
    # By policy name.
    memories: dict[str, dict[str, Any]] = field(default_factory=dict)

    @cached_property
    def indexes(self) -> Indexes:
        """`apply` keeps them up to date."""
        deque(self.make_indexes(), maxlen=0)
        return self.indexes

    def make_indexes(self) -> Iterator[None]:
        """Yields often, so that the caller can share its event loop."""
        indexes = Indexes()
        for build in self.builds.values():
            indexes.add(build, self.candidates[build.candidate].tree)
            yield
        for change in self.changes.values():
            if change.state != "queued":
                indexes.add_ended(change)
            else:
                indexes.add_names(change)
                indexes.count_member(change, 1)
        indexes.unbuilt.update(self.attempts.keys() - indexes.trees)
        for id, appeal in self.appeals.items():
            indexes.add_appeal(self.changes[id], appeal)
            yield
        self.indexes = indexes

    @property
    def root(self) -> Candidate:
        return self.candidates[self.root_id]

    @property
    def front(self) -> Candidate | None:
        """The `awaited` change on main. A gate that takes over has its queue before it has read main."""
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

    @property
    def head(self) -> Change | None:
        return self.changes[self.queue[0]] if self.queue else None

    @property
    def health(self) -> Health:
        if self.doubt.is_red:
            return "red"
        return "green" if self.main_passed and not self.doubt.failing else "unknown"

    @property
    def shown_health(self) -> Health:
        return "unknown" if self.untested_shards and self.health == "green" else self.health

    def pause_of(self, kind: PauseKind) -> Pause | None:
        """The oldest stored pause of that kind."""
        return next((each for each in self.pauses if each.kind == kind), None)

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

    def position(self, change: Change) -> int:
        """Of a queued change, from 0."""
        return bisect_left(self.queue, change.place, key=lambda other: self.changes[other].place)

    def may_return(self, change: Change) -> bool:
        """Whether it has failed, and the gate might yet queue it again."""
        return change.id in self.appeals and is_returnable(change)

    def may_bring(self, change: Change, commit: str) -> bool:
        return change.id in self.holders.get(commit, ())

    def child(self, parent: Candidate, change: int) -> Candidate | None:
        """The candidate that adds `change` to `parent`, if there is one that is not void."""
        child = self.candidates.get(parent.children.get(change, 0))
        return child if child and not child.void else None

    def lineage(self, candidate: Candidate, above_depth: int) -> Iterator[Candidate]:
        """`candidate`, its parent, and so on, while they are deeper than `above_depth`."""
        while candidate.depth > above_depth and candidate.parent is not None:
            yield candidate
            candidate = self.candidates[candidate.parent]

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

    def jobs_of(self, candidate: Candidate) -> str:
        """The digest of the jobs in its tree."""
        return candidate.jobs or self.job

    def sets_of(self, candidate: Candidate) -> tuple[str, ...]:
        """The digests of all the jobs that it must pass."""
        if candidate.replaces and not (candidate.is_waived or candidate.landed):
            return candidate.jobs, candidate.replaces
        return (self.jobs_of(candidate),)

    def ran_jobs_of(self, build: Build, candidate: Candidate) -> bool:
        """For a chain build of the candidate, or on top of it."""
        if build.candidate == candidate.id or not candidate.jobs:
            return True
        return not candidate.replaces and candidate.jobs in self.sets_of(self.candidates[build.candidate])

    def can_run(self, digest: str) -> bool:
        return digest == self.job or digest in self.job_sets

    def chain_builds(self, candidate: Candidate) -> Sequence[Build]:
        return self.indexes.chain_builds.get(candidate.id, ())

    def passed(self, candidate: Candidate) -> Build | None:
        """A pass of its own that can land it."""
        for build in self.chain_builds(candidate):
            if build.state == "passed" and self.selects_what_failed(build, candidate):
                return build if self.can_land(build, candidate) else None
        return None

    def pass_in_trouble(self, candidate: Candidate) -> Build | None:
        """Such a pass that did not begin while main may still have been well."""
        late = (each for each in self.chain_builds(candidate) if each.started_index > self.doubt.well_until)
        return next(
            (each for each in late if each.state == "passed" and self.can_land(each, candidate)), None
        )

    def has_failed(self, change: Change) -> bool:
        """Whether a test has failed in any chain build of it."""
        return any(build.kind == "chain" and build.binds for build in self.builds_of(change))

    def is_outvoted(self, candidate: Candidate) -> bool:
        """Whether it and the trees on top have yet to pass often enough to make up for its failures."""
        return self.passes_lacking(candidate) > 0

    def passes_lacking(self, candidate: Candidate) -> int:
        change = self.changes.get(candidate.change or 0)
        if candidate.landed or not change:
            return 0
        if not (change.id in self.indexes.troubled or change.inherited.passes or change.owed_by_tree):
            return 0
        counted = self._tally(candidate)
        earlier = change.owed_besides(candidate.tree).given(counted.longest_pass)
        owed = max(0, counted.owed + earlier - counted.passes)
        return owed - self.passes_on_top(candidate, owed)

    def may_pass_by_luck(self, candidate: Candidate) -> bool:
        """Whether it has failed more than once, and has yet to make up for that."""
        return self._tally(candidate).failures > 1 and self.is_outvoted(candidate)

    def passes_left_by(self, failed: Iterable[Candidate]) -> PassesOwed:
        """What a change still owes once these trees are void, if nothing but it can have failed them."""
        left = (self._tally(each).left for each in failed if self.thresholds.passes_per_failure > 1)
        return max(left, key=lambda each: each.passes, default=NOTHING_OWED)

    def passes_left_by_verdict(self, deciding: Build) -> PassesOwed:
        """A proof has failures enough for the most. So a push knows this, whatever ends while it is made."""
        if self.thresholds.passes_per_failure == 1 or deciding.reason not in ("tests", "timeout"):
            return NOTHING_OWED
        return PassesOwed(
            MOST_PASSES, deciding.seconds if deciding.reason == "timeout" else 0.0, deciding.owed_shards
        )

    def _tally(self, candidate: Candidate) -> Tally:
        """Its change's failures on an equal tree count too, though those builds are void."""
        limits, of_tree = self.thresholds, self.indexes.trees[candidate.tree]
        if not 0 < limits.outvoted_from <= of_tree or not candidate.tree:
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
            is_alike = is_another and build.job in self.sets_of(candidate)
            if is_alike and self.candidates[build.candidate].tree == candidate.tree:
                yield build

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

    def can_land(self, build: Build, candidate: Candidate) -> bool:
        """Whether a build of the candidate, or on top of it, selects every test that has failed for it.

        A pass must not be outvoted either.
        """
        if candidate.broken or (build.state == "passed" and self.is_outvoted(candidate)):
            return False
        return self.selects_what_failed(build, candidate)

    def selects_what_failed(self, build: Build, candidate: Candidate) -> bool:
        if self.job_rules and not self.ran_jobs_of(build, candidate):
            return False
        if not self.selects_tests:
            return True
        failed = (each for each in self.chain_builds(candidate) if each.may_have_failed)
        return all(self.selects_all_of(build, each) for each in failed)

    def selects_all_of(self, build: Build, other: Build) -> bool:
        """Whether it runs every test that the other does, apart from their changes'. See `diffs`."""
        if self.shows_every_file and build.may_select and not other.may_select:
            return False
        return not self.selects_tests or (build.base_depth <= other.base_depth and build.runs_jobs_of(other))

    def with_parents(self, change: Change) -> list[Change]:
        """A queued change and all the queued ones that it needs, in queue order."""
        found, stack, seen = {change.id: change}, [change], {change.id}
        while stack:
            # In a deep stack, each needs all those below it.
            seen |= (needs := set(stack.pop().needs) - seen)
            for need in needs:
                parent = self.changes.get(need)
                if parent and parent.state == "queued":
                    found[need] = parent
                    stack.append(parent)
        return sorted(found.values(), key=lambda member: member.place)
