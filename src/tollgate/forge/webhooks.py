"""What the forges' webhooks have in common: the signature, and a comment."""

import hmac
from datetime import datetime

from msgspec import Struct, field

from tollgate.forge.interface import Event
from tollgate.forge.timeline import LastEdit, as_edited, is_cancel
from tollgate.runtime.tokens import Tokens, Unauthorized


class Writer(Struct):
    login: str = ""
    id: int = 0


class Comment(Struct):
    id: int
    created_at: datetime
    body: str | None = None
    user: Writer | None = None
    html_url: str = ""
    updated_at: datetime | None = None


class Earlier(Struct):
    text: str | None = field(name="from", default=None)


class Edit(Struct):
    body: Earlier | None = None


def texts_of(comment: Comment, edit: Edit | None) -> list[str]:
    """What it says, and what it said before the edit."""
    return [each for each in (comment.body, edit and edit.body and edit.body.text) if each]


def cancels_in(
    number: int, comment: Comment | None, edit: Edit | None, sender: Writer | None = None
) -> dict[int, list[Event]]:
    # Gitea tells of a comment on a line of the diff in the same way, and that is no command.
    if not (comment and comment.user) or "/files#" in comment.html_url:
        return {}
    at, writer, editor = comment.created_at.timestamp(), comment.user, sender or Writer()
    versions = [
        Event(id=str(comment.id), kind="comment", at=at, by=writer.login, by_id=writer.id, text=text)
        for text in texts_of(comment, edit)
    ]
    if not (cancel := next(filter(is_cancel, versions), None)):
        return {}
    if edit and comment.updated_at and cancel.text == comment.body:
        last_edit = LastEdit(comment.updated_at.timestamp(), editor.login, editor.id)
        return {number: as_edited(cancel, last_edit)}
    return {number: [cancel]}


def secret_file(forge: str) -> str:
    return f"{forge}-webhook"


def require_signature(tokens: Tokens, forge: str, shown: str, body: bytes) -> None:
    """`shown` is the body's HMAC-SHA256 in hex, under any line of the secret's file."""
    expected = (hmac.new(secret.encode(), body, "sha256") for secret in tokens.lines(secret_file(forge)))
    given = shown.encode(errors="replace")
    if not any(hmac.compare_digest(given, each.hexdigest().encode()) for each in expected):
        raise Unauthorized(
            f"missing or wrong signature: the webhook's secret must be in {secret_file(forge)}"
        )
