"""A gate whose jobs need a kind of machine, which joins late and loses a worker."""

import contextlib
import signal
import subprocess
import sys

from tests.cluster.harness import until
from tollgate.worker.shard import BEYOND_ANY_BUILD


@contextlib.contextmanager
def machine(gate, name, *options):
    config = gate.cluster.config
    command = [
        *(
            sys.executable,
            "-m",
            "tollgate",
            "worker",
            f"--machine={name}",
            f"--dir={gate.folder.parent / name}",
        ),
        *(f"--cell={','.join(config.cluster.cells.values())}", f"--tokens-dir={config.security.tokens_dir}"),
    ]
    with subprocess.Popen([*command, *options]) as process:
        try:
            yield process
        finally:
            process.send_signal(signal.SIGINT)


def up(gate, labelled_job):
    (settings := gate.folder.parent / "settings.toml").write_text(
        f'[[jobs]]\ncommand = "true"\n[[jobs]]\nname = "render"\nlabels = ["gpu"]\n{labelled_job}'
    )
    gate.cli(
        "up", "--repo", gate.project.origin, "--config", settings, "--workers", 4, "--workers-per-machine", 2
    )
    return gate.api


def test_merging_waits_for_a_label_and_a_lost_shard_goes_to_another_machine_that_has_it(gate):
    api = up(gate, f'command = """{gate.job}"""\nrerun_lost_shards = true')
    change = api.approve(gate.project.branch("first"))
    until(lambda: "job render needs 1 with the label gpu" in (api.status()["paused"] or ""))
    assert 'tollgate_workers_wanted{label="gpu"} 1.0' in api.get("/metrics")
    with machine(gate, "gpu1", "--label=gpu") as first:
        assert api.endings(change) == ["merged"]
        until(lambda: api.status()["workers"]["busy"] == 0)
        gate.hold()
        change = api.approve(gate.project.branch("second"))
        build = gate.chain_builds(1)[change]
        with machine(gate, "gpu2", "--label=gpu", "--label=arm"):
            until(lambda: "arm gpu" in gate.cli("machines").stdout)
            first.kill()
            until(lambda: build + BEYOND_ANY_BUILD in gate.runs())
            gate.release()
            assert api.verdict(change)["build"] == build
            plain, render = api.get(f"/v1/builds/{build}")["shards"]
            assert (render["lost_worker"], render["worker"]) == ("gpu1-1", "gpu2-1")
            assert not plain["machine"].startswith("gpu")
            gate.check_promises()


def test_a_hang_fails_its_change_though_only_one_machine_can_run_that_job(gate):
    api = up(gate, 'command = "if [ -e hangs ]; then sleep 999; fi"\ntimeout_seconds = 3')
    with machine(gate, "gpu1", "--label=gpu", "--count=2"):
        assert api.verdict(api.approve(gate.project.branch("hangs")))["reason"] == "timeout"
        gate.check_promises()
