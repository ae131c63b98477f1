"""Plays one short ladder with the production rule and rounds, but no gate, for far larger samples.

It is harsher than the gate: a complete ladder is a verdict, and no whole build gets a chance to pass.
"""

import heapq
import itertools
import math

from tollgate.core.model import Base, Build, Focus, Seat, ShardResult
from tollgate.core.verdicts import short_ladder, short_rounds
from tollgate.core.verdicts.ladder_model import Cited, FirstFailure, Ladder, Setup
from tollgate.core.verdicts.ladder_planner import MOST_BUILDS
from tollgate.core.verdicts.short_ladder import ShortEvidence
from tollgate.lab.verdicts.play import TEST
from tollgate.lab.verdicts.runs import START, USUAL, Ending, Runs, Tree
from tollgate.lab.verdicts.worlds import Setting, World


def short_ladder_alone(world: World, setting: Setting, runs: Runs) -> Ending:
    now, records = START + runs.first.shown + runs.wait_for_prefix, itertools.count(1)
    terms = short_ladder.terms(
        short_ladder.MACHINES,
        0,
        thorough=setting.has_ladders,
        is_unsteady=world.known,
        is_own=not world.story,
    )
    setup = Setup(base=Base(0, ""), firsts=(FirstFailure(0, TEST, START, runs.first.shown),), short=terms)
    ladder, builds = Ladder(setup=setup, opened_at=now, opened_index=0), list[Build]()
    # When each build ends, its number, and whether it fails.
    ends: list[tuple[float, int, bool]] = []
    while len(builds) < MOST_BUILDS and not world.hang:
        evidence = ShortEvidence(ladder, builds)
        if outcome := evidence.outcome():
            return "failed" if isinstance(outcome, Cited) else "cleared"
        if (too_slow_at := short_rounds.too_slow_at(evidence, 0 if world.young else USUAL)) <= now:
            break
        due = short_rounds.starts(evidence, now)
        counts: dict[Tree, int] = {"without": due.sentries, "with": due.with_it}
        for tree in (tree for tree, count in counts.items() for _ in range(count)):
            course = runs.short_course(tree)
            fails = runs.short_bad_until(now + course.exposed, tree) is not None
            heapq.heappush(ends, (now + (course.shown if fails else course.ends), len(builds), fails))
            builds.append(_started(len(builds), tree, now, next(records)))
        now = min(due.wake_at, too_slow_at, ends[0][0] if ends else math.inf)
        if ends and ends[0][0] == now:
            _, number, fails = heapq.heappop(ends)
            build = builds[number]
            build.ended_at, build.ended_index = now, next(records)
            _end(build, fails=fails, confirms=runs.confirms("without" if build.subject else "with"))
    return "cleared"


def _started(id: int, tree: Tree, now: float, index: int) -> Build:
    return Build(
        id=id,
        kind="scout" if tree == "with" else "main",
        purpose="ladder" if tree == "with" else "sentry",
        subject=None if tree == "with" else 1,
        candidate=0,
        change=None,
        base="",
        base_depth=0,
        job="",
        shards=1,
        focus=Focus((TEST,)),
        planned_at=now,
        state="running",
        started_at=now,
        started_index=index,
        seats=(Seat("", f"m{id}"),),
    )


def _end(build: Build, *, fails: bool, confirms: bool) -> None:
    if fails:
        build.state, build.reason, build.named_at[TEST] = "failed", "tests", build.ended_index
    else:
        result = ShardResult(
            shard=0, worker="", tree="", outcome="passed", seconds=0, confirmed=(TEST,) * confirms
        )
        build.state, build.results = "passed", [result]
