"""Where a worker keeps the files of each gate that it serves. No job sees those of another gate.

The default gate's are in the machine's folder. Each other gate has a folder of the same shape inside that.
So have each gate's tries, which share no checkout or objects with any other build.
"""

import contextlib
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

from tollgate.base.gates import DEFAULT_GATE, Tenant, gate_path
from tollgate.packs.room import is_nearly_full
from tollgate.protocol.messages import StartTry
from tollgate.runtime.folders import make_folder
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.checkout.files import clear, to_the_end
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.shard import Host

CACHE, PACKS = "cache", "objects/pack/*.pack"
GATES = ".gates"
OF_TRIES = "+tries"
UNUSED_SECONDS = 7 * 86400


def _is_of_tries(folder: Path) -> bool:
    return folder.parent.name == GATES and folder.name.endswith(OF_TRIES)


class GateFolders:
    """One worker's. It keeps three checkouts at most: the default gate's, one other gate's, and a try's."""

    def __init__(self, worker: str, host: Host) -> None:
        self._worker, self._host = worker, host
        # This is the folder of the gate that the worker serves now.
        self._folder = host.dir
        self._workspaces: dict[Path, Workspace] = {}

    def enter(self, gate: str, tenant: Tenant) -> tuple[Host, Workspace]:
        host = self._host
        self._folder = folder = host.dir if gate == DEFAULT_GATE else host.dir / GATES / f"{gate}@{tenant.id}"
        if (gate, tenant) not in host.sandboxes:
            host.sandboxes[gate, tenant] = host.sandbox.for_gate(gate, tenant, folder)
        if folder not in self._workspaces:
            self._workspaces[folder] = self._workspace_in(folder)
        return replace(host, sandbox=host.sandboxes[gate, tenant]), self._workspaces[folder]

    def enter_for_try(self, host: Host, start: StartTry) -> tuple[Host, Workspace]:
        """`host` is what `enter` gave for its gate."""
        name = start.tenant.id + OF_TRIES
        self._folder = folder = host.dir / GATES / f"{start.held.gate}@{name}"
        sandbox = host.sandbox.for_try(start.confinement, start.job, start.secrets)
        if folder not in self._workspaces:
            self._workspaces[folder] = self._workspace_in(folder)
        return replace(host, sandbox=sandbox), self._workspaces[folder]

    def abandon(self, cell: str) -> None:
        self._host.cache.downloads.abandon(cell)
        for folder, cache in self._host.other_caches.items():
            cache.downloads.abandon(cell + gate_path(folder.name.partition("@")[0]))

    async def make_room(self) -> None:
        machine, own = self._host.dir, self._folder
        if own != machine:
            make_folder(own)
            own.touch()
        if not (others := self._other_folders()):
            return
        is_tight = is_nearly_full(machine)
        for folder in others:
            # Another worker may be deleting it.
            with contextlib.suppress(OSError):
                if is_tight or (machine not in (own, folder) and _is_of_tries(own) == _is_of_tries(folder)):
                    await self._erase_checkout(folder)
                if is_tight and is_nearly_full(machine):
                    await self._workspace_in(folder).cache.give_up_room()
                if folder != machine and time.time() - folder.stat().st_mtime > UNUSED_SECONDS:
                    await self._erase_checkout(folder)
                    await to_the_end(partial(clear, folder.parent, [folder]))

    def _other_folders(self) -> set[Path]:
        """A try makes room only at the cost of other tries."""
        others = {self._host.dir, *self._host.dir.glob(f"{GATES}/*@*")} - {self._folder}
        return {*filter(_is_of_tries, others)} if _is_of_tries(self._folder) else others

    async def _evict_others(self) -> bool:
        had_files = False
        for folder in self._other_folders():
            # Another worker may be deleting it.
            with contextlib.suppress(OSError):
                workspace = self._workspace_in(folder)
                had_files |= workspace.checkout.exists() or any(workspace.cache.git_dir.glob(PACKS))
                await self._erase_checkout(folder)
                await workspace.cache.give_up_room()
        return had_files

    async def _erase_checkout(self, folder: Path) -> None:
        self._workspaces.pop(folder, None)
        if (workspace := self._workspace_in(folder)).checkout.exists():
            await to_the_end(workspace.erase)

    def _workspace_in(self, folder: Path) -> Workspace:
        host = self._host
        if folder != host.dir and folder not in host.other_caches:
            host.other_caches[folder] = ObjectCache(folder / CACHE, host.session, host.tokens)
        return Workspace(host.other_caches.get(folder, host.cache), folder / self._worker, self._evict_others)
