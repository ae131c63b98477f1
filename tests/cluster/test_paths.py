"""A real gate whose jobs have `paths`. One of them needs a label that no worker has."""

import pytest

from tests.cluster.harness import Gate, Project, until

SETTINGS = """
[[jobs]]
name = "go"
paths = ["go/**"]
command = '''{held}'''
[[jobs]]
name = "py"
paths = ["py/**"]
command = "! test -e py/broken"
[[jobs]]
name = "docs"
paths = ["docs/**", "*.md"]
command = "true"
[[jobs]]
name = "render"
paths = ["shaders/**"]
labels = ["gpu"]
command = "true"
"""


@pytest.fixture(scope="module")
def gate(tmp_path_factory):
    folder = tmp_path_factory.mktemp("paths")
    gate = Gate(folder, Project(folder, {"go/old": "to be moved\n" * 9, "go/undone": "1\n", "py/a": "1\n"}))
    (settings := folder / "settings.toml").write_text(SETTINGS.format(held=gate.job))
    try:
        gate.cli("up", "--repo", gate.project.origin, "--config", settings, "--workers", 8)
        yield gate
        gate.check_promises()
    finally:
        gate.down()


def jobs_of(gate, build):
    return [shard["job"] for shard in gate.api.get(f"/v1/builds/{build}")["shards"]]


def test_docs_land_on_their_own_job_alone(gate):
    change = gate.api.verdict(gate.api.approve(gate.project.branch("docs", {"README.md": "Hello\n"})))
    assert (change["state"], jobs_of(gate, change["build"])) == ("merged", ["docs"])
    assert "did not call for these jobs: go, py, render" in gate.cli("show", change["id"]).stdout


def test_a_rename_counts_under_both_names(gate):
    project = gate.project
    project.git("checkout", "--quiet", "-B", "moved", project.root)
    project.git("mv", "go/old", "OLD.md")
    commit = project.branch("moved", {"OLD.md": "to be moved\n" * 9})
    change = gate.api.verdict(gate.api.approve(commit))
    assert (change["state"], jobs_of(gate, change["build"])) == ("merged", ["go", "docs"])


def test_a_change_that_undoes_the_one_ahead_runs_that_job(gate):
    api, project = gate.api, gate.project
    gate.hold()
    first = api.approve(edit := project.branch("edit", {"go/undone": "2\n"}))
    second = api.approve(project.branch("undo", {"go/undone": "1\n", "docs/why": "Because\n"}, on=edit))
    until(lambda: {first, second} <= gate.chain_builds(1).keys())
    gate.release()
    assert api.endings(first, second) == ["merged", "merged"]
    assert jobs_of(gate, api.change(second)["build"]) == ["go", "docs"]


def test_a_broken_change_and_its_controls_run_only_its_job(gate):
    api = gate.api
    change = api.verdict(api.approve(gate.project.branch("broken", {"py/broken": "\n"})))
    assert (change["state"], jobs_of(gate, change["build"])) == ("failed", ["py"])
    (verdict,) = (each for each in api.get("/v1/events?limit=1000")["events"] if each["type"] == "rejected")
    assert jobs_of(gate, verdict["control"]) == ["py"]


def test_a_file_that_no_pattern_matches_needs_every_job(gate):
    api = gate.api
    change = api.approve(gate.project.branch("Makefile"))
    until(lambda: "job render needs 1 with the label gpu" in (api.status()["paused"] or ""))
    gate.cli("withdraw", change)
    until(lambda: not api.status()["paused"])
