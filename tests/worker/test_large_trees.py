"""A tree that fits nowhere gets an ending, and a tight disk is never held against one."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from tests.git.rig import Host as Origin
from tests.worker.content_server import pointer
from tests.worker.sources import with_lfs, with_submodule
from tests.worker.test_leftovers import needs_root, shell, small_disk
from tollgate.base.config import Job
from tollgate.base.errors import TollgateError
from tollgate.packs.faults import CheckoutFailed, ServerFault, TooLarge, TreeFault
from tollgate.packs.room import is_nearly_full
from tollgate.protocol.messages import Held, Start
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.runner import PATIENT_ATTEMPTS
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.shard import Host, Shard

pytestmark = [needs_root, pytest.mark.usefixtures("no_retries")]
TOO_LARGE = {
    "for the checkout": lambda: {"large": "x" * 2**24},
    "for the cache": lambda: {"large": os.urandom(2**23 + 2**20).hex()},
    "in its number of files": lambda: {f"many/{number}": "" for number in range(1500)},
}


async def outcome(network, folder, commit, attempt=PATIENT_ATTEMPTS):
    """Of a shard on a machine that keeps its files in `folder`."""

    async def attached():
        return network.cell_url, SimpleNamespace(ended=asyncio.Event().wait)

    [ticket] = await network.chain(commit)
    held = Held(build=1, shard=0, tree=ticket.tree, job_digest="", epoch=1)
    job, cache = Job(command="true"), network.machine(str(folder / "cache"))
    order = Start(
        held=held, attempt=attempt, job=job, job_shard=0, ticket=ticket, prepare_seconds=300, log_bytes=999
    )
    host = Host("m", folder, cache, None, None, Sandbox(Isolation(enabled=False), folder, folder / "tokens"))
    uplink = SimpleNamespace(attached=attached, lease_seconds=60)
    shard = Shard(order, host, Workspace(cache, folder / "w"), "w", uplink, dict)
    return (await shard.run()).name


@pytest.mark.parametrize("files", TOO_LARGE.values(), ids=TOO_LARGE)
async def test_a_tree_that_keeps_failing_where_its_base_fits_is_at_fault(machine, tmp_path, files):
    network, commit = machine.network, machine.host.commit(machine.host.first, files())
    with small_disk(tmp_path / "disk", "size=8m,nr_inodes=1000") as disk:
        with pytest.raises(CheckoutFailed):
            await outcome(network, disk, commit, PATIENT_ATTEMPTS - 1)
        with pytest.raises(TreeFault, match=r"leaves 7 MiB free.*(No space left|unable to write)"):
            await outcome(network, disk, commit)
        assert await outcome(network, disk, machine.host.change("small")) == "passed"


@pytest.mark.parametrize("left_kb", [0, 600])
async def test_but_not_on_a_disk_that_is_tight_without_it(machine, tmp_path, left_kb):
    commit = machine.host.commit(machine.host.first, {"asset": "x" * 2**20})
    with small_disk(tmp_path / "disk") as disk:
        shell(f"fallocate -l {8192 - left_kb}k other", disk)
        with pytest.raises(CheckoutFailed):
            await outcome(machine.network, disk, commit)


def with_large_content(kind, machine, server):
    content = os.urandom(2**23)
    if kind == "lfs":
        server.upload("origin.git", content[: 2**22 + 1])
        return with_lfs(machine.host, {"a.bin": pointer(content[: 2**22 + 1])})
    library = Origin(machine.network.folder / "lib.git")
    commit = library.commit(library.first, {"large": content.hex()})
    library.set_main(commit)
    return with_submodule(machine.host, "../lib.git", commit)


@pytest.mark.parametrize(("node", "kind"), [("packs", "lfs"), ("packs", "submodule"), ("cell", "submodule")])
async def test_content_that_the_leader_or_the_cell_cannot_hold_is_at_fault_too(
    machine, server, tmp_path, node, kind
):
    network, commit = machine.network, with_large_content(kind, machine, server)
    with small_disk(tmp_path / node) as disk:
        with pytest.raises(TooLarge):
            await outcome(network, tmp_path / "other", commit, PATIENT_ATTEMPTS - 1)
        with pytest.raises(TreeFault, match="too large"):
            await outcome(network, tmp_path / "other", commit)
        assert not is_nearly_full(disk)
        shell("fallocate -l 7600k other", disk)
        with pytest.raises(TollgateError) as raised:
            await machine.build(commit)
        assert raised.type is ServerFault
