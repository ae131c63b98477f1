"""Classes behind the front of several gates, and `retry` on the command line."""

import re
from concurrent.futures import ThreadPoolExecutor

from tests.cluster.harness import Api, until
from tests.cluster.test_several_gates import RELEASE, api_of

EVERYONE = '[[classes]]\nname = "all"\nmax_queued = 1\n'


def test_each_gate_counts_its_own_queue_and_a_retry_waits_its_turn(gate, project):
    project.git("push", "origin", "HEAD:refs/heads/release")
    main = gate.up("--workers", 2, settings=EVERYONE + RELEASE)
    gate.hold()
    first, second = project.branch("first"), project.branch("second")
    gate.cli("withdraw", withdrawn := main.approve(second))
    main.approve(first)
    assert f"tollgate retry --wait {withdrawn}" in gate.refusal("retry", withdrawn)
    assert gate.json("approve", first, "--gate", "rel")["class"] == "all"
    status, refusal = api_of(gate, "rel").ask("POST", "/v1/changes", {"commit": second, "key": "k"})
    assert (status, refusal["class"], refusal["max_queued"]) == (429, "all", 1)
    gate.release()
    assert [each["state"] for each in gate.json("retry", withdrawn, "--wait")] == ["merged"]
    assert gate.json("audit")["checked"]["cap"] == 3


def has_been_told_to_wait(api):
    """A second refusal shows that the command has had the first."""
    url = api.status()["api"][api.status()["leader"]]
    return (
        float(re.search(r'refusals_total{class="all"} (\S+)', Api([url], api.token).get("/metrics"))[1]) > 1
    )


def test_a_command_that_waits_its_turn_brings_back_only_what_was_withdrawn_before_it_began(gate, project):
    api = gate.up("--workers", 2, "--coordinators", 2, settings=EVERYONE)
    gate.hold()
    top = project.branch("top", on=(bottom := project.branch("bottom")))
    queued = api.approve(bottom)
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(gate.cli, "approve", top, "--wait", "--timeout", 100, status=1)
        until(lambda: has_been_told_to_wait(api))
        gate.cli("withdraw", queued)
        assert f"change {queued} was withdrawn while this waited" in waiting.result().stderr

        gate.kill(leader := api.status()["leader"])
        until(lambda: api.status()["leader"] not in (None, leader))
        api.approve(project.branch("other"))
        waiting = threads.submit(gate.cli, "approve", top, "--wait", "--timeout", 100)
        until(lambda: has_been_told_to_wait(api))
        gate.release()
        waiting.result()
    assert project.files() == {"other", "bottom", "top"}
