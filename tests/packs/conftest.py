import pytest

from tests.packs.rig import open_network


@pytest.fixture
async def network(tmp_path):
    async with open_network(tmp_path) as network:
        yield network


@pytest.fixture
def host(network):
    return network.host
