"""Which approvals on a Gitea pull request stand, and which of the branch's rules forbid its merge."""

import re
from collections.abc import Mapping, Sequence, Set
from datetime import datetime

import msgspec

from tollgate.forge.gitea.globs import matches
from tollgate.forge.gitea.wire import Check, Event, Protection, PullRequest, Push, Review
from tollgate.forge.interface import Signal

CONTEXT = "tollgate"
_MERGE = re.compile(r"/merge(?:[ \t]+(?P<commit>[0-9a-f]{7,64}))?[ \t\r]*$", re.M)
_CANCEL = re.compile(r"/cancel[ \t\r]*$", re.M)


class Timeline:
    def __init__(self, pull: PullRequest, events: Sequence[Event], reviews: Sequence[Review]) -> None:
        self._pull = pull
        self._events = sorted(events, key=lambda event: event.id)
        by_id = {review.id: review for review in reviews}
        self._reviews: Mapping[int, Review] = {
            event.id: by_id[event.review_id]
            for event in events
            if event.type == "review" and event.review_id in by_id
        }

    @property
    def speakers(self) -> set[str]:
        """Those whose right to merge matters."""
        return {event.by for event in self._events if self._approves(event) or self._objects(event)}

    def signals(self, mergers: Set[str], connected_at: datetime) -> tuple[Signal, ...]:
        """Walks back in time, so that each signal knows what has happened since."""
        signals, reset, pushed = [], "", False
        for event in reversed(self._events):
            if self._approves(event):
                void = self._flaw(event, mergers, pushed=pushed) or reset
                signals.append(Signal(event.id, void, early=event.created_at < connected_at))
            pushed = pushed or event.type == "pull_push"
            reset = self._reset(event, mergers) or reset
        return tuple(reversed(signals))

    def _approves(self, event: Event) -> bool:
        if review := self._reviews.get(event.id):
            return review.state == "APPROVED"
        return event.type == "comment" and bool(_MERGE.match(event.body))

    def _objects(self, event: Event) -> bool:
        if review := self._reviews.get(event.id):
            return review.state == "REQUEST_CHANGES" and not review.dismissed
        return event.type == "comment" and bool(_CANCEL.match(event.body))

    def _reset(self, event: Event, mergers: Set[str]) -> str:
        """Why the event voids every signal before it, if it does."""
        is_author = self._pull.user is not None and event.by == self._pull.user.login
        if self._objects(event) and (event.by in mergers or is_author):
            return f"{event.by} {'cancelled it' if event.type == 'comment' else 'requested changes'}"
        if event.type == "change_target_branch":
            return f"the target changed to {event.new_ref}"
        return "the pull request was closed" if event.type == "close" else ""

    def _flaw(self, event: Event, mergers: Set[str], *, pushed: bool) -> str:
        head, review = self._pull.head.sha, self._reviews.get(event.id)
        if event.by not in mergers:
            return f"{event.by} may not merge into {self._pull.base.label}"
        if review and review.dismissed:
            return f"{event.by}'s review was dismissed"
        # Anyone who may write can edit another's comment.
        if not review and event.updated_at != event.created_at:
            return f"{event.by}'s /merge was edited: write a new one"
        command = _MERGE.match(event.body)
        named = review.commit_id if review else (command and command["commit"]) or ""
        if named == head:
            return ""
        # Without the full id, only the order of events ties a comment to a commit. Gitea records a push a
        # moment after the head has moved, so the last recorded push must be the head's.
        if not review and not pushed and self._recorded_head() == head and head.startswith(named):
            return ""
        return f"{event.by}'s approval is not of {head[:10]}: approve it, or comment /merge"

    def _recorded_head(self) -> str | None:
        pushes = [event.body for event in self._events if event.type == "pull_push"]
        commits = msgspec.json.decode(pushes[-1], type=Push).commit_ids if pushes else None
        return commits[-1] if commits else None


def blocker(pull: PullRequest, rule: Protection, reviews: Sequence[Review], checks: Sequence[Check]) -> str:
    """Why Gitea's own merge button would refuse, but for being behind main, which the gate makes up for."""
    if pull.draft:
        return "it is marked as work in progress"
    counted = [review for review in reviews if review.official and not review.dismissed]
    approvals = sum(
        review.state == "APPROVED" and not (review.stale and rule.ignore_stale_approvals)
        for review in counted
    )
    states = {review.state for review in counted}
    if approvals < rule.required_approvals:
        return f"it has {approvals} of {rule.required_approvals} required approvals"
    if rule.block_on_rejected_reviews and "REQUEST_CHANGES" in states:
        return "a reviewer has requested changes"
    if rule.block_on_official_review_requests and "REQUEST_REVIEW" in states:
        return "a requested review is outstanding"
    return _unmet_check(rule.status_check_contexts or ["*"], checks) if rule.enable_status_check else ""


def protects(rule: Protection, path: str) -> bool:
    patterns = rule.protected_file_patterns.lower().split(";")
    return any(matches(pattern.strip(), path.lower(), separators="./") for pattern in patterns)


def _unmet_check(patterns: Sequence[str], checks: Sequence[Check]) -> str:
    """The gate's own check passes only after the landing, so it counts as passed."""
    states = {check.context: check.state for check in checks} | {CONTEXT: "success"}
    for pattern in patterns:
        matching = [context for context in states if matches(pattern, context)]
        unmet = [context for context in matching if states[context] not in ("success", "skipped")]
        if unmet or not matching:
            return f"the required check {unmet[0] if unmet else pattern} has not passed"
    return ""
