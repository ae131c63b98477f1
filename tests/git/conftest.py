import pytest

from tests.git.rig import Host, open_leaders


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
