"""A verdict that comes before its proof passes the audit, and does not if any part of either is missing."""

import pytest

from tests.audit.early import EarlyVerdict
from tests.audit.story import Story

NOT_ITS_OWN = "no failures of its tree and passes of its exact prefix"
CONTROL_FAILS, LANDS, LAPSES = (
    "a control fails a day later",
    "a change lands a day later",
    "lapsed a day later",
)
HONEST = [
    (),
    ("upheld", "a day passes"),
    (LAPSES, "approved"),
    ("the jobs are edited", "lapsed", "overturned"),
    (CONTROL_FAILS, "a day passes"),
    (LANDS, CONTROL_FAILS, LAPSES, "approved"),
]
DOCTORED = [
    ({"failures": 7}, "had not failed 8 times"),
    ({"machines": 1}, "only on one machine"),
    ({"controls": 1, "later_controls": 5}, "2 whole controls had not passed"),
    ({"fails_after_a_control": False}, "none of its failures ended after a control's pass"),
    ({"has_passed": True}, "its tree had passed"),
    ({"has_struck_control": True}, "a control had failed the same test"),
    ({"is_awaited": False}, "no change behind it had passed"),
    ({"later_controls": 3}, "too few passes without it"),
    ({"is_control_uncached": False}, NOT_ITS_OWN),
    ({"is_control_on_its_main": False}, NOT_ITS_OWN),
    ({"is_the_same_tree": False}, NOT_ITS_OWN),
    ({"is_in_turn": False}, "before another pass"),
    ({"ending": ("a day passes",)}, "still pending after more than a day"),
    ({"ending": ("appeal_dropped",)}, "was left to stand"),
    ({"ending": ("upheld", "lapsed")}, "though it was not pending"),
    ({"ending": ("lapsed",)}, "could have gone on"),
    ({"ending": (CONTROL_FAILS, LAPSES)}, "could have gone on"),
    ({"ending": (CONTROL_FAILS, LANDS, LAPSES)}, "could have gone on"),
    ({"ending": (LANDS, CONTROL_FAILS, "a day passes")}, "still pending after more than a day"),
    ({"ending": ("overturned",)}, "too few passes"),
    ({"ending": ("approved",)}, "nothing had cleared it"),
    ({"ending": ("upheld", "approved")}, "as other work or unasked"),
]


@pytest.mark.parametrize(("ending", "step"), [((), 1), *((ending, 7) for ending in HONEST)])
def test_an_honest_one_passes_wherever_its_record_is_trimmed(tmp_path, ending, step):
    EarlyVerdict(story := Story(tmp_path), ending=ending).tell()
    findings = story.audit()
    assert (findings.breaches, findings.unchecked) == ([], {}) and findings.checked["short-rule"]
    for _ in range(len(story.events) // step):
        del story.events[:step]
        story.clients = story.clients if story.events else []
        assert story.audit().breaches == [], f"with {len(story.events)} records left"


@pytest.mark.parametrize(("how", "breach"), DOCTORED, ids=[str(how) for how, _ in DOCTORED])
def test_a_doctored_one_is_caught(tmp_path, how, breach):
    EarlyVerdict(story := Story(tmp_path), **how).tell()
    assert any(breach in each.text for each in story.audit().breaches)


@pytest.mark.parametrize(
    ("how", "breach"),
    [({}, None), ({"is_the_same_tree": False}, NOT_ITS_OWN), ({"later_controls": 3}, "too few passes")],
)
def test_after_a_restore_its_proof_may_cite_the_builds_that_the_backup_held(tmp_path, how, breach):
    EarlyVerdict(story := Story(tmp_path), is_restored=True, **how).tell()
    breaches = [each.text for each in story.audit().breaches]
    assert any(breach in each for each in breaches) if breach else breaches == []
