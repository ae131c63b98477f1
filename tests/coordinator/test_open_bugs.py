"""Known issues of a leader that have no fix yet. See docs/known-issues.md."""

import contextlib

import pytest

from tollgate.base.errors import TollgateError
from tollgate.coordinator.service.late_requests import LateRequests

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


def test_an_undated_resume_that_a_proxy_held_back_undoes_no_later_pause():
    (requests := LateRequests(1)).note_request("/v1/pause")
    with contextlib.suppress(TollgateError):
        requests.require_timely("/v1/resume", possible_age=0, seen=None)
        raise AssertionError("it was served")
