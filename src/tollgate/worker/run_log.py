"""A worker's own account of what it ran, against which an audit can check the gate's record."""

import time
from pathlib import Path

import msgspec

from tollgate.runtime.folders import make_folder

ROTATE_BYTES = 4 * 2**20


class RunLog:
    def __init__(self, folder: Path, worker: str) -> None:
        self._path = folder / "ran.jsonl"
        self._worker = worker

    def note(self, event: str, **facts: object) -> None:
        line = msgspec.json.encode(
            {"v": 1, "event": event, "worker": self._worker, "at": time.time(), **facts}
        )
        make_folder(self._path.parent)
        with self._path.open("ab") as file:
            file.write(line + b"\n")
            # Never between a start and its end.
            full = event != "start" and file.tell() > ROTATE_BYTES
        if full:
            self._path.replace(self._path.with_suffix(".jsonl.1"))
