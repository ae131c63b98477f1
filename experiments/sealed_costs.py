"""What a seal costs a job: its start, a call to a service, and a transfer to or from the outside.

Run it as root, from the repository's root. The outside is a server in a namespace of its own.
"""

import asyncio
import shlex
import socket
import statistics
import sys
import tempfile
import threading
import time
from pathlib import Path

from tests.worker import own_host
from tests.worker.jobs import run, shell_runner

TRANSFERS = f"""
import socket, time
def timed(name, work, count, unit):
    began = time.perf_counter()
    for _ in range(count):
        work()
    print(name, unit((time.perf_counter() - began) / count), flush=True)
def download():
    with socket.create_connection(("{own_host.WORLD}", {own_host.DOWNLOAD_PORT})) as server:
        while server.recv(2**20):
            pass
def upload():
    with socket.create_connection(("{own_host.WORLD}", {own_host.DIGEST_PORT})) as server:
        for _ in range(1024):
            server.sendall(bytes(2**20))
        server.shutdown(socket.SHUT_WR), server.recv(99)
def greeting():
    with socket.create_connection(("{own_host.WORLD}", {own_host.GREETING_PORT})) as server:
        server.recv(99)
timed("download, MiB/s", download, 64, lambda seconds: round({len(own_host.DOWNLOAD) >> 20} / seconds))
timed("upload, MiB/s", upload, 1, lambda seconds: round(1024 / seconds))
timed("connection, us", greeting, 1000, lambda seconds: round(seconds * 1e6))
"""
ROUND_TRIPS = """
import socket, sys, time
server, began = socket.create_connection(("127.0.0.1", int(sys.argv[1]))), time.perf_counter()
for _ in range(10000):
    server.send(b"x"), server.recv(1)
print("round trip to a service, us", round((time.perf_counter() - began) * 100))
"""


def echo(server: socket.socket) -> None:
    while True:
        with server.accept()[0] as client:
            while data := client.recv(1):
                client.send(data)


async def start_and_round_trips(folder: Path, port: int, *, sealed: bool) -> None:
    runner, times = shell_runner(folder, "true", sealed=sealed), []
    for _ in range(21):
        began = time.perf_counter()
        await run(runner, len)
        times.append(time.perf_counter() - began)
    print("empty job, ms", round(statistics.median(times[1:]) * 1000), flush=True)
    command = f"{sys.executable} -c {shlex.quote(ROUND_TRIPS)} {port}"
    await run(shell_runner(folder, command, sealed=sealed), sys.stdout.buffer.write)


def main() -> None:
    threading.Thread(
        target=echo, args=[server := socket.create_server(("127.0.0.1", 0))], daemon=True
    ).start()
    transfers = f"{sys.executable} -c {shlex.quote(TRANSFERS)}"
    for sealed in (False, True) * 3:
        print("sealed" if sealed else "not sealed", flush=True)
        with tempfile.TemporaryDirectory() as name:
            asyncio.run(start_and_round_trips(Path(name), server.getsockname()[1], sealed=sealed))
            print(own_host.output_on_own_host(Path(name), transfers, sealed=sealed), flush=True)


if __name__ == "__main__":
    main()
