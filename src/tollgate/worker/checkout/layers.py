"""The checkouts that the workers of one process share. Each job sees one through an overlay of its own.

A layer never changes while a job uses it, and no job can write to it. See journal/shared-checkouts.md.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from tollgate.base.config import Checkout
from tollgate.packs.ticket import Supply
from tollgate.worker.checkout.leftovers import clear, remove
from tollgate.worker.checkout.slots import close_to_others
from tollgate.worker.checkout.threads import to_the_end
from tollgate.worker.checkout.upper import Lower, Misfit
from tollgate.worker.checkout.workspace import Workspace

# In the folder of the worker that first needed each.
LAYERS = "layers"
# After this, a worker makes a layer itself. The one that it waits for may be held up by its own tree.
LONGEST_WAIT_SECONDS = 300.0


@dataclass(eq=False)
class _Layer:
    workspace: Workspace
    settings: Checkout | None = None
    # By their paths in the checkout. There are none until it is complete.
    repositories: dict[Path, Lower] = field(default_factory=dict)


class Layers:
    def __init__(self) -> None:
        # The one that was written last comes first.
        self._layers: list[_Layer] = []
        self._users: dict[Workspace, _Layer] = {}
        self._numbers = itertools.count()
        self._writing: set[asyncio.Future[None]] = set()
        self._written = 0

    async def check_out(self, workspace: Workspace, supply: Supply, user: str | None) -> Path:
        """Returns the layer that makes the workspace's checkout whole. It is kept until `release`."""
        workspace.give_up_more_room = self.drop_idle
        give_up_at = time.monotonic() + LONGEST_WAIT_SECONDS

        async def wait_for_a_layer(_cell: str) -> None:
            if self._writing:
                await asyncio.wait(self._writing, timeout=give_up_at - time.monotonic())

        while True:
            written = self._written
            if await self._use_any(workspace, supply, user):
                break
            is_patient = time.monotonic() < give_up_at
            if is_patient and self._writing:
                # As a wait for content, this time does not count against the tree.
                await supply.through_cell(wait_for_a_layer)
            elif written == self._written or not is_patient:
                with self._announced():
                    layer = await self._write(workspace, supply, user)
                await workspace.check_out(supply, user, layer.repositories)
                break
        return self._users[workspace].workspace.checkout

    def release(self, workspace: Workspace) -> None:
        self._users.pop(workspace, None)

    async def drop_idle(self, kept: int = 0) -> None:
        while idle := self._idle()[kept:]:
            self._layers.remove(idle[-1])
            await to_the_end(idle[-1].workspace.erase)

    def _idle(self) -> list[_Layer]:
        return [layer for layer in self._layers if layer not in self._users.values()]

    async def _use_any(self, workspace: Workspace, supply: Supply, user: str | None) -> bool:
        for layer in list(self._layers):
            if layer.repositories and layer.settings == supply.ticket.checkout and layer in self._layers:
                self._users[workspace] = layer
                with contextlib.suppress(Misfit):
                    await workspace.check_out(supply, user, layer.repositories)
                    return True
        self.release(workspace)
        return False

    @contextlib.contextmanager
    def _announced(self) -> Iterator[None]:
        self._writing.add(done := asyncio.Future[None]())
        try:
            yield
        finally:
            self._writing.remove(done)
            self._written += 1
            done.set_result(None)

    async def _write(self, workspace: Workspace, supply: Supply, user: str | None) -> _Layer:
        """Brings an idle layer to the supply's tree, or makes a new one."""
        await self.drop_idle(kept=1)
        if not (layer := next(iter(self._idle()), None)):
            (folder := workspace.folder / LAYERS).mkdir(parents=True, exist_ok=True)
            close_to_others(folder, user)
            layer = _Layer(Workspace(workspace.cache, folder / str(next(self._numbers))))
        self._layers = [layer, *(each for each in self._layers if each is not layer)]
        self._users[workspace], layer.repositories = layer, {}
        await layer.workspace.check_out(supply, user)
        for each in layer.workspace.repositories.values():
            remove(each.work.path / ".git")
        layer.settings, layer.repositories = supply.ticket.checkout, layer.workspace.repositories
        return layer


def remove_old_layers(workspace: Workspace) -> None:
    """Those of an earlier process. Nothing is known of them, since a power loss may have emptied any file."""
    for folder in workspace.folder.glob(f"{LAYERS}/*"):
        Workspace(workspace.cache, folder).erase()
    clear(workspace.folder, [workspace.folder / LAYERS])
