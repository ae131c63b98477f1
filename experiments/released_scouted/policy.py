"""The scouted chain. Each pass weighs the evidence, lays the chain out, and starts what is missing."""

import math
from collections import deque
from collections.abc import Iterator
from itertools import islice

import msgspec

from experiments.released_scouted.beliefs import Beliefs, recall_beliefs
from experiments.released_scouted.blame import Blame
from experiments.released_scouted.builds import Staffing, deciding_build
from experiments.released_scouted.chain import Chain, Outlook
from experiments.released_scouted.exposure import measure_exposure
from experiments.released_scouted.hedges import Guesses, choose_hedges
from experiments.released_scouted.observer import Observer
from experiments.released_scouted.rates import FLAKE_HORIZON, Hiding, recall_rates
from experiments.released_scouted.scouts import Scouts
from experiments.released_scouted.window import Window
from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core.model import Build, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Memory
from tollgate.core.state import State
from tollgate.policy.landing import cancel_other_futures, end_front

# A long queue is planned this often in a run's time, and a short one at every event too.
PASSES_PER_RUN, SHORT_QUEUE = 128, 64
# Spares the leader's processor when runs take next to no time, or their length is not known yet.
MIN_PAUSE_SECONDS = 0.05
# Shares of a run: for which a thinned batch may wait to fill, and in which late results reach a new leader.
FLUSH, CATCH_UP = 0.05, 0.1
# The share of the pool that other futures leave free.
HEDGE_RESERVE = 0.1
# A pass goes on in the gate's next step once it has looked at so many changes or builds in this one.
WORK_PER_STEP = 5000
# In one step, a new policy takes in so many changes or builds, or ten times as many records.
RECALLED_PER_STEP = 1000
_ROUTINE = (r.Planned, r.Started, r.Extended, r.Assembled, r.LandingIntended, r.Learned, r.Archived)


class Scouted:
    def __init__(self, config: Config, state: State, memory: Memory) -> None:
        self._state = state
        self.rates = recall_rates(memory)
        self._window = Window(config.queue, self.rates)
        beliefs = recall_beliefs(memory)
        self._observer = Observer(config, state, self.rates, beliefs)
        # The records that came while it was recalling. None once it has caught up.
        self._backlog: deque[r.Record] | None = deque()
        self.evidence = self._observer.evidence
        self.scouts = Scouts(self.evidence, self.rates)
        self.blame = Blame()
        self._suspects = beliefs.suspects
        self._hedged: list[Guesses] = [frozenset(ids) for ids in beliefs.hedged]
        # By candidate: the build that fails its change, should it come to the head.
        self._verdicts: dict[int, Build] = {}
        self._cause = "the gate planned afresh"
        self._planned_at: float | None = None
        self._began_at, self._built_at = math.inf, 0.0
        self._news = True
        # The pass under way, and whether it ran out of records to write, so that another must follow.
        self._stages: Iterator[int] | None = None
        self._cut_short = False
        self._catch_up()

    @property
    def window(self) -> int:
        return self._window.size

    @property
    def memory(self) -> Memory:
        beliefs = Beliefs(
            suspects={id: round(chance, 3) for id, chance in self._suspects.items()},
            hedged=[sorted(guesses) for guesses in self._hedged],
            conflicts={id: self.evidence.ids(rivals) for id, rivals in self.evidence.conflicts.items()},
            dropped=self._observer.dropped,
        )
        memory: Memory = msgspec.to_builtins(self.rates, str_keys=True)
        return memory | {"beliefs": msgspec.to_builtins(beliefs, str_keys=True)}

    def observe(self, record: r.Record) -> None:
        if self._backlog is None:
            self._take_in(record)
        else:
            self._backlog.append(record)

    def _catch_up(self) -> bool:
        """Whether the evidence was up to date. If not, it takes a step's worth of it in."""
        if self._backlog is None:
            return True
        if sum(1 for _ in islice(self._observer.recall, RECALLED_PER_STEP)) < RECALLED_PER_STEP:
            for _ in range(min(len(self._backlog), 10 * RECALLED_PER_STEP)):
                self._take_in(self._backlog.popleft())
            self._backlog = self._backlog or None
        return False

    def _take_in(self, record: r.Record) -> None:
        self._news |= not isinstance(record, _ROUTINE)
        queued = self.evidence.queued
        self._observer.observe(record, self.blame)
        if isinstance(record, r.Landed):
            self._window.grow((queued ^ self.evidence.queued).bit_count())
        elif isinstance(record, r.Withdrawn):
            self._cause = f"change {record.change} was withdrawn"

    def plan(self, planner: Planner) -> float | None:
        state, now = self._state, planner.now
        self._window.fit(planner.capacity, planner.max_carry)
        run = self._run_seconds(now)
        pause = max(run / PASSES_PER_RUN, MIN_PAUSE_SECONDS)
        since = pause if self._planned_at is None else now - self._planned_at
        # The margin keeps a wake-up that rounding made a hair early from being lost.
        due = not 0 <= since < 0.99 * pause or (self._news and len(state.queue) <= SHORT_QUEUE)
        end_front(planner, lambda _: None)
        if self._stages is None and (due or self._cut_short):
            self._stages = self._pass(planner, run, min(max(since, 0), pause * 2))
            self._planned_at, self._news, self._cut_short, since = now, False, False, 0
        self._proceed(planner)
        while self._reject_head(planner):
            end_front(planner, lambda _: None)
        if self._stages or self._cut_short:
            return now
        wake_at = now + max(0.0, pause - since)
        return wake_at if state.queue and (state.live_builds or self._news) else None

    def _proceed(self, planner: Planner) -> None:
        work = 0
        while self._stages and work < WORK_PER_STEP:
            if (done := next(self._stages, None)) is None:
                self._stages = None
            work += done or 0
            self._cut_short |= planner.spent

    def _run_seconds(self, now: float) -> float:
        """Until a build has passed, the oldest running one is taken to be half done."""
        if self.rates.run.weight:
            return self.rates.run.value
        oldest = next((trial for trial in self.evidence.trials.values() if trial.live), None)
        return 2 * max(0.0, now - oldest.started) if oldest else 0.0

    def _count_exposure(self, seconds: float, run: float) -> None:
        """The flake rate is per run of testing done, so it needn't wait for builds to end."""
        if run:
            running = sum(trial.live for trial in self.evidence.trials.values())
            self.rates.flakes.add(0, FLAKE_HORIZON, weight=running * seconds / run)

    def _pass(self, planner: Planner, run: float, seconds_since_last: float) -> Iterator[int]:
        """Yields the work of each stage. The state may have moved on after any of them."""
        state, evidence, rates, blame = self._state, self.evidence, self.rates, self.blame
        while not self._catch_up():
            yield WORK_PER_STEP
        if shift := self._observer.tidy():
            blame.shift(shift)
        yield len(evidence.trials) // 4
        while not blame.update(evidence, rates, run, self._heard(planner.now, run), state.main_passed):
            yield WORK_PER_STEP
        yield len(blame.charges)
        self._count_exposure(seconds_since_last, run)
        spoilers = blame.spoilers(id - evidence.offset for id in self._suspects)
        exposure = measure_exposure(evidence, spoilers, Hiding(rates, run), planner.now)
        yield len(evidence.trials) // 2
        outlook = Outlook(planner, evidence, blame, exposure, rates, self.window, self._suspects)
        futures = [chain := outlook.lay()]
        self._hedged = choose_hedges(outlook, chain, self._hedged, run)
        yield len(state.queue)
        for guesses in self._hedged:
            futures.append(outlook.lay(guesses))
            yield len(futures[-1].links)
        self._cut(planner, chain, futures[1:])
        self._suspects = chain.suspects
        yield len(state.live_builds) // 2
        yield from self._staff(planner, futures, run)
        chain.refresh(state, evidence)
        self.scouts.send(planner, chain, blame, run)

    def _heard(self, now: float, run: float) -> float:
        """Results from during a failover may still be on their way. Until then silence proves nothing."""
        self._began_at = min(now, self._began_at)
        return now if now - self._began_at >= CATCH_UP * run else min(now, self._observer.heard_at or now)

    def _staff(self, planner: Planner, futures: list[Chain], run: float) -> Iterator[int]:
        state, evidence, rates = self._state, self.evidence, self.rates
        self._verdicts = {
            link.candidate.id: build
            for future in futures
            for link in future.links
            if link.suspect and (build := deciding_build(planner, link, evidence, self.blame, rates))
        }
        flush = abs(planner.now - self._built_at) >= FLUSH * run
        reserve, first_build = self.scouts.reserve(planner, futures[0]), state.next_build
        causes = (self._cause, *(f"change {min(ids)} may fail" for ids in self._hedged))
        for future, cause in zip(futures, causes, strict=True):
            future.refresh(state, evidence)
            Staffing(planner, rates, future.links, reserve, flush).staff(self._verdicts, cause)
            reserve = max(reserve, int(planner.capacity * HEDGE_RESERVE))
            if state.next_build != first_build:
                self._built_at = planner.now
            yield len(future.links)

    def _cut(self, planner: Planner, chain: Chain, hedges: list[Chain]) -> None:
        """Cancels what was built on futures that are no longer likely."""
        moved = (link for link in chain.links if link.suspect != (link.change.id in self._suspects))
        surprise, why = False, "the doubt about a change ahead is settled"
        if first := next(moved, None):
            id = first.change.id
            against = self.blame.against(id - self.evidence.offset)[:1]
            builds = (self._state.builds.get(failure.trial.build) for failure in against)
            foreseen = any(build and build.kind == "scout" for build in builds)
            surprise = first.suspect and not first.candidate.broken and not foreseen
            news = "expected to fail" if first.suspect else "back in the chain"
            why = self._cause = f"change {id} is {news}"
        wanted = {link.candidate.id for future in (chain, *hedges) for link in future.links}
        if cancel_other_futures(planner, wanted, why) and surprise:
            self._window.shrink(planner.now, self._run_seconds(planner.now))

    def _reject_head(self, planner: Planner) -> bool:
        state = self._state
        head = state.child(state.root, state.queue[0]) if state.queue else None
        build = self._verdicts.get(head.id) if head else None
        if build and head and build in planner.failures(head) and not state.passed(head):
            return planner.reject(build)
        return False

    def suspicion(self, change: Change) -> list[str]:
        chance = self._suspects.get(change.id)
        if chance is None:
            return []
        if lost := [need for need in change.needs if need in self._suspects or need not in self._state.queue]:
            return [f"It needs change {lost[0]}, which is not expected to land."]
        if (rivals := self.evidence.conflicts.get(change.id)) is not None:
            names = ", ".join(map(str, self.evidence.ids(rivals)[-5:]))
            return [f"It has a merge conflict with {f'one of the changes {names}' if names else 'main'}."]
        owner = change.id - self.evidence.offset
        lines = [f"It is {chance:.1%} likely to fail on the changes ahead that are expected to land."]
        for failure in self.blame.against(owner)[:5]:
            test = f" {failure.symptom.test}" if failure.symptom.test else ""
            lines.append(
                f"Build {failure.trial.build} holds it, and failed{test} in shard {failure.symptom.shard}"
                f" after {failure.seconds:.0f} s."
            )
        best = self.blame.strongest(owner)
        if best and best.cause.partners:
            names = ", ".join(map(str, self.evidence.ids(best.cause.partners)[-5:]))
            lines.append(f"It may fail only together with another change, such as {names}.")
        return lines
