"""One outage fails no good change, though a control may run something else than the suspect's build did."""

import re
from pathlib import Path

import pytest

from tests.cluster.harness import Gate, Project, until

MANUAL = Path(__file__).parents[2] / "docs/operate/test-selection.md"


@pytest.fixture
def project(tmp_path):
    files = ("db/test.sh", "web/test.sh", "web/build.mk", "old/test.sh", "web/r.txt", "README")
    return Project(tmp_path, dict.fromkeys(files, "true\n"))


@pytest.fixture
def gate(tmp_path, project):
    gate = Gate(tmp_path, project)
    yield gate
    gate.down()


def check_that_it_outlasts_an_outage(api, project, down, files, deleted=()):
    """The outage lasts while the file `down` exists."""
    warm = project.branch("warm", {"web/page": ""})
    assert api.endings(api.approve(warm)) == ["merged"]
    down.touch()
    for path in deleted:
        (project.clone / path).unlink()
    good = api.approve(project.branch("good", files, on=warm))
    until(lambda: api.status()["main_health"] == "red" or api.change(good)["state"] != "queued")
    assert api.change(good)["state"] == "queued"
    down.unlink()
    assert api.endings(good) == ["merged"]


def recipe_for_hooks():
    return re.search(r'pre-commit run --from-ref "\$TOLLGATE_TRUE_BASE" --to-ref HEAD', MANUAL.read_text())[0]


def test_an_outage_of_a_hook_fails_nobody(gate, project, tmp_path):
    """Like the real tool, this one skips a hook that has no files to check."""
    tool = tmp_path / "pre-commit"
    tool.write_text(f'#!/bin/sh\ngit diff --quiet "$3...$5" -- db || test ! -e {tmp_path}/down\n')
    tool.chmod(0o755)
    gate.job = f"{tool} run --from-ref origin/main --to-ref HEAD"
    check_that_it_outlasts_an_outage(gate.up(), project, tmp_path / "down", {"db/test.sh": ": edited\n"})


@pytest.mark.parametrize("path", ["db/test.sh", "constraints.txt"])
@pytest.mark.usefixtures("separate_hosts")
def test_nor_does_one_in_which_a_package_destroys_its_run(gate, project, tmp_path, path):
    """As it would by filling the disk. An isolated job can't reach its parent."""
    gate.job = f'git diff --quiet "$TOLLGATE_BASE" -- db {path} || test ! -e {tmp_path}/down || kill -9 $PPID'
    api = gate.up("--workers", 4, "--no-isolation")
    check_that_it_outlasts_an_outage(api, project, tmp_path / "down", {path: ": edited\n"})


@pytest.mark.parametrize("declared", ["", "[[jobs]]\nselects_tests = true"], ids=["undeclared", "selects"])
@pytest.mark.parametrize("path", ["db/test.sh", "new/data.bin", "data.txt"])
@pytest.mark.usefixtures("separate_hosts")
def test_the_control_of_a_change_that_cannot_be_built_gets_none_of_its_content(gate, project, path, declared):
    """That content may be what no worker can fetch."""
    gate.job = 'if git grep -q poison HEAD "$TOLLGATE_BASE"; then kill -9 $PPID; fi'
    api = gate.up("--workers", 4, "--no-isolation", settings=declared)
    bad = api.approve(project.branch("bad", {path: "poison\n"}))
    until(lambda: api.status()["main_health"] == "red" or api.change(bad)["state"] != "queued")
    assert api.change(bad)["reason"] == "unbuildable"


TOPS = 'git diff --name-only "$TOLLGATE_BASE"...HEAD | cut -d/ -f1 | sort -u'
# Both run every package for a diff that they can't place.
IF_NONE_EXISTS = f"packages=$(for p in $({TOPS}); do test ! -d $p || echo $p; done)"
IF_ONE_IS_UNKNOWN = f"packages=$({TOPS} | grep -qvx -e db -e web -e old || {TOPS})"


@pytest.mark.parametrize("name", ["db/test.sh::test_db", "TestDb"])
@pytest.mark.parametrize(
    ("selection", "files", "deleted"),
    [
        pytest.param(IF_NONE_EXISTS, {"README": "edited\n"}, [], id="edits no package"),
        pytest.param(IF_NONE_EXISTS, {"README": "edited\n"}, ["old/test.sh"], id="deletes one"),
        pytest.param(IF_ONE_IS_UNKNOWN, {"tools/release.mk": "true\n"}, [], id="adds a folder"),
    ],
)
def test_nor_one_that_fails_a_test_which_only_the_suspects_own_diff_selects(
    gate, project, tmp_path, selection, files, deleted, name
):
    gate.job = (
        f"{selection}; for p in ${{packages:-db web}}; do "
        f"if [ $p = db ] && [ -e {tmp_path}/down ]; then echo not ok {name}; exit 1; fi; done"
    )
    api = gate.up(settings="[[jobs]]\nname = 'unit'\ntest_pattern = '^not ok (?P<test>.+)'")
    check_that_it_outlasts_an_outage(api, project, tmp_path / "down", files, deleted)


def test_nor_an_outage_of_a_cache_of_results_that_builds_of_main_ask_too(gate, project, tmp_path):
    gate.job = f"test ! -e {tmp_path}/down"
    check_that_it_outlasts_an_outage(gate.up(), project, tmp_path / "down", {"db/test.sh": ": edited\n"})


@pytest.mark.parametrize("declared", ["", "selects_tests = true\n"])
def test_a_broken_change_fails_though_its_failed_tests_file_is_unclean_on_main(
    gate, project, tmp_path, declared
):
    tool = tmp_path / "pre-commit"
    tool.write_text('#!/bin/sh\ngit diff --quiet "$3...$5" -- db/test.sh\n')
    tool.chmod(0o755)
    tests = "{ test ! -e web/new.mk || { echo not ok db/test.sh::test_db; false; }; } && true"
    gate.job = f"{tests} && " + recipe_for_hooks().replace("pre-commit", str(tool))
    api = gate.up(settings=f"[[jobs]]\n{declared}name = 'unit'\ntest_pattern = '^not ok (?P<test>.+)'")
    bad = api.approve(project.branch("bad", {"web/new.mk": "broken\n"}))
    until(lambda: api.status()["main_health"] == "red" or api.change(bad)["state"] != "queued")
    assert api.change(bad)["state"] == "failed"


def test_a_failed_tests_file_may_have_a_space_in_its_path(gate, project, tmp_path):
    path = "db/Unit Tests/test.sh"
    gate.job = (
        f"{IF_ONE_IS_UNKNOWN}; for p in ${{packages:-db web}}; do "
        f"if [ $p = db ] && [ -e {tmp_path}/down ]; then echo not ok {path}::test_db; exit 1; fi; done"
    )
    api = gate.up(settings="[[jobs]]\nname = 'unit'\ntest_pattern = '^not ok (?P<test>.+)'")
    added = project.branch("added", {path: "true\n"})
    assert api.endings(api.approve(added)) == ["merged"]
    (tmp_path / "down").touch()
    good = api.approve(project.branch("good", {"tools/release.mk": "true\n"}, on=added))
    until(lambda: api.status()["main_health"] == "red" or api.change(good)["state"] != "queued")
    assert api.change(good)["state"] == "queued"
