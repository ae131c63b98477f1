"""Suites that bind a fixed port, on a running gate whose workers share one machine."""

import socket
import sys

import pytest

from tollgate.local.ports import reserve_ports

PYTHON = f"{sys.executable} -S"
# Its server fails in silence, and its client then tests whichever server has the port.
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
# All of them are reserved: the ports after a reserved one are those that other tests get next.
NEXT_PORTS = 20
TRIES_THE_NEXT_PORT = f"""
{PYTHON} -c '
import contextlib, socket, time
socket.create_connection(("127.0.0.1", SERVICE))
for port in range(PORT, PORT + {NEXT_PORTS}):
    with contextlib.suppress(OSError):
        server = socket.create_server(("127.0.0.1", port))
        break
else:
    raise SystemExit("no port")
time.sleep(1.5)'
"""
BINDS_UDP = f"""
{PYTHON} -c '
import socket, time
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", PORT))
time.sleep(1)'
"""


@pytest.fixture
def port():
    return str(reserve_ports(NEXT_PORTS))


def test_jobs_take_turns_at_a_fixed_port_and_each_tests_its_own_server(gate, project, port):
    gate.job = SERVER_AND_CLIENT.replace("PORT", port)
    api = gate.up("--workers", 4)
    changes = [api.approve(project.branch(name)) for name in ("a", "broken", "b", "c")]
    assert api.endings(*changes) == ["merged", "failed", "merged", "merged"]
    assert api.get("/v1/flakes")["flakes"] == []
    gate.check_promises()


def test_jobs_that_look_for_a_free_port_pass_and_reach_a_local_service(gate, project, port):
    with socket.create_server(("127.0.0.1", 0)) as service:
        gate.job = TRIES_THE_NEXT_PORT.replace("PORT", port).replace("SERVICE", str(service.getsockname()[1]))
        api = gate.up("--workers", 4, "--shards", 4)
        assert api.endings(api.approve(project.branch("a"))) == ["merged"]


def test_shards_take_turns_at_a_udp_port(gate, project, port):
    gate.job = BINDS_UDP.replace("PORT", port)
    api = gate.up("--workers", 3, "--shards", 3)
    assert api.endings(api.approve(project.branch("a"))) == ["merged"]
