"""What the bridge needs from a forge, and from the gate."""

import math
from collections.abc import Awaitable, Callable, Mapping, Sequence, Set
from typing import Any, Literal, NamedTuple, Protocol

from msgspec import Struct

from tollgate.api.schemas import ApprovalRequest, ChangePage, ChangeView, Status, Story
from tollgate.api.tries import TryRequest, TryView
from tollgate.base.errors import Unavailable
from tollgate.forge.ci_reports import CheckSource
from tollgate.forge.connection import ForgeClock

# The name of the gate's own status or check run, in a repository with one gate.
CONTEXT = "tollgate"
WEBHOOKS = "/v1/webhooks"
# A push shows in the repository's log a moment late.
LOG_LAG_SECONDS = 60

# Takes a fork and a commit of it, and brings the LFS content that the commit adds to the origin.
CopyLfs = Callable[[str, str], Awaitable[None]]


def context_of(branch: str, gated: Set[str]) -> str:
    """A status belongs to a commit. Under a shared name, one gate's would open another's merge button."""
    return f"{CONTEXT}/{branch}" if len(gated) > 1 else CONTEXT


def own_contexts(branch: str) -> tuple[str, str]:
    """A rule may require either. The gate's status passes only after the landing, so it is not waited for."""
    return CONTEXT, f"{CONTEXT}/{branch}"


def unverified(commit: str) -> str:
    return f"the branch requires signed commits, and {commit[:12]} has no verified signature"


class ForgeError(Unavailable):
    """The forge is down or has refused. Nothing may be concluded from it about a pull request."""


class ForgeRefused(ForgeError):
    def __init__(self, text: str, code: int) -> None:
        super().__init__(text)
        self.code = code


class Deferred(Unavailable):
    """A report was held back, as when the quota is short. Nothing is wrong, and it is tried again."""


class Event(Struct, frozen=True, kw_only=True):
    """Something that happened to a pull request."""

    id: str
    # "hidden" stands for an entry that the forge does not show to the gate.
    kind: Literal[
        "approval", "rejection", "comment", "label", "unlabel", "push", "retarget", "close", "hidden"
    ]
    # This is by the forge's clock.
    at: float
    # If set, the time is not known, and `at` is only the latest that it can be.
    earliest: float = 0
    by: str = ""
    # The account's number, which outlasts its name. Only for what the timeline may cease to show.
    by_id: int = 0
    # A comment's body, a label's name, or the new target.
    text: str = ""
    # The commit that was reviewed, or that a push made the head.
    commit: str = ""
    # The head that a force push replaced.
    before: str = ""
    # The target that a change of target left.
    left: str = ""
    edited: bool = False
    dismissed: bool = False
    # The other pull request with the same head, if it happened there.
    twin: int = 0
    # From earlier readings: why a request is void for good, and the change whose ending came after it.
    void: str = ""
    ended: int = 0


class Reset(NamedTuple):
    """An event that voids the requests before it."""

    at: float
    why: str


class CommitStatus(Struct, frozen=True):
    # One of pending, success and failure.
    state: str
    text: str
    link: str
    # Markdown, for a forge that shows more than a line.
    detail: str = ""
    # It is among the first to give way when the forge's quota is short.
    minor: bool = False


class Pull(Struct, frozen=True, kw_only=True):
    """A pull request as it is now."""

    number: int
    state: Literal["open", "closed", "merged"]
    title: str = ""
    author: str = ""
    labels: tuple[str, ...] = ()
    branch: str = ""
    target: str = ""
    head: str = ""
    opened_at: float = 0
    merged_as: str = ""
    # Known only where the gate can mark one as merged.
    merged_by: str = ""
    # Oldest first.
    events: tuple[Event, ...] = ()
    # By id, when each of people's comments was last written. Only where edits leave its own date as it was.
    comments: Mapping[int, float] = {}
    # The time of its timeline's last entry of any kind. Only where a deleted comment leaves just a date.
    last_entry_at: float = math.inf
    # When the gate moved its date with no new comment: by editing one, or by naming it on another.
    touched_at: tuple[float, ...] = ()
    # OWNER/NAME of the repository that has its branch, if that is another.
    fork: str = ""
    # All that the forge said of it, for that forge's own use.
    reading: Any = None
    # These two take earlier readings into account.
    last_reset: Reset | None = None
    cancelled_at: float = 0

    @property
    def recorded_head(self) -> str | None:
        """That of the last push among its events."""
        return next((each.commit for each in reversed(self.events) if each.kind == "push"), None)

    @property
    def past_heads(self) -> set[str]:
        """Those that its events name."""
        return {commit for each in self.events for commit in (each.commit, each.before)} - {"", self.head}


class Push(NamedTuple):
    """To a branch, from the repository's own log."""

    at: float
    # Empty if it made the branch.
    before: str
    after: str


class History(NamedTuple):
    pull: Pull
    # Of a long one, the forge may list only some.
    commits: list[str]
    # By the forge's clock, since when it has had commits that the forge does not list. Else 0.
    unlisted_since: float = 0


class Listing(NamedTuple):
    # The pull requests that are worth a look, latest last.
    news: list[int]
    # Of all that are listed, open or not. Empty where the list does not tell.
    heads: dict[int, str]
    # The next listing starts from this time.
    since: float
    # Of those that may have left their head and come back: a value that changes whenever one does so.
    detours: dict[int, object]
    # By the forge's clock, when each last changed. A new comment moves that date, even if it is deleted.
    dates: dict[int, float]


class Hint(NamedTuple):
    """A webhook says where to look. Nothing that it says can queue or clear a commit."""

    news: Sequence[int] = ()
    # Those that were opened or pushed to.
    moved: Sequence[int] = ()
    # By pull request, an objection that may be edited away or deleted before the gate looks.
    cancels: Mapping[int, Sequence[Event]] = {}
    # By pull request, a commit that has been its head, of which the forge may show no trace.
    heads: Mapping[int, str] = {}
    # By pull request, when something happened to it that the gate could not see. Earlier requests lapse.
    unseen: Mapping[int, float] = {}
    # The pull request that it is about, even if that is not worth a look.
    subject: int = 0
    # What it changes in that one's `Pull.comments`. One that was deleted has 0.
    comments: Mapping[int, float] = {}


class VettedApproval(NamedTuple):
    """An approval that has met the forge's rules, or needs none. Nothing else gets into the queue."""

    request: ApprovalRequest
    by: str
    # The pull request that the change is held to until it lands.
    pull: int | None = None
    # It lands only after each of these changes, whatever has become of them.
    needs: Sequence[int] = ()
    # If this is set, the approval is refused if it would bring any other commit into main.
    within: Set[str] | None = None
    # When it was asked for, by the forge's clock. A later objection on the pull request voids it.
    asked_at: float | None = None
    # This was `State.index` when the request came, before any wait. It undoes no later withdrawal.
    since: int | None = None


class Ruling(Struct, frozen=True, kw_only=True):
    """What the forge's own rules say of a pull request. The gate's push would get past them."""

    # Those of the people asked about who may merge it.
    mergers: frozenset[str] = frozenset()
    # Whether the branch lets only some of those who may write merge.
    restricted: bool = False
    # The first rule that forbids the merge.
    refusal: str = ""
    # That rule is its author's word that it is not ready.
    is_draft: bool = False
    # The first that may yet be met by waiting, such as a check that is running.
    pending: str = ""
    # Why its landing alone must wait.
    unsettled: str = ""
    # A rule that the gate can't judge or meet for any pull request, with the remedy.
    unjudged: str = ""

    @property
    def blocker(self) -> str:
        return self.unjudged or self.refusal or self.pending


class Judged(Struct, frozen=True):
    pull: Pull
    ruling: Ruling


class Setup(Struct, frozen=True):
    """The gate's place in the repository."""

    account: str
    # Older approvals were not given with a gate in mind.
    connected_at: float
    # What an admin should put right in the repository's settings.
    problems: list[str]
    # The branches that have a gate, this one's included.
    gated: frozenset[str]
    # The gate can't judge or meet this rule for any pull request.
    unjudged: str = ""


class Forge(Protocol):
    name: str
    # How many pull requests may be looked at side by side.
    at_once: int
    # It limits what may be created, so only a failure gets a comment. The status says the rest.
    terse: bool
    # Of the open pull requests for the gate's branch, as last seen.
    heads: dict[int, str]
    # This is what `check` last found.
    standing: Setup
    clock: ForgeClock
    # Set if a team's CI reports its builds to the forge.
    ci_source: CheckSource | None

    @property
    def has_spare_quota(self) -> bool:
        """Whether pull requests may be read again without a sign that they have changed."""

    async def connect(self, gate_url: str, secret: str, branches: Set[str]) -> None:
        """Sets what the gate can set by itself, the webhook included. Safe to repeat.

        `branches` are all those of the repository that have a gate at that address.
        """

    async def require_access(self) -> None:
        """Raises unless the gate's credential is enough for `connect`."""

    async def check(self) -> Setup:
        """Must succeed once before `pull`."""

    async def recount_gates(self) -> None:
        """Makes `standing.gated` at least as recent as the last reading of a pull request."""

    def notified(self, headers: Mapping[str, str], body: bytes) -> Hint | None:
        """Raises unless the webhook is signed. One that is about another repository tells nothing."""

    async def missed(self, since: float) -> list[Hint]:
        """What lost webhooks would have told, as far as the forge keeps it. Some may be older."""

    async def updated(self, since: float | None, most: int | None = None) -> Listing:
        """Pull requests changed since then, or else all open ones. With `most`, only about so many.

        Raises unless the list is whole. The time until the next whole one is then an outage window.
        """

    async def pull(self, number: int) -> Pull:
        """One that was deleted counts as closed."""

    async def ruling(self, pull: Pull, people: set[str]) -> Ruling: ...

    async def judge(self, numbers: Sequence[int]) -> list[Judged]:
        """A landing waits for this. `updated` still reports them as changed. It raises if any is unread."""

    async def histories(self, numbers: Sequence[int]) -> list[History]:
        """Without the calls that only a ruling needs. Raises if any can't be read."""

    async def pushes(self, pulls: Sequence[Pull], since: float) -> list[list[Push]]:
        """To the branch of each, oldest first. There are none in a fork that the gate can't read."""

    async def pushes_to_main(self, since: float) -> list[Push]: ...

    async def may_write(self, login: str) -> bool: ...

    async def login_of(self, account: int) -> str:
        """Its present name. Empty if the forge does not show it."""

    async def status(self, pull: Pull) -> CommitStatus | None:
        """What the gate has put on its head."""

    async def set_status(self, commit: str, status: CommitStatus) -> None: ...

    async def comment(self, number: int, text: str, *, minor: bool = False) -> None: ...

    async def edit_comment(self, comment: Event, text: str) -> None: ...

    async def mark_merged(self, pull: Pull, change: ChangeView) -> None:
        """Raises Deferred while the forge is given time to notice the merge by itself."""

    async def close_issues(self, pull: Pull) -> None:
        """Those that it says it fixes, and that are still open."""


class Commits(Protocol):
    """Git's answers, against main as the gate last read it. Each raises if the commit can't be approved."""

    async def confirm_main(self) -> None:
        """Returns once the gate has acted on every push to main before the call."""

    def main(self) -> str: ...

    async def lost_from(self, tips: Sequence[str], /) -> list[str]:
        """The commits that an earlier main had, as they are or squashed, and that this one lacks."""

    async def covers(self, commit: str, /) -> tuple[str, ...]:
        """The commits that it would bring in, newest first."""

    async def forked_at(self, commit: str, /) -> float:
        """The date of the newest commit of main's own line that it descends from. It can be no older.

        Its own date is whatever its author says. For one that `covers` has named.
        """

    async def changed_paths(self, commit: str, /) -> list[str]:
        """Those of its own diff, and those that merging it would change."""

    async def adds_nothing(self, commit: str, /) -> bool: ...

    async def has_work_of(self, commit: str, merged_as: str, /) -> bool:
        """Whether `merged_as` has all the commit's edits, and main has not undone them since."""

    async def first_landed_with(self, commit: str, /) -> list[int]:
        """The changes that the first landing on main to hold it names, as it is or squashed."""

    async def is_undone(self, commit: str, /) -> bool:
        """Of one that has landed: whether a plain merge of it would change main again."""


class TryService(Protocol):
    async def ask(self, request: TryRequest, by: str, pull: int, /) -> tuple[TryView, bool]: ...

    async def call_off(self, id: int, why: str, /) -> TryView: ...

    async def of_pull(self, pull: int, /) -> dict[str, TryView]:
        """Returns each of its tries under that try's key."""

    def has_tries(self, pull: int, /) -> bool: ...

    def ended_on_pulls(self, since: float, /) -> dict[int, int]:
        """The pull request of each try that has ended since, by its id. The latest comes last."""


class ServiceForBridge(Protocol):
    @property
    def tries(self) -> TryService: ...

    @property
    def restored_at(self) -> float:
        """By the gate's clock, when it was last restored, or took over from another. Else 0."""

    @property
    def index(self) -> int:
        """The present moment, for `VettedApproval.since`."""

    async def approve_pull_request(self, approval: VettedApproval, pull: Pull, /) -> ChangeView: ...

    def pulls_due(self) -> list[int]:
        """Those that wait for a place in their class, and whose turn it is."""

    def stop_waiting(self, number: int, /) -> None: ...

    def cap_for(self, approver: str, pull: Pull, /) -> float: ...

    def hold(self, changes: Mapping[int, str], outage: str, /) -> None: ...

    def newly_advised(self) -> list[int]:
        """The changes for which a job that does not vote has ended, since the last call."""

    async def withdraw(self, change: int, note: str, /, *, for_check: bool = False) -> object: ...

    async def change(self, change: int, /) -> ChangeView: ...

    async def latest(self, commit: str, /) -> ChangeView | None: ...

    async def latest_of(self, commits: Sequence[str], /) -> list[ChangeView]: ...

    async def bringers(self, commits: Sequence[str], ahead_of: int | None, /) -> dict[str, int]: ...

    async def by_key(self, key: str, /) -> ChangeView | None: ...

    async def changes(self, author: str | None, offset: int, limit: int, ended: bool, /) -> ChangePage: ...

    async def story(self, change: int, /) -> Story: ...

    async def status(self) -> Status: ...
