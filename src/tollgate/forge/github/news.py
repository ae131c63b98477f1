"""Picks the pull requests that are worth a call, from webhooks and from lists. Most events are only talk."""

import time

from tollgate.base.config import GitHub
from tollgate.forge.github import queries, wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.checks import PASSED, UNDECIDED
from tollgate.forge.github.limits import Need
from tollgate.forge.interface import ForgeError, Hint, Listing, Ruling
from tollgate.forge.timeline import addresses_the_gate, is_the_label
from tollgate.forge.webhooks import Comment, cancels_in, texts_of

# GitHub's lists may lag behind its writes.
OVERLAP_SECONDS = 60
PAGE = 50
MOST_REMEMBERED = 50_000
# No other action on a pull request or a thread changes anything that the gate reads.
_ACTIONS = (
    *("closed", "reopened", "edited", "synchronize", "converted_to_draft", "ready_for_review"),
    *("dismissed", "resolved", "unresolved"),
)


async def list_pulls(api: GitHubApi, size: int, **variables: object) -> wire.Page:
    """The most recently updated come first. A page that GitHub cuts short as too costly is halved."""
    reply = await api.first_page(queries.UPDATED, size=size, **variables)
    page = reply.part("pullRequests", wire.Page)
    if page and None not in page.nodes and all(each.is_withheld for each in reply.faults):
        return page
    if size > 1:
        return await list_pulls(api, size // 2, **variables)
    why = next((each.message for each in reply.faults), "one is null")
    raise ForgeError(f"GitHub does not list the pull requests: {why}")


def _about_text(number: int, text: Comment, news: wire.Delivery) -> Hint:
    speaks = any(map(addresses_the_gate, texts_of(text, news.changes)))
    return Hint([number] if speaks else [], cancels=cancels_in(number, text, news.changes, news.sender))


class News:
    def __init__(self, api: GitHubApi, settings: GitHub, branch: str) -> None:
        self._api, self._settings, self._branch = api, settings, branch
        self.heads: dict[int, str] = {}
        # Each pull request as it was last acted on, so that a sync need not repeat what a webhook has done.
        self._read: dict[int, tuple[object, ...]] = {}
        # The names of the required checks, and the last ruling on each pull request.
        self.required: set[str] = set()
        self._rulings: dict[int, Ruling] = {}
        # By commit, when a check last ended. If that was during a look, the next listing asks for another.
        self._checked_at: dict[str, float] = {}
        self._overtaken: set[int] = set()

    def note_ruling(self, pull: wire.PullRequest, ruling: Ruling) -> None:
        self._rulings[pull.number] = ruling
        if ruling.blocker and self._checked_at.get(pull.head_ref_oid, 0) >= pull.read_at:
            self._overtaken.add(pull.number)

    def in_webhook(self, news: wire.Delivery) -> Hint:
        # An App hears of every repository that it is installed on.
        if not news.repository or not self._api.is_own(news.repository.full_name):
            return Hint()
        if (issue := news.issue) and issue.pull_request and news.comment:
            return _about_text(issue.number, news.comment, news)
        if (pull := news.pull_request) and (review := news.review) and review.submitted_at and news.changes:
            edited_at = review.updated_at or pull.updated_at
            text = Comment(review.id, review.submitted_at, review.body, review.user, updated_at=edited_at)
            return _about_text(pull.number, text, news)
        moved = news.pull_request if news.action in ("opened", "synchronize") else None
        heads = {moved.number: news.before} if moved and news.before else {}
        if moved and not self._api.limits.has_room("graphql", Need.MINOR):
            # Anyone can push at any rate. The next listing reads all that have moved, many in a query.
            return Hint(heads=heads)
        return Hint(self._worth_a_look(news), [moved.number] if moved else [], heads=heads)

    def _worth_a_look(self, news: wire.Delivery) -> list[int]:
        if pull := news.pull_request:
            review = news.review or wire.Subject()
            asks = self._is_request(review.state.upper(), review.body or "", news.label)
            return [pull.number] if asks or (pull.number in self._read and news.action in _ACTIONS) else []
        check = news.check_run or wire.Subject(name=news.context, head_sha=news.sha, conclusion=news.state)
        if (state := (check.conclusion or "").upper()) in UNDECIDED:
            return []
        self._checked_at.pop(check.head_sha, None)
        self._checked_at[check.head_sha] = time.monotonic()
        if len(self._checked_at) > MOST_REMEMBERED:
            del self._checked_at[next(iter(self._checked_at))]
        if check.name.casefold() not in self.required:
            return []
        # A pass matters only to one that is blocked, and a failure only to one that is not yet refused.
        return [
            number
            for number, ruling in self._rulings.items()
            if self.heads.get(number) == check.head_sha
            and (ruling.blocker if state in PASSED else not ruling.refusal)
        ]

    async def since(self, since: float | None, most: int | None) -> Listing:
        found, heads, began, after = [], {}, time.time(), None
        detours, dates = dict[int, object](), dict[int, float]()
        while True:
            page = await list_pulls(self._api, PAGE, after=after, states=["OPEN"] if since is None else None)
            recent = [each for each in page.shown if each.updated_at.timestamp() >= (since or 0)]
            for pull in recent:
                self.note_head(pull)
                heads[pull.number], dates[pull.number] = pull.head_ref_oid, pull.updated_at.timestamp()
                if pull.forced.nodes:
                    detours[pull.number] = pull.forced.nodes
                if pull.number not in self._read:
                    if self._requests(pull):
                        found.append(pull.number)
                elif since is None or self._read[pull.number] != self._fingerprint(pull):
                    found.append(pull.number)
            if len(recent) < len(page.shown) or not page.next.has_next_page or (most and len(heads) >= most):
                since = self._api.clock.earliest(began) - OVERLAP_SECONDS
                news, self._overtaken = [*self._overtaken, *reversed(found)], set()
                return Listing(news, heads, since, detours, dates)
            after = page.next.end_cursor

    def note_reading(self, pull: wire.Summary, *, glance: bool) -> None:
        self.note_head(pull)
        before = self._read.pop(pull.number, ())
        self._read[pull.number] = before if glance else self._fingerprint(pull)
        if len(self._read) > MOST_REMEMBERED:
            del self._read[next(iter(self._read))]

    def note_head(self, pull: wire.Summary) -> None:
        if pull.state == "OPEN" and pull.base_ref_name == self._branch:
            self.heads[pull.number] = pull.head_ref_oid
        else:
            self.heads.pop(pull.number, None)
            self._rulings.pop(pull.number, None)

    def _is_request(self, review: str, comment: str, label: wire.Label | None) -> bool:
        """Whether it asks for a merge, or objects to one."""
        labels = label is not None and is_the_label(self._settings, label.name)
        return review in ("APPROVED", "CHANGES_REQUESTED") or addresses_the_gate(comment) or labels

    def _requests(self, pull: wire.Summary) -> list[object]:
        """Among the latest events. If one is hidden, or talk fills them, any update may have been one."""
        latest = pull.latest.shown
        found: list[object] = [each for each in latest if self._is_request(each.state, each.body, each.label)]
        is_crowded = len(pull.latest.nodes) == queries.LATEST_EVENTS and not found
        return [pull.updated_at] if is_crowded or None in pull.latest.nodes else found

    def _fingerprint(self, pull: wire.Summary) -> tuple[object, ...]:
        resets = [each.id for each in pull.latest.shown if each.kind.endswith("Event") and not each.label]
        facts = (pull.state, pull.is_draft, pull.head_ref_oid, pull.base_ref_name, pull.review_decision)
        return (*facts, resets, self._requests(pull))
