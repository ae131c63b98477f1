"""Plays a suspect's ladders with the production rule and rungs, but no gate, for far larger samples.

It is meant to be harsher than the gate. A complete ladder and one failed chain build make a verdict, main is
never found red, and a fresh ladder opens as soon as one's controls have failed. It knows only outages.
"""

import heapq
import math

from msgspec.structs import replace

from tollgate.core.model import HUNG, Base, Build, Purpose, ShardResult, Symptom
from tollgate.core.verdicts.ladder import Evidence, early_witness, lacks, late_witness
from tollgate.core.verdicts.ladder_model import Cited, FirstFailure, Ladder, Setback, Setup, Witness
from tollgate.core.verdicts.ladder_planner import MOST_BUILDS
from tollgate.core.verdicts.ladder_trial import CONTROLS
from tollgate.core.verdicts.proof import LEAST_FAILURES
from tollgate.core.verdicts.rungs import starts
from tollgate.lab.verdicts.runs import GIVEN_UP_AT, SILENT_AFTER, START, USUAL, Ending, Fate, Runs, Tree
from tollgate.lab.verdicts.worlds import Setting, World

# A build of main gets so much longer before it is stopped as hung.
PATIENCE_OF_MAIN = 4
# No witness that starts later than this after a ladder has opened is drawn.
WITNESSES_FOR = 3 * USUAL

# A witness passes, or a build meets its fate. With no fate, it goes silent.
_Event = tuple[float, int, Build | Witness, Fate | None]


def can_play(world: World, setting: Setting) -> bool:
    return (
        setting.has_ladders and world.cause not in ("flake", "sick") and not (world.lost or world.failovers)
    )


def _index(at: float) -> int:
    """Of what ends at that time. What starts then has the next."""
    return 2 * int(at * 1000)


class LaddersAlone:
    def __init__(self, world: World, setting: Setting, runs: Runs) -> None:
        self._world, self._setting, self._runs = world, setting, runs
        self._cause = HUNG if world.hang else ""
        self._now, self._cleared_at = START, math.inf
        self._events: list[_Event] = []
        self._builds: list[Build] = []
        self._controls: list[Build] = []
        self._setbacks = self._next_id = 0

    def run(self) -> Ending:
        world, runs = self._world, self._runs
        until = math.inf if world.story else runs.bad_until(START + runs.first.exposed, "with")
        fate = runs.fate(START, runs.first, "with", until, 1)
        if not world.story:
            self._note_exact(fate, START + runs.first.rest_ends)
        self._now = START + SILENT_AFTER if world.quiet else fate.silent_at or fate.ends_at
        first = FirstFailure(0, self._cause, START, self._now - START)
        self._now += runs.wait_for_prefix
        while self._now + runs.quickest_pass < min(self._cleared_at, GIVEN_UP_AT):
            deciding = [self._note_exact(*self._draw("with")) for _ in range(LEAST_FAILURES)]
            outcome = self._climb(first)
            if isinstance(outcome, Cited):
                return "failed" if any(deciding) or self._setbacks else "cleared"
            self._setbacks += 1
        return "cleared" if self._cleared_at < math.inf else "undecided"

    def _draw(self, tree: Tree, *, is_blind: bool = False) -> tuple[Fate, float]:
        """The fate of a build that starts now, and when its other shards end."""
        runs, now = self._runs, self._now
        course = runs.course(tree)
        until = None if is_blind else runs.bad_until(now + course.exposed, tree)
        patience = 1 if tree == "with" else PATIENCE_OF_MAIN
        return runs.fate(now, course, tree, until, patience), now + course.rest_ends

    def _note_exact(self, fate: Fate, rest_ends_at: float) -> bool:
        """Whether it fails."""
        if fate.outcome == "passed":
            self._cleared_at = min(self._cleared_at, max(fate.ends_at, rest_ends_at))
        return fate.outcome != "passed"

    def _climb(self, first: FirstFailure) -> Cited | Setback:
        setup = Setup(base=Base(0, ""), firsts=(first,))
        ladder = Ladder(
            setup=setup, opened_at=self._now, opened_index=_index(self._now), setbacks=self._setbacks
        )
        self._events, self._builds, self._controls = [], [], []
        for _ in range(CONTROLS):
            self._start("without", "control", is_whole=True)
        wake_at = self._start_due(self._evidence(ladder))
        if foregone := self._foregone():
            return foregone
        if self._setting.declared:
            self._draw_witnesses(ladder)
        while len(self._builds) < MOST_BUILDS:
            self._now = min(wake_at, self._events[0][0] if self._events else math.inf)
            if self._now >= self._cleared_at:
                return "dropped"
            if self._now < wake_at and not self._happen(ladder):
                continue
            if outcome := (evidence := self._evidence(ladder)).outcome():
                return outcome
            if not evidence.hopeful_controls:
                return "dropped"
            wake_at = self._start_due(evidence)
        return "mistaken"

    def _evidence(self, ladder: Ladder) -> Evidence:
        return Evidence(ladder, self._builds, self._controls, 0 if self._world.young else USUAL)

    def _foregone(self) -> Setback | None:
        """Skips to the end if the first builds' fates leave no time for a proof."""
        passes, controls_fail_at = {None: self._cleared_at, 1: math.inf}, self._now
        for at, _, build, fate in self._events:
            if isinstance(build, Build) and fate:
                if fate.outcome == "passed":
                    passes[build.subject] = min(passes[build.subject], at)
                elif build.subject:
                    controls_fail_at = max(controls_fail_at, at)
        with_it, control = passes.values()
        if control == math.inf and controls_fail_at < with_it and not self._world.hang:
            self._now = controls_fail_at
            return "dropped"
        soonest = control + (0 if self._setting.declared else self._runs.soonest_exposure)
        if with_it < math.inf and (with_it <= soonest or self._runs.is_calm(self._now, with_it)):
            self._now = with_it
            return "passed"
        return None

    def _start_due(self, evidence: Evidence) -> float:
        due = starts(evidence, self._now, has_witnesses=self._setting.declared, may_flake=not self._cause)
        for _ in range(due.sentries):
            self._start("without", "sentry", is_whole=bool(self._setbacks or evidence.passes))
        for _ in range(due.with_it):
            self._start("with", "ladder", is_whole=self._setbacks > 0)
        return due.wake_at

    def _start(self, tree: Tree, purpose: Purpose, *, is_whole: bool) -> None:
        now, id, subject = self._now, (self._next_id + 1), None if tree == "with" else 1
        build = Build(
            id=id,
            kind="main" if subject else "scout",
            candidate=0,
            change=None,
            base="",
            base_depth=0,
            job="",
            shards=2,
            only=() if is_whole else (0,),
            purpose=purpose,
            subject=subject,
            planned_at=now,
            state="running",
            started_at=now,
            started_index=_index(now) + 1,
        )
        (self._controls if purpose == "control" else self._builds).append(build)
        self._next_id = id
        fate, rest_ends_at = self._draw(tree, is_blind=self._world.blind and bool(subject) and not is_whole)
        # A chain build outlives its ladder, unless it has gone silent.
        if is_whole and not (subject or fate.silent_at or self._world.quiet):
            self._note_exact(fate, rest_ends_at)
        ends_at = max(fate.ends_at, rest_ends_at) if is_whole and fate.outcome == "passed" else fate.ends_at
        heapq.heappush(self._events, (ends_at, id, build, fate))
        if silent_at := now + SILENT_AFTER if self._world.quiet and not subject else fate.silent_at:
            heapq.heappush(self._events, (silent_at, id, build, None))

    def _draw_witnesses(self, ladder: Ladder) -> None:
        """Enough of the queue's passes to hold the first early one and the first late one."""
        runs, at, drawn = self._runs, START, list[Witness]()
        for find, since in ((early_witness, START), (late_witness, ladder.opened_at)):
            at, first = max(at, since), find(replace(ladder, witnesses=sorted(drawn, key=_ends_at)))
            while at < min(_ends_at(first) - runs.quickest_pass, ladder.opened_at + WITNESSES_FOR):
                at += runs.gap_to_other(busy=self._setting.busy)
                course = runs.course("other")
                if runs.bad_until(at + course.exposed, "other") is None:
                    seconds = max(course.ends, course.rest_ends)
                    drawn.append(witness := Witness(0, at, _index(at) + 1, _index(at + seconds), seconds))
                    if at + seconds < _ends_at(first) and find(replace(ladder, witnesses=[witness])):
                        first = witness
            if first:
                self._next_id += 1
                heapq.heappush(self._events, (max(_ends_at(first), self._now), self._next_id, first, None))

    def _happen(self, ladder: Ladder) -> bool:
        """Returns whether the next event could be news to the rule."""
        now, _, build, fate = heapq.heappop(self._events)
        if isinstance(build, Witness):
            ladder.witnesses += [build] * lacks(ladder, build)
            return True
        seconds = now - build.planned_at
        if not fate:
            build.symptoms.append(Symptom(0, seconds, None))
            build.silent_index = build.silent_index or _index(now)
            return True
        build.results.append(ShardResult(shard=0, worker="", tree="", outcome=fate.outcome, seconds=seconds))
        build.state, build.ended_index = "passed" if fate.outcome == "passed" else "failed", _index(now)
        if fate.outcome == "failed":
            build.reason, build.failed_index = "tests", build.ended_index
        elif fate.outcome == "timeout":
            build.reason = "timeout"
        return build.state == "failed" or build.purpose != "sentry"


def _ends_at(witness: Witness | None) -> float:
    return witness.started_at + witness.seconds if witness else math.inf
