"""Changes that name LFS content and submodules, and the hosts that serve them."""

import pytest

from tests.worker.content_server import LFS_ATTRIBUTES, content_server, gitmodules
from tollgate.packs.publish import supplier
from tollgate.worker.cache import repository as shared


@pytest.fixture
def no_retries(monkeypatch):
    monkeypatch.setattr(shared, "RETRY_SECONDS", 0)
    monkeypatch.setattr(supplier, "REST_SECONDS", 0)


@pytest.fixture
async def server(machine, tmp_path):
    """The origin's host, which wants a password. The operator has listed all of its repositories."""
    with content_server(tmp_path) as server:
        server.logins = {"gate:push", "reader:read"}
        server.origin = f"{server.url}/origin.git".replace("://", "://gate:push@")
        (tmp_path / "git-credentials").write_text(f"{server.url}/*\n")
        await machine.network.elect(url=server.origin)
        yield server


@pytest.fixture
def stranger(tmp_path):
    with content_server(tmp_path) as server:
        yield server


def with_lfs(host, files, parent=None):
    return host.commit(parent or host.first, {".gitattributes": LFS_ATTRIBUTES, **files})


def with_submodule(host, url, commit, parent=None, more=""):
    files = {".gitmodules": gitmodules(lib=url) + more}
    return host.commit(parent or host.first, files, extra=f"M 160000 {commit} lib\n")


async def offline_supply(machine, server, *commits):
    """The leader merges while the host is up. Then it fails as before."""
    failing, server.failing = server.failing, None
    supply = await machine.supply(*commits)
    server.failing = failing
    return supply
