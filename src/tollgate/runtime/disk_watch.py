"""Finds out whether a node can still write to its folder, by trying."""

import asyncio
import shutil
import tempfile
from pathlib import Path
from typing import NoReturn

import structlog

from tollgate.runtime.folders import make_folder
from tollgate.runtime.idleness import rest

log = structlog.get_logger()

CHECK_SECONDS = 1.0
# A disk is full below the lesser of these.
LEAST_ROOM_BYTES, LEAST_ROOM_SHARE = 16 * 2**20, 0.02
# A try takes this much for a moment, which must not fill a tight disk under the node's real work.
TRIED_BYTES = 4096


def is_full(folder: Path) -> bool:
    disk = shutil.disk_usage(folder)
    return disk.free < min(LEAST_ROOM_BYTES, LEAST_ROOM_SHARE * disk.total)


class DiskWatch:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        # Completes a sentence about the node.
        self.problem: str | None = None

    async def run(self) -> NoReturn:
        while True:
            if (problem := await asyncio.to_thread(self._try)) and problem != self.problem:
                log.warning("trouble with the disk", folder=str(self._folder), problem=problem)
            self.problem = problem
            await rest(CHECK_SECONDS)

    def _try(self) -> str | None:
        try:
            make_folder(self._folder)
            with tempfile.TemporaryFile(dir=self._folder) as file:
                file.write(bytes(TRIED_BYTES))
            return "has a full disk" if is_full(self._folder) else None
        except OSError as error:
            return f"can't write to its disk: {error.strerror}"
