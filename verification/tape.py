"""The record as it is written: one JSON object a line, all timed by one clock."""

import gzip
import json
import shutil
import threading
import time
from pathlib import Path

FORMAT = 5
_OFFSET = time.time() - time.monotonic()


def now() -> float:
    """Unix seconds that never jump."""
    return time.monotonic() + _OFFSET


class Tape:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "record.jsonl"
        self._file = self._path.open("x", buffering=1)
        self._lock = threading.Lock()

    def write(self, kind: str, **fields: object) -> None:
        line = json.dumps({"kind": kind, "at": now(), **fields})
        with self._lock:
            if not self._file.closed:
                self._file.write(line + "\n")

    def close(self) -> None:
        with self._lock:
            self._file.close()
        with self._path.open("rb") as plain, gzip.open(f"{self._path}.gz", "wb") as packed:
            shutil.copyfileobj(plain, packed)
        self._path.unlink()
