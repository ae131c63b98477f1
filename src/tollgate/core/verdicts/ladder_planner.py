"""Opens ladders, starts their builds and ends them. A new leader finds all that it needs in the state."""

import math
from collections.abc import Container, Sequence

from msgspec.structs import replace

from tollgate.core import diffs
from tollgate.core import records as r
from tollgate.core.ledger import Ledger
from tollgate.core.model import Build, Candidate
from tollgate.core.pauses import Pauses
from tollgate.core.verdicts import controls, rungs
from tollgate.core.verdicts.ladder import FAILURES, Evidence
from tollgate.core.verdicts.ladder_model import Cited, FirstFailure, Ladder, Setback, Setup

# A ladder waits while those ahead of it hold this share of the pool, or all do this one. Not the head's.
SHARE_AHEAD, SHARE_IN_ALL = 0.2, 0.35
# Nor any, until this share of the pool is in use. One ladder alone may hold a third of a small one.
BUSY_FROM = 0.75
# In runs: each ladder of a tree puts the next off by so much more, up to a limit.
REST_PER_TRY, LONGEST_REST = 0.05, 0.5
# One that has come to nothing after so many builds never will.
MOST_BUILDS = 100

_OF_A_BUILD = (r.Planned, r.Started, r.ShardPrepares, r.SymptomSeen, r.ShardEnded, r.BuildEnded)


class LadderPlanner:
    def __init__(self, ledger: Ledger, pauses: Pauses, shards: int) -> None:
        self._ledger, self._state, self._pauses, self._shards = ledger, ledger.state, pauses, shards
        # By candidate: each ladder that may have live builds, and when to look at it again.
        self._open = {id: ladder for id, ladder in ledger.state.ladders.items() if not ladder.setback}
        self._wake_at = dict.fromkeys(self._open, -math.inf)
        # A clock that goes back must not put a rung off.
        self._stepped_at = -math.inf
        # Of the state when `step` last went through every ladder.
        self._spell, self._dropped = (False, -1), -1
        # `_holdings`, and the record as of which they hold.
        self._held: tuple[int, list[tuple[int, int]]] = (-1, [])

    def cancel_strays(self) -> None:
        """The last leader may have stored a ladder's end, and not that of its builds."""
        for id in [id for id, ladder in self._open.items() if not ladder.setup.by_results]:
            self.close(id, "dropped")
        owned = {id for ladder in self._open.values() for id in ladder.builds}
        for build in self._state.live():
            if build.is_of_ladder and build.id not in owned:
                self._ledger.cancel(build, "its ladder has ended")

    def serves(self, suspect: Candidate) -> bool:
        """Whether it has a ladder that is complete, or may yet be."""
        return (ladder := self._state.ladders.get(suspect.id)) is not None and not ladder.setback

    def may_open(self, suspect: Candidate) -> bool:
        state, before = self._state, self._state.ladders.get(suspect.id)
        if suspect.parent == state.root_id and state.is_awaited(suspect.change):
            return True
        rest = (
            min(REST_PER_TRY * before.tries, LONGEST_REST) * state.trend.median_run_seconds if before else 0
        )
        if before and 0 <= self._ledger.now - before.opened_at < rest:
            return False
        holdings = self._holdings()
        ahead = sum(held for depth, held in holdings if depth < suspect.depth)
        total = sum(held for _, held in holdings)
        if max(total, self._ledger.workers_wanted) < BUSY_FROM * self._pauses.workers:
            return True
        return ahead < SHARE_AHEAD * self._pauses.workers and total < SHARE_IN_ALL * self._pauses.workers

    def _holdings(self) -> list[tuple[int, int]]:
        """Of each open ladder: its depth, and the workers that it holds. Hundreds may ask in a row."""
        state = self._state
        if self._held[0] != state.index:
            self._held = state.index, []
            for id in filter(self._stands, self._open):
                # One that has only just opened holds nothing yet.
                ladder = self._open[id]
                held = sum(each.unfinished for each in self._live(ladder)) if ladder.builds else FAILURES
                self._held[1].append((state.candidates[id].depth, held * ladder.is_open))
        return self._held[1]

    def open(self, suspect: Candidate, failures: Sequence[Build], priority: int) -> None:
        """`failures` are of whole builds of this very tree."""
        state, base = self._state, diffs.base_for(self._state, suspect)
        firsts = (_likeliest(failures, state.flaky_tests),)
        setup = Setup(base=base, firsts=firsts, priority=priority, by_results=True)
        self._stop(suspect.id)
        # If a change ahead hangs, those of each try would run for hours. Main's own must end, to show it red.
        for control in controls.of(state, suspect) if suspect.parent != state.root_id else ():
            if control.live and control.silent_index:
                self._ledger.cancel(control, "it has gone silent, and a new ladder needs new controls")
        self._ledger.write(r.LadderOpened(self._ledger.now, suspect.id, setup))
        self._open[suspect.id], self._wake_at[suspect.id] = state.ladders[suspect.id], -math.inf

    def close(self, candidate: int, setback: Setback) -> None:
        self._ledger.write(r.LadderClosed(self._ledger.now, candidate, setback))
        self._stop(candidate)

    def observe(self, records: Sequence[r.Record]) -> None:
        """Gets every record, before the next `step`."""
        for record in records:
            if isinstance(record, _OF_A_BUILD) and (build := self._state.builds.get(record.build)):
                for id in self._open.keys() & self._concerned(record, build):
                    self._wake_at[id] = -math.inf

    def _concerned(self, record: r.Record, build: Build) -> list[int]:
        """The candidates to whose ladders this may be news. A pass on top of one may clear it."""
        state = self._state
        if isinstance(record, r.BuildEnded) and (build.kind, build.state) == ("chain", "passed"):
            return [build.candidate, state.candidates[build.candidate].parent or 0]
        return [state.suspect_of(build)]

    def _stands(self, candidate: int) -> bool:
        return self._state.ladders.get(candidate) is self._open[candidate]

    def step(self) -> float | None:
        """Returns when to call it again."""
        state, now = self._state, self._ledger.now
        went_back, self._stepped_at = now < self._stepped_at, now
        spell = state.health == "red", state.blame_from
        has_turned, self._spell = spell != self._spell, spell
        for id, ladder in list(state.ladders.items()) if has_turned else ():
            # Even a complete one: its controls no longer count after a red spell.
            is_stale = not ladder.setback and (
                state.health == "red" or ladder.opened_index < state.blame_from
            )
            if is_stale:
                self.close(id, "dropped")
        all_are_due = went_back or has_turned or self._dropped != state.indexes.ladders_dropped
        self._dropped = state.indexes.ladders_dropped
        if not all_are_due and (first := min(self._wake_at.values(), default=math.inf)) > now:
            return first if first < math.inf else None
        for id in [id for id, at in self._wake_at.items() if all_are_due or at <= now]:
            if not self._stands(id):
                self._stop(id)
            elif went_back or has_turned or self._wake_at[id] <= now:
                self._advance(state.candidates[id])
        return min((at for at in self._wake_at.values() if now < at < math.inf), default=None)

    def _advance(self, suspect: Candidate) -> None:
        state, ledger, evidence = self._state, self._ledger, Evidence(self._state, suspect)
        has_passed = state.passed(suspect) or evidence.order.passes
        outcome = "passed" if has_passed else evidence.ladder.cited or evidence.outcome()
        if isinstance(outcome, Cited):
            if not evidence.ladder.cited:
                ledger.write(r.Proved(ledger.now, suspect.id, outcome))
            self._wake_at[suspect.id] = math.inf
            self._cancel(evidence.ladder, "the proof is complete")
        elif outcome or len(evidence.ladder.builds) >= MOST_BUILDS:
            self.close(suspect.id, outcome or "mistaken")
        elif not evidence.hopeful_controls and _was_given_up(evidence):
            # That is how a policy gives a suspect up.
            self.close(suspect.id, "dropped")
        elif self._pauses.may_build:
            self._climb(suspect, evidence)

    def _climb(self, suspect: Candidate, evidence: Evidence) -> None:
        state, ledger, setup = self._state, self._ledger, evidence.ladder.setup
        only = evidence.failing_shard if self._shards > 1 else ()
        due = rungs.starts(evidence, ledger.now)
        self._wake_at[suspect.id] = due.wake_at
        for _ in range(due.sentries):
            why = f"runs the tests of change {suspect.change} without it"
            ahead = state.candidates[suspect.parent or 0]
            planned = ledger.planned(ahead, "main", self._shards, setup.priority, why, setup.base)
            shards = () if evidence.passes else only
            ledger.begin(replace(planned, subject=suspect.change, purpose="sentry", only=shards))
        for _ in range(due.rungs):
            why = "It shows whether this change is broken"
            planned = ledger.planned(suspect, "scout", self._shards, setup.priority, why, setup.base)
            ledger.begin(replace(planned, purpose="ladder", only=only))

    def _live(self, ladder: Ladder) -> list[Build]:
        return [self._state.builds[id] for id in ladder.builds if id in self._state.live_builds]

    def _stop(self, candidate: int) -> None:
        if ladder := self._open.pop(candidate, None):
            del self._wake_at[candidate]
            self._cancel(ladder, "its ladder has ended")

    def _cancel(self, ladder: Ladder, why: str) -> None:
        for build in self._live(ladder):
            self._ledger.cancel(build, why)


def _likeliest(failures: Sequence[Build], flaky: Container[str]) -> FirstFailure:
    """The one that is least likely to be a flake."""
    causes = [each.failure.cause if each.failure else "" for each in failures]
    cause = max(causes, key=lambda each: (causes.count(each), each not in flaky))
    build = failures[causes.index(cause)]
    return FirstFailure(build.id, cause, build.started_at or 0, build.seconds)


def _was_given_up(evidence: Evidence) -> bool:
    """A failover cancels the builds that have not started."""
    return any(each.state == "cancelled" and each.started_index for each in evidence.controls[-1:])
