"""A late copy of a take-over must not replace whoever has taken the branch since."""

import pytest

from tollgate.base.errors import Undated
from tollgate.coordinator.service.late_requests import LateRequests


def test_a_take_over_from_before_this_term_is_turned_away():
    requests = LateRequests(100, lambda: True)
    with pytest.raises(Undated), requests.serving("/v1/take-over", seen=99):
        pass
    with requests.serving("/v1/take-over", seen=100):
        pass
