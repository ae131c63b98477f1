"""Finds the machine's container engines, and notices when a job calls one that is hidden from it.

Many suites skip their tests if no engine answers, and would then pass where a clone fails. So the job finds a
decoy in the socket's place, and fails if it calls that.
"""

import asyncio
import contextlib
import os
import select
import socket
from collections.abc import Iterable
from pathlib import Path

ENGINE_SOCKETS = ("docker.sock", "podman.sock", "containerd.sock", "crio.sock")
ENGINE_VARIABLES = ("DOCKER_HOST", "CONTAINER_HOST")


def engine_sockets() -> set[Path]:
    """Those at the usual places, and where a variable says."""
    session = os.environ.get("XDG_RUNTIME_DIR") or f"/run/user/{os.getuid()}"
    names = ("docker.sock", "podman/podman.sock", "containerd/containerd.sock", "crio/crio.sock")
    paths = [f"{folder}/{name}" for folder in ("/run", session) for name in names]
    paths += [os.environ.get(name, "").partition("unix://")[2] for name in ENGINE_VARIABLES]
    return {Path(path).resolve() for path in paths if os.path.exists(path)}  # noqa: PTH110


def engines_among(sockets: Iterable[Path]) -> set[Path]:
    return {path for path in sockets if path.resolve().name in ENGINE_SOCKETS}


class Decoys:
    """One job's. Each is a socket that listens in `folder`, and never answers."""

    def __init__(self, folder: Path, engines: Iterable[Path]) -> None:
        self._listeners: dict[socket.socket, Path] = {}
        # By each engine's socket, that of its decoy.
        self.files: dict[Path, Path] = {}
        with contextlib.ExitStack() as stack:
            # A socket's path can have only about 100 bytes.
            stack.callback(os.close, near := os.open(folder, os.O_PATH))
            for number, engine in enumerate(engines):
                (listener := socket.socket(socket.AF_UNIX)).bind(f"/proc/self/fd/{near}/decoy-{number}")
                listener.listen()
                self._listeners[listener], self.files[engine] = engine, folder / f"decoy-{number}"
                self.files[engine].chmod(0o666)

    def close(self) -> None:
        for listener in self._listeners:
            listener.close()

    async def until_called(self) -> None:
        loop, is_called = asyncio.get_running_loop(), asyncio.Event()
        with contextlib.ExitStack() as readers:
            for listener in self._listeners:
                loop.add_reader(listener, is_called.set)
                readers.callback(loop.remove_reader, listener)
            await is_called.wait()

    def complaint(self) -> str | None:
        """It says which engine the job has called, if any."""
        for listener, engine in self._listeners.items():
            (waiting := select.poll()).register(listener, select.POLLIN)
            if waiting.poll(0):
                return (
                    f"the job failed, since it called the container engine at {engine}, which is hidden from"
                    " it. List that path in show_to_jobs, or give the worker --show. If the job must go"
                    " without it, put it in hide_from_jobs"
                )
        return None
