"""One worker that serves the gates of several repositories."""

import os
import time

import pytest

from tests.worker.jobs import ISOLATED, run_to_the_end, shell_runner
from tests.worker.test_sandbox import home, write  # noqa: F401
from tollgate.base.gates import Tenant
from tollgate.packs.faults import DiskFull, TreeFault
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.gate_folders import CACHE, UNUSED_SECONDS, GateFolders
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.shard import Host
from tollgate.worker.shell.runner import ShellRunner

USUAL = Tenant(withheld=("THEIRS",))
TENANTS = {
    "default": USUAL,
    "release": USUAL,
    "tools": Tenant("1", ("THEIRS",), ("OURS",)),
    "site": Tenant("2"),
}


@pytest.fixture
def folders(tmp_path):
    (folder := tmp_path / "machine").mkdir()
    sandbox = Sandbox(ISOLATED, folder, tmp_path / "tokens")
    return GateFolders("w", Host("m", folder, ObjectCache(folder / CACHE, None, None), None, None, sandbox))


async def enter(folders, gate):
    host, workspace = folders.enter(gate, TENANTS[gate])
    await folders.make_room()
    for folder in (workspace.checkout, workspace.cache.git_dir):
        write(folder / "source", f"of-{gate}\n")
    return host, workspace


async def words_of(folders, tmp_path, gate, command):
    host, workspace = await enter(folders, gate)
    verdict, output = await run_to_the_end(
        ShellRunner(shell_runner(tmp_path, command).assignment, workspace, host.sandbox)
    )
    assert verdict.passed, output
    return output.split()


async def test_a_job_finds_only_its_own_gates_checkout_and_objects(folders, tmp_path):
    for gate in ("default", "tools", "default"):
        found = await words_of(folders, tmp_path, gate, "grep -rhs ^of- . $OUTSIDE/machine; true")
        assert set(found) == {f"of-{gate}"}


@pytest.mark.parametrize("link", [None, "disk/cache", "scratch/cache"])
async def test_no_repositorys_job_reads_what_another_has_cached(folders, tmp_path, link):
    if link:
        (tmp_path / "disk").mkdir()
        (tmp_path / "scratch").symlink_to("disk")
        (tmp_path / "home/.cache").rename(tmp_path / "disk/cache")
        (tmp_path / "home/.cache").symlink_to(tmp_path / link)
    write(tmp_path / "home/.gradle/caches/jar", "")
    files = "~/.cache/go-build/seen ~/.gradle/caches/seen"
    command = f"for f in {files}; do mkdir -p ${{f%/*}}; echo ${{TOLLGATE_GATE:-main}} >>$f; cat $f; done"
    seen = [
        await words_of(folders, tmp_path, gate, command)
        for gate in ("default", "tools", "site", "release", "tools")
    ]
    assert seen == [each * 2 for each in (["main"], ["tools"], ["site"], ["release"], ["tools"])]


def test_a_secret_goes_only_to_the_repository_that_lists_it_or_else_to_the_default_gates(
    folders, monkeypatch
):
    given = {"OURS": "a", "THEIRS": "b", "NPM_TOKEN": "c", "INDEX": "https://u:password@host", "PLAIN": "d"}
    for name, value in given.items():
        monkeypatch.setenv(name, value)
    seen = {
        gate: given.keys() & folders.enter(gate, TENANTS[gate])[0].sandbox.environment() for gate in TENANTS
    }
    assert seen["default"] == seen["release"] == given.keys() - {"THEIRS"}
    assert seen["tools"] == {"THEIRS", "PLAIN"}


async def test_on_a_disk_that_is_nearly_full_the_other_gates_files_go(folders, monkeypatch):
    _, workspace = await enter(folders, "default")
    pack = write(workspace.cache.git_dir / "objects/pack/one.pack")
    monkeypatch.setattr("tollgate.worker.gate_folders.is_nearly_full", lambda _: True)
    await enter(folders, "tools")
    assert not (workspace.checkout.exists() or pack.exists())


async def test_a_worker_keeps_two_checkouts_and_drops_the_cache_of_a_gate_long_unused(folders):
    workspaces = {gate: (await enter(folders, gate))[1] for gate in TENANTS}
    assert [gate for gate, each in workspaces.items() if each.checkout.exists()] == ["default", "site"]
    os.utime(workspaces["tools"].folder.parent, (0, time.time() - UNUSED_SECONDS - 1))
    await enter(folders, "default")
    assert [gate for gate, each in workspaces.items() if not each.cache.git_dir.exists()] == ["tools"]


async def test_a_tree_that_does_not_fit_gets_the_room_of_the_other_gates_files(folders):
    _, other = await enter(folders, "default")
    pack = write(other.cache.git_dir / "objects/pack/one.pack")
    _, own = await enter(folders, "tools")
    await own.give_up_all_room()
    assert not (other.checkout.exists() or pack.exists())


async def test_a_full_disk_counts_against_a_tree_only_once_the_other_gates_files_are_gone(folders):
    await enter(folders, "default")
    for fault in (DiskFull, TreeFault):
        _, own = await enter(folders, "tools")
        with pytest.raises(fault):
            await own.after_job(failed=True, ran_out=True)
