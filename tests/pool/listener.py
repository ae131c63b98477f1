"""A listener that writes down what the pool tells it."""

import asyncio
from collections import defaultdict

from tollgate.core.gate import Gate
from tollgate.core.health.hangs import UNLEARNT
from tollgate.core.model import Build


class _Core:
    """Has the real core say what an outcome means, and passes its calls on without their times."""

    def __init__(self, recorder):
        self._recorder = recorder

    def __getattr__(self, name):
        return lambda _, *facts, **more: getattr(self._recorder, name)(*facts, **more)


class Recorder:
    def __init__(self):
        self.sizes = []
        self.started = {}
        self.only = {}
        self.results = defaultdict(list)
        self.symptoms = defaultdict(list)
        self.preparing = []
        self.lost = {}
        self.lost_by_error = set()
        # By build and shard: whether its worker died. None refuses every move.
        self.moved = None
        self.changes = {}
        self.aborted = {}
        self.limit = UNLEARNT
        self.refused = set()
        self.quorum = asyncio.Event()
        self.quorum.set()
        self.awaits_quorum = False

    def pool_lacks(self, shortages):
        self.shortages = shortages

    def pool_changed(self, live_workers, machines, limit=None):
        self.sizes.append((live_workers, machines))

    def build_started(self, build, seats):
        if build in self.refused:
            return False
        assert build not in self.started, f"build {build} was started twice"
        self.started[build] = tuple(seats)
        return True

    def shard_prepares(self, build, shard, preparing):
        assert build in self.started
        self.preparing.append((build, shard, preparing))

    def symptom_seen(self, build, symptom):
        assert build in self.started
        self.symptoms[build].append(symptom)

    def seat(self, build, shard):
        return self.started[build][self.only[build].index(shard) if build in self.only else shard]

    def shard_reported(self, build, shard, seat, outcome, greeted_by):
        Gate.shard_reported(_Core(self), 0, build, shard, seat, outcome, greeted_by)

    def shard_ended(self, build, result):
        assert self.seat(build, result.shard).worker == result.worker
        self.results[build].append(result)

    def move_shard(self, build, shard, seat, why, died):
        if self.moved is None or (build, shard) in self.moved:
            return False
        self.moved[build, shard] = died
        self.started[build] = (*self.started[build][:shard], seat, *self.started[build][shard + 1 :])
        return True

    def build_lost(self, build, why, machine, by_error=False):
        assert build not in self.lost
        assert build in self.started or machine is None, "a failed offer blames no machine"
        self.lost[build] = (why, machine)
        if by_error:
            self.lost_by_error.add(build)

    def build_aborted(self, build, why, machine):
        self.build_lost(build, why, None)
        self.aborted[build] = machine

    def changes_in(self, build):
        return self.changes.get(build, set())

    def hang_limit(self, job):
        return self.limit

    async def stored(self):
        self.awaits_quorum = not self.quorum.is_set()
        await self.quorum.wait()

    def outcomes(self, build):
        return [result.outcome for result in sorted(self.results[build], key=lambda result: result.shard)]

    def machines(self, build):
        return {seat.machine for seat in self.started[build]}

    def record(self, build):
        """The build as the store would hold it."""
        seats = self.started.get(build, ())
        return Build(
            id=build,
            kind="chain",
            candidate=1,
            change=1,
            base="",
            base_depth=0,
            job="",
            shards=len(seats),
            only=self.only.get(build, ()),
            planned_at=0,
            state="running" if seats else "waiting",
            seats=seats,
            results=list(self.results[build]),
        )
