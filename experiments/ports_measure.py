"""Times 12 good changes and a broken one on 8 workers of one machine. Run it with `pytest -s`."""

import socket
import time

import pytest

from tests.cluster.conftest import *  # noqa: F403
from tests.cluster.test_ports import PYTHON, SERVER_AND_CLIENT
from tollgate.local.ports import reserve_ports

SUITE = f"{PYTHON} -c 'import socket, time; held = socket.%s; time.sleep(1.5)' && test ! -e broken"
JOBS = {
    "binds a port": SUITE % 'create_server(("127.0.0.1", PORT))',
    "its server fails in silence": SERVER_AND_CLIENT,
    "uses a local service": SUITE % 'create_connection(("127.0.0.1", SERVICE))',
}


@pytest.mark.parametrize("job", JOBS)
def test_queue(gate, project, job):
    with socket.create_server(("127.0.0.1", 0), backlog=4000) as service:
        command = JOBS[job].replace("PORT", str(reserve_ports()))
        gate.job = command.replace("SERVICE", str(service.getsockname()[1]))
        commits = [project.branch("broken" if number == 4 else f"c{number}") for number in range(13)]
        api, began = gate.up("--workers", 8), time.monotonic()
        endings = api.endings(*map(api.approve, commits))
    broken, seconds = endings.pop(4), time.monotonic() - began
    print(f"\n{job}: {seconds:.0f} s, the broken change {broken}, {endings.count('failed')} good ones failed")
