"""Classes behind the front of several gates, and `retry` on the command line."""

from tests.cluster.test_several_gates import RELEASE, api_of

EVERYONE = '[[classes]]\nname = "all"\nmax_queued = 1\n'


def test_each_gate_counts_its_own_queue_and_a_retry_waits_its_turn(gate, project):
    project.git("push", "origin", "HEAD:refs/heads/release")
    main = gate.up("--workers", 2, settings=EVERYONE + RELEASE)
    gate.hold()
    first, second = project.branch("first"), project.branch("second")
    gate.cli("withdraw", withdrawn := main.approve(second))
    main.approve(first)
    assert f"retry with: --wait {withdrawn}" in gate.refusal("retry", withdrawn)
    assert gate.json("approve", first, "--gate", "rel")["class"] == "all"
    status, refusal = api_of(gate, "rel").ask("POST", "/v1/changes", {"commit": second, "key": "k"})
    assert (status, refusal["class"], refusal["max_queued"]) == (429, "all", 1)
    gate.release()
    assert [each["state"] for each in gate.json("retry", withdrawn, "--wait")] == ["merged"]
    assert gate.json("audit")["checked"]["cap"] == 3
