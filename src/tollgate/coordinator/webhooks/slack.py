"""Notices as one message to a Slack webhook. What people wrote goes only where Slack reads no markup."""

import html
from collections.abc import Sequence

from tollgate.api.schemas import Notice
from tollgate.base.gates import DEFAULT_GATE
from tollgate.base.wording import NOT_CONFIRMED, moment

# Slack takes about one message a second, of up to 50 blocks.
MOST_NOTICES, GAP_SECONDS = 20, 1.0
MOST_CHARACTERS = 150


def message(notices: Sequence[Notice]) -> dict[str, object]:
    blocks: list[object] = []
    lines = []
    for notice in notices:
        headline, details = _headline(notice), " · ".join(map(_escaped, filter(None, _details(notice))))
        link = f"<{html.escape(notice.url, quote=False)}|{headline}>"
        blocks += [
            {"type": "section", "text": {"type": "mrkdwn", "text": link, "verbatim": True}},
            {"type": "context", "elements": [{"type": "plain_text", "text": details, "emoji": False}]},
        ]
        lines.append(f"{headline}: {details}")
    # Notifications show `text`.
    return {
        "text": "\n".join(lines),
        "mrkdwn": False,
        "parse": "none",
        "unfurl_links": False,
        "blocks": blocks,
    }


def _headline(notice: Notice) -> str:
    """Only the gate's own words."""
    if notice.change and notice.event in ("confirmed", "overturned"):
        return f"The failure of change {notice.change.id} was {notice.event}"
    if notice.change and notice.change.confirmation == "pending":
        return f"Change {notice.change.id} failed, which is {NOT_CONFIRMED}"
    if notice.change:
        return f"Change {notice.change.id} {'was ' * (notice.event == 'withdrawn')}{notice.event}"
    if notice.event == "paused":
        return "Merging is paused"
    return "A pause has ended, but another holds" if notice.still_paused else "A pause has ended"


def _details(notice: Notice) -> list[str | None]:
    where = notice.branch if notice.gate == DEFAULT_GATE else f"{notice.gate}: {notice.branch}"
    if change := notice.change:
        return [change.title, change.author, None if notice.event == "merged" else change.verdict, where]
    assert notice.pause
    by, until = notice.pause.by, notice.pause.until if notice.event == "paused" else None
    return [notice.pause.reason, by and f"set by {by}", f"until {moment(until)}" if until else None, where]


def _escaped(text: str) -> str:
    """On one line, so that it can't pass for another notice."""
    line = " ".join(text.split())
    return html.escape(line[:MOST_CHARACTERS] + "…" * (len(line) > MOST_CHARACTERS), quote=False)
