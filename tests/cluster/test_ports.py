"""Suites that bind a fixed port, on a running gate whose workers share one machine."""

import shlex
import socket
import sys

import pytest

from tests.pool.rig import until
from tests.worker.jobs import start
from tollgate.local.ports import reserve_ports
from tollgate.worker.runner import Disturbed
from tollgate.worker.sandbox.ports import Claims
from tollgate.worker.sandbox.sandbox import port_claims_file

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


def test_jobs_that_move_on_to_a_free_port_run_together_and_reach_a_local_service(gate, project, port):
    with socket.create_server(("127.0.0.1", 0)) as service:
        gate.job = TRIES_THE_NEXT_PORT.replace("PORT", port).replace("SERVICE", str(service.getsockname()[1]))
        api = gate.up("--workers", 4, "--shards", 4)
        change = api.approve(project.branch("a"))
        assert api.endings(change) == ["merged"]
    assert "starts again" not in gate.cli("logs", change).stdout


async def test_a_job_whose_server_waited_for_its_port_runs_again(tmp_path, port):
    waits = (
        "import contextlib, pathlib, socket\n"
        "while True:\n"
        f"    with contextlib.suppress(OSError): socket.create_server(('127.0.0.1', {port})); break\n"
        f"    pathlib.Path('{tmp_path}/refused').touch()"
    )
    with port_claims_file().open("a+b") as file:
        assert Claims(file.fileno()).reserve(int(port))
        job, _ = start(tmp_path, f"{PYTHON} -c {shlex.quote(waits)}")
        await until((tmp_path / "refused").exists)
    with pytest.raises(Disturbed):
        await job


def test_a_port_is_taken_while_the_closed_connections_of_an_earlier_job_block_it(tmp_path):
    with (tmp_path / "claims").open("a+b") as file, socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        server.listen()
        claims, address = Claims(file.fileno()), server.getsockname()
        # No job can wait for the port of a service.
        assert claims.reserve(address[1])
        with socket.create_connection(address):
            server.accept()[0].close()
        server.close()
        assert not claims.use(socket.AF_INET, socket.SOCK_STREAM, *address)
        assert not claims.reserve(address[1])


def test_shards_take_turns_at_a_udp_port(gate, project, port):
    gate.job = BINDS_UDP.replace("PORT", port)
    api = gate.up("--workers", 3, "--shards", 3)
    assert api.endings(api.approve(project.branch("a"))) == ["merged"]
