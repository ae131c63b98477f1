"""The parts of GitHub's replies that the gate reads."""

import math
from datetime import datetime
from typing import Any, Generic, Literal, TypeVar

from msgspec import Struct, field

from tollgate.forge import webhooks

T = TypeVar("T")

# A classic rule's check has this as its `app_id` if any App may report it.
ANY_APP = -1


class Installation(Struct):
    id: int
    app_slug: str
    permissions: dict[str, str]
    events: list[str]


class Grant(Struct):
    token: str
    expires_at: datetime
    permissions: dict[str, str] = {}


class Access(Struct):
    permission: str


class Membership(Struct):
    state: str


class Rule(Struct):
    type: str
    ruleset_id: int = 0
    parameters: dict[str, Any] | None = None


class Numbered(Struct):
    id: int


class Account(Struct):
    """A person, a team or an App."""

    id: int = 0
    login: str = ""
    slug: str = ""


class Allowed(Struct):
    users: list[Account | None] = []
    teams: list[Account | None] = []
    apps: list[Account | None] = []

    def has_app(self, id: int) -> bool:
        return any(each and each.id == id for each in self.apps)


class TiedCheck(Struct):
    context: str
    app_id: int | None


class RequiredChecks(Struct):
    checks: list[TiedCheck]


class RequiredReviews(Struct):
    bypass_pull_request_allowances: Allowed = field(default_factory=Allowed)


class ClassicLists(Struct):
    """The lists that a classic branch protection rule has."""

    required_status_checks: RequiredChecks | None = None
    required_pull_request_reviews: RequiredReviews | None = None
    restrictions: Allowed | None = None

    @property
    def checks(self) -> list[TiedCheck]:
        return self.required_status_checks.checks if self.required_status_checks else []


class Ruleset(Struct):
    name: str
    current_user_can_bypass: str = ""


class Ref(Struct):
    ref: str


class Verification(Struct):
    verified: bool = False


class CommitDetails(Struct):
    verification: Verification = field(default_factory=Verification)


class VerifiedCommit(Struct):
    sha: str
    commit: CommitDetails


class Activity(Struct):
    before: str
    after: str
    timestamp: datetime


class Run(Struct):
    id: int
    conclusion: str | None
    name: str = ""
    app: Numbered | None = None
    check_suite: Numbered | None = None


class Status(Struct):
    id: int
    context: str
    state: str
    creator: Account | None = None

    @property
    def bot(self) -> str:
        """The name of the App that made it, if one did."""
        login = self.creator.login if self.creator else ""
        return login.removesuffix("[bot]") if login.endswith("[bot]") else ""


class Runs(Struct):
    check_runs: list[Run]


class Subject(Struct):
    """A webhook's pull request, issue, review or check run."""

    number: int = 0
    state: str = ""
    body: str | None = None
    pull_request: Any = None
    name: str = ""
    head_sha: str = ""
    conclusion: str | None = None
    id: int = 0
    user: webhooks.Writer | None = None
    submitted_at: datetime | None = None
    updated_at: datetime | None = None


class Named(Struct):
    full_name: str = ""


class Delivery(Struct):
    """A webhook's body. That of a commit status has `sha`, `context` and `state`."""

    action: str = ""
    repository: Named | None = None
    pull_request: Subject | None = None
    issue: Subject | None = None
    review: Subject | None = None
    comment: webhooks.Comment | None = None
    check_run: Subject | None = None
    label: "Label | None" = None
    changes: webhooks.Edit | None = None
    sender: webhooks.Writer | None = None
    sha: str = ""
    context: str = ""
    state: str = ""
    # The head that a push replaced.
    before: str = ""


class Sent(Struct):
    payload: Delivery | None = None


class Attempt(Struct):
    """An attempt to deliver a webhook. A list of them leaves out the request."""

    id: int
    delivered_at: datetime
    event: str
    action: str | None
    status_code: int
    request: Sent = field(default_factory=Sent)


class Node(Struct, rename="camel", kw_only=True):
    """An object in a GraphQL reply."""


class Nodes(Struct, Generic[T]):
    # GitHub lists null for what the App may not see.
    nodes: list[T | None]

    @property
    def shown(self) -> list[T]:
        return [each for each in self.nodes if each is not None]


class Fault(Struct):
    """An error beside the data of a reply. It has left a null at its path, or above that."""

    message: str = ""
    type: str = ""
    path: list[str | int] = []

    @property
    def is_withheld(self) -> bool:
        return self.type in ("FORBIDDEN", "NOT_FOUND")


class Identified(Node):
    id: str = ""
    database_id: int | None = None


class Actor(Node):
    kind: str = field(name="__typename")
    login: str = ""

    @property
    def name(self) -> str:
        """Spells it as REST does. Without the suffix, a person could have an App's name."""
        return f"{self.login}[bot]" if self.kind == "Bot" else self.login


class Commit(Node):
    oid: str


class Label(Node):
    name: str = ""
    description: str | None = None
    created_at: datetime | None = None


class Repository(Node):
    name_with_owner: str


class Entry(Node):
    """An entry of a pull request's timeline."""

    kind: str = field(name="__typename")
    id: str
    created_at: datetime | None = None
    # A review that is still a draft has none.
    submitted_at: datetime | None = None
    last_edited_at: datetime | None = None
    full_database_id: str | None = None
    actor: Actor | None = None
    editor: Actor | None = None
    state: str = ""
    body: str = ""
    commit: Commit | None = None
    before_commit: Commit | None = None
    label: Label | None = None
    previous_ref_name: str = ""
    current_ref_name: str = ""
    previous_review_state: str = ""
    # A person must give one.
    review: Identified | None = None

    @property
    def event_id(self) -> str:
        return self.full_database_id or self.id.replace("/", "_")


class Suite(Node):
    database_id: int | None
    app: Identified | None


class Check(Node):
    """A check run, or a commit status."""

    kind: str = field(name="__typename")
    name: str
    database_id: int | None = None
    conclusion: str | None = None
    title: str | None = None
    details_url: str | None = None
    check_suite: Suite | None = None
    state: str = ""
    creator: Actor | None = None

    @property
    def app(self) -> int | None:
        return self.check_suite.app.database_id if self.check_suite and self.check_suite.app else None


class Rollup(Node):
    commit: Commit | None
    checks: Nodes[Check]


class Thread(Node):
    is_resolved: bool


class PullCommit(Node):
    commit: Commit


class Sharer(Node):
    """A pull request that has a commit."""

    number: int
    state: str
    head_ref_oid: str
    base_repository: Repository | None


class Head(Commit):
    # As text, since its author may give it any year and time zone.
    committed_date: str
    sharers: Nodes[Sharer] | None

    @property
    def committed_at(self) -> float:
        try:
            return datetime.fromisoformat(self.committed_date).timestamp()
        except ValueError:
            return math.inf


class Tip(Node):
    commit: Head


class Opinion(Node):
    state: str


class Reviewed(Node):
    opinions: Nodes[Opinion]


class Issue(Node):
    number: int
    state: str
    repository: Repository


class Summary(Node):
    number: int
    state: Literal["OPEN", "CLOSED", "MERGED"]
    is_draft: bool
    updated_at: datetime
    head_ref_oid: str
    base_ref_name: str
    review_decision: str | None
    latest: Nodes[Entry]


class PullRequest(Summary):
    title: str
    created_at: datetime
    head_ref_name: str
    author: Actor | None
    head_repository: Repository | None
    merge_commit: Commit | None
    events: Nodes[Entry]
    status_check_rollup: Rollup | None
    threads: Nodes[Thread]
    commits: Nodes[PullCommit]
    tip: Nodes[Tip]
    fixes: Nodes[Issue] | None
    is_merge_queue_enabled: bool
    # The gate adds these: the fields of which GitHub withheld a part, and the gated branch's classic rule.
    withheld: set[str] = set()
    protection: "Protection | None" = None
    # And a value that changes whenever a gate's label comes or goes.
    gate_labels: Any = None
    # And when its reading began, by the monotonic clock.
    read_at: float = 0

    @property
    def checks(self) -> list[Check]:
        rollup = self.status_check_rollup
        return rollup.checks.shown if rollup and rollup.commit == Commit(oid=self.head_ref_oid) else []

    @property
    def head(self) -> Head | None:
        return next((each.commit for each in self.tip.shown if each.commit.oid == self.head_ref_oid), None)


class Counted(Node):
    total_count: int


class Protection(Node):
    """A classic branch protection rule."""

    requires_approving_reviews: bool
    required_approving_review_count: int | None
    requires_code_owner_reviews: bool
    require_last_push_approval: bool
    requires_conversation_resolution: bool
    requires_status_checks: bool
    requires_commit_signatures: bool
    requires_linear_history: bool
    requires_deployments: bool
    lock_branch: bool
    restricts_pushes: bool
    push_allowances: Counted


class Branch(Node):
    protection: Protection | None


class Cursor(Node):
    has_next_page: bool
    end_cursor: str | None


class Listed(Summary):
    # Its last force push.
    forced: Nodes[Identified]


class Page(Nodes[Listed]):
    next: Cursor
