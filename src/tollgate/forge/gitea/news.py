"""What Gitea's webhooks tell of a pull request, and what only a repository's log of activity shows.

That log leaves out the users who hide their activity.
"""

from collections import defaultdict

import msgspec
from msgspec.structs import replace

from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.gitea.timeline import Entries
from tollgate.forge.interface import Event, ForgeError, Hint, Push
from tollgate.forge.timeline import objects
from tollgate.forge.webhooks import Comment, cancels_in

_REMARKS = ("comment_pull", "approve_pull_request", "reject_pull_request")


def in_webhook(delivery: wire.Delivery, now: float) -> Hint:
    """`now` is by Gitea's clock."""
    if not (subject := delivery.pull_request or (delivery.issue if delivery.is_pull else None)):
        return Hint()
    moved = [subject.number] if delivery.action in ("opened", "synchronized") else []
    cancels = cancels_in(subject.number, delivery.comment, delivery.changes, delivery.sender)
    if (review := _review(delivery, subject, now)) and objects(review):
        cancels = {subject.number: [review]}
    heads = dict.fromkeys(moved, subject.head.sha) if subject.head else {}
    comments = {}
    if (comment := delivery.comment) and comment.updated_at and delivery.action != "created":
        comments[comment.id] = 0 if delivery.action == "deleted" else comment.updated_at.timestamp()
    return Hint([subject.number], moved, cancels, heads, subject=subject.number, comments=comments)


def _review(delivery: wire.Delivery, pull: wire.Numbered, now: float) -> Event | None:
    """It comes with no id and no time. It was written between the pull request's last change and now."""
    if not (delivery.review and delivery.sender and pull.head and pull.updated_at):
        return None
    earliest = pull.updated_at.timestamp()
    return Event(
        id=f"review-{earliest:.0f}",
        kind="rejection" if delivery.review.type == "pull_request_review_rejected" else "comment",
        at=max(earliest, int(now)),
        earliest=earliest,
        by=delivery.sender.login,
        text=delivery.review.content,
        commit=pull.head.sha,
    )


async def _read(api: GiteaApi, fork: str, since: float) -> list[wire.Action]:
    """Oldest first."""
    path = f"{f'/repos/{fork}' if fork else api.repo}/activities/feeds"

    async def read() -> list[wire.Action]:
        actions = {}
        async for action in api.paged(path, list[wire.Action], list):
            if action.created.timestamp() < since:
                break
            actions[action.id] = action
        return [actions[id] for id in sorted(actions)]

    return await (api.unless_refused(read, 403, 404) if fork else read()) or []


async def cancels(api: GiteaApi, since: float) -> list[Hint]:
    """It keeps the start of a comment as that was written, until the comment is deleted."""
    found = []
    for action in await _read(api, "", since):
        number, _, text = action.content.partition("|")
        if action.op_type in _REMARKS and action.comment and number.isdecimal():
            comment = replace(action.comment, user=action.act_user)
            written = cancels_in(int(number), replace(comment, body=text), None)
            if written:
                found.append(await _unless_on_a_line(api, int(number), comment, Hint(cancels=written)))
    return found


async def _unless_on_a_line(api: GiteaApi, number: int, comment: Comment, cancel: Hint) -> Hint:
    """A comment on a line of the diff is no command. Only its absence from the timeline shows it."""
    try:
        entries = await api.filtered(f"{api.repo}/issues/{number}/timeline", Entries)
    except ForgeError:
        # One pull request that can't be read must not stop the others, and a doubt must not land it.
        return Hint(unseen={number: comment.created_at.timestamp()})
    return cancel if any(each and each.id == comment.id for each in entries) else Hint()


async def pushes_by_ref(api: GiteaApi, fork: str, since: float) -> dict[str, list[Push]]:
    """Oldest first. A branch that was renamed looks like a new one."""
    pushes, just_made = defaultdict[str, list[Push]](list), set[str]()
    for action in [each for each in await _read(api, fork, since) if each.op_type == "commit_repo"]:
        # A new branch gets an empty action, and then one that gives some parent as the old head.
        if not action.content:
            just_made.add(action.ref_name)
            continue
        link = msgspec.json.decode(action.content, type=wire.Pushed).compare_url
        before, _, after = link.rpartition("/")[2].partition("...")
        replaced = "" if action.ref_name in just_made else before
        pushes[action.ref_name].append(Push(action.created.timestamp(), replaced, after))
        just_made.discard(action.ref_name)
    return pushes
