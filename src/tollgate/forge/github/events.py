"""A GitHub pull request's timeline, in the terms that all forges share."""

import functools
from collections.abc import Iterator, Mapping
from urllib.parse import quote

from msgspec.structs import replace

from tollgate.forge.github import wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.interface import Event, Push
from tollgate.forge.timeline import (
    LastEdit,
    commands_in_review,
    hidden_after,
    is_try,
    may_ask,
    with_cancels_as_edited,
)


async def read_events(api: GitHubApi, pull: wire.PullRequest) -> list[Event]:
    """GitHub's timeline leaves out a plain push, and its place decides which commit a `/merge` was for."""
    events, head = listed_events(pull), pull.head_ref_oid
    if pull.state != "OPEN" or not any(may_ask(each) or is_try(each) for each in events):
        return events
    pushed = await pushed_at(api, pull)
    forced = max((index for index, each in enumerate(events) if each.kind == "push"), default=0)
    # After "Update branch" or an identical rebase, GitHub moves a review to the new head. One from before
    # the head was pushed, or else before it was made, was not of the head.
    arrived = pushed or (pull.head.committed_at if pull.head else 0)
    for index, event in enumerate(events):
        if event.kind != "push" and event.commit == head and (index < forced or event.at < arrived):
            events[index] = replace(event, commit="")
    # Only a force push takes a commit off the branch. So a review of the head shows that it was there.
    place = next((index + 1 for index in range(forced, len(events)) if events[index].commit == head), None)
    if pushed:
        # Within one second the order is not known, so the push is taken to be the later.
        by_time = sum(each.at <= pushed for each in events)
        place = min(by_time, place or by_time)
    if place is not None:
        events.insert(
            place, Event(id=head, kind="push", at=events[place - 1].at if place else 0, commit=head)
        )
    return events


def listed_events(pull: wire.PullRequest) -> list[Event]:
    dismissals = {each.review.id: each for each in pull.events.shown if each.review}
    events: list[Event] = []
    for entry in pull.events.nodes:
        events += _events_of(entry, dismissals) if entry else [hidden_after(events)]
    edits = {
        each.event_id: LastEdit(each.last_edited_at.timestamp(), each.editor.name if each.editor else "")
        for each in pull.events.shown
        if each.last_edited_at
    }
    return with_cancels_as_edited(sorted(events, key=lambda event: event.at), edits)


async def pushed_at(api: GitHubApi, pull: wire.PullRequest) -> float | None:
    """When the head was pushed. None if GitHub has yet to record that, or the App can't see the fork."""
    return next(
        (each.at for each in await last_pushes(api, pull, 1) if each.after == pull.head_ref_oid), None
    )


async def last_pushes(api: GitHubApi, pull: wire.PullRequest, count: int) -> list[Push]:
    """To its branch, oldest first."""
    source = pull.head_repository
    return await pushes_to(api, source.name_with_owner, pull.head_ref_name, count) if source else []


async def pushes_to(api: GitHubApi, repository: str, branch: str, count: int) -> list[Push]:
    path = f"/repos/{repository}/activity?ref={quote(f'refs/heads/{branch}', safe='')}&per_page={count}"
    return [
        Push(each.timestamp.timestamp(), each.before if each.before.strip("0") else "", each.after)
        for each in reversed(await api.find(path, list[wire.Activity], or_forbidden=True) or [])
    ]


def _events_of(entry: wire.Entry, dismissals: Mapping[str, wire.Entry]) -> Iterator[Event]:
    if not (at := entry.created_at or entry.submitted_at):
        return
    dismissed, dismissal = entry.state == "DISMISSED", dismissals.get(entry.id)
    event = functools.partial(
        Event,
        id=entry.event_id,
        at=at.timestamp(),
        by=entry.actor.name if entry.actor else "",
        commit=entry.commit.oid if entry.commit else "",
        dismissed=dismissed,
    )
    comment = event(kind="comment", text=entry.body, edited=bool(entry.last_edited_at))
    match entry.kind:
        case "PullRequestReview":
            earlier = dismissal.previous_review_state if dismissal else "APPROVED"
            state = earlier if dismissed else entry.state
            if state in ("APPROVED", "CHANGES_REQUESTED"):
                yield event(kind="approval" if state == "APPROVED" else "rejection")
            yield from commands_in_review(comment)
        case "IssueComment":
            yield comment
        case "LabeledEvent" | "UnlabeledEvent" if entry.label:
            yield event(kind="label" if entry.kind == "LabeledEvent" else "unlabel", text=entry.label.name)
        case "HeadRefForcePushedEvent":
            yield event(kind="push", before=entry.before_commit.oid if entry.before_commit else "")
        case "BaseRefChangedEvent" | "AutomaticBaseChangeSucceededEvent":
            yield event(kind="retarget", text=entry.current_ref_name, left=entry.previous_ref_name)
        case "ClosedEvent":
            yield event(kind="close")
