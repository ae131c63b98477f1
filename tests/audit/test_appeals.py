"""An overturn and a return pass the audit, and do not if any part of them is missing."""

import pytest

from tests.audit.appeal import Appeal
from tests.audit.story import Story
from tollgate.audit.appeals import AppealChecks
from tollgate.audit.findings import Findings
from tollgate.audit.history import History
from tollgate.audit.proofs import EARLIER_PROOF

TOO_FEW = "too few passes of its tree, or by replayed ones"
DOCTORED = [
    ({"passes": 10}, TOO_FEW),
    ({"has_opening": False}, TOO_FEW),
    ({"is_uncached": False}, TOO_FEW),
    ({"is_the_same_tree": False}, TOO_FEW),
    ({"is_on_the_same_base": False}, TOO_FEW),
    ({"fails_among_them": True}, "failed among those passes"),
    ({"fails_among_them": True, "passes": 12}, "failed among those passes"),
    ({"stops_one_after": 4}, "may have hung"),
    ({"has_pull": False}, "as other work or unasked"),
    ({"returns_other_work": True}, "as other work or unasked"),
    ({"is_called_off": True}, "after it was withdrawn"),
    ({"is_approved_again": True}, "after a newer approval"),
    ({"returns_twice": True}, "had queued its commit again before"),
    ({"is_overturned": False}, "nothing had cleared it or its parents"),
    ({"parent_returns": False}, "nothing had cleared it or its parents"),
]


def test_an_honest_appeal_passes_wherever_its_record_is_trimmed(tmp_path):
    Appeal(story := Story(tmp_path)).tell()
    findings = story.audit()
    assert (findings.breaches, findings.unchecked) == ([], {EARLIER_PROOF: 1})
    assert findings.checked["overturned"] and findings.checked["returned"]
    for _ in range(len(story.events) // 7):
        del story.events[:7]
        story.clients = story.clients if story.events else []
        assert story.audit().breaches == [], f"with {len(story.events)} records left"


def test_two_more_passes_make_up_for_a_failure(tmp_path):
    Appeal(story := Story(tmp_path), fails_among_them=True, passes=13).tell()
    assert story.audit().breaches == []


@pytest.mark.parametrize(("how", "breach"), DOCTORED, ids=[str(how) for how, _ in DOCTORED])
def test_a_doctored_appeal_is_caught(tmp_path, how, breach):
    Appeal(story := Story(tmp_path), **how).tell()
    assert any(breach in each.text for each in story.audit().breaches)


@pytest.mark.parametrize(
    ("told", "may_return"),
    [
        ({"state": "merged"}, False),
        ({"state": "withdrawn"}, False),
        ({"state": "withdrawn", "left_for_check": True}, True),
    ],
)
def test_what_a_restore_brought_back_returns_only_from_a_failure_or_a_check(told, may_return):
    history, findings = History(trimmed=False), Findings()
    checks, approval = AppealChecks(history, findings), {"id": 1, "commit": "c", "key": "k", "pull": 7}
    history.apply({"type": "recovered", "index": 1, "at": 0, "ending": {"change": approval | told}})
    checks.check({"type": "approved", "index": 2, "approval": approval | {"id": 2, "retry_of": 1}})
    assert (not findings.breaches) == may_return
