"""The checkouts that a machine's workers share. Each job sees one through an overlay of its own.

A layer never changes while a job uses it, and no job can write to it. See journal/shared-checkouts.md.
"""

import asyncio
import contextlib
import fcntl
import itertools
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import IO

from tollgate.packs.ticket import Supply
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.checkout.layer import Layer, try_lock
from tollgate.worker.checkout.slots import close_to_others
from tollgate.worker.checkout.threads import to_the_end
from tollgate.worker.checkout.upper import Misfit
from tollgate.worker.checkout.workspace import Workspace

# After this, a worker makes a layer itself. The one that it waits for may be held up by its own tree.
LONGEST_WAIT_SECONDS = 300.0


class Layers:
    """For the workers that keep their data in `dir`. Each of their processes has one."""

    def __init__(self, dir: Path) -> None:
        self._folder = dir / ".layers"
        self._layers: dict[int, Layer] = {}
        self._locks: dict[Workspace, IO[str]] = {}

    async def check_out(self, workspace: Workspace, supply: Supply, user: str | None) -> Layer:
        """Returns the layer that makes the workspace's checkout whole. It is kept until `release`."""
        try:
            return await self._check_out(workspace, supply, user)
        except BaseException:
            self.release(workspace)
            raise

    async def _check_out(self, workspace: Workspace, supply: Supply, user: str | None) -> Layer:
        workspace.give_up_more_room = partial(self.drop_idle, workspace.cache)
        self._folder.mkdir(exist_ok=True)
        close_to_others(self._folder, user)
        give_up_at, turn = time.monotonic() + LONGEST_WAIT_SECONDS, self._folder / "writing"

        async def wait_for_the_writer(_cell: str) -> None:
            while not (free := try_lock(turn, alone=False)) and time.monotonic() < give_up_at:
                await asyncio.sleep(0.1)
            if free:
                free.close()

        while True:
            records = self._records()
            if layer := await self._use_any(workspace, supply, user):
                return layer
            if not (writing := try_lock(turn, alone=True)) and time.monotonic() < give_up_at:
                # As a wait for content, this time does not count against the tree.
                await supply.through_cell(wait_for_the_writer)
                continue
            with writing or contextlib.nullcontext():
                if writing and records != self._records():
                    continue
                layer = next(each for each in self._all(workspace.cache) if self._take(each, workspace, True))
                await self.drop_idle(workspace.cache)
                repositories = await layer.write(supply, user)
                fcntl.flock(self._locks[workspace], fcntl.LOCK_SH | fcntl.LOCK_NB)
            await workspace.check_out(supply, user, repositories)
            return layer

    def release(self, workspace: Workspace) -> None:
        if lock := self._locks.pop(workspace, None):
            lock.close()

    async def drop_idle(self, cache: ObjectCache) -> None:
        for layer in self._existing(cache):
            if lock := try_lock(layer.lock, alone=True):
                with lock:
                    await to_the_end(layer.erase)

    async def _use_any(self, workspace: Workspace, supply: Supply, user: str | None) -> Layer | None:
        for layer in self._existing(workspace.cache):
            read = partial(layer.repositories, supply.ticket.checkout, user)
            if self._take(layer, workspace, False) and (repositories := await to_the_end(read)):
                with contextlib.suppress(Misfit):
                    await workspace.check_out(supply, user, repositories)
                    return layer
        self.release(workspace)
        return None

    def _take(self, layer: Layer, workspace: Workspace, alone: bool) -> bool:
        self.release(workspace)
        if lock := try_lock(layer.lock, alone=alone):
            self._locks[workspace] = lock
        return lock is not None

    def _records(self) -> int:
        """It changes when a layer gets or loses its record."""
        return self._folder.stat().st_mtime_ns

    def _existing(self, cache: ObjectCache) -> Iterator[Layer]:
        return itertools.takewhile(lambda layer: layer.lock.exists(), self._all(cache))

    def _all(self, cache: ObjectCache) -> Iterator[Layer]:
        for number in itertools.count():
            yield self._layers.setdefault(number, Layer(cache, self._folder / str(number)))
