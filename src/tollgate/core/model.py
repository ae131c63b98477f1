"""The things that the gate keeps track of.

Candidates form a tree whose root is main. With A, B and C queued and B a suspect:

    main ── A ─┬─ B          B's own build decides B, once A has landed
               └─ C          C is built on what is expected to land

Each candidate is merged once, and a build is one attempt to test one candidate. A landing moves the
root down the tree. Whatever hangs off the path that it took is void.
"""

from collections.abc import Sequence
from functools import reduce
from typing import Literal

from msgspec import Struct, field

from tollgate.base.config import Job
from tollgate.core.ci_runs import CiRun
from tollgate.core.quarantine.model import Listing, Withheld

ChangeState = Literal["queued", "merged", "failed", "withdrawn"]
# Only a chain build can land or fail a change. A scout is a hint for the policy. A build of the kind `main`
# has no change of its own: it tests main, or is a control.
BuildKind = Literal["chain", "scout", "main"]
# A purpose says why a build was planned. A policy plans those for the queue and for the search for a fix, and
# the core plans the rest.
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
    # These two are only for the run of a side build, which is never among the state's builds.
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

# So many symptoms are kept of one shard.
MAX_SYMPTOMS = 20
# A job is asked for at most so many tests by name.
MAX_NAMED_TESTS = 10
# The reverts of a change are found by their keys.
REVERT_KEY_PREFIX = "tollgate-revert-"
# This stands in for the name of a failed test, if the job hung.
HUNG = "(a timeout)"
# A build that the whole queue waits for has this priority.
FIRST = -(10**9)

# These bounds let whatever is stored fit in any record or row.
MOST_KEYS = 1000
# A change with so many paths may have more.
MOST_PATHS = 100
# Each fence lists the commits that were forced off main.
MOST_FORCED_OFF = 300
# A rewritten history loses every merge.
MOST_OFF_MAIN = 5000
MOST_PAUSES = 50
# Each fence lists the quarantined tests too, and each shard is sent their names.
MOST_QUARANTINED = 500
# This counts steps and rejections together.
MAX_PARTS_PER_PUSH = 500

# A change that fails half of its runs passes so often in a row under once in 100.
MOST_PASSES = 7
MOST_SHARDS = 32


class PassesOwed(Struct, frozen=True, omit_defaults=True, gc=False):
    """What a commit's failures leave to its next approval, so that a retry is no new lottery."""

    passes: int = 0
    # If all of those failures were timeouts, this is the longest. If the same shards take longer to pass,
    # none of them hung.
    stopped_after: float = 0.0
    # Each shard that failed has its `ShardResult.place` here. The passes must run those jobs.
    failed_in: tuple[tuple[str, int], ...] = ()
    # Release 0.7.0 noted the digest of all jobs and the shard's number in place of that, if jobs had `paths`.
    shards: tuple[tuple[str, int], ...] = ()

    def plus(self, other: "PassesOwed") -> "PassesOwed":
        parts = [each for each in (self, other) if each.passes]
        limits = [each.stopped_after for each in parts]
        stopped_after = max(limits, default=0.0) if all(limits) else 0.0
        shards = tuple(dict.fromkeys(shard for each in parts for shard in each.shards))[-MOST_SHARDS:]
        failed_in = tuple(dict.fromkeys(place for each in parts for place in each.failed_in))[-MOST_SHARDS:]
        return PassesOwed(min(self.passes + other.passes, MOST_PASSES), stopped_after, failed_in, shards)

    def given(self, passed: Sequence["ShardResult"]) -> int:
        """How many are owed once the shards of whole builds have passed with these results."""
        slower = {each.place for each in passed if 0 < self.stopped_after < each.seconds}
        return 0 if slower and slower.issuperset(self.failed_in) else self.passes


NOTHING_OWED = PassesOwed()


class Pause(Struct, frozen=True, omit_defaults=True, gc=False):
    """One reason not to merge."""

    kind: PauseKind
    # These are the particulars to show, such as an admin's reason or the host's message.
    detail: str = ""
    # This is set if the pause is about one change.
    change: int | None = None
    by: str = ""
    # A pause that waits for an admin has the index of the event that began it, and that event's time.
    id: int = 0
    since: float | None = None
    # An admin may set a pause in advance, or have it end by itself.
    start: float | None = None
    until: float | None = None
    # The key of the admin's request makes that safe to repeat.
    key: str = ""


class Membership(Struct, frozen=True, omit_defaults=True, gc=False):
    """The class that an approval was found to be in. It never changes."""

    name: str
    # The approval takes this person's turns. That is its pull request's author, or else its approver.
    owner: str
    # It was admitted under this cap. That is 0 for a revert or a change that returns, which are never held.
    cap: int = 0


class Waiver(Struct, frozen=True, gc=False):
    """An admin's word that an edit of the jobs need not pass main's."""

    by: str
    reason: str
    # This is the digest of the jobs that main had then. No others are waived.
    jobs: str


class Approval(Struct, kw_only=True, omit_defaults=True, gc=False):
    """The facts of a request to merge one commit. Ids rise in order of acknowledgement."""

    id: int
    commit: str
    key: str
    author: str = ""
    # This is the address of the commit's author, whoever `author` names. Old approvals lack it.
    author_address: str | None = None
    title: str = ""
    # It says whether the approver gave the title, or it is the commit's own. Old approvals don't say.
    title_given: bool | None = None
    ref: str | None = None
    after: int | None = None
    # These are the commits between main and `commit`, newest first. The list never grows.
    covers: tuple[str, ...] = ()
    # These are the changed paths, or a sample of them across directories if there are many.
    paths: tuple[str, ...] = ()
    # If it is on top of a parent, these are the paths in which it differs from that.
    own_paths: tuple[str, ...] = ()
    # These changes must land first, and have not. One that has failed stays here for good.
    needs: tuple[int, ...] = ()
    # The approver is named by a token's name, or by a login on the forge.
    by: str = ""
    # The change is held to the rules of this pull request.
    pull: int | None = None
    # This time is by the forge's clock, since a later /cancel there withdraws the change.
    asked_at: float | None = None
    # This names its work, and is empty if nothing does. Old approvals lack it. See `appeals.work`.
    work: str | None = None
    # A person has retried an earlier change of its commit.
    is_retry: bool = False
    # The gate itself has queued it in place of this change.
    retry_of: int | None = None
    # If nobody asked for it anew, it rests on the request that had this key, and that queued this change.
    first_key: str = ""
    first_change: int = 0
    # The gate has queued an earlier change of this commit in that way, and does so only once.
    has_returned_before: bool = False
    # It owes these passes for the failures of this commit's earlier approvals.
    inherited: PassesOwed = NOTHING_OWED
    member: Membership | None = None


class Advice(Struct, frozen=True, gc=False):
    """How a job with `voting = false` has fared with a change."""

    job: str
    # This is the id of the job's side build.
    side: int
    state: BuildState
    # Once the job has started, these name the build that has its log, and its first shard that failed.
    build: int | None = None
    shard: int = 0
    tests: tuple[str, ...] = ()
    # The note says why the job has no result, or that it ran out of time.
    note: str = ""


class Change(Approval, kw_only=True):
    """An approval, and all that has become of it."""

    approved_at: float
    # The queue is sorted by this. Only a promotion makes it differ from the id.
    place: int
    urgent: bool = False
    # It is urgent only for as long as it is the parent of an urgent change that an admin named.
    taken_along: bool = False
    other_keys: tuple[str, ...] = ()
    # These people approved the commit too, while it was queued.
    also_by: tuple[str, ...] = ()
    state: ChangeState = "queued"
    ended_at: float | None = None
    # The approvals from this id on came after its ending. It is 0 if that is not known.
    next_change: int = 0
    # This is the deciding build: the pass that landed the change, or the failure that failed it.
    build: int | None = None
    # If the change failed its tests, this control passed without it. `Rejected` says when.
    control: int | None = None
    reason: Reason | None = None
    merged_as: str | None = None
    # If it did not merge, its own failures leave these passes to the next approval of its commit.
    owed: PassesOwed = NOTHING_OWED
    # It owes these for its failures on trees that a promotion or a push from outside has voided.
    owed_by_tree: dict[str, PassesOwed] = field(default_factory=dict)
    # This is the oldest base on which it had failed when a promotion voided that build. See `diffs`.
    kept_base: "Base | None" = None
    # Its tree may have failed, on a base that a restore or an edit of the server's file has lost.
    has_lost_base: bool = False
    # If it did not merge, these commits of `covers` landed while it was queued.
    landed_meanwhile: tuple[str, ...] = ()
    # The note says in words how it ended.
    note: str = ""
    # Its failure is due to these other changes. The evidence is in sentences, for its author.
    because_of: tuple[int, ...] = ()
    evidence: tuple[str, ...] = ()
    # Main was at this commit when the change failed.
    failed_on: str = ""
    # The search for a partner notes a pass of the commit alone, its finding in words, and whether it is over.
    passed_alone: int | None = None
    finding: str = ""
    searched: bool = False
    # A verdict on tests is pending until its full proof is complete. So is one for a parent that is pending.
    confirmation: Confirmation = "confirmed"
    # Its verdict came before the full proof. Once that is complete, `upheld_by` has its four steps.
    failed_early: bool = False
    upheld_by: tuple[int, ...] = ()
    # This says why that proof can't be completed. The verdict is then overturned, though the tree has not
    # passed.
    lapsed: str = ""
    # Any other verdict is overturned by these passes of its tree.
    overturned_by: tuple[int, ...] = ()
    # The gate has queued this change in its place, or else `no_return` says why it will not.
    retried_as: int | None = None
    no_return: str = ""
    # This later approval took its place. If that has its commit too, its children follow that one.
    replaced_by: int | None = None
    is_in_replacement: bool = False
    # It has left the queue only for a pending check, of its own pull request or of its parents'.
    left_for_check: bool = False
    # It was withdrawn after it had left the queue, while it might have returned.
    is_called_off: bool = False
    called_off_at: float | None = None
    promoted_by: str = ""
    withdrawn_by: str = ""
    waiver: Waiver | None = None
    advice: tuple[Advice, ...] = ()
    # These builds and candidates have it as their last change.
    builds: list[int] = field(default_factory=list)
    candidates: list[int] = field(default_factory=list)

    @property
    def is_taken_back(self) -> bool:
        """Whether it was withdrawn for good, before its verdict or after."""
        is_final = not self.left_for_check or bool(self.no_return)
        return self.is_called_off or (self.state == "withdrawn" and is_final)

    @property
    def is_queued(self) -> bool:
        return self.state == "queued"

    @property
    def has_merged(self) -> bool:
        return self.state == "merged"

    def owed_besides(self, tree: str | None) -> PassesOwed:
        """The passes that it owes for earlier approvals, and for its other trees.

        The failures of this tree are counted from its builds instead.
        """
        others = (owed for each, owed in self.owed_by_tree.items() if each != tree)
        return reduce(PassesOwed.plus, others, self.inherited)

    @property
    def handed_on(self) -> PassesOwed:
        """What the next approval of its commit inherits."""
        return NOTHING_OWED if self.state == "merged" else self.inherited.plus(self.owed)


# A change gets this note if it was bound to fail for its parent, and a retry withdrew it to queue it again.
REPLACED_BY_RETRY = "its parent was retried, so its commit has to be queued behind that"


def fell_with_parent(change: Change) -> bool:
    return (change.reason == "parent" and not change.is_called_off) or change.note == REPLACED_BY_RETRY


_LOWER_CASE = {code: chr(code).lower() for code in range(ord("A"), ord("Z") + 1)}


def caseless(name: str) -> str:
    """Not `str.lower`, which turns the Kelvin sign into k, and so one person's address into another's."""
    return name.translate(_LOWER_CASE)


def approvers_of(change: Change) -> set[str]:
    return set(map(caseless, (change.by, *change.also_by)))


def owners_on_record(change: Change) -> set[str]:
    # Unless it is an address, the author is a display name, which may be another person's id.
    authors = change.author_address, change.author if "@" in change.author else None
    return approvers_of(change) | {caseless(each) for each in authors if each}


class LandedWork(Struct, frozen=True, gc=False):
    """A change in main's history, or a commit that was pushed from outside."""

    change: int | None
    commit: str
    # Main was at these commits before and after its landing. The changes that one pass carried share them.
    before: str
    after: str


class Probe(Struct, frozen=True, omit_defaults=True, gc=False):
    """How to merge a failed change onto an earlier main, for the search for its partner or for its appeal."""

    point: int
    # The change is merged onto this commit of main, after the `carried` commits of the next landing.
    onto: str
    carried: tuple[str, ...] = ()
    # The build runs this commit's tests too, though its tree lacks that commit.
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
    # It has no tree until it has been merged.
    tree: str | None = None
    # This says why it can't be merged, and the next two which paths and changes conflict. One that the host
    # has refused keeps its tree.
    broken: Literal["conflict", "parent", "refused", "jobs_file"] | None = None
    conflicts: tuple[str, ...] = ()
    rivals: tuple[int, ...] = ()
    # The records `Conflicted` and `Refused` give this note.
    note: str = ""
    # This says why it can no longer become main, or decide anything. It is empty while it can.
    void: str = ""
    # It was main, or was carried into it.
    landed: bool = False
    # If this is set, it is merged that way and not on top of its parent. It is then void from the start.
    probe: Probe | None = None
    # Each change's id maps to the candidate that adds that change to this one.
    children: dict[int, int] = field(default_factory=dict)
    # So many candidates have it as their parent. A void child may have lost its place in `children`.
    branches: int = 0
    # Its builds get so many times the learnt limit for hangs.
    patience: int = 1
    # Under `repo.jobs_file`, this is the digest of the jobs in its tree. It is a guess until the merge.
    jobs: str = ""
    # If its change edits the jobs, it must pass its parent's too, unless an admin waives them. See
    # `job_edits`.
    replaces: str = ""
    is_waived: bool = False
    builds: list[int] = field(default_factory=list)


class Focus(Struct, frozen=True, omit_defaults=True, gc=False):
    """Asks a job for only these tests, which makes a *short run*, or for these first. It may ignore that."""

    tests: tuple[str, ...]
    then_rest: bool = False


class LabelLimit(Struct, frozen=True, gc=False):
    """What is left of a pool if its jobs need labels."""

    # So many workers can run some job.
    workers: int
    # So many whole builds can run at once.
    builds: int
    # If none can, this says in words what is lacking.
    shortage: str
    # This is set if several gates share the pool, and this gate's part is less than all.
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
    # The worker verified that it ran this tree.
    tree: str
    outcome: Outcome
    # The job ran for so long, by the worker's monotonic clock.
    seconds: float
    test: str | None = None
    # A shard that did not pass keeps the end of its log.
    excerpt: str = ""
    # A pass notes its longest stretch without output, in seconds. A job that was stopped as hung notes its
    # last.
    silence: float | None = None
    # The job was asked for these tests by name, and says that it ran them and saw them pass.
    confirmed: tuple[str, ...] = ()
    # These are the `Job.identity`, and the shard's number within that job. A team's own CI gives neither.
    job: str = ""
    job_shard: int = 0
    # Release 0.7.0 gave neither too. Its timeouts list all shards of their job instead.
    job_shards: tuple[int, ...] = ()
    # If a later leader found the job still running, this is that leader's epoch.
    greeted_by: int = 0
    # The job saw these quarantined tests pass, and these fail. Each is a place in the list that it was given.
    quarantined_passes: tuple[int, ...] = ()
    quarantined_failures: tuple[int, ...] = ()

    @property
    def job_name(self) -> str:
        return self.job.rpartition("@")[0]

    @property
    def place(self) -> tuple[str, int]:
        """Its job's name and its number there, which no edit of another job, or of a limit, changes."""
        return self.job_name, self.job_shard

    @property
    def cause(self) -> str:
        """The test that failed, which is "" if the job named none, or else `HUNG`."""
        return HUNG if self.outcome == "timeout" else self.test or ""


class Symptom(Struct, frozen=True, gc=False):
    """A sign of trouble in a shard that is still running. It is a hint: only the shard's result decides."""

    shard: int
    # The job had run for so long, by the worker's monotonic clock.
    seconds: float
    # The job reported this test as failed. With None, the job has instead been silent for unusually long.
    test: str | None


_LIVE = frozenset({"waiting", "running"})


class Build(Struct, kw_only=True, omit_defaults=True, gc=False):
    """One attempt to test one candidate."""

    id: int
    kind: BuildKind
    candidate: int
    change: int | None
    # Its job compares the tree with this commit of main, which has that depth. See `diffs`.
    base: str
    base_depth: int
    job: str
    # The job definitions have so many shards in all.
    shards: int
    # If it leaves any shard or test out, it runs these shards, in order. So a short run always has them.
    only: tuple[int, ...] = ()
    # Once it `is_scoped`, it skips these shards, since its diff does not call for them. See `scopes`.
    skipped: tuple[int, ...] = ()
    is_scoped: bool = False
    focus: Focus | None = None
    # If this is set, its first failed shard stops the others.
    fail_fast: bool = True
    # A lower one is served first.
    priority: int = 0
    why: str = ""
    purpose: Purpose = "queue"
    # Some builds of an appeal run as a build of main does, with caches of results off.
    is_uncached: bool = False
    # It was running when its suspect failed, and goes on for the proof of that pending verdict.
    is_kept: bool = False
    # It has this version of the list of quarantined tests, but for those that are withheld. See `quarantine`.
    quarantine: str = ""
    withheld: tuple[Withheld, ...] = ()
    # A control runs the tests of this change.
    subject: int | None = None
    # If its purpose is `other_jobs`, it is the companion of this chain build, which can't pass without it.
    beside: int | None = None
    # The chain build notes here that a test may have failed in its companion.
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
    # It is this try at its tree, counted from 1. That is 0 until the tree is known.
    attempt: int = 0
    # The last of its shards was started then, so a shard that is moved puts this off.
    started_at: float | None = None
    # Proofs go by the index of the record that started it, since no clock can upset that order.
    started_index: int = 0
    # It has one seat for each of `shard_numbers`.
    seats: tuple[Seat, ...] = ()
    # This is set if it was started on a team's own CI.
    ci: CiRun | None = None
    lost_shards: tuple[LostShard, ...] = ()
    # Each shard whose job was slow to begin has the time at which it did, or None while it is preparing.
    began: dict[int, float | None] = field(default_factory=dict)
    results: list[ShardResult] = field(default_factory=list)
    symptoms: list[Symptom] = field(default_factory=list)
    # Each test that it has named as failed maps to the index of the record that first did.
    named_at: dict[str, int] = field(default_factory=dict)
    # These are the first records to tell of a failure other than a timeout, and of a long silence or a
    # timeout.
    failed_index: int = 0
    silent_index: int = 0
    ended_at: float | None = None
    ended_index: int = 0
    # It was planned and ended by the clocks of the leaders of these epochs. Each is 0 if that is not known.
    planned_in: int = 0
    ended_in: int = 0
    reason: Reason | None = None
    # The note says why it was cancelled or lost, or could not be merged.
    note: str = ""
    # This machine went away under it.
    lost_machine: str | None = None
    # This machine could not check its tree out, or its job destroyed its own run there.
    aborted_on: str | None = None
    # It was lost to an error that may hide a failure, as when a job fails beside a full disk.
    by_error: bool = False
    # So many machines had by then aborted this tree, and gone on to pass another.
    proven_machines: int = field(default=0, name="witnesses")

    @property
    def live(self) -> bool:
        return self.state in _LIVE

    @property
    def may_pass(self) -> bool:
        return self.state in _LIVE and not (self.results and self.failure)

    @property
    def has_failed_a_test(self) -> bool:
        """Whether a test has failed in it, though it may not have ended."""
        return self.failure is not None or any(symptom.test for symptom in self.symptoms)

    @property
    def may_have_failed(self) -> bool:
        """Whether a test has failed in it, or may be what broke it off."""
        return (
            self.has_failed_a_test or bool(self.aborted_on) or self.by_error or self.companion_may_have_failed
        )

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
        """Whether it builds a change that has failed, and so gives its workers up to any other build."""
        return self.purpose == "partner" or self.is_of_appeal

    @property
    def is_side_build(self) -> bool:
        """Whether it is the run of a side build."""
        return self.purpose in ("try", "advice")

    @property
    def is_of_appeal(self) -> bool:
        """Whether it tests a verdict again: on the failed tree, or as a control on the main of that time."""
        return self.purpose in ("rebuild", "proof", "proof_control")

    @property
    def job_kind(self) -> BuildKind:
        """The kind that its job is told."""
        if self.is_of_appeal:
            return "main" if self.is_uncached else "chain"
        return "chain" if self.beside else self.kind

    @property
    def is_of_ladder(self) -> bool:
        """Whether release 0.5.0 or 0.6.0 planned it for a kind of proof that is gone."""
        return self.purpose in ("ladder", "sentry")

    @property
    def is_short(self) -> bool:
        return self.focus is not None and not self.focus.then_rest

    def confirms(self, test: str) -> bool:
        """Whether a test that it was asked for is known to have run, and never failed."""
        return test not in self.named_at and any(test in result.confirmed for result in self.results)

    def told_of(self, cause: str) -> int:
        """The index of the record that first told of that cause of failure, or 0 if none has.

        The cause is a test, `HUNG`, or "" for any failure but a timeout.
        """
        if cause == HUNG:
            return self.silent_index
        return self.named_at.get(cause, 0) if cause else self.failed_index

    def failed_like(self, other: "Build") -> bool:
        """Whether both failed the same test first, or both named none and failed after about as long."""
        one, another = self.failure, other.failure
        if not (one and another and one.cause == another.cause):
            return False
        sooner, later = sorted((one.seconds, another.seconds))
        return bool(one.cause) or later <= 2 * sooner + 1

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
    def failed_in(self) -> tuple[tuple[str, int], ...]:
        """This and the next two say of its failure what the fields of `PassesOwed` do."""
        return (self.failure.place,) if self.failure and self.failure.job else ()

    @property
    def owed_shards(self) -> tuple[tuple[str, int], ...]:
        failure = self.failure
        return ((self.job, failure.shard),) if self.is_scoped and failure and not failure.job else ()

    @property
    def stopped_after(self) -> float:
        stopped = (each for each in self.results if each.outcome != "passed" or not each.job)
        return max((each.seconds for each in stopped), default=0.0)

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
    """A verdict that is yet to be recorded. In a landing, it counts only if that push happens.

    The record `Rejected` explains the fields.
    """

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
    # There are no steps only if the host refuses the first change. Git checks the lease on main only if main
    # moves, so a sequel then has a step.
    steps: tuple[Step, ...]
    sequels: tuple[Sequel, ...] = ()

    @property
    def parts(self) -> list[Step | Rejection]:
        """Its steps and its rejections, in the queue's order."""
        return [*self.steps, *(part for each in self.sequels for part in each.rejections + each.steps)]

    @property
    def all_steps(self) -> list[Step]:
        return [part for part in self.parts if isinstance(part, Step)]

    @property
    def lone_step(self) -> Step | None:
        """Its first step, if the push ends with that, and so can't be made smaller by leaving parts out."""
        return first if (first := self.all_steps[0]) == self.parts[-1] else None

    @property
    def changes(self) -> list[int]:
        """All the changes that it ends."""
        return [id for part in self.parts for id in part.changes]


class ConfirmedPush(Struct, frozen=True, gc=False):
    """The sequels of a push that has happened, with one commit for each of their steps."""

    landing: str
    sequels: tuple[Sequel, ...]
    commits: tuple[str, ...]
    last_change: int


class OpenAppeal(Struct, frozen=True, omit_defaults=True, gc=False):
    """The fields of an `Appeal` that its verdict does not tell, and that its builds can't find out again."""

    control_job: str = ""
    patience: int = 1
    parents: dict[int, int | None] = {}
    approved_again_as: int | None = None


class Aftermath(Struct, frozen=True, omit_defaults=True, gc=False):
    """The fields of a `Change` that its appeal may yet set. See `appeals.aftermath`."""

    confirmation: Confirmation = "confirmed"
    failed_early: bool = False
    upheld_by: tuple[int, ...] = ()
    lapsed: str = ""
    overturned_by: tuple[int, ...] = ()
    retried_as: int | None = None
    no_return: str = ""
    replaced_by: int | None = None
    is_in_replacement: bool = False
    is_called_off: bool = False
    called_off_at: float | None = None
    withdrawn_by: str = ""
    # It is None once the appeal has closed, or if there never was one.
    appeal: OpenAppeal | None = None


class Ending(Struct, frozen=True, omit_defaults=True):
    """An ended change and its deciding build, as the origin keeps them for a restore."""

    change: Change
    build: Build | None = None
    # The build takes these from its candidate. The changes ahead are runs of ids, each a first and a last.
    tree: str | None = None
    conflicts: tuple[str, ...] = ()
    ahead_runs: tuple[tuple[int, int], ...] = ()
    # A change that merged has none, and nor has an ending from before format 8.
    aftermath: Aftermath | None = None
    # While its appeal is open, this is the quarantine list of its deciding build.
    listing: Listing = {}
    # It has kept these changes from ever returning, which were still queued. Their pins don't tell of that.
    barred: dict[int, Aftermath] = {}
