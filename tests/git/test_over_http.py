"""The origin server, and what only a network can do to a push."""

import asyncio
import base64
import contextlib
import os

import aiohttp
import psutil
import pytest
from aiohttp import web

from tests.git.rig import approval
from tollgate.audit.evidence import copy_origin
from tollgate.base.config import Repo, Security
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.origin import OriginDown, PushRefused
from tollgate.local.git_server import _Server, serve_origin
from tollgate.local.ports import reserve_ports, reserve_url
from tollgate.runtime.net import serve


@contextlib.asynccontextmanager
async def serving(host):
    port = reserve_ports()
    server = asyncio.create_task(serve_origin(host.path, f"http://127.0.0.1:{port}", Security()))
    while not server.done():
        with contextlib.suppress(OSError):
            (await asyncio.open_connection("127.0.0.1", port))[1].close()
            break
        await asyncio.sleep(0.01)
    try:
        yield f"http://127.0.0.1:{port}/repo.git"
    finally:
        server.cancel()
        await asyncio.wait([server])


@pytest.fixture
async def url(host):
    async with serving(host) as url:
        yield url


async def test_large_requests_and_unknown_commits_over_http(host, leaders, url):
    leader = await leaders.next(url=url)
    await leader.host_check.check()
    commits = [host.change(f"c{number}") for number in range(30)]
    main = await leader.origin.read_main()
    *found, unknown = await leader.mirror.inspect([*commits, "1" * 40], main)
    assert [each.commit for each in found] == commits and "not on the origin" in str(unknown)
    # Git sends a push of over 1 MiB in chunks.
    await leader.origin.pin(1, 1, [approval(commit, title=os.urandom(50_000).hex()) for commit in commits])
    assert len(host.pins()) == 30


async def test_a_hosts_refusal_comes_with_its_message(host, leaders, url):
    leader = await leaders.next(url=url)
    host.hook("pre-receive", "echo Frozen for the release; exit 1")
    with pytest.raises(PushRefused, match="Frozen for the release"):
        await leader.land(host.change("a"))


@pytest.mark.parametrize("served", [True, False])
async def test_the_fence_tells_of_a_push_whose_reply_was_dropped(host, leaders, url, served):
    leader = await leaders.next(**({"url": url} if served else {}))
    main = await leader.origin.read_main()
    steps = await leader.steps(main, approval(host.change("a")))
    hook = host.hook("reference-transaction", '[ "$1" != committed ] || kill -9 $PPID')
    with pytest.raises(OriginDown):
        await leader.origin.land(leader.mark, "one", main.commit, steps)
    hook.unlink()

    fence = await leader.origin.move_fence(leader.mark)
    assert (fence.landing, fence.commits) == ("one", (host.main,))
    assert (await leader.origin.land(leader.mark, "one", main.commit, steps))[0] == fence.commits


@contextlib.asynccontextmanager
async def serving_to(host, accounts):
    """Yields the URL, and the command lines of this process's children as they were at each request."""
    command_lines = []

    @web.middleware
    async def sign_in(request, handler):
        for child in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error, FileNotFoundError):
                command_lines.append(" ".join(child.cmdline()))
        if base64.b64decode(request.headers.get("Authorization", "").removeprefix("Basic ")) not in accounts:
            raise web.HTTPUnauthorized(headers={"WWW-Authenticate": 'Basic realm="origin"'})
        return await handler(request)

    server, app, url = _Server(host.path), web.Application(middlewares=[sign_in]), reserve_url()
    app.add_routes([web.get("/info/refs", server.advertise), web.post("/{service}", server.exchange)])
    async with serve(app, url, Security()):
        yield url, command_lines


@pytest.mark.parametrize(
    ("in_url", "account"), [("gate:s3cret%20$%40%2F%25s", b"gate:s3cret $@/%s"), ("s3cret", b"s3cret:")]
)
async def test_a_password_reaches_the_host_and_no_command_line(host, leaders, tmp_path, in_url, account):
    async with serving_to(host, [account]) as (url, command_lines):
        signed = url.replace("://", f"://{in_url}@")
        leader = await leaders.next(url=signed)
        assert (await leader.land(host.change("a"))).commit == host.main
        copy = await asyncio.to_thread(copy_origin, signed, tmp_path / "audit")
        with pytest.raises(OriginDown, match="Authentication failed"):
            await leaders.next(url=url.replace("://", "://gate:wrong@"))
    assert copy.line("rev-parse", "main") == host.main
    assert any("remote-http" in line for line in command_lines)
    assert not [line for line in (*command_lines, (copy.folder / "config").read_text()) if "s3cret" in line]


@pytest.mark.parametrize("written", ["as it is", "with the user", "through insteadOf"])
@pytest.mark.parametrize("scope", ["", ' "{url}/"'])
async def test_a_refused_login_stays_in_the_accounts_store(
    host, leaders, tmp_path, monkeypatch, written, scope
):
    accounts, store, settings = [b"gate:s3cret"], tmp_path / "logins", tmp_path / "settings"
    monkeypatch.setenv("GIT_CONFIG_GLOBAL", str(settings))
    async with serving_to(host, accounts) as (url, _):
        store.write_text(url.replace("://", "://gate:s3cret@") + "\n")
        settings.write_text(
            f"[credential{scope.format(url=url)}]\nhelper = store --file={store}\n"
            f'[url "{url}"]\ninsteadOf = shop:\n'
        )
        given = {
            "as it is": url,
            "with the user": url.replace("://", "://gate@"),
            "through insteadOf": "shop:",
        }
        leader = await leaders.next(url=given[written])
        accounts[:] = [b"gate:for-a-while"]
        with pytest.raises(OriginDown, match="Authentication failed"):
            await leader.origin.read_main()
        with pytest.raises(TollgateError, match="Authentication failed"):
            await asyncio.to_thread(copy_origin, given[written], tmp_path / "audit")
        accounts[:] = [b"gate:s3cret"]
        assert (await leader.land(host.change("a"))).commit == host.main


async def test_each_command_signs_in_with_the_providers_token_of_that_moment(host, tmp_path):
    accounts = [b"app:first"]

    async def credentials():
        if not accounts:
            raise Unavailable("the App was uninstalled")
        return tuple(accounts[0].decode().split(":"))

    async with serving_to(host, accounts) as (url, _):
        mirror = Mirror(tmp_path / "mirror", Repo(url=url), credentials)
        await mirror.open()
        await mirror.refresh()
        accounts[0] = b"app:second"
        assert (await mirror.refresh()).commit == host.main
        accounts.clear()
        with pytest.raises(OriginDown, match="the App was uninstalled"):
            await mirror.refresh()
        await mirror.close()


async def test_a_silent_origin_is_given_up_on(leaders):
    accepted = []
    port = reserve_ports()
    async with await asyncio.start_server(lambda _, writer: accepted.append(writer), "127.0.0.1", port):
        leader = await leaders.standby(url=f"http://127.0.0.1:{port}", timeout_seconds=0.3)
        with pytest.raises(OriginDown, match="no answer"):
            await leader.origin.read_main()
        for writer in accepted:
            writer.close()


async def test_the_server_clears_locks_that_a_power_loss_left(host, leaders):
    (host.path / "refs/heads/main.lock").touch()
    (host.path / "packed-refs.new").touch()
    (host.path / "reftable").mkdir(exist_ok=True)
    (host.path / "reftable/tables.list.lock").touch()
    async with serving(host) as url:
        main = await (await leaders.next(url=url)).land(host.change("a"))
    assert host.main == main.commit and not list(host.path.rglob("*.lock"))
    assert not (host.path / "packed-refs.new").exists()


async def test_the_server_refuses_a_folder_that_is_no_repository(tmp_path):
    with pytest.raises(TollgateError, match="not a bare git repository"):
        await serve_origin(tmp_path, f"http://127.0.0.1:{reserve_ports()}", Security())


async def test_the_server_lists_proposed_changes_for_a_fetch_and_not_for_a_push(host, url):
    host.git("update-ref", "refs/changes/1", host.change("a"))
    async with aiohttp.ClientSession() as session:
        for service, listed in (("git-upload-pack", True), ("git-receive-pack", False)):
            async with session.get(f"{url}/info/refs", params={"service": service}) as response:
                refs = await response.read()
            assert b"refs/heads/main" in refs and (b"refs/changes/1" in refs) == listed
