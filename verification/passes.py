"""Follows each control's pass from its job to the gate, for `control_after`.

A job reports before it exits, so a later failure can reach the gate first. A job also prints no failure
until its report is answered. So a pass that the gate shows before that answer came before the failure.
"""

import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

# A job waits 3 s for the answer to its report.
READ_SECONDS = 1
PAUSE_SECONDS = 0.1


class PassesInFlight:
    def __init__(self, gate, kinds: tuple[str, ...], stop: threading.Event) -> None:
        """Builds of these kinds can serve as controls."""
        self._gate, self._kinds, self._stop = gate, kinds, stop
        self._shards: dict[int, set[int]] = defaultdict(set)
        self._builds: set[int] = set()
        self._lock = threading.Lock()

    def add(self, report: dict) -> bool:
        """Whether this completes a control's pass. Call it before the report is on the tape."""
        if report["outcome"] != "pass" or report["build_kind"] not in self._kinds:
            return False
        with self._lock:
            self._shards[report["build"]].add(report["shard"])
            if is_whole := len(self._shards[report["build"]]) == report["shards"]:
                self._builds.add(report["build"])
        return is_whole

    def follow(self, build: int) -> None:
        """Returns once the gate shows that it has ended."""
        while build in self._builds and not self._stop.wait(PAUSE_SECONDS):
            self._read(build)

    def read_all(self) -> None:
        """Call it once a failure is on the tape, and before its job has the answer. Mostly there are none."""
        if builds := self._builds.copy():
            with ThreadPoolExecutor(len(builds)) as pool:
                list(pool.map(self._read, builds))

    def _read(self, build: int) -> None:
        status, reply = self._gate.once("GET", f"/v1/builds/{build}", timeout=READ_SECONDS)
        if status == 404 or (status == 200 and reply["state"] != "running"):
            self._builds.discard(build)
