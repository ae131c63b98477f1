"""Takes one good change from its first failure to its end, through the production `Gate`.

Builds wait only for each other, and merges and pushes take no time. Shard 0 holds the test, and shard 1
stands for the slowest of three others.
"""

import heapq
import itertools
import math
from collections.abc import Callable
from functools import cache, partial
from random import Random

import msgspec

from tollgate.base.config import Config, Job, Queue, Repo
from tollgate.core import records as r
from tollgate.core.effects import Assemble, Dispatch, Effect, Push, ReadMain
from tollgate.core.gate import Gate
from tollgate.core.model import Approval, Build, Candidate, Outcome, Seat, ShardResult, Symptom
from tollgate.core.policy import Idle, MakePolicy
from tollgate.core.state import State
from tollgate.lab.verdicts.accuser import Accuser
from tollgate.lab.verdicts.runs import (
    GIVEN_UP_AT,
    MINUTE,
    SILENT_AFTER,
    START,
    USUAL,
    USUAL_SILENCE,
    Course,
    Ending,
    Runs,
    Tree,
)
from tollgate.lab.verdicts.worlds import Setting, World

SHARDS, MACHINES = 2, 8
# By shard.
TESTS = TEST, _ = "test_it", "test_other"
DAY = 86_400
# So many changes wait in a busy queue that the gate hurries.
BUSY_QUEUE, QUIET_QUEUE = 20, 3
# The gate's steps slow down as one tree's builds pile up.
MOST_BUILDS = 250

_decoder = msgspec.msgpack.Decoder(State)


@cache
def _config(setting: Setting) -> Config:
    job = Job(command="test", shards=SHARDS, runs_all_tests=setting.declared)
    return Config(repo=Repo(url="model"), jobs=(job,), queue=Queue(confirm_first=setting.confirm_first))


@cache
def _stored_state(world: World, setting: Setting) -> bytes:
    """A queue on a green main, and what the gate has learnt by then."""
    gate = Gate(_config(setting), state := State(), Idle, 0, 1, "leader")
    gate.main_read(0, "main", "0")
    for id in range(1, 1 + (BUSY_QUEUE if setting.busy else QUIET_QUEUE)):
        gate.requests.approve(0, Approval(id=id, commit=f"c{id}", key=f"k{id}", covers=(f"c{id}",)))
    if not world.young:
        state.main_passed, state.trend.run_seconds, state.trend.recent_runs = True, USUAL, [USUAL] * 31
        state.good_runs = [None] * 100
    if world.known:
        every = round(1 / world.flake)
        state.good_runs[::every] = [TEST] * (100 // every)
        state.flaky_tests[TEST] = 100 // every
    return msgspec.msgpack.encode(state)


class Play:
    def __init__(self, world: World, setting: Setting, runs: Runs, random: Random) -> None:
        self._world, self._setting, self._runs, self._random = world, setting, runs, random
        self.state = _decoder.decode(_stored_state(world, setting))
        self.now = START
        self.records: list[r.Record] = []
        # The change ahead, if any, is 1.
        self._suspect = 2 if world.has_change_ahead else 1
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._order = itertools.count()
        self._has_news, self._wake_at = True, math.inf
        self._ending: Ending | None = None
        self._given_up_at = GIVEN_UP_AT
        # By build that is ready to start: its patience.
        self._waiting: dict[int, int] = {}
        # For the sick machine: the start and tree of the last build that began alone, and its lot.
        self._unpaired: tuple[tuple[float, int], float | None] | None = None
        self._make_policy: MakePolicy = Idle
        self._elect()

    def run(self) -> Ending:
        self._begin()
        return self._play_on()

    @property
    def has_failed(self) -> bool:
        return self.state.changes[self._suspect].state == "failed"

    def is_overturned_later(self) -> bool:
        """Plays the rebuilds that follow a confirmed verdict."""
        self._ending, self._given_up_at = None, self.now + 2 * DAY
        return self._play_on() == "returned"

    def _play_on(self) -> Ending:
        while not self._ending:
            if self.state.next_build > MOST_BUILDS:
                return "undecided"
            if self._has_news:
                self._step()
            elif self._waiting and self._start_next():
                self._has_news = True
            elif (at := self._events[0][0] if self._events else math.inf) <= min(
                self._wake_at, self._given_up_at
            ):
                self.now = at
                while self._events and self._events[0][0] == at:
                    heapq.heappop(self._events)[2]()
            elif self._wake_at <= self._given_up_at:
                self.now, self._has_news = self._wake_at, True
            else:
                return "undecided"
        return self._ending

    def _at(self, at: float, act: Callable[[], object]) -> None:
        heapq.heappush(self._events, (at, next(self._order), act))

    # The gate.

    def _elect(self) -> None:
        config, epoch = _config(self._setting), self.state.epoch + 1
        self._gate = Gate(
            config, self.state, lambda *args: self._make_policy(*args), self.now, epoch, "leader"
        )
        self._gate.pool_changed(self._setting.capacity * SHARDS, MACHINES)
        self._act(ReadMain())
        if self._world.failovers:
            self._at(self.now + self._random.uniform(0, 20 * MINUTE), self._fail_over)

    def _fail_over(self) -> None:
        self._step()
        self._elect()

    def _step(self) -> None:
        ready = self._gate.step(self.now)
        if ready.policy_error:
            raise ready.policy_error
        self._has_news, self._wake_at = False, ready.wake_at or math.inf
        self._carry_out(ready.records, ready.effects)
        change, appeal = self.state.changes[self._suspect], self.state.appeals.get(self._suspect)
        if change.confirmation == "overturned" or (appeal and appeal.is_won):
            self._ending = "returned"
        elif self.has_failed:
            is_playing_on = appeal and self._given_up_at != GIVEN_UP_AT
            self._ending = None if change.confirmation == "pending" or is_playing_on else "failed"
        elif (head := self.state.front) and head.change == self._suspect and self.state.passed(head):
            self._ending = "cleared"

    def _carry_out(self, records: list[r.Record], effects: list[Effect]) -> None:
        self.records += records
        for effect in effects:
            self._act(effect)

    def _act(self, effect: Effect) -> None:
        gate, state = self._gate, self.state
        match effect:
            case Assemble():
                self._assemble(state.candidates[effect.candidate])
            case Dispatch():
                self._waiting[effect.build] = effect.patience
            case Push():
                gate.landed(self.now, ["main with the change ahead"])
            case ReadMain():
                gate.main_read(self.now, state.main, state.root.tree or "")
            case _:
                return
        self._has_news = True

    def _assemble(self, candidate: Candidate) -> str:
        """A tree's name is a number with one bit for each change."""
        if not candidate.tree:
            # Nothing lands after the verdict, so main is still the one that a probe is on.
            ahead = int(self._assemble(self.state.candidates[candidate.parent or 0]))
            own = 0 if candidate.probe and candidate.probe.is_bare else 1 << (candidate.change or 0)
            self._gate.assembled(self.now, candidate.id, str(ahead | own))
        return candidate.tree or ""

    def _holds(self, build: Build, change: int) -> bool:
        return bool(int(self.state.candidates[build.candidate].tree or 0) >> change & 1)

    def _tree(self, *changes: int) -> Candidate:
        tip = self.state.root
        for change in changes:
            tip = self._gate.planner.extend(tip, self.state.changes[change])
        self._assemble(tip)
        return tip

    # The story.

    def _begin(self) -> None:
        story, planner = self._world.story, self._gate.planner
        changes = {"": (1,), "another": (1, 2), "partner": (1, 2), "need": (2,)}[story]
        self._first = planner.start(self._tree(*changes), "scout" if story else "chain", 0, "the first")
        copies = 3 if self._setting.busy else 1
        self._make_policy = partial(Accuser, first=self._first, change=self._suspect, copies=copies)
        if self._setting.other_controls:
            # The gate keeps controls only for a change that has failed.
            other = planner.start(self._tree(self.state.queue[-1]), "chain", 2, "it is broken")
            self._seat(other)
            self._end(other, 1, "failed", seconds=USUAL)
            self._await_other_control()
        if self._world.has_change_ahead:
            shown = START + self._runs.first.shown + SILENT_AFTER * bool(self._world.hang)
            self._at(shown + self._runs.wait_for_prefix, self._settle_change_ahead)

    def _await_other_control(self) -> None:
        wait = self._random.expovariate(self._setting.other_controls / USUAL)
        self._at(self.now + wait, self._start_other_control)

    def _start_other_control(self) -> None:
        if not self.has_failed:
            self._step()
            other = self.state.changes[self.state.queue[-1]]
            self._gate.planner.controls.test_main(other, "it stands for another suspect's control")
            self._has_news = True
            self._await_other_control()

    def _settle_change_ahead(self) -> None:
        gate = self._gate
        if self._world.story == "partner":
            gate.requests.withdraw(self.now, self.state.changes[1])
        else:
            passed = gate.planner.start(self._tree(1), "chain", 0, "its turn")
            self._seat(passed)
            for shard in passed.shard_numbers:
                self._end(passed, shard, "passed", seconds=USUAL)
            gate.planner.land([passed])
        self._has_news = True

    def _is_broken(self, build: Build) -> bool:
        match self._world.story:
            case "another" | "partner":
                return self._holds(build, 1) and self._holds(build, 2)
            case "need":
                return self._holds(build, 2) and not self._holds(build, 1)
        return False

    # The workers.

    def _seat(self, build: Build) -> None:
        seats = [Seat(f"w{shard}", f"m{build.id % MACHINES}") for shard in build.shard_numbers]
        self._gate.build_started(self.now, build.id, seats)

    def _start_next(self) -> bool:
        """As many as there is room for, the most urgent first. Returns whether any did start."""
        builds = self.state.builds
        self._waiting = {id: each for id, each in self._waiting.items() if builds[id].state == "waiting"}
        room = self._setting.capacity - sum(each.state == "running" for each in self.state.live())
        starting = sorted(self._waiting, key=lambda id: (builds[id].priority, id))[:room]
        for id in starting:
            self._start(builds[id], self._waiting.pop(id))
        return bool(starting)

    def _start(self, build: Build, patience: int) -> None:
        self._seat(build)
        world, now, is_first = self._world, self.now, build is self._first
        is_behind = build.kind == "chain" and not self._holds(build, self._suspect)
        tree: Tree = "other" if is_behind else "with" if self._holds(build, self._suspect) else "without"
        course = self._runs.first if is_first else self._runs.course(tree)
        flakes = (
            world.flaked_first
            if is_first
            else world.other_flakes and self._random.random() < world.other_flakes
        )
        if 1 in build.shard_numbers and flakes:
            share = 1 if world.goes_on else self._random.random()
            self._at(now + share * course.rest_ends, partial(self._end, build, 1, "failed"))
        elif 1 in build.shard_numbers:
            self._at(now + course.rest_ends, partial(self._end, build, 1, "passed"))
        if world.quiet and tree == "with":
            self._at(now + SILENT_AFTER, partial(self._go_silent, build))
        if not is_first and self._random.random() < world.lost:
            self._at(now + self._random.random() * course.ends, partial(self._lose, build))
        # A machine is drawn at the start. Any other chance is drawn only if the build gets that far.
        until = self._machine_is_bad_until(build, tree) if world.cause == "sick" and not is_first else None
        self._at(now + course.exposed, partial(self._expose, build, course, tree, patience, until))

    def _machine_is_bad_until(self, build: Build, tree: Tree) -> float | None:
        """Nothing avoids the sick machine. Builds of one tree that start together are packed in twos."""
        pair, self._unpaired = self._unpaired, None
        if pair is None or pair[0] != (self.now, build.candidate):
            pair = self._unpaired = ((self.now, build.candidate), self._runs.bad_until(self.now, tree))
        return pair[1]

    def _expose(self, build: Build, course: Course, tree: Tree, patience: int, until: float | None) -> None:
        if not build.live:
            return
        if self._is_broken(build) or (build is self._first and self._runs.is_by_chance):
            until = math.inf
        elif self._world.cause != "sick" and not (self._world.blind and tree == "without" and build.only):
            until = self._runs.bad_until(self.now, tree)
        fate = self._runs.fate(build.started_at or 0, course, tree, until, patience)
        if fate.silent_at:
            self._at(fate.silent_at, partial(self._go_silent, build))
        self._at(fate.ends_at, partial(self._end, build, 0, fate.outcome, fate.silence))

    def _go_silent(self, build: Build) -> None:
        if build.live:
            self._gate.symptom_seen(self.now, build.id, Symptom(0, self.now - (build.started_at or 0), None))
            self._has_news = True

    def _lose(self, build: Build) -> None:
        if build.live:
            self._gate.build_lost(self.now, build.id, "its worker went away", None)
            self._has_news = True

    def _end(
        self, build: Build, shard: int, outcome: Outcome, silence: float = USUAL_SILENCE, seconds: float = 0
    ) -> None:
        if not build.live:
            return
        result = ShardResult(
            shard=shard,
            worker=f"w{shard}",
            tree=self.state.candidates[build.candidate].tree or "",
            outcome=outcome,
            seconds=seconds or self.now - (build.started_at or 0),
            test=TESTS[shard] if outcome == "failed" and self._world.named else None,
            silence=None if outcome == "failed" else silence,
        )
        self._gate.shard_ended(self.now, build.id, result)
        self._has_news |= outcome != "passed" or not build.live
