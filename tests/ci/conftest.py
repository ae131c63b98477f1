import pytest

from tests.ci.rig import FakeCi
from tests.coordinator.rig import open_site
from tollgate.ci import cancels, executor, tracker
from tollgate.coordinator.landing import queue_pins
from tollgate.core import ledger


@pytest.fixture
async def site(tmp_path, monkeypatch):
    monkeypatch.setattr(queue_pins, "FIRST_SWEEP_SECONDS", 2)
    monkeypatch.setattr(ledger, "MAX_RETRY_SECONDS", 0.05)
    monkeypatch.setattr(tracker, "TICK_SECONDS", 0.02)
    monkeypatch.setattr(tracker, "LONGEST_REST_SECONDS", 0.05)
    monkeypatch.setattr(executor, "LAG_SECONDS", 0)
    monkeypatch.setattr(cancels, "RETRY_SECONDS", 0.05)
    monkeypatch.setattr(executor, "RETRY_SECONDS", 0.05)
    monkeypatch.setattr(executor, "FIRST_SWEEP_SECONDS", 0.2)
    monkeypatch.setattr(executor, "LAST_SWEEP_SECONDS", 0.2)
    async with open_site(tmp_path) as site:
        yield site


@pytest.fixture
def ci(site):
    return FakeCi(site)
