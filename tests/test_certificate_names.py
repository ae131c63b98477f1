import pytest

from tollgate.base.config import Security
from tollgate.base.errors import TollgateError
from tollgate.local.preflight import names_host


@pytest.mark.parametrize("host", ["gate..invalid", ".gate.invalid", f"{'a' * 64}.invalid"])
def test_a_malformed_host_name_is_named(host):
    with pytest.raises(TollgateError, match="is not a valid host name"):
        names_host(Security(), host)
