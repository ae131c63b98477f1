"""A gate on this machine, run through its command line and `cluster.json` alone."""

import contextlib
import json
import os
import select
import signal
import subprocess
from pathlib import Path


class LocalGate:
    def __init__(self, folder: Path, command: str) -> None:
        self.folder, self.command = folder, command

    def cli(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess:
        words = [self.command, *map(str, arguments)]
        done = subprocess.run(words, capture_output=True, text=True, timeout=240)
        if check and done.returncode:
            raise RuntimeError(f"tollgate {arguments[0]}: {done.stderr}")
        return done

    def up(self, *options: object, check: bool = True) -> subprocess.CompletedProcess:
        return self.cli("up", "--dir", self.folder, *options, check=check)

    def down(self) -> None:
        self.cli("down", "--dir", self.folder, check=False)

    def store(self, *arguments: object) -> None:
        self.cli("store", *arguments, "--config", self.folder / "tollgate.toml")

    @property
    def manifest(self) -> dict:
        return json.loads((self.folder / "cluster.json").read_text())

    def nodes(self, *roles: str) -> list[dict]:
        return [node for node in self.manifest["nodes"] if node["role"] in roles]

    def signal(self, nodes: list[dict], number: int) -> None:
        """Each node leads a process group."""
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(node["pid"], number)

    def kill(self, nodes: list[dict]) -> None:
        """Returns once they are gone."""
        handles = [os.pidfd_open(node["pid"]) for node in nodes]
        self.signal(nodes, signal.SIGKILL)
        for handle in handles:
            select.select([handle], [], [])
            os.close(handle)
