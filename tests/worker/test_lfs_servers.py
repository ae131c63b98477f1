"""LFS content is got wherever git-lfs would get it: past redirects, with git's settings and extensions."""

import gzip
import hashlib
import ssl
import subprocess

import pytest

from tests.git.rig import Host
from tests.worker.content_server import content_server, pointer
from tests.worker.sources import with_lfs, with_submodule
from tollgate.packs.faults import ServerFault, Unbuildable
from tollgate.packs.publish import blame

pytestmark = pytest.mark.usefixtures("no_retries")


@pytest.fixture
def gitconfig(tmp_path, monkeypatch):
    monkeypatch.setenv("GIT_CONFIG_GLOBAL", str(path := tmp_path / "gitconfig"))
    monkeypatch.setenv("HOME", str(tmp_path))
    for name in ("GIT_SSL_CAINFO", "GIT_SSL_NO_VERIFY"):
        monkeypatch.delenv(name, raising=False)
    path.touch()
    return path


@pytest.fixture
def tls(tmp_path):
    """Its certificate, `ca.pem`, is its own CA."""
    request = "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out ca.pem -subj /CN=test"
    names = "-addext subjectAltName=IP:127.0.0.1"
    subprocess.run(f"{request} {names}".split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tmp_path / "ca.pem", tmp_path / "key.pem")
    return context


def served_by(server, machine, parent=None):
    lfsconfig = f"[lfs]\nurl = {server.url}/origin.git/info/lfs\n"
    return with_lfs(
        machine.host, {"a.bin": server.upload("origin.git", b"a"), ".lfsconfig": lfsconfig}, parent
    )


async def content_of(machine, commit):
    await machine.build(commit)
    return (machine.workdir / "a.bin").read_bytes()


@pytest.mark.parametrize("status", [301, 302, 303, 307, 308])
async def test_a_redirect_of_the_batch_request_is_followed(machine, server, status):
    server.redirect, server.troubled = (status, "/renamed.git"), "origin.git/info/lfs"
    assert (
        await content_of(machine, with_lfs(machine.host, {"a.bin": server.upload("renamed.git", b"a")}))
        == b"a"
    )


@pytest.mark.parametrize("listed", [False, True])
async def test_another_host_is_shown_only_its_own_login(machine, server, stranger, tmp_path, listed):
    if listed:
        stranger.logins = {"other:made-up"}
        (tmp_path / "git-credentials").write_text(stranger.url.replace("://", "://other:made-up@"))
    server.redirect, server.troubled = (302, f"{stranger.url}/moved.git"), "info/lfs"
    assert (
        await content_of(machine, with_lfs(machine.host, {"a.bin": stranger.upload("moved.git", b"a")}))
        == b"a"
    )
    assert stranger.shown == stranger.logins


async def test_a_downloads_headers_do_not_follow_it_to_another_host(machine, server, stranger):
    server.redirect, server.troubled = (302, f"{stranger.url}/origin.git"), "/content/"
    server.link_headers, stranger.objects = {"X-Secret": "for the link"}, server.objects
    assert await content_of(machine, served_by(server, machine)) == b"a"
    assert stranger.downloads and not stranger.shown


async def test_a_redirect_may_neither_loop_nor_leave_tls(machine, stranger, gitconfig, tls, tmp_path):
    gitconfig.write_text("[http]\nsslCAInfo = ~/ca.pem\n")
    with content_server(tmp_path, tls) as secure:
        for target, why in ((secure.url, "without end"), (stranger.url, "from https to http")):
            secure.redirect = 307, f"{target}/origin.git"
            with pytest.raises(ServerFault, match=why):
                await machine.build(served_by(secure, machine))
    assert not stranger.requests


async def test_a_public_repository_is_read_though_the_login_is_stale(machine, stranger, tmp_path):
    (tmp_path / "git-credentials").write_text(stranger.url.replace("://", "://reader:expired@"))
    stranger.logins = {""}
    assert await content_of(machine, served_by(stranger, machine)) == b"a"


@pytest.mark.parametrize("setting", ["sslCAInfo = ~/ca.pem", "sslVerify = false"])
@pytest.mark.parametrize("listed", [False, True])
async def test_a_private_ca_is_trusted_as_git_is_told(machine, gitconfig, tls, tmp_path, setting, listed):
    with content_server(tmp_path, tls) as server:
        (tmp_path / "git-credentials").write_text(server.url if listed else "")
        lib = with_submodule(machine.host, f"{server.url}/lib.git", Host(tmp_path / "lib.git").first)
        commit = served_by(server, machine, lib)
        gitconfig.write_text(f'[http "https://another.invalid"]\n{setting}\n')
        with pytest.raises(ServerFault, match="certificate"):
            await machine.build(commit)
        gitconfig.write_text(f'[http "{server.url}"]\n{setting}\n')
        assert await content_of(machine, commit) == b"a"


async def test_a_listed_host_is_shown_the_client_certificate(machine, gitconfig, tls, tmp_path):
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.load_verify_locations(tmp_path / "ca.pem")
    gitconfig.write_text("[http]\nsslCAInfo = ~/ca.pem\nsslCert = ~/ca.pem\nsslKey = ~/key.pem\n")
    with content_server(tmp_path, tls) as server:
        with pytest.raises(ServerFault):
            await machine.build(commit := served_by(server, machine))
        (tmp_path / "git-credentials").write_text(server.url)
        assert await content_of(machine, commit) == b"a"


async def test_extra_headers_and_cookies_go_only_to_a_trusted_host(machine, server, stranger, gitconfig):
    gitconfig.with_name("cookies").write_text("127.0.0.1\tFALSE\t/\tFALSE\t0\to\tmade-up\n")
    headers = "extraHeader = X-Secret: made-up\nextraHeader = X-Other: 1\n"
    gitconfig.write_text(f"[http]\ncookieFile = ~/cookies\n{headers}")
    supplies = [await machine.supply(served_by(each, machine)) for each in (server, stranger)]
    server.shown.clear()
    for supply in supplies:
        await machine.check_out(supply)
    assert (server.shown, stranger.shown) == ({"gate:push", "made-up", "o=made-up"}, set())


async def test_gits_proxy_is_used(machine, server, stranger, gitconfig, monkeypatch):
    monkeypatch.setattr("urllib.request.proxy_bypass", lambda _: False)
    supply = await machine.supply(served_by(server, machine))
    gitconfig.write_text(f"[http]\nproxy = {stranger.url.removeprefix('http://')}\n")
    stranger.failing, server.requests = 502, 0
    with pytest.raises(ServerFault, match="502"):
        await machine.check_out(supply)
    assert stranger.requests and not server.requests


def extended(stored_pointer, content):
    return stored_pointer.replace("oid ", f"ext-0-zip sha256:{hashlib.sha256(content).hexdigest()}\noid ")


async def test_a_pointer_with_an_extension_is_filled_as_git_lfs_would(
    machine, server, gitconfig, monkeypatch
):
    monkeypatch.setattr(blame, "REFUSAL_SECONDS", 0)
    stored = server.upload("origin.git", gzip.compress(b"text"))
    commit = with_lfs(machine.host, {"a.bin": extended(stored, b"text")})
    with pytest.raises(Unbuildable, match=r"no setting lfs\.extension\.zip\.smudge"):
        await machine.build(commit)
    gitconfig.write_text('[lfs "extension.zip"]\nclean = gzip\nsmudge = gzip -d\n')
    assert await content_of(machine, commit) == b"text"
    for wrong, why in (
        (extended(pointer(b"never pushed"), b"text"), "has no LFS object"),
        (extended(stored, b"other"), "do not give the content"),
        (extended(server.upload("origin.git", b"not zipped"), b"text"), "do not give the content"),
    ):
        with pytest.raises(Unbuildable, match=why):
            await machine.build(with_lfs(machine.host, {"a.bin": wrong}))


@pytest.mark.parametrize("untidy", [lambda text: text.replace("\n", "\r\n"), lambda text: f"\n{text}\n"])
async def test_an_untidy_pointer_is_filled(machine, server, untidy):
    commit = with_lfs(machine.host, {"a.bin": untidy(server.upload("origin.git", b"a"))})
    assert await content_of(machine, commit) == b"a"


@pytest.mark.parametrize(
    ("file", "text", "origin"),
    [
        (".netrc", "machine 127.0.0.1\n  login gate\n  password push\n", "http://HOST/origin.git"),
        ("gitconfig", '[url "http://gate:push@HOST/"]\ninsteadOf = http://HOST/', "http://HOST/origin.git"),
        ("gitconfig", '[url "http://gate:push@HOST/"]\ninsteadOf = localhost:', "localhost:origin.git"),
        (
            "gitconfig",
            '[url "http://HOST/"]\ninsteadOf = http://HOST/x/',
            "http://gate:push@HOST/x/origin.git",
        ),
    ],
    ids=["netrc", "a rule with the login", "an alias", "a rule that keeps the login"],
)
async def test_the_origin_is_found_and_signed_in_to_as_git_is_told(
    machine, server, gitconfig, file, text, origin
):
    host = server.url.removeprefix("http://")
    gitconfig.with_name(file).write_text(text.replace("HOST", host))
    await machine.network.elect(url=origin.replace("HOST", host))
    commit = with_lfs(machine.host, {"a.bin": server.upload("origin.git", b"a")})
    assert await content_of(machine, commit) == b"a"


async def test_links_are_found_under_their_old_name(machine, server):
    server.actions_key = "_links"
    assert await content_of(machine, served_by(server, machine)) == b"a"


async def test_a_url_that_a_comment_cuts_short_is_not_quoted(machine, server):
    url = server.url.replace("://", "://ci:made-up#2027@")
    files = {"a.bin": server.upload("origin.git", b"a"), ".lfsconfig": f"[lfs]\nurl = {url}\n"}
    with pytest.raises(Unbuildable, match="not a valid URL") as raised:
        await machine.build(with_lfs(machine.host, files))
    assert "made-up" not in str(raised.value)
