"""The referee's check that no change stays first for longer than promise 2 allows."""

from collections import defaultdict

from tollgate.lab.sim.attempts import Attempt, Json, promise

# So many runs, and the time that the pool needs for so many builds.
RUNS, BUILDS = 16, 80
# Each of these begins the count anew.
UPSETS = {"main_moved", "configured", "elected", "pause_changed"}


class FrontReferee:
    def __init__(self, run_seconds: float) -> None:
        self._usual_run, self._head, self._is_paused = run_seconds, 0, False
        # By change: when each of its running builds and controls began.
        self._running: dict[int, dict[int, float]] = defaultdict(dict)
        self._begin(0, 1)

    def _begin(self, now: float, capacity: int) -> None:
        self._since, self._run, self._capacity, self._mishaps = now, self._usual_run, capacity, 0

    def stored(self, record: Json, build: Attempt | None, head: int, capacity: int) -> None:
        """`build` is the one that the record is about, and `head` the first change after it."""
        now, kind = record["at"], record["type"]
        self._capacity = min(self._capacity, capacity)
        if self._head and not self._is_paused and now - self._since > RUNS * self._run:
            self._check(now)
        if build and kind == "started":
            self._running[_change_of(build)][build.id] = now
        elif build and kind == "build_ended":
            self._ended(build, now)
        elif kind == "pause_changed":
            self._is_paused = bool(record["reason"])
        if head != self._head or kind in UPSETS:
            self._head = head
            self._begin(now, capacity)

    def _ended(self, build: Attempt, now: float) -> None:
        seconds = now - self._running[_change_of(build)].pop(build.id, now)
        if _change_of(build) == self._head:
            self._run = max(self._run, seconds)
            self._mishaps += build.state == "lost" or (build.purpose == "control" and build.has_failed)

    def _check(self, now: float) -> None:
        run = max(self._run, now - min(self._running[self._head].values(), default=now))
        runs = (now - self._since) / run
        allowed = RUNS + BUILDS / max(self._capacity, 1) + self._mishaps
        promise(2, runs <= allowed, f"change {self._head} has been first for {runs:.0f} runs with no pause")


def _change_of(build: Attempt) -> int:
    return build.subject or 0 if build.kind == "main" else build.path.last
