import pytest

from tests.packs.rig import open_network
from tests.worker.machine import Machine
from tests.worker.sources import no_retries, server, stranger  # noqa: F401


@pytest.fixture
async def machine(tmp_path):
    async with open_network(tmp_path) as network:
        yield Machine(network, tmp_path)
