import pytest

from tests.upgrade.old_data import OldData


@pytest.fixture
def old(request, tmp_path):
    """Data of the test module's `STORED_FORMAT`."""
    data = OldData(tmp_path, request.module.STORED_FORMAT, getattr(request, "param", "sqlite"))
    yield data
    data.gate.down()
