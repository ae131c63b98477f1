"""Content that a change adds must still be on its server, whichever cache has it."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.git.rig import Host
from tests.worker.sources import offline_supply, with_lfs, with_submodule
from tollgate.coordinator.leadership import handover
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish import blame
from tollgate.packs.requests import ConfirmCommit
from tollgate.packs.transfer import SourceRequest


@pytest.fixture(autouse=True)
def refusals_count_at_once(no_retries, monkeypatch):
    monkeypatch.setattr(blame, "REFUSAL_SECONDS", 0)


def drop_all_but_main(repository):
    repository.forget_branches()
    repository.git("update-ref", "-d", "refs/pull/1/head")
    repository.git("gc", "--quiet", "--prune=now")


@pytest.mark.parametrize("held_by", ["a branch", "a pull request"])
@pytest.mark.parametrize("nested", [False, True])
async def test_a_dropped_submodule_commit_is_unbuildable(machine, server, tmp_path, held_by, nested):
    lib = Host(tmp_path / "lib.git")
    machine.host.set_main(main := with_submodule(machine.host, "../lib.git", lib.first))
    url, commit = "../lib.git", lib.change("a")
    if held_by == "a pull request":
        lib.git("update-ref", "refs/pull/1/head", commit)
        lib.forget_branches()
    if nested:
        url, commit = "../outer.git", with_submodule(Host(tmp_path / "outer.git"), url, commit)
    supply = await machine.supply(with_submodule(machine.host, url, commit, main))
    await machine.check_out(supply)
    await machine.workspace.confirm_sources(supply)
    drop_all_but_main(lib)
    with pytest.raises(Unbuildable, match=r"lib\.git does not have the commit"):
        await machine.workspace.confirm_sources(supply)
    with pytest.raises(Unbuildable, match="submodule 'lib'"):
        await machine.check_out(supply)


async def test_a_submodule_that_moves_to_another_server_must_be_there(machine, server, tmp_path):
    lib, fork = Host(tmp_path / "lib.git"), Host(tmp_path / "fork.git")
    machine.host.set_main(main := with_submodule(machine.host, "../lib.git", commit := lib.change("a")))
    lib.git("push", str(fork.path), f"{commit}:refs/pull/1/head")
    supply = await machine.supply(with_submodule(machine.host, "../fork.git", commit, main))
    await machine.check_out(supply)
    drop_all_but_main(fork)
    with pytest.raises(Unbuildable, match=r"fork\.git"):
        await machine.check_out(supply)


async def test_a_dropped_lfs_object_is_unbuildable(machine, server):
    supply = await machine.supply(with_lfs(machine.host, {"a.bin": server.upload("origin.git", b"a")}))
    await machine.check_out(supply)
    server.objects.clear()
    for check in (machine.workspace.confirm_sources, machine.check_out):
        with pytest.raises(Unbuildable, match="has no LFS object"):
            await check(supply)


async def test_what_main_already_names_needs_no_server(machine, server, tmp_path):
    lfs = with_lfs(machine.host, {"a.bin": server.upload("origin.git", b"a")})
    main = with_submodule(machine.host, "../lib.git", Host(tmp_path / "lib.git").first, lfs)
    machine.host.set_main(main)
    await machine.build()
    supply = await offline_supply(machine, server, machine.host.change("a", main))
    server.requests = 0
    await machine.check_out(supply)
    await machine.workspace.confirm_sources(supply)
    assert server.requests == 0


@pytest.mark.parametrize("moved", [False, True])
async def test_a_dropped_lfs_object_of_a_submodule_is_unbuildable(machine, server, tmp_path, moved):
    lib, main = Host(tmp_path / "lib.git"), None
    old = with_lfs(lib, {"gone.bin": server.upload("lib.git", b"gone")})
    if moved:
        machine.host.set_main(main := with_submodule(machine.host, "../lib.git", old))
        await machine.build()
        server.objects.clear()
    commit = with_lfs(lib, {"a.bin": server.upload("lib.git", b"a")})
    supply = await machine.supply(with_submodule(machine.host, "../lib.git", commit, main))
    await machine.check_out(supply)
    server.objects.clear()
    for check in (machine.workspace.confirm_sources, machine.check_out):
        with pytest.raises(Unbuildable, match="has no LFS object"):
            await check(supply)


async def test_lfs_objects_that_move_to_another_server_must_be_there(machine, server, stranger):
    machine.host.set_main(main := with_lfs(machine.host, {"a.bin": server.upload("origin.git", b"a")}))
    stranger.upload("new.git", b"a")
    moved = machine.host.commit(main, {".lfsconfig": f"[lfs]\nurl = {stranger.url}/new.git/info/lfs\n"})
    await machine.build(moved)
    stranger.objects.clear()
    with pytest.raises(Unbuildable, match="has no LFS object"):
        await machine.build(moved)


async def test_a_tree_whose_list_was_too_long_to_store_is_built_again_under_a_new_leader(
    machine, monkeypatch
):
    monkeypatch.setattr(handover, "BATCH_BYTES", 100)
    rows, tree = {}, "1" * 40
    store = SimpleNamespace(
        get=AsyncMock(side_effect=lambda keys: [rows.get(key) for key in keys]),
        put=AsyncMock(side_effect=lambda _, new: rows.update(new)),
    )
    state = SimpleNamespace(candidates={1: SimpleNamespace(tree=tree, void=False)})
    await handover.Handover(store, None, state, machine.network.publisher, None).load()
    await machine.network.publisher.added.note(
        SourceRequest.of(ConfirmCommit(commit="2" * 40, passed_tree=tree))
    )
    await machine.network.elect()
    await handover.Handover(store, None, state, machine.network.publisher, None).load()
    unconfirmed, why = await machine.network.publisher.added.first_unconfirmed([("0" * 40, tree)])
    assert unconfirmed == tree and "went with a leader" in why
