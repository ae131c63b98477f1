"""A job that tests only the packages that differ from its base. `real_history.py` runs it.

    python package_job.py PORT SPEED

It compiles their Python files, is silent for as long as the slowest of them takes, and needs the service on
that port before and after.
"""

import os
import socket
import subprocess
import sys
import time
import zlib
from pathlib import Path

QUICKEST_SECONDS, USUAL_SECONDS, SLOWEST_SECONDS = 1, 15, 40


def package_of(path: str) -> Path:
    folders = Path(path).parent.parts
    return Path(*folders[: 3 if folders[:1] == ("src",) else 1])


def python_files(package: Path) -> list[Path]:
    return list(package.rglob("*.py") if package.name else package.glob("*.py"))


def seconds_for(package: Path) -> int:
    if package.name == "core":
        return SLOWEST_SECONDS
    return QUICKEST_SECONDS + (zlib.crc32(bytes(package)) % USUAL_SECONDS if python_files(package) else 0)


def call_service(port: int) -> None:
    with socket.create_connection(("127.0.0.1", port)) as service:
        if service.recv(2) != b"ok":
            sys.exit("FAILED service")


def run(port: int, speed: float) -> None:
    diff = ["git", "diff", "--name-only", "-z", f"{os.environ['TOLLGATE_BASE']}...HEAD"]
    packages = set(map(package_of, subprocess.check_output(diff, text=True).split("\0")[:-1]))
    if not packages:
        return
    call_service(port)
    time.sleep(max(map(seconds_for, packages)) / speed)
    for path in (path for package in packages for path in python_files(package)):
        compile(path.read_bytes(), path, "exec")
    call_service(port)


run(int(sys.argv[1]), float(sys.argv[2]))
