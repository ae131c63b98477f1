"""After a change has failed its tests, looks for the landed change that it fails with, under any policy.

`bisection` chooses the builds, which are called probes. They run only on workers that nothing else wants, and
are cancelled as soon as something does. They decide nothing, and no policy hears of them. A new leader
carries on from the probes on record. A partner that the policy named with the verdict is checked too.
"""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from tollgate.core import records as r
from tollgate.core.effects import Assemble, ListLanded
from tollgate.core.explain.bisection import Bisection, Conclusion, Wanted
from tollgate.core.ledger import Ledger
from tollgate.core.model import Build, Change, LandedWork, Probe
from tollgate.core.planner import Planner
from tollgate.core.quarantine.lists import with_list_of
from tollgate.core.state import State

LAST = 10**9
# A probe starts only if it leaves this share of the pool free, so that it is seldom cancelled.
RESERVE = 0.1
# A search keeps its change out of the archive, so there are limits.
MOST_SEARCHES, MOST_SECONDS = 50, 12 * 3600
MOST_RESULTS, MOST_LOST, MOST_PROBES = 60, 5, 200


@dataclass
class _Search:
    change: Change
    # These are oldest first, and None until they have been listed.
    landed: Sequence[LandedWork] | None = None
    # Some probes of this round are under way, and the others wait for spare workers.
    live: list[Build] = field(default_factory=list)
    wanted: list[Wanted] = field(default_factory=list)


class PartnerSearch:
    def __init__(self, ledger: Ledger, planner: Planner) -> None:
        self._ledger, self._state, self._planner = ledger, ledger.state, planner
        # The searches are by change, oldest first.
        self._searches: dict[int, _Search] = {}
        # These are as of the last step: its news, the workers that probes held, and the fewest that one
        # wanted.
        self._knew: tuple[int, str] | None = None
        self.held, self._least_wanted = 0, math.inf
        for change in self._state.changes.values():
            self.begin(change)

    def __contains__(self, change: int) -> bool:
        return change in self._searches

    def begin(self, change: Change) -> None:
        """Does nothing unless the change has failed tests that pass without it."""
        is_due = change.reason == "tests" and change.failed_on and not (change.note or change.searched)
        if is_due and change.build in self._state.builds:
            self._searches[change.id] = _Search(change, live=_probes(self._state, change))
            self._ledger.effects.append(ListLanded(change.id))
            self._knew = None

    def listed(self, change: int, landed: Sequence[LandedWork]) -> None:
        if search := self._searches.get(change):
            search.landed, self._knew = landed, None

    def step(self, workers: int, *, may_start: bool) -> None:
        """Call it after everything else has been planned."""
        reserve, spare = int(RESERVE * workers), self._planner.free_workers - self.held
        is_due = (spare < 0 < self.held) or (may_start and spare - self._least_wanted >= reserve)
        oldest = next(iter(self._searches.values()), None)
        if oldest and (is_due or self._knew != self._news or self._is_outdated(oldest)):
            self._knew = self._news
            self._step_all(reserve, may_start=may_start)
            searches = self._searches.values()
            self.held = sum(build.unfinished for each in searches for build in each.live if build.live)
            self._least_wanted = min(
                (len(self._shards(each)) for each in searches if each.wanted), default=math.inf
            )

    @property
    def _news(self) -> tuple[int, str]:
        return self._ledger.probe_news, self._state.job

    def _shards(self, search: _Search) -> Sequence[int]:
        """The shards that its next probe runs."""
        verdict = self._state.builds[search.change.build or 0]
        return (
            (verdict.failure.shard,)
            if verdict.failure and not search.wanted[0].is_whole
            else verdict.shard_numbers
        )

    def _step_all(self, reserve: int, *, may_start: bool) -> None:
        for search in list(self._searches.values()):
            search.live = [build for build in search.live if build.live]
            if self._is_outdated(search):
                self._end(search)
            elif search.landed is not None and not (search.live or search.wanted):
                self._next_round(search, search.landed)
        live = [build for search in self._searches.values() for build in search.live]
        spare = self._planner.free_workers - sum(build.unfinished for build in live)
        while spare < 0 and live:
            spare += (build := live.pop()).unfinished
            self._ledger.cancel(build, "the queue needs its workers")
        for search in self._searches.values() if may_start else ():
            spare = self._start_wanted(search, spare, reserve)

    def _is_outdated(self, search: _Search) -> bool:
        state, change = self._state, search.change
        is_crowded_out = len(self._searches) > MOST_SEARCHES and change.id == next(iter(self._searches))
        is_old = self._ledger.now - (change.ended_at or 0) > MOST_SECONDS
        has_other_jobs = state.builds[change.build or 0].job != state.job
        return is_crowded_out or is_old or has_other_jobs

    def _next_round(self, search: _Search, landed: Sequence[LandedWork]) -> None:
        state, change = self._state, search.change
        probes = _probes(state, change)
        results = [build for build in probes if build.state == "passed" or build.reason == "tests"]
        states = Counter(build.state for build in probes)
        # One that conflicts or hangs would do so again.
        is_stuck = states["passed"] + states["failed"] > len(results) or states["lost"] >= MOST_LOST
        if not landed or is_stuck or len(results) >= MOST_RESULTS or len(probes) >= MOST_PROBES:
            self._end(search)
            return
        tested = [(_tested(state, build), build) for build in results]
        bisection = Bisection(state.builds[change.build or 0], landed, tested, change.because_of)
        if (alone := bisection.passed_alone) and not change.passed_alone:
            finding = f"The commit passes alone: build {alone.id} ran it without {_since_its_fork(landed)}."
            self._ledger.write(r.Searched(self._ledger.now, change.id, finding, alone.id, is_final=False))
        if isinstance(step := bisection.next(), Conclusion):
            self._conclude(search, step, landed)
        else:
            search.wanted = step

    def _end(self, search: _Search, finding: str = "") -> None:
        change, ledger = self._searches.pop(search.change.id).change, self._ledger
        for build in search.live:
            ledger.cancel(build, "the search for a partner has ended")
        ledger.write(r.Searched(ledger.now, change.id, finding or change.finding, change.passed_alone, True))

    def _conclude(self, search: _Search, outcome: Conclusion, landed: Sequence[LandedWork]) -> None:
        """Ends the search. What the builds have shown replaces the policy's guess."""
        change, partner = search.change, landed[outcome.point - 1].change if outcome.point else None
        if outcome.kind != "unclear":
            found = (partner,) if partner else ()
            self._planner.explain(change, change.because_of if partner in change.because_of else found, ())
        self._end(search, _finding(outcome, landed))

    def _start_wanted(self, search: _Search, spare: int, reserve: int) -> int:
        """Starts the probes that fit, and returns how many workers are then spare."""
        verdict = self._state.builds[search.change.build or 0]
        while search.wanted and verdict.failure:
            if spare - len(shards := self._shards(search)) < reserve:
                break
            only = tuple(shards) if len(shards) < len(verdict.shard_numbers) else ()
            search.live.append(build := self._start(search, search.wanted.pop(0), verdict, only))
            spare -= build.unfinished
        return spare

    def _start(self, search: _Search, wanted: Wanted, verdict: Build, only: tuple[int, ...]) -> Build:
        state, ledger, landed = self._state, self._ledger, search.landed or ()
        candidate, build = state.next_candidate, state.next_build
        probe, in_verdict = _probe(landed, wanted, search.change), set(state.members(verdict))
        # The diff keeps the changes that the failed build's had, since any of them may select the test.
        base = next((each.before for each in landed[: wanted.point] if each.change in in_verdict), probe.onto)
        ledger.write(r.Extended(ledger.now, candidate, state.root_id, search.change.id, probe=probe))
        planned = r.Planned(
            at=ledger.now,
            build=build,
            kind="scout",
            candidate=candidate,
            base=base,
            job=state.job,
            shards=verdict.shards,
            fail_fast=True,
            priority=LAST,
            why="It runs the failed commit's tests without it"
            if wanted.is_bare
            else _why(landed, wanted.point),
            only=only,
            purpose="partner",
        )
        ledger.write(with_list_of(verdict, planned, without=search.change.id if wanted.is_bare else None))
        ledger.effects.append(Assemble(candidate))
        return state.builds[build]


def is_about_a_probe(state: State, record: r.Record) -> bool:
    """Whether it is about a search for a partner or an appeal, of which no policy hears."""
    match record:
        case r.Extended() | r.Assembled() | r.Conflicted():
            return record.candidate in state.candidates and bool(state.candidates[record.candidate].probe)
        case (
            r.Planned()
            | r.Scoped()
            | r.Started()
            | r.CiRepeated()
            | r.CheckReported()
            | r.ShardPrepares()
            | r.SymptomSeen()
            | r.ShardEnded()
            | r.BuildEnded()
        ):
            return record.build in state.builds and state.builds[record.build].is_spare
    return isinstance(record, r.Searched | r.Upheld | r.Lapsed | r.Overturned | r.CalledOff | r.AppealDropped)


def _probes(state: State, change: Change) -> list[Build]:
    return [build for build in state.builds_of(change) if build.purpose == "partner"]


def _tested(state: State, build: Build) -> Wanted:
    probe = state.candidates[build.candidate].probe
    assert probe is not None
    return Wanted(probe.point, not build.only, probe.also_selects is not None, probe.is_bare)


def _probe(landed: Sequence[LandedWork], wanted: Wanted, change: Change) -> Probe:
    """How to merge that point. Main never held a carried change by itself, so those are merged again."""
    if wanted.is_bare:
        return Probe(0, landed[0].before, also_selects=change.commit, is_bare=True)
    point = wanted.point
    also_selects = landed[point].commit if wanted.is_control else None
    if point == len(landed):
        return Probe(point, landed[-1].after)
    carried = tuple(each.commit for each in landed[:point] if each.after == landed[point].after)
    return Probe(point, landed[point].before, carried, also_selects)


def _name(landed: LandedWork) -> str:
    return f"change {landed.change}" if landed.change else f"commit {landed.commit[:12]}"


def _why(landed: Sequence[LandedWork], point: int) -> str:
    where = f"with what landed up to {_name(landed[point - 1])}" if point else "alone"
    return f"It tests the failed commit {where}"


def _since_its_fork(landed: Sequence[LandedWork]) -> str:
    what = f"the {len(landed):,} changes that" if len(landed) > 1 else "the change that"
    return f"{what} landed after it forked"


def _finding(outcome: Conclusion, landed: Sequence[LandedWork]) -> str:
    build, control = (each.id if each else None for each in (outcome.build, outcome.control))
    match outcome.kind:
        case "fails_alone":
            return f"The commit fails alone too: build {build} ran it without {_since_its_fork(landed)}."
        case "repeat_passed":
            return f"The same tree passed later, in build {build}, so the failure may have been a flake."
        case "partner":
            partner = landed[outcome.point - 1]
            name = _name(partner) + ("" if partner.change else ", which was pushed from outside the gate")
            proof = f"Build {control} passed just before that landed, and build {build} failed just after."
            return f"The commit passes alone, and fails together with {name}. {proof}"
    return ""
