"""A CI fetches no LFS content or submodules by itself, so the leader asks for what each change adds."""

import asyncio

import pytest

from tests.coordinator.rig import until
from tests.git.rig import Host
from tests.worker.content_server import LFS_ATTRIBUTES, content_server, pointer
from tests.worker.sources import with_submodule
from tollgate.packs.disk import LfsReceipts
from tollgate.packs.publish import added_content, blame, supplier


@pytest.fixture
def server(site, tmp_path, monkeypatch):
    monkeypatch.setattr(blame, "REFUSAL_SECONDS", 0)
    monkeypatch.setattr(supplier, "REST_SECONDS", 0)
    monkeypatch.setattr(added_content, "PATIENCE_SECONDS", 0)
    with content_server(tmp_path) as server:
        files = {
            ".gitattributes": LFS_ATTRIBUTES,
            ".lfsconfig": f"[lfs]\nurl = {server.url}/lfs.git/info/lfs\n",
        }
        site.host.set_main(site.host.commit(site.host.first, files | {"doc/example": pointer(b"example")}))
        yield server


@pytest.mark.parametrize(
    ("files", "ending"),
    [
        ({"art/a.bin": pointer(b"uploaded")}, "merged"),
        ({"art/a.bin": pointer(b"missing")}, "unbuildable"),
        ({"art/a.txt": pointer(b"missing")}, "merged"),
        ({"doc/.gitattributes": "example filter=lfs\n"}, "unbuildable"),
        ({"doc/.gitattributes": "*.md text\n"}, "merged"),
        ({"art/a.bin": pointer(b"uploaded"), ".lfsconfig": "[broken"}, "unbuildable"),
    ],
    ids=["uploaded", "missing", "no LFS file", "now an LFS file", "other attributes", "bad settings"],
)
async def test_a_change_lands_only_if_a_clone_could_check_it_out(site, ci, server, files, ending):
    server.upload("lfs.git", b"uploaded")
    await site.elect()
    await site.approve(site.host.commit(site.host.main, files))
    assert await ci.finish(1) == [ending]


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("ending", ["merged", "unbuildable"])
async def test_a_submodules_commit_must_be_on_its_server(site, ci, server, tmp_path, nested, ending):
    lib = Host(tmp_path / "lib.git")
    url, commit = f"{server.url}/lib.git", lib.first if ending == "merged" else "1" * 40
    if nested:
        url, commit = f"{server.url}/outer.git", with_submodule(Host(tmp_path / "outer.git"), url, commit)
    await site.elect()
    await site.approve(with_submodule(site.host, url, commit, site.host.main))
    assert await ci.finish(1) == [ending]


async def test_a_new_leader_asks_again_before_the_landing(site, ci, server):
    await site.elect()
    await site.approve(site.host.commit(site.host.main, {"a.bin": server.upload("lfs.git", b"a")}))
    await site.ask(lambda service: service.pause("for lunch"))
    await ci.report(await ci.next(), "passed")
    server.objects.clear()
    await site.current.kill()
    await site.elect()
    await site.ask(lambda service: service.resume())
    assert await ci.finish(1) == ["unbuildable"]


async def test_a_slow_download_holds_no_change_ahead_of_it(site, ci, server, monkeypatch):
    put, has_begun = LfsReceipts.put, asyncio.Event()

    async def put_slowly(store, pointer, chunks):
        if pointer.size == len(b"slow"):
            has_begun.set()
            await asyncio.Event().wait()
        await put(store, pointer, chunks)

    monkeypatch.setattr(LfsReceipts, "put", put_slowly)
    await site.elect()
    await site.approve(site.host.commit(site.host.main, {"a.bin": server.upload("lfs.git", b"a")}))
    first = await ci.next()
    await site.approve(site.host.commit(site.host.main, {"b.bin": server.upload("lfs.git", b"slow")}))
    await until(has_begun.is_set)
    await ci.report(first, "passed")
    assert (await site.verdict(1)).state == "merged"
    await site.ask(lambda service: service.withdraw(2, "too slow"))
    await site.approve(site.host.commit(site.host.main, {"c.bin": server.upload("lfs.git", b"c")}))
    assert await ci.finish(3) == ["merged"]


async def test_a_short_outage_of_the_server_fails_nobody(site, ci, server):
    server.failing, state = 503, (await site.elect()).leader.engine.state
    await site.approve(site.host.commit(site.host.main, {"a.bin": server.upload("lfs.git", b"a")}))
    await until(lambda: sum(each.state == "lost" for each in state.builds.values()) > 6)
    server.failing = None
    assert await ci.finish(1) == ["merged"]


@pytest.mark.parametrize(("nested", "ending"), [("1" * 40, "merged"), ("2" * 40, "unbuildable")])
async def test_a_moved_submodule_answers_only_for_what_it_adds(site, ci, server, tmp_path, nested, ending):
    Host(tmp_path / "deep.git")
    outer, deep, url = Host(tmp_path / "outer.git"), f"{server.url}/deep.git", f"{server.url}/outer.git"
    old = with_submodule(outer, deep, "1" * 40)
    site.host.set_main(with_submodule(site.host, url, old, site.host.main))
    new = with_submodule(outer, deep, nested, old)
    await site.elect()
    await site.approve(with_submodule(site.host, url, new, site.host.main))
    assert await ci.finish(1) == [ending]


@pytest.mark.parametrize("old", ["outer.git/", "former.git"])
async def test_so_does_one_whose_url_has_changed(site, ci, server, tmp_path, old):
    Host(tmp_path / "deep.git")
    commit = with_submodule(Host(tmp_path / "outer.git"), f"{server.url}/deep.git", "1" * 40)
    site.host.set_main(with_submodule(site.host, f"{server.url}/{old}", commit, site.host.main))
    await site.elect()
    await site.approve(with_submodule(site.host, f"{server.url}/outer.git", commit, site.host.main))
    assert await ci.finish(1) == ["merged"]


@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("content", ["lfs", "relative submodule"])
@pytest.mark.parametrize(("was_there", "ending"), [(False, "merged"), (True, "unbuildable")])
async def test_a_move_answers_for_the_content_that_it_leaves_behind(
    site, ci, server, tmp_path, content, is_rewritten, was_there, ending
):
    for name in ("former", "outer"):
        host, deep = Host(tmp_path / f"{name}.git"), Host(tmp_path / f"{name}.git" / "deep.git")
        parent = host.commit(host.first, {"name": name}) if is_rewritten else host.first
        if name == "former":
            nested = deep.commit(deep.first, {"a": "a"}) if was_there else "1" * 40
            if was_there:
                deep.set_main(nested)
                server.upload("former.git", b"art")
        if content == "lfs":
            files = {".gitattributes": LFS_ATTRIBUTES, "a.bin": pointer(b"art")}
            host.set_main(commit := host.commit(parent, files))
        else:
            commit = with_submodule(host, "./deep.git", nested, parent)
        change = with_submodule(site.host, f"{server.url}/{name}.git", commit, site.host.main)
        if name == "former":
            site.host.set_main(change)
    await site.elect()
    await site.approve(change)
    assert await ci.finish(1) == [ending]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows what the lost commit named")
async def test_nor_is_one_blamed_for_what_its_lost_commit_lacked(site, ci, server, tmp_path):
    Host(tmp_path / "deep.git")
    commit = with_submodule(Host(tmp_path / "outer.git"), f"{server.url}/deep.git", "1" * 40)
    site.host.set_main(with_submodule(site.host, f"{server.url}/outer.git", "2" * 40, site.host.main))
    await site.elect()
    await site.approve(with_submodule(site.host, f"{server.url}/outer.git", commit, site.host.main))
    assert await ci.finish(1) == ["merged"]


async def test_an_lfs_object_with_another_hash_lands_only_once_it_is_mended(site, ci, server):
    file, state = server.upload("lfs.git", b"sound"), (await site.elect()).leader.engine.state
    server.objects = dict.fromkeys(server.objects, b"rusty")
    await site.approve(site.host.commit(site.host.main, {"a.bin": file}))
    async with ci.serving():
        await until(lambda: not state.queue or any("another hash" in b.note for b in state.builds.values()))
    assert state.queue
    server.upload("lfs.git", b"sound")
    assert await ci.finish(1) == ["merged"]


async def test_a_pointer_with_another_size_fails_and_a_sound_object_is_read_once(site, ci, server):
    await site.elect()
    sound, wrong = server.upload("lfs.git", b"a"), server.upload("lfs.git", b"b").replace("size 1", "size 2")
    for name, file in (("a.bin", sound), ("b.bin", wrong)):
        await site.approve(site.host.commit(site.host.main, {name: file}))
    assert await ci.finish(1, 2) == ["merged", "unbuildable"]
    assert sum(oid in sound for oid in server.downloads) == 1
