"""The deployment guide's path: `init`, `check`, and then the very commands that `init` prints."""

import json
import shlex
import shutil
import subprocess

import psutil
import pytest

from tests.cluster.harness import ENVIRONMENT, TOLLGATE, Api, Gate, refusal, tollgate, until
from tollgate.base.config_file import load_config
from tollgate.local.ports import reserve_ports


class Deployment:
    def __init__(self, folder, project, stores):
        def hosts(count):
            return ",".join(f"127.0.0.1:{reserve_ports()}" for _ in range(count))

        self.folder, self.jobs = folder, Gate(folder, project)
        self.config = folder / "etc" / "tollgate.toml"
        options = ["--coordinators", hosts(1), "--cells", hosts(1), "--stores", hosts(stores), "--tls"]
        printed = tollgate(
            "init", "--dir", folder / "etc", "--repo", project.origin, "--job", self.jobs.job, *options
        )
        self.commands, self.processes = {}, {}
        for line in printed.stdout.splitlines()[2:]:
            words = shlex.split(line.partition("  tollgate ")[2].replace("/var/lib/tollgate", str(folder)))
            self.commands[words[words.index("--name") + 1] if "--name" in words else "worker"] = words
        config = load_config(self.config)
        token = (folder / "etc" / "tokens" / "admin").read_text().strip()
        self.api = Api(list(config.cluster.coordinators.values()), token, config.security.tls_ca)

    def start(self, *names):
        for name in names or self.commands:
            with (self.folder / f"{name}.log").open("a") as log:
                self.processes[name] = subprocess.Popen(
                    [*TOLLGATE, *self.commands[name]], stderr=log, env=ENVIRONMENT
                )

    def stop(self, *names):
        stopping = [self.processes.pop(name) for name in names or list(self.processes)]
        for process in stopping:
            process.terminate()
        return [process.wait(60) for process in stopping]

    def cli(self, *arguments):
        api, ca = self.api, str(self.folder / "etc" / "tls" / "ca.pem")
        return tollgate(*arguments, TOLLGATE_URL=api.urls[0], TOLLGATE_TOKEN=api.token, TOLLGATE_TLS_CA=ca)

    def store(self, *arguments, **options):
        return tollgate("store", *arguments, "--config", self.config, **options)


@pytest.fixture
def deploy(tmp_path, project):
    deployments = []

    def deploy(stores=0):
        deployments.append(Deployment(tmp_path, project, stores))
        return deployments[-1]

    yield deploy
    for deployment in deployments:
        deployment.stop()


def test_the_printed_commands_start_a_gate_and_a_member_is_replaced(deploy, project):
    gate = deploy(stores=3)
    tollgate("check", "--config", gate.config)
    gate.start()
    assert gate.api.endings(gate.api.approve(project.branch("a"))) == ["merged"]

    gate.stop("store-2")
    shutil.rmtree(gate.folder / "store-2")
    gate.commands["store-2"].remove("--init")
    gate.start("store-2")
    member = Api([load_config(gate.config).cluster.stores["store-2"]], "", gate.folder / "etc/tls/ca.pem")
    until(lambda: member.send("GET", "/healthz")[0] == 200)
    gate.stop("store-1")

    assert gate.api.endings(1, gate.api.approve(project.branch("b"))) == ["merged"] * 2
    assert set(gate.stop()) == {0}
    for log in gate.folder.glob("*.log"):
        assert all(json.loads(line)["node"] for line in log.read_text().splitlines()), log


def test_a_worker_that_dies_is_started_again_and_none_outlives_the_command(deploy):
    gate = deploy()
    gate.start()
    until(lambda: gate.api.status()["workers"]["live"] == 4)
    parent = psutil.Process(gate.processes["worker"].pid)
    # Four workers, and the machine's link.
    assert len(parent.children()) == 5
    first = parent.children()[0]

    first.kill()
    workers = until(lambda: first not in (now := parent.children()) and len(now) == 5 and now)
    until(lambda: gate.api.status()["workers"]["live"] == 4)
    parent.kill()

    until(lambda: gate.api.status()["workers"]["live"] == 0)
    assert until(lambda: not any(each.is_running() and each.status() != "zombie" for each in workers))


@pytest.mark.parametrize("stores", [0, 3], ids=["sqlite", "etcd"])
def test_a_restored_backup_catches_up_from_the_origin(deploy, project, stores):
    gate = deploy(stores)
    api = gate.api
    gate.start()
    before = api.approve(project.branch("before"))
    api.verdict(before)
    gate.jobs.hold()
    queued_then = api.approve(project.branch("queued-then"))
    gate.store("backup", gate.folder / "backup")
    gate.jobs.release()
    landed_since = api.approve(project.branch("landed-since"), key="landed")
    api.verdict(landed_since)
    gate.jobs.hold()
    queued_since = api.approve(project.branch("queued-since"), key="queued")
    main = project.main

    gate.stop("coordinator-1")
    gate.store("restore", gate.folder / "backup", "--replace")
    gate.start("coordinator-1")
    gate.jobs.release()

    until(lambda: "restored" in (api.status()["paused"] or ""))
    states = [api.change(number)["state"] for number in (before, queued_then, landed_since, queued_since)]
    assert (states, project.main) == (["merged", "merged", "merged", "queued"], main)
    assert api.approve(project.git("rev-parse", "queued-since"), key="queued") == queued_since
    gate.cli("resume")
    after = api.approve(project.branch("after"))
    assert after > queued_since
    assert api.endings(queued_since, after) == ["merged"] * 2
    assert len(project.files()) == 5


def test_a_store_whose_volumes_went_back_catches_up_from_the_origin(deploy, project):
    gate = deploy(stores=3)
    api, members = gate.api, ["store-1", "store-2", "store-3"]
    gate.start()
    gate.jobs.hold()
    regretted, wanted = (api.approve(project.branch(name)) for name in ("regretted", "wanted"))
    gate.stop("store-1", "store-2")
    for name in members[:2]:
        subprocess.run(["cp", "-a", "--sparse=always", name, f"{name}.old"], cwd=gate.folder, check=True)
    gate.start("store-1", "store-2")
    api.ask("DELETE", f"/v1/changes/{regretted}")
    later = api.approve(project.branch("later"))

    # The third has lost its disk, so no member knows of those writes. The leader runs on.
    gate.stop(*members)
    for name in members:
        shutil.rmtree(gate.folder / name)
    for name in members[:2]:
        (gate.folder / f"{name}.old").rename(gate.folder / name)
    gate.start(*members)
    gate.jobs.release()

    until(lambda: api.status()["other_gate"])
    assert "has caught up" in gate.cli("take-over").stdout
    gate.cli("resume")
    assert api.endings(regretted, wanted, later) == ["withdrawn", "merged", "merged"]


def test_check_names_what_is_wrong_and_leaves_the_origin_as_it_was(deploy, project):
    gate = deploy()
    project.refuse_pushes_to_main("main is for release managers")
    (gate.folder / "etc" / "tokens" / "worker").unlink()
    refs = project.origin_git("for-each-ref")

    findings = json.loads(tollgate("check", "--config", gate.config, "--json", status=1).stdout)

    failed = {each["name"]: each["detail"] for each in findings if not each["ok"]}
    assert failed.keys() == {"tokens", "origin"}
    assert "main is for release managers" in failed["origin"]
    assert project.origin_git("for-each-ref") == refs


@pytest.mark.parametrize(
    ("options", "words"),
    [
        (["--coordinators", "a,b"], "SQLite"),
        (["--stores", "a,b"], "three"),
        (["--cells", "https://a"], "--cells"),
        (["--shards", "0"], "shards"),
    ],
)
def test_init_refuses_what_could_not_run(tmp_path, options, words):
    assert words in refusal("init", "--dir", tmp_path / "etc", "--repo", "r.git", "--job", "true", *options)
    assert not (tmp_path / "etc").exists()


def test_nothing_overwrites_a_deployment_and_a_role_refuses_a_name_that_is_not_listed(deploy):
    gate = deploy()
    assert "exists" in refusal("init", "--dir", gate.folder / "etc", "--repo", "r.git", "--job", "true")
    assert "deployment" in refusal("up", "--dir", gate.folder / "etc")
    assert "cell-1" in refusal(
        "cell", "--config", gate.config, "--name", "cell1", "--dir", gate.folder / "cell1"
    )
