"""Reads one stopped member's disk, for when the other two are gone. It may lack the last writes."""

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from tollgate.base.errors import TollgateError
from tollgate.store.backend import Backend
from tollgate.store.etcd import EtcdBackend
from tollgate.store.guard import process
from tollgate.store.guard.gateway import OWN, Gateway

START_SECONDS = 600.0


@contextlib.asynccontextmanager
async def salvaged(folder: Path, scratch_in: Path, quota_bytes: int) -> AsyncIterator[Backend]:
    """Serves a copy of the disk from a lone etcd. The working directory is changed meanwhile."""
    program = process.find_etcd()
    if not process.has_log(folder):
        raise TollgateError(f"{folder} holds no store member's data")
    process.lock_folder(folder)
    flags = [*process.arguments(OWN, [OWN], quota_bytes), "--force-new-cluster"]
    with (
        tempfile.TemporaryDirectory(dir=scratch_in, prefix=".salvage.") as scratch,
        contextlib.chdir(scratch),
    ):
        await asyncio.to_thread(shutil.copytree, folder / process.DATA, process.DATA)
        gateway = Gateway()
        try:
            async with process.run_etcd(program, flags) as etcd:
                deadline = asyncio.get_running_loop().time() + START_SECONDS
                while not await gateway.status_with_quorum():
                    if etcd.ended.done() or asyncio.get_running_loop().time() > deadline:
                        raise TollgateError(f"etcd can't read {folder}: {etcd.last_words or 'no answer'}")
                    await asyncio.sleep(0.1)
                yield EtcdBackend(gateway, [OWN])
        finally:
            await gateway.close()
