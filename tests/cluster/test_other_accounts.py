"""The machine's other accounts can read nothing of a gate's, and can't use the origin that it serves."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.cluster.harness import ENVIRONMENT, Gate, run, until
from tests.worker.test_leftovers import needs_root, small_disk
from tollgate.base.errors import TollgateError
from tollgate.runtime.folders import close_folder
from tollgate.runtime.git_auth import shown_url

STRANGER = 54321


@pytest.fixture
def open_gate(project):
    """In a folder that anyone can enter."""
    umask = os.umask(0o022)
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        Path(name).chmod(0o755)
        yield (gate := Gate(Path(name), project))
        gate.down()
    os.umask(umask)


def readable(gate):
    files = [str(path) for path in gate.folder.rglob("*") if path.is_file() and path.name != ".lock"]
    probe = ["sh", "-c", 'for file; do ! test -r "$file" || echo "$file"; done', "sh", *files]
    return subprocess.check_output(probe, user=STRANGER, group=STRANGER, extra_groups=[], cwd="/").split()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another account")
@pytest.mark.parametrize("security", ["", 'job_user = "nobody"'])
def test_they_can_read_no_file_even_of_a_gate_that_was_open(open_gate, project, security):
    gate = open_gate
    project.git("remote", "set-url", "origin", gate.json("up", "--workers", 1)["origin"])
    project.git("fetch", "origin")
    assert not readable(gate)
    gate.down()
    (gate.folder / "nodes/machine-9").mkdir()
    (gate.folder / "nodes/machine-9/left").touch()
    for folder in (gate.folder / "logs", gate.folder / "origin.git", *gate.folder.glob("nodes/*")):
        folder.chmod(0o755)
    assert readable(gate)
    config = gate.folder / "tollgate.toml"
    config.write_text(config.read_text().replace("[security]", f"[security]\n{security}"))
    gate.cli("up")
    job = f"git show HEAD && test $(id -un) = {'nobody' if security else 'root'}"
    gate.cli("approve", project.branch("probe", {"test.sh": job}, on="origin/main"), "--timeout", 120)
    assert not readable(gate)


@needs_root
@pytest.mark.parametrize("node", ["coordinator", "cell", "machine"])
def test_nor_of_a_node_whose_folder_was_deleted_while_it_ran(open_gate, project, tmp_path, node):
    api = open_gate.up("--workers", 1)
    assert api.endings(api.approve(project.branch("a", {"a": "x"}))) == ["merged"]
    folders = list(open_gate.folder.glob(f"nodes/{node}-*"))
    for folder in folders:
        folder.rename(folder.with_name(f"gone-{folder.name}"))
    assert api.endings(api.approve(project.branch("b", {"b": "x"}))) == ["merged"]
    until(lambda: any(map(Path.exists, folders)))
    assert not readable(open_gate)


def test_the_served_origin_needs_its_password_even_if_it_had_none(gate):
    def answers(url):
        variables = ENVIRONMENT | {"GIT_TERMINAL_PROMPT": "0"}
        return not subprocess.run(["git", "ls-remote", url], env=variables, capture_output=True).returncode

    bare = shown_url(origin := gate.json("up", "--workers", 1)["origin"])
    assert [*map(answers, (origin, bare, bare.replace("://", "://git:wrong@")))] == [True, False, False]
    for file in (gate.folder / "tollgate.toml", gate.folder / "cluster.json"):
        file.write_text(file.read_text().replace(origin, bare))
    assert [*map(answers, (gate.json("up")["origin"], bare))] == [True, False]


def test_a_gate_that_names_the_served_origin_gets_its_new_password_too(gate):
    bare = shown_url(origin := gate.json("up", "--workers", 1)["origin"])
    run(["git", "branch", "release", "main"], gate.folder / "origin.git")
    with (gate.folder / "tollgate.toml").open("a") as settings:
        settings.write(f'\n[[gates]]\nname = "rel"  # Ours.\nbranch = "release"\nurl = "{origin}"\n')
    gate.cli("up")
    gate.cli("down")
    for file in (gate.folder / "tollgate.toml", gate.folder / "cluster.json"):
        file.write_text(file.read_text().replace(origin, bare))
    assert gate.json("up")["origin"] == gate.cluster.config.for_gate("rel").repo.url != bare
    assert "# Ours." in (gate.folder / "tollgate.toml").read_text()
    gate.cli("pause", "--gate", "rel")


def test_a_folder_that_all_accounts_share_is_refused_and_left_as_it_is(tmp_path):
    tmp_path.chmod(0o1777)
    with pytest.raises(TollgateError, match="use a folder in it"):
        close_folder(tmp_path)
    assert tmp_path.stat().st_mode & 0o7777 == 0o1777


@needs_root
def test_a_tmpfs_is_closed_unless_others_use_it(tmp_path, monkeypatch):
    with small_disk(tmp_path / "disk") as disk:
        (file := disk / "file").touch()
        with monkeypatch.context() as patch, pytest.raises(TollgateError, match="use a folder in it"):
            patch.setattr(tempfile, "tempdir", str(disk))
            close_folder(disk)
        os.chown(file, STRANGER, -1)
        with pytest.raises(TollgateError, match="use a folder in it"):
            close_folder(disk)
        os.chown(file, os.geteuid(), -1)
        close_folder(disk)
        assert disk.stat().st_mode & 0o7777 == 0o700
