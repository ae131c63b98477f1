"""A verdict by a side proof passes the audit, and does not if any part of it is missing."""

import pytest

from tests.audit.side_proof import SideProof
from tests.audit.story import Story
from tollgate.audit.history import HUNG

NO_TREE, NO_REPEAT, NO_CONTROL = "one tree with it and without it", "repeats one", "no control of its proof"
NO_WITNESS, NOT_EXACT, NO_LAST = "do not rule out one outage", "did not keep failing", "on its exact prefix"
NO_PROOF = "no side proof with those builds stood"
HONEST = [
    {},
    {"cause": ""},
    {"cause": HUNG},
    {"has_witnesses": True},
    {"exact_failures": 2},
    {"sentries": ("failed", "passed", "failed"), "failures": 20},
]
DOCTORED = [
    ({"first_holds_it": False}, NO_REPEAT),
    ({"first_cause": "another"}, NO_REPEAT),
    ({"second_is_own": False, "failures": 13}, NO_REPEAT),
    ({"control": "lost"}, NO_CONTROL),
    ({"control_is_whole": False}, NO_CONTROL),
    ({"control_holds_a": False}, NO_TREE),
    ({"rungs_hold_a": False}, NO_TREE),
    ({"is_on_one_base": False}, NO_TREE),
    ({"failures": 11}, "did not fail 12 times"),
    ({"sentries": ("failed",), "failures": 15}, "did not fail 16 times"),
    ({"sentries": ("failed", "failed"), "failures": 20}, "two sentries in a row"),
    ({"sentries": ("failed", "lost", "cancelled"), "failures": 20}, "two sentries in a row"),
    ({"passes_once": True}, "it passed in its proof"),
    ({"cause": HUNG, "timeouts": 1}, "two timeouts"),
    ({"cause": HUNG, "second_after": 19}, "two timeouts"),
    ({"is_in_turn": False}, "before its control had passed"),
    ({"has_witnesses": True, "early": "lost"}, NO_WITNESS),
    ({"has_witnesses": True, "early_after": 19}, NO_WITNESS),
    ({"has_witnesses": True, "early_ends_first": False}, NO_WITNESS),
    ({"has_witnesses": True, "late_begins": "before the opening"}, NO_WITNESS),
    ({"has_witnesses": True, "late_begins": "after the second"}, NO_WITNESS),
    ({"has_witnesses": True, "second_after": 19}, NO_WITNESS),
    ({"a_lands": False}, "has not merged"),
    ({"exact_failures": 1}, NOT_EXACT),
    ({"exact_failures": 3, "cause": ""}, NOT_EXACT),
    ({"exact_cause": "another"}, NOT_EXACT),
    ({"last": "failed"}, NO_LAST),
    ({"last_ends_last": False}, NO_LAST),
    ({"last_holds_b": False}, NO_LAST),
    ({"last_has_subject": False}, NO_LAST),
    ({"last_is_on_a_newer_base": True}, NO_LAST),
]


@pytest.fixture
def story(tmp_path):
    return Story(tmp_path)


def tell(story, how):
    if how.get("has_witnesses"):
        story.configure("everything", runs_all_tests=True)
    SideProof(story, **how).tell()


def breaches(story):
    return "\n".join(each.text for each in story.audit().breaches if each.check == "proof")


@pytest.mark.parametrize("how", HONEST, ids=str)
def test_an_honest_proof_passes(story, how):
    tell(story, how)
    findings = story.audit()
    assert (findings.breaches, findings.unchecked) == ([], {})
    assert findings.checked["proof"]


@pytest.mark.parametrize(("how", "breach"), DOCTORED, ids=[str(how) for how, _ in DOCTORED])
def test_a_doctored_proof_is_caught(story, how, breach):
    tell(story, how)
    assert breach in breaches(story)


def test_witnesses_count_only_if_the_jobs_run_every_test(story):
    SideProof(story, has_witnesses=True).tell()
    assert "before its control had passed" in breaches(story)


@pytest.mark.parametrize(
    "upset",
    [
        lambda story, proof: story.forget("proved"),
        lambda story, proof: story.record("proof_closed", change=proof.suspect, setback="dropped"),
        lambda story, proof: story.push_outside(),
        lambda story, proof: proof.cited.update(second=proof.cited["first"]),
    ],
    ids=["never complete", "closed", "main moved", "other builds cited"],
)
def test_a_verdict_needs_a_proof_that_stands(story, upset):
    (proof := SideProof(story)).prove()
    upset(story, proof)
    proof.decide()
    assert NO_PROOF in breaches(story)


def test_a_sentry_that_ran_one_shard_is_no_control_for_any_other_verdict(story):
    runs, a = SideProof(story), story.approve()
    first = runs.end(runs.start(a), "failed")
    control = runs.end(runs.start(kind="main", subject=a, purpose="sentry", only=[0]))
    deciding = runs.end(runs.start(like=first), "failed")
    last = runs.end(runs.start(kind="main", subject=a))
    story.reject(a, deciding, control=control, first_failure=first, last_control=last)
    assert [each.check for each in story.audit().breaches] == ["control"]


def test_a_proof_that_was_trimmed_anywhere_passes(story):
    tell(story, {"has_witnesses": True})
    story.clients = []
    while story.events:
        del story.events[:1]
        assert story.audit(runs_all_tests=True).breaches == [], f"with {len(story.events)} records left"
