"""Each round reads the builds, weighs the failures, lays the line and gives out the workers.

docs/design/policies.md gives the theory.
"""

import itertools
import math
from collections.abc import Iterator, Sequence

from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Memory
from tollgate.core.views import StateView
from tollgate.policy.landing import end_front
from tollgate.policy.scouted import halving, short_runs, verdicts
from tollgate.policy.scouted.batches import EARLY_BATCH, PLACED_BATCH, WHY, ScoutBatches
from tollgate.policy.scouted.blame import Blame
from tollgate.policy.scouted.cancel import cut, make_way
from tollgate.policy.scouted.chain import Chain
from tollgate.policy.scouted.edits import scout_edits
from tollgate.policy.scouted.evidence import Evidence
from tollgate.policy.scouted.expectations import expect
from tollgate.policy.scouted.futures import build_futures
from tollgate.policy.scouted.job import Job
from tollgate.policy.scouted.learning import Learner
from tollgate.policy.scouted.likelihood import Likelihood
from tollgate.policy.scouted.line import Line
from tollgate.policy.scouted.probes import ALONE, IN_PLACE, Probes
from tollgate.policy.scouted.round import Round
from tollgate.policy.scouted.traits import Traits
from tollgate.policy.scouted.tuning import Tuning
from tollgate.policy.scouted.window import PLACES, SPARE_PLACES, Window

# A queue this short is planned at every event.
SHORT_QUEUE = 32
# A queue is deep from the first length until it is back at the second. Joint hunts would then cost too much.
DEEP_QUEUE = (1200, 900)
# Between rounds, in seconds. Until a build has passed, an outage can make a run seem very long.
LEAST_PAUSE, LONGEST_PAUSE = 0.05, 120.0
# After a gap of this share of a run between rounds, results may be on their way for as long again.
GAP = 0.08
# Why a scout is built without the changes ahead of its own.
ON_MAIN = (WHY[EARLY_BATCH], ALONE, halving.ON_MAIN, short_runs.ALONE)


def _is_read(build: Build) -> bool:
    # Its pass may lack the very job that fails its tree.
    if build.purpose == "other_jobs" and not build.has_failed_a_test:
        return False
    return not (build.is_spare or build.purpose == "canary" or build.is_of_ladder)


class Scouted:
    def __init__(
        self, config: Config, state: StateView, memory: Memory, tuning: Tuning | None = None
    ) -> None:
        self._state, self._shards = state, config.shards
        self._tuning = tuning = tuning or Tuning(own_builds=not config.queue.thin_chain)
        self.traits = Traits.recall(memory)
        self.line = Line(state, self.traits.departed)
        self.evidence = Evidence(state, self.line, config.shards)
        self.blame = Blame(self.evidence, self.line, self.traits, tuning)
        self._batches = ScoutBatches(self.line, config.queue)
        # These changes were seen to edit the jobs, and may lack a scout that runs main's.
        self._edits: set[int] = set()
        self._probes = Probes(self._batches)
        self._short_runs = short_runs.ShortRuns(self._batches)
        self._window = Window(config.queue, self.traits.window)
        self._unread = dict.fromkeys(state.builds)
        self._inherited = set(state.builds)
        self.blame.taught_until = state.next_build - 1
        self._condemned: dict[int, float] = {}
        self._inherited_probes: list[Build] = []
        # The last round whose beliefs are complete, and what is left of the one under way.
        self._round: Round | None = None
        self._work: Iterator[int] | None = None
        taught = self.line.entries.get(self.traits.taught)
        self._laid_to, self._taught_head = 0, taught.column + 1 if taught else 0
        self._learner = Learner(state, self.line, self.traits)
        self._failed: list[Build] = []
        self._depth = state.root.depth if state.main else 0
        self._planned_at = self._heard_until = self._awaits_results_until = -math.inf
        # These say whether anything has happened since the last round, and whether a build was cancelled.
        self._has_news, self._has_cancelled = True, False

    @property
    def window(self) -> int:
        return self._window.size

    @property
    def memory(self) -> Memory:
        return self.traits.memory | {"window": self._window.moved_to}

    def suspicion(self, change: Change) -> list[str]:
        entry = self.line.entries.get(change.id)
        return (
            verdicts.suspicion(self.blame, self.line, entry) if entry and entry.queued and entry.out else []
        )

    def excused(self, builds: Sequence[Build]) -> None:
        """Their failures are weighed again, with an outage as a likely cause, unless it is a certain one."""
        self._unread |= {each.id: None for each in builds if each.in_outage}
        rows = (self.evidence.rows[each.id] for each in builds if each.id in self.evidence.rows)
        self.blame.news += (failure for row in rows for failure in self.evidence.failures.get(row, ()))

    def observe(self, record: r.Record) -> None:
        state = self._state
        if isinstance(record, (r.Extended, r.Planned)):
            return
        if isinstance(record, (r.ShardEnded, r.Started, r.ShardPrepares, r.ShardMoved)):
            self._unread[record.build] = None
            return
        self.line.note(record)
        if isinstance(record, r.Assembled):
            self._has_news |= self.line.cursor < self.line.end
            if record.jobs and (edit := state.candidates.get(record.candidate)):
                self._edits.add(edit.change or 0)
            return
        self._learner.note(record, self._straggling)
        # If that began a round, one stage could plan a build and another cancel it without end.
        if isinstance(record, r.BuildEnded) and record.state == "cancelled":
            self._has_cancelled = True
        else:
            self._has_news |= not isinstance(record, r.Learned | r.Archived | r.Prioritized)
        match record:
            case r.SymptomSeen():
                self._unread[record.build] = None
            case r.BuildEnded() if build := state.builds.get(record.build):
                self._unread[record.build] = None
                entry = self.line.entries.get(build.change or 0)
                if build.state == "failed":
                    self._failed.append(build)
                elif entry and entry.suspect and (build.kind, build.state) == ("chain", "passed"):
                    entry.cleared_until = state.next_build
            case r.Landed():
                merged, self._depth = state.root.depth - self._depth, state.root.depth
                self._window.grow(merged, len(state.queue))
                self._learner.landed(merged)

    @property
    def _straggling(self) -> float:
        return self._round.job.straggling if self._round else math.inf

    def plan(self, planner: Planner) -> float | None:
        state, now = self._state, planner.now
        self._window.capacity = planner.capacity
        self._end_front(planner)
        if not self._work:
            # The margin keeps a wake-up that rounding made a hair early from being lost.
            is_due = not 0 <= now - self._planned_at < 0.99 * self._pause
            if is_due or (self._has_news and len(state.queue) <= SHORT_QUEUE):
                self._work = self._plan_round(planner)
            elif self._round:
                self.line.lay(planner, self._laid_to)
        work = 0
        for done in self._work or ():
            if (work := work + done) >= self._tuning.work_per_step or planner.spent:
                return now
        if self._work:
            self._work = None
            self._end_front(planner)
        is_idle = not (state.live_builds or self._has_news or self._has_cancelled)
        return None if is_idle else max(now, self._planned_at + self._pause)

    @property
    def _pause(self) -> float:
        run = self._round.job.run if self._round else 0
        return min(max(run / self._tuning.rounds_per_run, LEAST_PAUSE), LONGEST_PAUSE)

    def _end_front(self, planner: Planner) -> None:
        end_front(planner, self._to_blame, self._straggling)
        for entry in self.line.pass_ended():
            self.evidence.ended(entry)
            self._batches.ended(entry)

    def _to_blame(self, candidate: Candidate) -> Build | None:
        entry = self.line.entries[candidate.change or 0]
        if not self._round:
            return None
        return verdicts.clearest(self.blame, entry, self._round.planner.failures(candidate))

    def _plan_round(self, planner: Planner) -> Iterator[int]:
        """Yields the work done. The state may move on at each yield."""
        line, tuning, now, since = self.line, self._tuning, planner.now, self._planned_at
        self._has_news, self._has_cancelled, self._planned_at = False, False, now
        is_deep = len(self._state.queue) > DEEP_QUEUE[bool(self._round and self._round.job.is_deep)]
        can_focus = bool(planner.focusing_shards)
        job = Job(self.traits, self._shards, self._first_guess(now), can_focus=can_focus, is_deep=is_deep)
        yield from self._read(job)
        awaits_results = self._listen(job, now, since)
        yield from self.blame.weigh(Likelihood(self.evidence, job, self._heard_until), now)
        window_end = self._column_at(planner.waiting_places + self.window)
        horizon = max(window_end, self._column_at(int(PLACES * planner.capacity) + SPARE_PLACES))
        round = Round(planner, tuning, job, line, self.evidence, self.blame, window_end, horizon)
        self._laid_to = yield from expect(round)
        self._round = round
        while line.lay(planner, self._laid_to):
            yield tuning.work_per_step
        if not awaits_results:
            wasted = yield from cut(round, self._condemned)
            wasted, self._failed = wasted + self._failed, []
            running = sum(each.kind == "chain" and each.state == "running" for each in self._state.live())
            self._window.spend(running, min(max(now - since, 0), job.run), job.run)
            self._window.waste([each for each in wasted if each.kind == "chain"], now, job.run)
        yield from self._give_out_workers(round)

    def _column_at(self, position: int) -> int:
        queue = self._state.queue
        return self.line.entries[queue[position]].column if position < len(queue) else self.line.end

    def _first_guess(self, now: float) -> float:
        """Until a build has passed, the oldest running one is taken to be half done."""
        live = () if self.traits.passes else self._state.live()
        oldest = min((build.started_at for build in live if build.started_at is not None), default=now)
        return max(2 * (now - oldest), LEAST_PAUSE)

    def _listen(self, job: Job, now: float, since: float) -> bool:
        """Returns whether results from during a failover or a freeze may still be on their way."""
        if self.traits.passes and now - since > max(GAP * job.run, 2 * LEAST_PAUSE):
            if since == -math.inf:
                builds = self._state.builds.values()
                ends = (each.ended_at for each in builds if each.state in ("passed", "failed"))
                since = max((at for at in ends if at and at < now), default=now)
            self._awaits_results_until, self._heard_until = now + GAP * job.run, since
        if not (awaits_results := now < self._awaits_results_until <= now + GAP * job.run):
            self._heard_until = now
        return awaits_results

    def _read(self, job: Job) -> Iterator[int]:
        state, evidence = self._state, self.evidence
        unread, self._unread = self._unread, {}
        before = self._round.job if self._round else job
        if before.way_of_reading != job.way_of_reading:
            unread |= dict.fromkeys(failures[0].build.id for failures in evidence.failures.values())
        yield from evidence.make_room(len(unread))
        for build in filter(None, map(evidence.build, unread)):
            if not (state.can_run(build.job) and _is_read(build)):
                continue
            if build.id in self._inherited:
                self._inherit(build)
            self._batches.has_news(build)
            if build.in_outage:
                evidence.discard(build)
            elif build.started_at is not None:
                placed = build.why not in ON_MAIN and build.purpose != "fix_search"
                self.blame.news += evidence.read(build, job, placed=placed)
            yield 8
        if ended := range(self._taught_head, self.line.head):
            self._taught_head, self.traits.taught = ended.stop, self.line.columns[ended[-1]].change.id
        for build, failures in evidence.sound(ended):
            self._learner.proved_sound(build, failures, job.run)
            yield 2
        self.line.forget(evidence.forget())

    def _inherit(self, build: Build) -> None:
        self._inherited.remove(build.id)
        state, entries = self._state, self.line.entries
        if build.why in WHY:
            lineage = state.lineage(state.candidates[build.candidate], build.base_depth)
            last = itertools.islice(lineage, self._tuning.batch[PLACED_BATCH] // 2)
            self._batches.adopt(build, [entries[each.change] for each in last if each.change in entries])
        elif build.focus:
            self._short_runs.adopt(build)
        elif build.why in (ALONE, IN_PLACE, halving.ON_MAIN, halving.IN_PLACE) and build.live:
            self._inherited_probes.append(build)

    def _give_out_workers(self, round: Round) -> Iterator[int]:
        """To what is worth most first."""
        planner, tuning, chain = round.planner, self._tuning, Chain(round)
        for build in self._inherited_probes:
            entry = self.line.entries.get(build.change or 0)
            if not (entry and entry.queued and 1 - tuning.sure < entry.chance < tuning.sure):
                planner.cancel(build, "it can tell nothing more")
        self._inherited_probes = [each for each in self._inherited_probes if each.live]
        yield from self._batches.recall(round)
        make_way(round)
        yield from chain.build_needed(tuning.build_at[1], -1 - planner.capacity // 25)
        scout_edits(round, self._edits)
        yield from self._short_runs.send(round)
        yield from self._probes.send(round)
        yield from self._batches.send(round, PLACED_BATCH)
        yield from self._batches.send(round, EARLY_BATCH)
        yield from chain.build_needed(0, chain.reserve)
        yield from build_futures(round)
        yield from chain.build_the_rest(tuning.own_build_at)
