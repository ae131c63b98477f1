import pytest

from tests.store.rig import Trio, config_with, running
from tollgate.base.config import Cluster
from tollgate.store.connect import open_store

LEASE_SECONDS = 0.5


@pytest.fixture
async def trio(tmp_path):
    async with running(Trio(tmp_path, proxied=True, lease_seconds=LEASE_SECONDS)) as trio:
        yield trio


@pytest.fixture
def sqlite(tmp_path):
    return config_with(Cluster(sqlite_file=str(tmp_path / "store.sqlite"), lease_seconds=LEASE_SECONDS))


@pytest.fixture
async def connect():
    """Opens a store as one more coordinator would."""
    stores = []

    async def connect(config):
        stores.append(await open_store(config))
        return stores[-1]

    yield connect
    for store in stores:
        await store.close()
