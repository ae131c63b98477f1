"""The things that the gate keeps track of.

Candidates form a tree whose root is main. With A, B and C queued and B in doubt:

    main ── A ─┬─ B          B's own build decides B, once A has landed
               └─ C          C is built on what is expected to land

Each candidate is merged once, and a build is one attempt to test one candidate. A landing moves the
root down the tree. Whatever hangs off the path that it took is void.
"""

import math
from collections.abc import Sequence
from functools import reduce
from typing import Literal

from msgspec import Struct, field

from tollgate.base.config import Job
from tollgate.core.ci_runs import CiRun
from tollgate.core.quarantine.model import Withheld
from tollgate.core.verdicts.passes_owed import NOTHING_OWED, PassesOwed

ChangeState = Literal["queued", "merged", "failed", "withdrawn"]
BuildKind = Literal["chain", "scout", "main"]
# Why a build was planned. A policy plans those for the queue and the search for a fix, and the core the rest.
Purpose = Literal[
    "queue",
    "control",
    "fix_search",
    "partner",
    "ladder",
    "sentry",
    "rebuild",
    "canary",
    "proof",
    "proof_control",
    "other_jobs",
    # Only for the run of a side build, which is never among the state's builds.
    "try",
    "advice",
]
BuildState = Literal["waiting", "running", "passed", "failed", "cancelled", "lost"]
Reason = Literal["tests", "conflict", "parent", "timeout", "unbuildable", "refused", "jobs_file"]
PauseKind = Literal[
    "admin",
    "deadly_builds",
    "restored",
    "lost_merges",
    "origin",
    "main_unread",
    "rereading_main",
    "counting_workers",
    "too_few_workers",
    "sealing_choice",
    "jobs_file",
    "forge",
    "pull_request",
    "push_refused",
    "content_host",
    "cant_build",
    "red_main",
    "dry_run",
    "backup",
]
Confirmation = Literal["pending", "confirmed", "overturned"]
Health = Literal["green", "unknown", "red"]
Outcome = Literal["passed", "failed", "timeout"]

# The most symptoms that are kept of one shard.
MAX_SYMPTOMS = 20
# The most tests that a job is asked for by name.
MAX_NAMED_TESTS = 10
# The reverts of a change are found by their keys.
REVERT_KEY_PREFIX = "tollgate-revert-"
# In place of a failed test's name.
HUNG = "(a timeout)"
# The priority of what the whole queue waits for.
FIRST = -(10**9)


class Pause(Struct, frozen=True, omit_defaults=True, gc=False):
    """One reason not to merge."""

    kind: PauseKind
    # Particulars to show, such as an admin's reason or the host's message.
    detail: str = ""
    # The change that it is about, if any.
    change: int | None = None
    by: str = ""
    # If it waits for an admin: the index of the event that began it, and its time.
    id: int = 0
    since: float | None = None
    # For an admin's pause that was set in advance, or that ends by itself.
    start: float | None = None
    until: float | None = None
    # Of an admin's request.
    key: str = ""


class Membership(Struct, frozen=True, omit_defaults=True, gc=False):
    """The class that an approval was found to be in. It never changes."""

    name: str
    # Whose turns it takes: its pull request's author, or else its approver.
    owner: str
    # The cap that it was admitted under. 0 for a revert or a change that returns, which are never held.
    cap: int = 0


class Waiver(Struct, frozen=True, gc=False):
    """An admin's word that an edit of the jobs need not pass main's."""

    by: str
    reason: str
    # The digest of the jobs that main had then. It waives no others.
    jobs: str


class Approval(Struct, kw_only=True, omit_defaults=True, gc=False):
    """The facts of a request to merge one commit. Ids rise in order of acknowledgement."""

    id: int
    commit: str
    key: str
    author: str = ""
    # Of the commit's author, whoever `author` names. Not known before format 6.
    author_address: str | None = None
    title: str = ""
    # Whether the approver gave that, or it is the commit's own. Not known before format 4.
    title_given: bool | None = None
    ref: str | None = None
    after: int | None = None
    # The commits between main and `commit`, newest first. It never grows.
    covers: tuple[str, ...] = ()
    # The changed paths, or a sample of them across directories if there are many.
    paths: tuple[str, ...] = ()
    # Changes that must land first and have not. One that failed stays here for good.
    needs: tuple[int, ...] = ()
    # Who approved it: the name of a token, or of a reviewer on the forge.
    by: str = ""
    # The pull request whose rules it is held to.
    pull: int | None = None
    # By the forge's clock, when it was asked for. A later /cancel withdraws it.
    asked_at: float | None = None
    # If the gate itself has queued it in place of a failed change: that change, and its key.
    retry_of: int | None = None
    first_key: str = ""
    # The gate has queued an earlier change of this commit in that way, and does so only once.
    has_returned_before: bool = False
    # For the failures of this commit's earlier approvals.
    inherited: PassesOwed = NOTHING_OWED
    member: Membership | None = None


class Advice(Struct, frozen=True, gc=False):
    """How a job with `voting = false` has fared with a change."""

    job: str
    # The id of its side build.
    side: int
    state: BuildState
    # Once it has started: the build that has its log, and its first shard that failed.
    build: int | None = None
    shard: int = 0
    tests: tuple[str, ...] = ()
    # Why it has no result, or that it ran out of time.
    note: str = ""


class Change(Approval, kw_only=True):
    approved_at: float
    # Sorts the queue. Only `promote` makes it differ from the order of ids.
    place: int
    urgent: bool = False
    # It is urgent only for as long as it is the parent of an urgent change that an admin named.
    taken_along: bool = False
    other_keys: tuple[str, ...] = ()
    # Who else approved the commit while it was queued.
    also_by: tuple[str, ...] = ()
    state: ChangeState = "queued"
    ended_at: float | None = None
    # The approvals from this id on came after its ending. 0 if that is not known.
    next_change: int = 0
    # The deciding build.
    build: int | None = None
    # If that failed its tests: the build that passed without the change, after an earlier failure.
    control: int | None = None
    reason: Reason | None = None
    merged_as: str | None = None
    # If it did not merge: for its own failures.
    owed: PassesOwed = NOTHING_OWED
    # For its own failures on trees that a promotion or a push from outside has voided.
    owed_by_tree: dict[str, PassesOwed] = field(default_factory=dict)
    # The oldest base on which it had failed when a promotion voided that build. See `diffs`.
    kept_base: "Base | None" = None
    # If it did not merge: the commits of `covers` that landed while it was queued.
    landed_meanwhile: tuple[str, ...] = ()
    # How often main has got some of its commits without it. Its paths may then be fewer.
    times_reached: int = 0
    # How it ended, in words.
    note: str = ""
    # The other changes that its failure is due to, and the evidence in sentences.
    because_of: tuple[int, ...] = ()
    evidence: tuple[str, ...] = ()
    # Main when it failed. What the search for a partner has found: a pass of the commit alone, and in words.
    failed_on: str = ""
    passed_alone: int | None = None
    finding: str = ""
    searched: bool = False
    # Of a verdict that rests on runs of a job. One for a parent is pending for as long as the parent's is.
    confirmation: Confirmation = "confirmed"
    # Its verdict came before the full proof. Once that is complete: its four builds, as in `Upheld`.
    failed_early: bool = False
    upheld_by: tuple[int, ...] = ()
    # Why that proof can't be completed. The verdict is then overturned, though its tree has not passed.
    lapsed: str = ""
    # Otherwise, the passes of its tree that overturned it.
    overturned_by: tuple[int, ...] = ()
    # The change that the gate has queued in its place, or why it will not.
    retried_as: int | None = None
    no_return: str = ""
    # It was withdrawn after it had failed, while it might have returned.
    is_called_off: bool = False
    promoted_by: str = ""
    withdrawn_by: str = ""
    waiver: Waiver | None = None
    advice: tuple[Advice, ...] = ()
    # The builds that have it as their last change.
    builds: list[int] = field(default_factory=list)
    candidates: list[int] = field(default_factory=list)

    @property
    def is_taken_back(self) -> bool:
        """It was withdrawn, before its verdict or after."""
        return self.state == "withdrawn" or self.is_called_off

    def owed_besides(self, tree: str | None) -> PassesOwed:
        """For earlier approvals, and for its other trees. This one's failures count from its builds."""
        others = (owed for each, owed in self.owed_by_tree.items() if each != tree)
        return reduce(PassesOwed.plus, others, self.inherited)

    @property
    def handed_on(self) -> PassesOwed:
        """What the next approval of its commit inherits."""
        return NOTHING_OWED if self.state == "merged" else self.inherited.plus(self.owed)


# The note of a change that was bound to fail for its parent, and that a retry withdrew to queue it again.
REPLACED_BY_RETRY = "its parent was retried, so its commit has to be queued behind that"


def fell_with_parent(change: Change) -> bool:
    return (change.reason == "parent" and not change.is_called_off) or change.note == REPLACED_BY_RETRY


class LandedWork(Struct, frozen=True, gc=False):
    """A change in main's history, or a commit that was pushed from outside."""

    change: int | None
    commit: str
    # Main's commits around its landing. The changes that one pass carried share these.
    before: str
    after: str


class Probe(Struct, frozen=True, omit_defaults=True, gc=False):
    """A failed change on an earlier main. See `bisection`."""

    point: int
    # A commit of main, and the commits of the next landing that are merged before the change.
    onto: str
    carried: tuple[str, ...] = ()
    # A commit whose tests it runs too, though its tree lacks it.
    also_selects: str | None = None
    # It leaves the failed change out, as a control.
    is_bare: bool = False


class Base(Struct, frozen=True, order=True, gc=False):
    """A commit of main, and the depth of the candidate that landed as it. The older sorts first."""

    depth: int
    commit: str

    @staticmethod
    def of(build: "Build") -> "Base":
        return Base(build.base_depth, build.base)


class Candidate(Struct, kw_only=True, omit_defaults=True, gc=False):
    """A possible future of main: its parent plus one change. A root has neither."""

    id: int
    parent: int | None
    change: int | None
    depth: int
    # None until it is assembled.
    tree: str | None = None
    # Why it can't be assembled, with the paths that conflict. One that the host has refused keeps its tree.
    broken: Literal["conflict", "parent", "refused", "jobs_file"] | None = None
    conflicts: tuple[str, ...] = ()
    rivals: tuple[int, ...] = ()
    # As in the records `Conflicted` and `Refused`.
    note: str = ""
    # Why it can no longer become main, or decide anything. Empty while it can.
    void: str = ""
    # It was main, or was carried into it.
    landed: bool = False
    # Set if it is merged this way, and not on top of its parent. It is then void from the start.
    probe: Probe | None = None
    # By change id.
    children: dict[int, int] = field(default_factory=dict)
    # How many in the state have it as their parent. A void child may have lost its place in `children`.
    branches: int = 0
    # How many times the learnt limit for hangs its builds get.
    patience: int = 1
    # Under `repo.jobs_file`: the digest of the jobs in its tree, which is a guess until it is assembled.
    jobs: str = ""
    # If its change edits them: its parent's digest, and whether an admin has waived those. See `job_edits`.
    replaces: str = ""
    is_waived: bool = False
    builds: list[int] = field(default_factory=list)


class Focus(Struct, frozen=True, omit_defaults=True, gc=False):
    """Asks a job for only these tests, which makes a *short run*, or for these first. It may ignore that."""

    tests: tuple[str, ...]
    then_rest: bool = False


class LabelLimit(Struct, frozen=True, gc=False):
    """What is left of a pool if its jobs need labels."""

    # Those that can run some job.
    workers: int
    # How many whole builds can run at once.
    builds: int
    # If none can: what is lacking, in words.
    shortage: str
    # Its gate's part of a pool that several share, if that is less than all.
    most_builds: int | None = None

    def for_jobs(self, jobs: Sequence[Job]) -> "LabelLimit":
        """The same, for builds that run only these."""
        return self


class Seat(Struct, frozen=True, omit_defaults=True, gc=False):
    """Where one shard runs."""

    worker: str
    machine: str
    # No other machine had the labels of its job.
    is_sole: bool = False


class LostShard(Struct, frozen=True, gc=False):
    """A try at a shard that was given up while its build went on."""

    shard: int
    seat: Seat
    started_at: float
    lost_at: float
    # Its worker went away with no notice.
    died: bool


class ShardResult(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    shard: int
    worker: str
    # The tree hash that the worker verified and ran.
    tree: str
    outcome: Outcome
    # How long the job had run, by the worker's monotonic clock.
    seconds: float
    test: str | None = None
    # The end of the log, for a shard that did not pass.
    excerpt: str = ""
    # Seconds without output: the longest stretch of a pass, or the last of a timeout by the learnt limit.
    silence: float | None = None
    # Those of the tests that it was asked for which the job says that it ran, and saw pass.
    confirmed: tuple[str, ...] = ()
    # Of a timeout, since format 6: all shards of its job, any of which may run the quiet test on main.
    job_shards: tuple[int, ...] = ()
    # The epoch of the last leader that found its job still running, if that was not the one that started it.
    greeted_by: int = 0
    # The quarantined tests that the job saw pass, and fail, as places in the list that it was given.
    quarantined_passes: tuple[int, ...] = ()
    quarantined_failures: tuple[int, ...] = ()

    @property
    def cause(self) -> str:
        """Of a failure: the test, which may be "", or `HUNG`."""
        return HUNG if self.outcome == "timeout" else self.test or ""


class Symptom(Struct, frozen=True, gc=False):
    """A sign of trouble in a shard that is still running. It is a hint: only the shard's result decides."""

    shard: int
    # How long the job had run, by the worker's monotonic clock.
    seconds: float
    # The test that the job reported as failed. None if the job has instead been silent for unusually long.
    test: str | None


_LIVE = frozenset({"waiting", "running"})


class Build(Struct, kw_only=True, omit_defaults=True, gc=False):
    id: int
    kind: BuildKind
    candidate: int
    change: int | None
    # The commit of main that its job compares the tree with, and that commit's depth. See `diffs`.
    base: str
    base_depth: int
    job: str
    # How many the job definitions have.
    shards: int
    # The shards that it runs, in order, if it leaves any shard or test out. So a short run always has them.
    only: tuple[int, ...] = ()
    # Those of them that its diff does not call for, once it `is_scoped`. See `scopes`.
    skipped: tuple[int, ...] = ()
    is_scoped: bool = False
    focus: Focus | None = None
    # Whether its first failed shard stops the others.
    fail_fast: bool = True
    # A lower one is served first.
    priority: int = 0
    why: str = ""
    purpose: Purpose = "queue"
    # A build of an appeal that runs as a build of main does, with caches of results off.
    is_uncached: bool = False
    # It was running when its suspect failed, and goes on for the proof of that pending verdict.
    is_kept: bool = False
    # The version of its list of quarantined tests, and those that it does not excuse. See `quarantine.lists`.
    quarantine: str = ""
    withheld: tuple[Withheld, ...] = ()
    # A control runs the tests of this change.
    subject: int | None = None
    # For the purpose `other_jobs`: the chain build that can't pass without it.
    beside: int | None = None
    # Of that chain build: a test may have failed in such a companion.
    companion_may_have_failed: bool = False
    # A red main or an outage explains whatever fails in it. It blames nobody, and shows no flake.
    excused: bool = False
    # Only a row of failures speaks for that outage. A broken change makes one too, so it helps nobody land.
    excused_by_guess: bool = False
    # It failed as main did at that very time. So it is excused, and forgives no other failure. See `outages`.
    in_outage: bool = False
    # It failed, and its tree turned out good. `State.good_runs` has counted it.
    flaked: bool = False
    planned_at: float
    state: BuildState = "waiting"
    # Which try at its tree this is, from 1. Set once the tree is known.
    attempt: int = 0
    # When the last of its shards was started: a shard that is moved puts this off.
    started_at: float | None = None
    # The index of the record that started it: an order that no clock can upset.
    started_index: int = 0
    # One for each of `shard_numbers`.
    seats: tuple[Seat, ...] = ()
    # Set if it was started on a team's own CI.
    ci: CiRun | None = None
    lost_shards: tuple[LostShard, ...] = ()
    # By shard, for those whose job was slow to begin: when it did. None while it is still preparing.
    began: dict[int, float | None] = field(default_factory=dict)
    results: list[ShardResult] = field(default_factory=list)
    symptoms: list[Symptom] = field(default_factory=list)
    # For each test that it has named as failed: the index of the record that first did.
    named_at: dict[str, int] = field(default_factory=dict)
    # The same for a failure of any kind but a timeout, and for an unusual silence or a timeout.
    failed_index: int = 0
    silent_index: int = 0
    ended_at: float | None = None
    ended_index: int = 0
    # The epochs of the leaders by whose clocks it was planned and ended. 0 if that is not known.
    planned_in: int = 0
    ended_in: int = 0
    reason: Reason | None = None
    # Why it was cancelled or lost, or could not be assembled.
    note: str = ""
    # The machine that went away under it.
    lost_machine: str | None = None
    # The machine that could not check its tree out, or on which its job destroyed its own run.
    aborted_on: str | None = None
    # It was lost to an error that may stand for a failure which its worker doubts, as beside a full disk.
    by_error: bool = False
    # How many machines had by then aborted this tree and gone on to pass another.
    proven_machines: int = field(default=0, name="witnesses")

    @property
    def live(self) -> bool:
        return self.state in _LIVE

    @property
    def may_pass(self) -> bool:
        return self.state in _LIVE and not (self.results and self.failure)

    @property
    def binds(self) -> bool:
        """Whether a test has failed in it, though it may not have ended."""
        return self.failure is not None or any(symptom.test for symptom in self.symptoms)

    @property
    def may_have_failed(self) -> bool:
        """A failing test may also be what broke it off."""
        return self.binds or bool(self.aborted_on) or self.by_error or self.companion_may_have_failed

    @property
    def may_select(self) -> bool:
        """Whether it is a policy's scout. No landing or verdict rests on one, so its job may select tests."""
        return self.kind == "scout" and self.purpose == "queue"

    @property
    def is_explained(self) -> bool:
        """Whether it is excused because main was seen to fail."""
        return self.excused and not self.excused_by_guess

    @property
    def is_spare(self) -> bool:
        """It builds a change that has failed, and gives its workers up to any other build."""
        return self.purpose == "partner" or self.is_of_appeal

    @property
    def is_aside(self) -> bool:
        """It is the run of a side build. See `core.sides`."""
        return self.purpose in ("try", "advice")

    @property
    def is_of_appeal(self) -> bool:
        """It tests a verdict again: on the failed tree, or for a `proof_control` on the main of that time."""
        return self.purpose in ("rebuild", "proof", "proof_control")

    @property
    def job_kind(self) -> BuildKind:
        """The kind that its job is told."""
        if self.is_of_appeal:
            return "main" if self.is_uncached else "chain"
        return "chain" if self.beside else self.kind

    @property
    def is_of_ladder(self) -> bool:
        """Only in formats 5 and 6."""
        return self.purpose in ("ladder", "sentry")

    @property
    def is_short(self) -> bool:
        return self.focus is not None and not self.focus.then_rest

    def confirms(self, test: str) -> bool:
        """Whether a test that it was asked for is known to have run, and never failed."""
        return test not in self.named_at and any(test in result.confirmed for result in self.results)

    def told_of(self, cause: str) -> int:
        """The record that first told of this test's failure, of `HUNG`, or with "" of any other. Else 0."""
        return (
            self.silent_index
            if cause == HUNG
            else self.named_at.get(cause, 0)
            if cause
            else self.failed_index
        )

    def failed_like(self, other: "Build") -> bool:
        """Whether both failed the same test first, or both named none and failed after about as long."""
        one, another = self.failure, other.failure
        if not (one and another and one.cause == another.cause):
            return False
        sooner, later = sorted((one.seconds, another.seconds))
        return bool(one.cause) or later <= 2 * sooner + 1

    def sign_of(self, cause: str) -> tuple[float, int]:
        """After how many seconds that showed, and in which shard. Infinite if it has not."""
        symptoms = ((each.seconds, each.shard, each.test or HUNG) for each in self.symptoms)
        failed = (each for each in self.results if each.outcome != "passed")
        # A job may fail a test, and then hang.
        results = (
            (each.seconds, each.shard, sign)
            for each in failed
            for sign in (each.cause, each.test or each.cause)
        )
        alike = (
            each[:2] for each in (*symptoms, *results) if each[2] == cause or (not cause and each[2] != HUNG)
        )
        return min(alike, default=(math.inf, 0))

    @property
    def seconds(self) -> float:
        """How long the slowest of its shards that have ended took."""
        return max((result.seconds for result in self.results), default=0.0)

    @property
    def shard_numbers(self) -> Sequence[int]:
        """The shards that it runs. Each holds one worker."""
        planned = self.only or range(self.shards)
        return [each for each in planned if each not in self.skipped] if self.skipped else planned

    @property
    def owed_shards(self) -> tuple[tuple[str, int], ...]:
        """As in `PassesOwed`."""
        return ((self.job, self.failure.shard),) if self.is_scoped and self.failure else ()

    def runs_jobs_of(self, other: "Build") -> bool:
        """Whether it skips none that the other runs. One that has yet to be scoped asks for nothing."""
        if not self.skipped or not (other.is_scoped or other.started_index):
            return True
        return self.job == other.job and {*self.skipped} <= {*other.skipped}

    @property
    def first_started_at(self) -> float | None:
        return self.lost_shards[0].started_at if self.lost_shards else self.started_at

    @property
    def died_on(self) -> set[str]:
        """The machines on which a worker went away under it with no notice."""
        return {lost.seat.machine for lost in self.lost_shards if lost.died} | {
            *filter(None, [self.lost_machine])
        }

    @property
    def began_at(self) -> float | None:
        """Since when all of its jobs have been running."""
        if not self.began:
            return self.started_at
        times = [at for at in self.began.values() if at is not None]
        return max(times) if len(times) == len(self.began) else None

    @property
    def unfinished(self) -> int:
        """How many of its shards have no result."""
        return len(self.shard_numbers) - len(self.results)

    def seat(self, shard: int) -> Seat:
        return self.seats[self.shard_numbers.index(shard)]

    @property
    def failure(self) -> ShardResult | None:
        """The first shard that did not pass."""
        for result in self.results:
            if result.outcome != "passed":
                return result
        return None


class Step(Struct, frozen=True, gc=False):
    """One commit of a landing: the build that passed, and the changes that land on that pass."""

    build: int
    tree: str
    changes: tuple[int, ...]

    def note_for(self, change: int) -> str:
        return "" if change == self.changes[-1] else f"carried by the pass of change {self.changes[-1]}"


class Rejection(Struct, frozen=True, gc=False):
    """A verdict that counts only if its push happens. The record `Rejected` explains the fields."""

    change: int
    build: int
    control: int | None = None
    note: str = ""
    first_failure: int | None = None
    last_control: int | None = None
    second_failure: int | None = None
    whole_results: bool = False
    is_pending: bool = False
    failures: tuple[int, ...] = ()
    controls: tuple[int, ...] = ()

    @property
    def changes(self) -> tuple[int, ...]:
        return (self.change,)


class Sequel(Struct, frozen=True, gc=False):
    """Changes that fail on what has landed ahead of them in a push, and the landing that follows, if any."""

    rejections: tuple[Rejection, ...]
    steps: tuple[Step, ...] = ()


class Landing(Struct, frozen=True, omit_defaults=True, gc=False):
    """The intent to push. `id` is unique across epochs, and the fence names it if the push happened."""

    id: str
    base: str
    # Empty only if the host refuses the first change. Git checks the lease on main only if main moves, so
    # a sequel then has a step.
    steps: tuple[Step, ...]
    sequels: tuple[Sequel, ...] = ()

    @property
    def parts(self) -> list[Step | Rejection]:
        """In the queue's order."""
        return [*self.steps, *(part for each in self.sequels for part in each.rejections + each.steps)]

    @property
    def all_steps(self) -> list[Step]:
        return [part for part in self.parts if isinstance(part, Step)]

    @property
    def lone_step(self) -> Step | None:
        """Set if the push ends with its first commit, and so can't be made smaller by leaving parts out."""
        return first if (first := self.all_steps[0]) == self.parts[-1] else None

    @property
    def changes(self) -> list[int]:
        """All that it ends."""
        return [id for part in self.parts for id in part.changes]


class Confirmed(Struct, frozen=True, gc=False):
    """The sequels of a push that has happened, with one commit for each of their steps."""

    landing: str
    sequels: tuple[Sequel, ...]
    commits: tuple[str, ...]
    last_change: int


class Ending(Struct, frozen=True, omit_defaults=True):
    """An ended change and its deciding build, as the origin keeps them for a restore."""

    change: Change
    build: Build | None = None
    # What the build takes from its candidate. The changes ahead are runs of ids, as first and last.
    tree: str | None = None
    conflicts: tuple[str, ...] = ()
    ahead_runs: tuple[tuple[int, int], ...] = ()
