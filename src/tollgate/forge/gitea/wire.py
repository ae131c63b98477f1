"""The parts of Gitea's replies that the gate reads. Gitea writes an empty list as null."""

from datetime import datetime

from msgspec import Struct, field

from tollgate.forge import webhooks


class User(Struct, frozen=True):
    login: str = ""


class FoundUsers(Struct):
    data: list[webhooks.Writer] | None = None


class Permissions(Struct):
    admin: bool


class Identity(Struct):
    """Identifies a repository. Another Gitea may have one with the same name and id."""

    id: int
    full_name: str
    created_at: datetime


class Repository(Identity):
    permissions: Permissions
    allow_manual_merge: bool


class Access(Struct):
    permission: str


class Version(Struct):
    version: str


class Team(Struct):
    id: int
    name: str
    permission: str
    # Its right in each section of a repository.
    units_map: dict[str, str] | None = None


class Hook(Struct):
    id: int
    active: bool
    config: dict[str, str]
    created_at: datetime
    events: list[str] | None = None


class Branch(Struct):
    protected: bool
    user_can_push: bool
    user_can_merge: bool
    effective_branch_protection_name: str


class Protection(Struct):
    rule_name: str = ""
    required_approvals: int = 0
    ignore_stale_approvals: bool = False
    block_on_rejected_reviews: bool = False
    block_on_official_review_requests: bool = False
    enable_status_check: bool = False
    status_check_contexts: list[str] | None = None
    enable_merge_whitelist: bool = False
    merge_whitelist_usernames: list[str] | None = None
    merge_whitelist_teams: list[str] | None = None
    protected_file_patterns: str = ""
    require_signed_commits: bool = False
    block_on_codeowner_reviews: bool = False
    # Not Gitea's: the fields that are set, and that the gate has never heard of.
    unknown: list[str] = []


class Named(Struct):
    full_name: str


class End(Struct):
    # The branch's name. `ref` turns into refs/pull/N/head once the branch is gone.
    label: str
    sha: str
    # None once a fork is deleted.
    repo: Named | None = None


class Issue(Struct):
    number: int
    state: str


class Commit(Struct):
    sha: str


class Verification(Struct):
    verified: bool = False


class CommitDetails(Struct):
    verification: Verification


class VerifiedCommit(Commit):
    commit: CommitDetails


class Ref(Struct):
    object: Commit


class PullRequest(Issue):
    created_at: datetime
    updated_at: datetime
    title: str
    merged: bool
    draft: bool
    head: End
    base: End
    body: str = ""
    html_url: str = ""
    user: User | None = None
    merge_commit_sha: str | None = None
    merged_by: User | None = None
    labels: "list[Label] | None" = None


class Label(Struct):
    name: str


class Source(Struct):
    """The issue or pull request that refers to another."""

    html_url: str


class Event(Struct):
    """An entry of the timeline. Ids rise with time."""

    id: int
    type: str
    created_at: datetime
    updated_at: datetime
    body: str = ""
    review_id: int = 0
    old_ref: str = ""
    new_ref: str = ""
    label: Label | None = None
    ref_action: str = ""
    ref_issue: Source | None = None
    user: User | None = None

    @property
    def by(self) -> str:
        return self.user.login if self.user else ""


class Comment(Struct):
    id: int


class Action(Struct):
    """An entry of a repository's activity."""

    id: int
    op_type: str
    created: datetime
    ref_name: str = ""
    content: str = ""
    act_user: webhooks.Writer | None = None
    comment: webhooks.Comment | None = None


class Pushed(Struct):
    """The content of a push's action."""

    # It ends with BEFORE...AFTER.
    compare_url: str = field(name="CompareURL", default="")


class Push(Struct):
    """The body of a `pull_push` event. The new head comes last."""

    commit_ids: list[str] | None = None
    # It then lists the old head and the new.
    is_force_push: bool = False


class Review(Struct):
    id: int
    state: str
    commit_id: str
    # Whether it counts towards the approvals that the branch requires.
    official: bool
    stale: bool
    dismissed: bool
    comments_count: int = 0
    user: User | None = None


class Content(Struct):
    content: bytes | None = None


class Check(Struct):
    context: str
    state: str = field(name="status")
    description: str = ""
    target_url: str = ""


class Checks(Struct):
    statuses: list[Check] | None = None


class Numbered(Struct):
    number: int
    head: Commit | None = None
    updated_at: datetime | None = None


class Remark(Struct):
    """All that a webhook tells of a review."""

    type: str
    content: str = ""


class Delivery(Struct):
    """A webhook's body. A comment's has the pull request's number under `issue`."""

    action: str = ""
    repository: Identity | None = None
    review: Remark | None = None
    pull_request: Numbered | None = None
    issue: Numbered | None = None
    is_pull: bool = False
    comment: webhooks.Comment | None = None
    changes: webhooks.Edit | None = None
    sender: webhooks.Writer | None = None
