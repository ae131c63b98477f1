import pytest

from tests.git.rig import Host, open_leaders
from tollgate.git.mirror import maintenance


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path / "origin.git")


@pytest.fixture
async def leaders(tmp_path, host):
    async with open_leaders(tmp_path, host) as leaders:
        yield leaders


@pytest.fixture
async def leader(leaders):
    return await leaders.next()


@pytest.fixture
def eager_sweeps(monkeypatch):
    monkeypatch.setattr(maintenance, "MOST_WORK_BYTES", -1)
    monkeypatch.setattr(maintenance.Maintenance, "_work_bytes", lambda _: 1)
