"""Suites that bind a fixed port, on a running gate whose workers share one machine."""

import socket
import sys

import pytest

from tollgate.local.ports import reserve_ports

PYTHON = f"{sys.executable} -S"
# If its server failed in silence, its client would test whichever server has the port.
SERVER_AND_CLIENT = f"""
{PYTHON} -m http.server PORT --bind 127.0.0.1 >/dev/null 2>&1 &
sleep 1
{PYTHON} -c '
import http.client, os, time
for _ in range(200):
    try:
        client = http.client.HTTPConnection("127.0.0.1", PORT)
        client.request("GET", "/broken")
        os._exit(client.getresponse().status != 404)
    except ConnectionRefusedError:
        time.sleep(0.05)
os._exit(1)'
"""
HOLDS_PORTS_UNTIL_ALL_DO = f"""
{PYTHON} -c '
import os, socket, time
socket.create_connection(("127.0.0.1", SERVICE))
server, other = socket.create_server(("127.0.0.1", PORT)), socket.socket(type=socket.SOCK_DGRAM)
other.bind(("127.0.0.1", PORT))
os.makedirs(os.path.expandvars("FOLDER/$TOLLGATE_BUILD/$TOLLGATE_SHARD"))
while len(os.listdir(os.path.expandvars("FOLDER/$TOLLGATE_BUILD"))) < 4:
    time.sleep(0.05)'
"""


@pytest.fixture
def port():
    return str(reserve_ports(1))


def test_each_job_tests_its_own_server_at_a_fixed_port(gate, project, port):
    gate.job = SERVER_AND_CLIENT.replace("PORT", port)
    api = gate.up("--workers", 4)
    changes = [api.approve(project.branch(name)) for name in ("a", "broken", "b", "c")]
    assert api.endings(*changes) == ["merged", "failed", "merged", "merged"]
    assert api.get("/v1/flakes")["flakes"] == []
    gate.check_promises()


def test_shards_hold_one_port_at_once_and_reach_a_service_that_started_after_them(
    gate, project, port, tmp_path
):
    service = str(reserve_ports(1))
    job = HOLDS_PORTS_UNTIL_ALL_DO.replace("FOLDER", str(tmp_path / "met"))
    gate.job = job.replace("PORT)", f"{port})").replace("SERVICE", service)
    api = gate.up("--workers", 4, "--shards", 4)
    with socket.create_server(("127.0.0.1", int(service))):
        assert api.endings(api.approve(project.branch("a"))) == ["merged"]
