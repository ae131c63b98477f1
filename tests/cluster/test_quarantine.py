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
