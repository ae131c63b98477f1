"""Lets the worker read files as a running job sees them, since a sandbox has folders of its own."""

import asyncio
import contextlib
import os
import socket
from pathlib import Path

MOST_LINKS = 40


class JobFiles:
    """The reaper sends the sandbox's root and mounts to `reapers_end`, before the job can print anything.

    They then last until `aclose`, so the last lines of a job that has ended are read with its files at hand.
    """

    def __init__(self, checkout: Path, *, has_sandbox: bool) -> None:
        self.checkout, self._has_sandbox = checkout, has_sandbox
        self._line, self.reapers_end = socket.socketpair()
        self._line.setblocking(False)
        self._held: list[int] = []

    def find(self, path: Path) -> Path:
        """Returns where the worker finds what the job has at `path`. It is never a file hidden from it."""
        if not self._has_sandbox:
            return path
        if not self._held:
            with contextlib.suppress(OSError):
                self._held = socket.recv_fds(self._line, 1, 2)[1]
        return Path(_within(f"/proc/self/fd/{self._held[0]}", path) if self._held else os.devnull)

    async def aclose(self) -> None:
        self.reapers_end.close()
        held, self._held = [*self._held, self._line.detach()], []
        # The last to let go of the mounts waits for the kernel to take them down.
        for descriptor in held:
            await asyncio.to_thread(os.close, descriptor)


def _within(root: str, path: Path) -> str:
    """The kernel would follow a link to a whole path from the worker's own root."""
    done, left, links = "", str(path).split("/")[::-1], 0
    while left:
        if (name := left.pop()) in ("", ".", ".."):
            done = done.rpartition("/")[0] if name == ".." else done
            continue
        try:
            target = os.readlink(f"{root}{done}/{name}")  # noqa: PTH115
        except OSError:
            done += f"/{name}"
            continue
        if (links := links + 1) > MOST_LINKS:
            return root
        done = "" if target.startswith("/") else done
        left += target.split("/")[::-1]
    return root + done
