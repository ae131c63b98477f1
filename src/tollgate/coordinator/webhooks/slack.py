"""Notices as one message to a Slack webhook. What people wrote goes only where Slack reads no markup."""

import html
from collections.abc import Sequence

from tollgate.api.schemas import Notice
from tollgate.base.gates import DEFAULT_GATE
from tollgate.base.wording import NOT_CONFIRMED, moment

# Slack takes about one message a second, of up to 50 blocks.
MOST_NOTICES, GAP_SECONDS = 20, 1.0
# A verdict ends with why its change will not return.
MOST_CHARACTERS, MOST_OF_A_VERDICT = 150, 300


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
    if notice.change and notice.event == "overturned":
        again = notice.change.retried_as
        sequel = f"it is queued again as change {again}" if again else "it is not queued again"
        return f"The failure of change {notice.change.id} was overturned, and {sequel}"
    if notice.change and notice.event == "confirmed":
        return f"The failure of change {notice.change.id} was confirmed"
    if notice.change and notice.change.confirmation == "pending":
        return f"Change {notice.change.id} failed, which is {NOT_CONFIRMED}"
    if notice.change:
        ending = "was withdrawn" if notice.event == "withdrawn" else notice.event
        return f"Change {notice.change.id} {ending}"
    if notice.quarantine and notice.event == "quarantined":
        return "A test is quarantined"
    if notice.quarantine:
        return "A test's quarantine has " + ("expired" if notice.quarantine.expired else "been ended")
    if notice.event == "paused":
        return "Merging is paused"
    return "A pause has ended, but another holds" if notice.still_paused else "A pause has ended"


def _details(notice: Notice) -> list[str | None]:
    where = _line(notice.branch if notice.gate == DEFAULT_GATE else f"{notice.gate}: {notice.branch}")
    if change := notice.change:
        verdict = None if notice.event == "merged" else _line(change.verdict, MOST_OF_A_VERDICT)
        return [_line(change.title), _line(change.author), verdict, where]
    if told := notice.quarantine:
        lasts = f"until {moment(told.until)}" if notice.event == "quarantined" else None
        return [_line(told.test), _line(told.reason), told.by and _line(f"by {told.by}"), lasts, where]
    assert notice.pause
    by, until = notice.pause.by, notice.pause.until if notice.event == "paused" else None
    set_by = by and _line(f"set by {by}")
    return [_line(notice.pause.reason), set_by, f"until {moment(until)}" if until else None, where]


def _line(text: str, most: int = MOST_CHARACTERS) -> str:
    """On one line, so that it can't pass for another notice."""
    line = " ".join(text.split())
    return f"{line[:most]}…" if len(line) > most else line


def _escaped(text: str) -> str:
    return html.escape(text, quote=False)
