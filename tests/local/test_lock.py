"""An account that can read the lock of `up` can hold it, and so keep the gate from being stopped."""

import pytest

from tollgate.cli.local import _locked


@pytest.mark.parametrize("is_old", [False, True])
def test_no_other_account_can_open_it(tmp_path, is_old):
    if is_old:
        (tmp_path / ".lock").touch()
        (tmp_path / ".lock").chmod(0o644)
    with _locked(tmp_path):
        assert (tmp_path / ".lock").stat().st_mode & 0o777 == 0o600
