"""What one of Gitea's webhooks tells of a pull request."""

from tollgate.forge.gitea import wire
from tollgate.forge.interface import Event, Hint
from tollgate.forge.timeline import objects
from tollgate.forge.webhooks import cancels_in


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
