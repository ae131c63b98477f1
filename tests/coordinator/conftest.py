import pytest

from tests.coordinator.rig import open_site
from tollgate.coordinator.landing import queue_pins
from tollgate.coordinator.storage import snapshots
from tollgate.git.origin import pins


@pytest.fixture
async def site(tmp_path, monkeypatch):
    monkeypatch.setattr(queue_pins, "FIRST_SWEEP_SECONDS", 2)
    async with open_site(tmp_path) as site:
        yield site


@pytest.fixture(params=["single", "grouped"])
def pin_layout(request, monkeypatch):
    """As in a short queue, and as in a long one, where pins share refs."""
    if request.param == "grouped":
        monkeypatch.setattr(pins, "FEW", 1)
        monkeypatch.setattr(pins, "OWN_PUSH_FACTOR", 1)


@pytest.fixture
def eager_snapshots(monkeypatch):
    monkeypatch.setattr(snapshots, "CHECK_SECONDS", 0.05)
    monkeypatch.setattr(snapshots, "RECORDS_BETWEEN_SNAPSHOTS", 1)


@pytest.fixture
async def other(site, tmp_path):
    """A second gate, with a store of its own."""
    (tmp_path / "other").mkdir()
    async with open_site(tmp_path / "other") as other:
        other.host = site.host
        other.configure("repo", url=site.config.repo.url)
        yield other
