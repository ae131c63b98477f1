"""Whatever happens to a cache between a server and a job, no tree is blamed, and a retry gets it right."""

import contextlib

import pytest

from tests.git.harm import HARMS, SEEDS, damage_all
from tests.git.rig import Host
from tests.worker.machine import Machine
from tests.worker.sources import with_lfs, with_submodule
from tollgate.base.config import Checkout
from tollgate.packs.faults import MachineFault, ServerFault

RETRIES = 2
FILES = {
    "the leader's packs": "packs/sources/*/objects/pack/*.pack",
    "the leader's indexes": "packs/sources/*/objects/pack/*.idx",
    "the leader's refs": "packs/sources/*/refs/**/*",
    "all of the leader's": "packs/sources/**/*",
    "the machine's indexes": "cache/**/*.idx",
    "the machine's manifests": "cache/**/holdings.json",
    "the machine's settings": "cache/**/[cH][oE]*",
    "all of the machine's": "cache/**/*",
}


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("files", FILES)
async def test_a_damaged_cache_heals(machine, server, tmp_path, monkeypatch, files, harm, seed):
    monkeypatch.setattr("tollgate.packs.publish.supplier.REST_SECONDS", 0)
    await machine.network.elect(Checkout(history=bool(seed % 2)), url=server.origin)
    lib = Host(tmp_path / "lib.git")
    lfs = with_lfs(machine.host, {"a.bin": server.upload("origin.git", b"content" * 100)})
    commit = with_submodule(machine.host, "../lib.git", lib.change("a"), lfs)
    await machine.build(commit)
    damage_all(tmp_path.glob(FILES[files]), harm, seed)
    machine.network.restart_cell()
    machine.network.publisher._sources._packs.clear()
    machine = Machine(machine.network, tmp_path / "far" if "leader" in files else tmp_path)
    for _ in range(RETRIES):
        with contextlib.suppress(MachineFault, ServerFault):
            await machine.build(commit)
    await machine.build(commit)
    assert (machine.workdir / "lib/src/a.txt").read_text() == "a\n"
    assert (machine.workdir / "a.bin").read_text() == "content" * 100
