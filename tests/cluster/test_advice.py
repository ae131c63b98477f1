"""A real gate with jobs that do not vote, on a pool that they could fill."""

import pytest

from tests.cluster.harness import until

SETTINGS = """
[[jobs]]
command = "true"
[[jobs]]
name = "lint"
voting = false
sealed = {sealed}
test_pattern = "^bad: (?P<test>.+)"
command = '''echo bad: style; {held}'''
[[jobs]]
name = "shaders"
voting = false
paths = ["shaders/**"]
labels = ["gpu"]
command = "true"
"""


def up(gate, sealed="true"):
    (settings := gate.folder.parent / "settings.toml").write_text(
        SETTINGS.format(held=f"{gate.job}; exit 1", sealed=sealed)
    )
    gate.cli("up", "--repo", gate.project.origin, "--config", settings, "--workers", 1 + (sealed == "false"))
    return gate.api


def lint_of(api, change):
    return next(each for each in api.change(change)["advice"] if each["job"] == "lint")


@pytest.mark.parametrize("sealed", ["true", "false"])
def test_changes_land_while_it_hangs_and_it_reports_afterwards(gate, sealed):
    api = up(gate, sealed)
    gate.hold()
    first = api.approve(gate.project.branch("first"))
    assert api.endings(first) == ["merged"]
    until(gate.runs)
    assert api.endings(api.approve(gate.project.branch("second"))) == ["merged"]
    until(lambda: api.status()["aside_running"])
    assert "tries and jobs that do not vote" in gate.cli("status").stdout
    gate.cli("try", gate.project.branch("tried"), "--wait")
    shaders = api.approve(gate.project.branch("shaders/a"))
    assert "it needs 1 spare worker(s) with the label(s) gpu" in gate.cli("show", shaders).stdout
    gate.kill(api.status()["leader"])
    gate.cli("up")
    gate.release()
    lint = until(lambda: (found := lint_of(api, first))["state"] == "failed" and found)
    assert (lint["tests"], api.change(first)["state"], api.status()["paused"]) == (["style"], "merged", None)
    assert f"logs --build {lint['build']}" in gate.cli("show", first).stdout
    assert "bad: style" in gate.cli("logs", "--build", lint["build"]).stdout
    gate.check_promises()
