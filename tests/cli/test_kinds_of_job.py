"""An operator learns why a job that declares nothing runs every test, and which key saves the time."""

from pathlib import Path

import pytest

from tests.cluster.harness import Gate, Project, tollgate
from tollgate.base.config_file import parse_config
from tollgate.base.errors import TollgateError
from tollgate.core.model import Pause
from tollgate.core.pausing.wording import pause_in_words, red_main_in_words

REPO = '[repo]\nurl = "origin"\n'
JOB, CI = '[[jobs]]\nname = "unit"\ncommand = "test"\n', '[ci]\nchecks = ["test"]\n'


def gives_the_hint(words):
    hints = ("Every file shows", "runs_all_tests", "selects_tests = true only if", "follows dependencies")
    return all(each in words for each in (*hints, "must compare with"))


@pytest.mark.parametrize("key", ["", "runs_all_tests", "selects_tests", "sees_every_file"])
def test_init_and_check_say_so_until_the_job_declares_its_kind(tmp_path, key):
    origin, folder = Project(tmp_path).origin, tmp_path / "etc"
    assert gives_the_hint(tollgate("init", "--dir", folder, "--repo", origin, "--job", "true").stderr)
    path = folder / "tollgate.toml"
    path.write_text(path.read_text().replace(f"\n# {key} = false", f"\n{key} = true"))
    assert gives_the_hint(tollgate("check", "--config", path).stderr) == (not key)


def test_so_do_up_and_the_coordinators_log(tmp_path):
    gate = Gate(tmp_path, project := Project(tmp_path))
    try:
        assert gives_the_hint(gate.cli("up", "--repo", project.origin, "--job", "true").stderr)
        assert gives_the_hint(Path(gate.cluster.node("coordinator-1").log).read_text())
    finally:
        gate.down()


@pytest.mark.parametrize(("table", "name"), [(JOB, "job unit"), (CI, "[ci]")])
def test_so_does_the_pause_of_a_red_main(table, name):
    def words(key):
        return red_main_in_words(parse_config(REPO + table + key, "test"), 7)

    for key in ["sees_every_file = true", *[""] * (table == JOB)]:
        assert gives_the_hint(words(key)) and name in words(key) and "change 7" not in words(key)
    assert "change 7 selects" in words("selects_tests = true")
    assert "diff" not in words("runs_all_tests = true") and "change 7" not in words("runs_all_tests = true")


def test_the_pause_of_an_upgraded_gate_warns_of_rules_about_the_diff():
    words = pause_in_words(Pause("sealing_choice", "unit"))
    assert all(each in words for each in ("every file", "$TOLLGATE_TRUE_BASE", "must compare with"))


@pytest.mark.parametrize("table", [JOB, CI])
def test_a_job_has_one_kind(table):
    with pytest.raises(TollgateError, match="can't both be true"):
        parse_config(f"{REPO}{table}runs_all_tests = true\nselects_tests = true", "test")
