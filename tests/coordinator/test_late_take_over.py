"""A late copy of a take-over must not replace whoever has taken the branch since."""

import pytest

from tollgate.coordinator.service.late_requests import LateRequests, Undated


def test_a_take_over_from_before_this_term_is_turned_away():
    requests = LateRequests(index=100)
    with pytest.raises(Undated):
        requests.require_timely("/v1/take-over", possible_age=0, seen=99)
    requests.require_timely("/v1/take-over", possible_age=0, seen=100)
