"""A pool of a hundred builds fails a broken change by a ladder, whatever befalls the gate meanwhile."""

import shlex

import pytest

from tests.cluster.harness import until
from tollgate.core.rules import LADDERS_FROM

# B breaks a test of A's, which runs only while A's file is in the diff. So the ladder must keep its base.
JOB = """
if git diff --name-only "$TOLLGATE_BASE" HEAD | grep -qx a && [ -e a ] && [ -e b ]; then
    echo "FAILED tests/a.py::test_a"; exit 1
fi
while [ -e {holds}/$TOLLGATE_KIND ]; do sleep 0.2; done
"""


@pytest.mark.parametrize("method", ["merge", "squash"])
def test_a_ladder_outlives_a_landing_and_its_leader(gate, project, tmp_path, method):
    (holds := tmp_path / "holds").mkdir()
    gate.job = JOB.format(holds=shlex.quote(str(holds)))
    api = gate.up(
        *("--workers", LADDERS_FROM, "--nodes-per-process", 25, "--workers-per-machine", 25),
        *("--coordinators", 2, "--test-output", "pytest"),
        settings=f'[repo]\nmerge_method = "{method}"\n',
    )

    def events(type, **fields):
        found = api.get("/v1/events?limit=10000")["events"]
        return [each for each in found if each["type"] == type and fields.items() <= each.items()]

    assert api.endings(api.approve(project.branch("first"))) == ["merged"]
    for kind in ("chain", "main"):
        (holds / kind).touch()
    a, b, c = (api.approve(project.branch(name)) for name in "abc")
    until(lambda: events("planned", purpose="sentry", subject=b))
    (holds / "chain").unlink()
    assert api.endings(a) == ["merged"]
    opened = events("ladder_opened")

    gate.kill(old := api.status()["leader"])
    until(lambda: api.status()["leader"] not in (None, old))
    elected = events("elected")[-1]["index"]
    until(lambda: events("planned", purpose="sentry", subject=b)[-1]["index"] > elected)
    (holds / "main").unlink()

    assert api.endings(b, c) == ["failed", "merged"]
    assert events("ladder_opened") == opened
    (verdict,) = events("rejected")
    assert events("planned", build=verdict["control"])[0]["index"] < elected
    assert events("planned", build=verdict["second_failure"])[0]["index"] > elected
    assert api.get(f"/v1/builds/{verdict['second_failure']}")["purpose"] == "ladder"
    assert project.files() == {"first", "a", "c"}
    gate.check_promises()
    assert gate.json("audit")["checked"]["ladder"]
