"""A Gitea pull request's timeline, read to its end, in the terms that all forges share."""

import functools
import itertools
import math
from collections.abc import Iterator, Mapping, Sequence, Set
from urllib.parse import quote

import msgspec

from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import EMPTY_PAGES, GiteaApi
from tollgate.forge.interface import Event, ForgeError
from tollgate.forge.timeline import LastEdit, commands_in_review, hidden_after, with_cancels_as_edited

OPENING_SECONDS = 2
OPINIONS = ("APPROVED", "REQUEST_CHANGES")
Entries = list[wire.Event | None]


async def read(api: GiteaApi, pull: wire.PullRequest) -> tuple[Entries, list[wire.Review]]:
    """Gitea cuts the pages and then drops the line comments, so only other lists can show where it ends."""
    issue = f"{api.repo}/issues/{pull.number}"
    for empty_pages in (EMPTY_PAGES**power for power in range(1, 6)):
        known = await _latest_id(api, issue, pull) if api.pages_every_list else 0
        entries, reviews = await api.filtered(f"{issue}/timeline", Entries, empty_pages), []
        if api.pages_every_list or any(not each or each.type.startswith("review") for each in entries):
            reviews = await api.filtered(f"{api.repo}/pulls/{pull.number}/reviews", list[wire.Review])
        # A review dismisses its writer's last one. That must not show without the review itself.
        if _lacks_an_opinion(entries, reviews):
            entries = await api.filtered(f"{issue}/timeline", Entries, empty_pages)
        shown = [each for each in entries if each]
        # A review's own entry comes after its line comments, and a page holds at least one.
        seen = {each.review_id for each in shown}
        unseen = sum(each.comments_count for each in reviews if each.id not in seen)
        is_whole = unseen < empty_pages and known <= max((each.id for each in shown), default=0)
        if is_whole or not api.pages_every_list:
            return await _without_harmless_nulls(api, issue, entries, reviews), reviews
    raise ForgeError(f"the gate can't find the end of the timeline of #{pull.number}")


def _lacks_an_opinion(entries: Entries, reviews: Sequence[wire.Review]) -> bool:
    shown = {each.review_id for each in entries if each}
    return any(each.state in OPINIONS and each.id not in shown for each in reviews)


async def _without_harmless_nulls(
    api: GiteaApi, issue: str, entries: Entries, reviews: Sequence[wire.Review]
) -> Entries:
    """A mention in a comment that was deleted leaves a null, and anyone can cause one."""
    if None not in entries or _lacks_an_opinion(entries, reviews):
        return entries
    ids, last = {each.id for each in entries if each}, entries[-1].id if entries[-1] else math.inf
    # One that was written since the timeline was read is not hidden.
    if any(
        each.id not in ids and each.id < last
        for each in await api.all(f"{issue}/comments", list[wire.Comment])
    ):
        return entries
    return [each for each in entries if each]


async def _latest_id(api: GiteaApi, issue: str, pull: wire.PullRequest) -> int:
    comments = await api.all(f"{issue}/comments", list[wire.Comment])
    latest = await api.all(f"{issue}/timeline?since={quote(pull.updated_at.isoformat())}", Entries)
    return max([0, *(each.id for each in comments), *(each.id for each in latest if each)])


def events(pull: wire.PullRequest, entries: Entries, reviews: Sequence[wire.Review]) -> tuple[Event, ...]:
    """Gitea lists null for an entry that it fails to load. That keeps its place behind the one before it."""
    ids = itertools.accumulate(entries, lambda last, each: each.id if each else last, initial=0)
    by_id, found = {review.id: review for review in reviews}, list[Event]()
    replaced = _only_replaced(entries, reviews)
    for _, entry in sorted(zip([*ids][1:], entries, strict=True), key=lambda pair: pair[0]):
        found += _events(entry, by_id, replaced) if entry else [hidden_after(found)]
    # The labels that it was opened with are recorded just before the commits that it was opened with.
    first = next((each for each in found if each.kind != "label"), None)
    if (
        first
        and first.kind == "push"
        and not first.before
        and first.at - pull.created_at.timestamp() <= OPENING_SECONDS
    ):
        found.insert(0, found.pop(found.index(first)))
    edited = (each for each in entries if each and each.updated_at != each.created_at)
    edits = {str(each.id): LastEdit(each.updated_at.timestamp()) for each in edited}
    return tuple(with_cancels_as_edited(found, edits))


def _only_replaced(entries: Entries, reviews: Sequence[wire.Review]) -> set[int]:
    """Gitea marks a review as dismissed once its writer gives another, though nobody took it back."""
    opinions = sorted((each for each in reviews if each.state in OPINIONS), key=lambda each: each.id)
    standing = {each.user: each for each in opinions}
    dismissed = {each.review_id for each in entries if each and each.type == "dismiss_review"}
    return {each.id for each in opinions if not standing[each.user].dismissed} - dismissed


def _events(entry: wire.Event, reviews: Mapping[int, wire.Review], replaced: Set[int]) -> Iterator[Event]:
    event = functools.partial(Event, id=str(entry.id), at=entry.created_at.timestamp(), by=entry.by)
    comment = functools.partial(
        event, kind="comment", text=entry.body, edited=entry.updated_at != entry.created_at
    )
    match entry.type:
        case "review" if review := reviews.get(entry.review_id):
            if review.state in OPINIONS:
                yield event(
                    kind="approval" if review.state == "APPROVED" else "rejection",
                    commit=review.commit_id,
                    dismissed=review.dismissed,
                )
            dismissed = review.dismissed and review.id not in replaced
            yield from commands_in_review(comment(commit=review.commit_id, dismissed=dismissed))
        case "comment":
            yield comment()
        case "label" if entry.label:
            yield event(kind="label" if entry.body else "unlabel", text=entry.label.name)
        case "pull_push":
            push = msgspec.json.decode(entry.body, type=wire.Push)
            commits = push.commit_ids or [""]
            yield event(kind="push", commit=commits[-1], before=commits[0] if push.is_force_push else "")
        case "change_target_branch":
            yield event(kind="retarget", text=entry.new_ref, left=entry.old_ref)
        case "close" | "merge_pull":
            yield event(kind="close")
