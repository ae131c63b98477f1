"""Known issues of a whole cluster that have no fix yet. See docs/known-issues.md."""

import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


def test_a_raw_approval_that_a_proxy_held_back_undoes_no_withdrawal(gate):
    api, commit = gate.up(), gate.project.branch("a")
    gate.hold()
    held_back = {"commit": commit, "key": "first-attempt"}
    gate.cli("withdraw", api.approve(commit, key="second-attempt"))
    # The proxy delivers it on a new connection, so nothing shows its age.
    status, _ = api.ask("POST", "/v1/changes", held_back)
    assert status != 201, "the withdrawn commit was queued again"
