"""A node that fails at its work says so and gives way. One that is only slow does not."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import socket
from http.client import HTTPConnection
from pathlib import Path

import psutil
import pytest
from yarl import URL

from tests.cluster.harness import Api, until


def fill_disk(pid: int, *, full: bool = True) -> None:
    """No file of the process can grow, its log included."""
    psutil.Process(pid).rlimit(
        psutil.RLIMIT_FSIZE, (0 if full else psutil.RLIM_INFINITY, psutil.RLIM_INFINITY)
    )


def health(gate, name: str) -> int:
    return Api([gate.cluster.node(name).url], "").send("GET", "/healthz")[0]


def notice(api, words: str) -> str:
    return until(lambda: next((each for each in api.status()["notices"] if words in each), None))


def test_a_lone_coordinator_tells_of_its_full_disk_and_outlives_it(gate, project):
    api = gate.up()
    pid, approval = gate.pids()["coordinator-1"], {"commit": project.branch("a"), "key": "a"}

    fill_disk(pid)
    notice(api, "the leader can't write to its disk")
    assert health(gate, "coordinator-1") == 503
    assert api.send("POST", "/v1/changes", approval)[0] == 503
    fill_disk(pid, full=False)

    assert api.endings(api.approve(**approval)) == ["merged"]
    assert until(lambda: health(gate, "coordinator-1") == 200)


def test_a_leader_with_a_full_disk_makes_way_only_for_one_with_room(gate, project):
    api = gate.up("--coordinators", 2)
    before, pids = api.status(), gate.pids()
    [standby] = {"coordinator-1", "coordinator-2"} - {before["leader"]}

    fill_disk(pids[standby])
    notice(api, f"coordinator {standby} can't write to its disk")
    fill_disk(pids[before["leader"]])
    until(lambda: health(gate, standby) == 503)
    assert api.status()["epoch"] == before["epoch"]
    fill_disk(pids[standby], full=False)

    until(lambda: api.status()["leader"] == standby)
    assert api.endings(api.approve(project.branch("a"))) == ["merged"]


def limit_files(pid: int) -> None:
    psutil.Process(pid).rlimit(psutil.RLIMIT_FSIZE, (2**20, 2**20))


def test_a_leader_without_room_for_one_commit_makes_way_for_one_with_room(gate, project):
    api = gate.up("--coordinators", 2)
    commit, before = project.branch("a", {"large": secrets.token_hex(2**22)}), api.status()
    limit_files(gate.pids()[before["leader"]])

    assert api.send("POST", "/v1/changes", {"commit": commit, "key": "a"})[0] == 503

    until(lambda: api.status()["leader"] not in (None, before["leader"]))
    assert api.endings(api.approve(commit, key="a")) == ["merged"]


def test_a_leader_stays_and_serves_if_nobody_has_room_for_one_commit(gate, project):
    api = gate.up("--coordinators", 2)
    commit, before = project.branch("a", {"large": secrets.token_hex(2**22)}), api.status()
    for name in ("coordinator-1", "coordinator-2"):
        limit_files(gate.pids()[name])

    assert api.send("POST", "/v1/changes", {"commit": commit, "key": "a"})[0] == 503

    notice(api, f"the leader can fetch main but not commit {commit[:12]}")
    assert api.endings(api.approve(project.branch("b"))) == ["merged"]
    assert (api.status()["epoch"], health(gate, before["leader"])) == (before["epoch"], 200)


def test_a_leader_that_cant_merge_pauses_and_makes_way_only_for_one_that_can(gate, project, tmp_path):
    for folder in (starved := tmp_path / "starved", programs := tmp_path / "programs"):
        folder.mkdir()
    (programs / "git").write_text(
        f'#!/bin/sh\nfor name in $(ls {starved}); do case "$*" in *$name*merge-tree*)\n'
        f'echo "fatal: Out of memory" >&2; exit 128;; esac; done\nexec {shutil.which("git")} "$@"\n'
    )
    (programs / "git").chmod(0o755)
    path = f"{programs}:{os.environ['PATH']}"
    gate.cli("up", "--repo", project.origin, "--job", gate.job, "--coordinators", 2, PATH=path)
    api = gate.api
    ours, theirs = (project.branch(name, {"same": name}) for name in "ab")
    assert api.endings(api.approve(ours)) == ["merged"]
    before = api.status()
    [standby] = {"coordinator-1", "coordinator-2"} - {before["leader"]}

    for name in (before["leader"], standby):
        (starved / name).touch()
    change = api.approve(theirs)
    until(lambda: "the leader can't merge it" in str(api.status()["paused"]))
    assert api.status()["epoch"] == before["epoch"]
    (starved / standby).unlink()

    assert api.endings(change) == ["failed"], "the two conflict"
    assert api.status()["leader"] == standby


def test_a_new_leader_takes_over_from_an_origin_that_is_slow_for_all(gate, project, tmp_path, monkeypatch):
    slow, transport = tmp_path / "slow", tmp_path / "transport"
    transport.write_text(f'#!/bin/sh\n[ -e {slow} ] && sleep 1.5\nfor last; do :; done\nexec sh -c "$last"\n')
    transport.chmod(0o755)
    ssh = {"GIT_SSH_COMMAND": str(transport), "GIT_SSH_VARIANT": "simple"}
    gate.cli("up", "--repo", f"localhost:{project.origin}", "--job", gate.job, "--coordinators", 3, **ssh)
    api = gate.api
    before = api.status()

    slow.touch()
    gate.kill(before["leader"])

    assert api.endings(api.approve(project.branch("a"))) == ["merged"]
    assert api.status()["epoch"] == before["epoch"] + 1


READ_ONLY = 'echo "This key is read-only." >&2; exit 1'


def up_with_keys(gate, coordinators: int, when_barred: str) -> Path:
    """Returns a folder. The pushes of a coordinator with a file of its name there first run that command."""
    (barred := gate.folder.parent / "barred").mkdir()
    # Git's arguments name the coordinator's mirror, whose path has the node's name.
    (transport := barred.with_name("transport")).write_text(f"""#!/bin/sh
for last; do :; done
for node in $(ls {barred}); do
    grep -qz "/$node/" /proc/$PPID/cmdline || continue
    case $last in git-receive-pack*) {when_barred};; esac
done
exec sh -c "$last"
""")
    transport.chmod(0o755)
    options = "--repo", f"localhost:{gate.project.origin}", "--job", gate.job, "--coordinators", coordinators
    gate.cli("up", *options, GIT_SSH_COMMAND=str(transport), GIT_SSH_VARIANT="simple")
    return barred


def test_a_leader_that_may_not_push_says_so_and_makes_way_for_one_that_may(gate, project):
    barred = up_with_keys(gate, 2, READ_ONLY)
    api, approval = gate.api, {"commit": project.branch("a"), "key": "a"}
    leader = api.status()["leader"]
    [standby] = {"coordinator-1", "coordinator-2"} - {leader}

    for node in (standby, leader):
        (barred / node).touch()
    assert api.send("POST", "/v1/changes", approval)[0] == 503
    until(lambda: "This key is read-only" in json.dumps(api.status()))
    (barred / standby).unlink()

    until(lambda: api.status()["leader"] == standby)
    assert api.endings(api.approve(**approval)) == ["merged"]


def test_a_lone_coordinator_notices_that_it_may_push_again(gate, project):
    barred, api = up_with_keys(gate, 1, READ_ONLY), gate.api
    (barred / "coordinator-1").touch()
    assert api.send("POST", "/v1/changes", {"commit": project.branch("a"), "key": "a"})[0] == 503
    until(lambda: "This key is read-only" in json.dumps(api.status()))

    (barred / "coordinator-1").unlink()

    until(lambda: "can't push" not in json.dumps(api.status()))


@pytest.mark.parametrize(
    "trouble",
    ["export BARRED=refs/heads/main", "export BARRED=refs/", 'last="dd bs=1 count=1400 2>&- | $last"'],
    ids=["rule for main", "rule for all", "cut"],
)
def test_a_leader_whose_pushes_alone_are_refused_or_cut_makes_way(gate, project, trouble):
    barred, api = up_with_keys(gate, 2, trouble), gate.api
    hook = project.refuse_pushes_to_main("Not with this key.")
    hook.write_text(hook.read_text().replace("' refs/heads/main$'", '"${BARRED:-^none}"'))
    (barred / api.status()["leader"]).touch()
    approval = {"commit": project.branch("a"), "key": "a"}

    until(lambda: api.send("POST", "/v1/changes", approval)[0] != 503)

    assert api.endings(api.approve(**approval)) == ["merged"]
    assert project.files() == {"a"}


@pytest.mark.parametrize("frozen", ["leader", "standby"])
def test_a_request_whose_sender_gave_up_on_a_frozen_coordinator_is_not_served(gate, frozen):
    api = gate.up("--coordinators", 1 if frozen == "leader" else 2)
    leader = api.status()["leader"]
    [node] = (
        each for each in gate.cluster.nodes("coordinator") if (each.name == leader) == (frozen == "leader")
    )
    body = json.dumps({"reason": "stale"})
    head = f"POST /v1/pause HTTP/1.1\r\nHost: gate\r\nAuthorization: Bearer {api.token}\r\n"

    gate.cluster.send([node], signal.SIGSTOP)
    with socket.create_connection(("127.0.0.1", URL(node.url).port)) as connection:
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
    gate.cluster.send([node], signal.SIGCONT)

    api.urls = [node.url]
    assert api.ask("POST", "/v1/pause", {"reason": "fresh"})[0] == 200
    assert [each["reason"] for each in api.get("/v1/events")["events"] if each["type"] == "paused"] == [
        "fresh"
    ]


@pytest.mark.parametrize("path", ["/v1/changes", "/v1/resume"])
def test_a_request_that_waited_in_a_frozen_standby_undoes_no_later_order(gate, path):
    api = gate.up("--coordinators", 2)
    name = api.status()["leader"]
    leader, standby = sorted(gate.cluster.nodes("coordinator"), key=lambda each: each.name != name)
    api.urls, commit = [leader.url], gate.project.many_commits(1)[0]
    body = json.dumps({"commit": commit, "key": "old"} if path == "/v1/changes" else {})
    head = f"POST {path} HTTP/1.1\r\nHost: gate\r\nAuthorization: Bearer {api.token}\r\n"

    gate.cluster.send([standby], signal.SIGSTOP)
    # As a proxy does, it keeps the connection though the sender has given up.
    with socket.create_connection(("127.0.0.1", URL(standby.url).port)) as connection:
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        assert api.ask("POST", "/v1/pause", {"reason": "later"})[0] == 200
        assert api.ask("DELETE", f"/v1/changes/{api.approve(commit)}")[0] == 200
        gate.cluster.send([standby], signal.SIGCONT)
        assert connection.recv(100).split()[1] == b"428"
    assert (api.status()["paused"], api.status()["queued"]) == ("later", 0)


def test_a_raw_approval_that_a_proxy_held_back_undoes_no_withdrawal(gate):
    api, commit = gate.up(), gate.project.branch("a")
    gate.hold()
    held_back = {"commit": commit, "key": "first-attempt"}
    gate.cli("withdraw", api.approve(commit, key="second-attempt"))
    # The proxy delivers it on a new connection, so nothing shows its age.
    status, refusal = api.send("POST", "/v1/changes", held_back)
    assert status == 428 and f"`Tollgate-Seen: {refusal['index']}`" in refusal["error"]
    assert api.send("POST", "/v1/changes", held_back, seen=refusal["index"])[0] == 201


def test_an_order_that_changes_nothing_still_outdates_its_opposite(gate):
    api = gate.up()

    def resume(seen):
        headers = {"Authorization": f"Bearer {api.token}", "Tollgate-Seen": str(seen)}
        with contextlib.closing(HTTPConnection("127.0.0.1", URL(api.urls[0]).port)) as connection:
            connection.request("POST", "/v1/resume", "{}", headers)
            return (reply := connection.getresponse()).status, json.load(reply).get("index")

    seen = 0
    for _ in range(3):
        assert api.ask("POST", "/v1/pause", {"reason": "a freeze"})[0] == 200
        status, seen = resume(seen)
        assert (status, api.status()["paused"]) == (428, "a freeze")
    assert resume(seen)[0] == 200
