"""A verdict by a ladder passes the audit, and does not if any part of it is missing."""

import pytest

from tests.audit.ladder import Ladder
from tests.audit.story import Story
from tollgate.audit.history import HUNG

NO_REPEAT, NO_CONTROL, NO_LAST = "repeats one", "no control began and passed", "on its exact prefix"
NO_WITNESS = "do not rule out one outage"
HONEST = [
    {},
    {"cause": ""},
    {"cause": HUNG},
    {"has_witnesses": True},
    {"has_witnesses": True, "control_is_of_the_chain": True},
    {"has_witnesses": True, "early_is_of_main": True, "late_is_the_control": True},
    {"failed_controls": 1, "failures": 16},
    {"passes_once": True, "whole_sentries": 12},
    {"sentries": ("failed", "passed", "failed"), "failures": 20},
]
DOCTORED = [
    ({"first_holds_it": False}, NO_REPEAT),
    ({"first_cause": "another"}, NO_REPEAT),
    ({"second_is_own": False, "failures": 13}, NO_REPEAT),
    ({"control": "lost"}, NO_CONTROL),
    ({"control_is_whole": False}, NO_CONTROL),
    ({"control_holds_a": False}, NO_CONTROL),
    ({"control_is_early": True}, NO_CONTROL),
    ({"rungs_hold_a": False}, "did not fail 12 times"),
    ({"is_on_one_base": False}, "different bases"),
    ({"failed_controls": 1, "failures": 15}, "did not fail 16 times"),
    ({"failures": 11}, "did not fail 12 times"),
    ({"sentries": ("failed",), "failures": 15}, "did not fail 16 times"),
    ({"sentries": ("failed", "failed"), "failures": 20}, "two sentries in a row"),
    ({"sentries": ("failed", "lost", "cancelled"), "failures": 20}, "two sentries in a row"),
    ({"passes_once": True}, "it passed in its ladder"),
    ({"passes_once": True, "whole_sentries": 11}, "it passed in its ladder"),
    ({"cause": HUNG, "timeouts": 1}, "two timeouts"),
    ({"cause": HUNG, "second_after": 4}, "two timeouts"),
    ({"cause": HUNG, "second_after": 19, "sentries": ("cancelled",), "failures": 16}, "two timeouts"),
    ({"shared_sentries": ("failed",), "failures": 15}, "did not fail 16 times"),
    ({"shared_sentries": ("failed", "failed"), "failures": 20}, "two sentries in a row"),
    ({"control_is_of_the_chain": True}, NO_CONTROL),
    ({"has_witnesses": True, "early_is_of_main": True}, NO_WITNESS),
    ({"has_witnesses": True, "late_is_the_control": True}, NO_WITNESS),
    ({"is_in_turn": False}, "before its control had passed"),
    ({"has_witnesses": True, "early": "lost"}, NO_WITNESS),
    ({"has_witnesses": True, "early_after": 19}, NO_WITNESS),
    ({"has_witnesses": True, "early_ends_first": False}, NO_WITNESS),
    ({"has_witnesses": True, "late_begins": "before the opening"}, NO_WITNESS),
    ({"has_witnesses": True, "late_begins": "after the second"}, NO_WITNESS),
    ({"has_witnesses": True, "second_after": 19}, NO_WITNESS),
    ({"first_kind": "scout", "timeouts": 0}, "no other build"),
    ({"deciding_is_first": True}, "began before its control"),
    ({"deciding_cause": "another"}, "did not fail as its ladder did"),
    ({"last": "failed"}, NO_LAST),
    ({"last_ends_last": False}, NO_LAST),
    ({"last_holds_a": False}, NO_LAST),
    ({"last_has_subject": False}, NO_LAST),
    ({"last_is_on_a_newer_base": True}, NO_LAST),
]


@pytest.fixture
def story(tmp_path):
    return Story(tmp_path)


def tell(story, how):
    if how.get("has_witnesses"):
        story.configure("everything", runs_all_tests=True)
    Ladder(story, **how).tell()


def breaches(story):
    return "\n".join(each.text for each in story.audit().breaches if each.check == "ladder")


@pytest.mark.parametrize("how", HONEST, ids=str)
def test_an_honest_ladder_passes(story, how):
    tell(story, how)
    findings = story.audit()
    assert (findings.breaches, findings.unchecked) == ([], {})
    assert findings.checked["ladder"]


@pytest.mark.parametrize(("how", "breach"), DOCTORED, ids=[str(how) for how, _ in DOCTORED])
def test_a_doctored_ladder_is_caught(story, how, breach):
    tell(story, how)
    assert breach in breaches(story)


def test_witnesses_count_only_if_the_jobs_run_every_test(story):
    Ladder(story, has_witnesses=True).tell()
    assert "before its control had passed" in breaches(story)


@pytest.mark.parametrize(
    "upset",
    [
        lambda story, ladder: story.forget("proved"),
        lambda story, ladder: story.record("ladder_closed", candidate=ladder.candidate, setback="dropped"),
        lambda story, ladder: ladder.cited.update(second=ladder.cited["first"]),
    ],
    ids=["never complete", "closed", "other builds cited"],
)
def test_a_verdict_needs_a_ladder_that_stands(story, upset):
    (ladder := Ladder(story)).prove()
    upset(story, ladder)
    ladder.decide()
    assert "had no ladder with those builds" in breaches(story)


def test_a_sentry_that_ran_one_shard_is_no_control_for_any_other_verdict(story):
    runs, a = Ladder(story), story.approve()
    first = runs.end(runs.start(a), "failed")
    control = runs.end(runs.start(kind="main", subject=a, purpose="sentry", only=[0]))
    deciding = runs.end(runs.start(like=first), "failed")
    last = runs.end(runs.start(kind="main", subject=a))
    story.reject(a, deciding, control=control, first_failure=first, last_control=last)
    assert [each.check for each in story.audit().breaches] == ["control"]


def test_a_ladder_that_was_trimmed_anywhere_passes(story):
    tell(story, {"has_witnesses": True})
    story.clients = []
    while story.events:
        del story.events[:1]
        assert story.audit(runs_all_tests=True).breaches == [], f"with {len(story.events)} records left"
