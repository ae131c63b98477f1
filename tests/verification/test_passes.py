"""The recorder reads a control whose pass is in flight before a failing job can tell the gate."""

import threading
from types import SimpleNamespace
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

import pytest

from tests.cluster.harness import until
from verification.passes import PassesInFlight
from verification.wire import JobReports

READ = "/v1/builds/1"


class Scene:
    """It stands in for the gate too. `events` has the reports and the reads, in their order."""

    def __init__(self) -> None:
        self.events, self.state, self.stop = [], "running", threading.Event()
        tape = SimpleNamespace(write=lambda _, **report: self.events.append(report["outcome"]))
        self.server = JobReports("127.0.0.1:0", tape, PassesInFlight(self, ("main",), self.stop))

    def once(self, _method: str, path: str, **_) -> tuple[int, dict]:
        self.events.append(path)
        return 200, {"state": self.state}

    def report(self, build: int, kind: str, outcome: str, shard: int = 0) -> None:
        fields = {"build": build, "build_kind": kind, "outcome": outcome, "shard": shard}
        body = urlencode(fields | {"shards": 2, "uptime": 0, "test": ""}).encode()
        build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{self.server.server_port}", body).close()


@pytest.fixture
def scene():
    scene = Scene()
    threading.Thread(target=scene.server.serve_forever, daemon=True).start()
    yield scene
    scene.stop.set()
    scene.server.shutdown()
    scene.server.server_close()


def test_a_failure_is_answered_only_after_a_read_of_each_pass_in_flight(scene):
    # Nothing else reads now.
    scene.stop.set()
    for shard in (0, 1):
        scene.report(1, "main", "pass", shard)
        scene.report(2, "chain", "fail")
    assert scene.events == ["pass", "fail", "pass", "fail", READ]
    scene.state = "passed"
    scene.report(3, "chain", "outage")
    scene.report(4, "chain", "fail")
    assert scene.events[5:] == ["outage", READ, "fail"]


def test_a_pass_is_answered_at_once_and_followed(scene):
    scene.report(1, "main", "pass", 0)
    scene.report(1, "main", "pass", 1)
    until(lambda: scene.events.count(READ) > 1)
