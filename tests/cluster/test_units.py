"""The shipped systemd units, on what `init` writes. Bubblewrap stands in for systemd's sandbox."""

import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cluster.harness import ENVIRONMENT, ROOT, Api, tollgate, until
from tollgate.base.config_file import load_config
from tollgate.local.ports import reserve_ports


def command_of(unit: str, instance: str, folder: Path) -> list[str]:
    text = (ROOT / "deploy/systemd" / unit).read_text().replace("%i", instance).replace("$$", "$")
    text = text.replace("/opt/tollgate/bin", str(Path(sys.executable).parent))
    text = text.replace("/etc/tollgate", f"{folder}/etc").replace("/var/lib/tollgate", f"{folder}/var")
    settings = dict(line.split("=", 1) for line in text.splitlines() if "=" in line and line[0] != "#")
    command = shlex.split(settings["ExecStart"].replace(" --job-user tollgate-job", ""))
    if "ProtectSystem" not in settings:
        return command
    mounts = ["--dev-bind", "/", "/", "--ro-bind", f"{folder}/etc", f"{folder}/etc"]
    for path in settings.get("ReadWritePaths", "").split():
        mounts += ["--bind", path, path]
    return ["bwrap", "--die-with-parent", *mounts, *command]


@pytest.mark.parametrize("security", ["--plain", "--tls"])
def test_the_units_run_a_gate_on_sqlite(tmp_path, project, security):
    hosts = [
        each for role in ("coordinators", "cells") for each in (f"--{role}", f"127.0.0.1:{reserve_ports()}")
    ]
    # The unit's own settings must not reach a job, whose Makefile may have such a name.
    job = 'test -z "$COUNT$CELLS"'
    tollgate("init", "--dir", tmp_path / "etc", "--repo", project.origin, "--job", job, *hosts, security)
    config = load_config(tmp_path / "etc/tollgate.toml")
    token = (tmp_path / "etc/tokens/admin").read_text().strip()
    api = Api(list(config.cluster.coordinators.values()), token, config.security.tls_ca)
    env = ENVIRONMENT | {"CELLS": config.cluster.cells["cell-1"], "COUNT": "1"}
    commands = [
        command_of(f"tollgate-{role}@.service", f"{role}-1", tmp_path) for role in ("coordinator", "cell")
    ]
    commands.append(command_of("tollgate-worker.service", "", tmp_path))
    services = [subprocess.Popen(command, env=env) for command in commands]

    def serving() -> bool:
        assert [service.poll() for service in services] == [None] * 3
        code, status = api.send("GET", "/v1/status")
        return code == 200 and status["workers"]["live"] == 1

    try:
        until(serving)
        assert api.endings(api.approve(project.branch("a"))) == ["merged"]
    finally:
        for service in reversed(services):
            service.terminate()
            service.wait()


def test_check_names_a_store_that_cannot_be_written(tmp_path, project):
    tollgate("init", "--dir", tmp_path, "--repo", project.origin, "--job", "true")
    path = tmp_path / "tollgate.toml"
    path.write_text(path.read_text().replace('# sqlite_file = "', 'sqlite_file = "missing/'))
    assert f"can't write {tmp_path / 'missing'}" in tollgate("check", "--config", path, status=1).stdout
