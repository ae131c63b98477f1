"""Waits and worker time, by day, by project and by class."""

import json
import math
import sqlite3
import time
from collections import defaultdict
from collections.abc import Sequence

import msgspec

from tollgate.api.schemas import NO_CLASS, Usage, WorkerTime
from tollgate.coordinator.history.catalog import DAY_SECONDS

NO_PROJECT, TOP_LEVEL, MAIN_ALONE = "(not known)", "(top level)", "(main alone)"
NOT_ENDED = "(still queued)"

PROJECT = f"coalesce(iif(project = '', '{TOP_LEVEL}', project), '{NO_PROJECT}')"
CLASS = f"coalesce(class, '{NO_CLASS}')"
NOT_SHOWN = "(SELECT value FROM json_each(:not_shown))"
WAITS = f"""
SELECT day, {PROJECT}, {CLASS}, sum(state = 'merged'), sum(standing = 'pending'),
    sum(standing = 'overturned'), json_group_array(waited_ms)
FROM endings WHERE day >= :day AND state != 'withdrawn' AND id NOT IN {NOT_SHOWN}
GROUP BY day, project, class
"""
# The fourth column names a field of `WorkerTime`.
WORK = f"""
SELECT CAST(b.ended_at / {DAY_SECONDS} AS INTEGER), iif(b.change IS NULL, '{MAIN_ALONE}', {PROJECT}),
    iif(b.change IS NULL, '{MAIN_ALONE}', iif(e.id IS NULL, '{NOT_ENDED}', {CLASS})), CASE
    WHEN hung THEN 'hung' WHEN kind = 'scout' THEN 'scouts' WHEN kind = 'main' THEN 'main'
    WHEN e.build = b.id THEN 'useful' ELSE 'discarded' END, sum(worker_seconds)
FROM builds AS b LEFT JOIN endings AS e ON e.id = b.change
WHERE b.ended_at >= :since AND coalesce(e.id, 0) NOT IN {NOT_SHOWN} GROUP BY 1, 2, 3, 4
"""
# The longest wait bounds the endings that a pause can have touched.
PAUSED = f"""
SELECT total(max(0, min(ended_at, :end) - max(ended_at - waited_ms / 1000.0, :start)))
FROM endings INDEXED BY endings_by_time
WHERE ended_at BETWEEN max(:start, :since) AND :end + :longest
    AND state != 'withdrawn' AND id NOT IN {NOT_SHOWN}
"""
WAITED = f"""
SELECT total(waited_ms) / 1000, max(waited_ms) / 1000.0
FROM endings WHERE day >= :day AND state != 'withdrawn' AND id NOT IN {NOT_SHOWN}
"""


class _Tally:
    def __init__(self) -> None:
        self.merged = self.pending = self.overturned = 0
        self.waits: list[int] = []
        self.work: defaultdict[str, float] = defaultdict(float)

    def usage(self, name: str) -> Usage:
        waits = sorted(self.waits)
        p50, p99, most = (
            waits[math.ceil(share * len(waits)) - 1] / 1000 if waits else None for share in (0.5, 0.99, 1)
        )
        return Usage(
            name=name,
            merged=self.merged,
            failed=len(waits) - self.merged,
            pending=self.pending,
            overturned=self.overturned,
            wait_p50_seconds=p50,
            wait_p99_seconds=p99,
            wait_max_seconds=most,
            worker_seconds=WorkerTime(total=sum(self.work.values()), **self.work),
        )


def usage(
    db: sqlite3.Connection, since: float, not_shown: list[int]
) -> tuple[Usage, list[Usage], list[Usage], list[Usage]]:
    """In all, by UTC day with the latest first, and by project and by class with the costliest first."""
    values = {"since": since, "day": since // DAY_SECONDS, "not_shown": json.dumps(not_shown)}
    whole, days, projects = _Tally(), defaultdict[int, _Tally](_Tally), defaultdict[str, _Tally](_Tally)
    classes = defaultdict[str, _Tally](_Tally)
    for day, project, name, merged, pending, overturned, text in db.execute(WAITS, values):
        waits = msgspec.json.decode(text)
        for tally in (whole, days[day], projects[project], classes[name]):
            tally.merged += merged
            tally.pending += pending
            tally.overturned += overturned
            tally.waits += waits
    for day, project, name, use, seconds in db.execute(WORK, values):
        for tally in (whole, days[day], projects[project], classes[name]):
            tally.work[use] += seconds
    by_day = [
        days[day].usage(time.strftime("%Y-%m-%d", time.gmtime(day * DAY_SECONDS)))
        for day in sorted(days, reverse=True)
    ]
    has_classes = classes.keys() - {NO_CLASS, MAIN_ALONE, NOT_ENDED}
    return (
        whole.usage("all"),
        by_day,
        _costliest_first(projects),
        _costliest_first(classes if has_classes else {}),
    )


def paused_share(
    db: sqlite3.Connection, since: float, not_shown: list[int], pauses: Sequence[tuple[float, float]]
) -> float:
    """The share of the ended changes' waits that fell within these pauses."""
    values = {"since": since, "day": since // DAY_SECONDS, "not_shown": json.dumps(not_shown)}
    waited, longest = db.execute(WAITED, values).fetchone() if pauses else (0, 0)
    if not waited:
        return 0.0
    spans = (values | {"start": start, "end": end, "longest": longest} for start, end in pauses)
    return float(sum(db.execute(PAUSED, span).fetchone()[0] for span in spans) / waited)


def _costliest_first(tallies: dict[str, _Tally]) -> list[Usage]:
    found = (tally.usage(name) for name, tally in tallies.items())
    return sorted(found, key=lambda each: (-each.worker_seconds.total, -each.merged - each.failed, each.name))
