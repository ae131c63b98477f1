"""A quarantine on a running gate, with real pytest."""

import sys

from tests.cluster.harness import until

TEST = "tests/test_net.py::test_retry"
SUITE = {
    "tests/test_net.py": "import pathlib\ndef test_retry(): assert not pathlib.Path('down').exists()\n",
    "tests/test_sum.py": "import pathlib\ndef test_sum(): assert not pathlib.Path('broken').exists()\n",
}


def test_a_quarantine_excuses_its_test_and_nothing_else_through_a_failover(gate, project):
    project.root = project.branch("suite", SUITE)
    project.git("push", "origin", f"{project.root}:refs/heads/main")
    gate.job = f"{sys.executable} -m pytest -q -p no:asyncio -p no:cacheprovider"
    api = gate.up("--coordinators", 2, "--workers", 4)

    assert "tests/test_net.py" in gate.cli("quarantine", "add", TEST, "--reason", "Times out").stdout
    assert api.endings(api.approve(project.branch("down"))) == ["merged"]
    leader = api.status()["leader"]
    gate.kill(leader)
    until(lambda: api.status()["leader"] not in (None, leader))
    edit = project.branch("edit", {"tests/test_net.py": SUITE["tests/test_net.py"] + "# An edit.\n"})
    changes = [api.approve(each) for each in (edit, project.branch("good"), project.branch("broken"))]

    assert api.endings(*changes) == ["failed", "merged", "failed"]
    verdict = api.get(f"/v1/builds/{api.change(changes[0])['build']}")
    assert verdict["withheld"] == [{"test": TEST, "change": changes[0]}]
    assert "this change edits its file" in gate.cli("show", changes[0]).stdout
    (listed,) = gate.json("quarantine", "list")
    assert (listed["test"], listed["reason"], listed["by"]) == (TEST, "Times out", "the admin token")
    assert listed["failures"] >= 2
    assert [each["quarantine"]["reason"] for each in gate.json("flakes")] == ["Times out"]
    gate.check_promises()

    gate.cli("quarantine", "remove", TEST)
    assert gate.json("quarantine", "list") == []
    assert "is not quarantined" in gate.refusal("quarantine", "remove", TEST)


def test_each_gate_has_its_own_list_and_a_try_gets_it_too(gate, project):
    project.git("push", "origin", "HEAD:refs/heads/release")
    gate.job = 'test ! -e flaky || grep -x TestNet "$TOLLGATE_QUARANTINE"'
    gate.up("--workers", 2, settings='[[gates]]\nname = "rel"\nbranch = "release"\n')
    flaky = project.branch("flaky")

    gate.cli(
        "quarantine",
        "add",
        "TestNet",
        "--reason",
        "Times out",
        "--until",
        "2100-01-01T00:00Z",
        "--gate",
        "rel",
    )

    assert gate.json("quarantine", "list") == []
    assert [each["until"] for each in gate.json("quarantine", "list", "--gate", "rel")] == [4102444800]
    gate.cli("try", flaky, "--wait", status=1)
    gate.cli("try", flaky, "--wait", "--gate", "rel")
    gate.cli("try", project.branch("edit", {"flaky": "func TestNet("}), "--wait", "--gate", "rel", status=1)
    gate.cli("approve", flaky, "--wait", "--gate", "rel")
    assert gate.json("audit", "--gate", "rel")["checked"]["quarantine"]
