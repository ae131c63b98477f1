"""What a change's own code can reach on a running gate."""

import os
import socket

from tests.cluster.harness import refusal
from tests.cluster.test_deployment import deploy  # noqa: F401
from tollgate.local.git_server import is_outside_sandboxes

RUN_PROBE = "[ ! -e probe.sh ] || sh probe.sh || exit;"
CACHE = "$TOLLGATE_WORKER_DIR/../cache"
# Passes only if every attempt fails.
PROBE = """
for file in {files}; do grep -a . $file && exit 1; done
for folder in {folders}; do touch $folder/written && exit 1; done
grep -al 'tollgate.coordinato[r]' /proc/[0-9]*/cmdline && exit 1
git push {origin} HEAD:refs/heads/pushed && exit 1
exit 0
"""


def test_a_job_under_up_reaches_neither_the_gate_nor_its_origin(gate, project, tmp_path):
    (tmp_path / "settings.toml").write_text("[queue]\nmax_carry = 2\n")
    options = (
        "--repo",
        project.origin,
        "--job",
        RUN_PROBE,
        "--config",
        tmp_path / "settings.toml",
    )
    gate.cli("up", *options, "--workers-per-machine", 2, "--no-isolation")
    files = [gate.folder / name for name in ("cluster.json", "tokens/admin", "tollgate.toml", "store.sqlite")]
    files += [tmp_path / "settings.toml", project.origin / "HEAD"]
    folders = [gate.folder, project.origin, CACHE, *(node.dir for node in gate.cluster.nodes())]
    probe = PROBE.format(
        files=" ".join(map(str, files)), folders=" ".join(map(str, folders)), origin=project.origin
    )
    commit = project.branch("probe", {"probe.sh": probe})
    assert gate.api.endings(gate.api.approve(commit)) == ["failed"]

    gate.cli("up", "--isolation", "--job", f"{RUN_PROBE} kill -9 $PPID")
    assert gate.api.endings(gate.api.approve(commit)) == ["merged"]


def test_the_bundled_git_server_takes_a_persons_push_and_not_a_jobs(gate, project):
    gate.cli("up")
    origin = gate.cluster.manifest.origin
    project.git("remote", "set-url", "origin", origin)
    project.git("fetch", "origin")
    job = f"git clone {origin} copy && cd copy && git push origin HEAD:refs/heads/pushed 2>&1 | grep 403"
    gate.cli("approve", project.branch("probe", {"test.sh": job}, on="origin/main"), "--timeout", 60)
    assert not project.git("ls-remote", "origin", "pushed")


def test_a_client_that_has_closed_its_end_is_not_trusted():
    with socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()) as client:
            ends = client.getsockname(), server.getsockname()
            assert is_outside_sandboxes(*ends)
        assert not is_outside_sandboxes(*ends)


def test_a_job_of_the_printed_worker_command_reaches_no_other_role(deploy, project):  # noqa: F811
    gate = deploy()
    etc = gate.config.parent
    files = [gate.config, *(etc / name for name in ("tokens/worker", "tls/node.key", "store.sqlite"))]
    folders = [etc, project.origin, CACHE, gate.folder / "coordinator-1", gate.folder / "cell-1"]
    probe = PROBE.format(
        files=" ".join(map(str, files)), folders=" ".join(map(str, folders)), origin=project.origin
    )
    gate.config.write_text(gate.config.read_text().replace("echo testing;", RUN_PROBE))
    gate.start()
    assert gate.api.endings(gate.api.approve(project.branch("probe", {"probe.sh": probe}))) == ["merged"]


def test_a_machine_that_cannot_isolate_jobs_refuses_to_start(gate, project, tmp_path):
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/bwrap").write_text("#!/bin/sh\necho 'bwrap: No permissions' >&2; exit 1\n")
    (tmp_path / "bin/bwrap").chmod(0o755)
    path = f"{tmp_path / 'bin'}:{os.environ['PATH']}"
    assert "--no-isolation" in refusal("up", "--dir", gate.folder, PATH=path)
    assert not gate.folder.exists()

    gate.cli("up", "--no-isolation", "--repo", project.origin, "--job", "true", PATH=path)
    gate.cli("approve", project.branch("first"), "--timeout", 60)
    where = ("--cell", gate.cluster.nodes("cell")[0].url, "--tokens-dir", gate.folder / "tokens")
    assert "--no-isolation" in refusal("worker", *where, "--dir", tmp_path / "w", "--name", "w", PATH=path)


def test_no_credential_that_a_job_prints_is_kept(gate, project):
    tokens = gate.folder / "tokens"
    gate.job = f"[ -e a ] || exit 0; cat {tokens}/admin; echo FAILED $(cat {tokens}/git-*); exit 1"
    settings = "[[jobs]]\ntest_pattern = '^FAILED (?P<test>.*)'\n"
    api = gate.up("--workers", 2, "--no-isolation", settings=settings)
    (tokens / "git-credentials").write_text("http://ci:made-up@127.0.0.1:1\n")
    change = api.verdict(api.approve(project.branch("a")))
    assert "***\nFAILED http://***@127.0.0.1:1" in gate.cli("logs", change["id"]).stdout
    told = str([api.get("/v1/events"), change]) + project.origin_git("log", "--all", "--patch")
    assert "made-up" not in told and api.token not in told
