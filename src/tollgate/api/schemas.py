"""The bodies of the API's requests and replies. Times are Unix seconds."""

from datetime import datetime
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field

from tollgate.api.quarantine import QuarantinedView, QuarantineView
from tollgate.base.config import JobLimits, WebhookEvent
from tollgate.base.errors import form
from tollgate.core.ci_runs import CiRun
from tollgate.core.classes.held_since import PATTERN as HELD_SINCE
from tollgate.core.explain import id_lists
from tollgate.core.model import (
    Advice,
    BuildKind,
    BuildState,
    ChangeState,
    Confirmation,
    Outcome,
    Pause,
    PauseKind,
    Purpose,
    Reason,
)
from tollgate.core.progress.trend import Period
from tollgate.core.quarantine.model import Withheld

MOST_RETRIED = 1000
REPORTED_STATES = ["running", "passed", "failed", "error"]

Text = Annotated[str, Meta(max_length=1000)]
Ref = Annotated[str, Meta(max_length=256, pattern=r"^(?!-)[^\x00-\x20\x7f]*$(?!\n)")]
HeldSince = Annotated[str, Meta(pattern=HELD_SINCE, description="From the 429 that held it.")]
LAST_MOMENT = 2**33
Moment = Annotated[
    float | Annotated[datetime, Meta(tz=True)], Meta(description="Unix seconds, or RFC 3339 with a zone.")
]
# Only a suspect is ever `failing`.
Phase = Literal["waiting", "scouting", "building", "passed", "failing", "landing"]
Direction = Literal["growing", "steady", "shrinking"]
# Where a sign-in provider sends people back to.
SIGN_IN_PATH = "/sign-in"
# The notice whose end `tollgate up` waits for.
READING_FORGE = "the leader is reading the pull requests"
# In place of a name, for the changes that no class matches.
NO_CLASS = "(no class)"


class Request(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class ApprovalRequest(Request, frozen=True):
    commit: Annotated[str, Meta(max_length=64, description="The full id of a commit that is on the origin.")]
    key: Annotated[str, Meta(min_length=1, max_length=256, description="Makes the request safe to repeat.")]
    author: Annotated[str, Meta(max_length=256)] | None = None
    title: Text | None = None
    ref: Annotated[Ref, Meta(description="Where the commit came from. Only shown.")] | None = None
    after: Annotated[int, Meta(ge=1, lt=2**53, description="A change that must land first.")] | None = None
    held_since: HeldSince | None = None


class RetryRequest(Request, frozen=True):
    changes: Annotated[
        list[Annotated[int, Meta(ge=1, lt=2**53)]], Meta(min_length=1, max_length=MOST_RETRIED)
    ]
    key: Annotated[str, Meta(min_length=1, max_length=128, description="Makes the request safe to repeat.")]
    alone: Annotated[bool, Meta(description="Leave out the changes that failed because these did.")] = False
    replace_queued: Annotated[
        bool,
        Meta(description="Also withdraw and retry the queued changes that would fail because of these."),
    ] = False
    held_since: HeldSince | None = None


class RevertRequest(Request, frozen=True):
    replaces: (
        Annotated[int, Meta(ge=1, lt=2**53, description="The change's last revert, if that has ended.")]
        | None
    ) = None


class PromoteRequest(Request, frozen=True):
    urgent: Annotated[bool, Meta(description="Let it land even while an admin has paused merging.")] = False


class WaiveRequest(Request, frozen=True):
    reason: Annotated[str, Meta(max_length=1000), form(r"^\s*\S", "the reason, in words")]


class PauseRequest(Request, frozen=True):
    reason: Text = ""
    start: Moment | None = field(default=None, name="from")
    until: Moment | None = None
    key: Annotated[str, Meta(max_length=128, description="Keeps it apart from a pause that is alike.")] = ""

    @property
    def times(self) -> tuple[float | None, float | None]:
        start, until = (at.timestamp() if isinstance(at, datetime) else at for at in (self.start, self.until))
        return start, until

    def __post_init__(self) -> None:
        start, until = self.times
        if not all(at is None or 0 <= at < LAST_MOMENT for at in self.times):
            raise ValueError("a pause's times must be between the years 1970 and 2240")
        if start is not None and until is not None and until <= start:
            raise ValueError("a pause must end after it begins")


class ResumeRequest(Request, frozen=True):
    pause: Annotated[int, Meta(ge=1, lt=2**53, description="An id from the status's `pauses`.")] | None = None
    all: Annotated[bool, Meta(description="End every pause that waits for an admin.")] = False
    confirm: Annotated[
        Text,
        Meta(
            pattern=id_lists.PATTERN,
            description="The changes that may land though a restore found no trace of them, such as `3,7-9`.",
        ),
    ] = ""

    def __post_init__(self) -> None:
        if self.all and self.pause:
            raise ValueError("give `pause` or `all`, not both")


class CheckReport(Request, frozen=True):
    commit: Annotated[str, Meta(description="The full id of the commit that was tested.")]
    name: Annotated[str, Meta(max_length=255, description="One of `ci.checks`.")]
    state: Annotated[str, Meta(extra_json_schema={"enum": REPORTED_STATES})]
    url: Annotated[str, Meta(description="The run's page. Only an http or https link is kept.")] | None = None
    tests: Annotated[list[str], Meta(description="Tests that have failed. The first 20 count.")] | None = None
    run: Annotated[str, Meta(max_length=255, description="New for each job and each rerun.")] | None = None

    def __post_init__(self) -> None:
        if len(self.commit) != 40:
            raise ValueError("`commit` must be a full id of 40 digits, as from `git rev-parse HEAD`")
        if self.state not in REPORTED_STATES:
            raise ValueError(f"`state` must be one of {', '.join(REPORTED_STATES)}")


# A field of the refusal of a sign-in, with the provider's own code for it.
PROVIDERS_ERROR = "provider_error"
# A provider gives these if the client or the person may not have `offline_access`. The second is Keycloak's.
OFFLINE_REFUSALS = ("invalid_scope", "not_allowed")


class SignInRequest(Request, frozen=True):
    redirect_uri: Text
    # Where a command waits for the provider's answer, on the browser's own machine.
    port: Annotated[int, Meta(ge=1024, lt=2**16)] | None = None
    # Whether to ask for the scope `offline_access`, if the gate would.
    offline: bool = True


class SignInStart(Struct, kw_only=True):
    # The provider's page. Its answer must repeat `state`.
    url: str
    state: str
    verifier: str


class SessionRequest(Request, frozen=True):
    code: str
    redirect_uri: Text
    verifier: Text


class SignInWays(Struct):
    oidc: bool


class Me(Struct, kw_only=True):
    name: str
    right: str


class Session(Me, kw_only=True):
    token: str
    expires_at: float
    # The coordinators, which all take the token.
    api: list[str]


class JobsFileView(Struct):
    path: str
    # The names of those that main has. There are none while its file is missing or invalid.
    jobs: list[str]
    limits: JobLimits
    # Those of them that have `voting = false`.
    not_voting: list[str] = []


class Actions(Struct):
    actions: list[Literal["withdraw", "retry", "promote", "waive"]]


class CheckReceipt(Struct, kw_only=True):
    build: int | None
    # False if the build had already ended, so that the CI may stop it.
    counted: bool


class ChangeView(Struct, kw_only=True):
    id: int
    seq: int
    commit: str
    key: str
    author: str
    title: str
    ref: str | None
    after: int | None
    covers: tuple[str, ...]
    state: ChangeState
    urgent: bool
    approved_at: float
    ended_at: float | None
    # The deciding build.
    build: int | None
    reason: Reason | None
    merged_as: str | None
    # How it ended, in words.
    note: str
    # The whole ending in one sentence, which names the changes in `because_of`. Empty while it is queued.
    verdict: str = ""
    # The other changes that its failure is due to. A partner may be found some time after the verdict.
    because_of: tuple[int, ...] = ()
    # It failed its tests, but its commit has since passed without what landed after it forked.
    passes_alone: bool = False
    # While this holds, the gate looks for its partner, and those two may change.
    searching: bool = False
    # Why it failed, or is expected to, in sentences.
    evidence: tuple[str, ...] = ()
    # Null unless it failed by runs of its job. `pending` while the full proof is still running.
    confirmation: Confirmation | None = None
    # Its verdict is pending, or that of a change for which it failed. A script should go on waiting.
    awaits_proof: bool = False
    # Its verdict was pending at first. Then the failure, control, failure and control that confirmed it.
    failed_early: bool = False
    upheld_by: tuple[int, ...] = ()
    # The builds whose passes overturned its verdict. Or else why its proof could not be completed.
    overturned_by: tuple[int, ...] = ()
    lapsed: str = ""
    # It has left the queue only for a pending check, of its own pull request or of one beneath it.
    left_for_check: bool = False
    # It has ended, and the gate might yet queue it again. A withdrawal meanwhile makes it `called_off`.
    may_return: bool = False
    called_off: bool = False
    called_off_at: float | None = None
    # The change that the gate has queued in its place, or why it will not.
    retried_as: int | None = None
    no_return: str = ""
    # The change in whose place the gate has queued it.
    retry_of: int | None = None
    # If nobody asked for it anew, it rests on the request that had this key, and that queued this change.
    first_key: str = ""
    first_change: int = 0
    # The pull request whose rules it is held to.
    pull: int | None = None
    # When it was asked for, by the clock of that pull request's forge.
    asked_at: float | None = None
    approved_by: str = ""
    # The first of `[[classes]]` that matched it, when it was acknowledged.
    class_name: str | None = field(default=None, name="class")
    promoted_by: str = ""
    withdrawn_by: str = ""
    # The admin who lets it edit the jobs without passing main's, and why.
    waived_by: str = ""
    waived_because: str = ""
    # Its jobs with `voting = false`. Their results may come after the verdict.
    advice: tuple[Advice, ...] = ()
    # The rest is for a queued change. The front of the queue is position 1.
    position: int | None = None
    waiting_for: str | None = None
    phase: Phase | None = None
    # The latest chain build that could still decide it: its own, or else a later change's that holds it.
    current_build: int | None = None
    suspect: bool = False
    # Why no verdict can come for now.
    paused: str | None = None
    # As in `Status`.
    stalled: str | None = None
    # The likeliest time of the verdict, and a range that holds nine verdicts in ten.
    expected_at: float | None = None
    expected_from: float | None = None
    expected_by: float | None = None
    # When `current_build` started, and whether it has run well past the usual time.
    building_since: float | None = None
    overdue: bool = False

    @property
    def is_out(self) -> bool:
        """Whether it has left the queue without merging. It may still return."""
        return self.state in ("failed", "withdrawn")


class ShardView(Struct, kw_only=True):
    shard: int
    job: str
    worker: str
    machine: str
    # The worker that had it first, if that went away and it ran again alone.
    lost_worker: str | None = None
    outcome: Outcome | None = None
    seconds: float | None = None
    # The test that failed it, or else the first that it named, and all those on record.
    test: str | None = None
    tests: list[str] = []
    excerpt: str = ""


class BuildView(Struct, kw_only=True):
    id: int
    kind: BuildKind
    # A `partner` build puts a failed change on an earlier main, which `base` and `ahead` do not give.
    purpose: Purpose = "queue"
    # A `control` runs this change's tests without it.
    subject: int | None = None
    base: str
    ahead: list[int]
    change: int | None
    tree: str | None
    state: BuildState
    # The digest of the job definitions.
    job: str
    attempt: int
    # Why it was started, and why it was cancelled or lost.
    why: str
    note: str
    reason: Reason | None
    # The test that failed it, if the job says.
    test: str | None
    conflicts: tuple[str, ...]
    planned_at: float
    started_at: float | None
    ended_at: float | None
    shards: list[ShardView]
    # Those that it left out, since nothing that it tests touches their `paths`.
    skipped_jobs: list[str] = []
    # Its commit, branch and checks, if it ran on a team's own CI.
    ci: CiRun | None = None
    # The version of its list of quarantined tests. It excuses none whose file an unlanded change edits.
    quarantine: str = ""
    withheld: tuple[Withheld, ...] = ()


class HoldUpView(Struct, kw_only=True):
    """The first suspect in the queue that is still being decided."""

    change: int
    # The live builds that decide it.
    builds: list[int]
    expected_at: float | None
    summary: str


class Story(Struct, kw_only=True):
    held_up_by: HoldUpView | None = None
    change: ChangeView
    # Oldest first, with the deciding build even if it is a later change's.
    builds: list[BuildView]
    # The changes in its `because_of`.
    causes: list[ChangeView] = []
    # The same as the change's.
    evidence: list[str]
    # If it did not merge: the latest change of the same commit, if that is a later one.
    approved_again_as: int | None = None


class ChangePage(Struct, kw_only=True):
    changes: list[ChangeView]
    total: int
    # About how many old changes are left out, while this leader builds its index of the history.
    unindexed: int = 0


class Retried(Struct, kw_only=True):
    # The new changes, parents first.
    changes: list[ChangeView]
    # Why any others of the stack were refused, in sentences.
    skipped: list[str]


class Flake(Struct, kw_only=True):
    test: str
    # Whether it has both failed and passed on the same code. If not, it is only a guess.
    proven: bool
    # It failed so often on good code, in the `runs` builds that ended since its first flake.
    failures: int
    runs: int
    # How many of those were on a tree that also passed. In the others, all the changes went on to merge.
    same_tree_passed: int
    # The change under test when it first flaked. Null if it has flaked only on main alone.
    since_change: int | None
    first_build: int
    last_build: int
    first_at: float
    last_at: float
    # The builds that it failed or got cancelled, their worker time, and the delay to their changes.
    wasted_runs: int
    worker_seconds: float
    wait_seconds: float
    # Set while it is quarantined. Otherwise, whether it is among the `suggested`.
    quarantine: QuarantinedView | None = None
    suggested: bool = False


class Flakes(Struct, kw_only=True):
    # The proven ones first, and then the worst first.
    flakes: list[Flake]
    unindexed: int
    # The few that an admin may want to quarantine, by the waiting that they have cost.
    suggested: list[Flake] = []
    quarantine: QuarantineView | None = None


class WorkerTime(Struct, kw_only=True):
    total: float
    # Builds that decided a change, and did not hang.
    useful: float = 0.0
    scouts: float = 0.0
    # Other builds of changes: cancelled, lost, repeated or not needed.
    discarded: float = 0.0
    hung: float = 0.0
    # Builds of main alone.
    main: float = 0.0


class Usage(Struct, kw_only=True):
    # A project, a class, or a day in UTC.
    name: str
    merged: int
    failed: int
    # Of those, the verdicts that are not yet confirmed, and those that turned out wrong.
    pending: int = 0
    overturned: int = 0
    # From approval to verdict.
    wait_p50_seconds: float | None
    wait_p99_seconds: float | None
    wait_max_seconds: float | None
    worker_seconds: WorkerTime


class Delay(Struct, kw_only=True):
    cause: str
    summary: str
    # How many queued changes it has held up, for how long in all, and what share of their waiting that is.
    changes: int
    wait_seconds: float
    share: float


class Report(Struct, kw_only=True):
    # Worst first.
    slow_now: list[Delay]
    # Of the time that the ended changes waited, the share in which merging was paused.
    # Only the last 50 pauses that have ended count.
    paused_share: float = 0.0
    since: float
    total: Usage
    # Latest first.
    days: list[Usage]
    # Most worker time first.
    projects: list[Usage]
    more_projects: int
    # Likewise. Empty if no change of this time had a class.
    classes: list[Usage] = []
    unindexed: int


class Workers(Struct, kw_only=True):
    live: int = 0
    busy: int = 0


class MainFailure(Struct, kw_only=True):
    """A failed build of main alone."""

    build: int
    job: str
    shard: int
    test: str | None
    # The same in a sentence.
    summary: str


class Backlog(Struct, kw_only=True):
    """Where the queue is heading, by the last two run times."""

    direction: Direction
    approved_per_hour: float
    # Verdicts and withdrawals.
    ended_per_hour: float
    # When what is queued should have ended, or else when a backlog should be gone although approvals go on.
    # Null if they come too fast for that, and during a pause or a stall.
    clears_at: float | None
    # The same in sentences.
    summary: str


class PauseView(Struct):
    """A pause that an admin can end."""

    id: int
    kind: PauseKind
    reason: str
    by: str
    # When it began or will begin. Null if that was before release 0.5.0.
    since: float | None
    # When it ends by itself.
    until: float | None = None
    in_force: bool = True

    @staticmethod
    def of(pause: Pause, reason: str, in_force: bool) -> "PauseView":
        return PauseView(pause.id, pause.kind, reason, pause.by, pause.since, pause.until, in_force)


class QuarantineNotice(Struct, kw_only=True):
    test: str
    reason: str
    since: float
    until: float
    # Who has added it, or removed it. Nobody did if it has `expired`.
    by: str
    expired: bool = False


class Notice(Struct, kw_only=True):
    """What a plain webhook posts."""

    # The same each time that it is sent.
    id: str
    event: WebhookEvent
    at: float
    gate: str
    branch: str
    # Its page in the dashboard.
    url: str
    change: ChangeView | None
    pause: PauseView | None
    # For `resumed`: whether another pause that was told of has yet to end.
    still_paused: bool | None
    # For `quarantined` and `unquarantined`.
    quarantine: QuarantineNotice | None = None


class WebhookView(Struct):
    host: str
    # The events that it has yet to get past, counting those that it does not ask for.
    behind: int
    error: str | None
    failing_since: float | None


class ClassView(Struct, kw_only=True):
    name: str
    # Null for the changes of no class, or of one that is no longer configured.
    max_queued: int | None
    queued: int = 0
    # Commits that were refused for the cap and still wait their turn, and the longest that one has waited.
    held: int = 0
    longest_held_seconds: float = 0.0
    # Of its queued changes: the longest wait so far, the workers that they have now, and their worker time.
    longest_wait_seconds: float = 0.0
    workers_busy: int = 0
    worker_seconds: float = 0.0


class Status(Struct, kw_only=True):
    """Without a leader, `paused` says why, `queued` and `window` are null, and other figures are zero."""

    leader: str | None
    paused: str | None
    # Who paused it, if someone did.
    paused_by: str = ""
    # The id of the newest pause in force. In the answer to a `pause`, the id of that pause.
    pause_id: int | None = None
    # Those in force, oldest first, then the planned ones. One that ends with its cause is only in `paused`.
    pauses: list[PauseView] = []
    # Why the first change of the queue has not moved for three run times, if it has not.
    stalled: str | None = None
    # These two are null until a leader has compared its store with the origin. Only `paused` counts then.
    window: int | None = 0
    queued: int | None = 0
    # Failing verdicts that are not yet confirmed.
    pending_verdicts: int = 0
    # Null while nothing is queued.
    backlog: Backlog | None = None
    workers: Workers
    epoch: int = 0
    policy: str
    branch: str
    main: str | None = None
    main_health: Literal["green", "unknown", "red"] = "unknown"
    main_failure: MainFailure | None = None
    # While main is red: a change that passes on it, for an admin to promote.
    likely_fix: int | None = None
    builds_running: int = 0
    builds_waiting: int = 0
    # The same for tries and for jobs that do not vote, which are not among those.
    aside_running: int = 0
    aside_waiting: int = 0
    # How long a passing build has taken lately.
    run_seconds: float | None = None
    # Things that an operator should know, such as a push to main from outside.
    notices: list[str] = []
    # In the configuration's order.
    webhooks: list[WebhookView] = []
    classes: list[ClassView] = []
    # While another gate holds the branch, this one does nothing, and this says so.
    other_gate: str | None = None
    # It is a live gate's backup in a dry run, which only answers questions and has no workers.
    is_backup: bool = False
    dry_run: bool = False
    # Every job declares it.
    runs_all_tests: bool = False
    # Some job declares `selects_tests`.
    selects_tests: bool = False
    jobs_file: JobsFileView | None = None
    # Its name, if it is one of several. `GET /v1/gates` then lists them.
    gate: str | None = None
    # The address of each coordinator, by name.
    api: dict[str, str] = {}


class Trends(Struct, kw_only=True):
    period_seconds: int
    periods: list[Period]


class EventPage(Struct, kw_only=True):
    # Each has `index`, `type` and `at`, and the fields of its type.
    events: list[dict[str, Any]]
    # Pass it as `after` for the next page.
    next: int
    # The record goes on, but with an ending that the origin has yet to take.
    held_back: bool = False


class Error(Struct):
    error: str


class GateState(Struct, kw_only=True):
    """A part of `Status`. For a gate that gives none, `paused` says why."""

    leader: str | None = None
    paused: str | None = None
    stalled: str | None = None
    queued: int | None = 0
    workers: Workers = field(default_factory=Workers)
    main_health: str = "unknown"


class GateSummary(GateState, kw_only=True):
    name: str
    repository: str
    branch: str
    share: float


class Gates(Struct):
    gates: list[GateSummary]
