"""Times a job's start, its calls to a local server, and a second checkout of 500,000 files.

Run it from the root of the commit to measure, as `python -m pytest -qs PATH`. It needs /dev/shm.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

import pytest

from tests.packs.rig import open_network
from tests.worker.jobs import run, shell_runner
from tests.worker.machine import Machine, next_second

CALLS = """import socket, time
server = socket.create_server(("127.0.0.1", 0)); began = time.monotonic()
for _ in range(5000):
    with socket.create_connection(server.getsockname()): server.accept()[0].close()
print(round((time.monotonic() - began) / 5000 * 1e6))"""


async def test_jobs(tmp_path, monkeypatch):
    for number in range(10):
        (tmp_path / f"home/.folder{number}").mkdir(parents=True)
        (tmp_path / f"home/.file{number}").write_text("x" * 1000)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    runner, seconds = shell_runner(tmp_path, "true"), []
    for _ in range(50):
        began = time.monotonic()
        await run(runner, len)
        seconds.append(time.monotonic() - began)
    await run(shell_runner(tmp_path, f"{sys.executable} -c '{CALLS}'"), (output := bytearray()).extend)
    print(f"\nan empty job: {statistics.median(seconds) * 1000:.0f} ms; a connection: {int(output)} us")


@pytest.mark.parametrize("disk", ["/var/tmp", "/dev/shm"])
async def test_checkouts(tmp_path, disk):
    async with open_network(tmp_path) as network:
        host = network.host
        blob = host.git("rev-parse", "main:README")
        files = "".join(f"M 100644 {blob} d{n // 500}/f{n % 500}\n" for n in range(500_000))
        host.set_main(main := host.commit(host.first, {}, extra=files))
        with tempfile.TemporaryDirectory(dir=disk) as folder:
            machine = Machine(network, Path(folder))
            for name in "abc":
                supply = await machine.supply(host.change(name, main))
                await next_second()
                began = time.monotonic()
                await machine.check_out(supply)
                print(f"\n{disk}, checkout {name}: {time.monotonic() - began:.1f} s", end="")
