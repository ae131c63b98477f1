"""When trouble with another server becomes a change's fault. The leader's clock is the test's."""

import asyncio
import socketserver
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from yarl import URL

from tests.git.rig import Host
from tests.pool.rig import until
from tests.worker.content_server import pointer
from tests.worker.sources import offline_supply, with_lfs, with_submodule
from tollgate.packs.faults import ServerFault, Unbuildable
from tollgate.packs.publish import blame
from tollgate.packs.publish.addresses import Address
from tollgate.packs.publish.clone import Clone
from tollgate.runtime.tokens import Tokens

NEVER = None
KINDS = ["lfs", "submodule"]


@pytest.fixture(autouse=True)
def clock(no_retries, monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(blame, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(blame, "LONGEST_GAP_SECONDS", 60)
    return clock


async def blamed_after(machine, supply, clock):
    """The minutes until the tree is blamed, with one try a minute."""
    for minute in range(12):
        with pytest.raises((ServerFault, Unbuildable)) as raised:
            await machine.check_out(supply)
        if raised.type is Unbuildable:
            return minute
        clock.now += 60
    return NEVER


def naming(kind, machine, server, name="lib", parent=None):
    """A commit that needs the repository `name` on `server`, which has what it needs."""
    if kind == "submodule":
        lib = Host(server.folder / f"{name}.git")
        return with_submodule(machine.host, f"{server.url}/{name}.git", lib.change(name), parent)
    lfsconfig = f"[lfs]\nurl = {server.url}/{name}.git/info/lfs\n"
    files = {"a.bin": server.upload(f"{name}.git", name.encode()), ".lfsconfig": lfsconfig}
    return with_lfs(machine.host, files, parent)


@pytest.mark.parametrize(("status", "minutes"), [(403, 1), (404, 1), (400, 1), (429, 10), (503, 10)])
@pytest.mark.parametrize("kind", KINDS)
async def test_a_host_that_only_the_change_names_is_its_fault_in_the_end(
    machine, stranger, clock, kind, status, minutes
):
    supply = await machine.supply(naming(kind, machine, stranger))
    stranger.failing = status
    assert await blamed_after(machine, supply, clock) == minutes
    stranger.failing = None
    await machine.check_out(supply)


async def test_a_git_server_that_answers_every_fetch_with_an_error_refuses(machine, clock):
    class Refusing(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.recv(4096)
            self.request.sendall(b"0010ERR go away\n")

    with socketserver.TCPServer(("127.0.0.1", 0), Refusing) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        url = f"git://127.0.0.1:{server.server_address[1]}/lib.git"
        supply = await machine.supply(with_submodule(machine.host, url, "1" * 40))
        assert await blamed_after(machine, supply, clock) == 1
        server.shutdown()


@pytest.mark.parametrize("status", [403, 404, 503])
@pytest.mark.parametrize("kind", KINDS)
async def test_the_origins_host_blames_nobody(machine, server, clock, kind, status):
    server.failing = status
    supply = await offline_supply(machine, server, naming(kind, machine, server))
    assert await blamed_after(machine, supply, clock) is NEVER


@pytest.mark.parametrize("status", [404, 503])
@pytest.mark.parametrize("needed_for", [*KINDS, "a nested submodule"])
async def test_a_host_that_main_needs_blames_nobody(machine, stranger, tmp_path, clock, needed_for, status):
    if needed_for in KINDS:
        main = naming(needed_for, machine, stranger, "old")
    else:
        outer = Host(tmp_path / "outer.git")
        nesting = with_submodule(outer, f"{stranger.url}/old.git", Host(tmp_path / "old.git").first)
        main = with_submodule(machine.host, "../outer.git", nesting)
    machine.host.set_main(main)
    await machine.build()
    supply = await machine.supply(naming("submodule", machine, stranger, parent=main))
    stranger.failing = status
    assert await blamed_after(machine, supply, clock) is NEVER


@pytest.mark.parametrize("kind", KINDS)
async def test_a_repository_that_a_working_host_lacks_is_the_changes_fault(machine, server, clock, kind):
    supply = await machine.supply(naming(kind, machine, server))
    server.failing, server.troubled = 404, "/lib.git/"
    assert await blamed_after(machine, supply, clock) == 1


async def test_a_repository_that_main_needs_is_never_the_changes_fault(machine, server, tmp_path, clock):
    lib = Host(tmp_path / "lib.git")
    machine.host.set_main(main := with_submodule(machine.host, "../lib.git", lib.first))
    await machine.build()
    supply = await machine.supply(with_submodule(machine.host, "../lib.git", lib.change("a"), main))
    server.failing, server.troubled = 404, "/lib.git/"
    assert await blamed_after(machine, supply, clock) is NEVER


@pytest.mark.parametrize("status", [404, 405])
@pytest.mark.parametrize(("main_has", "minutes"), [("nothing", 1), ("attributes", 1), ("a file", NEVER)])
async def test_an_origin_with_no_lfs_server_is_the_changes_fault_unless_main_needs_one(
    machine, server, clock, status, main_has, minutes
):
    host = machine.host
    if main_has != "nothing":
        files = {"old.bin": server.upload("origin.git", b"old")} if main_has == "a file" else {}
        host.set_main(with_lfs(host, files))
    supply = await machine.supply(with_lfs(host, {"a.bin": pointer(b"a")}, host.main))
    server.failing, server.troubled = status, "/info/lfs/"
    assert await blamed_after(machine, supply, clock) == minutes


@pytest.mark.parametrize("status", [401, 403, 404])
async def test_a_wrong_login_of_the_operators_blames_nobody(machine, server, tmp_path, clock, status):
    (tmp_path / "git-credentials").write_text(server.url.replace("://", "://reader:expired@"))
    server.denial = status
    supply = await machine.supply(with_lfs(machine.host, {"a.bin": server.upload("origin.git", b"a")}))
    assert await blamed_after(machine, supply, clock) is NEVER


async def test_a_listed_host_that_refuses_gets_as_long_as_an_outage(machine, stranger, tmp_path, clock):
    (tmp_path / "git-credentials").write_text(stranger.url.replace("://", "://reader:expired@"))
    stranger.logins, stranger.denial = {"reader:new"}, 404
    supply = await machine.supply(naming("lfs", machine, stranger))
    assert await blamed_after(machine, supply, clock) == 10


@pytest.mark.parametrize("status", [401, 403])
@pytest.mark.parametrize("kind", KINDS)
async def test_an_expired_login_for_a_listed_host_is_an_outage(
    machine, stranger, tmp_path, clock, kind, status
):
    (tmp_path / "git-credentials").write_text(stranger.url.replace("://", "://reader:expired@"))
    stranger.logins, stranger.denial = {"reader:new"}, status
    supply = await machine.supply(naming(kind, machine, stranger))
    assert await blamed_after(machine, supply, clock) is NEVER
    assert "refuses access" in machine.network.publisher.supplier.blame.outage
    (tmp_path / "git-credentials").write_text(stranger.url.replace("://", "://reader:new@"))
    await machine.check_out(supply)


@pytest.mark.parametrize("lines", ["", "SITE", "SITE/other.git", "SITE/li", "SITE/lib.git/inner"])
@pytest.mark.parametrize("kind", KINDS)
async def test_a_change_can_not_borrow_a_login_until_its_repository_is_listed(
    machine, server, tmp_path, clock, kind, lines
):
    logins = tmp_path / "git-credentials"
    logins.write_text(lines.replace("SITE", server.url.replace("://", "://reader:read@")))
    supply = await machine.supply(naming(kind, machine, server))
    assert await blamed_after(machine, supply, clock) == 1
    with pytest.raises(Unbuildable, match=f"add the line {server.url}/lib.git to git-credentials"):
        await machine.check_out(supply)
    assert not [path for path in server.signed_in if "lib.git" in path]
    logins.write_text(f"{logins.read_text()}\n{server.url}/lib.git\n")
    await machine.check_out(supply)


@pytest.mark.parametrize("kind", KINDS)
async def test_a_login_serves_what_main_names_on_its_host_and_no_more(
    machine, stranger, tmp_path, clock, kind
):
    (tmp_path / "git-credentials").write_text(stranger.url.replace("://", "://reader:read@"))
    stranger.logins = {"reader:read"}
    machine.host.set_main(main := naming(kind, machine, stranger, "old"))
    await machine.build()
    supply = await machine.supply(naming(kind, machine, stranger, parent=main))
    assert await blamed_after(machine, supply, clock) == 1
    assert not [path for path in stranger.signed_in if "lib.git" in path]


@pytest.mark.parametrize(
    "path", ["listed/../lib.git", "listed/%2e%2e/lib.git", "listed/..%2flib.git", "listed/%252e%252e/lib.git"]
)
async def test_no_path_leads_out_of_a_listed_folder(machine, server, tmp_path, path):
    (tmp_path / "git-credentials").write_text(f"{server.url}/listed\n")
    with pytest.raises(ServerFault):
        await machine.build(with_submodule(machine.host, f"{server.url}/{path}", "1" * 40))
    assert not [each for each in server.signed_in if "lib.git" in each]


async def test_nor_does_a_strangers_redirect_borrow_a_login(machine, server, stranger, tmp_path):
    (tmp_path / "git-credentials").unlink()
    server.upload("lib.git", b"lib")
    stranger.redirect = 307, f"{server.url}/lib.git"
    with pytest.raises(ServerFault):
        await machine.build(naming("lfs", machine, stranger))
    assert not [path for path in server.signed_in if "lib.git" in path]


@pytest.mark.parametrize(("main_has", "minutes"), [("nothing", 10), ("a file", NEVER)])
async def test_a_first_lfs_file_does_not_wait_for_ever_for_a_server(
    machine, server, clock, main_has, minutes
):
    host = machine.host
    if main_has == "a file":
        host.set_main(with_lfs(host, {"old.bin": server.upload("origin.git", b"old")}))
    supply = await machine.supply(with_lfs(host, {"a.bin": pointer(b"a")}, host.main))
    server.failing, server.troubled = 503, "/info/lfs/"
    assert await blamed_after(machine, supply, clock) == minutes


@pytest.mark.parametrize("main_needs_it", [False, True])
async def test_an_answer_that_never_ends_is_cut_short_unless_main_needs_it(
    tmp_path, monkeypatch, main_needs_it
):
    monkeypatch.setattr(blame, "STRANGERS_ANSWER_SECONDS", 0.01)
    address = Address("http://127.0.0.1:1/lib.git", URL("http://127.0.0.1:1/lib.git"), trusted=False)
    need = blame.NeededServer(address, "lfs", AsyncMock())
    judge = blame.Blame(Tokens(tmp_path), main_needs := AsyncMock(return_value=[need] * main_needs_it))

    async def fetch():
        async with judge.asking(need):
            await until(lambda: main_needs.await_count > 3)

    if main_needs_it:
        await fetch()
        return
    for _ in range(2):
        with pytest.raises(Unbuildable, match="still answering"):
            await fetch()
    assert main_needs.await_count == 1


async def test_a_missing_lfs_object_is_the_changes_fault_after_a_minute(machine, server, clock):
    supply = await machine.supply(with_lfs(machine.host, {"a.bin": pointer(b"never pushed")}))
    assert await blamed_after(machine, supply, clock) == 1


async def test_short_troubles_do_not_add_up(machine, stranger, clock, monkeypatch):
    monkeypatch.setattr(blame, "LONGEST_GAP_SECONDS", 20)
    supply = await machine.supply(naming("submodule", machine, stranger))
    for _ in range(3):
        stranger.failing = 404
        for seconds in (8, 3600, 8):
            with pytest.raises(ServerFault):
                await machine.check_out(supply)
            clock.now += seconds
        stranger.failing = None
        await machine.check_out(supply)


async def test_a_silent_host_is_waited_for_ten_times_and_not_once_it_answers(clock, tmp_path, monkeypatch):
    monkeypatch.setattr(blame, "PROBE_SECONDS", 0.01)
    answers = asyncio.Event()
    address = Address("http://127.0.0.1:1/lib.git", URL("http://127.0.0.1:1/lib.git"), trusted=False)
    judge = blame.Blame(Tokens(tmp_path), AsyncMock(return_value=[]))

    async def fetch():
        async with judge.asking(blame.NeededServer(address, "git", answers.wait)):
            if not answers.is_set():
                clock.now += 60
                raise blame.Down("no answer in 60 s")

    for raised in [blame.Down] * 9 + [Unbuildable] * 4:
        with pytest.raises(raised, match="no answer"):
            await fetch()
    assert clock.now == 600
    answers.set()
    await fetch()


async def test_a_malformed_login_is_named_and_blames_nobody(machine, stranger, tmp_path, clock, capsys):
    (tmp_path / "git-credentials").write_text(stranger.url.replace("://", "://ci:made-up#2027@"))
    stranger.logins = {"ci:made-up#2027"}
    supply = await machine.supply(naming("lfs", machine, stranger))
    assert await blamed_after(machine, supply, clock) is NEVER
    with pytest.raises(ServerFault, match="line 1 of git-credentials is malformed") as raised:
        await machine.check_out(supply)
    assert "made-up" not in f"{raised.value} {capsys.readouterr()}"


@pytest.mark.parametrize("password", ["made-up#2027", "made-up?x", "made up@2027"])
async def test_the_origins_password_may_hold_what_a_url_may_not(machine, server, password):
    server.logins = {f"gate:{password}"}
    await machine.network.elect(url=f"{server.url}/origin.git".replace("://", f"://gate:{password}@"))
    await machine.build(with_lfs(machine.host, {"a.bin": server.upload("origin.git", b"a")}))
    assert (machine.workdir / "a.bin").read_text() == "a"


async def test_a_host_that_repeats_the_password_is_not_quoted(machine, server, tmp_path):
    (tmp_path / "git-credentials").write_text(server.url.replace("://", "://reader:made-up@") + "/*")
    server.denial = 400
    with pytest.raises(ServerFault, match=r"reader:\*\*\* may not read"):
        await machine.build(naming("submodule", machine, server))


@pytest.mark.parametrize("status", [401, 403, 500, 503])
@pytest.mark.parametrize("kind", KINDS)
async def test_only_trouble_on_a_host_of_mains_is_an_outage(machine, server, stranger, clock, kind, status):
    seen = machine.network.publisher.supplier.blame
    for host in (stranger, server):
        supply = await machine.supply(naming(kind, machine, host, f"lib{host.server_port}"))
        host.failing, host.troubled = status, "lib"
        for _ in range(2):
            assert seen.outage is None
            clock.now += 10
            with pytest.raises(ServerFault):
                await machine.check_out(supply)
    assert server.url in seen.outage
    server.failing = None
    await machine.check_out(supply)
    assert seen.outage is None


async def test_a_host_that_confirms_a_commit_and_never_delivers_it_is_at_fault(
    machine, stranger, clock, monkeypatch
):
    supply = await machine.supply(naming("submodule", machine, stranger))
    monkeypatch.setattr(Clone, "confirm", AsyncMock())
    stranger.failing = 503
    assert await blamed_after(machine, supply, clock) == 10


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("line", ["SITE", "SITE/*", "SITE/lib.git"])
async def test_a_gate_with_its_own_list_borrows_no_login_that_is_there_for_another(
    machine, stranger, tmp_path, clock, kind, line
):
    site = stranger.url.replace("://", "://reader:read@")
    (tmp_path / "git-credentials").write_text(line.replace("SITE", site))
    stranger.logins = {"reader:read"}
    change = naming(kind, machine, stranger)
    await machine.network.elect(may_read=(f"{stranger.url}/other.git",))
    supply = await machine.supply(change)
    assert await blamed_after(machine, supply, clock) == 1
    with pytest.raises(Unbuildable, match=f"{stranger.url}/lib.git to this gate's may_read"):
        await machine.check_out(supply)
    assert not stranger.signed_in
    await machine.network.elect(may_read=(f"{stranger.url}/lib.git",))
    await machine.build(change)


async def test_nor_does_it_read_a_neighbour_of_its_local_origin_until_main_names_that(machine, tmp_path):
    lib = Host(tmp_path / "lib.git")
    await machine.network.elect(may_read=())
    with pytest.raises(Unbuildable, match="local_folders"):
        await machine.build(main := with_submodule(machine.host, "../lib.git", lib.first))
    machine.host.set_main(main)
    await machine.network.elect(may_read=())
    await machine.build(with_submodule(machine.host, str(lib.path), lib.first, parent=main))
    assert (machine.workdir / "lib/README").exists()


async def test_an_lfs_address_on_main_opens_no_submodule(machine, server, tmp_path, clock):
    (tmp_path / "git-credentials").unlink()
    host = machine.host
    host.set_main(host.commit(host.first, {".lfsconfig": f"[lfs]\nurl = {server.url}/lib.git/info/lfs\n"}))
    supply = await machine.supply(naming("submodule", machine, server, parent=host.main))
    assert await blamed_after(machine, supply, clock) == 1
    assert not [path for path in server.signed_in if "lib.git" in path]
