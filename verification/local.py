"""A gate on this machine, run through its command line and `cluster.json` alone."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path
from signal import SIGKILL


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

    def release(self) -> str:
        return self.cli("--version").stdout.split()[-1]

    def run_role(self, node: dict) -> subprocess.Popen:
        """In the foreground, as on a real deployment. `up` and `down` know nothing of it."""
        options = ["--config", self.folder / "tollgate.toml", "--name", node["name"], "--dir", node["dir"]]
        with (self.folder / "logs" / f"{node['name']}-upgraded.log").open("ab") as log:
            return subprocess.Popen([self.command, node["role"], *options], stdout=log, stderr=log)

    def store(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess:
        return self.cli("store", *arguments, "--config", self.folder / "tollgate.toml", check=check)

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

    def kill(self, nodes: list[dict], number: int = SIGKILL) -> None:
        """Returns once they are gone."""
        self.signal(nodes, number)
        while any(_is_running(node["pid"]) for node in nodes):
            time.sleep(0.01)


def _is_running(pid: int) -> bool:
    """A process whose first thread has ended keeps its files until the others have."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return not ("\nState:\tZ" in status and "\nThreads:\t1\n" in status)
