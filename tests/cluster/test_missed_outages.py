"""One outage fails no good change, though a control may run something else than the suspect's build did."""

import re
from pathlib import Path

import pytest

from tests.cluster.harness import Gate, Project, until

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
MANUAL = Path(__file__).parents[2] / "docs/jobs.md"


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path, {"db/test.sh": "true\n", "web/test.sh": "true\n", "old/test.sh": "true\n"})


@pytest.fixture
def gate(tmp_path, project):
    gate = Gate(tmp_path, project)
    yield gate
    gate.down()


def check_that_it_outlasts_an_outage(api, project, down, files):
    """The outage lasts while the file `down` exists."""
    warm = project.branch("warm", {"web/page": ""})
    assert api.endings(api.approve(warm)) == ["merged"]
    down.touch()
    good = api.approve(project.branch("good", files, on=warm))
    until(lambda: api.status()["main_health"] == "red" or api.change(good)["state"] != "queued")
    assert api.change(good)["state"] == "queued"
    down.unlink()
    assert api.endings(good) == ["merged"]


def recipe_for_hooks():
    return next(
        each for each in re.findall(r"(?s)```sh\n(.*?)```", MANUAL.read_text()) if "pre-commit" in each
    )


@pytest.mark.parametrize(
    "recipe",
    [
        pytest.param(recipe_for_hooks(), id="the manual's"),
        pytest.param(
            'pre-commit run --from-ref "$TOLLGATE_TRUE_BASE" --to-ref HEAD', id="0.5.0's", marks=OPEN
        ),
    ],
)
def test_an_outage_of_a_hook_fails_nobody(gate, project, tmp_path, recipe):
    """Like the real tool, this one skips a hook that has no files to check."""
    tool = tmp_path / "pre-commit"
    tool.write_text(f'#!/bin/sh\ngit diff --quiet "$3...$5" -- db || test ! -e {tmp_path}/down\n')
    tool.chmod(0o755)
    gate.job = recipe.replace("./run-tests", "true").replace("pre-commit", str(tool))
    check_that_it_outlasts_an_outage(gate.up(), project, tmp_path / "down", {"db/test.sh": ": edited\n"})


def test_nor_does_one_in_which_a_package_destroys_its_run(gate, project, tmp_path):
    """As it would by filling the disk. An isolated job can't reach its parent."""
    gate.job = f'git diff --quiet "$TOLLGATE_BASE" -- db || test ! -e {tmp_path}/down || kill -9 $PPID'
    api = gate.up("--workers", 4, "--no-isolation")
    check_that_it_outlasts_an_outage(api, project, tmp_path / "down", {"db/test.sh": ": edited\n"})


@pytest.mark.parametrize("path", ["db/test.sh", "new/data.bin"])
def test_the_control_of_a_change_that_cannot_be_built_gets_none_of_its_content(gate, project, path):
    """That content may be what no worker can fetch."""
    gate.job = 'if git grep -q poison HEAD "$TOLLGATE_BASE"; then kill -9 $PPID; fi'
    api = gate.up("--workers", 4, "--no-isolation")
    bad = api.approve(project.branch("bad", {path: "poison\n"}))
    until(lambda: api.status()["main_health"] == "red" or api.change(bad)["state"] != "queued")
    assert api.change(bad)["reason"] == "unbuildable"
