"""What an operator does to a gate that is in use."""

import asyncio
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import trustme

from tests.cluster.harness import Api, refusal, tollgate, until


def test_up_starts_only_what_is_not_running(gate):
    gate.up()
    before = gate.pids()

    gate.kill("cell-1", "worker-2")
    gate.cli("up")

    assert {name for name, pid in gate.pids().items() if pid != before[name]} == {"cell-1", "worker-2"}
    assert gate.api.status()["workers"]["live"] == 4


def test_down_stops_every_process_and_job_and_up_carries_on(gate, project):
    api = gate.up("--store", "etcd")
    gate.hold()
    change = api.approve(project.branch("a"))
    until(gate.runs)
    nodes = [psutil.Process(pid) for pid in gate.pids().values()]
    family = nodes + [child for node in nodes for child in node.children(recursive=True)]

    gate.cli("down")

    assert len(family) > len(nodes)
    assert not [each for each in family if each.is_running() and each.status() != psutil.STATUS_ZOMBIE]
    gate.release()
    gate.cli("up")
    assert api.verdict(change)["state"] == "merged"
    gate.check_promises()


def test_up_resizes_the_pool_but_keeps_the_store_and_the_origin(gate, tmp_path):
    api = gate.up("--workers", 2)
    before = gate.pids()

    gate.cli("up", "--workers", 3)

    assert api.status()["workers"]["live"] == 3
    assert before.items() < gate.pids().items()
    assert "sqlite" in gate.refusal("up", "--store", "etcd")
    shutil.copytree(gate.project.origin, tmp_path / "other.git")
    assert "new --dir" in gate.refusal("up", "--repo", tmp_path / "other.git")
    (tmp_path / "copy").mkdir()
    shutil.copy(gate.folder / "cluster.json", tmp_path / "copy")
    assert "copied" in refusal("down", "--dir", tmp_path / "copy")


def test_a_rolling_restart_under_a_live_queue_refuses_nothing_and_restarts_no_build(gate, project):
    api = gate.up("--coordinators", 3, "--store", "etcd", "--workers", 12, "--policy", "classic")
    commits = [project.branch(f"change{number}") for number in range(10)]
    gate.hold()
    changes = [api.approve(commit) for commit in commits[:2]]
    gate.chain_builds(2)

    cluster = gate.cluster
    nodes = cluster.nodes("store") + cluster.nodes("cell") + cluster.nodes("coordinator")
    for node, commit in zip(nodes, commits[2:], strict=True):
        asyncio.run(gate.cluster.stop([node]))
        changes.append(gate.json("approve", commit)["id"])
        gate.cli("up")
    gate.release()

    assert api.endings(*changes) == ["merged"] * 10
    assert gate.change_runs() == sorted(api.change(number)["build"] for number in changes)
    gate.check_promises()


def test_an_edited_configuration_is_taken_on_while_the_gate_keeps_answering(gate):
    api = gate.up("--coordinators", 2)
    before, answers, done = gate.pids(), [], threading.Event()
    path = gate.folder / "tollgate.toml"
    path.write_text(path.read_text().replace("[repo]", "[repo]\n# A slow host.\ntimeout_seconds = 300"))

    def watch():
        while not done.wait(0.05):
            answers.append(api.send("GET", "/healthz")[0])

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        gate.cli("up")
    finally:
        done.set()
        watcher.join()

    assert {name for name, pid in gate.pids().items() if pid != before[name]} == {
        "coordinator-1",
        "coordinator-2",
    }
    assert answers and 0 not in answers
    assert "# A slow host." in path.read_text()


def test_every_token_is_rotated_without_a_restart(gate, project):
    old = gate.up("--coordinators", 2, "--store", "etcd")
    before = gate.pids()

    for path in list((gate.folder / "tokens").iterdir()):
        former, fresh = path.read_text(), f"new-{path.name}-0123456789abcdef\n"
        for text in (former + fresh, fresh + former, fresh):
            (gate.folder / "draft").write_text(text)
            (gate.folder / "draft").replace(path)
    new = Api(old.urls, gate.cluster.token("admin"))

    assert old.ask("GET", "/v1/status")[0] == 401
    assert new.verdict(new.approve(project.branch("a")))["state"] == "merged"
    assert gate.json("status")["queued"] == 0
    assert gate.pids() == before
    # Whoever reconnects must present the new token.
    gate.kill("cell-1", "cell-2", new.status()["leader"])
    gate.cli("up")
    assert new.verdict(new.approve(project.branch("b")))["state"] == "merged"
    gate.check_promises()


def test_every_role_speaks_tls(gate, project, tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(tmp_path / "node.pem")
    settings = '[security]\ntls_ca = "ca.pem"\ntls_cert = "node.pem"\ntls_key = "node.pem"'
    api = gate.up("--coordinators", 2, "--store", "etcd", settings=settings)

    project.branch("a")
    environment = {"TOLLGATE_URL": ",".join(api.urls), "TOLLGATE_TOKEN": api.token, "cwd": project.clone}
    tollgate("approve", "a", "--wait", TOLLGATE_TLS_CA=str(tmp_path / "ca.pem"), **environment)

    assert "passed" in gate.cli("logs", 1).stdout
    assert "certificate" in refusal("status", **environment)
    nodes = [psutil.Process(pid) for pid in gate.pids().values()]
    family = nodes + [
        child for node in nodes for child in node.children(recursive=True) if child.name() == "etcd"
    ]
    ports = {each.laddr.port for node in family for each in node.net_connections() if each.status == "LISTEN"}
    assert {f"https://127.0.0.1:{port}" for port in ports} == {
        node.url for node in gate.cluster.nodes() if node.url
    }
    assert Api([f"http://127.0.0.1:{port}" for port in ports], "").send("GET", "/healthz") == (0, None)
    gate.check_promises()


def test_a_drained_machine_gets_no_builds(gate, project):
    api = gate.up("--workers", 2)

    gate.cli("drain", "machine-1")
    changes = [api.approve(project.branch(name)) for name in "abc"]

    assert api.endings(*changes) == ["merged"] * 3
    assert re.search(r"machine-1 .*drained", gate.cli("machines").stdout)
    assert not [change for change in changes if "machine-1" in gate.cli("show", change, "--json").stdout]
    gate.cli("up")
    gate.cli("undrain", "machine-1")
    until(lambda: api.status()["workers"]["live"] == 2)
    gate.check_promises()


def test_a_change_that_a_later_build_holds_is_shown_as_building(gate, project):
    gate.hold()
    # A larger pool has scouts too, which are held as well, and may take the carrier's worker.
    api = gate.up("--workers", 2, "--workers-per-machine", 2)
    commits = [project.branch(f"thin-{number}") for number in range(24)]
    # Changes that come one by one to idle workers each get a build of their own, which carries nobody.
    gate.cli("drain", "machine-1")
    with ThreadPoolExecutor(24) as pool:
        list(pool.map(api.approve, commits))
    gate.cli("undrain", "machine-1")

    def carried():
        return [each for each in api.get("/v1/changes")["changes"] if "tests it too" in each["waiting_for"]]

    change = until(carried)[0]
    build = api.get(f"/v1/builds/{change['current_build']}")
    assert change["phase"] == "building" and change["id"] in build["ahead"]
    until(lambda: f"==> build {build['id']}," in gate.cli("logs", change["id"]).stderr)
