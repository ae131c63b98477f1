"""Which tests are flaky, and what they have cost.

A flake is proven if the same tree also passed with the same diff and jobs. With another diff, a job may have
skipped the test. It is only a guess if every change in the build went on to merge as it was, since what
landed in between may have repaired it. A failure that repeats for one change supports no guess,
and nor does a control's.
A test is listed only if one of its failures can't be put down to an outage.
"""

import json
import math
import sqlite3
from collections.abc import Iterable, Iterator
from itertools import groupby, pairwise
from typing import NamedTuple

import msgspec

from tollgate.api.schemas import Flake
from tollgate.core.thresholds import THRESHOLDS

# When a build began, and its id, since many begin in one step.
Turn = tuple[float, float]

# A build that was cancelled this soon after a failure ahead of it is taken to be that failure's cost.
FALLOUT_SECONDS = 1.0
# Two runs of a test that began within this share of a run would have met the same outage.
TOGETHER = 0.05
# So many builds may pass during an outage for want of a test to run. They are looked for among the next few.
OTHER_PASSES, NEAR_BUILDS = 5, 200

FLAKED = f"""
CREATE TEMP TABLE flaked AS WITH red AS (
    SELECT base FROM builds AS b
    WHERE change IS NULL AND subject IS NULL AND tree IS NOT NULL AND state = 'failed'
    GROUP BY base
    HAVING count(*) >= :red OR NOT EXISTS (SELECT 1 FROM builds WHERE state = 'passed' AND tree = b.tree)
), judged AS (
    SELECT f.test, f.ahead_runs, b.*,
        b.state = 'passed' OR EXISTS (
            SELECT 1 FROM builds WHERE state = 'passed' AND tree = b.tree AND selection = b.selection
        ) AS same_tree,
        EXISTS (
            SELECT 1 FROM builds WHERE id IN (
                SELECT id FROM builds WHERE state = 'passed' AND tree = b.tree AND selection = b.selection
                UNION ALL SELECT own.build WHERE own.state = 'merged'
            )
                AND abs(started_at - b.started_at) <= {TOGETHER} * (ended_at - started_at)
                AND started_at < b.ended_at
        ) AS passed_beside,
        count(*) OVER (PARTITION BY f.test, b.change, b.subject) > 1 AS repeated,
        own.state = 'merged' AS merged, own.build AS decider
    FROM failures AS f CROSS JOIN builds AS b ON b.id = f.build
        LEFT JOIN endings AS own ON own.id = b.change AND b.subject IS NULL
    WHERE passed_beside OR b.base NOT IN red AND NOT b.excused
)
SELECT *, state != 'passed' AS wasted, state = 'failed' AND kind = 'chain' AS in_chain FROM judged
WHERE same_tree OR merged AND NOT repeated AND NOT EXISTS (
    SELECT 1 FROM json_each(ahead_runs) AS run CROSS JOIN endings AS ahead INDEXED BY endings_unmerged
    WHERE ahead.state != 'merged'
        AND ahead.id BETWEEN json_extract(run.value, '$[0]') AND json_extract(run.value, '$[1]')
)"""
# The failures of good trees, of controls and of known outages, each with the passes that end its spell:
# of its tree, of a control of its change, the one that landed that, and the next after `OTHER_PASSES`.
FAILURES = f"""
WITH alike AS (
    SELECT test, id FROM flaked UNION
    SELECT test, id FROM failures CROSS JOIN builds ON id = build WHERE subject IS NOT NULL OR excused
)
SELECT test, b.id, b.started_at, b.ended_at, (
    SELECT json_group_array(json_array(id, started_at, ended_at)) FROM builds WHERE id IN (
        SELECT id FROM builds WHERE state = 'passed' AND tree = b.tree AND selection = b.selection
        UNION ALL SELECT id FROM builds WHERE state = 'passed' AND subject = coalesce(b.subject, b.change)
        UNION ALL SELECT build FROM endings WHERE state = 'merged' AND id = coalesce(b.subject, b.change)
        UNION ALL SELECT (
            SELECT id FROM builds WHERE state = 'passed' AND id BETWEEN b.id AND b.id + {NEAR_BUILDS}
            ORDER BY id LIMIT 1 OFFSET {OTHER_PASSES}
        )
    )
) FROM alike CROSS JOIN builds AS b USING (id)
"""
FLAKES = """
WITH fallout AS (
    SELECT f.id, f.test, count(*) AS runs,
        sum(c.worker_seconds) AS work, sum(c.ended_at - c.started_at) AS wait
    FROM flaked AS f CROSS JOIN builds AS c INDEXED BY builds_by_time
    WHERE f.in_chain AND c.ended_at BETWEEN f.ended_at AND f.ended_at + :fallout
        AND c.state = 'cancelled' AND c.kind = 'chain' AND c.change > f.change
    GROUP BY f.id, f.test
), costed AS (
    SELECT f.*, f.wasted + coalesce(o.runs, 0) AS runs,
        f.wasted * f.worker_seconds + coalesce(o.work, 0) AS work,
        coalesce(o.wait, 0) + f.in_chain * max(0, coalesce(
            (SELECT min(started_at) FROM builds WHERE change = f.change AND kind = 'chain' AND id > f.id),
            (SELECT started_at FROM builds WHERE id = f.decider AND f.merged),
            -- The flake failed the change, which then waited for its retry.
            (SELECT min(started_at) FROM builds WHERE state = 'passed' AND tree = f.tree AND base = f.base),
            f.started_at
        ) - f.started_at) + max(0, coalesce(
            -- A control's flake puts its suspect's verdict off, unless a copy has passed beside it.
            (SELECT min(started_at) FROM builds
                WHERE state = 'passed' AND subject = f.subject AND ended_at > f.ended_at),
            f.started_at
        ) - f.started_at) AS wait,
        first_value(f.change) OVER (PARTITION BY f.test ORDER BY f.change IS NULL, f.id) AS since_change
    FROM flaked AS f LEFT JOIN fallout AS o USING (id, test)
)
SELECT test, max(same_tree) AS proven, count(*) AS failures, sum(same_tree) AS same_tree_passed, since_change,
    min(id) AS first_build, max(id) AS last_build, min(ended_at) AS first_at, max(ended_at) AS last_at,
    sum(runs) AS wasted_runs, sum(work) AS worker_seconds, sum(wait) AS wait_seconds
FROM costed GROUP BY test HAVING max(passed_beside OR id NOT IN (SELECT value FROM json_each(:struck)))
ORDER BY proven DESC, wasted_runs DESC, failures DESC, wait_seconds DESC, test LIMIT :limit
"""
RUNS_BETWEEN = "SELECT count(*) FROM builds WHERE id >= ? AND id < ? AND state IN ('passed', 'failed')"


class Failure(NamedTuple):
    test: str
    began: Turn
    build: int
    # From then on, a failure of the test is another event.
    over: Turn


def over(began: Turn, ended_at: float, passes: Iterable[tuple[int, float, float]]) -> Turn:
    """`passes` speak for the tests of the failed build. Each is an id, a start and an end."""
    # A pass that began earlier dates no recovery, so the failure then stands for one more run.
    turns = (
        (start, id) if (start, id) >= began else (ended_at + end - start, math.inf)
        for id, start, end in passes
    )
    return min(turns, default=(2 * ended_at - began[0], math.inf))


def struck_builds(failures: Iterable[Failure]) -> set[int]:
    """The builds that a short outage failed, which show no flake.

    An outage fails a test in every build that runs it, so its failures follow each other with no pass begun
    in between. Not just any pass counts, since a job may select its tests.
    """
    struck = set[int]()
    for _, alike in groupby(sorted(failures), lambda failure: failure.test):
        for earlier, later in pairwise(alike):
            if later.began < earlier.over:
                struck |= {earlier.build, later.build}
    return struck


def flaky_tests(db: sqlite3.Connection, limit: int) -> list[Flake]:
    """The proven ones first, and then the worst first."""
    db.execute("PRAGMA temp_store = MEMORY")
    db.execute(FLAKED, {"red": THRESHOLDS.red_after_failures})
    struck = json.dumps([*struck_builds(_failures(db))])
    db.row_factory = sqlite3.Row
    rows = db.execute(FLAKES, {"fallout": FALLOUT_SECONDS, "struck": struck, "limit": limit}).fetchall()
    # One pass over the builds, from the newest, counts those since each test's first flake.
    runs_since, runs, below = {}, 0, 2**62
    for first in sorted({row["first_build"] for row in rows}, reverse=True):
        runs_since[first] = runs = runs + db.execute(RUNS_BETWEEN, [first, below]).fetchone()[0]
        below = first
    found = [{**row, "runs": max(row["failures"], runs_since[row["first_build"]])} for row in rows]
    return msgspec.convert(found, list[Flake], strict=False)


def _failures(db: sqlite3.Connection) -> Iterator[Failure]:
    for test, id, started_at, ended_at, passes in db.execute(FAILURES):
        began = (started_at, id)
        yield Failure(test, began, id, over(began, ended_at, json.loads(passes)))
