from types import SimpleNamespace

import pytest

from tollgate.base.config import ForgeSettings
from tollgate.forge.messages import Messages, marker

HOUR = 3600


@pytest.mark.parametrize(
    ("facts", "expected"),
    [
        ({}, "Building: position 3, verdict expected between 01:00 and 02:01 UTC on 01 Jan"),
        (
            {"expected_by": 25 * HOUR},
            "Building: position 3, verdict expected between 01:00 on 01 Jan and 01:00 UTC on 02 Jan",
        ),
        ({"overdue": True}, "Building: position 3, taking longer than usual"),
        ({"expected_at": None, "expected_from": None, "expected_by": None}, "Building: position 3"),
    ],
)
def test_the_expected_time_is_a_range(facts, expected):
    times = {"expected_from": HOUR, "expected_at": 1.5 * HOUR, "expected_by": 2 * HOUR + 1, "overdue": False}
    change = SimpleNamespace(id=1, position=3, phase="building", suspect=False, **times | facts)
    messages = Messages("http://127.0.0.1", ForgeSettings(url="http://127.0.0.1", repo="a/b"))
    assert messages.progress(change, None, minor=False).text == expected


def test_a_status_never_shows_part_of_a_command():
    messages = Messages("http://127.0.0.1", ForgeSettings(url="http://127.0.0.1", repo="a/b"))
    command = "`git rebase --onto origin/main 1a2b3c4d5e6f`"
    for length in range(150, 250):
        status = messages.not_queued(why := f"{'x' * length} run {command} and approve that")
        assert command in status.text or "`" not in status.text
        assert why in status.text + status.detail


def failure_of(*shards, confirmation="confirmed"):
    """Each shard is the tests that it named, with the last one first."""
    views = [SimpleNamespace(shard=0, outcome="failed", tests=tests, excerpt="printed") for tests in shards]
    build = SimpleNamespace(id=7, test=shards[0][0], shards=views)
    change = SimpleNamespace(
        id=2,
        state="failed",
        reason="tests",
        commit="c",
        build=7,
        because_of=[1],
        passes_alone=True,
        note="",
        may_return=False,
        left_for_check=False,
        confirmation=confirmation,
        awaits_proof=confirmation == "pending",
        upheld_by=(),
    )
    messages = Messages("http://127.0.0.1", ForgeSettings(url="http://127.0.0.1", repo="a/b"))
    return messages.ending(SimpleNamespace(change=change, builds=[build], evidence=[], causes=[]))


def test_a_verdict_names_every_test_that_failed():
    status = failure_of(["tolerated", "broken"], ["elsewhere", "broken"])
    assert status.text.startswith("Failed: tolerated, broken, elsewhere, as ")
    assert "The failing tests:\n\n```text\ntolerated\nbroken\nelsewhere\n```" in status.detail


def test_a_pending_verdict_says_so_and_keeps_the_merge_button_shut():
    status = failure_of(["broken"], confirmation="pending")
    assert (status.state, status.text[:33]) == ("failure", "Failed, not yet confirmed: broken")
    assert "not yet confirmed" in status.detail and "confirmed" not in failure_of(["broken"]).detail


def test_a_verdict_links_to_the_log_and_quotes_none_of_it():
    detail = failure_of(["broken"]).detail
    assert "printed" not in detail and "/#/builds/7?shard=0" in detail


def test_a_tests_name_stays_text():
    assert "````text\n``` @rob closes #1\n````" in failure_of(["``` @rob closes #1"]).detail


def test_a_key_stays_inside_its_marker():
    change = SimpleNamespace(id=2, state="merged", key="gitea/1/7 -->\n@rob closes #1")
    assert marker(change) == "<!-- tollgate: gitea/1/7%20--%3E%0A%40rob%20closes%20%231 2 merged -->"


def test_many_tests_are_counted_and_leave_room_for_the_cause():
    status = failure_of([f"{number:050}" for number in range(30)])
    assert "1, and 28 more, as " in status.text and "change 1" in status.text
    assert "18\nand 11 more\n" in status.detail


def test_a_withdrawal_names_the_person():
    change = SimpleNamespace(
        id=2, state="withdrawn", commit="c", note="withdrawn on request", withdrawn_by="@bob", because_of=[]
    )
    change.left_for_check, change.no_return = False, ""
    messages = Messages("http://127.0.0.1", ForgeSettings(url="http://127.0.0.1", repo="a/b"))
    status = messages.ending(SimpleNamespace(change=change, builds=[], evidence=[], causes=[]))
    assert status.text == "Withdrawn: withdrawn on request by @bob"
    assert "```text\nwithdrawn on request by @bob\n```" in status.detail
