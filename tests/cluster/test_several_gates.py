"""Several gates on one set of nodes and workers."""

import asyncio
import json
import shutil
import signal

import pytest

from tests.cluster.harness import Api, Gate, Project, tollgate, until

RELEASE = '[[gates]]\nname = "rel"\nbranch = "release"\n'
QUICK = "[cluster]\nworker_lease_seconds = 5.0\n"


@pytest.fixture(autouse=True)
def release_branch(gate):
    gate.project.git("push", "origin", "HEAD:refs/heads/release")


def api_of(gate, name):
    return Api([f"{url}/gates/{name}" for url in gate.api.urls], gate.api.token)


def edit(gate, old, new):
    file = gate.folder / "tollgate.toml"
    text = file.read_text()
    assert old in text
    file.write_text(text.replace(old, new) if old else f"{text}\n{new}")
    gate.cli("up")


def audit(gate, *names):
    for name in names:
        assert gate.json("audit", "--gate", name)["checked"]["passed"]


def test_a_busy_gate_gives_way_and_its_other_builds_outlast_what_befalls_the_rest(gate, tmp_path):
    main, project = gate.up("--workers", 4, "--policy", "wide", settings=QUICK + RELEASE), gate.project
    gate.hold()
    changes = [main.approve(project.branch(f"m{number}")) for number in range(6)]
    until(lambda: main.status()["workers"]["busy"] == 4)
    head = until(lambda: main.change(changes[0])["current_build"])

    (tmp_path / "tools").mkdir()
    tools = Project(tmp_path / "tools")
    job = f'test "$TOLLGATE_GATE" = tools && test ! -e {project.origin}/HEAD && echo its own log'
    table = f'[[gates]]\nname = "tools"\nbranch = "main"\nurl = "{tools.origin}"\n'
    edit(gate, "", table := f"{table}[[gates.jobs]]\ncommand = '{job}'\n")
    gate.cli("pause", "--reason", "a freeze", TOLLGATE_GATE="rel")
    assert api_of(gate, "tools").endings(api_of(gate, "tools").approve(tools.branch("t"))) == ["merged"]
    assert "its own log" in gate.cli("logs", 1, "--gate", "tools").stdout
    listed = {each["name"]: (each["queued"], bool(each["paused"])) for each in gate.json("status")["gates"]}
    assert listed == {"default": (6, False), "rel": (0, True), "tools": (0, False)}

    gate.cli("drain", "machine-1", "--gate", "tools")
    until(lambda: "gate tools has drained" in str(main.status()["notices"]))
    assert "another gate has drained" in gate.refusal("undrain", "machine-1")
    edit(gate, table, "")
    until(lambda: main.status()["workers"]["live"] == 4)
    assert "no gate named tools" in gate.refusal("status", "--gate", "tools")
    (process := gate.cluster.gate_process(gate.cluster.node("coordinator-1"), "rel")).send_signal(
        signal.SIGSTOP
    )
    assert "gate rel does not answer" in gate.cli("status").stdout
    assert (main.get(f"/v1/builds/{head}")["state"], main.status()["epoch"]) == ("running", 1)
    gate.release()
    assert main.endings(*changes) == ["merged"] * 6
    process.kill()
    assert "another gate needs its share" in json.dumps(main.get("/v1/events?after=0"))

    until(lambda: api_of(gate, "rel").status()["leader"])
    gate.cli("resume", "--gate", "rel")
    gate.cli("approve", project.branch("fix"), "--gate", "rel", "--wait")
    assert project.origin_git("ls-tree", "--name-only", "release").split() == ["README", "fix"]
    assert main.send("GET", "/v1/gates", token="wrong")[0] == 401
    audit(gate, "default", "rel")

    edit(gate, "[repo]\n", "[repo]\nstopped = true\n")
    assert [main.send("GET", path)[0] for path in ("/healthz", "/", "/v1/changes")] == [200, 200, 503]
    assert "release" in gate.cli("status", status=1).stdout


def test_a_gate_joins_with_its_history_while_the_others_run(gate, tmp_path):
    (tmp_path / "old").mkdir()
    old, project, backup = Gate(tmp_path / "old", gate.project), gate.project, tmp_path / "backup"
    try:
        alone = old.up("--branch", "release")
        assert alone.endings(alone.approve(project.branch("first"))) == ["merged"]
        old.hold()
        waiting = alone.approve(project.branch("second"))
    finally:
        old.cli("down")
    tollgate("store", "backup", backup, "--config", old.folder / "tollgate.toml")

    main = gate.up()
    gate.hold()
    change = main.approve(project.branch("m"))
    running = gate.chain_builds(1)
    edit(gate, "", RELEASE + "stopped = true\n")
    tollgate("store", "restore", backup, "--config", gate.folder / "tollgate.toml", "--gate", "rel")
    edit(gate, "stopped = true\n", "")
    gate.release()
    assert main.verdict(change)["build"] == running[change]
    until(lambda: api_of(gate, "rel").status()["other_gate"])
    gate.cli("take-over", "--gate", "rel")
    until(lambda: api_of(gate, "rel").status()["pause_id"])
    gate.cli("resume", "--gate", "rel")
    assert api_of(gate, "rel").endings(1, waiting) == ["merged"] * 2
    audit(gate, "default", "rel")


def reload(gate, old, new):
    """As without `up`, which has checks of its own."""
    file = gate.folder / "tollgate.toml"
    file.write_text(file.read_text().replace(old, new) if old else f"{file.read_text()}\n{new}")
    gate.cluster.send(gate.cluster.nodes("coordinator"), signal.SIGHUP)


def test_an_idle_gate_on_etcd_outlasts_its_batcher_and_its_leader(gate):
    gate.up("--store", "etcd", "--coordinators", 3, settings=RELEASE)
    release = api_of(gate, "rel")
    leader = gate.cluster.node(until(lambda: release.status()["leader"]))
    keeper = gate.cluster.gate_process(leader, "rel").parent()
    gates = {gate.cluster.gate_process(leader, name) for name in ("default", "rel")}
    [batcher] = set(keeper.children()) - gates
    batcher.kill()
    until(lambda: set(keeper.children()) - gates - {batcher})
    assert release.endings(release.approve(gate.project.branch("first"))) == ["merged"]
    assert release.status()["epoch"] == 1
    gate.cluster.gate_process(leader, "rel").kill()
    assert release.endings(release.approve(gate.project.branch("second"))) == ["merged"]
    audit(gate, "rel")


def test_a_job_that_was_written_for_another_branch_sees_the_change(gate):
    gate.project.git("push", "origin", "HEAD:refs/heads/trunk")
    bases = ("origin/main", "origin/trunk", "trunk", "origin/release")
    job = " && ".join(["git fetch --prune", *(f"git diff --name-only {b}...HEAD | grep fix" for b in bases)])
    gate.up("--branch", "trunk", settings=f"{RELEASE}[[gates.jobs]]\ncommand = '{job}; true'\n")
    gate.cli("approve", gate.project.branch("fix"), "--gate", "rel", "--wait")
    assert gate.cli("logs", 1, "--gate", "rel").stdout.splitlines().count("fix") == 2 * len(bases)


@pytest.mark.parametrize("refs", ["refs/heads/*", "refs/*"])
def test_a_gates_queue_follows_its_name_to_another_repository_only_when_an_admin_says_so(
    gate, tmp_path, refs
):
    project, fork = gate.project, tmp_path / "fork.git"
    gate.up(settings=f'{RELEASE}url = "file://{project.origin}"\n')
    release = api_of(gate, "rel")
    gate.hold()
    change = release.approve(project.branch("private"))
    project.git("init", "--bare", str(fork))
    project.origin_git("push", str(fork), f"{refs}:{refs}")
    before = project.git("ls-remote", str(fork))

    reload(gate, f"file://{project.origin}", f"file://{fork}")
    assert "has the data of" in until(lambda: release.status().get("other_gate"))
    gate.release()
    assert project.git("ls-remote", str(fork)) == before
    gate.cli("take-over", "--gate", "rel")
    until(lambda: release.status()["pause_id"])
    gate.cli("resume", "--gate", "rel", *([] if refs == "refs/*" else ["--confirm", change]))
    assert release.endings(change) == ["merged"]


def test_a_lone_coordinator_takes_on_gates_at_sighup_and_outlasts_the_loss_of_its_sockets(gate):
    gate.up()
    reload(gate, "", RELEASE)
    release = api_of(gate, "rel")
    until(lambda: release.send("GET", "/v1/changes")[0] == 200)
    shutil.rmtree(f"{gate.cluster.node('coordinator-1').dir}/run")
    until(lambda: release.status().get("epoch") == 2)
    assert release.endings(release.approve(gate.project.branch("fix"))) == ["merged"]


def test_a_stopped_gates_drain_outlasts_a_restart_of_every_node(gate):
    gate.up(settings=RELEASE)
    gate.cli("drain", "machine-1")
    gate.cli("down")
    edit(gate, "[repo]\n", "[repo]\nstopped = true\n")
    assert "gate default has drained" in str(api_of(gate, "rel").status()["notices"])


def test_up_takes_over_for_each_gate_that_is_refused(gate, tmp_path):
    (tmp_path / "old").mkdir()
    old = Gate(tmp_path / "old", gate.project)
    try:
        alone = old.up("--branch", "release")
        assert alone.endings(alone.approve(gate.project.branch("first"))) == ["merged"]
    finally:
        old.cli("down")
    gate.up(settings=RELEASE)
    until(lambda: api_of(gate, "rel").status()["other_gate"])
    gate.cli("up", "--take-over")
    assert not api_of(gate, "rel").status().get("other_gate")
    assert api_of(gate, "rel").endings(1) == ["merged"]


def test_a_hint_names_the_default_gate_if_the_command_did(gate):
    gate.up(settings=RELEASE)
    said = gate.cli("pause", "--reason", "a freeze", "--gate", "default", TOLLGATE_GATE="rel").stdout
    assert f"`tollgate resume {gate.api.status()['pause_id']} --gate default`" in said


def test_a_new_gate_knows_the_drain_of_one_that_was_stopped_along_with_every_cell(gate):
    gate.up()
    gate.cli("drain", "machine-1")
    gate.cli("down")
    edit(gate, "[repo]\n", f"{RELEASE}[repo]\nstopped = true\n")
    assert "gate default has drained" in str(api_of(gate, "rel").status()["notices"])


def test_a_folder_named_main_is_no_branch_on_a_gate_of_another(gate):
    gate.project.git("push", "origin", "HEAD:refs/heads/trunk")
    gate.job = "git diff --name-only origin/trunk...HEAD main || true"
    gate.up("--branch", "trunk")
    gate.cli("approve", gate.project.branch("fix", {"main/code": "new\n"}), "--wait")
    assert "main/code" in gate.cli("logs", 1).stdout.splitlines()


def test_a_gate_that_was_stopped_brings_back_no_drain_that_has_ended(gate):
    gate.up(settings=RELEASE)
    gate.cli("drain", "machine-1", "--gate", "default")
    release = api_of(gate, "rel")
    until(lambda: "gate default has drained" in str(release.status()["notices"]))
    edit(gate, RELEASE, f"{RELEASE}stopped = true\n")
    gate.cli("undrain", "machine-1", "--gate", "default")
    gate.cli("down")
    file = gate.folder / "tollgate.toml"
    file.write_text(file.read_text().replace("stopped = true\n", ""))
    edit(gate, "[repo]\n", "[repo]\nstopped = true\n")
    release.endings(release.approve(gate.project.branch("second")))
    assert "has drained" not in str(release.status()["notices"])


def test_a_drain_reaches_the_other_gates_though_no_cell_can_tell_them(gate):
    gate.up(settings=f"[cluster]\nworker_lease_seconds = 300.0\n{RELEASE}")
    gate.kill(*(name for name in gate.pids() if name.startswith("cell")))
    gate.cli("drain", "machine-1")
    until(lambda: "gate default has drained" in str(api_of(gate, "rel").status()["notices"]))


def test_a_restore_of_one_gate_brings_no_older_drains_to_the_others(gate, tmp_path):
    gate.up(settings=RELEASE)
    where = (tmp_path / "backup", "--config", gate.folder / "tollgate.toml", "--gate", "rel")
    gate.cli("drain", "machine-1", "--gate", "rel")
    tollgate("store", "backup", *where)
    gate.cli("undrain", "machine-1", "--gate", "rel")
    gate.cli("drain", "machine-2", "--gate", "rel")
    gate.cli("down")
    tollgate("store", "restore", *where, "--replace")
    edit(gate, RELEASE, f"{RELEASE}stopped = true\n")
    assert "gate rel has drained 1 machine(s), such as machine-2" in gate.api.status()["notices"]


def test_up_takes_over_for_a_gate_that_is_refused_only_after_every_node_serves(gate, tmp_path):
    (tmp_path / "old").mkdir()
    old = Gate(tmp_path / "old", gate.project)
    try:
        old.up("--branch", "release").approve(gate.project.branch("first"))
    finally:
        old.cli("down")
    gate.up(settings=RELEASE)
    gate.cli("down")
    away = gate.project.origin.rename(tmp_path / "away")

    def report(waiting_for):
        if "its branch" in waiting_for and away.exists():
            away.rename(gate.project.origin)

    (cluster := gate.cluster).takes_over = True
    asyncio.run(cluster.up(report))
    assert not away.exists(), "`up` was done before any gate had seen the origin"
    assert api_of(gate, "rel").change(1)["title"] == "Add first"


def test_a_gate_that_cannot_take_over_stops_no_other(gate, tmp_path):
    gate.up(settings=RELEASE)
    api_of(gate, "rel").approve(gate.project.branch("own"))
    gate.cli("down")
    shutil.rmtree(gate.project.origin)
    gate.project.git("init", "--bare", str(gate.project.origin))
    gate.project.git("push", "origin", *(f"HEAD:refs/heads/{name}" for name in ("main", "release")))
    (tmp_path / "other").mkdir()
    other = Gate(tmp_path / "other", gate.project)
    try:
        other.up("--branch", "release").approve(gate.project.branch("first"))
    finally:
        other.cli("down")
    assert "changes of its own" in gate.refusal("up", "--take-over")
    assert not gate.cluster.manifest.stopped
