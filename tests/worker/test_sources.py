"""LFS content and submodules."""

import asyncio
import hashlib
import os
import shutil
import socket
from types import SimpleNamespace

import pytest

from tests.git.rig import Host, damage, run_git
from tests.worker.content_server import content_server, pointer
from tests.worker.machine import Machine, next_second
from tests.worker.sources import offline_supply, with_lfs, with_submodule
from tollgate.base.config import Checkout
from tollgate.packs.faults import ServerFault, Unbuildable
from tollgate.packs.publish import blame
from tollgate.runtime.private_paths import declare_private
from tollgate.worker.cache import repository as shared
from tollgate.worker.checkout import lfs_files

MODEL = os.urandom(300_000)


@pytest.fixture(autouse=True)
def refusals_count_at_once(no_retries, monkeypatch):
    monkeypatch.setattr(blame, "REFUSAL_SECONDS", 0)


@pytest.mark.parametrize("git_lfs", [False, True])
async def test_lfs_files_are_filled_and_look_unchanged(machine, server, monkeypatch, git_lfs):
    if git_lfs and not shutil.which("git-lfs"):
        pytest.skip("git-lfs is not installed")
    monkeypatch.setattr(lfs_files, "shutil", SimpleNamespace(which=lambda _: git_lfs))
    files = {f"d/{n} é's.bin": server.upload("origin.git", b"%d" % n) for n in range(45)}
    files |= {"model.bin": server.upload("origin.git", MODEL), "empty.bin": ""}
    await machine.build(with_lfs(machine.host, files))
    assert (machine.workdir / "model.bin").read_bytes() == MODEL
    assert (machine.workdir / "d/44 é's.bin").read_bytes() == b"44"
    (machine.workdir / "model.bin").touch()
    assert machine.git("status", "--porcelain") == ""
    if git_lfs:
        machine.git("lfs", "install", "--local")
        machine.git("lfs", "pull")
        assert machine.git("status", "--porcelain") == ""
    (machine.workdir / "model.bin").write_bytes(b"edited")
    assert machine.git("status", "--porcelain") == "M model.bin"


async def test_lfs_content_crosses_once_and_is_written_only_when_it_differs(machine, server, tmp_path):
    host, network = machine.host, machine.network
    host.set_main(base := with_lfs(host, {"model.bin": server.upload("origin.git", MODEL)}))
    neighbour, far = Machine(network, tmp_path, "neighbour"), Machine(network, tmp_path / "far")
    for each in (machine, neighbour, far):
        await each.build()
    assert len(server.downloads) == 1
    assert [size for path, size in network.to_machines if path == "sources"] == [len(MODEL)] * 2

    server.failing, model = 503, machine.workdir / "model.bin"
    for mess in (
        lambda: model.write_bytes(MODEL[::-1]),
        lambda: model.write_text(pointer(MODEL)),
        model.unlink,
    ):
        mess()
        await machine.check_out(supply := await offline_supply(machine, server))
        assert model.read_bytes() == MODEL
    await next_second()
    await machine.check_out(supply)
    with model.open() as kept:
        await machine.check_out(supply)
        assert os.fstat(kept.fileno()).st_nlink == 1

    server.failing = None
    await machine.build(with_lfs(host, {"model.bin": server.upload("origin.git", b"next")}, base))
    assert model.read_bytes() == b"next"


@pytest.mark.parametrize("places", [["cache"], ["cache", "packs"]])
async def test_damaged_lfs_content_is_fetched_again(machine, server, tmp_path, monkeypatch, places):
    commit = with_lfs(machine.host, {"model.bin": server.upload("origin.git", MODEL)})
    await machine.build(commit)
    for place in places:
        damage(next((tmp_path / place).glob("sources/*/lfs/objects/*/*/*")))
    machine.network.restart_cell()
    machine.network.publisher._sources._packs.clear()
    (machine.workdir / "model.bin").unlink()
    monkeypatch.setattr(shared, "RETRY_SECONDS", 10)
    await machine.build(commit)
    assert (machine.workdir / "model.bin").read_bytes() == MODEL


async def test_lfs_content_that_does_not_exist_is_the_trees_fault(machine, server):
    host = machine.host
    host.set_main(base := with_lfs(host, {"model.bin": server.upload("origin.git", MODEL)}))
    await machine.build()
    for files, named in (
        ({"new.bin": pointer(b"never pushed")}, "new.bin"),
        ({"new.bin": pointer(MODEL, size=7)}, "new.bin"),
        ({".lfsconfig": f"[lfs]\nurl = {server.url}/other.git/info/lfs\n"}, "model.bin"),
        ({".lfsconfig": "[lfs"}, ".lfsconfig"),
    ):
        with pytest.raises(Unbuildable, match=named):
            await machine.build(host.commit(base, files))
    await machine.build(host.change("a", base))
    assert (machine.workdir / "model.bin").read_bytes() == MODEL


@pytest.mark.parametrize("status", [401, 403, 429, 500, 503])
@pytest.mark.parametrize("kind", ["lfs", "submodule"])
async def test_a_server_that_fails_is_nobodys_fault(machine, server, tmp_path, kind, status):
    commit = with_lfs(machine.host, {"model.bin": server.upload("origin.git", MODEL)})
    if kind == "submodule":
        commit = with_submodule(machine.host, "../lib.git", Host(tmp_path / "lib.git").first)
    server.failing = status
    supply = await offline_supply(machine, server, commit)
    with pytest.raises(ServerFault, match=server.url) as raised:
        await machine.check_out(supply)
    assert "push" not in str(raised.value)
    server.failing = None
    await machine.check_out(supply)


async def test_a_server_that_is_gone_or_sends_other_content_is_nobodys_fault(machine, server, tmp_path):
    with content_server(tmp_path) as gone:
        pass
    server.objects["origin.git", hashlib.sha256(MODEL).hexdigest()] = MODEL[::-1]
    for commit in (
        with_submodule(machine.host, f"{gone.url}/lib.git", "1" * 40),
        with_lfs(machine.host, {"a.bin": pointer(MODEL), ".lfsconfig": f"[lfs]\nurl = {gone.url}\n"}),
        with_lfs(machine.host, {"a.bin": pointer(MODEL)}),
    ):
        with pytest.raises(ServerFault):
            await machine.build(commit)


@pytest.mark.parametrize(
    ("answer", "verdict"), [(socket.EAI_NONAME, Unbuildable), (socket.EAI_AGAIN, ServerFault)]
)
async def test_a_host_that_does_not_exist_is_the_trees_fault(machine, tmp_path, monkeypatch, answer, verdict):
    async def look_up(*_):
        raise socket.gaierror(answer, "the name server's answer")

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", look_up)
    monkeypatch.setattr("urllib.request.getproxies", dict)
    with content_server(tmp_path) as gone:
        pass
    for commit in (
        with_submodule(machine.host, f"{gone.url}/lib.git", "1" * 40),
        with_lfs(machine.host, {"a.bin": pointer(MODEL), ".lfsconfig": f"[lfs]\nurl = {gone.url}\n"}),
    ):
        with pytest.raises(verdict):
            await machine.build(commit)


async def test_only_files_that_a_clone_would_fill_are_filled(machine, server):
    files = {"a.bin": server.upload("origin.git", b"a"), "huge/b.bin": pointer(b"b"), "c.txt": pointer(b"c")}
    await machine.build(with_lfs(machine.host, files | {".lfsconfig": "[lfs]\nfetchexclude = x, huge\n"}))
    assert [(machine.workdir / name).read_text() for name in files] == ["a", pointer(b"b"), pointer(b"c")]


async def test_nested_submodules_with_relative_urls_and_lfs(machine, server, tmp_path):
    inner, lib = Host(tmp_path / "inner.git"), Host(tmp_path / "lib.git")
    deep = with_lfs(inner, {"model.bin": server.upload("inner.git", MODEL)})
    first = with_submodule(lib, "../inner.git", deep)
    await machine.build(with_submodule(machine.host, "../lib.git", first))
    assert (machine.workdir / "lib/lib/model.bin").read_bytes() == MODEL
    assert machine.git("submodule", "status", "--recursive").split()[:2] == [first, "lib"]
    machine.git("submodule", "update", "--init", "--recursive")
    assert machine.git("status", "--porcelain") == ""

    for mess in ("lib/stray", "lib/README", "lib/lib/README", "lib/.git/config"):
        (machine.workdir / mess).write_text("mess")
    # No branch leads to this one.
    second = lib.change("b", first)
    lib.git("update-ref", "refs/pull/1/head", second)
    lib.forget_branches()
    await machine.build(with_submodule(machine.host, "../lib.git", second))
    assert machine.git("status", "--porcelain", "--ignored") == ""
    assert run_git(machine.workdir / "lib", "rev-parse", "HEAD") == second
    assert (machine.workdir / "lib/src/b.txt").exists() and not (machine.workdir / "lib/stray").exists()
    assert (machine.workdir / "lib/lib/README").read_text() == "hello\n"

    await machine.build(machine.host.commit(machine.host.first, {"lib/README": "plain\n"}))
    assert [path.name for path in (machine.workdir / "lib").iterdir()] == ["README"]
    server.failing = 503
    machine.host.set_main(with_submodule(machine.host, "../lib.git", first))
    await machine.check_out(await offline_supply(machine, server))
    assert (machine.workdir / "lib/lib/model.bin").read_bytes() == MODEL
    server.failing = None
    await machine.build(
        with_submodule(machine.host, "../lib.git", first, machine.host.main, "\tupdate = none\n")
    )
    assert not list((machine.workdir / "lib").iterdir())


@pytest.mark.parametrize("filled", [False, True])
async def test_a_moved_submodule_is_in_the_diff_though_it_is_ignored(machine, server, tmp_path, filled):
    await machine.network.elect(Checkout(submodules=filled), url=server.origin)
    host, lib, ignored = machine.host, Host(tmp_path / "lib.git"), "\tignore = all\n"
    host.set_main(main := with_submodule(host, "../lib.git", lib.first, more=ignored))
    await machine.build(with_submodule(host, "../lib.git", lib.change("a"), main, ignored))
    assert machine.git("diff", "--name-only", "origin/main...HEAD") == "lib"


async def test_a_submodules_damaged_cache_heals(machine, server, tmp_path):
    commit = with_submodule(machine.host, "../lib.git", Host(tmp_path / "lib.git").first)
    await machine.build(commit)
    damage(next(machine.cache.git_dir.glob("sources/*/objects/pack/*.pack")))
    (machine.workdir / "lib/README").unlink()
    await machine.build(commit)
    assert (machine.workdir / "lib/README").read_text() == "hello\n"


async def test_a_submodule_has_history_when_the_build_has(machine, server, tmp_path):
    await machine.network.elect(Checkout(history=True), url=server.origin)
    lib = Host(tmp_path / "lib.git")
    lib.git("tag", "v1", "main")
    await machine.build(with_submodule(machine.host, "../lib.git", lib.change("a")))
    assert run_git(machine.workdir / "lib", "describe", "--tags").startswith("v1-1-g")


async def test_a_submodule_that_does_not_exist_is_the_trees_fault(machine, server, stranger, tmp_path):
    lib, stranger.logins = Host(tmp_path / "lib.git"), {"someone:else"}
    await machine.build(with_submodule(machine.host, "../lib.git", lib.first))
    for url, commit in (
        ("../lib.git", "1" * 40),
        ("../lib.git", lib.tree(lib.first)),
        ("../typo.git", lib.first),
        (f"{stranger.url}/lib.git", lib.first),
        ("../" + "x" * 9000, lib.first),
    ):
        with pytest.raises(Unbuildable, match="submodule 'lib'"):
            await machine.build(with_submodule(machine.host, url, commit))


async def test_both_can_be_left_out(machine):
    await machine.network.elect(Checkout(lfs=False, submodules=False))
    commit = with_submodule(
        machine.host, "../none.git", "1" * 40, with_lfs(machine.host, {"a.bin": pointer(MODEL)})
    )
    await machine.build(commit)
    (machine.workdir / "lib/fetched-by-the-job").touch()
    await machine.build(commit)
    assert (machine.workdir / "a.bin").read_text() == pointer(MODEL)
    assert not list((machine.workdir / "lib").iterdir())


async def test_the_operators_login_is_used_in_place_of_the_origins(machine, server, stranger, tmp_path):
    stranger.logins = {"other:p@ss#"}
    lines = (server.url.replace("://", "://reader:read@"), stranger.url.replace("://", "://other:p%40ss%23@"))
    (tmp_path / "git-credentials").write_text("\n".join(lines))
    lib = Host(tmp_path / "lib.git")
    inside = with_lfs(lib, {"a.bin": stranger.upload("lib.git", b"a")})
    outside = with_lfs(machine.host, {"b.bin": server.upload("origin.git", b"b")})
    supply = await machine.supply(with_submodule(machine.host, f"{stranger.url}/lib.git", inside, outside))
    server.shown.clear()
    await machine.check_out(supply)
    assert (server.shown, stranger.shown) == ({"reader:read"}, stranger.logins)
    assert (machine.workdir / "lib/a.bin").read_bytes() == b"a"


async def test_no_secret_goes_to_a_host_that_a_change_names(machine, server, stranger, tmp_path, monkeypatch):
    (home := tmp_path / "home").mkdir()
    helper = "!echo username=account; echo password=helper #"
    (home / ".gitconfig").write_text(
        f'[credential]\nhelper = "{helper}"\n[http]\nextraHeader = X-Secret: header\n'
    )
    (home / ".netrc").write_text("default login account password netrc\n")
    monkeypatch.setenv("HOME", str(home))
    host, lib = machine.host, Host(tmp_path / "lib.git")
    stranger.logins = {"nobody:knows"}
    address = stranger.url.removeprefix("http://")
    for commit in (
        with_submodule(host, f"{stranger.url}/lib.git", lib.first),
        with_submodule(host, f"../../{address}/lib.git", lib.first),
        with_lfs(
            host, {"a.bin": pointer(MODEL), ".lfsconfig": f"[lfs]\nurl = {stranger.url}/lib.git/info/lfs\n"}
        ),
    ):
        stranger.requests = 0
        with pytest.raises(Unbuildable, match="refuses access"):
            await machine.build(commit)
        assert stranger.requests

    # Nor to the storage that the origin's LFS server links to.
    stranger.logins, server.storage_url, stranger.objects = set(), stranger.url, server.objects
    await machine.build(with_lfs(host, {"a.bin": server.upload("origin.git", MODEL)}))
    assert stranger.downloads and not stranger.shown


async def test_an_origin_over_ssh(machine, stranger, tmp_path, monkeypatch):
    """The stand-in for ssh runs the command here."""
    ssh, authenticate = tmp_path / "bin/ssh", tmp_path / "bin/git-lfs-authenticate"
    ssh.parent.mkdir()
    ssh.write_text(
        f'#!/bin/sh\nfor last; do :; done; cd {tmp_path}; PATH=$PWD/bin:$PATH exec sh -c "$last"\n'
    )
    link = f'{{"href": "{stranger.url}/%s/info/lfs", "header": {{"X-Secret": "from ssh"}}}}'
    authenticate.write_text(f"#!/bin/sh\nprintf '{link}' $1\n")
    for script in (ssh, authenticate):
        script.chmod(0o755)
    monkeypatch.setenv("GIT_SSH_COMMAND", str(ssh))
    (tmp_path / "git-credentials").write_text("git@localhost:lib.git")
    await machine.network.elect(url="git@localhost:origin.git")
    lfs = with_lfs(machine.host, {"a.bin": stranger.upload("origin.git", b"a")})
    await machine.build(with_submodule(machine.host, "../lib.git", Host(tmp_path / "lib.git").first, lfs))
    assert [(machine.workdir / name).read_text() for name in ("a.bin", "lib/README")] == ["a", "hello\n"]
    assert stranger.shown == {"from ssh"}


@pytest.mark.parametrize(
    "answer", ["exit 127", "echo git-lfs-authenticate: not found >&2; exit 1", "echo {}"]
)
async def test_an_ssh_host_that_names_no_lfs_server_is_asked_on_the_web(
    machine, stranger, tmp_path, monkeypatch, answer
):
    script = (
        f'for last; do :; done; cd {tmp_path}; case $last in git-lfs*) {answer};; *) sh -c "$last";; esac'
    )
    (tmp_path / "ssh").write_text(script)
    monkeypatch.setenv("GIT_SSH_COMMAND", f"sh {tmp_path / 'ssh'}")
    stranger.logins = {"reader:read"}
    (tmp_path / "git-credentials").write_text(stranger.url.replace("://", "://reader:read@"))
    await machine.network.elect(url="git@127.0.0.1:origin.git")
    await machine.build(with_lfs(machine.host, {"a.bin": stranger.upload("origin.git", b"a")}))
    assert (machine.workdir / "a.bin").read_text() == "a"


async def test_a_download_link_with_headers_but_no_login_gets_the_usual_one(machine, server):
    server.link_headers = {"X-Secret": "for the link"}
    await machine.build(with_lfs(machine.host, {"a.bin": server.upload("origin.git", b"a")}))
    assert (machine.workdir / "a.bin").read_text() == "a" and "for the link" in server.shown


async def test_a_local_origin_with_a_submodule_beside_it(machine, tmp_path):
    oid = hashlib.sha256(MODEL).hexdigest()
    (stored := machine.host.path / "lfs/objects" / oid[:2] / oid[2:4]).mkdir(parents=True)
    (stored / oid).write_bytes(MODEL)
    lib, lfs = Host(tmp_path / "lib.git"), with_lfs(machine.host, {"a.bin": pointer(MODEL)})
    for url in ("../lib.git", "../lib", str(lib.path), lib.path.as_uri()):
        await machine.build(with_submodule(machine.host, url, lib.first, lfs))
        assert (machine.workdir / "lib/README").exists() and (machine.workdir / "a.bin").read_bytes() == MODEL


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a repository to another account")
async def test_a_local_repository_of_another_account_is_read_if_git_is_told_to(
    machine, tmp_path, monkeypatch
):
    lib = Host(tmp_path / "lib.git")
    os.chown(lib.path, 65534, -1)
    (tmp_path / "gitconfig").write_text(f"[safe]\ndirectory = {lib.path}\n")
    monkeypatch.setenv("GIT_CONFIG_GLOBAL", str(tmp_path / "gitconfig"))
    await machine.build(with_submodule(machine.host, "../lib.git", lib.first))
    assert (machine.workdir / "lib/README").exists()


async def test_a_change_can_not_bring_in_the_gates_own_files(machine, tmp_path):
    host, mirror = machine.host, machine.network.leader.mirror.maintenance.fetched
    declare_private([machine.network.leader.folder])
    (tmp_path / "link.git").symlink_to(mirror)
    (tmp_path / "gitfile").mkdir()
    (tmp_path / "gitfile/.git").write_text(f"gitdir: {mirror}\n")
    (Host(tmp_path / "borrower.git").path / "objects/info/alternates").write_text(f"{mirror}/objects\n")
    urls = (
        mirror,
        mirror.as_uri(),
        f"../{mirror.relative_to(tmp_path)}",
        "../link",
        "../gitfile",
        "../borrower.git",
    )
    for url in (
        *urls,
        "/",
        "origin.git",
        f"ext::touch {tmp_path}/ran",
    ):
        with pytest.raises(Unbuildable, match=r"the gate does not|not a valid URL"):
            await machine.build(with_submodule(host, str(url), host.first))
        with pytest.raises(Unbuildable, match=r"the gate does not|not a valid URL"):
            await machine.build(
                with_lfs(host, {"a.bin": pointer(b"a"), ".lfsconfig": f"[lfs]\nurl = {url}\n"})
            )
    assert not (tmp_path / "ran").exists()


async def test_a_remote_origin_reads_local_submodules_only_where_the_operator_says(machine, server, tmp_path):
    lib = Host(tmp_path / "lib.git")
    commit = with_submodule(machine.host, str(lib.path), lib.first)
    with pytest.raises(Unbuildable, match="local_folders"):
        await machine.build(commit)
    await machine.network.elect(Checkout(local_folders=(str(lib.path),)), url=server.origin)
    await machine.build(commit)
    assert (machine.workdir / "lib/README").exists()


async def test_an_empty_lfs_file_needs_no_server(machine, server):
    await machine.build(with_lfs(machine.host, {"a.bin": pointer(b"")}))
    assert (machine.workdir / "a.bin").read_bytes() == b""


async def test_a_lockable_lfs_file_is_read_only(machine, server):
    files = {name: server.upload("origin.git", name.encode()) for name in ("a.bin", "locked/b.bin")}
    commit = with_lfs(machine.host, files | {"locked/.gitattributes": "*.bin lockable\n"})
    for _ in range(2):
        await machine.build(commit)
        assert [bool((machine.workdir / name).stat().st_mode & 0o222) for name in files] == [True, False]
        assert machine.git("status", "--porcelain") == ""


async def test_a_submodules_later_tag_reaches_a_machine_that_has_its_commit(machine, tmp_path):
    lib = Host(tmp_path / "lib.git")
    await machine.network.elect(Checkout(history=True))
    commit = with_submodule(machine.host, "../lib.git", lib.first)
    await machine.build(commit)
    lib.git("tag", "v1", lib.first)
    await machine.build(commit)
    assert machine.git("-C", "lib", "tag") == "v1"


async def test_a_pointer_that_no_disk_could_hold_is_the_trees_fault(machine, server):
    server.upload("origin.git", b"a")
    with pytest.raises(Unbuildable, match="more than the whole disk"):
        await machine.build(with_lfs(machine.host, {"a.bin": pointer(b"a", 10**17)}))
